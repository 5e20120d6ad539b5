//! The last state in a stopped node's data folder, for a chain that cannot go on.
//!
//! It needs no quorum and no secret key, and it changes nothing there.
//!
//! The disk is not believed: the snapshot is checked against its root, each block against a finalization,
//! and each state against any root that is committed for it.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::ControlFlow,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use commonware_consensus::Viewable;
use tollway_core::sync::{Choice, Conflict};
use tollway_history::{OfflineShares, lineage::header_file_ends};
use tollway_host::{Host, Priority, Runtime, data_files};
use tollway_ledger::{GenesisKeys, State};
use tollway_node::{
    epochs::{self, files::Files},
    sync::{Journal, OpenSlice, ProvedSlice, Snapshots},
};
use tollway_protocol::{
    Block, ChainSpec, CompactBlock, EngineFinalization, Finality, Finalization, Hash, Header,
    Height, Prefix, Proposed,
};
use tollway_store::Store;

use super::{
    EPOCHS_FILE, Folder, add_saved_epochs,
    reach::{self, Point, Reach},
    share_folder, stopped, stopped_journal,
};

pub struct LastState {
    pub spec: Arc<ChainSpec>,
    pub state: State,
    /// The block that carries the state's root. Genesis has none, nor has a state that is not settled.
    pub carrier: Option<Finality>,
    /// The block that the state comes after, if the node has it, or the slice that stands for it.
    pub block: Option<Finality>,
    /// The indexes of that block's transfers that opened accounts, if the node has them.
    pub openings: Option<Vec<u32>>,
    /// The highest state whose root the node can show to be committed.
    pub settled_height: Height,
    /// The later blocks that the node could execute, each with its number of transfers.
    pub later_blocks: Vec<(Height, u32)>,
    /// If the last block that it could execute is still open: its last final slice, which counts as that block.
    pub open_slice: Option<Header>,
    /// The highest block that the node knows to be committed, whether or not it can execute it.
    pub committed_height: Height,
    /// Whether it has seen a later block committed, of which it lacks the contents or the proof.
    pub lacks_later_block: bool,
}

impl LastState {
    fn falls_short_of(&self, choice: Choice) -> bool {
        let lacks_slice =
            choice.slice.is_some() && self.open_slice.as_ref().map(Header::hash) != choice.slice;
        choice.height > self.committed_height
            || (choice.height == self.committed_height && lacks_slice)
    }
}

/// The state after the block `through`, or else the last settled one. `network` and `choice` are as in `node.toml`.
pub fn read(
    dir: &Path,
    network: &Path,
    choice: Option<Choice>,
    through: Option<Height>,
) -> Result<LastState> {
    let (folder, epochs_file) =
        (Folder::new(dir.join(network)), dir.join(network).join(EPOCHS_FILE));
    let spec = Arc::new(folder.spec()?);
    let keys = folder.account_keys(spec.genesis())?;
    let data = dir.join("data");
    stopped::read(dir, async |context, host, scratch| {
        // One that cannot be used is like none, and the export says where it stops.
        let checkpoint = spec.at_genesis();
        let _ = add_saved_epochs(&epochs_file, &checkpoint);
        let reader = Reader {
            dir,
            data: &data,
            scratch,
            folder,
            keys,
            host: host.clone(),
            spec,
            checkpoint,
            choice,
        };
        // A reading learns the changes that data/epochs has lost. Until then it could verify nothing that later
        // validators have signed, so it begins again.
        loop {
            let known = reader.spec.epochs().count();
            let outcome = reader.read(context, through).await;
            if reader.spec.epochs().count() == known {
                return outcome;
            }
        }
    })
}

struct Reader<'a> {
    dir: &'a Path,
    data: &'a Path,
    scratch: &'a Path,
    folder: Folder,
    keys: GenesisKeys,
    host: Host,
    spec: Arc<ChainSpec>,
    /// What `epochs.json` has. It may be of another chain.
    checkpoint: ChainSpec,
    choice: Option<Choice>,
}

