//! Answers that keep a node from repairing a lane, while it takes the liar for a good holder.
//!
//! A node asks first those whose answers were last of no use longest ago. So a liar that never seems
//! to fail is asked before every honest holder that once has.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tollway_core::lanes::{LaneBatch, Repair, limits::REQUEST_LOST};
use tollway_p2p::{Channel, PeerId, To};
use tollway_protocol::{decode, encode};

use super::{
    Liar, Lie,
    layer::{Layer, Tactic},
};

/// What a slow answer allows for its request's journey and its own, and for a busy machine.
const ROUND_TRIP: Duration = Duration::from_millis(70);

pub struct Repairs;

impl Tactic for Repairs {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, outbox, .. } = &**layer;
        let is_for_ally = matches!(&to, To::One(peer) if liar.allies.contains(peer));
        if channel != Channel::Gaps || is_for_ally || !liar.lies.have_begun.get() {
            return outbox.send(to, channel, bytes);
        }
        match decode(&bytes).expect("the node encoded it") {
            Repair::Request { .. } | Repair::Lacking(_) => outbox.send(to, channel, bytes),
            // It could only be an ally's.
            Repair::Fork(_) => {}
            _ if liar.tells(Lie::IgnoreRequests) || lays_decoys(liar) => {}
            _ if liar.tells(Lie::SlowAnswers) || scatters(liar) => {
                let (pause, outbox) = (liar.host.sleep(REQUEST_LOST - ROUND_TRIP), outbox.clone());
                liar.host.spawn("slow_repair", async move {
                    pause.await;
                    outbox.send(to, channel, bytes);
                });
            }
            _ => outbox.send(to, channel, bytes),
        }
    }

    /// Answers with the last batch that the asker has, over and over, and without its transfers.
    fn hear(layer: &Arc<Layer<Self>>, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let Layer { liar, outbox, .. } = &**layer;
        // The node inside must keep the allies' lanes open.
        if channel == Channel::Gaps
            && liar.lies.contains(&Lie::StaleFork)
            && let Ok(Repair::Fork(proof)) = decode(bytes)
        {
            liar.lane.lock().is_fork_passed_on |=
                proof.0[0].header.gateway == liar.identity.public();
            return false;
        }
        // The other allies answer slowly, in case this is seen through.
        let is_told = liar.lies.contains(&Lie::StaleRepairs)
            || (scatters(liar) && liar.rank().is_multiple_of(2));
        if !is_told || channel != Channel::Gaps || liar.allies.contains(&peer) {
            return true;
        }
        let Ok(Repair::Request { lane, after }) = decode(bytes) else { return true };
        let Some(signed) = liar.memory.lock().header(after.hash) else { return true };
        // Enough to pass for a full answer, in which a header counts as two transfers.
        let copies = liar.limits.answer_length().div_ceil(u64::from(signed.header.length) + 2);
        let stale = LaneBatch { signed, transfers: Bytes::new() };
        let batches = vec![stale; copies as usize];
        outbox.send(To::One(peer), channel, encode(&Repair::Batches { lane, batches }).into());
        liar.count(Lie::StaleRepairs);
        false
    }
}

fn lays_decoys(liar: &Liar) -> bool {
    liar.lies.iter().any(|lie| matches!(lie, Lie::Decoy | Lie::Blindside))
}

/// Whether it tells a lie that does its harm only while repair is slow.
fn scatters(liar: &Liar) -> bool {
    liar.lies.iter().any(|lie| matches!(lie, Lie::Scatter | Lie::Ambush | Lie::ForkLane))
}
