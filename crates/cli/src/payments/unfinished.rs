//! How `pay` and `open` without `--save` notice that the same command was interrupted.
//!
//! Before it sends anything, a run saves its transfer in a *claim*: a file that is named after the
//! payment's terms. It keeps that locked, and removes it once it has reported a certain outcome.
//! So a claim that is found is of a run that did not finish, and one that is locked is of a live run.
//!
//! Without the network's folder a claim has two copies, since the next run may reach only one. A run that finishes
//! another's payment may therefore miss a copy, or find it locked. So it leaves a *mark*, which voids them all.
//!
//! A run has no transfer until it has asked for the fees. So it first takes a *turn*, which shuts out an equal run
//! for as long as it lives, and means nothing once it has ended.

use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tollway_host::durable::{self, Readers};
use tollway_protocol::{ChainSpec, Hash, Transfer};

use super::{
    record::{self, Record},
    state_folders,
};
use crate::{connection::Trust, exit::Exit, output::note};

const CLAIMS: &str = "unfinished";
const MARKS: &str = "finished";
const TURNS: &str = "running";

/// Empty files, each with its lock.
pub struct Turn(Vec<(PathBuf, File)>);

impl Turn {
    /// Only the terms of `record` count. A folder that cannot be written is left to [`Claim::take`].
    pub fn take(trust: &Trust, spec: &ChainSpec, record: &Record) -> Result<Self> {
        state_folders::keep_owner(trust);
        let (mut turn, mut seen) = (Self(Vec::new()), HashSet::new());
        for folder in state_folders::meant(trust, TURNS) {
            let path = folder.join(name(spec, record)).with_extension("lock");
            let made = durable::create_folder(&folder)
                .and_then(|()| File::options().append(true).create(true).open(&path))
                .and_then(|_| fs::canonicalize(&folder));
            if !made.is_ok_and(|real| seen.insert(real)) {
                continue;
            }
            let Ok(Some(lock)) = record::lock(&path, Duration::ZERO) else {
                let claim = existing(trust, spec, record).into_iter().next();
                let place = claim.map(|path| format!(" in {}", path.display())).unwrap_or_default();
                let why = format!(
                    "this run sent nothing, since another run has the same payment unfinished{place}. \
                     To make another as well, give --save with a new file"
                );
                return Err(anyhow!(why).context(Exit::Unknown));
            };
            turn.0.push((path, lock));
        }
        Ok(turn)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.iter().for_each(|(path, _)| _ = fs::remove_file(path));
    }
}

#[derive(Default)]
pub struct Claim {
    /// Each with its lock.
    copies: Vec<(PathBuf, File)>,
    /// Where to say that the payment is finished. Empty if this run began it, and so has every copy.
    marks: Vec<PathBuf>,
}

impl Claim {
    /// Returns the record to send, which is `new` unless an earlier run left one with the same terms.
    pub fn take(trust: &Trust, spec: &ChainSpec, new: Record) -> Result<(Self, Record)> {
        let (new_id, mut claim, mut record) = (new.signed().transfer.id, Self::default(), new);
        let mut occupied = HashSet::new();
        for path in existing(trust, spec, &record) {
            let (lock, claimed) = lock_for_run(&path, spec)?;
            let is_void = marks(trust, &claimed).iter().any(|mark| mark.exists());
            if is_void && remove(&path).is_ok() {
                continue;
            }
            occupied.insert(fs::canonicalize(durable::folder_of(&path))?);
            if !is_void {
                claim.adopt((path, lock), claimed, &mut record);
            }
        }
        let added = claim.add_copies(trust, spec, &mut record, occupied);
        let is_new = record.signed().transfer.id == new_id;
        if let Err(error) = added {
            if is_new {
                // It was never sent, and would hide the claim of a run that came first.
                _ = claim.release();
            }
            return Err(error);
        }
        if !is_new {
            claim.marks = marks(trust, &record);
        }
        Ok((claim, record))
    }

    /// Whether an earlier run has left one with these terms.
    pub fn is_left(trust: &Trust, spec: &ChainSpec, terms: &Record) -> bool {
        !existing(trust, spec, terms).is_empty()
    }

    /// The first copy says which payment the claim is on. One of another payment is left for the next run.
    fn adopt(&mut self, copy: (PathBuf, File), claimed: Record, record: &mut Record) {
        if self.copies.is_empty() {
            *record = claimed;
        } else if !claimed.is_version_of(record) {
            return;
        }
        self.copies.push(copy);
    }

    /// Saves `record` in the folders that are not `occupied`. The current one can stand in for one of two.
    fn add_copies(
        &mut self,
        trust: &Trust,
        spec: &ChainSpec,
        record: &mut Record,
        mut occupied: HashSet<PathBuf>,
    ) -> Result<()> {
        let (meant, stand_in) = (state_folders::meant(trust, CLAIMS), current(CLAIMS));
        let mut failure = anyhow!("there is no folder for it");
        for (place, folder) in meant.iter().chain([&stand_in]).enumerate() {
            if place == meant.len() && !(1..meant.len()).contains(&self.copies.len()) {
                break;
            }
            let path = folder.join(name(spec, record));
            let saved = durable::create_folder(folder)
                .and_then(|()| fs::canonicalize(folder))
                .with_context(|| format!("cannot write {}", folder.display()));
            let saved = match saved.map(|real| occupied.insert(real)) {
                Ok(true) => record.clone().create_or_read(&path, spec),
                Ok(false) => continue,
                Err(error) => Err(error),
            };
            match saved {
                Err(error) if error.is::<Exit>() => return Err(error),
                Err(error) if !path.exists() => failure = error,
                _ => {
                    let (lock, claimed) = lock_for_run(&path, spec)?;
                    self.adopt((path, lock), claimed, record);
                }
            }
        }
        if self.copies.is_empty() {
            return Err(failure.context("a payment needs a place to be noted in, or --save"));
        }
        Ok(())
    }

