//! What keeps a validator from signing twice after it has forgotten votes. `docs/design/vote-safety.md` has the proofs.
//!
//! [`VoteGuard`] and [`HeldVotes`] do so for up to f such validators, whether or not they notice.
//!
//! The [`Fence`] is for a loss that shows. Before its engine starts, a validator asks every other node for
//! a report. If its journal is empty, or lacks a vote that anyone can show, it signs nothing until the others
//! have gone on without it. So with over f such validators the network waits for its operators.

mod guard;
mod held;
mod sealed;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use self::{
    guard::VoteGuard,
    held::HeldVotes,
    sealed::{SealedVote, Sealer},
};
use super::{Floor, Signed, VoteLog, limits};
use crate::{PeerId, term::TermLength};

/// The [`VoteGuard`] lets no validator vote for a block in this many first terms of a network. The only
/// vote there is *nullify*, which is safe to repeat.
pub const BLANK_TERMS: u64 = 2;

/// What a node says of itself in its report. Nothing proves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PeerStatus {
    pub has_lost_votes: bool,
    pub is_voting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FenceEvent {
    /// A verified vote or certificate, from any source. `is_ours` if this validator signed it.
    Evidence { signed: Signed, is_ours: bool },
    /// A node has answered, and all the evidence in its report has been passed in.
    Report(PeerId, PeerStatus),
    /// The fence has just been made, or [`limits::FENCE_ROUND`] has passed since the last `Ask`.
    Tick,
    /// The operator consents to a start from genesis, or this node knows of a finalization.
    MayBegin,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FenceAction {
    /// Ask these nodes for reports.
    Ask(Vec<PeerId>),
    /// Drop the open requests and wait for `MayBegin`, with no `Tick` until then.
    AwaitBegin,
    /// Start the engine once there is a finalization that `floor` allows. If the journal is old,
    /// set it aside first.
    Start { floor: Floor, is_journal_old: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fence {
    quorum: usize,
    faults: usize,
    term_length: TermLength,
    /// Every other node, followers included, and what it has said.
    reports: BTreeMap<PeerId, Option<PeerStatus>>,
    journal: VoteLog,
    /// Whether the journal is taken to hold every vote beyond the blank terms, until one is shown
    /// that it lacks.
    is_journal_whole: bool,
    /// The view of the highest certificate shown.
    certified_view: u64,
    /// The view of the highest vote of ours that was shown and that the journal lacks.
    lost_vote_view: Option<u64>,
    /// The rounds that have ended with enough reports in hand.
    spare_rounds: u32,
    may_begin: bool,
}

impl Fence {
    /// `journal` is empty if it was lost or damaged.
    pub fn new(
        quorum: usize,
        faults: usize,
        term_length: TermLength,
        others: &[PeerId],
        journal: VoteLog,
    ) -> Self {
        Self {
            quorum,
            faults,
            term_length,
            reports: others.iter().map(|&peer| (peer, None)).collect(),
            is_journal_whole: !journal.0.is_empty(),
            journal,
            certified_view: 0,
            lost_vote_view: None,
            spare_rounds: 0,
            may_begin: false,
        }
    }

    /// Once enough nodes have reported, the rest get a few more rounds: one of them may be the only
    /// one to hold a lost vote. On a new network those rounds always pass in full, so that the
    /// others have this node's report before it helps to form a certificate.
    pub fn step(&mut self, event: FenceEvent) -> Option<FenceAction> {
        match event {
            FenceEvent::Evidence { signed, is_ours } => {
                if signed.is_certificate {
                    self.certified_view = self.certified_view.max(signed.view);
                }
                if is_ours && self.is_lost(signed) {
                    self.lost_vote_view = Some(signed.view);
                }
                None
            }
            FenceEvent::Report(peer, status) => {
                let known = self.reports.get_mut(&peer)?.get_or_insert(status);
                known.has_lost_votes &= status.has_lost_votes;
                known.is_voting |= status.is_voting;
                let is_new_network = !self.is_journal_whole && self.floor() == Floor::GENESIS;
                (self.has_enough() && !is_new_network && self.has_all()).then(|| self.decide())
            }
            FenceEvent::Tick => {
                let spare_rounds_max = match self.is_chain_running() || self.has_all() {
                    true => limits::FENCE_SPARE_ROUNDS,
                    false => limits::FENCE_SPARE_ROUNDS_STOPPED,
                };
                self.spare_rounds += u32::from(self.has_enough());
                if self.has_enough() && self.spare_rounds > spare_rounds_max {
                    return Some(self.decide());
                }
                let asked =
                    self.reports.iter().filter(|(_, it)| it.is_none_or(|it| it.has_lost_votes));
                Some(FenceAction::Ask(asked.map(|(&peer, _)| peer).collect()))
            }
            FenceEvent::MayBegin => {
                self.may_begin = true;
                None
            }
        }
    }

    /// Whether this evidence would change anything, and so is worth verifying.
    pub fn needs(&self, signed: Signed, is_ours: bool) -> bool {
        (signed.is_certificate && signed.view > self.certified_view)
            || (is_ours && self.is_lost(signed))
    }

    /// Whether this validator may have cast votes that its journal lacks.
    pub fn has_lost_votes(&self) -> bool {
        !self.is_journal_whole || self.lost_vote_view.is_some()
    }

    /// No block that this validator saw committed before it started is of a later view. A quorum voted
    /// to finalize each. So this validator's journal has that vote, or an honest reporter's has the
    /// notarization.
    pub fn earlier_view(&self) -> u64 {
        self.journal.0.last().map_or(0, |signed| signed.view).max(self.certified_view)
    }

    fn decide(&mut self) -> FenceAction {
        let floor = self.floor();
        if floor != Floor::GENESIS || self.may_begin {
            let is_journal_old = self.lost_vote_view.is_some() && !self.journal.0.is_empty();
            return FenceAction::Start { floor, is_journal_old };
        }
        // It signs nothing while it waits, so it has no more to lose if others begin first. It
        // asks everyone again afterwards, since a node that knows an earlier chain may be back.
        (self.is_journal_whole, self.spare_rounds) = (true, 0);
        self.reports.values_mut().for_each(|report| *report = None);
        FenceAction::AwaitBegin
    }

    fn floor(&self) -> Floor {
        let may_have_begun = self.certified_view > 0 || self.lost_vote_view.is_some();
        if !self.has_lost_votes() || !may_have_begun {
            return Floor::GENESIS;
        }
        let floor = Floor::above(self.certified_view, self.term_length);
        Floor { lowest_view: floor.lowest_view.max(self.lost_vote_view.unwrap_or(0)), ..floor }
    }

    fn is_lost(&self, ours: Signed) -> bool {
        let last_blank_view = BLANK_TERMS * self.term_length.0;
        ours.view > self.lost_vote_view.unwrap_or(last_blank_view) && self.journal.lacks(ours)
    }

    /// A bound on lost votes rests only on validators that have lost none themselves.
    fn has_enough(&self) -> bool {
        let counts = |status: &PeerStatus| !status.has_lost_votes || self.floor() == Floor::GENESIS;
        self.validator_reports().filter(counts).count() >= self.quorum - 1
    }

    /// A follower can know more than the validators only while the chain is not running.
    fn has_all(&self) -> bool {
        let is_running = self.is_chain_running();
        self.reports
            .iter()
            .all(|(&peer, it)| it.is_some() || (is_running && !self.is_validator(peer)))
    }

    /// Whether some honest validator is voting, and so has already waited for the silent nodes.
    fn is_chain_running(&self) -> bool {
        self.validator_reports().filter(|status| status.is_voting).count() > self.faults
    }

    fn validator_reports(&self) -> impl Iterator<Item = PeerStatus> {
        self.reports.iter().filter(|(peer, _)| self.is_validator(**peer)).filter_map(|(_, it)| *it)
    }

    fn is_validator(&self, peer: PeerId) -> bool {
        peer.index() < self.quorum + self.faults
    }
}
