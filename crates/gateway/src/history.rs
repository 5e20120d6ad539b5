//! Reads committed blocks for clients: the last few from the chain, older ones from [`tollway_history::old_blocks`].

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use rangemap::RangeSet;
use tollway_history::old_blocks::{BlockPart, entries_holding};
use tollway_host::{Priority, turns::Turns};
use tollway_node::{Commit, Node, Tip, sync::ProvedSlice};
use tollway_protocol::{
    Batch, Block, Code, Entry, Finality, Height, Inclusion, Position, Prefix, Rules,
    SignedTransfer, StateSummary, Timestamp, Transfer, api::Gap,
};
use tollway_store::Search;

use super::Rejection;
use crate::limits::{HISTORY_READS_MAX, READ_WAIT_MAX};

pub struct History {
    pub node: Arc<Node>,
    /// Limits clients' reads of the disk, which votes have to wait for too.
    pub reads: Turns,
}

/// What a client may be told of a transfer's sender and id, in the blocks that could hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// See [`Search::Found`].
    Found(Position),
    /// Every one of those blocks was searched.
    Absent,
    /// Some could not be searched, and asking this node again may help.
    NotYet,
    /// The node lacks one of them, will not fetch it, and knows that shares cannot supply it.
    Gone,
}

/// One entry of a committed block, with all that it takes to prove its transfers.
pub struct Excerpt {
    batch: Arc<Batch>,
    /// The entry's proof, with no transfer selected yet.
    blank: Inclusion,
}

/// What a block's receipts depend on.
pub struct Execution {
    pub rules: Rules,
    /// How many accounts exist after the block.
    pub accounts: u32,
    /// The indexes of the transfers that opened one.
    pub openings: Vec<u32>,
    /// The committed block that carries the state, if the node has one.
    pub settlement: Option<Finality>,
}

