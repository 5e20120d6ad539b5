//! Takes a change from its operators to a leader, and from a committed block into the [`ChainSpec`].
//!
//! A block names its change only by hash. Two rules keep the change itself at hand:
//!
//! - A validator saves it before the block that records it, and so before it votes to finalize that.
//! - No block is given to the chain as committed until every epoch that it has recorded is known.

pub mod files;
pub mod handover;
pub mod inquiries;

use std::{collections::BTreeMap, future::pending, sync::Arc};

use tokio::sync::Mutex;
use tollway_core::{chain::Chain, term::Term, voter::judge_change};
use tollway_host::{Host, Priority, Watch, disk::stop};
use tollway_p2p::{Peers, Request, Response, Urgency};
use tollway_protocol::{
    Boundary, ChainSpec, ChangeError, CompactBlock, Epoch, EpochMark, Finality, Hash, Height,
    SignedChange, Timestamp, Version, encode,
};

use self::files::{Files, Saved};
use crate::{
    Leaders,
    chain::ChainHandle,
    consensus::Deriver,
    limits,
    sync::{Conflicts, Finalizations},
};

pub const FOREIGN: &str = "data/epochs holds a change that this node's chain has not recorded: move that \
    folder and any epochs.json aside, and the node fetches its own chain's changes again";

#[derive(Clone)]
pub struct Epochs(Arc<Shared>);

struct Shared {
    host: Host,
    spec: Arc<ChainSpec>,
    peers: Peers,
    chain: ChainHandle,
    /// The sitting committee's.
    deriver: Watch<Deriver>,
    /// Proves the last block before the sitting committee, unless that is the first.
    handover: Watch<Option<Finality>>,
    /// Locked while one is written, so that a second writer never removes a file that is relied on.
    files: Mutex<Files>,
    /// The number of the newest epoch on disk. Later ones in the spec are a checkpoint's.
    saved_epoch: Watch<u32>,
    /// The changes on disk whose epochs have no boundary yet.
    saved: Watch<BTreeMap<Hash, SignedChange>>,
    /// The last valid change that this node was sent.
    offered: Watch<Option<SignedChange>>,
    omitted_in: Watch<Option<Term>>,
}

impl Epochs {
    pub fn new(
        host: Host,
        peers: Peers,
        chain: ChainHandle,
        deriver: Deriver,
        files: Files,
        Saved { changes, handover, saved_epoch, .. }: Saved,
    ) -> Self {
        let saved = Watch::new(changes.into_iter().map(|signed| (signed.hash(), signed)).collect());
        let (spec, files) = (chain.snapshot().spec().clone(), Mutex::new(files));
        let (offered, omitted_in) = Default::default();
        Self(Arc::new(Shared {
            host,
            spec,
            peers,
            chain,
            deriver: Watch::new(deriver),
            handover,
            files,
            saved_epoch: Watch::new(saved_epoch),
            saved,
            offered,
            omitted_in,
        }))
    }

    pub fn hand_over(&self, deriver: Deriver) {
        self.0.deriver.set(deriver);
    }

    /// Takes a change from a client or a peer, to be recorded as soon as a leader will. One that has been
    /// recorded already, with whichever approvals, is no error.
    pub async fn offer(&self, signed: SignedChange) -> Result<(), ChangeError> {
        if let Some(signed) = self.verify(signed).await? {
            self.0.offered.set(Some(signed));
        }
        Ok(())
    }

    /// `None` if it has been recorded already.
    pub async fn verify(&self, signed: SignedChange) -> Result<Option<SignedChange>, ChangeError> {
        let Shared { host, spec, chain, .. } = &*self.0;
        if spec.boundaries().any(|boundary| boundary.signed.change == signed.change) {
            return Ok(None);
        }
        let time = chain.snapshot().ordered().map(|header| header.time);
        if time > Some(signed.change.expires_at) {
            return Err(ChangeError::Expired);
        }
        let (spec, ended) = (spec.clone(), self.newest().clone());
        let verify = move || signed.verify(&spec, &ended).map(|()| signed);
        host.compute(Priority::Background, verify).await.map(Some)
    }

