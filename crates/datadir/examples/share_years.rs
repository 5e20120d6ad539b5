//! What years of shares cost a validator, at 30,000 transfers a second.
//!
//!     cargo run --release -p tollway-datadir --example share_years NETWORK fill YEARS
//!     cargo run --release -p tollway-datadir --example share_years NETWORK start
//!
//! It uses `NETWORK/node-0/shares`, in a folder from `tollway init`. The first pages are real shares of empty blocks.
//! Later files are hard links with real names, since seven years' would take 13 million inodes and 75 GB.
//! The first `start` has no index. It takes each segment's hash on trust, where a node reads a header.

use std::{
    env, fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use commonware_runtime::{Runner, tokio as runtime};
use rangemap::RangeSet;
use tollway_core::history::{
    SEGMENT_HEIGHTS, Seating,
    format::{Coder, SegmentId},
};
use tollway_datadir::{Folder, share_folder};
use tollway_history::{ShareName, SharePage, Shelves};
use tollway_host::{Host, Pools, Workers, watched_folder::WatchedFolder};
use tollway_protocol::{Block, ChainSpec, Hash, Height, Timestamp};

const BLOCKS_A_YEAR: f64 = 365.25 * 24.0 * 3600.0 * 2.0;
/// So many have 2^20 transfers.
const SEGMENT_BLOCKS: u64 = 70;
const REAL_HEIGHTS: u64 = 3 * 64 * SEGMENT_HEIGHTS;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [network, action @ ..] = &arguments[..] else { bail!("name the network's folder") };
    let (spec, dir) = (Arc::new(Folder::new(network).spec()?), Path::new(network).join("node-0"));
    let scratch = tempfile::tempdir()?;
    let config = runtime::Config::new().with_storage_directory(scratch.path());
    runtime::Runner::new(config).start(async |context| {
        let host = Host::new(context, Workers::Pools(Arc::new(Pools::start(2)?)));
        let (began, disk) = (Instant::now(), share_folder::open(&dir, WatchedFolder::default())?);
        let seating = Seating::of(&spec, spec.epoch_at(Height::GENESIS), SEGMENT_HEIGHTS);
        let identity = spec.genesis().validators[0].identity;
        let shelves = Shelves::open(&host, &spec, Some(disk), seating, identity).await;
        println!("opened after {:.1?}, with {}", began.elapsed(), memory());
        match action {
            [fill, years] if fill == "fill" => {
                seal_real_segments(&shelves, &spec).await?;
                link_the_rest(&dir, (years.parse::<f64>()? * BLOCKS_A_YEAR) as u64)
            }
            [start] if start == "start" => count_and_read(&shelves, began).await,
            _ => bail!("give `fill YEARS` or `start`"),
        }
    })
}

/// The first and last height of each segment from `first` on.
fn segments(first: u64, top: u64) -> impl Iterator<Item = (u64, u64)> {
    let last =
        |first: u64| (first + SEGMENT_BLOCKS - 1).min(first.next_multiple_of(SEGMENT_HEIGHTS));
    let firsts = std::iter::successors(Some(first), move |&first| Some(last(first) + 1));
    firsts.map(move |first| (first, last(first))).take_while(move |(_, last)| *last <= top)
}

async fn seal_real_segments(shelves: &Shelves, spec: &ChainSpec) -> Result<()> {
    let (shelf, mut parent) = (shelves.all().next().expect("it has a seat"), spec.genesis_header());
    for (first, last) in segments(1, REAL_HEIGHTS) {
        let next = |height| {
            let block =
                Block::seal(&parent, height, Timestamp(height), parent.carried, vec![], vec![]);
            parent = block.header().clone();
            block
        };
        let blocks = Vec::from_iter((first..=last).map(next));
        let headers = Vec::from_iter(blocks.iter().map(|block| block.header().clone()));
        let mut coder = Coder::new(spec, &headers, shelf.code, shelf.numbers[0]);
        let segment = coder.segment();
        let Some(mut draft) = shelf.begin(segment).await else { continue };
        draft.append(coder.add(blocks.iter())).await;
        let (pieces, manifest, proofs) = coder.finish();
        draft.append(pieces).await;
        ensure!(draft.finish(manifest, proofs, Vec::new()).await, "a share did not read back");
        shelf.note_agreed(segment).await;
        shelf.drop_second(segment).await;
    }
    shelves.tidy().await;
    Ok(())
}

fn link_the_rest(dir: &Path, top: u64) -> Result<()> {
    let shares = dir.join(share_folder::FOLDER);
    let mut models = Vec::new();
    for entry in fs::read_dir(shares.join(SharePage::FIRST.to_string()))? {
        let entry = entry?;
        let name = ShareName::parse(entry.file_name().as_encoded_bytes());
        models.extend(name.map(|name| (name, entry.path())));
    }
    models.sort();
    // Each segment has a share and a mark, and ext4 allows 65,000 links to a file.
    for ((first, last), pair) in segments(REAL_HEIGHTS + 1, top).zip(models.chunks(2).cycle()) {
        let hash = Hash::of(&[&last.to_le_bytes()]);
        let segment = SegmentId { first: Height(first), last: Height(last), hash };
        let subfolder = shares.join(SharePage::of(segment.last).to_string());
        if SharePage::of(segment.first).heights().start == first {
            fs::create_dir(&subfolder)?;
        }
        for (model, path) in pair {
            fs::hard_link(path, subfolder.join(ShareName { segment, ..*model }.to_string()))?;
        }
    }
    Ok(())
}

/// As the keeper does, once the node has started.
async fn count_and_read(shelves: &Shelves, began: Instant) -> Result<()> {
    let shelf = shelves.all().next().expect("it has a seat");
    let place =
        |heights| shelf.unplaced_in(&heights).iter().for_each(|it| shelf.place(*it, it.hash));
    shelf.reconcile().await;
    place(0..u64::MAX);
    for page in shelf.pages_to_read(&RangeSet::from_iter(Some(0..u64::MAX))) {
        let _hold = shelf.hold(Height(page.heights().start)).await;
        place(page.heights());
    }
    let (held, segments) = (shelf.held(), shelf.segments());
    println!(
        "{segments} segments at {held:?} counted after {:.1?}, with {}",
        began.elapsed(),
        memory()
    );
    shelves.tidy().await;
    println!("filed after {:.1?}", began.elapsed());
    shelf.reconcile().await;
    shelf.reconcile().await;

    let began = Instant::now();
    shelf.reconcile().await;
    shelves.tidy().await;
    println!("each look at the folder: {:.1?}", began.elapsed());

    let (top, mut times) = (held.last().map_or(1, |run| run.end), Vec::<Duration>::new());
    for number in 0..200 {
        let began = Instant::now();
        ensure!(
            shelf.held_at(Height(1 + number * top / 200)).await.is_some(),
            "a share is missing"
        );
        times.push(began.elapsed());
    }
    times.sort();
    println!("finding an old share: median {:.1?}, at most {:.1?}", times[100], times[199]);
    ensure!(shelf.file_at(Height(1)).await.is_some(), "the first share does not open");
    println!("in the end {}", memory());
    Ok(())
}

fn memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    format!("at most {} of memory", peak.unwrap_or("an unknown amount").trim())
}