impl Reader<'_> {
    async fn read(&self, context: &impl Runtime, through: Option<Height>) -> Result<LastState> {
        let &Self { dir, data, scratch, choice, .. } = self;
        let Self { folder, keys, host, spec, checkpoint, .. } = self;
        let folder_of = |partition: &str| data_files::read_only(data.join(partition));
        let saved = Files(folder_of(epochs::files::PARTITION)).load(spec).await?;
        let (store, top) = Store::open_read_only(folder_of, host.clone(), spec.clone()).await;
        let snapshots =
            Snapshots::open_read_only(folder_of, host.clone(), spec.clone(), keys.clone()).await;
        let start = match snapshots.load().await {
            Some((state, carrier)) => {
                ensure_own_chain(&store, &carrier).await?;
                (state, Some(carrier))
            }
            None => (genesis(folder, spec, keys.clone())?, None),
        };
        let mut proofs = Proofs::default();
        // The file that shows which committee sits may be lost.
        let committees =
            spec.committees().filter(|it| it.committee() >= spec.sitting().committee());
        for spec in Vec::from_iter(committees.map(|epoch| spec.pinned(epoch))).iter().rev() {
            for files in stopped_journal::parts(&data.join(Journal::partition(spec)), 0).await? {
                let found = stopped_journal::finalizations_in(&files, scratch, context, spec);
                if proofs.add_journal(spec, &store, &found.await?).await.is_break() {
                    break;
                }
            }
        }
        let boundaries = spec.boundaries().map(|boundary| boundary.finality.clone());
        for proof in boundaries.chain(saved.handover.get()).chain(start.1.clone()) {
            proofs.add_saved(&store, proof).await;
        }
        let open = OpenSlice::load(host, spec, &store, folder_of(OpenSlice::PARTITION)).await;
        let mut claims = reach::claims_beside_the_log(data, spec);
        if let Some(ProvedSlice { finality, .. }) = open.get() {
            // A proof that cannot be verified may be of a committee that is not known here.
            claims.push(Point::of(&finality.header));
            if finality.verify_prefix(spec).is_ok() {
                proofs.add_slice(finality);
            }
        }
        let shares =
            OfflineShares::list(host.clone(), spec.clone(), share_folder::open_to_read(dir).into());
        let mut shares = shares.await.context("cannot list the node's shares")?;
        let mut passed_over = None;
        if let Some(choice) = choice {
            ensure_chosen(choice, &store, &open, start.1.as_ref()).await?;
            passed_over = shares.keep_chosen(choice, &store, start.0.height().min(top)).await;
        }
        let sealed = shares.compare_with(&store).await;
        let sources = Sources { store: &store, proofs: &proofs, shares, checkpoint };
        let mut last = replay(host, spec.clone(), sources, start, through).await?;
        last.committed_height = last.committed_height.max(top).max(sealed.committed_height);
        // The log cannot show that its newest file is gone.
        for (height, header) in header_file_ends(folder_of, host, &last.spec).await {
            match cut_off_transfers(&store, header, last.committed_height).await {
                Some(transfers) => last.lacks_later_block |= transfers > 0,
                None => last.committed_height = last.committed_height.max(height),
            }
        }
        last.lacks_later_block |= sealed.unverified_height > last.committed_height;
        last.lacks_later_block |= choice.is_some_and(|it| last.falls_short_of(it));
        if let Some(name) = passed_over.filter(|it| it.segment.last > last.committed_height) {
            bail!(
                "shares/{name} goes beyond block {0}, and nothing here links it to the `choice` in \
                     node.toml. If there was only one chain, or the validators refused that choice, remove \
                     the line to include those payments. If they are an abandoned chain's, move aside the \
                     files of shares/ that end above block {0}",
                last.committed_height
            );
        }
        if let Some(name) = sealed.unusable.filter(|it| it.segment.last > last.committed_height) {
            bail!(
                "shares/{name} is damaged, unreadable or another network's, and may prove a later \
                     block. Try again, or another node. To do without it, move it aside"
            );
        }
        if let Some(height) = snapshots.highest_passed_over().filter(|&it| it > last.settled_height)
        {
            bail!(
                "the snapshot of block {height} is damaged or cannot be read, and the rest only \
                     reaches block {}. Try again, or another node. To do without it, move \
                     data/snapshots/{:016x} aside",
                last.settled_height,
                height.0
            );
        }
        // Up to here that height was of whole blocks.
        if let Some(slice) = &last.open_slice {
            last.lacks_later_block |= last.committed_height >= slice.height;
        }
        let known = last
            .open_slice
            .iter()
            .map(Point::of)
            .fold(Point::whole(last.committed_height), Point::max);
        last.lacks_later_block |= Reach::of(known, claims).falls_short();
        last.committed_height = last.committed_height.max(proofs.sliced_height());
        Ok(last)
    }
}

