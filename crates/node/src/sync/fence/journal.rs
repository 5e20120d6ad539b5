//! The engine's journal of votes, read before the engine is trusted with it.
//!
//! The engine panics on a journal that it cannot read, and believes any that it can.

use std::{
    collections::BTreeSet,
    future::pending,
    num::{NonZeroU16, NonZeroUsize},
};

use commonware_consensus::{Viewable, types::Participant};
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::{ReadOptions, buffer::paged::CacheRef};
use commonware_storage::journal::{self, segmented::variable};
use tollway_core::{
    sync::{Choice, Kind, Signed, VoteLog},
    term::TermLength,
};
use tollway_host::{
    Host, Runtime, data_files,
    disk::{self, Cache, DiskError, File, is_damage, names, remove, stop},
};
use tollway_protocol::{ChainSpec, EngineFinalization, Hash, ValidatorIndex};

use super::{
    UnusedKey,
    evidence::{Artifact, Evidence, participant},
};
use crate::{
    limits::JOURNAL_BUFFER_BYTES,
    reclocked::Reclocked,
    vote_store::{self, VoteStore},
};

/// Holds a mark while the journal is being set aside. Half a journal could pass for a whole one.
pub(super) const REMOVAL_MARK: &str = "votes-condemned";
const REMOVAL_MARK_NAME: &[u8] = b"mark";

/// Has an empty file for each choice whose block the node lacked at a start, named by the choice's view.
const BEHIND_CHOICE: &str = "behind-choice";

const PAGE_BYTES: NonZeroU16 = NonZeroU16::new(4084).unwrap();
const CACHED_PAGES: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// Where the journals that were set aside are, counting from 1. The node never reads them again.
pub(super) fn set_aside_partition(number: u32) -> String {
    format!("votes-set-aside-{number}")
}

#[derive(Default)]
pub struct Journal {
    /// By view.
    artifacts: Vec<Artifact>,
    pub(super) evidence: Vec<Evidence>,
    pub(super) votes: VoteLog,
    mark: Option<UnusedKey>,
    /// A vote that this validator is known to have sent, and that the journal lacks.
    pub(super) lost_vote: Option<Signed>,
    /// A file could not be read. The journal counts as lost for now, and stays in place.
    is_unreadable: bool,
}

impl Journal {
    /// Where the first committee's engine keeps its journal.
    pub const PARTITION: &str = "votes";

    pub fn partition(spec: &ChainSpec) -> String {
        match spec.sitting().committee() {
            0 => Self::PARTITION.into(),
            committee => format!("{}-{committee}", Self::PARTITION),
        }
    }

    /// The cache that the engine must be given, since its page size is part of the format.
    pub fn page_cache() -> CacheRef {
        CacheRef::new(PAGE_BYTES, CACHED_PAGES)
    }

    /// A damaged journal is set aside, and is then empty. One that cannot be read is empty too, but is left
    /// alone. Another validator's stops the node, and so does a failed write.
    pub async fn inspect(
        mut context: impl Runtime,
        host: &Host,
        spec: &ChainSpec,
        me: Option<ValidatorIndex>,
    ) -> Self {
        let is_half_moved = match names(&context, REMOVAL_MARK).await {
            Ok(marks) => marks.iter().any(|name| name == REMOVAL_MARK_NAME),
            Err(error) => stop(host, "read the vote journal", error).await,
        };
        if is_half_moved && let Err(error) = Self::move_files(&context, host, spec).await {
            return stop(host, "set the vote journal aside", error).await;
        }
        let flaw = match Self::read(&context, spec, me).await {
            Ok(journal) if journal.has_votes_of_another(participant(spec, me)) => {
                host.fail("data/votes is another validator's journal: give each its own data");
                return pending().await;
            }
            Ok(journal) => match journal.flaw(spec, &mut context) {
                Some(flaw) => flaw.to_owned(),
                None => return journal,
            },
            Err(journal::Error::Runtime(DiskError::ReadFailed | DiskError::Io(_))) => {
                return Self { is_unreadable: true, ..Self::default() };
            }
            Err(journal::Error::Runtime(error)) if !is_damage(&error) => {
                return stop(host, "read the vote journal", error).await;
            }
            Err(error) => error.to_string(),
        };
        tracing::warn!(flaw, "the vote journal is damaged: carrying on as if it were lost");
        Self::set_aside(&context, host, spec, None).await;
        Self::default()
    }

