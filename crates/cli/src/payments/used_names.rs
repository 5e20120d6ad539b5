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
//! A run with `--sign-with` has no secret to seal with. It cannot find the marks of a run with a key's file, and its
//! own would confirm a guess, so they are closed to other users. Each run therefore leaves a second mark, of the public
//! key alone. That stops those who cannot look for the first, whatever their terms.

use std::{
    ffi::OsStr,
    fs,
    io::{self, ErrorKind},
    path::{Path, absolute},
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

/// In a user's folder, for the marks that anyone could name.
const CLOSED_FOLDER: &str = "closed";

/// What a mark is named after, besides the file.
#[derive(Clone, Copy)]
enum Sign {
    Open(Hash),
    /// Other users see only `of_key`.
    Closed {
        seal: Hash,
        of_key: Hash,
    },
}

impl Sign {
    /// What a run with a key's file leaves beside its seal.
    fn of_key_file(record: &Record) -> Option<Self> {
        Some(Self::Open(Hash::tagged("tollway/key-file", &record.signer()?)))
    }

    /// What a run with `--sign-with` leaves.
    fn of_command(record: &Record) -> Option<Self> {
        let of_key = Hash::tagged("tollway/sign-with", &record.signer()?);
        Some(Self::Closed { seal: record.public_seal()?, of_key })
    }
}

/// Call it before the payment in `file` is given an outcome, after which its owner may move it.
pub fn mark(trust: &Trust, file: &Path, record: &Record) -> Result<()> {
    let Some(seal) = record.seal().filter(|_| record.certificate.is_none()) else { return Ok(()) };
    let signs = match record.public_seal() == Some(seal) {
        true => [Sign::of_command(record), None],
        false => [Some(Sign::Open(seal)), Sign::of_key_file(record)],
    };
    signs.into_iter().flatten().try_for_each(|sign| mark_with(trust, file, sign))
}

fn mark_with(trust: &Trust, file: &Path, sign: Sign) -> Result<()> {
    let path = absolute(file)?;
    leave(durable::folder_of(file), file.file_name().unwrap_or_default(), sign)?;
    state_folders::keep_owner(trust);
    // Not every one need be writable: a payment with a file of its own needs no other folder.
    let meant = state_folders::meant(trust, STATE_FOLDER);
    if meant.iter().filter(|place| leave(place, path.as_os_str(), sign).is_ok()).count() == 0
        && let Some(place) = state_folders::users(STATE_FOLDER)
    {
        _ = leave(&place, path.as_os_str(), sign);
    }
    Ok(())
}

/// Only the terms and the key of `record` count.
pub fn is_marked(trust: &Trust, file: &Path, record: &Record) -> Result<bool> {
    let Some(seal) = record.seal() else { return Ok(false) };
    let of_key_file = match record.public_seal() == Some(seal) {
        true => Sign::of_key_file(record),
        false => Some(Sign::Open(seal)),
    };
    let has_mark = |sign: Option<Sign>| sign.map_or(Ok(false), |it| has_mark(trust, file, it));
    Ok(has_mark(of_key_file)? || has_mark(Sign::of_command(record))?)
}

fn has_mark(trust: &Trust, file: &Path, sign: Sign) -> Result<bool> {
    let path = absolute(file)?;
    let meant = state_folders::meant(trust, STATE_FOLDER).into_iter();
    let mut places = meant.chain(state_folders::users(STATE_FOLDER));
    Ok(has(durable::folder_of(file), file.file_name().unwrap_or_default(), sign)?
        || places.any(|place| has(&place, path.as_os_str(), sign).unwrap_or(false)))
}

/// `file` is the file's name for the mark beside it, and its full path for the marks elsewhere.
fn name(file: &OsStr, sign: Hash) -> String {
    Hash::tagged("tollway/used", &(sign, file.as_encoded_bytes())).to_string()
}

fn leave(place: &Path, file: &OsStr, sign: Sign) -> Result<()> {
    let folder = place.join(format!("{FOLDER_PREFIX}{}", rustix::process::geteuid().as_raw()));
    make_folder(&folder, FOLDER_MODE)?;
    match sign {
        Sign::Open(sign) => leave_mark(&folder.join(name(file, sign))),
        Sign::Closed { seal, of_key } => {
            let closed = folder.join(CLOSED_FOLDER);
            make_folder(&closed, Mode::RWXU)?;
            leave_mark(&closed.join(name(file, seal)))?;
            leave_mark(&folder.join(name(file, of_key)))
        }
    }
}

fn make_folder(folder: &Path, mode: Mode) -> Result<()> {
    durable::create_folder(folder)
        .and_then(|()| durable::sync_name(folder))
        .with_context(|| format!("cannot write {}", folder.display()))?;
    // Another user may have put a link there, and some file systems have no modes.
    _ = rustix::fs::open(folder, OFlags::DIRECTORY | OFlags::NOFOLLOW, Mode::empty())
        .and_then(|folder| rustix::fs::fchmod(folder, mode));
    Ok(())
}

fn has(place: &Path, file: &OsStr, sign: Sign) -> io::Result<bool> {
    for entry in fs::read_dir(place)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(FOLDER_PREFIX.as_bytes()) {
            continue;
        }
        match is_in(&entry.path(), file, sign).map_err(|error| (error.kind(), error)) {
            Ok(true) => return Ok(true),
            // Or else any user of a shared folder could stop all payments in it.
            Ok(false) | Err((ErrorKind::PermissionDenied | ErrorKind::NotADirectory, _)) => {}
            Err((_, error)) => return Err(error),
        }
    }
    Ok(false)
}

fn is_in(folder: &Path, file: &OsStr, sign: Sign) -> io::Result<bool> {
    match sign {
        Sign::Open(sign) => folder.join(name(file, sign)).try_exists(),
        Sign::Closed { seal, of_key } => {
            match folder.join(CLOSED_FOLDER).join(name(file, seal)).try_exists() {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    is_in(folder, file, Sign::Open(of_key))
                }
                found => found,
            }
        }
    }
}
