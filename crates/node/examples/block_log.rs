//! Measures the block log on a real disk.
//!
//!     cargo run --release --example block_log -- FOLDER [GIGABYTES]

#![expect(clippy::disallowed_methods, reason = "it times a real disk")]

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use tollway_node::{Host, Pools, Workers, store::Store};
use tollway_protocol::{Block, ChainSpec, Header, Height};

#[allow(dead_code)]
#[path = "../src/store/tests/chain.rs"]
mod chain;

const INTERVAL: Duration = Duration::from_millis(500);
const BATCHES: u64 = 650;
const TIMED_BLOCKS: usize = 20;

/// The blocks' times are a second apart, so this many seconds make a window of 120 blocks.
const LIFETIME_MS: u64 = 120_000;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let parent = arguments.next().expect("a folder on the disk to measure");
    let gigabytes: u64 = arguments.next().map_or(1, |text| text.parse().expect("a whole number"));
    let folder = tempfile::tempdir_in(parent).expect("a folder that can be written to");
    let network = chain::network_with(LIFETIME_MS);

    let tip = with_store(folder.path(), &network, async |store| {
        let mut tip = network.genesis_header();
        for batch_transfers in [2, 70, 308] {
            compare_puts(&store, &mut tip, batch_transfers).await;
        }
        while store.bytes() < gigabytes * 1_000_000_000 {
            let block = next(&mut tip, 70);
            store.put(block.clone()).await;
            store.commit(block.header(), None).await;
        }
        tip
    });
    with_store(folder.path(), &network, async |store| {
        time_searches(&store, tip.height).await;
        time_puts_while_pruning(&store, tip).await;
    });
}

fn with_store<T>(folder: &Path, network: &Arc<ChainSpec>, work: impl AsyncFnOnce(Store) -> T) -> T {
    let workers = Workers::Pools(Arc::new(Pools::start(2).expect("threads")));
    let runner = runtime::Runner::new(runtime::Config::new().with_storage_directory(folder));
    runner.start(|context| async move {
        let (host, start) = (Host::new(context.child("host"), workers), Instant::now());
        let store = Store::open(context.child("store"), host, network.clone()).await;
        println!("opened {} MB in {:.0?}", store.bytes() / 1_000_000, start.elapsed());
        work(store).await
    })
}

fn next(tip: &mut Header, batch_transfers: u64) -> Arc<Block> {
    let height = tip.height.0 + 1;
    let block = chain::child(tip, height, chain::batches(height, BATCHES, batch_transfers), &[]);
    *tip = block.header().clone();
    block
}

/// How long `put` takes once the block's batches have arrived, evenly, over one interval.
async fn timed_put(store: &Store, block: Arc<Block>, stages: bool) -> Duration {
    const STEPS: usize = 50;
    for batches in block.batches().chunks(BATCHES as usize / STEPS) {
        tokio::time::sleep(INTERVAL / STEPS as u32).await;
        batches.iter().filter(|_| stages).for_each(|batch| store.stage(batch));
    }
    let start = Instant::now();
    store.put(block.clone()).await;
    let took = start.elapsed();
    store.commit(block.header(), None).await;
    took
}

/// The two ways take turns, so that they meet the same noise.
async fn compare_puts(store: &Store, tip: &mut Header, batch_transfers: u64) {
    let (mut whole, mut staged) = (Vec::new(), Vec::new());
    for _ in 0..TIMED_BLOCKS {
        whole.push(timed_put(store, next(tip, batch_transfers), false).await);
        staged.push(timed_put(store, next(tip, batch_transfers), true).await);
    }
    report(&format!("put {} transfers, whole", tip.transfers), whole);
    report(&format!("put {} transfers, staged", tip.transfers), staged);
}

async fn time_searches(store: &Store, tip: Height) {
    for (name, first_serial, count) in
        [("present", 0, 1), ("absent", 1 << 40, 1), ("absent", 1 << 40, 8192)]
    {
        let mut times = Vec::new();
        for round in 0..10 {
            let transfer = |serial| chain::transfer(tip.0 - 1 - round, first_serial + serial);
            let transfers: Vec<_> = (round * count..(round + 1) * count).map(transfer).collect();
            let start = Instant::now();
            store.find_all(&transfers).await;
            times.push(start.elapsed());
        }
        report(&format!("find {count} {name}"), times);
    }
}

async fn time_puts_while_pruning(store: &Store, mut tip: Header) {
    let (other, top) = (store.clone(), tip.height.0);
    tokio::spawn(async move {
        for below in (1..top).step_by(4) {
            other.block_at(Height(below)).await;
            other.prune(Height(below)).await;
        }
    });
    let mut times = Vec::new();
    for _ in 0..TIMED_BLOCKS {
        times.push(timed_put(store, next(&mut tip, 70), true).await);
    }
    report(&format!("put {} transfers, staged, while reading and pruning", tip.transfers), times);
    println!("{} MB left", store.bytes() / 1_000_000);
}

fn report(name: &str, mut times: Vec<Duration>) {
    times.sort();
    println!("{name}: median {:.1?}, worst {:.1?}", times[times.len() / 2], times[times.len() - 1]);
}
