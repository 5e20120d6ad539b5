//! Fetches what a node lacks or has damaged, and checks it against the backup's index.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, fs,
    io::Write,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::task::spawn_blocking;
use tollway_datadir::backup::{
    Contents, Entry, HeaderFile, Inventory, Loss, Merger, OwnFile, Section, ShareListing, TwoChains,
};
use tollway_host::{
    durable::{self, NewFile, Readers},
    owner,
};
use tollway_protocol::Height;

use super::{
    FILES_AT_ONCE, Node, Options,
    index::{Index, Saved},
    parts::{Fetched, SavedHeaders, examine_unknown, fetch, fetch_epochs},
    salvage::{self, Doubts},
    store::Store,
};
use crate::{
    output::{note, progress},
    setup::node_folder::KEY_FILE,
};

/// A file of blocks that is no longer than this may have been copied before its first record was whole.
const TORN_BYTES_MAX: u64 = 8192;

#[derive(Serialize)]
pub struct Restored {
    files: usize,
    bytes: u64,
    needs_restart: bool,
}

struct Run {
    node: Node,
    store: Store,
    shares: Arc<ShareListing>,
}

/// What became of one file of the backup.
#[derive(Clone, Copy)]
struct Outcome {
    /// Whether it had anything that the node lacks.
    is_fetched: bool,
    /// Whether every part that was needed could be read.
    is_whole: bool,
    /// Whether the headers show that it is of another chain.
    is_foreign: bool,
    /// Whether the node's own file cannot be read, and may have more.
    is_blocked: bool,
}

const NEEDLESS: Outcome =
    Outcome { is_fetched: false, is_whole: true, is_foreign: false, is_blocked: false };

#[derive(Default)]
struct Tally {
    fetched: BTreeSet<PathBuf>,
    bytes: u64,
    damaged: Vec<String>,
    foreign: Vec<String>,
    blocked: Vec<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn restore(options: Options) -> Result<Restored> {
    owner::keep_nodes(&options.dir);
    let (node, store) = (Node::open(&options)?, Store::at(&options)?);
    let text = store.get_index().await?.unwrap_or_default();
    let (mut index, doubts) = salvage::open(&node, &store, &text).await?;
    ensure!(!index.sections.is_empty(), "there is no backup at {}", options.location);
    node.files.ensure_owned_by(node.identity)?;
    node.files.ensure_volumes_are_the_users(&options.dir.join(KEY_FILE))?;
    ensure!(
        node.files.install_unless_running(&node.examiner)?,
        "restart the node first, to take the last restore"
    );
    let run = Run { shares: Arc::new(node.files.share_listing()?), node, store };
    let Node { files, examiner, identity, .. } = &run.node;
    examiner.learn_epochs(files, fetch_epochs(&run.store, &index).await?)?;
    let shortfall = run.shortfall(&mut index, &doubts).await?;
    let own_headers = files.headers(examiner)?;
    let saved_headers = index.section(Section::Headers).remove(HeaderFile::NAME);
    let mut header_bytes_max = u64::MAX;
    // A folder that has blocks was not made afresh, so what it says of its key's votes is true.
    if index.node == *identity && files.names_with_records()?.is_empty() {
        files.note_key_has_run().context("cannot write in the node's `data`")?;
    }
    if (index.node != *identity || doubts.is_owner_unknown) && run.has_other_blocks(&index)? {
        note(
            "note: that is another node's backup, or may be, and this one has blocks, so it takes only shares and headers",
        );
        index.sections.retain(|section, _| *section == Section::Shares);
        // A header above a node's last commit would tell it that its log has lost some.
        header_bytes_max = own_headers.length;
    }

    let (mut tally, mut two_chains) = (Tally::default(), None);
    let abandoned = run.first_abandoned(saved_headers.as_ref(), &own_headers).await?;
    if abandoned.is_some() {
        index.sections.retain(|section, _| *section == Section::Shares);
    } else if let Some(saved) = &saved_headers {
        match run.fetch_headers(saved, &own_headers, header_bytes_max).await {
            Ok(outcome) => tally.add(&run, (Section::Headers, HeaderFile::NAME, saved), outcome),
            Err(error) => {
                two_chains = Some(error.downcast::<TwoChains>()?);
                index.sections.retain(|section, _| *section == Section::Shares);
            }
        }
    }
    let mut headers = vec![own_headers];
    if !tally.fetched.is_empty() {
        headers.push(HeaderFile::open(&files.arriving(Section::Headers), examiner.slots())?);
    }
    let bar = progress("restoring", index.files().count() as u64);
    let fetch = async |file @ (section, name, saved)| {
        let outcome = run.fetch_file(section, name, saved, &headers).await;
        let context = || format!("cannot restore {}/{name}", Section::name(section));
        outcome.with_context(context).map(|outcome| (file, outcome))
    };
    let mut fetches = stream::iter(index.files()).map(fetch).buffer_unordered(FILES_AT_ONCE);
    while let Some((file, outcome)) = fetches.try_next().await? {
        tally.add(&run, file, outcome);
        bar.inc(1);
    }

    let Tally { fetched, bytes, damaged, foreign, blocked } = tally;
    let needs_restart = !files.finish_restore(&fetched, examiner)?;
    let result = Restored { files: fetched.len(), bytes, needs_restart };
    if let Some(height) = abandoned {
        bail!(
            "the backup has block {height}, which the `choice` in node.toml gives up, so the node takes \
             only shares. To get the other chain back, restore into a node without that line. {result}"
        );
    }
    if let Some(two_chains) = two_chains {
        bail!(
            "{two_chains}, so the node takes only shares. If the backup's chain is the right one, \
             stop the node, move its `data` aside and restore again. {result}"
        );
    }
    if let Some(first) = blocked.first() {
        bail!(
            "{} of the node's files cannot be read and may have blocks that the backup lacks, such as \
             data/{first}. They are left as they are. Try again, or move them aside to take the \
             backup's. {result}",
            blocked.len()
        );
    }
    if let Some(first) = damaged.first() {
        bail!(
            "{} file(s) are damaged in the backup, such as {first}, and what is lost of them is left to the node's peers. {result}",
            damaged.len()
        );
    }
    if let Some(first) = foreign.first() {
        bail!(
            "{} file(s) in the backup are of another chain, such as {first}, and are left out. {result}",
            foreign.len()
        );
    }
    if let Some(first) = doubts.unplaced.first() {
        bail!(
            "the backup's index is damaged, and {} part(s) fit no file, such as {first}. Keep the backup. \
             What they held is left to the node's peers. {result}",
            doubts.unplaced.len()
        );
    }
    if let Some(shortfall) = shortfall {
        bail!("the backup's index is damaged, and files seem to be missing: {shortfall}. {result}");
    }
    Ok(result)
}

impl Run {
    /// What the backup lacks, if no index says whether it ever had that. Otherwise it only warns.
    async fn shortfall(&self, index: &mut Index, doubts: &Doubts) -> Result<Option<String>> {
        let Self { node, store, .. } = self;
        if doubts.is_rebuilt {
            examine_unknown(node, store, index).await?;
            for headers in index.section(Section::Headers).values_mut() {
                headers.contents = Some(node.examiner.slots().capacity(headers.bytes));
            }
        }
        let entries = index.files().map(|(_, name, file)| Entry {
            name,
            contents: file.contents.as_ref(),
            is_whole: true,
        });
        let inventory = Inventory::of(entries, &BTreeMap::new());
        let loss = node.loss_in(&inventory);
        if doubts.is_rebuilt {
            let loss = loss.or(inventory.header_beyond_tip().map(Loss::Block));
            let flaw = inventory.flaw(None).map(|flaw| flaw.to_string());
            return Ok(flaw.or(loss.map(|loss| loss.to_string())));
        }
        if let Some(loss) = loss {
            note(format_args!(
                "warning: the node that was backed up was not whole, so this one needs its peers: {loss}"
            ));
        }
        Ok(None)
    }

