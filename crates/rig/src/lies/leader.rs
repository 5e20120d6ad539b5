//! A lying leader: takes the cut that its node makes, and shows the others something else.

use std::{sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::Nullify,
    types::{Epoch, Round, View},
};
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use parking_lot::Mutex;
use tollway_core::lanes::Cut;
use tollway_host::{Priority, Watch};
use tollway_node::{Node, limits::VIEW_GRACE};
use tollway_p2p::{Channel, Numbered, PeerId, Request, To};
use tollway_protocol::{decode, encode};

use super::{
    Liar, Lie, Part,
    collusion::{Certificate, Finalizing, Vote, Whisper},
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
    /// The latest view whose finalization it has heard, and when. A node that has not derived the block
    /// commits it later than the others do.
    pub finalized: Watch<Option<(u64, SystemTime)>>,
}

impl Tactic for Arc<Leader> {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        if channel == Channel::Cuts
            && liar.lies.have_begun.get()
            && let Ok(cut) = decode(&bytes)
        {
            *tactic.cut.lock() = Some(cut);
            return;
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
    fn hear(layer: &Arc<Layer<Self>>, _: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let Layer { liar, tactic, .. } = &**layer;
        let bounds = || liar.epoch().vote_verifier().certificate_codec_config();
        if channel == Channel::Certificates
            && let Ok(Certificate::Finalization(votes)) =
                Certificate::decode_cfg(bytes.clone(), &bounds())
            && tactic.finalized.get().is_none_or(|(view, _)| view < votes.view().get())
        {
            tactic.finalized.set(Some((votes.view().get(), liar.host.clock())));
        }
        channel != Channel::Requests
            || !layer.liar.lies.have_begun.get()
            || !matches!(decode(bytes), Ok(Numbered { body: Request::Cut(_), .. }))
    }
}

/// The lies that the liar tells in its turns as leader.
pub fn lies_of(liar: &Liar) -> Vec<Lie> {
    liar.lies.planned.iter().copied().filter(|lie| lie.is_told_as_leader()).collect()
}

impl Leader {
    /// Tells one lie in each view that the liar leads. Most of them cost it the term, so allies start
    /// at different ones.
    pub async fn run(self: Arc<Self>, liar: Arc<Liar>, node: Node) {
        let most = u64::from(liar.epoch().rules().block_transfers_max);
        let mut deadlines = Deadlines::new(&liar, &node);
        liar.lies.have_begun.until(|&have_begun| have_begun).await;
        for lie in lies_of(&liar).into_iter().cycle().skip(liar.rank()) {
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
            let is_biding = lie == Lie::Bide && deadlines.bound() < VIEW_GRACE;
            let backdates = matches!(lie, Lie::Backdate | Lie::Lapse | Lie::Bide) && !is_biding;
            if lie.part() != Part::Slices {
                deadlines.note_cut(&draft.cut, &draft.parent, parent_view).await;
            }
            if backdates {
                deadlines.wait_for_last_cut(parent_view).await;
            }
            let cut_at = liar.host.clock();
            let moments = deadlines.moments();
            let vote_at = match finalizing(lie, false) {
                Finalizing::Never => moments.last_to_notarize,
                _ => moments.last_in_time,
            };
            let last_moment = liar.host.now().plus(deadlines.time_until(vote_at));
            let falsify = move || draft.falsify(lie, &payments, last_moment);
            let showings = liar.host.compute(Priority::Vote, falsify).await;
            let (send_cuts, propose) =
                (|| send_cuts(&liar, &showings), || propose(&liar, lie, &showings, parent_view));
            // One about slices counts only where it applies.
            if lie.part() != Part::Slices {
                liar.count(lie);
            }
            match lie {
                Lie::Stall => send_cuts(),
                _ if is_biding => {}
                _ if backdates => {
                    propose();
                    send_cuts();
                    deadlines.time_finalization(showings[0].cut.view, cut_at).await;
                }
                Lie::Late => {
                    send_cuts();
                    liar.host.sleep(deadlines.time_until(vote_at)).await;
                    propose();
                }
                // Not at once, since the hearer may not have reached this view yet.
                Lie::Postpone | Lie::SlowQuorum => {
                    propose();
                    send_cuts();
                    liar.host.sleep(deadlines.time_until(moments.last_in_time)).await;
                    // A bare quorum has no vote to spare.
                    let left_out = liar.honest.iter().find(|it| !showings[0].audience.contains(it));
                    give_up(&liar, showings[0].cut.view, *left_out.unwrap_or(&liar.honest[0]));
                }
                Lie::PostdateSlice if showings[0].cut.slice() == Some(1) => {
                    propose();
                    send_cuts();
                    let view = showings[0].cut.view;
                    let is_final = self.finalized.until(|last| last.is_some_and(|it| it.0 >= view));
                    liar.host.timeout(VIEW_GRACE, is_final).await;
                    liar.honest.iter().for_each(|&hearer| give_up(&liar, view + 1, hearer));
                }
                Lie::JustInTime => {
                    liar.host.sleep(deadlines.time_until(moments.last_in_time)).await;
                    propose();
                    send_cuts();
                    deadlines.time_commit(showings[0].cut.view).await;
                }
                Lie::LeaveOut | Lie::LeaveOutForGood => {
                    propose_to_too_few(&liar, &showings[0], parent_view);
                    send_cuts();
                    if lie == Lie::LeaveOut {
                        liar.host.sleep(deadlines.time_until(moments.last_to_complete)).await;
                        propose();
                        deadlines.time_commit(showings[0].cut.view).await;
                    }
                }
                _ => {
                    propose();
                    send_cuts();
                }
            }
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
}

fn send_cuts(liar: &Liar, showings: &[Showing]) {
    for Showing { cut, audience, left_to_follow, .. } in showings {
        let shown = audience.iter().copied().filter(|peer| !left_to_follow.contains(peer));
        liar.wire.send(To::Some(shown.collect()), Channel::Cuts, encode(cut).into());
    }
}

fn finalizing(lie: Lie, is_slice: bool) -> Finalizing {
    match lie {
        Lie::Equivocate => Finalizing::AtOnce,
        Lie::Postpone | Lie::SlowQuorum => Finalizing::Never,
        Lie::WithholdSlice if is_slice => Finalizing::Never,
        _ => Finalizing::AsUsual,
    }
}

/// A leader's vote is its proposal. Its allies' votes go with it.
fn propose(liar: &Liar, lie: Lie, showings: &[Showing], parent_view: u64) {
    for Showing { header, audience, .. } in showings {
        let finalizing = finalizing(lie, header.is_slice());
        let audience = audience.iter().map(|peer| peer.0).collect();
        Whisper { header: header.clone(), parent_view, audience, finalizing }.spread(liar);
    }
}

/// The leader and those that it tells are one vote short of a quorum. Its allies' nodes get no proposal.
fn propose_to_too_few(liar: &Liar, showing: &Showing, parent_view: u64) {
    let told = liar.some_honest(0, liar.epoch().quorum() - 2);
    let (header, audience) = (showing.header.clone(), told.iter().map(|peer| peer.0).collect());
    Whisper { header, parent_view, audience, finalizing: Finalizing::AsUsual }.obey(liar);
}

/// A validator that hears its leader give up a view does so too, and finalizes nothing more in that term.
fn give_up(liar: &Liar, view: u64, hearer: PeerId) {
    let round = Round::new(Epoch::zero(), View::new(view));
    let vote = Nullify::sign::<Digest>(&liar.signer, round).expect("a liar is a validator");
    liar.wire.send(To::One(hearer), Channel::Votes, Vote::Nullify(vote).encode());
}
