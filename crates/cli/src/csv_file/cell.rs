//! One value of a row.

use std::str::FromStr;

use anyhow::{Result, anyhow, ensure};

/// How much of a cell a message repeats.
const SHOWN_CHARACTERS_MAX: usize = 80;

/// What a spreadsheet saves in place of a value whose formula has failed.
const SHEET_ERRORS: [&str; 7] =
    ["#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"];

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub(super) column: &'static str,
    pub(super) bytes: &'a [u8],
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
    pub fn number<T: FromStr>(self) -> Result<T> {
        self.parse(if is_number(self.bytes) {
            "smaller"
        } else {
            "a whole number in digits alone, with no sign, separator, decimals or exponent"
        })
    }

    /// An order's id. It is never mended, since it may have been paid under
    /// either spelling, and the other would be paid again.
    pub fn id(self) -> Result<String> {
        let (id, column): (String, _) = (self.parse("text in UTF-8")?, self.column);
        ensure!(!id.is_empty(), "an order's id must not be empty");
        let is_padding =
            |letter: char| letter.is_whitespace() || matches!(letter, '\0' | '\u{feff}');
        ensure!(
            id.trim_matches(is_padding).as_bytes() == self.bytes,
            "`{column}` is {:?}, and with space around it that is another id. Remove the space, \
             unless the id has it wherever else it is paid: then give it to `pay --order`",
            shown(self.bytes)
        );
        ensure!(
            !has_exponent(&id) && !SHEET_ERRORS.contains(&id.as_str()),
            "`{column}` is {id:?}, which a spreadsheet has put in place of the id. Take the \
             ids from their source again, and keep that column as text"
        );
        ensure!(
            !id.starts_with("=\""),
            "`{column}` is {id:?}, a formula that a spreadsheet would save as another id. Write the \
             id itself, unless it has been paid so: then give it to `pay --order`"
        );
        Ok(id)
    }
}

/// Such as 2.02701E+15. Without a point or a plus it may as well be hexadecimal.
fn has_exponent(id: &str) -> bool {
    id.contains(['e', 'E'])
        && id.contains(['.', ',', '+'])
        && id.replace(',', ".").parse::<f64>().is_ok()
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
