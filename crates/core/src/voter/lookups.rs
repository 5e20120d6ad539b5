//! Looks batches up in the reserve before a cut names them, which is most of the work of deriving.
//!
//! What a block's ancestors say of a transfer does not depend on the cut. It changes no verdict, and a batch that
//! is not here is looked up when it is named.

use std::sync::Arc;

use foldhash::HashMap;
use tollway_ledger::{Lookup, Reserve};
use tollway_protocol::{Batch, Hash};

/// For the slices and the close of one block.
#[derive(Clone, Default)]
pub struct Lookups {
    /// The one that they were made in.
    reserve: Option<Reserve>,
    by_digest: HashMap<Hash, Arc<[Lookup]>>,
}

impl Lookups {
    /// It takes about half a microsecond a transfer, on this thread alone.
    pub fn of(reserve: Reserve, batches: &[Arc<Batch>]) -> Self {
        let transfers = batches.iter().flat_map(|batch| batch.transfers());
        let transfers = Vec::from_iter(transfers.map(|signed| &signed.transfer));
        let mut found = reserve.look_up(&transfers);
        let of_batch = |batch: &Arc<Batch>| {
            (batch.digest(), found.by_ref().take(batch.transfers().len()).collect())
        };
        let by_digest = batches.iter().map(of_batch).collect();
        Self { reserve: Some(reserve), by_digest }
    }

    /// Each of the batch's transfers, if they were looked up for the block that `reserve` judges.
    pub fn get(&self, reserve: &Reserve, batch: &Batch) -> Option<&[Lookup]> {
        let found = self.by_digest.get(&batch.digest())?;
        self.is_for(reserve).then_some(found)
    }

    /// Forgets what it has if `more` are for another block.
    pub fn add(&mut self, more: Self) {
        if more.reserve.as_ref().is_some_and(|reserve| self.is_for(reserve)) {
            self.by_digest.extend(more.by_digest);
        } else {
            *self = more;
        }
    }

    /// For batches that a cut has named, which no other is likely to name again. It forgets an earlier block, whose
    /// reserve would keep a whole state in memory.
    pub fn take<'a>(
        &mut self,
        reserve: &Reserve,
        batches: impl Iterator<Item = &'a Arc<Batch>>,
    ) -> Self {
        if !self.is_for(reserve) {
            *self = Self::default();
        }
        let entries = batches.filter_map(|batch| self.by_digest.remove_entry(&batch.digest()));
        Self { by_digest: entries.collect(), reserve: self.reserve.clone() }
    }

    fn is_for(&self, reserve: &Reserve) -> bool {
        self.reserve.as_ref().is_some_and(|own| own.has_ancestors_of(reserve))
    }
}
