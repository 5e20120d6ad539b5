//! A block log on a simulated machine.

use std::{sync::Arc, time::Duration};

use commonware_runtime::deterministic;
use tollway_host::{Host, Runtime, Workers, disk};
use tollway_protocol::Block;

use super::chain::{finalization, spec};
use crate::{PARTITION, Sizes, Store};

pub fn host(context: &impl Runtime) -> Host {
    Host::new(context.child("host"), Workers::Simulated(Arc::new(|_| Duration::ZERO)))
}

pub async fn open_real(context: &impl Runtime) -> Store {
    open(context, Sizes::REAL).await
}

pub(crate) async fn open(context: &impl Runtime, sizes: Sizes) -> Store {
    let disk = disk::partition(context.child("store"), PARTITION);
    Store::on(disk, sizes, host(context), spec()).await
}

/// A simulated machine, which loses power after each run.
pub struct Machine(Option<deterministic::Runner>);

impl Machine {
    #[expect(clippy::new_without_default, reason = "only tests make one")]
    pub fn new() -> Self {
        Self::with(deterministic::Config::new())
    }

    pub fn with(config: deterministic::Config) -> Self {
        let config = config.with_timeout(Some(Duration::from_secs(3600)));
        Self(Some(deterministic::Runner::new(config)))
    }

    pub fn boot<T>(&mut self, work: impl AsyncFnOnce(deterministic::Context) -> T) -> T {
        let (output, checkpoint) =
            self.0.take().unwrap().start_and_recover(|context| work(context));
        self.0 = Some(checkpoint.into());
        output
    }

    pub fn run<T>(&mut self, work: impl AsyncFnOnce(Store) -> T) -> T {
        self.run_with(Sizes::REAL, work)
    }

    pub(crate) fn run_with<T>(&mut self, sizes: Sizes, work: impl AsyncFnOnce(Store) -> T) -> T {
        self.boot(async |context| work(open(&context, sizes).await).await)
    }
}

impl Store {
    /// Stores and commits the blocks, and waits until all of that is durable.
    pub async fn keep(&self, blocks: &[Arc<Block>]) {
        for block in blocks {
            self.put(block.clone()).await;
            self.commit(block.header(), Some(finalization(block))).await;
        }
        self.settle().await;
    }

    /// Long enough, in simulated time, for all background work to end.
    pub async fn settle(&self) {
        self.log.host.sleep(Duration::from_secs(5)).await;
    }
}
