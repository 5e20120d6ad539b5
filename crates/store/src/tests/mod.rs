mod basics;
mod crashes;
mod damage;
mod loading;
mod pages;
mod records;
mod searches;
mod volumes;

use tollway_protocol::Block;

use crate::{
    Sizes, Store,
    testing::{Machine, chain, host, open},
};

const TINY: Sizes = Sizes { segment_bytes: 4000, staged_write_bytes: 600, ..Sizes::REAL };

impl Store {
    /// Whether the block reads back. If anything does, it must be right.
    async fn holds(&self, block: &Block) -> bool {
        let Some(read) = self.block(block.hash()).await else { return false };
        assert_eq!(read.compact(), block.compact());
        assert!(read.transfers().eq(block.transfers()));
        true
    }

    fn heights(&self) -> Option<(u64, u64)> {
        self.history().map(|run| (run.start().0, run.end().0))
    }
}