    /// The claim on a payment that was named by its file, if there is one.
    pub fn on(trust: &Trust, spec: &ChainSpec, record: &Record) -> Option<Self> {
        let mut paths = existing(trust, spec, record);
        paths.retain(|path| Record::read(path, spec).is_ok_and(|it| it.is_version_of(record)));
        if paths.is_empty() {
            return None;
        }
        let copy = |path: PathBuf| {
            let (lock, claimed) = lock(&path, spec).ok()??;
            claimed.is_version_of(record).then_some((path, lock))
        };
        let copies = paths.into_iter().filter_map(copy).collect();
        Some(Self { copies, marks: marks(trust, record) })
    }

    /// For a claim from [`Self::take`].
    pub fn path(&self) -> &Path {
        &self.copies[0].0
    }

    /// From now on the same command makes a new payment.
    pub fn release(self) -> Result<()> {
        // Not every folder need be writable.
        let marked = self.marks.iter().map(|mark| leave_mark(mark)).reduce(Result::or);
        if self.copies.is_empty() {
            return marked.unwrap_or(Ok(()));
        }
        self.copies.iter().rev().try_for_each(|(path, _)| remove(path))
    }

    /// For when the outcome has been reported, which no failure may now contradict.
    pub fn release_or_warn(self) {
        if let Err(error) = self.release() {
            note(format_args!(
                "warning: {error:#}. Remove the payment from `{CLAIMS}`, or the same command pays nothing"
            ));
        }
    }
}

fn lock(path: &Path, spec: &ChainSpec) -> Result<Option<(File, Record)>> {
    let Some(lock) = record::lock(path, Duration::ZERO)? else { return Ok(None) };
    // Until the lock was held, the name could pass to another payment.
    Ok(Some((lock, Record::read_to_send(path, spec)?)))
}

fn lock_for_run(path: &Path, spec: &ChainSpec) -> Result<(File, Record)> {
    let advice = || {
        format!(
            "this run sent nothing, since the same payment is unfinished in {}. To make another as \
             well, give --save with a new file",
            path.display()
        )
    };
    let locked = lock(path, spec).with_context(advice).context(Exit::Unknown)?;
    let why = "this run sent nothing: another has just finished the same payment";
    locked.context(why).context(Exit::Unknown)
}

fn remove(path: &Path) -> Result<()> {
    let remove = || -> io::Result<()> {
        // A run that stalled while it saved its claim would find the name free, and pay again.
        durable::remove_drafts(path)?;
        fs::remove_file(path)?;
        durable::sync_name(path)
    };
    remove().with_context(|| format!("cannot remove {}", path.display()))
}

pub fn leave_mark(path: &Path) -> Result<()> {
    durable::create_folder(durable::folder_of(path))
        .and_then(|()| durable::create(path, Readers::Anyone, ""))
        .or_else(|error| if path.exists() { Ok(()) } else { Err(error) })
        .with_context(|| format!("cannot write {}", path.display()))
}

fn current(name: &str) -> PathBuf {
    Path::new("payments").join(name)
}

/// The folders for claims that exist, each once, in which any run may have put one.
fn folders(trust: &Trust) -> Vec<PathBuf> {
    let mut seen = HashSet::new();
    let meant = state_folders::meant(trust, CLAIMS).into_iter();
    let all = meant.chain(state_folders::users(CLAIMS)).chain([current(CLAIMS)]);
    all.filter(|folder| fs::canonicalize(folder).is_ok_and(|real| seen.insert(real))).collect()
}

/// The claims with the terms of `record`.
fn existing(trust: &Trust, spec: &ChainSpec, record: &Record) -> Vec<PathBuf> {
    let paths = folders(trust).into_iter().map(|folder| folder.join(name(spec, record)));
    paths.filter(|path| path.exists()).collect()
}

/// Any one of these says that this very payment is finished.
fn marks(trust: &Trust, record: &Record) -> Vec<PathBuf> {
    let id = record.signed().transfer.id.to_string();
    folders(trust).iter().map(|claims| claims.with_file_name(MARKS).join(&id)).collect()
}

/// The key counts, so that an attempt with the wrong one does not hold up the corrected command.
fn name(spec: &ChainSpec, record: &Record) -> String {
    let Transfer { from, to, amount, .. } = record.signed().transfer;
    let terms = (spec.id(), from, to.with_key(None), amount, record.signer());
    format!("{}.json", Hash::tagged("tollway/unfinished", &terms))
}

#[cfg(test)]
mod tests {
    use tollway_host::durable::NewFile;

    use super::*;

    #[test]
    fn a_run_that_stalls_while_it_saves_its_claim_gets_none_once_its_twin_has_finished() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("claim.json");
        let stalled = NewFile::begin(&path, Readers::Owner).unwrap();
        Claim { copies: vec![(path.clone(), File::create(path).unwrap())], marks: Vec::new() }
            .release()
            .unwrap();

        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0, "a killed run's draft would stay");
        assert!(stalled.finish().is_err(), "it would be sent, and pay a second time");
    }
}
