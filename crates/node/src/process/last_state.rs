//! The last state in a stopped node's data folder, for a chain that cannot go on.
//!
//! It needs no quorum and no secret key, and it changes nothing there.
//!
//! The disk is not believed: the snapshot is checked against its root, each block against a finalization,
//! and each state against any root that is committed for it.

use std::{collections::VecDeque, num::NonZeroUsize, path::Path, sync::Arc, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use tollway_core::{chain::unsigned, sync::Conflict};
use tollway_ledger::{GenesisKeys, State};
use tollway_protocol::{Amount, ChainSpec, Finality, Height};

use super::{Config, Folder, data_files, os};
use crate::{
    Host, Pools, Priority, Workers,
    store::Store,
    sync::{Snapshots, highest_header},
};

pub struct LastState {
    pub spec: Arc<ChainSpec>,
    pub state: State,
    /// The block that carries the state's root. Genesis has none, nor has a state that is not settled.
    pub carrier: Option<Finality>,
    /// The block that the state comes after, if the node has it.
    pub block: Option<Finality>,
    /// The highest state whose root the node can show to be committed.
    pub settled_height: Height,
    /// The later blocks that the node could execute, each with its number of transfers.
    pub later_blocks: Vec<(Height, u32)>,
    /// The highest block that the node knows to be committed, whether or not it can execute it.
    pub committed_height: Height,
}

/// The state after the block `through`, or else the last settled one.
pub fn read(dir: &Path, through: Option<Height>) -> Result<LastState> {
    let folder = Folder::new(dir.join(Config::read(dir)?.network));
    let spec = Arc::new(folder.spec()?);
    let keys = folder.account_keys(spec.genesis())?;
    let data = dir.join("data");
    ensure!(data.is_dir(), "{} is not there", data.display());
    let _lock = os::lock_folder(&data).context("the node has to be stopped first")?;
    let threads = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let workers = Workers::Pools(Arc::new(Pools::start(threads)?));
    // The runtime locks its folder by writing a file there, and the node's disk may be read-only.
    let scratch = tempfile::tempdir().context("cannot make a temporary folder")?;
    let runtime = runtime::Config::new().with_storage_directory(scratch.path());
    runtime::Runner::new(runtime).start(async |context| {
        let host = Host::new(context.child("host"), workers);
        let read = async {
            let folder_of = |partition: &str| data_files::read_only(data.join(partition));
            let (store, top) = Store::open_read_only(folder_of, host.clone(), spec.clone()).await;
            let snapshots =
                Snapshots::open_read_only(folder_of, host.clone(), spec.clone(), keys.clone()).await;
            let start = match snapshots.load().await {
                Some((state, carrier)) => {
                    ensure_own_chain(&store, &carrier).await?;
                    (state, Some(carrier))
                }
                None => (genesis(&folder, &spec, keys)?, None),
            };
            let mut last = replay(&host, spec, &store, start, through).await?;
            // The log cannot show that its newest file is gone.
            let top = top.max(highest_header(folder_of, &host, &last.spec).await);
            last.committed_height = last.committed_height.max(top);
            if let Some(height) = snapshots.highest_passed_over().filter(|&it| it > last.settled_height) {
                bail!(
                    "the snapshot of block {height} is damaged or cannot be read, and the rest only \
                     reaches block {}. Try again, or another node. To do without it, move \
                     data/snapshots/{:016x} aside",
                    last.settled_height,
                    height.0
                );
            }
            Ok(last)
        };
        tokio::select! {
            reason = host.failure() => Err(anyhow!(reason)),
            result = read => result,
        }
    })
}

/// A snapshot's proof holds on any chain that the same validators have signed.
async fn ensure_own_chain(store: &Store, carrier: &Finality) -> Result<()> {
    let (height, mut ours) = (carrier.header.height, Vec::new());
    let stored = store.history().map_or(Height::GENESIS, |kept| *kept.end());
    for height in Conflict::heights_to_compare(height, height, stored) {
        ours.extend(store.header(height).await.map(|(header, _)| header));
    }
    let file = format!("data/snapshots/{:016x}", carrier.header.carried.height.0);
    ensure!(
        Conflict::find(ours, &[(carrier.header.clone(), None)]).is_none(),
        "{file} is of another chain than this node's blocks: move it aside"
    );
    ensure!(
        stored == Height::GENESIS || stored.next() >= height,
        "{file} is ahead of this node's blocks, so nothing shows that they are of one chain. Use another \
         node, or move aside the one that you do not want: that file, or data/blocks"
    );
    Ok(())
}

fn genesis(folder: &Folder, spec: &ChainSpec, keys: GenesisKeys) -> Result<State> {
    let bytes = folder.account_balances(spec.genesis())?;
    let balances = bytes.as_chunks().0.iter().map(|bytes| Amount(u64::from_le_bytes(*bytes)));
    let state = State::genesis(&Vec::from_iter(balances), keys);
    ensure!(
        *state.summary() == spec.genesis().state,
        "accounts.balances is not the file that genesis was made from: copy it again from any operator"
    );
    Ok(state)
}

/// Executes blocks on a settled state, up to the first that is missing, damaged or without a proof.
async fn replay(
    host: &Host,
    spec: Arc<ChainSpec>,
    store: &Store,
    mut settled: (State, Option<Finality>),
    through: Option<Height>,
) -> Result<LastState> {
    let proof = async |height| store.finality(height).await.filter(|it| it.verify(&spec).is_ok());
    let (rules, first_height) = (*spec.rules(), settled.0.height());
    let mut state = settled.0.clone();
    let mut wanted = (through == Some(first_height)).then(|| settled.clone());
    let (mut unsettled, mut executed) = (VecDeque::new(), Vec::new());
    while let Some(block) = store.block_at(state.height().next()).await
        && let Some(finality) = proof(block.height()).await
    {
        let (height, header) = (block.height(), block.header().clone());
        ensure!(finality.header == header, "block {height} is not the one that is committed");
        let execute = move || state.execute(&rules, &unsigned(&block));
        let after = host.compute(Priority::Background, execute).await;
        state = after.with_context(|| format!("cannot execute block {height}"))?;
        executed.push((height, header.transfers));
        unsettled.push_back(state.clone());
        if through == Some(height) {
            wanted = Some((state.clone(), None));
        }
        if let Some(carried) = unsettled.pop_front_if(|it| it.height() == header.carried.height) {
            ensure!(*carried.summary() == header.carried, "block {height} carries another root");
            settled = (carried, Some(finality));
            if through == Some(header.carried.height) {
                wanted = Some(settled.clone());
            }
        }
    }
    let (settled_height, last_height) = (settled.0.height(), state.height());
    ensure!(
        through.is_some() || !store.may_have_lost(last_height.next()),
        "block {} is damaged or cannot be read. Try again, or another node. To do without it and all \
         later ones, add --through {last_height}",
        last_height.next()
    );
    let stored = store.history().map(|kept| *kept.end());
    let committed_height = stored.max(settled.1.as_ref().map(|carrier| carrier.header.height));
    let (state, carrier) = match through {
        None => settled,
        Some(_) => wanted.with_context(|| {
            format!("this node has the states after blocks {first_height} to {last_height} only")
        })?,
    };
    executed.retain(|&(height, _)| height > state.height());
    Ok(LastState {
        block: proof(state.height()).await,
        committed_height: committed_height.unwrap_or_default(),
        later_blocks: executed,
        settled_height,
        carrier,
        state,
        spec,
    })
}
