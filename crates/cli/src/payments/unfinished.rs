//! How `pay` and `open` without `--save` notice that the same command was interrupted.
//!
//! Before it sends anything, a run saves its transfer in a *claim*: a file that is named after the
//! payment's terms. It keeps that locked, and removes it once it has reported a certain outcome.
//! So a claim that is found is of a run that did not finish, and one that is locked is of a live run.

use std::{
    env,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tollway_node::process::durable;
use tollway_protocol::{ChainSpec, Hash, Transfer};

use super::record::{self, Record};
use crate::{exit::Exit, output::note};

pub struct Claim {
    path: PathBuf,
    _lock: File,
}

impl Claim {
    /// Returns the record to send, which is `new` unless an earlier run left one with the same terms.
    pub fn take(dir: Option<&Path>, spec: &ChainSpec, new: Record) -> Result<(Self, Record)> {
        let folders = folders(dir);
        let usable = folders.iter().find(|folder| durable::create_folder(folder).is_ok());
        let path = usable.unwrap_or(&folders[0]).join(name(spec, &new));
        let claimed = new.create_or_read(&path, spec).and_then(|_| Self::lock(&path, spec));
        match claimed {
            Ok(Some(claimed)) => Ok(claimed),
            Ok(None) => {
                Err(anyhow!("this run sent nothing: another has just finished the same payment")
                    .context(Exit::Unknown))
            }
            Err(error) if path.exists() => {
                let path = path.display();
                let advice = format!(
                    "this run sent nothing, since the same payment is unfinished in {path}. To make \
                     another as well, give --save with a new file"
                );
                Err(error.context(advice).context(Exit::Unknown))
            }
            Err(error) => Err(error),
        }
    }

    /// The claim on a payment that was named by its file, unless there is none or its run is live.
    pub fn on(dir: Option<&Path>, spec: &ChainSpec, record: &Record) -> Option<Self> {
        folders(dir).iter().find_map(|folder| {
            let (claim, claimed) = Self::lock(&folder.join(name(spec, record)), spec).ok()??;
            (claimed.signed() == record.signed()).then_some(claim)
        })
    }

    fn lock(path: &Path, spec: &ChainSpec) -> Result<Option<(Self, Record)>> {
        let Some(lock) = record::lock(path, Duration::ZERO)? else { return Ok(None) };
        // Until the lock was held, the name could pass to another payment.
        let record = Record::read_to_send(path, spec)?;
        Ok(Some((Self { path: path.into(), _lock: lock }, record)))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// From now on the same command makes a new payment.
    pub fn release(self) -> Result<()> {
        let remove = || -> io::Result<()> {
            // A run that stalled while it saved its claim would find the name free, and pay again.
            durable::remove_drafts(&self.path)?;
            fs::remove_file(&self.path)?;
            durable::sync_name(&self.path)
        };
        remove().with_context(|| format!("cannot remove {}", self.path.display()))
    }

    /// For when the outcome has been reported, which no failure may now contradict.
    pub fn release_or_warn(self) {
        if let Err(error) = self.release() {
            note(format_args!("warning: {error:#}. Remove it, or the same command pays nothing"));
        }
    }
}

/// Where claims may be, best first. Without a network's folder that is the user's own, so that the
/// command finds its claim wherever it is typed.
fn folders(dir: Option<&Path>) -> Vec<PathBuf> {
    let beside_payments = dir.unwrap_or(Path::new("")).join("payments/unfinished");
    if dir.is_some() {
        return vec![beside_payments];
    }
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    let own = state.map(|state| state.join("tollway/unfinished"));
    own.into_iter().chain([beside_payments]).collect()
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
        Claim { _lock: File::create(&path).unwrap(), path }.release().unwrap();

        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0, "a killed run's draft would stay");
        assert!(stalled.finish().is_err(), "it would be sent, and pay a second time");
    }
}
