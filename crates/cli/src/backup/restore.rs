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
    Contents, Entry, HeaderFile, Inventory, Merger, OwnFile, Section, ShareListing, TwoChains,
};
use tollway_host::durable::{self, NewFile, Readers};
use tollway_protocol::Height;

use super::{
    FILES_AT_ONCE, Node, Options,
    index::{Index, Saved},
    parts::{Fetched, SavedHeaders, fetch, fetch_epochs},
    store::Store,
};
use crate::output::{note, progress};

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
    let (node, store) = (Node::open(&options)?, Store::at(&options)?);
    let index = store.get_index().await?.map(|it| Index::parse(&it, node.examiner.spec.id()));
    let index = index.transpose()?.filter(|index| !index.sections.is_empty());
    let mut index = index.with_context(|| format!("there is no backup at {}", options.location))?;
    // Keys that may only read objects cannot list them.
    if !index.is_verified()
        && let Ok(listed) = store.parts().await
    {
        index.mend_hashes(&listed);
    }
    node.files.ensure_owned_by(node.identity)?;
    ensure!(
        node.files.install_unless_running(&node.examiner)?,
        "restart the node first, to take the last restore"
    );
    let run = Run { shares: Arc::new(node.files.share_listing()?), node, store };
    let Node { files, examiner, identity, .. } = &run.node;
    examiner.learn_epochs(files, fetch_epochs(&run.store, &index).await?)?;
    let entries = index.files().map(|(_, name, file)| Entry {
        name,
        contents: file.contents.as_ref(),
        is_whole: true,
    });
    if let Some(loss) = run.node.loss_in(&Inventory::of(entries, &BTreeMap::new())) {
        note(format_args!(
            "warning: the node that was backed up was not whole, so this one needs its peers: {loss}"
        ));
    }
    let own_headers = files.headers(examiner)?;
    let saved_headers = index.section(Section::Headers).remove(HeaderFile::NAME);
    let mut header_bytes_max = u64::MAX;
    if index.node == *identity {
        files.note_key_has_run().context("cannot write in the node's `data`")?;
    } else if run.has_other_blocks(&index)? {
        note(
            "note: that is another node's backup and this one has blocks, so it takes only shares and headers",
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
        if index.fails_checksum {
            note("warning: the backup's index is damaged, so it may name a sound file wrongly");
        }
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
    ensure!(
        !index.fails_checksum,
        "the backup's index is damaged, so files may be missing. They are left to the node's peers. {result}"
    );
    Ok(result)
}

impl Run {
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
        let [own, arriving] =
            [node.files.folder(section), node.files.arriving(section)].map(|it| it.join(name));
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
        // Otherwise the index has a checksum, and says whether the file was sound.
        let (name, may_be_misnamed) = (name.to_owned(), saved.contents.is_none());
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
            let contents = examiner.examine(section, &name, &gain);
            if may_be_misnamed && examiner.is_misnamed(section, &name, &gain, &contents) {
                return Err(Outcome { is_whole: false, ..NEEDLESS });
            }
            Ok((contents, gain))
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
            self.fetched.insert(run.node.files.arriving(section).join(name));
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
