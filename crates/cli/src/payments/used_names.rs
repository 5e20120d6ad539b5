//! How `pay --save` knows a payment whose file has been moved away.
//!
//! A run that stalls before it begins wakes to the same arguments and files as a run for the next fare would.
//! Only one of them can be served, and to serve the second pays twice for the first. So a name serves for one
//! payment of given terms, for good. Empty files, the *marks*, say that it has.
//!
//! One mark is beside the file, where every run that shares the file finds it. The others are with the notes of
//! unfinished payments, and stay when the file's whole folder is moved. Each user writes in a folder of its own,
//! and looks in those of all users. A mark is named after the record's seal, so it confirms no guess at the terms.
//!
//! A run with `--sign-with` has no secret to seal with, and cannot find the marks of a run with a key's file. So
//! those leave a second mark, of the public key alone.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use tollway_host::durable;
use tollway_protocol::Hash;

use super::{record::Record, state_folders, unfinished::leave_mark};
use crate::connection::Trust;

/// The user's number follows it.
const FOLDER_PREFIX: &str = ".tollway-used-";

const STATE_FOLDER: &str = "used";

/// Other users may ask for a mark by its name, and may not list them.
const FOLDER_MODE: Mode = Mode::RWXU.union(Mode::XGRP).union(Mode::XOTH);

/// Call it before the payment in `file` is given an outcome, after which its owner may move it.
pub fn mark(trust: &Trust, file: &Path, record: &Record) -> Result<()> {
    let Some(seal) = record.seal().filter(|_| record.certificate.is_none()) else { return Ok(()) };
    let by_file = sign_of_key_file(record).filter(|_| Some(seal) != record.public_seal());
    [seal].into_iter().chain(by_file).try_for_each(|seal| mark_with(trust, file, seal))
}

fn mark_with(trust: &Trust, file: &Path, seal: Hash) -> Result<()> {
    let (by_name, by_path) = names(file, seal)?;
    leave(durable::folder_of(file), &by_name)?;
    state_folders::keep_owner(trust);
    // Not every one need be writable: a payment with a file of its own needs no other folder.
    let meant = state_folders::meant(trust, STATE_FOLDER);
    if meant.iter().filter(|place| leave(place, &by_path).is_ok()).count() == 0
        && let Some(place) = state_folders::users(STATE_FOLDER)
    {
        _ = leave(&place, &by_path);
    }
    Ok(())
}

/// Only the terms and the key of `record` count.
pub fn is_marked(trust: &Trust, file: &Path, record: &Record) -> Result<bool> {
    let Some(seal) = record.seal() else { return Ok(false) };
    let of_other_form = match record.public_seal() {
        Some(public) if public == seal => sign_of_key_file(record),
        public => public,
    };
    let has_mark = |seal| has_mark(trust, file, seal);
    Ok(has_mark(seal)? || of_other_form.map_or(Ok(false), has_mark)?)
}

fn sign_of_key_file(record: &Record) -> Option<Hash> {
    record.signer().map(|signer| Hash::tagged("tollway/key-file", &signer))
}

fn has_mark(trust: &Trust, file: &Path, seal: Hash) -> Result<bool> {
    let (by_name, by_path) = names(file, seal)?;
    let meant = state_folders::meant(trust, STATE_FOLDER).into_iter();
    let mut places = meant.chain(state_folders::users(STATE_FOLDER));
    Ok(has(durable::folder_of(file), &by_name)?
        || places.any(|place| has(&place, &by_path).unwrap_or(false)))
}

/// Those of the mark beside the file, and of the marks elsewhere.
fn names(file: &Path, seal: Hash) -> io::Result<(PathBuf, PathBuf)> {
    let name = |of: &std::ffi::OsStr| {
        Hash::tagged("tollway/used", &(seal, of.as_encoded_bytes())).to_string().into()
    };
    Ok((name(file.file_name().unwrap_or_default()), name(absolute(file)?.as_os_str())))
}

fn leave(place: &Path, name: &Path) -> Result<()> {
    let folder = place.join(format!("{FOLDER_PREFIX}{}", rustix::process::geteuid().as_raw()));
    durable::create_folder(&folder)
        .and_then(|()| durable::sync_name(&folder))
        .with_context(|| format!("cannot write {}", folder.display()))?;
    // Another user may have put a link there, and some file systems have no modes.
    _ = rustix::fs::open(&folder, OFlags::DIRECTORY | OFlags::NOFOLLOW, Mode::empty())
        .and_then(|folder| rustix::fs::fchmod(folder, FOLDER_MODE));
    leave_mark(&folder.join(name))
}

fn has(place: &Path, name: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(place)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(FOLDER_PREFIX.as_bytes()) {
            continue;
        }
        match entry.path().join(name).try_exists().map_err(|error| (error.kind(), error)) {
            Ok(true) => return Ok(true),
            // Or else any user of a shared folder could stop all payments in it.
            Ok(false) | Err((ErrorKind::PermissionDenied | ErrorKind::NotADirectory, _)) => {}
            Err((_, error)) => return Err(error),
        }
    }
    Ok(false)
}