    /// The change that a leader puts in its cut for a child of `parent`.
    pub fn to_record(&self, parent: &CompactBlock, time: Timestamp) -> Option<Box<SignedChange>> {
        let offered = self.0.offered.get()?;
        judge_change(&self.0.spec, parent, time, &offered).is_ok().then(|| offered.into())
    }

    /// The term whose leader has left the offered change out of many blocks.
    pub fn omitted_in(&self) -> Option<Term> {
        self.0.omitted_in.get()
    }

    /// What a peer that asks for a change by its hash gets.
    pub fn change(&self, hash: Hash) -> Option<SignedChange> {
        let Shared { spec, deriver, saved, .. } = &*self.0;
        let saved = saved.read(|saved| saved.get(&hash).cloned());
        let recorded = || {
            let epoch = spec.epochs().find(|it| it.mark().is_some_and(|mark| mark.change == hash));
            Some(epoch?.boundary()?.signed.clone())
        };
        saved.or_else(recorded).or_else(|| deriver.get().change(hash))
    }

    pub fn boundary(&self, epoch: u32) -> Option<Boundary> {
        self.0.spec.epochs().nth(epoch as usize)?.boundary().cloned()
    }

    /// Returns once the change that a notarized block names is on this node's disk.
    pub async fn save_change(&self, block: &CompactBlock) {
        let Some(mark) = block.mark() else { return };
        while !self.has_saved(mark) {
            let Some(signed) = self.find_change(mark.change).await else {
                self.0.host.sleep(limits::FETCH_RETRY).await;
                continue;
            };
            // The engine may drop the caller half way through a write.
            self.0.host.spawn("save_change", self.clone().write_change(mark, signed));
            self.0.saved.until(|saved| saved.contains_key(&mark.change) || self.knows(mark)).await;
        }
    }

    /// Returns once every epoch that a committed block has recorded is on disk and in the spec.
    pub async fn learn(&self, block: &CompactBlock, finality: &Finality, conflicts: &Conflicts) {
        let Shared { host, spec, .. } = &*self.0;
        let mut is_reported = false;
        while !spec.agrees_with(block) {
            let Some(mark) = block.mark().filter(|&mark| !self.knows(mark)) else {
                // The change may be a second chain's, which halts only if this node stays to show its own.
                if host
                    .timeout(limits::FOREIGN_CHANGE_WAIT, conflicts.until_halted())
                    .await
                    .is_none()
                {
                    host.fail(FOREIGN);
                    return pending().await;
                }
                tracing::error!("{FOREIGN}");
                // Halting drops a checkpoint's changes, once it has read this node's last block.
                while !spec.agrees_with(block) {
                    host.sleep(limits::COMPARISON_INTERVAL).await;
                }
                break;
            };
            let Some(missing) = self.trace(mark, block, finality).await else {
                if !std::mem::replace(&mut is_reported, true) {
                    tracing::warn!(block = %block.header.height, "no peer has supplied a block's changes yet");
                }
                host.sleep(limits::FETCH_RETRY).await;
                continue;
            };
            for boundary in missing.into_iter().rev() {
                self.add(boundary).await;
            }
        }
        self.save_recorded_by(block.header.height).await;
        self.stop_unless_supported(spec.epoch_at(block.header.height)).await;
    }

    /// A checkpoint may be another chain's, so its epochs are saved only as this node's chain reaches them.
    async fn save_recorded_by(&self, height: Height) {
        let Shared { host, spec, files, saved_epoch, .. } = &*self.0;
        let recorded = spec.recorded_by(height).number();
        if saved_epoch.get() >= recorded {
            return;
        }
        let files = files.lock().await;
        while saved_epoch.get() < recorded {
            let epoch = saved_epoch.get() + 1;
            let boundary = self.boundary(epoch).expect("it is in the spec");
            if let Err(error) = files.save_boundary(&boundary).await {
                stop(host, "save an epoch", error).await
            }
            saved_epoch.set(epoch);
        }
    }

