//! A stopped node's shares, for a command that has no peers. They can reach higher than its `data`, which
//! may have been emptied or put back.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use commonware_consensus::Viewable;
use tollway_core::{
    history::{
        SEGMENT_HEIGHTS,
        format::{Head, SegmentId, decode_rows},
    },
    sync::Choice,
};
use tollway_host::{
    Host, Priority,
    disk::{Disk, DiskError},
};
use tollway_protocol::{Block, ChainSpec, Finality, Finalization, Hash, Header, Height, decode};
use tollway_store::Store;

use super::{ShareName, share_file::ShareFile};
use crate::limits;

pub struct OfflineShares {
    host: Host,
    spec: Arc<ChainSpec>,
    disk: Arc<dyn Disk>,
    /// Of every seat, since an operator may have copied in other validators'.
    names: BTreeMap<SegmentId, Vec<ShareName>>,
    /// Those whose sealing a crash has cut short.
    unfinished: BTreeSet<SegmentId>,
    /// The operators', once the segments have been compared with it.
    choice: Option<Choice>,
    /// The segment that was read last.
    opened: Option<Arc<Opened>>,
}

/// Those of a segment's shares that open, each with its number.
struct Opened {
    segment: SegmentId,
    files: Vec<(usize, ShareFile)>,
}

/// How far the shares show the chain to have gone.
#[derive(Default)]
pub struct Reach {
    pub committed_height: Height,
    /// The end of the highest segment that is unfinished, or that unknown validators have finalized.
    pub unverified_height: Height,
    /// A file of the highest segment of which none opens.
    pub unusable: Option<ShareName>,
}