/// A power cut can keep a commit's header, and lose its proof. No client has heard of such a block from
/// this node, and no node may be able to export it, so it must not be named as the one to export through.
///
/// If the log has every block from `proved` up to that header, this returns their number of transfers.
async fn cut_off_transfers(store: &Store, header: Option<Header>, proved: Height) -> Option<u64> {
    let (mut hash, mut transfers) = (header.filter(|it| it.height > proved)?.hash(), 0);
    loop {
        let header = store.compact(hash).await?.header;
        transfers += u64::from(header.transfers);
        if header.height == proved.next() {
            return Some(transfers);
        }
        hash = header.parent;
    }
}

/// What the finalizations outside the log prove. A start would commit the stored blocks from them.
#[derive(Default)]
struct Proofs {
    /// The stored blocks that the log has no proof of.
    of_stored: BTreeMap<Height, Finality>,
    /// Final slices, stored or not, by view.
    slices: BTreeMap<u64, Finality>,
    /// The highest whole block that they prove, stored or not.
    height: Height,
    /// The latest view that finalized a block which is not stored.
    lacking_view: Option<u64>,
}

impl Proofs {
    /// Takes the latest views first, and breaks once it has reached what the log proves.
    async fn add_journal(
        &mut self,
        spec: &ChainSpec,
        store: &Store,
        journal: &[EngineFinalization],
    ) -> ControlFlow<()> {
        for decoded in journal.iter().rev() {
            let finalization = Finalization::from(decoded);
            let Ok(hash) = spec.sitting().finalized(&finalization) else {
                continue;
            };
            self.add_stored(store, hash, VecDeque::new(), &finalization).await?;
            if self.of_stored.is_empty() && self.slices.is_empty() {
                self.lacking_view.get_or_insert(decoded.view().get());
            }
        }
        ControlFlow::Continue(())
    }

    fn add_slice(&mut self, proof: Finality) {
        self.height = self.height.max(proof.header.height.minus(1));
        self.slices.insert(proof.header.view, proof);
    }

    /// The highest block of which they prove a slice, stored or not.
    fn sliced_height(&self) -> Height {
        self.slices.values().map(|proof| proof.header.height).max().unwrap_or_default()
    }

    /// The latest of the child of `parent` that the log has.
    async fn slice_after(&self, parent: &Header, store: &Store) -> Option<(Proposed, &Finality)> {
        for proof in self.slices.values().rev().filter(|it| it.header.parent == parent.hash()) {
            if let Some(slice) = store.slice(proof.header.hash()).await {
                return Some((Proposed::Slice(slice), proof));
            }
        }
        None
    }

    /// Whether they show a finalization after this view, of a slice or of what is not stored.
    fn go_beyond(&self, view: u64) -> bool {
        self.lacking_view.max(self.slices.keys().next_back().copied()) > Some(view)
    }

    /// For a verified proof from `data/epochs` or a snapshot.
    async fn add_saved(&mut self, store: &Store, proof: Finality) {
        self.height = self.height.max(proof.finalized_header().height);
        let mut headers = VecDeque::from_iter(proof.descendants.iter().cloned());
        headers.push_front(proof.header);
        while let Some(header) = headers.pop_front() {
            let _ =
                self.add_stored(store, header.hash(), headers.clone(), &proof.finalization).await;
        }
    }