    /// Blocks that an earlier restore of this backup gave it do not count.
    fn has_other_blocks(&self, index: &Index) -> Result<bool> {
        let own = self.node.files.names_with_records()?;
        Ok(own.iter().any(|name| index.file(Section::Blocks, name).is_none()))
    }

    /// A node that had such a block would refuse to start.
    async fn first_abandoned(
        &self,
        saved: Option<&Saved>,
        own: &HeaderFile,
    ) -> Result<Option<Height>> {
        let (Some(choice), Some(saved)) = (&self.node.config.choice, saved) else {
            return Ok(None);
        };
        let slots = self.node.examiner.slots();
        let wanted = slots.at_choice(choice);
        if wanted.start >= saved.bytes {
            return Ok(None);
        }
        let bytes = SavedHeaders::new(&self.store, Some(saved), own).read(&wanted).await?;
        Ok(slots.first_abandoned(choice, &bytes))
    }

    /// Writes only the windows in which the node lacks something, and the first, which makes it a file of headers.
    async fn fetch_headers(
        &self,
        saved: &Saved,
        own: &HeaderFile,
        bytes_max: u64,
    ) -> Result<Outcome> {
        let (slots, folder) =
            (self.node.examiner.slots(), self.node.files.arriving(Section::Headers));
        let cannot_write = || format!("cannot write in {}", folder.display());
        let arriving = HeaderFile::create(&folder, slots).with_context(cannot_write)?;
        let mut source = SavedHeaders::new(&self.store, Some(saved), own);
        let (mut merger, mut has_gained) = (Merger::new(slots), false);
        for window in slots.windows(saved.bytes.min(bytes_max)) {
            let mut merged = own.read(&window)?;
            let is_gain = merger.fill(window.start, &mut merged, &source.read(&window).await?)?;
            if is_gain || window.start == 0 {
                arriving.write(window.start, &merged).with_context(cannot_write)?;
            }
            has_gained |= is_gain;
        }
        if !source.is_whole || saved.bytes > bytes_max {
            arriving.clear_mark().with_context(cannot_write)?;
        }
        arriving.sync().with_context(cannot_write)?;
        Ok(Outcome { is_fetched: has_gained, is_whole: source.is_whole, ..NEEDLESS })
    }