impl OfflineShares {
    pub async fn list(
        host: Host,
        spec: Arc<ChainSpec>,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, DiskError> {
        let (mut names, mut unfinished) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let listed = disk.names().await?;
        for name in listed.iter().filter_map(|name| ShareName::parse(name)) {
            if name.number().is_some() {
                names.entry(name.segment).or_default().push(name);
            } else if name.is_unfinished_mark() {
                unfinished.insert(name.segment);
            }
        }
        Ok(Self { host, spec, disk, names, unfinished, choice: None, opened: None })
    }

    /// From that height up, forgets the segments that are not shown to be of the chosen chain. The other
    /// chain's finalizations are as true, so below the chosen block only hashes that lead to it or to the log count.
    ///
    /// Returns a file of the highest segment that it passes over on the choice's word alone: one below the chosen
    /// block that nothing links, or one above it while nothing shows that the chain went on from that block.
    pub async fn keep_chosen(
        &mut self,
        choice: Choice,
        store: &Store,
        from: Height,
    ) -> Option<ShareName> {
        self.choice = Some(choice);
        let top = store.history().map_or(Height::GENESIS, |kept| *kept.end());
        let mut has_gone_on = store.header(top).await.is_some_and(|it| it.0.view >= choice.view());
        let (mut unlinked, mut given_up) = (None, None);
        let mut linked = BTreeSet::from([(choice.height, choice.hash)]);
        for segment in
            Vec::from_iter(self.names.keys().rev().copied().take_while(|it| it.last >= from))
        {
            let end = (segment.last, segment.hash);
            let is_logged = store.header(segment.last).await.is_some_and(|it| it.0.hash() == end.1)
                || store.header(segment.last.next()).await.is_some_and(|it| it.0.parent == end.1);
            let opened = self.open(segment).await;
            let is_chosen = if segment.last <= choice.height {
                linked.contains(&end)
            } else {
                !self.is_abandoned(&opened)
                    || opened.header(choice.height).await.is_some_and(|it| it.hash() == choice.hash)
            };
            let file = self.names[&segment].first().copied();
            if self.is_abandoned(&opened) {
                given_up = given_up.or(file);
            } else if segment.last > choice.height {
                has_gone_on |= self.finalized(&opened, |height| height > choice.height).is_some();
            } else if !is_logged && !is_chosen {
                unlinked = unlinked.or(file);
            }
            if !is_logged && !is_chosen {
                self.names.remove(&segment);
            } else if segment.first <= choice.height
                && let Some(first) = opened.header(segment.first).await
            {
                linked.insert((segment.first.minus(1), first.parent));
            }
        }
        given_up.filter(|_| !has_gone_on).or(unlinked)
    }

    /// Whether the choice gives up the segment's last block, as the view of a finalization shows.
    fn is_abandoned(&self, opened: &Opened) -> bool {
        let Some(choice) = self.choice.filter(|it| it.height < opened.segment.last) else {
            return false;
        };
        opened.finalizations().any(|(height, finalization)| {
            let decoded = self.spec.epoch_at(*height).decode_finalization(finalization);
            *height > choice.height && decoded.is_ok_and(|it| it.view().get() < choice.view())
        })
    }

    /// Goes through the segments from the log's last block up, and forgets those of another chain.
    pub async fn compare_with(&mut self, store: &Store) -> Reach {
        let top = store.history().map_or(Height::GENESIS, |kept| *kept.end());
        let (mut reach, mut foreign_ends) = (Reach::default(), BTreeSet::new());
        let mut other_ends = BTreeSet::new();
        for segment in Vec::from_iter(self.names.keys().copied().filter(|it| it.last >= top)) {
            let (opened, before) = (self.open(segment).await, segment.first.minus(1));
            let follows_foreign = foreign_ends.contains(&before) && !other_ends.contains(&before);
            if follows_foreign || self.contradicts(&opened, store, top).await {
                foreign_ends.insert(segment.last);
                self.names.remove(&segment);
                continue;
            }
            other_ends.insert(segment.last);
            if self.is_abandoned(&opened) {
                continue;
            }
            if opened.files.is_empty() && !self.unfinished.contains(&segment) {
                reach.unusable = self.names[&segment].first().copied();
            } else if self.finalized(&opened, |height| height >= segment.last).is_some() {
                reach.committed_height = segment.last;
            } else {
                reach.unverified_height = segment.last;
            }
        }
        reach
    }

    /// The committed child of `parent`, if there are enough shares to decode it and its proof.
    pub async fn block_after(&mut self, parent: &Header) -> Option<(Arc<Block>, Finality)> {
        let (opened, header) = self.header_after(parent).await?;
        Some((opened.block(&header).await?, self.finality_of(opened, header).await?))
    }

    /// The header with this hash, of whichever chain.
    pub async fn header(&mut self, height: Height, hash: Hash) -> Option<Header> {
        Some(self.open_with(height, hash).await?.1)
    }

    /// With its proof, if the shares have one.
    pub async fn block(&mut self, header: &Header) -> Option<(Arc<Block>, Option<Finality>)> {
        let (opened, header) = self.open_with(header.height, header.hash()).await?;
        Some((opened.block(&header).await?, self.finality_of(opened, header).await))
    }

    async fn open_with(&mut self, height: Height, hash: Hash) -> Option<(Arc<Opened>, Header)> {
        for segment in self.segments_at(height) {
            let opened = self.open(segment).await;
            if let Some(header) = opened.header(height).await.filter(|it| it.hash() == hash) {
                return Some((opened, header));
            }
        }
        None
    }

    fn segments_at(&self, height: Height) -> Vec<SegmentId> {
        let lowest = SegmentId { last: height, first: Height::GENESIS, hash: Hash::ZERO };
        let reaching = self.names.range(lowest..).map(|(segment, _)| *segment);
        let near = reaching.take_while(|it| it.last.above(height) < SEGMENT_HEIGHTS);
        near.filter(|it| it.first <= height).collect()
    }

    async fn finality_of(&mut self, mut opened: Arc<Opened>, header: Header) -> Option<Finality> {
        let mut descendants = Vec::new();
        while descendants.len() <= limits::STORE_DESCENDANTS_MAX {
            let last = descendants.last().unwrap_or(&header);
            for (_, finalization) in opened.finalizations().filter(|it| it.0 == last.height) {
                let (header, finalization) = (header.clone(), finalization.clone());
                let finality =
                    Finality { header, descendants: descendants.clone().into(), finalization };
                if finality.verify(&self.spec).is_ok() {
                    return Some(finality);
                }
            }
            let child;
            (opened, child) = self.header_after(last).await?;
            descendants.push(child);
        }
        None
    }

    /// A file of the highest segment that may follow `last`, the log's last block, and that the choice gives up.
    /// One seat's share cannot be decoded, so only a finalization can show that it is of another chain.
    pub async fn undone_by(
        &mut self,
        choice: Choice,
        last: &Header,
        store: &Store,
    ) -> Option<ShareName> {
        self.compare_with(store).await;
        let later = self.names.keys().rev().take_while(|it| it.last > choice.height);
        for segment in Vec::from_iter(later.copied()) {
            let opened = self.open(segment).await;
            // A backup from before a handover does not know the validators that signed.
            let may_follow = |(_, finalization): &(Height, Finalization)| {
                finalization.claimed_view().is_some_and(|view| choice.leaves_out(last, view))
            };
            if opened.finalizations().filter(|it| it.0 > choice.height).any(may_follow) {
                return self.names[&segment].first().copied();
            }
        }
        None
    }

    /// A node keeps the shares of a chain that it has left. So this is `None` unless every segment at that
    /// height either agrees, or is shown not to follow `parent`.
    async fn header_after(&mut self, parent: &Header) -> Option<(Arc<Opened>, Header)> {
        let height = parent.height.next();
        let mut found: Option<(Arc<Opened>, Header)> = None;
        for segment in self.segments_at(height) {
            let opened = self.open(segment).await;
            let header = opened.header(height).await?;
            let is_abandoned = self.choice.is_some_and(|choice| choice.abandons(&header));
            if (header.height, header.parent) == (height, parent.hash()) && !is_abandoned {
                let hash = header.hash();
                if found.get_or_insert((opened, header)).1.hash() != hash {
                    return None;
                }
            }
        }
        found
    }

    async fn contradicts(&self, opened: &Opened, store: &Store, top: Height) -> bool {
        let SegmentId { last, hash, .. } = opened.segment;
        let known = match last <= top {
            true => Some((last, hash)),
            false => self.finalized(opened, |height| height <= top),
        };
        let Some((height, hash)) = known else { return false };
        store.header(height).await.is_some_and(|(own, _)| own.hash() != hash)
    }

    /// The highest block at such a height of which the files have a true finalization.
    fn finalized(
        &self,
        opened: &Opened,
        is_wanted: impl Fn(Height) -> bool,
    ) -> Option<(Height, Hash)> {
        let mut wanted = Vec::from_iter(opened.finalizations().filter(|it| is_wanted(it.0)));
        wanted.sort_by_key(|(height, _)| *height);
        wanted.into_iter().rev().find_map(|(height, finalization)| {
            Some((*height, self.spec.epoch_at(*height).finalized(finalization).ok()?))
        })
    }

    async fn open(&mut self, segment: SegmentId) -> Arc<Opened> {
        if let Some(opened) = self.opened.clone().filter(|it| it.segment == segment) {
            return opened;
        }
        let mut files = Vec::new();
        for &name in &self.names[&segment] {
            files.extend(self.open_file(name).await);
        }
        self.opened.insert(Arc::new(Opened { segment, files })).clone()
    }

    async fn open_file(&self, name: ShareName) -> Option<(usize, ShareFile)> {
        let ((code, _), number) =
            (name.seat(self.spec.genesis().validators.len())?, name.number()?);
        let file = self.disk.open(name.to_string().as_bytes()).await.ok()?;
        let file = ShareFile::open(&self.host, &self.spec, file, (name.segment, code, number));
        Some((number, file.await.ok()?))
    }
}

impl Opened {
    fn finalizations(&self) -> impl Iterator<Item = &(Height, Finalization)> {
        self.files.iter().flat_map(|(_, file)| &file.trailer.finalizations)
    }

