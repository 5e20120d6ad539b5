//! The recent blocks, committed or not, and what is derived from each.
//!
//! A block is held only if this node judged it valid or a quorum did. What is derived from it (its
//! summary and the state after it) never changes, so a fork costs nothing to follow and a rollback
//! is only forgetting.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
};

use tokio::sync::OnceCell;
use tollway_ledger::{LiveIds, Reserve, State, Summary};
use tollway_protocol::{Block, Finality, Hash, Header, Height, Rules, Transfer};

use crate::{limits, store::Store};

pub struct Held {
    pub block: Arc<Block>,
    pub summary: Arc<Summary>,
    /// The state after the block, once it is executed.
    pub state: OnceLock<State>,
    /// Set once a quorum is known to have vouched for the block.
    notarized: OnceLock<()>,
    saved: OnceCell<()>,
}

impl Held {
    pub fn new(block: Arc<Block>, summary: Summary) -> Arc<Self> {
        let summary = Arc::new(summary);
        let (state, notarized, saved) = Default::default();
        Arc::new(Self { block, summary, state, notarized, saved })
    }

    /// Holds a block that a quorum vouched for, without judging it again.
    pub fn vouched(block: Arc<Block>) -> Arc<Self> {
        let summary = Summary::of(block.height(), &terms(&block));
        Self::new(block, summary)
    }

    pub fn is_notarized(&self) -> bool {
        self.notarized.get().is_some()
    }

    pub fn header(&self) -> &Header {
        self.block.header()
    }

    /// Returns once the block is on disk.
    pub async fn save(&self, store: &Store) {
        self.saved.get_or_init(|| store.put(self.block.clone())).await;
    }
}

/// A block's transfers without their signatures.
pub fn terms(block: &Block) -> Vec<&Transfer> {
    let mut terms = Vec::with_capacity(block.header().transfers as usize);
    terms.extend(block.transfers().map(|signed| &signed.transfer));
    terms
}

/// Whether a node may vote and answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// With what it is doing, for its operator.
    Recovering(String),
    Current,
    /// With the evidence.
    Diverged(String),
}

/// What a current node knows for certain: all that its gateway may answer from.
pub struct Tip {
    /// The highest committed block.
    pub ordered: Header,
    /// For the block after the highest committed one that can have one yet.
    pub reserve: Reserve,
    /// After the highest committed block that is executed.
    pub executed: State,
    /// The highest state whose root is committed, and the block that carries it.
    pub settled: Option<(State, Finality)>,
    /// The states from the settled one to the executed one.
    pub recent: Vec<State>,
}

struct Committed {
    held: Arc<Held>,
    /// Genesis has none.
    finality: Option<Finality>,
}

pub struct Chain {
    rules: Rules,
    live_ids: Arc<LiveIds>,
    pub condition: Condition,
    /// Consecutive. The first is settled: it has its state, and that state's root is committed.
    committed: VecDeque<Committed>,
    /// Descendants of the last committed block.
    tentative: BTreeMap<(Height, Hash), Arc<Held>>,
}

impl Chain {
    pub fn new(rules: Rules, live_ids: Arc<LiveIds>) -> Self {
        let condition = Condition::Recovering("starting".into());
        Self { rules, live_ids, condition, committed: VecDeque::new(), tentative: BTreeMap::new() }
    }

    pub fn is_current(&self) -> bool {
        self.condition == Condition::Current
    }

    /// Forgets every block, and with them every state.
    pub fn clear(&mut self, activity: &str) {
        self.condition = Condition::Recovering(activity.into());
        self.committed.clear();
        self.tentative.clear();
    }

    /// Says what a recovering node is doing.
    pub fn note(&mut self, activity: String) {
        if let Condition::Recovering(_) = self.condition {
            self.condition = Condition::Recovering(activity);
        }
    }

    /// Keeps the first evidence, since what follows from it proves nothing more.
    pub fn diverge(&mut self, evidence: String) {
        if !matches!(self.condition, Condition::Diverged(_)) {
            self.condition = Condition::Diverged(evidence);
        }
    }