    /// The blocks above the highest finalization that this node voted to finalize, or that the
    /// engine may vote to finalize without asking again, in the order of their views. Each comes with the view
    /// of the vote, which is the latest for a block that was repeated.
    pub fn open_votes(&self) -> Vec<(u64, Hash)> {
        let certified = self.certified_views();
        let proposals = self.artifacts.iter().filter_map(|artifact| match artifact {
            Artifact::Finalize(vote) => Some(&vote.proposal),
            Artifact::Notarization(notarization)
                if certified.contains(&notarization.view().get()) =>
            {
                Some(&notarization.proposal)
            }
            _ => None,
        });
        let finalized_view = self.votes.finalized_view();
        let open = proposals.filter(|proposal| proposal.view().get() > finalized_view);
        let mut votes = Vec::from_iter(open.map(|it| (it.view().get(), it.payload.into())));
        votes.sort_unstable();
        let by_block = votes.chunk_by(|(_, one), (_, next)| one == next);
        by_block.filter_map(<[_]>::last).copied().collect()
    }

    pub fn lost_vote(&self) -> Option<Signed> {
        self.lost_vote
    }

    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable
    }

    /// Compares the journal with a vote that was noted outside `data`, and returns the vote if it is
    /// lacking. The fence then goes on as if a peer had shown it.
    pub fn compare_with(&mut self, sent: Option<Signed>) -> Option<Signed> {
        self.lost_vote = sent.filter(|&vote| self.votes.lacks(vote));
        self.lost_vote
    }

    /// The views whose notarized blocks this node or a majority has saved.
    pub(super) fn certified_views(&self) -> BTreeSet<u64> {
        let certified = |artifact: &Artifact| match artifact {
            Artifact::Certification(round, true) => Some(round.view().get()),
            _ => None,
        };
        self.artifacts.iter().filter_map(certified).collect()
    }

    /// Notes that the engine will start from a finalization in `view` or later, so that no vote up to
    /// there counts as lost. An empty journal may have lost later votes too, and stays empty unless its
    /// mark rules that out.
    pub fn close_views_up_to(&mut self, view: u64) {
        if !self.votes.0.is_empty() || self.mark.is_some_and(|mark| mark.above_view <= view) {
            self.votes.0.insert(Signed { view, kind: Kind::Finalize, is_certificate: true });
        }
    }

    /// For a node that starts without the chosen block. It may have gone on from that choice and lost its
    /// disk since. Once it has fetched the block, only this note tells it from one that was there at the choice.
    pub async fn note_behind(choice: Choice, context: &impl Runtime, host: &Host) {
        if let Err(error) = context.open(BEHIND_CHOICE, &choice.view().to_be_bytes()).await {
            stop(host, "write data/behind-choice", error).await
        }
    }

    /// Whether it has [noted](Self::note_behind) that of the choice with this view.
    pub async fn was_behind(view: u64, context: &impl Runtime, host: &Host) -> bool {
        match names(context, BEHIND_CHOICE).await {
            Ok(views) => views.iter().any(|noted| *noted == view.to_be_bytes()),
            Err(error) => stop(host, "read data/behind-choice", error).await,
        }
    }

    /// Whether the validator has not voted since the choice with this view: its disk had the chosen block, and
    /// its last noted vote, in any committee, is from before.
    pub async fn predates(
        view: u64,
        last_vote: Option<Signed>,
        context: &impl Runtime,
        host: &Host,
    ) -> bool {
        last_vote.is_some_and(|vote| vote.view <= view)
            && !Self::was_behind(view, context, host).await
    }

    /// For a validator whose last block is the chosen one. An empty journal counts as an old one does, until a
    /// later vote is shown, but only if it [predates](Self::predates) the choice.
    pub async fn mark_if_lost(
        &mut self,
        mark: UnusedKey,
        last_vote: Option<Signed>,
        context: &impl Runtime,
        host: &Host,
    ) {
        let is_lost = self.votes.0.is_empty() && self.mark.is_none() && !self.is_unreadable;
        if !is_lost || !Self::predates(mark.above_view, last_vote, context, host).await {
            return;
        }
        if let Err(error) = mark.write(context).await {
            stop(host, "write data/not-voted", error).await
        }
        self.mark = Some(mark);
    }

    /// The mark of an unused key is false from the first vote on.
    pub async fn drop_mark_after(first_vote: impl Future, context: impl Runtime, host: Host) {
        first_vote.await;
        if let Err(error) = UnusedKey::remove(&context).await {
            stop(&host, "remove data/not-voted", error).await
        }
    }

    /// Leaves an empty journal, with `mark` or with none.
    pub async fn set_aside(
        context: &impl Runtime,
        host: &Host,
        spec: &ChainSpec,
        mark: Option<UnusedKey>,
    ) {
        let moved = async {
            match mark {
                Some(mark) => mark.write(context).await?,
                None => UnusedKey::remove(context).await?,
            }
            context.open(REMOVAL_MARK, REMOVAL_MARK_NAME).await?;
            Self::move_files(context, host, spec).await
        };
        if let Err(error) = moved.await {
            stop(host, "set the vote journal aside", error).await
        }
    }

    /// The runtime cannot rename a file, so each is copied to a new folder before any is removed. A real
    /// file that cannot be read is renamed without the runtime.
    async fn move_files(
        context: &impl Runtime,
        host: &Host,
        spec: &ChainSpec,
    ) -> Result<(), DiskError> {
        let partition = &Self::partition(spec);
        let mut number = 1;
        while !names(context, &set_aside_partition(number)).await?.is_empty() {
            number += 1;
        }
        for name in names(context, partition).await? {
            let read = async {
                let (file, length) = context.open(partition, &name).await?;
                file.read(0, length as usize, Cache::Keep).await
            };
            let Ok(bytes) = read.await else {
                if let Some(data) = host.data_folder().get() {
                    let aside = set_aside_partition(number);
                    data_files::rename(&data, (partition, &name), (&aside, &name)).await?;
                }
                continue;
            };
            let (copy, _) = context.open(&set_aside_partition(number), &name).await?;
            copy.write_durably(0, bytes).await?;
        }
        remove(context, partition, None).await?;
        remove(context, REMOVAL_MARK, None).await
    }

    /// Those in the files of this partition. Their signatures are not checked.
    pub async fn finalizations(
        context: &impl Runtime,
        partition: &str,
        spec: &ChainSpec,
    ) -> Result<Vec<EngineFinalization>, journal::Error> {
        let artifacts = Self::replay(context, partition, spec).await?;
        let finalization = |artifact| match artifact {
            Artifact::Finalization(finalization) => Some(finalization),
            _ => None,
        };
        Ok(artifacts.into_iter().filter_map(finalization).collect())
    }

    /// How many views a journal has, given the contents of its two files.
    pub fn count_views<'a>(files: impl Iterator<Item = &'a [u8]>) -> usize {
        vote_store::count_views(files)
    }

    async fn replay(
        context: &impl Runtime,
        partition: &str,
        spec: &ChainSpec,
    ) -> Result<Vec<Artifact>, journal::Error> {
        let config = variable::Config {
            partition: partition.into(),
            compression: None,
            codec_config: spec.sitting().vote_verifier().certificate_codec_config(),
            page_cache: Self::page_cache(),
            write_buffer: JOURNAL_BUFFER_BYTES,
        };
        let views = vote_store::read(&*disk::partition(context.child("votes"), partition)).await?;
        let storage = Reclocked::with_votes(context.child("votes"), VoteStore::in_memory(views));
        let log = variable::Journal::<_, Artifact>::init(storage, config).await?;
        let mut replay = log.replay(0, 0, JOURNAL_BUFFER_BYTES, ReadOptions::default()).await?;
        let mut artifacts = Vec::new();
        while let Some(item) = replay.next().await {
            let (section, _, _, artifact) = item?;
            if artifact.view().get() != section {
                return Err(journal::Error::Corruption("a file holds another view".into()));
            }
            artifacts.push(artifact);
        }
        replay.finish()?;
        Ok(artifacts)
    }

    async fn read(
        context: &impl Runtime,
        spec: &ChainSpec,
        me: Option<ValidatorIndex>,
    ) -> Result<Self, journal::Error> {
        let artifacts = Self::replay(context, &Self::partition(spec), spec).await?;
        let evidence: Vec<_> = artifacts.iter().cloned().filter_map(Evidence::new).collect();
        let mut votes = VoteLog(evidence.iter().map(|evidence| evidence.signed).collect());
        let mark = UnusedKey::read(context, spec, me).await?;
        if mark.is_some_and(|mark| mark.above_view == 0) {
            votes.0.insert(Signed::GENESIS);
        }
        Ok(Self { artifacts, evidence, votes, mark, lost_vote: None, is_unreadable: false })
    }

    fn has_votes_of_another(&self, me: Option<Participant>) -> bool {
        let votes = self.evidence.iter().filter(|evidence| !evidence.signed.is_certificate);
        votes.flat_map(Evidence::signers).any(|voter| Some(voter) != me)
    }

    /// What shows that this node's engine did not leave the journal as it is. A bad page is cut off
    /// silently as a torn write, so damage may show only by what is missing.
    fn flaw(&self, spec: &ChainSpec, rng: &mut impl rand::CryptoRng) -> Option<&'static str> {
        if self.evidence.last().is_some_and(|last| !last.is_genuine(spec, rng)) {
            Some("it is another network's")
        } else if self.votes.has_gap(TermLength::NODE) {
            Some("it lacks the certificate behind one of its votes")
        } else {
            None
        }
    }
}
