//! One value of a row.

use std::str::FromStr;

use anyhow::{Result, anyhow, bail, ensure};

use crate::Ids;

/// How much of a cell a message repeats.
const SHOWN_CHARACTERS_MAX: usize = 80;

/// By default a spreadsheet saves a longer number with an exponent, as 1.79954E+12.
pub const DIGITS_WITHOUT_EXPONENT_MAX: usize = 11;

/// The digits that it keeps before that exponent.
const DIGITS_BEFORE_EXPONENT: usize = 6;

/// The digits that it keeps of a number in any format.
const DIGITS_KEPT: usize = 15;

/// An amount with no more digits than this before its last zeros was most likely meant to be round.
const ROUND_AMOUNT_DIGITS_MAX: usize = 3;

pub const LOST_DIGITS: &str = "which a spreadsheet has rounded. No format brings the lost digits back: \
    take them from their source again, and keep that column as text";

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub(super) column: &'a str,
    pub(super) bytes: &'a [u8],
    pub(super) is_money: bool,
}

impl Cell<'_> {
    pub fn is_empty(self) -> bool {
        is_blank(self.bytes)
    }

    /// Spaces around it do not count. `expected` completes "it must be".
    pub fn parse<T: FromStr>(self, expected: &str) -> Result<T> {
        let bytes = self.bytes.trim_ascii();
        let value = str::from_utf8(bytes).ok().and_then(|text| text.parse().ok());
        value.ok_or_else(|| match bytes {
            [] => anyhow!("`{}` is empty, and must be {expected}", self.column),
            bytes => anyhow!("`{}` is {:?}, and must be {expected}", self.column, shown(bytes)),
        })
    }

    /// Nothing but digits will do: 1.000 may be one or a thousand, and 1E+11 has lost its last digits.
    /// They may stand in square brackets, which keep a spreadsheet from rounding them.
    ///
    /// Money is also [`Self::unrounded`], unless it is so round that it was most likely meant.
    pub fn number<T: FromStr>(self) -> Result<T> {
        let digits = self.bytes.trim_ascii();
        // Past the digits that are kept, a sum just short of a round one is saved as the round one.
        let is_round =
            digits.len() <= DIGITS_KEPT && has_only_zeros_after(ROUND_AMOUNT_DIGITS_MAX, digits);
        if self.is_money && !is_round { self.unrounded() } else { self.even_if_rounded() }
    }

    /// For a number that a proof checks, or that is no real money.
    pub fn even_if_rounded<T: FromStr>(self) -> Result<T> {
        let text = str::from_utf8(self.bytes.trim_ascii()).unwrap_or_default();
        let bytes = in_brackets(text).map_or(self.bytes, str::as_bytes);
        Self { bytes, ..self }.parse(if is_number(bytes) {
            "smaller"
        } else if has_exponent(text) {
            bail!("`{}` is {text:?}, {LOST_DIGITS}", self.column)
        } else {
            "a whole number in digits alone, with no sign, separator, decimals or exponent"
        })
    }

    /// A whole number, but not if it has zeros for all the digits that a spreadsheet drops.
    pub fn unrounded<T: FromStr>(self) -> Result<T> {
        let (number, digits) = (self.even_if_rounded()?, self.bytes.trim_ascii());
        let kept = if digits.len() > DIGITS_KEPT { DIGITS_KEPT } else { DIGITS_BEFORE_EXPONENT };
        ensure!(
            digits.len() <= DIGITS_WITHOUT_EXPONENT_MAX || !has_only_zeros_after(kept, digits),
            "`{column}` is {digits}, which a spreadsheet may have rounded. Check the whole column where \
             it was made. If it is exactly so there, write [{digits}]",
            column = self.column,
            digits = shown(digits)
        );
        Ok(number)
    }

    /// The id of an order or a tap.
    pub fn id(self, ids: Ids) -> Result<String> {
        ensure!(!self.is_empty(), "`{}` is empty, and must be an id", self.column);
        match ids.read(&String::from_utf8_lossy(self.bytes)) {
            Ok(id) => Ok(id.into()),
            Err(why) => bail!("`{}` is {:?}, {why}", self.column, shown(self.bytes)),
        }
    }
}

/// Such as 2.02701E+15. Without a point or a plus it may as well be hexadecimal.
pub fn has_exponent(text: &str) -> bool {
    text.contains(['e', 'E'])
        && text.contains(['.', ',', '+'])
        && text.replace(',', ".").parse::<f64>().is_ok()
}

fn has_only_zeros_after(count: usize, digits: &[u8]) -> bool {
    digits.iter().skip(count).all(|&digit| digit == b'0')
}

pub fn in_brackets(text: &str) -> Option<&str> {
    text.strip_prefix('[')?.strip_suffix(']')
}

pub fn is_blank(bytes: &[u8]) -> bool {
    bytes.trim_ascii().is_empty()
}

pub fn is_number(bytes: &[u8]) -> bool {
    !is_blank(bytes) && bytes.trim_ascii().iter().all(u8::is_ascii_digit)
}

pub fn shown(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).chars().take(SHOWN_CHARACTERS_MAX).collect()
}
