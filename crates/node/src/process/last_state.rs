//! The last state in a stopped node's data folder, for a chain that cannot go on.
//!
//! It needs no quorum and no secret key, and it changes nothing there.
//!
//! The disk is not believed: the snapshot is checked against its root, each block against a finalization,
//! and each state against any root that is committed for it.

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    num::NonZeroUsize,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use commonware_consensus::Viewable;
use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use tollway_core::{chain::unsigned, sync::Conflict};
use tollway_ledger::{GenesisKeys, State};
use tollway_protocol::{
    Amount, Block, ChainSpec, CompactBlock, EngineFinalization, Finality, Finalization, Header,
    Height,
};

use super::{Config, Folder, data_files, os};
use crate::{
    Host, Pools, Priority, Runtime, Workers,
    epochs::{self, files::Files},
    store::Store,
    sync::{Journal, Snapshots, highest_header},
    vote_store::FileName,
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
    /// Whether its journal of votes proves a later block, which it does not hold.
    pub lacks_later_block: bool,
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
            Files(folder_of(epochs::files::PARTITION)).load(&spec).await?;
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
            let mut journaled = Journaled::default();
            let votes = data.join(Journal::partition(&spec));
            for names in journal_parts(folder_of(&Journal::partition(&spec)).names().await?) {
                let files = Vec::from_iter(names.iter().map(|name| votes.join(hex::encode(name))));
                let finalizations = finalizations_in(&files, scratch.path(), &context, &spec);
                if journaled.add(&spec, &store, &finalizations.await?).await.is_break() {
                    break;
                }
            }
            let mut last = replay(&host, spec, &store, &journaled, start, through).await?;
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

/// The journal's files in the sets that are read together, the latest views first. Damage to one set hides
/// nothing in another.
fn journal_parts(names: Vec<Vec<u8>>) -> Vec<Vec<Vec<u8>>> {
    let mut parts = vec![Vec::new()];
    for name in names.into_iter().rev() {
        match FileName::parse(&name) {
            Some(FileName::Copy(_)) => parts[0].push(name),
            Some(FileName::View(_)) => parts.push(vec![name]),
            None => {}
        }
    }
    parts
}

/// Reads copies of the files, since the runtime writes to a file whose header it does not like.
async fn finalizations_in(
    files: &[PathBuf],
    scratch: &Path,
    context: &impl Runtime,
    spec: &ChainSpec,
) -> Result<Vec<EngineFinalization>> {
    let Some(first) = files.first().and_then(|file| file.file_name()) else { return Ok(vec![]) };
    let doubt = || {
        format!(
            "{} is damaged or cannot be read, and may prove a later block. Try again, or another \
             node. To do without it, move it aside",
            match files {
                [file] => file.display(),
                _ => files[0].parent().unwrap_or(&files[0]).display(),
            }
        )
    };
    let partition = format!("votes-{}", first.display());
    let folder = scratch.join(&partition);
    for file in files {
        let (name, bytes) =
            (file.file_name().unwrap_or_default(), fs::read(file).with_context(doubt)?);
        let copied = fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join(name), bytes));
        copied.context("cannot write to the temporary folder")?;
    }
    Journal::finalizations(context, &partition, spec).await.with_context(doubt)
}

/// What a validator's journal proves. A finalization is there before its commit is in the log, and a
/// start would commit the block from it.
#[derive(Default)]
struct Journaled {
    /// The stored blocks that the log has no proof of.
    proofs: BTreeMap<Height, Finality>,
    /// The latest view that finalized a block which is not stored.
    lacking_view: Option<u64>,
}

impl Journaled {
    /// Takes the latest views first, and breaks once it has reached what the log proves.
    async fn add(
        &mut self,
        spec: &ChainSpec,
        store: &Store,
        journal: &[EngineFinalization],
    ) -> ControlFlow<()> {
        for decoded in journal.iter().rev() {
            let finalization = Finalization::from(decoded);
            let Ok(mut hash) = spec.sitting().finalized(&finalization) else {
                continue;
            };
            let mut descendants = VecDeque::new();
            while let Some(CompactBlock { header, .. }) = store.compact(hash).await {
                if self.proofs.contains_key(&header.height) {
                    break;
                }
                if store.finality(header.height).await.is_some() {
                    return ControlFlow::Break(());
                }
                let finality = Finality {
                    header: header.clone(),
                    descendants: descendants.iter().cloned().collect(),
                    finalization: finalization.clone(),
                };
                self.proofs.insert(header.height, finality);
                hash = header.parent;
                descendants.push_front(header);
            }
            if self.proofs.is_empty() {
                self.lacking_view.get_or_insert(decoded.view().get());
            }
        }
        ControlFlow::Continue(())
    }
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

pub(super) fn genesis(folder: &Folder, spec: &ChainSpec, keys: GenesisKeys) -> Result<State> {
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
    journaled: &Journaled,
    mut settled: (State, Option<Finality>),
    through: Option<Height>,
) -> Result<LastState> {
    let proof = async |height| {
        let logged = store.finality(height).await.filter(|it| it.verify(&spec).is_ok());
        logged.or_else(|| journaled.proofs.get(&height).cloned())
    };
    let first_height = settled.0.height();
    let mut state = settled.0.clone();
    let mut wanted = (through == Some(first_height)).then(|| settled.clone());
    let (mut unsettled, mut executed) = (VecDeque::new(), Vec::new());
    let mut last = store.header(first_height).await.map(|(header, _)| header);
    while let Some(finality) = proof(state.height().next()).await
        && let Some(block) = block_of(store, &finality.header, last.as_ref()).await
    {
        let (height, header) = (block.height(), block.header().clone());
        ensure!(finality.header == header, "block {height} is not the one that is committed");
        // A commit may be on disk before the change that its block records, as the proof of an earlier one.
        if wanted.is_some() && !spec.agrees_with(block.compact()) {
            break;
        }
        ensure!(
            spec.agrees_with(block.compact()),
            "data/epochs lacks a change that block {height} has recorded. Try another node"
        );
        let rules = *spec.epoch_at(height).rules();
        let execute = move || {
            let after = state.execute(&rules, block.header().time, &unsigned(&block));
            after.map(|after| after.salted_by(rules.version, block.transfers()))
        };
        let after = host.compute(Priority::Background, execute).await;
        state = after.with_context(|| format!("cannot execute block {height}"))?;
        executed.push((height, header.transfers));
        last = Some(header.clone());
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
    let proved_height = journaled.proofs.keys().next_back().copied();
    let last_view = last.map_or(0, |header| header.view);
    let (state, carrier) = match through {
        None => settled,
        Some(_) => wanted.with_context(|| {
            format!("this node has the states after blocks {first_height} to {last_height} only")
        })?,
    };
    executed.retain(|&(height, _)| height > state.height());
    Ok(LastState {
        block: proof(state.height()).await,
        committed_height: committed_height.max(proved_height).unwrap_or_default(),
        lacks_later_block: journaled.lacking_view.is_some_and(|view| view > last_view),
        later_blocks: executed,
        settled_height,
        carrier,
        state,
        spec,
    })
}

/// The committed block at the header's height, or else the header's own if it follows `parent`.
async fn block_of(store: &Store, header: &Header, parent: Option<&Header>) -> Option<Arc<Block>> {
    if let Some(block) = store.block_at(header.height).await {
        return Some(block);
    }
    let follows = parent.is_some_and(|parent| parent.hash() == header.parent);
    store.block(header.hash()).await.filter(|_| follows)
}