    /// Holds a block if its parent is the last committed block or one of its descendants.
    /// Returns the copy that is held, which may have come first.
    pub fn hold(&mut self, held: Arc<Held>) -> Option<Arc<Held>> {
        if let Some(first) = self.get(held.block.hash()) {
            return Some(first.clone());
        }
        let parent = self.get(held.header().parent)?;
        (parent.block.height() >= self.ordered()?.height).then_some(())?;
        self.tentative.insert((held.block.height(), held.block.hash()), held.clone());
        self.forget_dead_ends(held.block.hash());
        Some(held)
    }

    /// Notes that a quorum has vouched for a block, and so for its ancestors.
    pub fn notarize(&mut self, hash: Hash) {
        self.lineage(hash).for_each(|held| _ = held.notarized.set(()));
    }

    /// The blocks that await execution. A leader can show a valid block to too few to be ordered,
    /// and pay nothing for it. So one that is not notarized counts only where a vote needs its root.
    pub fn unexecuted(&self) -> impl Iterator<Item = &Arc<Held>> {
        let is_wanted = |held: &Held| held.is_notarized() || self.rules.k == 0;
        self.blocks().filter(move |held| held.state.get().is_none() && is_wanted(held))
    }

    /// While nothing commits, every view can leave a block that nothing builds on. The oldest go.
    /// If one turns out to be notarized after all, it is read back from the store.
    fn forget_dead_ends(&mut self, newest: Hash) {
        let parents: Vec<Hash> = self.tentative.values().map(|held| held.header().parent).collect();
        let ends = self.tentative.iter().filter(|((_, hash), _)| !parents.contains(hash));
        let mut ends: Vec<_> = ends.map(|(&key, held)| (held.header().view, key)).collect();
        ends.retain(|&(_, (_, hash))| hash != newest);
        ends.sort_unstable();
        for (_, key) in ends.iter().rev().skip(limits::DEAD_ENDS_MAX) {
            self.tentative.remove(key);
        }
    }

    /// Commits the child of the last committed block. A cleared chain takes any settled block that
    /// has its state. Returns how many executed blocks this rolls back.
    pub fn commit(&mut self, held: Arc<Held>, finality: Option<Finality>) -> usize {
        let (height, hash) = (held.block.height(), held.block.hash());
        match self.committed.back() {
            Some(last) => assert_eq!(last.held.block.hash(), held.header().parent, "two chains"),
            None => assert!(held.state.get().is_some(), "a chain starts from a state"),
        }
        let held = self.tentative.remove(&(height, hash)).unwrap_or(held);
        held.notarized.get_or_init(|| ());
        self.committed.push_back(Committed { held, finality });

        let mut descendants = vec![hash];
        let mut rolled_back = 0;
        self.tentative.retain(|&(_, hash), held| {
            let descends = descendants.contains(&held.header().parent);
            if descends {
                descendants.push(hash);
            } else if held.state.get().is_some() {
                rolled_back += 1;
            }
            descends
        });
        rolled_back
    }

    /// Settles the next block if it is executed and its root is committed, or finds a divergence.
    /// Returns the block that is no longer needed, so that it can be freed outside the lock.
    pub fn settle(&mut self) -> Option<Arc<Held>> {
        let ours = self.committed.get(1)?.held.state.get()?.summary();
        let carrier = self.committed.get(1 + self.rules.k as usize)?.held.header();
        if *ours != carrier.carried {
            let evidence = format!("committed: {carrier:#?}\ncomputed here: {ours:#?}");
            self.diverge(evidence);
            return None;
        }
        self.committed.pop_front().map(|committed| committed.held)
    }

    pub fn get(&self, hash: Hash) -> Option<&Arc<Held>> {
        self.blocks().rev().find(|held| held.block.hash() == hash)
    }

    /// Every block held, parents before children.
    pub fn blocks(&self) -> impl DoubleEndedIterator<Item = &Arc<Held>> {
        self.committed.iter().map(|committed| &committed.held).chain(self.tentative.values())
    }

    /// A block and its ancestors, as far as they are held.
    pub fn lineage(&self, hash: Hash) -> impl Iterator<Item = &Arc<Held>> {
        std::iter::successors(self.get(hash), |held| self.get(held.header().parent))
    }

    pub fn ordered(&self) -> Option<&Header> {
        self.committed.back().map(|committed| committed.held.header())
    }

