//! The block tree: recent blocks, committed or not, and the state after each.
//!
//! The tree changes only by [`Chain::apply`], which returns the next [`Update`] of the commit stream.
//! Everything else in a node follows that stream, or reads a clone of the tree.
//!
//! A block is here only if this node or a quorum judged it valid. Its summary and the state after it
//! never change, so following a fork undoes nothing, and a rollback only forgets.

pub mod ancestry;
mod delay;
mod slices;
#[cfg(test)]
pub(crate) mod tests;
mod update;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tollway_ledger::{Breach, LiveIds, Reserve, State, Summary};
use tollway_protocol::{
    Block, ChainSpec, CompactBlock, Epoch, Finality, Hash, Header, Height, Rules, Transfer, Version,
};

pub use self::delay::{burn_pause, execution_delay};
use self::slices::Slices;
pub use self::slices::{FinalSlice, Stem, Valid, ValidSlice};
pub use self::update::{Commit, Settled, Tip, Update};

/// Uncommitted blocks without children that stay in memory, besides the newest.
const DEAD_ENDS_MAX: usize = 3;

/// The longest run of uncommitted blocks. Each takes memory, and lengthens the proofs of those below it.
pub const UNCOMMITTED_MAX: u64 = 32;

/// A block that this node or a quorum has judged valid.
#[derive(Clone)]
pub struct ValidBlock {
    pub block: Arc<Block>,
    pub summary: Arc<Summary>,
}

/// Whether a node may vote and answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SyncStatus {
    /// With what it is doing, for its operator.
    Recovering(String),
    Current,
    /// With the evidence.
    Diverged(String),
}

pub enum Event {
    /// A block that may yet be committed. With k = 0 its proposer has the state after it already.
    Insert(ValidBlock, Option<State>),
    InsertSlice(ValidSlice),
    /// A quorum has voted for this block or slice, and so for its ancestors.
    Notarized(Hash),
    /// The child of the last committed block is final. An empty tree takes any block, and only
    /// publishes it: a node that skips to a snapshot goes through those that may hold a live transfer.
    Finalized(ValidBlock, Finality),
    /// A slice of the child of the last committed block is final.
    SliceFinalized(ValidSlice, Finality),
    /// The committed block at this height was finalized in this view, which is later than its own.
    Repeated(Height, u64),
    /// The state after a block, whether this node executed the block or adopted the state.
    Executed(Job, Result<State, Breach>),
    /// This node's own state is wrong. The text is the evidence.
    Diverged(String),
    /// Forgets every block and state.
    Reset,
    /// Gives an empty tree its first block, and the settled state after it. Genesis has no proof.
    Start(ValidBlock, Option<Finality>, State),
    /// What a recovering node is doing.
    Progress(String),
    /// This was lately the last view known to be finalized. The node is current if it [`Chain::has_reached`] it.
    CaughtUp(u64),
}

/// A block to execute, and the state to execute it on.
#[derive(Clone)]
pub struct Job {
    pub block: Arc<Block>,
    pub before: State,
    /// A result from before a reset says nothing about the states that came after it.
    resets: u64,
}

#[derive(Clone)]
pub struct Entry {
    pub valid: ValidBlock,
    /// The state after the block, once it is executed.
    pub state: Option<State>,
    pub is_notarized: bool,
    finality: Option<Arc<Finality>>,
}

/// Cloning it copies a few pointers for each block.
#[derive(Clone)]
pub struct Chain {
    spec: Arc<ChainSpec>,
    live_ids: Arc<LiveIds>,
    status: SyncStatus,
    /// Consecutive. The first is settled: it has its state, and that state's root is committed.
    committed: VecDeque<Entry>,
    /// Descendants of the last committed block.
    tentative: BTreeMap<(Height, Hash), Entry>,
    slices: Slices,
    /// The latest view in which a committed block was finalized as a repeat.
    repeated_in: u64,
    /// The highest commit in the stream. Blocks replayed after a reset are not published again.
    published: Height,
    resets: u64,
    rollbacks: u64,
}

/// Changing the tree.
impl Chain {
    /// `live_ids` must have each block before it is [`Event::Finalized`].
    pub fn new(spec: Arc<ChainSpec>, live_ids: Arc<LiveIds>) -> Self {
        Self {
            spec,
            live_ids,
            status: SyncStatus::Recovering("starting".into()),
            committed: VecDeque::new(),
            tentative: BTreeMap::new(),
            slices: Slices::default(),
            repeated_in: 0,
            published: Height::GENESIS,
            resets: 0,
            rollbacks: 0,
        }
    }

