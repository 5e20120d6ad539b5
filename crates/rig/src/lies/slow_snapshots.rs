//! `slow-snapshots`: true chunks, each served as late as is still in time.
//!
//! A download that gives a peer another request for each chunk that it delivers then keeps its
//! requests with the liars.

use std::sync::Arc;

use bytes::Bytes;
use tollway_p2p::{Channel, Numbered, Response, To, limits::FETCH_TIMEOUT};
use tollway_protocol::decode;

use super::{
    Lie,
    layer::{Layer, Tactic},
};

pub struct SlowSnapshots;

impl Tactic for SlowSnapshots {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, outbox, .. } = &**layer;
        if channel == Channel::Responses
            && let Ok(Numbered { body: Response::Chunk(_), .. }) = decode(&bytes)
            && liar.tells(Lie::SlowSnapshots)
        {
            let (pause, outbox) = (liar.host.sleep(FETCH_TIMEOUT * 7 / 8), outbox.clone());
            return liar.host.spawn("slow_chunk", async move {
                pause.await;
                outbox.send(to, channel, bytes);
            });
        }
        outbox.send(to, channel, bytes);
    }
}
