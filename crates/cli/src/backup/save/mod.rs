//! Brings a backup up to date. It only gains: a file leaves it once the node has given that up, and never
//! because the node has lost it.

mod copy;

use std::{collections::BTreeSet, fmt, fs, time::Duration};

use anyhow::{Error, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tollway_daemon::notes;
use tollway_datadir::{
    backup::{BlockId, Contents, Entry, HeaderFile, Inventory, Loss, Section, TwoChains},
    reach::Point,
};
use tollway_host::owner;
use tollway_protocol::Height;

use self::copy::Copier;
use super::{
    FILES_AT_ONCE, Node, Options,
    index::{Index, Saved},
    parts::{Parts, Trust, examine_unknown, place_shares},
    salvage,
    store::Store,
};
use crate::output::{note, progress};

/// A running node may prune what links one section to the next. Each further pass copies only what has
/// changed, and so is quicker.
const PASSES_MAX: usize = 6;
const PASS_PAUSE: Duration = Duration::from_secs(1);

const OTHER_CHAIN: &str =
    "the backup is left as it is. After a choice of chains, back up to a new place";

const NOT_KEPT: &str =
    "the store does not keep what is written to it. The backup is left as it was";

#[derive(Args)]
pub struct SaveOptions {
    #[command(flatten)]
    common: Options,
    /// Trust the backup's parts by their lengths. It saves reading them all, and misses damage within one.
    #[arg(long)]
    no_read_back: bool,
}

#[derive(Serialize)]
pub struct BackedUp {
    location: String,
    files: usize,
    bytes: u64,
    sent_bytes: u64,
}

struct Run {
    node: Node,
    parts: Parts,
    index: Index,
    /// The index as the store has it.
    stored_index: Bytes,
}

pub fn save(options: SaveOptions) -> Result<BackedUp> {
    let dir = options.common.dir.clone();
    // The run's own error says more than this one would.
    back_up(options).inspect_err(|_| drop(notes::note_failed_backup(&dir)))
}

#[tokio::main(flavor = "current_thread")]
async fn back_up(SaveOptions { common: options, no_read_back }: SaveOptions) -> Result<BackedUp> {
    let (node, store) = (Node::open(&options)?, Store::at(&options)?);
    store.ensure_outside(&options.dir)?;
    ensure!(
        !node.files.is_empty(&node.examiner)?,
        "the node has no blocks. Mount its `data`, or let it run first. If it was wiped, it is behind its \
         backup, which is left as it is"
    );
    let _lock = store.lock(&options.dir)?;
    let trust = if no_read_back { Trust::ByLength } else { Trust::ReadBack };
    let mut run = Run::begin(node, store, trust).await?;
    // Before any file is copied, since a running node goes on.
    let claims = run.node.files.claims(&run.node.examiner);
    let earlier_tip = run.ensure_node_extends_backup()?.map(|tip| tip.height);
    run.ensure_node_knows_last_slice(&claims)?;

    let (mut flaw, mut loss, mut unread) = (None, None, Vec::new());
    let mut inventory = Inventory::default();
    for pass in 0..PASSES_MAX {
        if pass > 1 {
            tokio::time::sleep(PASS_PAUSE).await;
        }
        run.node.examiner.learn_epochs(&run.node.files, Vec::new())?;
        unread = run.copy().await?;
        run.ensure_one_chain()?;
        inventory = run.inventory().await?;
        (flaw, loss) = (inventory.flaw(earlier_tip), run.loss_in(&inventory, &claims)?);
        // A file that seems damaged at first may only have been half written.
        if flaw.is_none() && (loss.is_none() || pass > 1) {
            break;
        }
    }
    owner::keep_nodes(&options.dir);
    unread.iter().for_each(|error| note(format_args!("warning: {error:#}")));
    if (flaw.is_some() || loss.is_some())
        && let Err(error) = run.mark_damage(&inventory)
    {
        note(format_args!("warning: the node cannot be told what is damaged: {error:#}"));
    }
    match &flaw {
        None => run.forget_spent(&inventory)?,
        Some(flaw) if earlier_tip.is_some() => bail!(
            "the backup is left as it is, since a copy of the node would not restore: {flaw}. Let \
             the node catch up, or back it up to a new place"
        ),
        // It may be all that is left of the node, and it takes no other backup's place.
        Some(_) => {}
    }
    run.commit().await?;

    let files = || run.index.files().map(|(_, _, file)| file);
    let result = BackedUp {
        location: options.location,
        files: files().count(),
        bytes: files().map(|file| file.bytes).sum(),
        sent_bytes: run.parts.sent_bytes.get(),
    };
    let damaged = Vec::from_iter(run.index.files().filter(|(_, _, file)| !run.parts.hold(file)));
    if let Some((section, name, _)) = damaged.first() {
        bail!(
            "{} file(s) are damaged in the backup, such as {}/{name}, and the node has no sound copy. \
             The rest is up to date. Back up to a new place, and keep this one until the node has \
             no gaps. {result}",
            damaged.len(),
            section.name()
        );
    }
    if let Some(flaw) = flaw {
        bail!(
            "the backup has all that the node has, but would need peers to restore: {flaw}. {result}"
        );
    }
    ensure!(
        unread.is_empty(),
        "{} of the node's files cannot be read. The rest is up to date. {result}",
        unread.len()
    );
    if let Some(loss) = loss {
        bail!(
            "the backup has all that is sound in the node, but would need peers to restore: {loss}. \
             Restart the node, which then fetches that, and back up again once it has no gaps. {result}"
        );
    }
    if let Err(error) = notes::write_last_backup(&options.dir) {
        note(format_args!(
            "warning: the backup is good, but that cannot be noted in `data`: {error}"
        ));
    }
    Ok(result)
}

impl Run {
    async fn begin(node: Node, store: Store, trust: Trust) -> Result<Self> {
        let (network, found) = (node.examiner.spec.id(), store.get_index().await?);
        let parts = Parts::list(store, trust).await?;
        let stored_index = match found {
            Some(found) => found,
            None => {
                // An index is written before any part, so this answer is wrong or the index is lost.
                ensure!(
                    parts.is_empty(),
                    "that place has the parts of a backup, and its index cannot be found. Try again, \
                     or back up to a new place"
                );
                // So that no other node takes the place meanwhile.
                let key_id = parts.store.encryption.key_id();
                let claim = Index::empty(network, node.identity, key_id).next_version()?;
                parts.store.replace_index(None, &claim).await?;
                claim
            }
        };
        let (index, doubts) = salvage::open(&node, &parts.store, &stored_index).await?;
        // A new index would let those parts be deleted.
        ensure!(
            doubts.unplaced.is_empty() && !doubts.is_owner_unknown,
            "the backup's index is too damaged to bring up to date, and the backup is left as it is. \
             Keep it for `tollway restore`, and back up to a new place"
        );
        ensure!(
            index.node == node.identity,
            "that is the backup of node {}: give each its own",
            index.node
        );
        let mut run = Self { node, parts, index, stored_index };
        run.read_back(doubts.unread).await?;
        Ok(run)
    }

    /// Checks every part, and examines the files of which the index does not say what they hold.
    async fn read_back(&mut self, mut unread: Vec<(Section, String)>) -> Result<()> {
        let Self { node, parts, index, .. } = self;
        let all = BTreeSet::from_iter(index.files().flat_map(|(_, _, file)| file.each_part()));
        let bar = progress("checking", all.len() as u64);
        let mut checks =
            stream::iter(all).map(|part| parts.check(part)).buffer_unordered(FILES_AT_ONCE);
        while checks.try_next().await?.is_some() {
            bar.inc(1);
        }
        unread.extend(examine_unknown(node, &parts.store, index).await?);
        for (section, name) in unread {
            ensure!(
                !index.file(section, &name).is_some_and(|file| parts.hold(file)),
                "cannot read {}/{name} in the backup. Try again, with every part read back",
                section.name()
            );
        }
        Ok(())
    }

    /// Returns the backup's last block, which the node must know as its own.
    fn ensure_node_extends_backup(&mut self) -> Result<Option<BlockId>> {
        self.ensure_one_chain()?;
        let blocks = self.index.files().filter(|(section, ..)| *section == Section::Blocks);
        let tips = blocks
            .filter_map(|(_, name, file)| Some((file.contents.as_ref()?.last_block()?, name)));
        let Some((tip, name)) = tips.max() else { return Ok(None) };
        let Node { files, examiner, .. } = &self.node;
        // A commit reaches the log before the headers.
        let is_in_log = || {
            let own = fs::read(files.folder(Section::Blocks).join(name)).unwrap_or_default();
            examiner.examine(Section::Blocks, name, &own).last_block() >= Some(tip)
        };
        ensure!(
            files.headers(examiner)?.has(tip)? == Some(true) || is_in_log(),
            "the node is behind its backup, which is left as it is: it lacks the header of block {}. \
             Restore it, or let it catch up. After a choice of chains, back up to a new place",
            tip.height
        );
        Ok(Some(tip))
    }

    fn ensure_node_knows_last_slice(&self, claims: &[Point]) -> Result<()> {
        let slices =
            self.index.files().filter_map(|(_, _, file)| file.contents.as_ref()?.last_slice());
        let Some(slice) = slices.max() else { return Ok(()) };
        let Node { files, examiner, .. } = &self.node;
        if claims.iter().any(|claim| *claim >= slice)
            || files.headers(examiner)?.reaches(slice.height)
        {
            return Ok(());
        }
        for name in files.names_with_records()?.iter().rev() {
            let own = fs::read(files.folder(Section::Blocks).join(name)).unwrap_or_default();
            let own = examiner.examine(Section::Blocks, name, &own);
            let last_block = own.last_block().map(|block| Point::whole(block.height));
            if own.last_slice().max(last_block) >= Some(slice) {
                return Ok(());
            }
            // Slices follow the last whole block.
            if last_block.is_some() {
                break;
            }
        }
        bail!(
            "the node is behind its backup, which is left as it is: it lacks a certified slice of block {}. \
             Restore it, or let it catch up. After a choice of chains, back up to a new place",
            slice.height
        )
    }

    /// The index takes the node's files only once the store is seen to hold all that was sent. Returns an error for
    /// each of those files that could not be read.
    async fn copy(&mut self) -> Result<Vec<Error>> {
        for _ in 0..PASSES_MAX {
            let mut index = self.index.clone();
            let unread =
                Copier { node: &self.node, parts: &self.parts }.copy_all(&mut index).await?;
            if self.parts.confirm_sent().await? {
                self.index = index;
                return Ok(unread);
            }
            note("warning: a part that was just written cannot be read back, so it is sent again");
        }
        bail!(NOT_KEPT)
    }

    /// A node keeps the snapshots of a chain that it has left. They are of no use to a backup.
    fn ensure_one_chain(&mut self) -> Result<()> {
        let (headers, mut foreign) = (self.node.files.headers(&self.node.examiner)?, Vec::new());
        for (section, name, file) in self.index.files() {
            let Some(block) = file.contents.as_ref().and_then(Contents::last_block) else {
                continue;
            };
            match headers.has(block)? {
                Some(false) if section == Section::Snapshots => foreign.push(name.to_owned()),
                Some(false) => bail!("{}, so {OTHER_CHAIN}", TwoChains(block.height)),
                _ => {}
            }
        }
        self.index.section(Section::Snapshots).retain(|name, _| !foreign.contains(name));
        Ok(())
    }

    async fn inventory(&self) -> Result<Inventory> {
        let Self { node, parts, index, .. } = self;
        let headers = index.file(Section::Headers, HeaderFile::NAME);
        let is_on_chain = place_shares(node, &parts.store, index, headers).await?;
        let entries = index.files().map(|(_, name, file)| entry(parts, name, file));
        Ok(Inventory::of(entries, &is_on_chain))
    }

    /// Only the node's headers and its other `claims` show that its newest blocks are lost.
    fn loss_in(&self, inventory: &Inventory, claims: &[Point]) -> Result<Option<Loss>> {
        if let Some(loss) = self.node.loss_in(inventory) {
            return Ok(Some(loss));
        }
        let Some(next) = inventory.header_beyond_tip() else {
            let has_no_block = inventory.reach(claims).proved == Point::whole(Height::GENESIS);
            return Ok(inventory
                .lost_end(claims)
                .or(has_no_block.then_some(Loss::Block(Height(1)))));
        };
        let is_foreign = self.node.files.headers(&self.node.examiner)?.breaks_at(next)?;
        Ok(if is_foreign { None } else { Some(Loss::Block(next)) })
    }

    /// A node finds damage only by reading, and may never read an old block.
    fn mark_damage(&self, inventory: &Inventory) -> Result<()> {
        let files =
            self.index.files().filter_map(|(_, name, file)| Some((name, file.contents.as_ref()?)));
        self.node.files.mark_damage(files, inventory)
    }

    fn forget_spent(&mut self, inventory: &Inventory) -> Result<()> {
        let Self { node, parts, index, .. } = self;
        for section in Section::ALL {
            let present = node.files.names(section)?;
            let files = index.section(section);
            let entries = Vec::from_iter(files.iter().map(|(name, file)| entry(parts, name, file)));
            let spent = inventory.spent(section, &entries, &node.release(&present));
            files.retain(|name, _| !spent.contains(name));
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        let (store, mut used) = (&self.parts.store, BTreeSet::new());
        for list in self.index.files().filter_map(|(_, _, file)| file.list()) {
            used.extend(self.parts.send(list).await?);
        }
        ensure!(self.parts.confirm_sent().await?, NOT_KEPT);
        let listed = store.parts().await?;
        for (_, _, file) in self.index.files() {
            ensure!(
                !self.parts.hold(file) || file.parts.iter().all(|hash| listed.contains_key(hash)),
                "parts have left the backup during this run, as when another run overtakes it. Try again"
            );
            used.extend(&file.parts);
        }
        store.replace_index(Some(&self.stored_index), &self.index.next_version()?).await?;
        if let Err(error) = self.parts.remove_all_but(&used).await {
            note(format_args!(
                "warning: the backup is written, but its unused parts remain: {error:#}"
            ));
        }
        Ok(())
    }
}

fn entry<'a>(parts: &Parts, name: &'a str, file: &'a Saved) -> Entry<'a> {
    Entry { name, contents: file.contents.as_ref(), is_whole: parts.hold(file) }
}

impl fmt::Display for BackedUp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [bytes, sent] = [self.bytes, self.sent_bytes].map(indicatif::DecimalBytes);
        let Self { location, files, .. } = self;
        write!(
            formatter,
            "The backup has {files} files of {bytes}, at {location}. This run sent {sent}."
        )
    }
}
