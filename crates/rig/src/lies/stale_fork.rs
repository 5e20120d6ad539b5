//! `stale-fork`: has the next honest leaders close a lane that stays open for everyone else.
//!
//! A node ignores a proof of a fork that is too old by its last committed block, and otherwise closes the
//! lane for the whole span. So the liar dates a proof to lapse at the next block, and has it arrive just
//! before a victim commits that block. When the victim passes it on, it is too old for the others. They
//! call the lane's batches ready, and complain that the victim does not cut them.

use std::{sync::Arc, time::Duration};

use tollway_core::lanes::{Repair, limits::CLOSED_INTERVALS};
use tollway_node::Node;
use tollway_p2p::{Channel, To};
use tollway_protocol::{BatchHeader, ForkProof, Hash, LaneTip, Timestamp, encode};

use super::{Liar, Lie};

/// How many honest leaders in a row are aimed at.
const VICTIMS_MAX: usize = 9;

/// A proof that comes too late costs nothing, so each is sent this much sooner until one is passed on.
const STEP: Duration = Duration::from_millis(2);

pub async fn run(liar: Arc<Liar>, node: Node) {
    let (host, views) = (&liar.host, node.lanes().view());
    let committed = || node.tip.read(|tip| Some(tip.as_ref()?.whole.clone()));
    // From the end of a view to its commit, and how much sooner than that the proof leaves.
    let (mut commit_takes, mut lead) = (None::<Duration>, Duration::ZERO);
    loop {
        let view = views.get();
        views.until(|&new| new > view).await;
        let (Some(last), ended_at) = (committed(), host.clock()) else { continue };
        if views.get() != view + 1 || last.view >= view {
            continue;
        }
        if let Some(commit_takes) = commit_takes {
            let (liar, pause) = (liar.clone(), host.sleep(commit_takes.saturating_sub(lead)));
            host.spawn("stale_fork", async move {
                pause.await;
                send_proof(&liar, last.time);
            });
        }
        node.tip.until(|tip| tip.as_ref().is_some_and(|tip| tip.whole.view >= view)).await;
        let took = host.since(ended_at);
        commit_takes = Some(commit_takes.map_or(took, |usual| (usual * 3 + took) / 4));
        if !liar.lane.lock().is_fork_passed_on {
            lead += STEP;
        }
    }
}

/// Sends a proof that counts only for a node whose last block is of this `time`.
fn send_proof(liar: &Liar, time: Timestamp) {
    let birth = time.plus(Duration::from_millis(1)).minus(liar.limits.interval * CLOSED_INTERVALS);
    let sign = |root| {
        let (gateway, previous) = (liar.identity.public(), LaneTip::default());
        let header = BatchHeader { gateway, previous, birth, length: 1, root: Hash([root; 32]) };
        header.sign(&liar.spec, &liar.identity)
    };
    // The lane has to stay open for a quorum, so each liar keeps to one of the first leaders.
    let victims = liar.liars().min(VICTIMS_MAX);
    let first_view = super::first_term().first_view();
    let mut leaders = liar.leaders_from(first_view).filter(|it| liar.honest.contains(it));
    let victim = leaders.nth(liar.rank() % victims).expect("every validator leads");
    let proof = Repair::Fork(Box::new(ForkProof([0, 1].map(sign))));
    liar.wire.send(To::One(victim), Channel::Gaps, encode(&proof).into());
    liar.count(Lie::StaleFork);
}