    /// Returns what the event changed for followers of the stream, if anything. Every root that can
    /// be compared with a committed one has been by then.
    pub fn apply(&mut self, event: Event) -> Option<Update> {
        let before = self.tip_heights();
        let is_recovering = matches!(self.status, SyncStatus::Recovering(_));
        let (mut commit, mut slice) = (None, None);
        match event {
            Event::Insert(valid, state) => self.insert(valid, state),
            Event::InsertSlice(valid) if self.can_extend(valid.slice.header().parent) => {
                self.slices.insert(valid)
            }
            Event::Notarized(hash) => self.notarize(hash),
            Event::SliceFinalized(valid, finality) => {
                let is_next =
                    self.ordered().is_some_and(|top| top.hash() == finality.header.parent);
                if is_next && self.slices.finalize(valid, finality) && self.is_current() {
                    slice = self.final_slice().cloned();
                }
            }
            Event::Finalized(valid, finality) => {
                let block = valid.block.clone();
                self.commit(valid, &finality);
                if block.height() > self.published {
                    self.published = block.height();
                    commit = Some(Commit { block, finality });
                }
            }
            Event::Repeated(height, view) => {
                if self.ordered().is_some_and(|ordered| ordered.height >= height) {
                    self.repeated_in = self.repeated_in.max(view);
                }
            }
            Event::Executed(job, result) if job.resets == self.resets => self.record(job, result),
            Event::Diverged(evidence) => self.diverge(evidence),
            Event::Reset => {
                self.status = SyncStatus::Recovering("loading recent blocks".into());
                (self.committed, self.tentative, self.repeated_in) = Default::default();
                self.slices = Slices::default();
                self.resets += 1;
            }
            Event::Start(valid, finality, state) => {
                assert!(self.committed.is_empty(), "a chain starts once for each reset");
                assert_eq!(state.height(), valid.block.height(), "it starts from its own state");
                let finality = finality.map(Arc::new);
                let entry = Entry { valid, state: Some(state), is_notarized: true, finality };
                self.committed.push_back(entry);
            }
            Event::Progress(text) if is_recovering => self.status = SyncStatus::Recovering(text),
            Event::CaughtUp(view) if self.has_reached(view) => self.status = SyncStatus::Current,
            Event::InsertSlice(_)
            | Event::Executed(..)
            | Event::Progress(_)
            | Event::CaughtUp(_) => {}
        }
        self.check_first_state();
        let settled = self.settle();
        let has_changed = commit.is_some()
            || slice.is_some()
            || settled.is_some()
            || self.tip_heights() != before;
        has_changed.then(|| Update { commit, slice, settled, tip: self.tip().map(Arc::new) })
    }

    fn insert(&mut self, valid: ValidBlock, state: Option<State>) {
        let (height, hash) = (valid.block.height(), valid.block.hash());
        if self.get(hash).is_some() || !self.can_extend(valid.block.header().parent) {
            return;
        }
        let entry = Entry { valid, state, is_notarized: false, finality: None };
        self.tentative.insert((height, hash), entry);

        // While nothing commits, every view can leave a block that nothing builds on. The oldest go.
        // One that turns out to be notarized after all is fetched again.
        let sliced = self.slices().map(|it| it.slice.header());
        let children = self.tentative.values().map(Entry::header).chain(sliced);
        let parents: Vec<Hash> = children.map(|header| header.parent).collect();
        let ends =
            self.tentative.iter().filter(|((_, it), _)| *it != hash && !parents.contains(it));
        let mut ends: Vec<_> = ends.map(|(&key, entry)| (entry.header().view, key)).collect();
        ends.sort_unstable();
        for (_, key) in ends.iter().rev().skip(DEAD_ENDS_MAX) {
            self.tentative.remove(key);
        }
    }

    fn notarize(&mut self, hash: Hash) {
        let mut hash = self.slices.notarize(hash).unwrap_or(hash);
        while let Some(entry) = self.get_mut(hash) {
            entry.is_notarized = true;
            hash = entry.header().parent;
        }
    }

