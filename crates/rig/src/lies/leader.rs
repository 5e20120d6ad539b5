//! A lying leader: takes the cut that its node makes, and shows the others something else.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use parking_lot::Mutex;
use tollway_core::lanes::Cut;
use tollway_node::{
    Node, Priority, Watch,
    p2p::{Channel, Numbered, PeerId, Request, To},
};
use tollway_protocol::{decode, encode};

use super::{
    Liar, Lie, Part,
    collusion::{Vote, Whisper},
    cuts::{Draft, Showing},
    deadlines::Deadlines,
    layer::{Layer, Tactic},
    stock::Stock,
};

/// Every validator can judge this many transfers within a view.
const MINORITY_BLOCK_TRANSFERS: u64 = 100_000;

#[derive(Default)]
pub struct Leader {
    /// The node's cut, held back until its vote shows the parent's view.
    cut: Mutex<Option<Cut>>,
    /// The cut and that view, until they are lied about.
    turn: Watch<Option<(Cut, u64)>>,
    deadlines: Deadlines,
}

impl Tactic for Arc<Leader> {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        if channel == Channel::Cuts {
            *tactic.cut.lock() = decode(&bytes).ok();
            return;
        }
        if channel == Channel::Certificates && liar.lies.iter().any(|&lie| is_slow(lie)) {
            tactic.deadlines.note(liar, bytes.clone());
        }
        if channel == Channel::Votes
            && let Ok(Vote::Notarize(vote)) = Vote::decode(bytes.clone())
            && let Some(cut) = tactic.cut.lock().take_if(|cut| cut.view == vote.view().get())
        {
            return tactic.turn.set(Some((cut, vote.proposal.parent.get())));
        }
        outbox.send(to, channel, bytes);
    }

    /// The node would answer with its honest cut.
    fn hear(_: &Arc<Layer<Self>>, _: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        channel != Channel::Requests
            || !matches!(decode(bytes), Ok(Numbered { body: Request::Cut(_), .. }))
    }
}

/// The lies that the liar tells in its turns as leader.
pub fn lies_of(liar: &Liar) -> Vec<Lie> {
    let is_told = |lie: &Lie| lie.part() == Part::Leader || *lie == Lie::MinorityBlock;
    liar.lies.iter().copied().filter(is_told).collect()
}

impl Leader {
    /// Tells one lie in each turn.
    pub async fn run(self: Arc<Self>, liar: Arc<Liar>, node: Node) {
        let most = u64::from(liar.spec.rules().block_transfers_max);
        for lie in lies_of(&liar).into_iter().cycle() {
            // A turn is too short to sign them in.
            let count = match lie {
                Lie::Oversized => most + 1,
                Lie::MinorityBlock => most.min(MINORITY_BLOCK_TRANSFERS),
                _ => 0,
            };
            let count = count.min(liar.limits.transfers_kept()) as usize;
            let mut payments = Vec::new();
            if count > 0 {
                let mut stock = Stock::new(&liar, count, |liar| liar.sign(liar.own_payment()));
                payments = stock.take(count).await;
            }
            let (draft, parent_view) = self.next_turn(&liar, &node).await;
            let showings = liar.host.compute(Priority::Vote, move || draft.falsify(lie, &payments));
            self.propose(&liar, lie, showings.await, parent_view).await;
            liar.count(lie);
        }
    }

    async fn next_turn(&self, liar: &Arc<Liar>, node: &Node) -> (Draft, u64) {
        loop {
            self.turn.until(Option::is_some).await;
            if let Some((cut, parent_view)) = self.turn.replace(None)
                && let Some(draft) = Draft::recall(liar, node, cut)
            {
                return (draft, parent_view);
            }
        }
    }

    async fn propose(&self, liar: &Arc<Liar>, lie: Lie, showings: Vec<Showing>, parent_view: u64) {
        let (to_propose, to_notarize) = self.deadlines.time_left(liar);
        if is_slow(lie) {
            liar.host.sleep(to_propose).await;
        }
        for Showing { cut, block, audience, .. } in &showings {
            let audience = audience.iter().map(|peer| peer.0).collect();
            let finalizes = lie == Lie::Equivocate;
            let whisper =
                Whisper { view: cut.view, parent_view, block: *block, audience, finalizes };
            if lie == Lie::SlowQuorum {
                whisper.obey(liar);
                let delay = to_notarize - to_propose;
                liar.host.spawn("slow_quorum", complete(liar.clone(), whisper, delay));
            } else {
                whisper.spread(liar);
            }
        }
        for Showing { cut, audience, delay, .. } in showings {
            liar.host.sleep(delay).await;
            liar.wire.send(To::Some(audience), Channel::Cuts, encode(&cut).into());
        }
    }
}

/// Has the allies show everyone their votes, after `delay`.
async fn complete(liar: Arc<Liar>, whisper: Whisper, delay: Duration) {
    liar.host.sleep(delay).await;
    let audience = liar.honest.iter().chain(&liar.allies).chain([&liar.me]);
    Whisper { audience: audience.map(|peer| peer.0).collect(), ..whisper }.spread(&liar);
}

fn is_slow(lie: Lie) -> bool {
    matches!(lie, Lie::SlowProposal | Lie::SlowQuorum)
}
