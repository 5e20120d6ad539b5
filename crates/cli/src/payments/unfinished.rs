//! The notes in which 0.3.0 and 0.4.0 kept a payment that had no order and no `--save`, until it had an outcome.
//!
//! Their user was told to type the same command again. An order for that command would pay a second time.
//! So the note is named first. An empty file in `finished`, beside the notes' folder, says that one is settled.

use std::{
    env, fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow};
use tollway_datadir::read_json;
use tollway_host::durable::{self, Readers};
use tollway_protocol::{Amount, Hash, Payee};

use super::{options::Options, record::Record};
use crate::{connection::Trust, exit::Exit, output::note};

/// Fails if a note may be of this payment, whichever key signed it. It asks no node.
pub fn ensure_none((to, amount): (Payee, Amount), options: &Options) -> Result<()> {
    let (trust, from) = (&options.connection.trust, options.signer);
    let notes = notes(trust).context(Exit::Unknown)?;
    if notes.is_empty() {
        return Ok(());
    }
    let spec = trust.spec().context(Exit::Unknown)?;
    // A note is named after its terms and key, which still tells if it is damaged or another user's.
    let name = options.offline_key(&spec).map(|key| {
        let terms = (spec.id(), from, to.with_key(None), amount, Some(key.public()));
        format!("{}.json", Hash::tagged("tollway/unfinished", &terms))
    });
    let has_name = |path: &Path| name.as_ref().is_some_and(|name| path.ends_with(name));
    let may_be_this = |path: &&PathBuf| match read_json::<Record>(path) {
        Ok(record) => {
            let is_equal = record.is_for(&spec) && record.has_terms(from, (to, amount));
            (is_equal || has_name(path)) && !marks(trust, &record).any(|mark| mark.exists())
        }
        Err(_) => name.is_none() || has_name(path),
    };
    let Some(path) = notes.iter().find(may_be_this) else { return Ok(()) };
    let damaged = match read_json::<Record>(path) {
        Ok(_) => "",
        Err(_) => {
            ". That file cannot be read now. If nobody can read it, see the statement, and move it away"
        }
    };
    let advice = anyhow!(
        "this run sent nothing, since an earlier version left this payment unfinished, and it may have \
         been paid. Find out with `resolve {}`. After that the same command is a new payment{damaged}",
        path.display()
    );
    Err(advice.context(Exit::Unknown))
}

/// Call it once the outcome of the payment in `file` has been reported, which no failure may then contradict.
pub fn end(file: &Path, trust: &Trust) {
    let Ok(record) = read_json::<Record>(file) else { return };
    trust.keep_owner();
    for path in notes(trust).unwrap_or_default() {
        if !read_json::<Record>(&path).is_ok_and(|noted| noted.is_version_of(&record)) {
            continue;
        }
        let mark = mark(durable::folder_of(&path), &record);
        let left = durable::create_folder(durable::folder_of(&mark))
            .and_then(|()| durable::create(&mark, Readers::Anyone, ""));
        if let (Err(error), false) = (left, mark.exists()) {
            let (mark, path) = (mark.display(), path.display());
            note(format_args!("warning: cannot write {mark} ({error}), so move {path} away"));
        }
    }
}

fn folders(trust: &Trust) -> impl Iterator<Item = PathBuf> {
    places(trust).map(|place| place.join("unfinished"))
}

/// Every folder under which a run of those versions with these options may have left something.
pub fn places(trust: &Trust) -> impl Iterator<Item = PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    let places = [
        trust.dir.as_ref().map(|dir| dir.join("payments")),
        state.map(|state| state.join("tollway")),
        trust.genesis.as_ref().map(|genesis| genesis.with_file_name("payments")),
        Some("payments".into()),
    ];
    places.into_iter().flatten()
}

fn notes(trust: &Trust) -> Result<Vec<PathBuf>> {
    let mut notes = Vec::new();
    for folder in folders(trust) {
        notes.extend(list(&folder)?);
    }
    notes.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    Ok(notes)
}

/// Empty where this user could have left nothing.
pub fn list(folder: &Path) -> Result<Vec<PathBuf>> {
    let listed = fs::read_dir(folder).and_then(|all| all.map(|entry| Ok(entry?.path())).collect());
    match listed {
        Err(error) if is_out_of_reach(&error) => Ok(Vec::new()),
        listed => listed
            .with_context(|| format!("cannot look for earlier payments in {}", folder.display())),
    }
}

pub fn is_out_of_reach(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
    )
}

/// A note may have two copies, and any one mark ends both.
fn marks(trust: &Trust, record: &Record) -> impl Iterator<Item = PathBuf> {
    folders(trust).map(|folder| mark(&folder, record))
}

fn mark(notes: &Path, record: &Record) -> PathBuf {
    notes.with_file_name("finished").join(record.signed().transfer.id.to_string())
}
