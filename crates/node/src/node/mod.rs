//! A running node, as one handle on all its parts for its gateway.

mod start;
mod status;

use std::{sync::Arc, time::SystemTime};

use tokio::sync::mpsc;
use tollway_core::{
    chain::{Chain, Tip, Update},
    sync::{Join, Signed},
};
use tollway_ledger::{DamagedKey, LiveIds};
use tollway_protocol::{
    ChainSpec, ChangeError, Epoch, Hash, Header, Height, Nonce, SecretKey, SignedChange, Survey,
};

pub use self::start::{Setup, start};
use crate::{
    Host, Leaders, Watch,
    chain::ChainHandle,
    consensus::{Oversight, Standing},
    epochs::Epochs,
    executor::Executor,
    history::Reader,
    lanes::Lanes,
    metrics::Stages,
    old_blocks::OldBlocks,
    p2p::Peers,
    store::Store,
    sync::{Finalizations, Freshness, Retention, Surveys, Witness},
};

#[derive(Clone)]
pub struct Node {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub identity: SecretKey,
    /// This node's number in genesis, unless it is a follower.
    pub validator: Option<u16>,
    pub store: Store,
    pub(crate) old_blocks: Arc<dyn OldBlocks>,
    pub(crate) retention: Retention,
    pub history: Arc<Reader>,
    pub live_ids: Arc<LiveIds>,
    /// `None` while the node is recovering or diverged.
    pub tip: Watch<Option<Arc<Tip>>>,
    pub stages: Stages,
    chain: ChainHandle,
    pub(crate) peers: Peers,
    pub lanes: Lanes,
    executor: Executor,
    epochs: Epochs,
    /// Whether the gateway leaves its own lane alone, and forwards every transfer as a follower's does.
    pub forwards_all: Watch<bool>,
    /// On a validator: no block that it saw committed before this start is of a later view.
    pub(crate) earlier_view: Watch<Option<u64>>,
    /// Why the validator would not begin a chain even with consent.
    pub(crate) objection_to_begin: Watch<Option<String>>,
    leaders: Leaders,
    oversight: Oversight,
    standing: Standing,
    freshness: Freshness,
    surveys: Surveys,
    finalized: Finalizations,
    witness: Witness,
    /// A vote that it had sent before this start, and that its `data` lacked.
    lost_vote: Option<Signed>,
    may_begin: Watch<bool>,
    join: Watch<Join>,
    is_behind: Watch<bool>,
}

/// The highest committed block that a node has, in memory or on disk.
fn ordered_height(chain: &Chain, store: &Store) -> Height {
    let ordered = chain.ordered().map(|header| header.height);
    ordered.max(store.history().map(|kept| *kept.end())).unwrap_or_default()
}

impl Node {
    /// The commit stream, starting with the present tip. Its reader must keep up with it.
    pub fn updates(&self) -> mpsc::Receiver<Update> {
        self.chain.subscribe()
    }

    /// The tree of recent blocks as it is now, those that are not committed included.
    pub fn blocks(&self) -> Arc<Chain> {
        self.chain.snapshot()
    }

    /// The epoch of the next block to be committed.
    pub fn epoch(&self) -> &Arc<Epoch> {
        self.spec.epoch_at(ordered_height(&self.chain.snapshot(), &self.store).next())
    }

    /// Has a change recorded as soon as a leader will.
    pub async fn offer_change(&self, signed: SignedChange) -> Result<(), ChangeError> {
        self.epochs.offer(signed).await
    }

    pub(crate) fn chain(&self) -> ChainHandle {
        self.chain.clone()
    }

    /// An answer from this height or later is fresh for a read that began before the call.
    pub async fn fresh_height(&self) -> Option<Height> {
        self.freshness.height().await.filter(|_| !self.is_halted())
    }

    /// No block above this had a certificate before the call. It takes a round trip to a quorum.
    pub async fn certified_bound(&self) -> Option<Height> {
        self.freshness.bound().await.filter(|_| !self.is_halted())
    }

