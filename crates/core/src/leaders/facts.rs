//! What a leader is judged by.

use std::{
    cmp::Ordering,
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

use tollway_protocol::Height;

use super::limits::SUCCESSORS_COVERED;
use crate::{lanes::Owed, term::Term};

/// What a validator sees at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    /// The view that its engine is in, and that of its last committed block.
    pub view: u64,
    pub committed_view: u64,
    /// That block's height, and how far it is dated in the past or the future.
    pub committed_height: Height,
    pub committed_age: Duration,
    pub committed_ahead: Duration,
    /// See [`crate::proposer::first_block_wait`].
    pub first_block_wait: Duration,
    pub owed: Owed,
    /// The term whose leader was sent a valid change some blocks ago, and has recorded none.
    pub change_omitted_in: Option<Term>,
    /// When the leader last sent a frame as a voter.
    pub leader_heard_at: Option<SystemTime>,
    /// The same for the leaders of the next terms.
    pub successors_heard_at: [Option<SystemTime>; SUCCESSORS_COVERED],
    /// See [`crate::lanes::Lanes::quorum_heard_at`].
    pub quorum_heard_at: Option<SystemTime>,
    /// How many other validators' complaints name one of [`covering_terms`].
    pub complaints: usize,
    /// Whether this term has an uncommitted block that a majority have voted for, and that this validator
    /// has accepted and may still finalize.
    pub is_block_backed: bool,
    /// Whether it has accepted a proposal of this term that is not committed, with or without others' votes.
    pub has_proposal: bool,
    /// Whether it has derived or fetched an uncommitted block or slice of this term. It may follow without one.
    pub holds_block: bool,
    /// Whether it has yet to commit something that is final, or that an earlier leader left.
    pub lags: bool,
    /// Whether the next block may be committed in slices, and the number of the last of those that is.
    pub may_slice: bool,
    pub final_slice: Option<u8>,
    /// See [`crate::lanes::Lanes::slice_owed_since`].
    pub slice_owed_since: Option<SystemTime>,
    /// Whether this node has yet to execute what it needs in order to judge the next block.
    pub awaits_execution: bool,
    /// How long a quorum takes to answer this node.
    pub round_trip: Duration,
    /// How long this node's disk took to sync its last vote.
    pub vote_sync: Duration,
    pub votes_heard: VotesHeard,
    /// The most strikes that a majority say that they have. One that has restarted, or has skipped
    /// terms, would otherwise give every term up too soon.
    pub shared_strikes: u32,
}

/// The terms that a complaint may name, and count against the leader of `term`. Without slices some validators
/// may run release 0.3.0, which counts it only for the term that it names.
pub fn covering_terms(term: Term, may_slice: bool) -> RangeInclusive<Term> {
    term..=Term(term.0 + if may_slice { SUCCESSORS_COVERED as u64 } else { 0 })
}

/// When a vote for a block last came during its own term, and when one last came after its term had ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct VotesHeard {
    pub(super) in_term: Option<SystemTime>,
    pub(super) after_term: Option<SystemTime>,
}

impl VotesHeard {
    /// The vote need not be verified: a liar could as well send a real one late.
    pub fn note(&mut self, vote_view: u64, own_view: u64, now: SystemTime) {
        match Term::of(vote_view).cmp(&Term::of(own_view)) {
            Ordering::Less => self.after_term = Some(now),
            Ordering::Equal => self.in_term = Some(now),
            Ordering::Greater => {}
        }
    }
}