    /// Unchecked.
    async fn header(&self, height: Height) -> Option<Header> {
        for (_, file) in &self.files {
            if let Some(place) = file.manifest().claimed_place(height)
                && let Some(head) = self.read(file, place.head).await
                && let Ok(head) = decode::<Head>(&head)
            {
                return Some(head.compact.header);
            }
        }
        None
    }

    async fn block(&self, header: &Header) -> Option<Arc<Block>> {
        for (_, file) in &self.files {
            if let Some(place) = file.manifest().place_of(header)
                && let Some(mut bytes) = self.read(file, place.head.start..place.batches.end).await
                && let Some(head) =
                    Head::decode(&bytes.split_to(place.head.len()), header, place.batches.len())
                && let Some(block) = head.into_block(&bytes)
            {
                return Some(block);
            }
        }
        None
    }

    /// Decodes these bytes of the segment from the shares that have the same manifest as `model`.
    async fn read(&self, model: &ShareFile, range: Range<usize>) -> Option<Bytes> {
        let (manifest, mut shares) = (model.manifest(), BTreeMap::new());
        let rows = range.start / manifest.row_bytes()..range.end.div_ceil(manifest.row_bytes());
        if range.is_empty() {
            return None;
        }
        for (number, file) in self.files.iter().filter(|(_, file)| file.manifest() == manifest) {
            if shares.len() < manifest.code.needed()
                && let Ok(pieces) = file.read(rows.clone(), Priority::Background).await
            {
                shares.insert(*number, pieces.bytes);
            }
        }
        let start = range.start - rows.start * manifest.row_bytes();
        Some(Bytes::from(decode_rows(manifest.code, &shares)?).slice(start..start + range.len()))
    }
}
