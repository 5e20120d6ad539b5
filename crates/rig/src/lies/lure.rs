//! `lure`: denies every block, so that a node which can ask nobody else looks for a snapshot. It then
//! serves true chunks, each as late as is still in time, and casts no more votes.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use tollway_p2p::{Channel, Numbered, Response, To, limits::FETCH_TIMEOUT};
use tollway_protocol::{decode, encode};

use super::{
    Lie,
    collusion::helps_to_commit,
    layer::{Layer, Tactic},
};

#[derive(Default)]
pub struct Lure {
    chunks_asked: AtomicUsize,
}

impl Tactic for Lure {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        let has_victim = tactic.chunks_asked.load(Relaxed) > 0;
        if has_victim && helps_to_commit(channel, &bytes) {
            return;
        }
        if channel != Channel::Responses || !liar.lies.contains(&Lie::Lure) {
            return outbox.send(to, channel, bytes);
        }
        let Ok(Numbered { number, body }) = decode(&bytes) else { return };
        let nothing = encode(&Numbered { number, body: Response::Nothing }).into();
        match body {
            Response::CompactBlock(_) => outbox.send(to, channel, nothing),
            Response::Chunk(_) => {
                tactic.chunks_asked.fetch_add(1, Relaxed);
                liar.count(Lie::Lure);
                let (pause, outbox) = (liar.host.sleep(FETCH_TIMEOUT * 7 / 8), outbox.clone());
                liar.host.spawn("slow_chunk", async move {
                    pause.await;
                    outbox.send(to, channel, bytes);
                });
            }
            _ => outbox.send(to, channel, bytes),
        }
    }
}