    async fn stop_unless_supported(&self, epoch: &Epoch) {
        let (version, first, newest) =
            (epoch.rules().version, epoch.first_height(), Version::NEWEST);
        if !version.is_supported() {
            self.0.host.fail(format_args!(
                "the network has protocol version {version} from block {first}, and this program has \
                 only versions up to {newest}: install a later release, and start the node again"
            ));
            pending().await
        }
    }

    /// Once in each block interval, passes the offered change to the leader, and looks for a missed commit.
    pub async fn run(self, finalized: Finalizations) {
        let Shared { host, spec, chain, peers, offered, omitted_in, .. } = &*self.0;
        let leaders = Leaders::new(spec);
        // The term and the epoch of the last change that was passed on, and the height from which it is owed.
        let mut owed = None;
        loop {
            self.stop_unless_supported(&chain.epoch()).await;
            let interval = chain.epoch().rules().block_interval();
            let awaited = self.uncommitted_mark(&chain.snapshot());
            host.sleep(interval).await;
            if awaited.is_some_and(|mark| !self.knows(mark)) {
                self.ask_whether_committed(&finalized).await;
            }
            let time = chain.snapshot().ordered().map(|header| header.time);
            let is_over = |signed: &mut SignedChange| {
                signed.change.epoch <= self.newest().number()
                    || time > Some(signed.change.expires_at)
            };
            offered.update(|offered| drop(offered.take_if(is_over)));
            let (view, signed) = (finalized.lanes.get().view().get(), offered.get());
            let height = chain.snapshot().ordered().map(|header| header.height).unwrap_or_default();
            let debt = signed.as_ref().map(|signed| (Term::of(view), signed.change.epoch));
            if owed.map(|(debt, _)| debt) != debt {
                owed = debt.map(|debt| (debt, height.max(self.newest().first_height())));
            }
            let overdue =
                owed.filter(|&(_, from)| height.above(from) > limits::CHANGE_WAIT_BLOCKS_MAX);
            omitted_in.set(overdue.map(|((term, _), _)| term));
            let leader = peers.peer_of(leaders.of(view));
            if let Some(signed) = signed.filter(|_| leader != peers.me()) {
                peers
                    .ask(leader, Request::Record(signed.into()), limits::CUT_REQUEST_TIMEOUT)
                    .await;
            }
        }
    }

    pub(crate) fn newest(&self) -> &Arc<Epoch> {
        self.0.spec.recorded_by(Height(u64::MAX))
    }

    fn knows(&self, mark: EpochMark) -> bool {
        self.0.spec.epochs().any(|epoch| epoch.mark() == Some(mark))
    }

    fn has_saved(&self, mark: EpochMark) -> bool {
        self.0.saved.read(|saved| saved.contains_key(&mark.change)) || self.knows(mark)
    }

    fn uncommitted_mark(&self, chain: &Chain) -> Option<EpochMark> {
        let notarized = chain.entries().rfind(|entry| entry.is_notarized)?;
        notarized.valid.block.compact().mark().filter(|&mark| !self.knows(mark))
    }

    /// A validator that missed the finalization of a change can vote for no block of the new epoch. If
    /// the quorum needs it, no later finalization would come to tell it.
    async fn ask_whether_committed(&self, finalized: &Finalizations) {
        let boundary = self.fetch_boundary(self.newest().number() + 1, None).await;
        if let Some(Ok(known)) = boundary.map(|it| it.finality.decode_finalization(&self.0.spec)) {
            finalized.learn(&known);
        }
    }

