//! Reading records back. What fails its check in every copy is dropped from the index, and so reads as
//! missing until it is stored again or reads well after all.

use std::sync::Arc;

use bytes::Bytes;
use tollway_host::{Priority, disk::Cache};
use tollway_protocol::{Batch, Block, Hash, Height, Proposed};
use tracing::warn;

use super::{
    index::{Committed, Stored},
    log::Log,
    record::{Address, Commit, Contents, Kind, Raw},
};
use crate::limits::{STORE_READ_GAP_BYTES, STORE_UNCACHED_BYTES};

impl Log {
    /// The records at `addresses`, in that order. Neighbours are read together.
    pub(super) async fn read(&self, addresses: &[Address], bulk: Cache) -> Option<Vec<Raw>> {
        let mut sorted: Vec<(Address, usize)> = addresses.iter().copied().zip(0..).collect();
        sorted.sort_unstable();
        let are_near = |(left, _): &(Address, usize), (right, _): &(Address, usize)| {
            left.segment == right.segment
                && right.range().start <= left.range().end + STORE_READ_GAP_BYTES
        };
        let mut records = Vec::with_capacity(sorted.len());
        for run in sorted.chunk_by(are_near).collect::<Vec<_>>() {
            let (segment, start) = (run[0].0.segment, run[0].0.range().start);
            let length = run.iter().map(|(address, _)| address.range().end).max()? - start;
            let cache = if length < STORE_UNCACHED_BYTES { Cache::Keep } else { bulk };
            let name = self.state.lock().index.segment(segment)?;
            let file = self.file(name).await?;
            let bytes = file.read(start as u64, length, cache).await.ok()?;
            records.extend(run.iter().map(|&(address, index)| {
                let range = address.range();
                let bytes = bytes.slice(range.start - start..range.end - start);
                (index, Raw { salt: name.salt, offset: address.offset, bytes })
            }));
        }
        records.sort_unstable_by_key(|&(index, _)| index);
        Some(records.into_iter().map(|(_, raw)| raw).collect())
    }

    pub(super) async fn commit(&self, height: Height) -> Option<Commit> {
        let _hold = self.hold(height..=height).await;
        let committed = {
            let state = self.state.lock();
            let committed = state.index.committed(height)?;
            if let Some(commit) = state.unwritten.get(&height) {
                return Some(Commit::clone(commit));
            }
            committed
        };
        let record = committed.record?;
        let commit = self.read_commit(height, committed).await;
        if commit.is_none() && self.state.lock().index.lose_commit(height, record) {
            self.note_damage();
            warn!(%height, "the record of a commit is damaged on disk");
        }
        commit
    }

    pub(super) async fn read_commit(&self, height: Height, committed: Committed) -> Option<Commit> {
        let copies = self.state.lock().index.copies_of_commit(height, committed);
        for record in copies {
            if let Some(raw) = self.read(&[record], Cache::Keep).await
                && let Some(commit) = raw[0].decode::<Commit>(Kind::Commit)
                && commit.header.hash() == committed.block
            {
                return Some(commit);
            }
        }
        None
    }

    fn copies(&self, hash: Hash, stored: Stored) -> Vec<Address> {
        self.state.lock().index.copies_of_block(hash, stored)
    }

    pub(super) async fn contents(&self, hash: Hash) -> Option<Contents> {
        let stored = self.state.lock().index.block(hash)?;
        for address in self.copies(hash, stored) {
            if let Some(contents) = self.read_contents(hash, address).await {
                return Some(contents);
            }
        }
        self.lose_block(hash, stored);
        None
    }

    async fn read_contents(&self, hash: Hash, address: Address) -> Option<Contents> {
        let raw = self.read(&[address], Cache::Keep).await?;
        let mut contents = raw[0].decode::<Contents>(Kind::Contents).filter(|contents| {
            contents.compact.header.hash() == hash
                && contents.compact.entries.len() == contents.batches.len()
        })?;
        self.state.lock().index.renumber(address, &mut contents.batches);
        Some(contents)
    }

    /// The block's contents, and the batches of these entries, or of all.
    pub(super) async fn batches(
        &self,
        hash: Hash,
        entries: Option<&[u32]>,
    ) -> Option<(Contents, Vec<Bytes>)> {
        let stored = self.state.lock().index.block(hash)?;
        for address in self.copies(hash, stored) {
            let Some(contents) = self.read_contents(hash, address).await else { continue };
            let address_of = |&entry: &u32| contents.batches.get(entry as usize).copied();
            let addresses = match entries {
                Some(entries) => entries.iter().map(address_of).collect::<Option<_>>()?,
                None => contents.batches.clone(),
            };
            if let Some(batches) = self.read_batches(&addresses).await {
                return Some((contents, batches));
            }
        }
        self.lose_block(hash, stored);
        None
    }

    async fn read_batches(&self, addresses: &[Address]) -> Option<Vec<Bytes>> {
        let records = self.read(addresses, Cache::Bypass).await?;
        records.iter().map(|raw| raw.body(Kind::Batch)).collect()
    }

    pub(super) async fn cached_or_read(&self, hash: Hash) -> Option<Arc<Block>> {
        self.state.lock().index.block(hash)?;
        if let Some(block) = self.block_in_memory(hash) {
            return Some(block);
        }
        let _permit = self.reads.acquire().await;
        // Whoever had the permit before may have wanted the same block.
        if let Some(block) = self.block_in_memory(hash) {
            return Some(block);
        }
        let block = self.block(hash).await?;
        self.keep_in_memory(block.clone());
        Some(block)
    }

    pub(super) fn keep_in_memory(&self, block: Arc<Block>) {
        let released = self.state.lock().recent.insert(block);
        drop(released);
    }

    pub(super) fn block_in_memory(&self, hash: Hash) -> Option<Arc<Block>> {
        self.state.lock().block_in_memory(hash)
    }

    pub(super) async fn block(&self, hash: Hash) -> Option<Arc<Block>> {
        self.proposed(hash).await?.into_whole()
    }

    pub(super) async fn proposed(&self, hash: Hash) -> Option<Proposed> {
        let stored = self.state.lock().index.block(hash)?;
        let block = self.read_block(hash, stored).await;
        if block.is_none() {
            self.lose_block(hash, stored);
        }
        block
    }

    pub(super) async fn read_block(&self, hash: Hash, stored: Stored) -> Option<Proposed> {
        for address in self.copies(hash, stored) {
            if let Some(block) = self.read_copy(hash, address).await {
                return Some(block);
            }
        }
        None
    }

    async fn read_copy(&self, hash: Hash, contents: Address) -> Option<Proposed> {
        let Contents { compact, batches } = self.read_contents(hash, contents).await?;
        let batches = self.read_batches(&batches).await?;
        let assemble = move || {
            let batches = batches.into_iter().map(|bytes| Batch::decode(bytes).map(Arc::new));
            Proposed::new(compact, batches.collect::<Result<_, _>>().ok()?).ok()
        };
        self.host.compute(Priority::Background, assemble).await
    }

    /// Drops from the index a block of which no copy could be read.
    fn lose_block(&self, block: Hash, stored: Stored) {
        let mut state = self.state.lock();
        if state.index.lose_block(block, stored.contents) {
            state.staging.forget_written();
            self.note_damage();
            warn!(%block, "a block is damaged on disk");
        }
    }
}
