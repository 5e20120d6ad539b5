//! An index of the blocks' changes of key, since a state remembers only three keys of an account.
//!
//! It is derived, and begins again if its files are damaged. New blocks are entered from memory as they
//! commit. Others are read, newest first and from shares if need be, only while some request needs them.

use std::{collections::BTreeSet, sync::Arc, time::SystemTime};

use commonware_macros::select;
use futures::future::join_all;
use rangemap::RangeSet;
use tollway_core::key_history::KeyChange;
use tollway_host::{Priority, Watch};
use tollway_node::Tip;
use tollway_protocol::{AccountId, Block, Code, Hash, Height};

use super::files::{Files, Head};
use crate::{
    History,
    limits::{
        KEY_BLOCKS_READ_AT_ONCE, KEY_BLOCKS_UNSAVED_MAX, KEY_CHANGES_UNSAVED_MAX, KEY_FILL_TIME,
    },
};

pub struct Index {
    history: Arc<History>,
    files: Arc<Files>,
    contents: Watch<Contents>,
    /// When a request last lacked earlier blocks.
    wanted_at: Watch<Option<SystemTime>>,
}

struct Contents {
    saved: Arc<Head>,
    /// These two take in the unsaved blocks.
    covered: RangeSet<u64>,
    newest: (Height, Hash),
    unsaved: Vec<KeyChange>,
    unsaved_blocks: u64,
    /// The last block that could not be read, if it was `pruned`.
    gone: Option<Height>,
}

/// Some accounts' changes, sorted, in all the blocks from `from` up to a height.
pub struct Changes {
    pub from: Height,
    pub changes: Vec<KeyChange>,
    /// What to tell whoever needs earlier ones.
    pub shortfall: Code,
}

impl Contents {
    fn of(saved: Arc<Head>) -> Self {
        let covered = saved.covered.iter().map(|&(start, end)| start..end).collect();
        let newest = saved.newest;
        Self { saved, covered, newest, unsaved: Vec::new(), unsaved_blocks: 0, gone: None }
    }

    /// The lowest height from which every block up to `top` is covered.
    fn reach_from(&self, top: Height) -> Height {
        self.covered.get(&top.0).map_or(top.next(), |run| Height(run.start))
    }
}

impl Index {
    pub fn start(history: Arc<History>) -> Arc<Self> {
        let index = Arc::new(Self {
            files: Files::new(history.node.key_changes.clone()).into(),
            contents: Watch::new(Contents::of(Head::empty(0).into())),
            wanted_at: Watch::default(),
            history,
        });
        index.history.node.host.spawn("key_changes", index.clone().keep());
        index
    }

    pub async fn changes(&self, accounts: BTreeSet<AccountId>, top: Height) -> Changes {
        let (head, from, gone, mut changes) = self.contents.read(|contents| {
            let unsaved = contents.unsaved.iter().filter(|it| accounts.contains(&it.account));
            let unsaved = Vec::from_iter(unsaved.copied());
            (contents.saved.clone(), contents.reach_from(top), contents.gone, unsaved)
        });
        let (files, read_head) = (self.files.clone(), head.clone());
        let read = async move { files.read(&read_head, &accounts).await };
        let nothing = Changes { from: top.next(), changes: Vec::new(), shortfall: Code::NotReady };
        match self.history.reads.finish(&self.history.node.host, read).await {
            Some(Some(saved)) => changes.extend(saved),
            Some(None) => {
                tracing::warn!("the index of changes of key cannot be read: beginning it again");
                self.replace(&head, Head::empty(head.number).into());
                return nothing;
            }
            None => return nothing,
        }
        changes.retain(|change| (from..=top).contains(&change.position.height));
        changes.sort_unstable();
        let shortfall = if gone == Some(from.minus(1)) { Code::Pruned } else { Code::NotReady };
        Changes { from, changes, shortfall }
    }

    /// Has earlier blocks read for a while.
    pub fn want_more(&self) {
        self.wanted_at.set(Some(self.history.node.host.clock()));
    }

    /// Goes on from the head `next`, unless `head` has been replaced meanwhile.
    fn replace(&self, head: &Arc<Head>, next: Arc<Head>) {
        self.contents.update(|contents| {
            if Arc::ptr_eq(&contents.saved, head) {
                *contents = Contents::of(next);
            }
        });
    }

