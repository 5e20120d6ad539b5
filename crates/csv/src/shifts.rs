//! Values that may have slipped into the next column, in rows of a length that does not show it.
//!
//! A row may leave out the columns after the last that is read. Under `amount,to,note`, the row
//! `1,020,2` can therefore be 1 to account 20, or 1020 to account 2. Only the first of those columns,
//! the *spare* one, can tell.

use anyhow::{Error, Result, anyhow, bail};

use super::{
    Content, KEY_DIGITS, Place,
    cell::{is_blank, is_number, shown},
    rows::Rows,
};

pub struct Shifts<'a> {
    money: Place<'a>,
    after_money: Vec<Place<'a>>,
    spare: usize,
    first_line_without: Option<u64>,
    first_line_with_number: Option<u64>,
    /// With its line.
    first_decimals: Option<(u64, Error)>,
}

impl<'a> Shifts<'a> {
    /// `None` if there is no spare column. A shift then makes a row too long or too short.
    pub fn new(read: &[Place<'a>], named_columns: usize) -> Option<Self> {
        let money = *read.iter().find(|place| place.content == Content::Money)?;
        let spare = read.iter().map(|place| place.index).max()? + 1;
        (spare < named_columns).then(|| Self {
            money,
            after_money: read.iter().filter(|place| place.index > money.index).copied().collect(),
            spare,
            first_line_without: None,
            first_line_with_number: None,
            first_decimals: None,
        })
    }

    pub fn check_row(&mut self, row: &Rows<impl std::io::Read>) -> Result<()> {
        let Some(spare) = row.cells.get(self.spare) else {
            self.first_line_without.get_or_insert(row.line);
            return Ok(());
        };
        if is_blank(spare) {
            return Ok(());
        }
        if is_number(spare) {
            self.first_line_with_number.get_or_insert(row.line);
        }
        let (start, end) = (&row.cells[self.money.index], &row.cells[self.money.index + 1]);
        let (start, end) = (start.trim_ascii(), without_currency(end.trim_ascii()));
        let could_take_next = |&Place { index, content, .. }: &Place| {
            let next = row.cells[index + 1].trim_ascii();
            let is_account = is_number(next) || next.len() == KEY_DIGITS;
            content == Content::Text || (is_number(&row.cells[index]) && is_account)
        };
        if !is_number(start) || !self.after_money.iter().all(could_take_next) {
            return Ok(());
        }
        // Not with another separator, nor with a quote or a space between them.
        let are_joined = || row.has(&[start, end].join(&b','));
        if is_thousands(start, end) && are_joined() {
            return Err(self.doubt(start, end));
        }
        if self.first_decimals.is_none() && end.len() <= 2 && is_number(end) && are_joined() {
            let doubt = self.doubt(start, end);
            self.first_decimals = Some((row.line, doubt.context(format!("line {}", row.line))));
        }
        Ok(())
    }

    pub fn doubt_of_line(self, line: u64) -> Option<Error> {
        self.first_decimals.filter(|&(first, _)| first == line).map(|(_, doubt)| doubt)
    }

    /// What takes every row to judge.
    pub fn check_file(self) -> Result<()> {
        if let Some((_, doubt)) = self.first_decimals {
            return Err(doubt);
        }
        if let (Some(short), Some(long)) = (self.first_line_without, self.first_line_with_number) {
            bail!(
                "line {short} has no column {}, and line {long} has a number there, so one of them \
                 may have its values in the wrong columns. Write numbers without separators, and \
                 give every row all the columns",
                self.spare + 1
            );
        }
        Ok(())
    }

    fn doubt(&self, start: &[u8], end: &[u8]) -> Error {
        let (column, start, end) = (self.money.name, shown(start), shown(end));
        let next = self.money.index + 2;
        anyhow!(
            "`{column}` may be {start} or {start},{end}. Write numbers in minor units, without \
             separators. If {end} is in column {next}, put quotes around {start}, or make \
             `{column}` the last column"
        )
    }
}

/// The digits of `000 EUR` or `50 €`. Any other value is left as it is.
fn without_currency(value: &[u8]) -> &[u8] {
    let (digits, unit) = value.split_at(value.iter().take_while(|it| it.is_ascii_digit()).count());
    let unit = unit.trim_ascii();
    let is_code = unit.len() == 3 && unit.iter().all(u8::is_ascii_uppercase);
    let is_sign = ["$", "€", "£", "¥"].iter().any(|sign| sign.as_bytes() == unit);
    if !digits.is_empty() && (is_code || is_sign) { digits } else { value }
}

/// Such as 1,020 or 1,020.50.
fn is_thousands(start: &[u8], end: &[u8]) -> bool {
    let mut parts = end.splitn(2, |&byte| byte == b'.');
    matches!(start, [b'1'..=b'9', ..])
        && (start.len() <= 3 || end == b"000")
        && parts.next().is_some_and(|group| group.len() == 3 && is_number(group))
        && parts.all(is_number)
}