impl History {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, reads: Turns::new(HISTORY_READS_MAX) }
    }

    pub async fn finality(&self, height: Height) -> Result<Finality, Rejection> {
        self.require_proved(height).await?;
        if let Some(commit) = self.in_memory(height).await {
            return Ok(commit.finality);
        }
        let read = self.read(height, async move |node| node.old_blocks.finality(height).await);
        read.await.ok_or_else(|| self.why_missing(height))
    }

    pub async fn block(&self, height: Height) -> Result<Arc<Block>, Rejection> {
        self.block_for(height, 0..u32::MAX).await
    }

    /// Only the transfers at `indexes` are checked for damage in memory.
    pub async fn block_for(
        &self,
        height: Height,
        indexes: Range<u32>,
    ) -> Result<Arc<Block>, Rejection> {
        let block = self.of_block(height, |block| block).await?;
        if block.is_intact(indexes.clone()) {
            return Ok(block);
        }
        let reloaded = self.node.store.reload(block.header()).await;
        reloaded.filter(|block| block.is_intact(indexes)).ok_or_else(|| self.why_missing(height))
    }

    /// Only `part` is kept for the request, which may have to wait long for its next turn.
    async fn of_block<T: Send + 'static>(
        &self,
        height: Height,
        part: fn(Arc<Block>) -> T,
    ) -> Result<T, Rejection> {
        self.require_proved(height).await?;
        if let Some(block) = self.node.store.cached_block_at(height) {
            return Ok(part(block));
        }
        let read =
            self.read(height, async move |node| node.old_blocks.block(height).await.map(part));
        read.await.ok_or_else(|| self.why_missing(height))
    }

    /// The state after committed block `height` if it is known, and the committed block that
    /// carries it if there is one.
    pub async fn state_after(
        &self,
        height: Height,
        tip: Option<&Tip>,
    ) -> Result<Option<(StateSummary, Option<Finality>)>, Rejection> {
        if height == Height::GENESIS {
            return Ok(Some((self.node.spec.genesis().state, None)));
        }
        let carrier = height.plus(self.node.spec.k());
        let executed = tip.and_then(|tip| tip.recent.iter().find(|it| it.height() == height));
        let executed = executed.map(|state| (*state.summary(), None));
        let stored = || self.node.store.history().map(|kept| *kept.end());
        if Some(carrier) > tip.map(|tip| tip.whole.height).or_else(stored) {
            return Ok(executed);
        }
        match self.finality(carrier).await {
            Ok(finality) => Ok(Some((finality.header.carried, Some(finality)))),
            // The carrier is in a gap that was given up, and the block itself may be below that.
            Err(missing) if missing.code == Code::Pruned => Ok(executed),
            Err(missing) => executed.map(Some).ok_or(missing),
        }
    }

    /// Fails for a committed block that the tip has not executed yet, and while the node lacks its epoch.
    pub async fn execution(
        &self,
        height: Height,
        tip: Option<&Tip>,
    ) -> Result<Execution, Rejection> {
        let after = self.state_after(height, tip).await?;
        let rules = *self.node.spec.epoch_at(height).rules();
        match after {
            Some((state, settlement)) => {
                let has_none = state.openings == StateSummary::hash_receipts(&rules, &[]);
                let openings = if has_none { Vec::new() } else { self.openings(height).await? };
                if state.openings != StateSummary::hash_receipts(&rules, &openings) {
                    return Err(Code::NotReady.into());
                }
                Ok(Execution { rules, accounts: state.accounts, openings, settlement })
            }
            None if tip.is_some_and(|tip| tip.executed.height() < height) => {
                Err(Code::NotReady.into())
            }
            None => {
                // Every opening succeeds, so counting them from the block's base gives the number.
                let (base, mark) = self
                    .of_block(height, |block| (block.header().carried, block.compact().mark()))
                    .await?;
                if self.node.spec.recorded_by(height).mark() != mark {
                    return Err(Code::NotReady.into());
                }
                let rules = *self.node.spec.epoch_at(height).rules();
                let mut accounts = base.accounts;
                for later in base.height.next().0..=height.0 {
                    accounts += self.openings(Height(later)).await?.len() as u32;
                }
                Ok(Execution {
                    rules,
                    accounts,
                    openings: self.openings(height).await?,
                    settlement: None,
                })
            }
        }
    }

    async fn openings(&self, height: Height) -> Result<Vec<u32>, Rejection> {
        let openings = |block: Arc<Block>| {
            let transfers = (0..).zip(block.transfers());
            let openings = transfers.filter(|(_, it)| it.transfer.opens_account());
            openings.map(|(index, _)| index).collect()
        };
        self.of_block(height, openings).await
    }

    /// What `extract` makes of the entries of block `height` that hold the transfers at `indexes`, which
    /// ascend. The entries themselves are too large to keep until the request's next turn.
    pub async fn excerpts<T: Send + 'static>(
        &self,
        height: Height,
        indexes: &[u32],
        extract: impl FnOnce(Vec<Excerpt>) -> T + Send + 'static,
    ) -> Result<T, Rejection> {
        if let Some(ProvedSlice { finality, slice: Some(slice) }) =
            self.node.open_slice().newest.get()
            && slice.height() == height
            && height > self.node.store.proved()
            && indexes
                .iter()
                .all(|&index| index < slice.header().count() && slice.is_intact(index..index + 1))
        {
            return Ok(extract(Excerpt::all_holding(&slice, &finality, indexes)));
        }
        self.require_proved(height).await?;
        let mut commit = self.in_memory(height).await;
        let is_damaged = |Commit { block, .. }: &mut Commit| {
            !indexes.iter().all(|&index| block.is_intact(index..index.saturating_add(1)))
        };
        if let Some(damaged) = commit.take_if(is_damaged) {
            self.node.store.reload(damaged.block.header()).await;
        }
        let Some(Commit { block, finality }) = commit else {
            let indexes = indexes.to_vec();
            let read = self.read(height, async move |node| {
                read_excerpts(&node, height, &indexes, extract).await
            });
            return read.await.ok_or_else(|| self.why_missing(height));
        };
        Ok(extract(Excerpt::all_holding(&block, &finality, indexes)))
    }

    /// A transfer that the chain's time has not passed is [`Finding::NotYet`].
    pub async fn search(&self, transfers: &[Transfer]) -> Vec<Finding> {
        let found = self.node.retention.search(&*self.node.old_blocks, transfers).await;
        self.conclude(transfers, found).await
    }

    /// Where exactly these bytes are, for each transfer that the node can show to be ordered. That tells
    /// nothing of any other transfer with its id.
    pub async fn locate(&self, transfers: &[SignedTransfer]) -> Vec<Option<Position>> {
        let live_ids = &self.node.live_ids;
        let mut positions =
            Vec::from_iter(transfers.iter().map(|SignedTransfer { transfer, .. }| {
                Some(
                    live_ids
                        .find_expiring(transfer.from, transfer.id, transfer.expires_at)?
                        .position,
                )
            }));
        let is_old = |&row: &usize| !live_ids.remembers(transfers[row].transfer.expires_at);
        let old = Vec::from_iter((0..transfers.len()).filter(is_old));
        if !old.is_empty() {
            let sought = Vec::from_iter(old.iter().map(|&row| transfers[row].transfer));
            for (row, found) in old.into_iter().zip(self.search(&sought).await) {
                if let Finding::Found(position) = found {
                    positions[row] = Some(position);
                }
            }
        }

        let mut candidates =
            Vec::from_iter((0..).zip(positions).filter_map(|(row, at)| Some((at?, row))));
        candidates.sort_unstable();
        let mut located = vec![None; transfers.len()];
        for in_block in candidates.chunk_by(|(one, _), (next, _)| one.height == next.height) {
            let indexes = Vec::from_iter(in_block.iter().map(|(position, _)| position.index));
            let wanted = indexes.clone();
            let pick = move |excerpts: Vec<Excerpt>| {
                let at = |index| excerpts.iter().find_map(|it| Some(*it.at(index)?.1));
                Vec::from_iter(wanted.into_iter().map(at))
            };
            let found = self.excerpts(in_block[0].0.height, &indexes, pick).await;
            for (&(position, row), found) in in_block.iter().zip(found.unwrap_or_default()) {
                if found == Some(transfers[row]) {
                    located[row] = Some(position);
                }
            }
        }
        located
    }

    /// As [`Self::search`], but among the blocks that are committed so far.
    pub async fn search_so_far(&self, transfer: Transfer) -> Finding {
        let found = self.node.old_blocks.find(&[transfer]).await[0];
        self.conclude(&[transfer], vec![Some(found)]).await[0]
    }

    async fn conclude(&self, transfers: &[Transfer], found: Vec<Option<Search>>) -> Vec<Finding> {
        let is_incomplete = found.contains(&Some(Search::Pruned));
        let gone = if is_incomplete { self.gone_times().await } else { Vec::new() };
        let lifetime = self.node.spec.longest_lifetime();
        let may_be_gone = |expiry: Timestamp| {
            gone.iter().any(|gone| *gone.start() <= expiry && expiry.minus(lifetime) <= *gone.end())
        };
        let conclude = |(transfer, found): (&Transfer, _)| match found {
            Some(Search::Found(position)) => Finding::Found(position),
            Some(Search::Absent) => Finding::Absent,
            Some(Search::Pruned) if may_be_gone(transfer.expires_at) => Finding::Gone,
            Some(Search::Pruned) | None => Finding::NotYet,
        };
        transfers.iter().zip(found).map(conclude).collect()
    }

    /// The heights at which a block that the log lacks is `pruned`: those that the operator gave up, and
    /// those that a follower deletes by age before the validators have sealed them.
    fn gone(&self) -> RangeSet<u64> {
        let Node { retention, history, peers, .. } = &*self.node;
        let mut gone = RangeSet::new();
        if retention.first_height() > Height(1) {
            gone.insert(1..retention.first_height().0);
        }
        // The floor follows a new validator's seat only at the next poll.
        if self.node.validator().is_none() || !history.shelves.has_disk() {
            let expired = Height(1)..=retention.floor().minus(1);
            let unsealed = history.poll.census.get().unsealed(&expired, peers.validators().count());
            gone.extend(unsealed.map(|run| run.start().0..run.end().next().0));
        }
        gone
    }

    /// For each run of [`Self::gone`] whose ends have headers here, the times that its blocks may have.
    async fn gone_times(&self) -> Vec<RangeInclusive<Timestamp>> {
        let lineage = &self.node.history.lineage;
        let time_of = async |height| Some(lineage.header(Height(height)).await?.time);
        let mut times = Vec::new();
        for run in self.gone() {
            let start = if run.start == 1 { Some(Timestamp(0)) } else { time_of(run.start).await };
            times.extend(start.zip(time_of(run.end).await).map(|(start, end)| start..=end));
        }
        times
    }

    /// A node that is catching up has commits that a power cut would take back.
    async fn require_proved(&self, height: Height) -> Result<(), Code> {
        let Node { host, store, .. } = &*self.node;
        if height <= store.proved() {
            return Ok(());
        }
        host.timeout(READ_WAIT_MAX, store.until_proved(height)).await.ok_or(Code::NotReady)
    }

    async fn in_memory(&self, height: Height) -> Option<Commit> {
        if let Some(commit) = self.node.chain().snapshot().commit_at(height) {
            return Some(commit);
        }
        let block = self.node.store.cached_block_at(height)?;
        Some(Commit { block, finality: self.node.store.finality(height).await? })
    }

    /// Unless a committed block is known to be gone, it is damaged, not fetched yet, or in shares that
    /// are out of reach.
    fn why_missing(&self, height: Height) -> Rejection {
        let history = &self.node.history;
        let is_sealed =
            history.poll.census.get().at(height).with_shares > history.thresholds().faults();
        let code = if self.gone().contains(&height.0) && !is_sealed {
            Code::Pruned
        } else {
            Code::NotReady
        };
        let gap = self.node.retention.gaps().into_iter().find(|gap| gap.contains(&height));
        let describe = |gap| format!("the node lacks {}, and is fetching them", Gap::from(gap));
        Rejection { detail: gap.map(describe), ..code.into() }
    }

    async fn read<T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(Arc<Node>) -> F,
    ) -> Option<T> {
        // A read of shares waits for peers, and must not keep a turn from those of the log meanwhile.
        let is_logged =
            self.node.store.runs(height).first().is_some_and(|run| run.contains(&height));
        let turns = if is_logged { &self.reads } else { &self.node.history.turns };
        turns.finish(&self.node.host, read(self.node.clone())).await?
    }
}