    fn commit(&mut self, valid: ValidBlock, finality: &Finality) {
        let block = valid.block.clone();
        let Some(last) = self.committed.back() else { return };
        assert_eq!(last.valid.block.hash(), block.header().parent, "two chains");
        assert_eq!(finality.header, *block.header(), "the proof is of another block");
        let state = self.tentative.remove(&(block.height(), block.hash())).and_then(|it| it.state);
        let proof = Some(Arc::new(finality.clone()));
        self.committed.push_back(Entry { valid, state, is_notarized: true, finality: proof });

        self.slices.close(block.height());
        let mut descendants = vec![block.hash()];
        self.tentative.retain(|&(_, hash), entry| {
            let descends = descendants.contains(&entry.header().parent);
            descendants.extend(descends.then_some(hash));
            self.rollbacks += u64::from(!descends && entry.state.is_some());
            descends
        });
    }

    fn record(&mut self, Job { block, .. }: Job, result: Result<State, Breach>) {
        match (result, self.get_mut(block.hash())) {
            (Ok(state), Some(entry)) => entry.state = Some(state),
            // The block lost to a rival, or was a dead end.
            (Ok(_), None) => {}
            // Even then, a breach shows the state before it to be damaged.
            (Err(breach), _) => self.diverge(format!("{breach}, in {:#?}", block.header())),
        }
    }

    /// Keeps the first evidence, since what follows from it proves nothing more.
    fn diverge(&mut self, evidence: String) {
        if self.divergence().is_none() {
            self.status = SyncStatus::Diverged(evidence);
        }
    }

    /// A snapshot comes with a proof of its root, but the proof may be another chain's.
    fn check_first_state(&mut self) {
        let first = self.committed.front().and_then(|entry| entry.state.as_ref());
        let carrier = self.committed.get(self.spec.k() as usize).map(Entry::header);
        if let Some((ours, committed)) = first.map(State::summary).zip(carrier)
            && *ours != committed.carried
        {
            self.diverge(format!("committed: {committed:#?}\nstarted from: {ours:#?}"));
        }
    }

    /// Settles the next block if it is executed and its root is committed, or finds a divergence.
    /// An event adds one state or one commit, so it never settles two.
    fn settle(&mut self) -> Option<Settled> {
        let next = self.committed.get(1)?;
        let (state, transfers) = (next.state.clone()?, next.header().transfers);
        let carrier = self.committed.get(1 + self.spec.k() as usize)?.finality.as_deref()?.clone();
        let (committed, ours) = (&carrier.header, state.summary());
        if *ours != committed.carried {
            self.diverge(format!("committed: {committed:#?}\ncomputed here: {ours:#?}"));
            return None;
        }
        self.committed.pop_front();
        Some(Settled { state, carrier, transfers })
    }

    fn get_mut(&mut self, hash: Hash) -> Option<&mut Entry> {
        let mut entries = self.committed.iter_mut().chain(self.tentative.values_mut());
        entries.rfind(|entry| entry.valid.block.hash() == hash)
    }
}

/// Reading the tree.
impl Chain {
    pub fn spec(&self) -> &Arc<ChainSpec> {
        &self.spec
    }

    pub fn rules_at(&self, height: Height) -> &Rules {
        self.spec.epoch_at(height).rules()
    }

    /// The epoch of the next block to be committed.
    pub fn epoch(&self) -> &Arc<Epoch> {
        self.spec.epoch_at(self.ordered().map_or(self.published, |header| header.height).next())
    }

    pub fn status(&self) -> &SyncStatus {
        &self.status
    }

    pub fn is_current(&self) -> bool {
        self.status == SyncStatus::Current
    }

    /// Whether it is current, and has executed enough to judge the next block.
    pub fn keeps_up(&self) -> bool {
        self.is_current() && self.lag() <= self.spec.k().max(1)
    }

    /// The evidence, if the node has diverged.
    pub fn divergence(&self) -> Option<&String> {
        if let SyncStatus::Diverged(evidence) = &self.status { Some(evidence) } else { None }
    }

    /// Whether a recovering node has committed up to `view` and up to every block that it has published,
    /// checked every root carried so far, and no transfer that it skipped still holds its id.
    pub fn has_reached(&self, view: u64) -> bool {
        let (Some(ordered), Some(settled)) = (self.ordered(), self.settled_height()) else {
            return false;
        };
        matches!(self.status, SyncStatus::Recovering(_))
            && self.ordered_view() >= Some(view)
            && ordered.height >= self.published
            && self.live_ids.remembers(ordered.time.minus(self.spec.longest_lifetime()))
            && settled == self.rules_at(ordered.height).carried_height(ordered.height)
    }

