//! The forms that an id may have in a file that pays.
//!
//! To the ledger `000123` and `123` are two orders, so a file that a spreadsheet has saved in between would be
//! paid twice. Nothing in the file shows what an id once was. So an id is never mended. It is taken only in a
//! form that a spreadsheet leaves alone, and never writes in place of something else.
//!
//! The second is what prevents a second payment. The first only brings the refusal sooner, and has a known
//! exception: some locales read `Mo1.1.9` as a weekday and a date. What they save for it is refused.

use std::{collections::HashSet, sync::LazyLock};

use anyhow::{Result, anyhow, bail, ensure};
use serde::Deserialize;

use crate::cell::{DIGITS_WITHOUT_EXPONENT_MAX, LOST_DIGITS, has_exponent, in_brackets, shown};

const PUNCTUATION: &str = "-_./";

const UUID_GROUP_LENGTHS: [usize; 5] = [8, 4, 4, 4, 12];

const NOT_FOR_FILES: &str = "and a spreadsheet may replace what is not printable ASCII, or write `?` for \
    it. If that is the id exactly as it was made, give it to `pay --order` or a library. Give new orders \
    ids like fare-1, or UUIDs";

static VALUE_WORDS: LazyLock<HashSet<&str>> = LazyLock::new(|| {
    let lines = include_str!("value_words.txt").lines().filter(|line| !line.starts_with('#'));
    lines.flat_map(str::split_whitespace).collect()
});

/// What the caller declares a file's ids to be. An id names the same order in whichever form it is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ids {
    /// Such as `fare-1` or a UUID.
    #[default]
    Text,
    /// Such as `123`. Only the caller can know that this was never `000123`.
    Integers,
    /// As `Text`, or else between square brackets that are no part of it: `[000123]`.
    Bracketed,
}

impl Ids {
    /// An error completes "it is CELL, ".
    pub(crate) fn read(self, cell: &str) -> Result<&str> {
        if self == Self::Bracketed
            && let Some(id) = in_brackets(cell.trim_ascii())
        {
            ensure!(!id.is_empty(), "but an id must not be empty");
            ensure!(survives_any_encoding(id), "{NOT_FOR_FILES}");
            return Ok(id);
        }
        ensure!(!has_exponent(cell), "{LOST_DIGITS}");
        if self == Self::Integers {
            ensure!(
                is_plain_integer(cell),
                "but `--ids integers` takes only up to {DIGITS_WITHOUT_EXPONENT_MAX} digits with no \
                 leading zero, since a spreadsheet changes other numbers. Write every id in square \
                 brackets, exactly as it was made, and give `--ids bracketed`"
            );
            return Ok(cell);
        }
        let Some(flaw) = flaw(cell) else { return Ok(cell) };
        ensure!(survives_any_encoding(cell), "{NOT_FOR_FILES}");
        if in_brackets(cell).is_some() {
            bail!(
                "which is in brackets. If they are no part of the id, give `--ids bracketed`. If they \
                 are, give that and write a second pair around them"
            );
        }
        Err(anyhow!(
            "{flaw}. Check the id where it was made. If it is exactly so there, write [{}] and give \
             `--ids bracketed`. Give new orders ids like fare-1, or UUIDs. Never rename one \
             that may have been sent, or it can be paid twice",
            shown(cell.as_bytes())
        ))
    }
}

/// Why it is not like `fare-1`, if it is not.
fn flaw(id: &str) -> Option<String> {
    if is_uuid(id) {
        return None;
    }
    if id.contains(' ') {
        return Some("and a space may be padding, or part of a date or of a total's label. Remove any padding or total".into());
    }
    let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || PUNCTUATION.contains(letter);
    if !id.starts_with(|first: char| first.is_ascii_alphanumeric()) || !id.chars().all(is_allowed) {
        return Some(format!(
            "which may be a spreadsheet's formula, error or number: an id begins with a letter or a \
             digit, and has only those and {PUNCTUATION}"
        ));
    }
    // Every language has its own words for true, false and total, and none has a digit.
    if id.len() > 1 && !id.contains(|letter: char| letter.is_ascii_digit()) {
        return Some(
            "which has no digit, so it may be a truth value or a total's label. Remove any total"
                .into(),
        );
    }
    // With no space or colon, a number or a date has one word at most.
    let mut words =
        id.split(|letter: char| !letter.is_ascii_alphabetic()).filter(|it| !it.is_empty());
    match (words.next(), words.next()) {
        (None, _) => {
            Some("which a spreadsheet may change, or make of another number or date".into())
        }
        (Some(word), None) if VALUE_WORDS.contains(word.to_ascii_lowercase().as_str()) => Some(
            format!("and some spreadsheets take {word:?} for part of a number, a price or a date"),
        ),
        _ => None,
    }
}

fn is_uuid(id: &str) -> bool {
    id.split('-').map(str::len).eq(UUID_GROUP_LENGTHS)
        && id.chars().all(|letter| letter == '-' || letter.is_ascii_hexdigit())
}

fn is_plain_integer(id: &str) -> bool {
    id.len() <= DIGITS_WITHOUT_EXPONENT_MAX
        && id.parse::<u64>().is_ok_and(|it| it.to_string() == id)
}

fn survives_any_encoding(id: &str) -> bool {
    id.chars().all(|letter| letter == ' ' || (letter.is_ascii_graphic() && letter != '?'))
}

#[cfg(test)]
mod tests;