    async fn keep(self: Arc<Self>) {
        let node = &*self.history.node;
        let height_of = |tip: &Option<Arc<Tip>>| tip.as_ref().map(|tip| tip.whole.height);
        node.tip.find(height_of).await;
        self.load().await;
        loop {
            let (top, wanted_at) = (node.tip.find(height_of).await, self.wanted_at.get());
            let mut missing = self.highest_missing(top);
            while let Some(block) = missing.and_then(|height| node.store.cached_block_at(height)) {
                self.enter(block).await;
                missing = self.highest_missing(top);
            }
            self.save_if_due().await;
            let is_wanted = wanted_at.is_some_and(|at| node.host.since(at) < KEY_FILL_TIME);
            match missing {
                Some(highest) if is_wanted => self.fill_down_from(highest).await,
                _ => select! {
                    _ = node.tip.until(|tip| height_of(tip) != Some(top)) => {},
                    _ = self.wanted_at.until(|at| *at != wanted_at) => {},
                },
            }
        }
    }

    async fn load(&self) {
        let Some(head) = self.files.head().await else { return };
        let (height, hash) = head.newest;
        let own = self.history.node.committed_header(height).await;
        let is_own = own.is_some_and(|header| header.hash() == hash);
        let head = if is_own { head } else { Head::empty(head.number) };
        self.contents.set(Contents::of(head.into()));
    }

    fn highest_missing(&self, top: Height) -> Option<Height> {
        let below = self.contents.read(|contents| contents.reach_from(top)).minus(1);
        (below > Height::GENESIS).then_some(below)
    }

    async fn fill_down_from(&self, highest: Height) {
        let is_missing = |height: &u64| self.contents.read(|it| !it.covered.contains(height));
        let heights = (1..=highest.0).rev().take(KEY_BLOCKS_READ_AT_ONCE).filter(is_missing);
        let heights = Vec::from_iter(heights.map(Height));
        let outcomes = join_all(heights.into_iter().map(|height| self.read(height))).await;
        let failure = outcomes.first().and_then(|outcome| outcome.err());
        self.contents.update(|it| it.gone = (failure == Some(Code::Pruned)).then_some(highest));
        if failure.is_some() {
            let node = &self.history.node;
            // No verdict can be given while the newest block is not entered.
            let height_of = |tip: &Option<Arc<Tip>>| tip.as_ref().map(|tip| tip.whole.height);
            let top = node.tip.read(height_of);
            let moved = node.tip.until(|tip| height_of(tip) != top);
            node.host.timeout(node.epoch().rules().block_interval(), moved).await;
        }
    }

    async fn read(&self, height: Height) -> Result<(), Code> {
        let node = &self.history.node;
        if let Some(header) = node.history.lineage.header(height).await {
            if header.transfers == 0 {
                self.note((height, header.hash()), Vec::new());
                return Ok(());
            }
            if let Some(block) = node.store.read_once(&header).await {
                self.enter(block).await;
                return Ok(());
            }
        }
        self.enter(self.history.block(height).await.map_err(|missing| missing.code)?).await;
        Ok(())
    }

    async fn enter(&self, block: Arc<Block>) {
        let name = (block.height(), block.hash());
        let scan = move || KeyChange::all_in(&block);
        self.note(name, self.history.node.host.compute(Priority::Background, scan).await);
    }

    fn note(&self, block @ (height, _): (Height, Hash), changes: Vec<KeyChange>) {
        self.contents.update(|contents| {
            contents.covered.insert(height.0..height.next().0);
            contents.newest = contents.newest.max(block);
            contents.unsaved.extend(changes);
            contents.unsaved_blocks += 1;
        });
    }

    /// What cannot be saved is dropped, and read again if it is needed.
    async fn save_if_due(&self) {
        let due = self.contents.read(|contents| {
            let is_due = contents.unsaved_blocks >= KEY_BLOCKS_UNSAVED_MAX
                || contents.unsaved.len() >= KEY_CHANGES_UNSAVED_MAX;
            is_due.then(|| {
                let mut next = Head::clone(&contents.saved);
                next.covered = contents.covered.iter().map(|run| (run.start, run.end)).collect();
                next.newest = contents.newest;
                (contents.saved.clone(), next, contents.unsaved.clone())
            })
        });
        let Some((head, next, changes)) = due else { return };
        match self.files.save(next, &changes).await {
            Ok(saved) => self.replace(&head, saved.into()),
            Err(error) => {
                tracing::warn!(%error, "could not save the index of changes of key");
                self.replace(&head, head.clone());
            }
        }
    }
}
