//! How `pay` and `open` without `--save` notice that the same command was interrupted.
//!
//! Before it sends anything, a run saves its transfer in a *claim*: a file that is named after the
//! payment's terms. It keeps that locked, and removes it once it has reported a certain outcome.
//! So a claim that is found is of a run that did not finish, and one that is locked is of a live run.
//!
//! A claim in the user's folder has a *spare* beside genesis. Only a run that cannot write the user's folder takes
//! that up. To any other it may be another user's, or of a payment that was finished from elsewhere.

use std::{
    collections::HashSet,
    env,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tollway_node::process::durable;
use tollway_protocol::{ChainSpec, Hash, Transfer};

use super::{
    Trust,
    record::{self, Record},
};
use crate::{exit::Exit, output::note};

const FOLDER: &str = "payments/unfinished";

pub struct Claim {
    /// At least one, each with its lock.
    copies: Vec<(PathBuf, File)>,
    spare: Option<PathBuf>,
}

impl Claim {
    /// Returns the record to send, which is `new` unless an earlier run left one with the same terms.
    pub fn take(trust: &Trust, spec: &ChainSpec, new: Record) -> Result<(Self, Record)> {
        let (mut failure, meant) = (anyhow!("there is no folder for it"), meant_folders(trust));
        for folder in &meant {
            if let Err(error) = durable::create_folder(folder) {
                failure = anyhow!(error).context(format!("cannot write {}", folder.display()));
            }
        }
        let (left, mut vacant): (Vec<_>, Vec<_>) =
            paths(trust, spec, &new).into_iter().partition(|path| path.exists());
        vacant.retain(|path| meant.iter().any(|folder| path.starts_with(folder)));
        let spare = spare_path(trust, spec, &new);
        let (mut record, mut copies) = (new, Vec::new());
        for path in left.iter().cloned().chain(vacant) {
            if !left.contains(&path) {
                if !copies.is_empty() {
                    break;
                }
                if let Some(spare) =
                    spare.as_ref().filter(|it| it.parent() == path.parent() && it.exists())
                {
                    fs::rename(spare, &path)
                        .with_context(|| {
                            format!("cannot take up the payment in {}", spare.display())
                        })
                        .context(Exit::Unknown)?;
                }
            }
            match record.clone().create_or_read(&path, spec).and_then(|_| lock(&path, spec)) {
                Ok(Some((lock, claimed))) => {
                    if copies.is_empty() || claimed.signed() == record.signed() {
                        record = claimed;
                        copies.push((path, lock));
                    }
                }
                Ok(None) => {
                    let why = "this run sent nothing: another has just finished the same payment";
                    return Err(anyhow!(why).context(Exit::Unknown));
                }
                Err(error) if path.exists() => {
                    let path = path.display();
                    let advice = format!(
                        "this run sent nothing, since the same payment is unfinished in {path}. To make \
                         another as well, give --save with a new file"
                    );
                    return Err(error.context(advice).context(Exit::Unknown));
                }
                Err(error) if error.is::<Exit>() => return Err(error),
                Err(error) => failure = error,
            }
        }
        if copies.is_empty() {
            return Err(failure.context("a payment needs a place to be noted in, or --save"));
        }
        if let Some(spare) = spare.as_ref().filter(|it| it.parent() != copies[0].0.parent()) {
            // The folder of genesis need not be writable.
            let _ = fs::remove_file(spare);
            let _ = record.clone().create_or_read(spare, spec);
        }
        Ok((Self { copies, spare }, record))
    }

    /// The claim on a payment that was named by its file, unless there is none or its run is live.
    pub fn on(trust: &Trust, spec: &ChainSpec, record: &Record) -> Option<Self> {
        let copy = |path: PathBuf| {
            let (lock, claimed) = lock(&path, spec).ok()??;
            claimed.is_version_of(record).then_some((path, lock))
        };
        let copies = Vec::from_iter(paths(trust, spec, record).into_iter().filter_map(copy));
        let spare = spare_path(trust, spec, record);
        if copies.is_empty() { None } else { Some(Self { copies, spare }) }
    }

    pub fn path(&self) -> &Path {
        &self.copies[0].0
    }

    /// From now on the same command makes a new payment.
    pub fn release(self) -> Result<()> {
        if let Some(spare) = &self.spare {
            // There may be none.
            let _ = fs::remove_file(spare).and_then(|()| durable::sync_name(spare));
        }
        self.copies.iter().rev().try_for_each(|(path, _)| {
            let remove = || -> io::Result<()> {
                // A run that stalled while it saved its claim would find the name free, and pay again.
                durable::remove_drafts(path)?;
                fs::remove_file(path)?;
                durable::sync_name(path)
            };
            remove().with_context(|| format!("cannot remove {}", path.display()))
        })
    }

    /// For when the outcome has been reported, which no failure may now contradict.
    pub fn release_or_warn(self) {
        if let Err(error) = self.release() {
            note(format_args!("warning: {error:#}. Remove it, or the same command pays nothing"));
        }
    }
}

fn lock(path: &Path, spec: &ChainSpec) -> Result<Option<(File, Record)>> {
    let Some(lock) = record::lock(path, Duration::ZERO)? else { return Ok(None) };
    // Until the lock was held, the name could pass to another payment.
    Ok(Some((lock, Record::read_to_send(path, spec)?)))
}

/// A run puts its claim in the first of these that it can write. None depends on the folder in which the command is typed.
fn meant_folders(trust: &Trust) -> Vec<PathBuf> {
    if let Some(dir) = &trust.dir {
        return vec![dir.join(FOLDER)];
    }
    let beside_genesis = trust.genesis.as_ref().map(|genesis| genesis.with_file_name(FOLDER));
    users_folder().into_iter().chain(beside_genesis).collect()
}

fn spare_path(trust: &Trust, spec: &ChainSpec, record: &Record) -> Option<PathBuf> {
    let genesis = trust.genesis.as_ref().filter(|_| trust.dir.is_none())?;
    Some(genesis.with_file_name(FOLDER).join(format!("spare-{}", name(spec, record))))
}

fn users_folder() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    state.map(|state| state.join("tollway/unfinished"))
}

/// Where any run may have put its claim, with each folder once. Version 0.2.0 used the current one too.
fn paths(trust: &Trust, spec: &ChainSpec, record: &Record) -> Vec<PathBuf> {
    let mut seen = HashSet::new();
    let folders = meant_folders(trust).into_iter().chain(users_folder()).chain([FOLDER.into()]);
    folders
        .filter(|folder| fs::canonicalize(folder).is_ok_and(|real| seen.insert(real)))
        .map(|folder| folder.join(name(spec, record)))
        .collect()
}

/// The key counts, so that an attempt with the wrong one does not hold up the corrected command.
fn name(spec: &ChainSpec, record: &Record) -> String {
    let Transfer { from, to, amount, .. } = record.signed().transfer;
    let terms = (spec.id(), from, to.with_key(None), amount, record.signer());
    format!("{}.json", Hash::tagged("tollway/unfinished", &terms))
}

#[cfg(test)]
mod tests {
    use tollway_node::process::durable::{NewFile, Readers};

    use super::*;

    #[test]
    fn a_run_that_stalls_while_it_saves_its_claim_gets_none_once_its_twin_has_finished() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("claim.json");
        let stalled = NewFile::begin(&path, Readers::Owner).unwrap();
        Claim { copies: vec![(path.clone(), File::create(path).unwrap())], spare: None }
            .release()
            .unwrap();

        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0, "a killed run's draft would stay");
        assert!(stalled.finish().is_err(), "it would be sent, and pay a second time");
    }
}