async fn read_excerpts<T: Send + 'static>(
    node: &Node,
    height: Height,
    indexes: &[u32],
    extract: impl FnOnce(Vec<Excerpt>) -> T + Send + 'static,
) -> Option<T> {
    let BlockPart { finality, entries, batches } = node.old_blocks.part(height, indexes).await?;
    let assemble = move || {
        let tree = Entry::tree(&entries);
        let excerpt = |(entry_number, bytes): (u32, _)| {
            let entry = entries[entry_number as usize].clone();
            let batch = Batch::decode(bytes).ok().filter(|batch| batch.digest() == entry.batch)?;
            let blank = Inclusion {
                finality: finality.clone(),
                entry,
                entry_number,
                entry_siblings: tree.prove([entry_number as usize]),
                slots: Vec::new(),
                siblings: Vec::new(),
            };
            Some(Excerpt::new(Arc::new(batch), blank))
        };
        batches.into_iter().map(excerpt).collect::<Option<_>>().map(extract)
    };
    node.host.compute(Priority::Intake, assemble).await
}

impl Excerpt {
    fn all_holding(block: &Prefix, finality: &Finality, indexes: &[u32]) -> Vec<Self> {
        let excerpt = |number: u32| {
            let blank = block.prove(finality.clone(), number as usize, Vec::new());
            Self::new(block.batches()[number as usize].clone(), blank)
        };
        entries_holding(&block.compact().entries, indexes).into_iter().map(excerpt).collect()
    }

    fn new(batch: Arc<Batch>, blank: Inclusion) -> Self {
        Self { batch, blank }
    }

    /// That of its block.
    pub fn time(&self) -> Timestamp {
        self.blank.finality.header.time
    }

    /// The slot and the transfer at `index` in the block, if this entry holds it.
    pub fn at(&self, index: u32) -> Option<(u16, &SignedTransfer)> {
        let slot = u16::try_from(index.checked_sub(self.blank.entry.first_index)?).ok()?;
        Some((slot, self.batch.transfers().get(usize::from(slot))?))
    }

    /// `slots` ascend.
    pub fn prove(&self, slots: Vec<u16>) -> Inclusion {
        let siblings = self.batch.tree().prove(slots.iter().map(|&slot| slot.into()));
        Inclusion { slots, siblings, ..self.blank.clone() }
    }
}