    async fn fetch_file(
        &self,
        section: Section,
        name: &str,
        saved: &Saved,
        headers: &[HeaderFile],
    ) -> Result<Outcome> {
        let Self { node, store, shares } = self;
        let _room = node.room_for(saved.bytes).await?;
        let (own, arriving) =
            (node.files.folder(section).join(name), node.files.arriving_file(section, name));
        let (shares, share) = (shares.clone(), name.to_owned());
        let is_needless = match section {
            Section::Shares => node.check(move |examiner| shares.has(&share, examiner)).await?,
            // Only a file of blocks may grow.
            _ if !node.examiner.is_of_records(section, name)
                && own.metadata().is_ok_and(|own| own.len() != saved.bytes) =>
            {
                false
            }
            _ => read_copy(own.clone(), saved).await?.is_some(),
        };
        if is_needless {
            return Ok(NEEDLESS);
        }
        let Fetched { bytes, is_whole } = match read_copy(arriving.clone(), saved).await? {
            Some(bytes) => Fetched { bytes, is_whole: true },
            None => fetch(store, saved).await?,
        };
        let is_of_records = node.examiner.is_of_records(section, name);
        let name = name.to_owned();
        let check = node.check(move |examiner| {
            // A share never takes another file's name, and is of use even if some of its parts are lost.
            let is_usable_share = section == Section::Shares && bytes.iter().any(|&byte| byte != 0);
            let is_absent = section == Section::Shares || !own.exists();
            let gain = if is_usable_share || (is_absent && is_whole) {
                bytes
            } else {
                let (own, whole) = (OwnFile::read(&own), if is_whole { bytes.len() } else { 0 });
                if examiner.may_hide_more(section, &name, &own, whole as u64) {
                    return Err(Outcome { is_blocked: true, ..NEEDLESS });
                }
                let mended = examiner.mend(section, &name, &own.bytes, &bytes);
                mended.ok_or(Outcome { is_whole, ..NEEDLESS })?
            };
            let gain = examiner.corrected(section, &name, gain);
            Ok((examiner.examine(section, &name, &gain), gain))
        });
        let (contents, gain) = match check.await? {
            Ok(found) => found,
            Err(outcome) => return Ok(outcome),
        };
        // A file's name is part of its check, and may be what is damaged.
        let was_sound = match &saved.contents {
            Some(earlier) => *earlier != Contents::Unsound,
            None => is_of_records && saved.bytes > TORN_BYTES_MAX,
        };
        let is_unsound = contents == Contents::Unsound;
        let is_whole = is_whole && !(is_unsound && was_sound);
        if is_unsound && is_of_records {
            return Ok(Outcome { is_whole, ..NEEDLESS });
        }
        for headers in headers {
            if headers.rules_out(&contents)? {
                return Ok(Outcome { is_foreign: true, ..NEEDLESS });
            }
        }
        let write = move || {
            durable::create_folder(durable::folder_of(&arriving))?;
            let mut file = NewFile::begin(&arriving, Readers::Anyone)?;
            file.write_all(&gain).and_then(|()| file.replace())
        };
        spawn_blocking(write).await??;
        Ok(Outcome { is_fetched: true, is_whole, ..NEEDLESS })
    }
}

/// The saved file's bytes, if the file at `path` begins with them.
async fn read_copy(path: PathBuf, saved: &Saved) -> Result<Option<Bytes>> {
    let saved = saved.clone();
    let read = move || {
        let file = fs::read(path).ok().filter(|file| saved.is_start_of(file))?;
        Some(Bytes::from(file).slice(..saved.bytes as usize))
    };
    Ok(spawn_blocking(read).await?)
}

impl Tally {
    fn add(
        &mut self,
        run: &Run,
        (section, name, saved): (Section, &str, &Saved),
        outcome: Outcome,
    ) {
        if outcome.is_fetched {
            self.fetched.insert(run.node.files.arriving_file(section, name));
            self.bytes += saved.bytes;
        }
        let name = format!("{}/{name}", section.name());
        if outcome.is_foreign {
            self.foreign.push(name);
        } else if outcome.is_blocked {
            self.blocked.push(name);
        } else if !outcome.is_whole {
            self.damaged.push(name);
        }
    }
}

impl fmt::Display for Restored {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Restored {} files of {}.",
            self.files,
            indicatif::DecimalBytes(self.bytes)
        )?;
        if self.needs_restart {
            formatter.write_str(" The node is running: restart it to have it take them.")?;
        }
        Ok(())
    }
}