    pub fn get(&self, hash: Hash) -> Option<&Entry> {
        self.entries().rfind(|entry| entry.valid.block.hash() == hash)
    }

    /// Every block here, parents before children.
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.committed.iter().chain(self.tentative.values())
    }

    /// A block and then its ancestors, as far as they are here.
    pub fn ancestry(&self, hash: Hash) -> impl Iterator<Item = &Entry> {
        std::iter::successors(self.get(hash), |entry| self.get(entry.header().parent))
    }

    /// Whether `parent` is the last committed block or one of its descendants.
    pub fn can_extend(&self, parent: Hash) -> bool {
        let heights = self.get(parent).zip(self.ordered());
        heights.is_some_and(|(parent, ordered)| parent.header().height >= ordered.height)
    }

    /// Whether [`Self::rules_at`] is right for a child of `parent`. An epoch is known only once its change
    /// is committed, so no block of that epoch is derived or executed sooner. Nor is one of a later protocol
    /// version than this program has.
    pub fn knows_rules_after(&self, parent: Hash) -> bool {
        let version = self.get(parent).map(|it| self.spec.version_at(it.header().height.next()));
        self.knows_epoch_after(parent) && version.is_none_or(Version::is_supported)
    }

    fn knows_epoch_after(&self, parent: Hash) -> bool {
        let Some(height) = self.get(parent).map(|it| it.header().height.next()) else {
            return true;
        };
        let blocks = self.ancestry(parent).map(|entry| entry.valid.block.compact());
        let mut unknown = blocks.take_while(|block| !self.spec.agrees_with(block));
        unknown.all(|block| block.mark().is_some_and(|mark| mark.first_height > height))
    }

    /// Whether a child of `parent` has to wait for a commit: it would make the run of uncommitted blocks
    /// too long, its rules are not known, or it is for other validators to make.
    pub fn is_run_full(&self, parent: Hash) -> bool {
        let ends = self.get(parent).zip(self.ordered());
        ends.is_some_and(|(parent, ordered)| {
            parent.header().height.above(ordered.height) >= UNCOMMITTED_MAX
                || self.spec.successors_of(parent.header().height).is_some()
        }) || !self.knows_rules_after(parent)
    }

    /// The committed block at `height`, if it is still here and is not genesis.
    pub fn commit_at(&self, height: Height) -> Option<Commit> {
        let entry = self.committed.iter().rfind(|entry| entry.header().height == height)?;
        let finality = entry.finality.as_deref()?.clone();
        Some(Commit { block: entry.valid.block.clone(), finality })
    }

    /// The highest committed block.
    pub fn ordered(&self) -> Option<&Header> {
        self.committed.back().map(Entry::header)
    }

    /// The view of the latest finalization that the committed blocks and the final slice have reached.
    pub fn ordered_view(&self) -> Option<u64> {
        Some(self.last_final()?.view.max(self.repeated_in))
    }

    /// The state after the highest committed block that is executed.
    pub fn executed(&self) -> Option<&State> {
        self.committed.iter().rev().find_map(|entry| entry.state.as_ref())
    }

    pub fn settled_height(&self) -> Option<Height> {
        Some(self.committed.front()?.header().height)
    }

    /// The root of the state after a committed block, if a committed block carries it.
    pub fn committed_root(&self, block: Hash) -> Option<Hash> {
        let place = self.committed.iter().position(|entry| entry.valid.block.hash() == block)?;
        Some(self.committed.get(place + self.spec.k() as usize)?.header().carried.root())
    }

    /// How many committed blocks await execution.
    pub fn lag(&self) -> u64 {
        self.committed.iter().filter(|entry| entry.state.is_none()).count() as u64
    }

    /// How many executed blocks have lost to a rival, ever.
    pub fn rollbacks(&self) -> u64 {
        self.rollbacks
    }

    /// The blocks that await execution. A leader can show a valid block to too few to be ordered,
    /// and pay nothing for it. So one that is not notarized counts only where a vote needs its root.
    pub fn unexecuted(&self) -> impl Iterator<Item = &Entry> {
        let is_wanted = |entry: &Entry| entry.is_notarized || self.spec.k() == 0;
        self.entries().filter(move |entry| entry.state.is_none() && is_wanted(entry))
    }

    /// The lowest block that can be executed. Of rivals, the later proposal is the likelier to commit.
    pub fn next_to_execute(&self) -> Option<Job> {
        let with_state = |entry: &Entry| {
            let before = self.get(entry.header().parent)?.state.clone()?;
            Some(Job { block: entry.valid.block.clone(), before, resets: self.resets })
        };
        let ready = self.unexecuted().filter_map(with_state);
        let ready = ready.filter(|job| self.knows_rules_after(job.block.header().parent));
        let job = ready.min_by_key(|job| (job.block.height(), Reverse(job.block.header().view)));
        job.filter(|_| self.divergence().is_none())
    }

    /// The state at `height` among a block and its ancestors.
    pub fn state_at(&self, block: Hash, height: Height) -> Option<&State> {
        self.ancestry(block).find(|entry| entry.header().height == height)?.state.as_ref()
    }

    /// The reserve that judges a child of `parent`, once its base is executed and its rules are known.
    pub fn reserve(&self, parent: Hash) -> Option<Reserve> {
        if !self.knows_epoch_after(parent) {
            return None;
        }
        let height = self.get(parent)?.header().height.next();
        let rules = *self.rules_at(height);
        let base = self.state_at(parent, rules.base_height(height))?.clone();
        let ancestors = self.summaries_above(&base, parent)?;
        Some(Reserve::new(rules, height, base, ancestors, self.live_ids.clone()))
    }

    /// The base accounts for the debits of every earlier block, and the live ids for the ids of
    /// every committed one. The rest have to be looked at.
    fn summaries_above(&self, base: &State, parent: Hash) -> Option<Vec<Arc<Summary>>> {
        let covered = base.height().min(self.ordered()?.height);
        let ancestors = self.ancestry(parent).take_while(|entry| entry.header().height > covered);
        Some(ancestors.map(|entry| entry.valid.summary.clone()).collect())
    }

    /// `None` unless the node is current.
    pub fn tip(&self) -> Option<Tip> {
        self.is_current().then_some(())?;
        let recent: Vec<State> = self.committed.iter().map_while(|it| it.state.clone()).collect();
        let (last, executed) = (&self.committed.back()?.valid.block, recent.last()?.clone());
        let cautious = || {
            let (next, live_ids) = (last.height().next(), self.live_ids.clone());
            let ancestors = self.summaries_above(&executed, last.hash())?;
            Some(Reserve::cautious(
                *self.rules_at(next),
                next,
                executed.clone(),
                ancestors,
                live_ids,
            ))
        };
        let carrier = self.committed.get(self.spec.k() as usize).and_then(|it| it.finality.clone());
        let open = self.final_slice().cloned();
        let sliced = open.as_ref().map(|open| &open.summary);
        Some(Tip {
            whole: last.header().clone(),
            block: last.clone(),
            reserve: self.reserve(last.hash()).or_else(cautious)?.after(sliced),
            open,
            settled: carrier.map(|carrier| (recent[0].clone(), Finality::clone(&carrier))),
            executed,
            recent,
        })
    }

    /// Two tips are the same if these are.
    fn tip_heights(&self) -> Option<(Height, Height)> {
        self.is_current().then_some((self.ordered()?.height, self.executed()?.height()))
    }
}

impl Entry {
    pub fn header(&self) -> &Header {
        self.valid.block.header()
    }
}

impl ValidBlock {
    /// Takes a block that a quorum has voted for, without judging it again.
    pub fn notarized(block: Arc<Block>) -> Self {
        Self { summary: Summary::of(block.height(), &unsigned(&block)).into(), block }
    }

    /// The same for a block with no batches and no lanes, such as genesis.
    pub fn empty(header: Header) -> Self {
        let block =
            Block::new(CompactBlock { header, entries: Vec::new(), lanes: Vec::new() }, Vec::new());
        Self::notarized(block.expect("it names no batch").into())
    }
}

/// A block's transfers without their signatures.
pub fn unsigned(block: &Block) -> Vec<&Transfer> {
    let mut transfers = Vec::with_capacity(block.header().transfers as usize);
    transfers.extend(block.transfers().map(|signed| &signed.transfer));
    transfers
}