    /// The same, for a caller that is in no hurry.
    pub(crate) async fn unhurried_bound(&self) -> Option<Height> {
        self.freshness.unhurried_bound().await.filter(|_| !self.is_halted())
    }

    /// A looser bound, at once. It rests on this node's clock, so no answer may rest on it.
    pub fn promised_bound(&self) -> Option<Height> {
        self.freshness.promised_bound()
    }

    /// The same bound with the quorum's signatures, for the client that drew `nonce`.
    pub async fn survey(&self, nonce: Nonce) -> Option<Survey> {
        self.surveys.survey(nonce).await.filter(|_| !self.is_halted())
    }

    /// How far a quorum had lately committed, at once. `None` if the node is out of touch with one.
    pub fn quorum_height(&self) -> Option<Height> {
        self.freshness.quorum_height().filter(|_| !self.is_halted())
    }

    /// How many validators have lately answered this node that their votes count, itself included.
    pub fn validators_voting(&self) -> usize {
        self.freshness.voters()
    }

    /// Whether the node has met a conflicting chain. If so it only serves the blocks that it has.
    pub fn is_halted(&self) -> bool {
        self.finalized.conflicts.is_halted()
    }

    /// Whether this is a validator that knows of no block, and has no consent to make the first.
    pub fn waits_to_begin(&self) -> bool {
        let has_begun = self.knows_a_block() || self.lost_vote.is_some();
        self.validator.is_some() && !self.may_begin.get() && !has_begun
    }

    /// The view of a vote that its `data` lacked at the start, until the others have gone beyond it.
    pub fn lost_view(&self) -> Option<u64> {
        let is_fenced = matches!(self.join.get(), Join::Asking | Join::Fenced(_));
        self.lost_vote.filter(|_| is_fenced).map(|vote| vote.view)
    }

    /// Whether the node has seen proof that some block is committed, or its operator has chosen one.
    pub fn knows_a_block(&self) -> bool {
        self.finalized.view() > 0 || self.finalized.conflicts.choice.is_some()
    }

    /// Whether the operator has chosen a chain, and no block is known to follow the chosen one.
    fn waits_for_choice(&self) -> bool {
        self.finalized.conflicts.choice.is_some_and(|choice| self.finalized.view() < choice.view())
    }

    /// Lets the validator begin from genesis, unless some node proves that the chain has begun.
    pub fn consent_to_begin(&self) {
        self.may_begin.set(true);
    }

    /// The header of this node's chain at `height`. If that is in a gap, it waits for peers to supply it.
    pub(crate) async fn committed_header(&self, height: Height) -> Option<Header> {
        let lineage = &self.finalized.conflicts.lineage;
        if lineage.header(height).await.is_none() {
            lineage.until_refilled().await;
        }
        lineage.header(height).await
    }

    /// Waits until this node's tree holds a block whose hash `is_wanted`, committed or not.
    pub async fn find_header(&self, is_wanted: impl Fn(Hash) -> bool) -> Header {
        let find = |chain: &Chain| {
            let mut blocks = chain.entries().map(|entry| &entry.valid.block);
            Some(blocks.find(|block| is_wanted(block.hash()))?.header().clone())
        };
        self.chain.find(find).await
    }

    /// Stops the node voting and answering until it has rebuilt its state.
    pub fn report_damage(&self, evidence: impl ToString) {
        self.chain.report_damage(evidence);
    }

    pub fn report_damaged_key(&self, damage: DamagedKey) {
        self.chain.report_damaged_key(damage);
    }

    /// When the oldest work that the leader owes became owed, by the clock that never jumps.
    pub fn owed_since(&self) -> SystemTime {
        let since = self.lanes.read(|lanes, _| lanes.owed().since);
        self.oversight.report.get().beat_at.map_or(since, |beat_at| beat_at.min(since))
    }

    /// When the leader's first cut was due, by the same clock.
    pub fn leads_from(&self) -> Option<SystemTime> {
        self.oversight.report.read(|report| report.leads_from)
    }
}