    /// Goes down from the block with this hash, and breaks at one that the log proves.
    async fn add_stored(
        &mut self,
        store: &Store,
        mut hash: Hash,
        mut descendants: VecDeque<Header>,
        finalization: &Finalization,
    ) -> ControlFlow<()> {
        while let Some(CompactBlock { header, .. }) = store.compact(hash).await {
            if self.of_stored.contains_key(&header.height) {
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
            if header.is_slice() {
                self.add_slice(finality);
                break;
            }
            self.of_stored.insert(header.height, finality);
            self.height = self.height.max(header.height);
            hash = header.parent;
            descendants.push_front(header);
        }
        ControlFlow::Continue(())
    }
}

/// Where blocks and their proofs may be.
struct Sources<'a> {
    store: &'a Store,
    proofs: &'a Proofs,
    shares: OfflineShares,
    checkpoint: &'a ChainSpec,
}

/// Whether `spec` has the changes that the block has recorded, once it has taken the block's own from the checkpoint.
fn learn_change(spec: &ChainSpec, checkpoint: &ChainSpec, block: &CompactBlock) -> bool {
    if !spec.agrees_with(block)
        && let Some(boundary) = checkpoint.boundaries().find(|it| Some(it.mark()) == block.mark())
    {
        // One that does not follow is left out.
        let _ = spec.extend(boundary.clone());
    }
    spec.agrees_with(block)
}

/// The node itself refuses to start on such blocks.
async fn ensure_chosen(
    choice: Choice,
    store: &Store,
    open: &OpenSlice,
    carrier: Option<&Finality>,
) -> Result<()> {
    let top = store.history().map_or(Height::GENESIS, |kept| *kept.end());
    let stored = store.header(top).await.map(|(header, _)| header);
    let mut committed = stored.iter().chain(carrier.map(|proof| &proof.header));
    let slice = open.abandoned_by(choice).await;
    if let Some(header) = committed.find(|header| choice.abandons(header)).or(slice.as_ref()) {
        bail!(
            "`data` has block {}, which the `choice` in node.toml gives up. Use a node of the chosen \
             chain. To export this one all the same, remove that line",
            header.height
        );
    }
    Ok(())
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
    let genesis = spec.genesis();
    folder.check_account_profiles(genesis)?;
    let (balances, profiles) =
        (folder.account_balances(genesis)?, folder.account_profiles(genesis)?);
    State::rebuild_genesis(&genesis.state, &balances, keys, &profiles).context(
        "accounts.balances is not the file that genesis was made from: copy it again from any operator",
    )
}

