mod basics;
mod chain;
mod crashes;
mod damage;
mod loading;
mod pages;
mod records;
mod searches;

use std::{sync::Arc, time::Duration};

use commonware_runtime::deterministic;
use tollway_protocol::Block;

use self::chain::{finalization, spec};
use super::{PARTITION, Sizes, Store};
use crate::{Host, Runtime, Workers, disk};

const TINY: Sizes = Sizes { segment_bytes: 4000, staged_write_bytes: 600, ..Sizes::REAL };

fn host(context: &impl Runtime) -> Host {
    Host::new(context.child("host"), Workers::Simulated(Arc::new(|_| Duration::ZERO)))
}

async fn open(context: &impl Runtime, sizes: Sizes) -> Store {
    let disk = disk::partition(context.child("store"), PARTITION);
    Store::on(disk, sizes, host(context), spec()).await
}

/// A simulated machine, which loses power after each run.
struct Machine(Option<deterministic::Runner>);

impl Machine {
    fn new() -> Self {
        Self::with(deterministic::Config::new())
    }

    fn with(config: deterministic::Config) -> Self {
        let config = config.with_timeout(Some(Duration::from_secs(3600)));
        Self(Some(deterministic::Runner::new(config)))
    }

    fn boot<T>(&mut self, work: impl AsyncFnOnce(deterministic::Context) -> T) -> T {
        let (output, checkpoint) =
            self.0.take().unwrap().start_and_recover(|context| work(context));
        self.0 = Some(checkpoint.into());
        output
    }

    fn run<T>(&mut self, work: impl AsyncFnOnce(Store) -> T) -> T {
        self.run_with(Sizes::REAL, work)
    }

    fn run_with<T>(&mut self, sizes: Sizes, work: impl AsyncFnOnce(Store) -> T) -> T {
        self.boot(async |context| work(open(&context, sizes).await).await)
    }
}

impl Store {
    /// Stores and commits the blocks, and waits until all of that is durable.
    async fn keep(&self, blocks: &[Arc<Block>]) {
        for block in blocks {
            self.put(block.clone()).await;
            self.commit(block.header(), Some(finalization(block))).await;
        }
        self.settle().await;
    }

    /// Long enough, in simulated time, for all background work to end.
    async fn settle(&self) {
        self.log.host.sleep(Duration::from_secs(5)).await;
    }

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