    /// The state after the highest committed block that is executed.
    pub fn executed(&self) -> Option<&State> {
        self.committed.iter().rev().find_map(|committed| committed.held.state.get())
    }

    /// The highest settled block, and the block that carries its root.
    pub fn settled(&self) -> Option<(&Arc<Held>, Option<&Finality>)> {
        let carrier = self.committed.get(self.rules.k as usize);
        Some((&self.committed.front()?.held, carrier.and_then(|block| block.finality.as_ref())))
    }

    /// How many committed blocks await execution.
    pub fn lag(&self) -> u64 {
        let unexecuted = |committed: &&Committed| committed.held.state.get().is_none();
        self.committed.iter().filter(unexecuted).count() as u64
    }

    /// The state at `height` among a block and its ancestors.
    pub fn state_at(&self, block: Hash, height: Height) -> Option<&State> {
        self.lineage(block).find(|held| held.block.height() == height)?.state.get()
    }

    /// The reserve for a child of `parent`, once its base is executed.
    pub fn reserve(&self, parent: Hash) -> Option<Reserve> {
        let height = self.get(parent)?.block.height().next();
        let base = self.state_at(parent, self.rules.base_height(height))?;
        // At or below this, the base accounts for every debit and the live ids for every id.
        let covered = base.height().min(self.ordered()?.height);
        let ancestors = self.lineage(parent).take_while(|held| held.block.height() > covered);
        let summaries = ancestors.map(|held| held.summary.clone()).collect();
        Some(Reserve::new(self.rules, height, base.clone(), summaries, self.live_ids.clone()))
    }

    /// `None` unless the node is current.
    pub fn tip(&self) -> Option<Tip> {
        self.is_current().then_some(())?;
        let committed = || self.committed.iter().map(|committed| &committed.held);
        let recent: Vec<State> = committed().map_while(|held| held.state.get().cloned()).collect();
        let (_, carrier) = self.settled()?;
        Some(Tip {
            ordered: self.ordered()?.clone(),
            reserve: committed().rev().find_map(|held| self.reserve(held.block.hash()))?,
            executed: recent.last()?.clone(),
            settled: recent.first().cloned().zip(carrier.cloned()),
            recent,
        })
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{Amount, CompactBlock, StateSummary, Timestamp};

    use super::*;

    fn empty_block(height: u64, parent: Hash, carried: StateSummary) -> Arc<Held> {
        let header = Header {
            height: Height(height),
            view: height,
            parent,
            time: Timestamp(height),
            transfers: 0,
            entries: 0,
            entries_root: Hash::ZERO,
            carried,
        };
        let block = Block::new(CompactBlock { header, entries: Vec::new() }, Vec::new()).unwrap();
        Held::vouched(Arc::new(block))
    }

    /// With k = 1: executes block 1, and commits a block 2 that carries what `carry` makes of it.
    fn chain_carrying(carry: impl Fn(StateSummary) -> StateSummary) -> Chain {
        let rules = Rules { k: 1, ..Rules::default() };
        let genesis = State::genesis(&[Amount(7)], vec![0; 32].into());
        let executed = genesis.execute(&rules, &[]).unwrap();
        let first = empty_block(0, Hash::ZERO, *genesis.summary());
        let second = empty_block(1, first.block.hash(), *genesis.summary());
        let third = empty_block(2, second.block.hash(), carry(*executed.summary()));
        first.state.set(genesis).unwrap();
        second.state.set(executed).unwrap();

        let mut chain = Chain::new(rules, Arc::default());
        chain.condition = Condition::Current;
        for held in [first, second, third] {
            chain.commit(held, None);
        }
        chain
    }

    #[test]
    fn a_block_settles_once_its_root_is_committed() {
        let mut chain = chain_carrying(|ours| ours);
        assert!(chain.settle().is_some());
        assert_eq!(chain.tip().unwrap().recent[0].height(), Height(1));
    }

    #[test]
    fn a_committed_root_that_differs_is_a_divergence_and_leaves_nothing_to_answer_from() {
        let mut chain = chain_carrying(|ours| StateSummary { burn: Hash::of(&[b"other"]), ..ours });
        assert!(chain.settle().is_none());
        assert!(matches!(chain.condition, Condition::Diverged(_)));
        assert!(chain.tip().is_none());
    }
}