/// Executes blocks on a settled state, up to the first that is missing, damaged or without a proof.
async fn replay(
    host: &Host,
    spec: Arc<ChainSpec>,
    Sources { store, proofs, mut shares, checkpoint }: Sources<'_>,
    mut settled: (State, Option<Finality>),
    through: Option<Height>,
) -> Result<LastState> {
    let proof = async |height| {
        let logged = store.finality(height).await.filter(|it| it.verify(&spec).is_ok());
        logged.or_else(|| proofs.of_stored.get(&height).cloned())
    };
    let first_height = settled.0.height();
    let mut state = settled.0.clone();
    let mut wanted = (through == Some(first_height)).then(|| settled.clone());
    let (mut unsettled, mut executed) = (VecDeque::new(), Vec::new());
    let mut last = store.header(first_height).await.map(|(header, _)| header);
    let mut settled_block_proof = proof(first_height).await;
    let mut wanted_block_proof = settled_block_proof.clone();
    loop {
        let (block, finality) = if let Some(finality) = proof(state.height().next()).await
            && let Some(block) = block_of(store, &finality.header, last.as_ref()).await
        {
            (block, finality)
        } else if let Some(parent) = &last
            && let Some((block, finality)) = shares.block_after(parent).await
            && learn_change(&spec, checkpoint, block.compact())
        {
            (block, finality)
        } else {
            break;
        };
        let (height, header) = (block.height(), block.header().clone());
        ensure!(finality.header == header, "block {height} is not the one that is committed");
        // A commit may be on disk before the change that its block records, as the proof of an earlier one.
        let has_changes = learn_change(&spec, checkpoint, block.compact());
        if wanted.is_some() && !has_changes {
            break;
        }
        ensure!(
            has_changes,
            "data/epochs lacks a change that block {height} has recorded. Try another node"
        );
        state = execute(host, &spec, state, Proposed::Whole(block)).await?;
        executed.push((height, header.transfers));
        last = Some(header.clone());
        unsettled.push_back((state.clone(), finality.clone()));
        if through == Some(height) {
            wanted_block_proof = Some(finality.clone());
            wanted = Some((state.clone(), None));
        }
        if let Some((carried, own)) =
            unsettled.pop_front_if(|(it, _)| it.height() == header.carried.height)
        {
            ensure!(*carried.summary() == header.carried, "block {height} carries another root");
            (settled, settled_block_proof) = ((carried, Some(finality)), Some(own));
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
    let open = match &last {
        Some(parent) => proofs.slice_after(parent, store).await,
        None => None,
    };
    if let Some((slice, proof)) = &open {
        executed.push((slice.height(), slice.header().count()));
        if through == Some(slice.height()) {
            let carried = unsettled.front().map(|(state, _)| *state.summary());
            ensure!(
                carried.is_none_or(
                    |it| it.height != proof.header.carried.height || it == proof.header.carried
                ),
                "block {} carries another root",
                slice.height()
            );
            wanted = Some((execute(host, &spec, state, slice.clone()).await?, None));
            wanted_block_proof = Some(Finality::clone(proof));
        }
    }
    let stored = store.history().map(|kept| *kept.end());
    let committed_height = stored.max(settled.1.as_ref().map(|carrier| carrier.header.height));
    let open_slice = open.as_ref().map(|(slice, _)| slice.header().clone());
    let (last_view, held) =
        open_slice.as_ref().or(last.as_ref()).map_or((0, last_height), |it| (it.view, it.height));
    let (state, carrier) = match through {
        None => settled,
        Some(_) => wanted.with_context(|| {
            format!("this node has the states after blocks {first_height} to {held} only")
        })?,
    };
    executed.retain(|&(height, _)| height > state.height());
    let included = match open.filter(|(slice, _)| slice.height() == state.height()) {
        Some((slice, _)) => Some(slice),
        None => store.block_at(state.height()).await.map(Proposed::Whole),
    };
    Ok(LastState {
        block: if through.is_some() { wanted_block_proof } else { settled_block_proof },
        committed_height: committed_height.unwrap_or_default().max(proofs.height).max(last_height),
        lacks_later_block: proofs.go_beyond(last_view),
        openings: included.map(|block| openings_in(&block)),
        open_slice,
        later_blocks: executed,
        settled_height,
        carrier,
        state,
        spec,
    })
}

/// A slice gives the state that its block would, if that were closed with nothing added.
async fn execute(host: &Host, spec: &ChainSpec, state: State, block: Proposed) -> Result<State> {
    let height = block.height();
    let rules = *spec.epoch_at(height).rules();
    let execute = move || {
        let transfers = Vec::from_iter(block.transfers().map(|signed| &signed.transfer));
        let after = state.execute(&rules, block.header().time, &transfers);
        after.map(|after| after.salted_by(rules.version, block.transfers()))
    };
    let after = host.compute(Priority::Background, execute).await;
    after.with_context(|| format!("cannot execute block {height}"))
}

fn openings_in(block: &Prefix) -> Vec<u32> {
    let openings = (0..).zip(block.transfers()).filter(|(_, it)| it.transfer.opens_account());
    openings.map(|(index, _)| index).collect()
}

/// The committed block at the header's height, or else the header's own if it follows `parent`.
async fn block_of(store: &Store, header: &Header, parent: Option<&Header>) -> Option<Arc<Block>> {
    if let Some(block) = store.block_at(header.height).await {
        return Some(block);
    }
    let follows = parent.is_some_and(|parent| parent.hash() == header.parent);
    store.block(header.hash()).await.filter(|_| follows)
}