    /// The boundaries of `mark` and of the unknown epochs before it, the newest first. Each is the one
    /// that its successor names, since a proof alone could be of a chain that was given up.
    async fn trace(
        &self,
        mark: EpochMark,
        block: &CompactBlock,
        finality: &Finality,
    ) -> Option<Vec<Boundary>> {
        let own = Boundary::new(self.find_change(mark.change).await?, block, finality.clone());
        let mut boundary = own.expect("the change has the mark's hash");
        if !is_short(&boundary) {
            let shorter = self.fetch_boundary(boundary.signed.change.epoch, Some(mark)).await;
            boundary = shorter.unwrap_or(boundary);
        }
        let mut missing = Vec::new();
        loop {
            let (epoch, replaces) = (boundary.signed.change.epoch, boundary.signed.change.replaces);
            missing.push(boundary);
            if replaces.is_none_or(|earlier| self.knows(earlier)) {
                return Some(missing);
            }
            boundary = self.fetch_boundary(epoch.checked_sub(1)?, replaces).await?;
        }
    }

    async fn find_change(&self, hash: Hash) -> Option<SignedChange> {
        if let Some(signed) = self.change(hash) {
            return Some(signed);
        }
        let accept = async |response| match response {
            Response::Change(signed) if signed.hash() == hash => Some(*signed),
            _ => None,
        };
        self.0.peers.fetch(Urgency::Recent, || Request::Change(hash), accept).await
    }

    async fn fetch_boundary(&self, epoch: u32, mark: Option<EpochMark>) -> Option<Boundary> {
        let Shared { host, spec, peers, .. } = &*self.0;
        let accept = async |response| {
            let Response::Boundary(boundary) = response else { return None };
            let is_wanted = boundary.signed.change.epoch == epoch
                && mark.is_none_or(|mark| mark == boundary.mark())
                && is_short(&boundary);
            let spec = spec.clone();
            let verify =
                move || (is_wanted && boundary.verify_record(&spec).is_ok()).then_some(*boundary);
            host.compute(Priority::Intake, verify).await
        };
        peers.fetch(Urgency::Recent, || Request::Boundary(epoch), accept).await
    }

    async fn write_change(self, mark: EpochMark, signed: SignedChange) {
        let Shared { host, files, saved, .. } = &*self.0;
        let files = files.lock().await;
        if !self.has_saved(mark) {
            if let Err(error) = files.save_change(&signed).await {
                stop(host, "save a change", error).await
            }
            saved.update(|saved| saved.insert(mark.change, signed));
        }
    }

    async fn add(&self, boundary: Boundary) {
        let Shared { host, spec, files, saved, saved_epoch, .. } = &*self.0;
        let (epoch, first_height) = (boundary.signed.change.epoch, boundary.first_height);
        self.save_recorded_by(first_height).await;
        let files = files.lock().await;
        if self.knows(boundary.mark()) {
            return;
        }
        if let Err(error) = files.save_boundary(&boundary).await {
            stop(host, "save an epoch", error).await
        }
        let spec = spec.clone();
        if let Err(error) = host.compute(Priority::Vote, move || spec.extend(boundary)).await {
            host.fail(format_args!("{error}. {FOREIGN}"));
            return pending().await;
        }
        saved_epoch.set(epoch);
        tracing::info!(epoch, %first_height, "the chain has recorded a change");
        let settled = saved.update(|saved| {
            Vec::from_iter(saved.extract_if(.., |_, signed| signed.change.epoch <= epoch))
        });
        let this = self.clone();
        host.spawn("remove_changes", async move {
            for (hash, _) in settled {
                // One that stays is passed over at the next start.
                let _ = this.0.files.lock().await.remove_change(hash).await;
            }
        });
    }
}

/// A liar could pad a true proof with descendants, until it was too long to show to anyone.
fn is_short(boundary: &Boundary) -> bool {
    encode(&boundary.finality).len() <= limits::KEPT_PROOF_BYTES_MAX
}
