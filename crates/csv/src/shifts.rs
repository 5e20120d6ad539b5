//! Values that may have slipped into the next column, in rows of a length that does not show it.
//!
//! A comma in an amount adds a cell, and a row that leaves out its last column loses one. Under `amount,to,note`,
//! the row `1,020,2` can therefore be 1 to account 20, or 1020 to account 2. A row is refused if it can be read
//! in both ways, whichever columns follow the amount.

use std::{io::Read, sync::LazyLock};

use anyhow::{Result, bail};
use regex::bytes::Regex;

use super::{
    Content, KEY_DIGITS, Place,
    cell::{is_blank, is_number, shown},
    rows::Rows,
};

static NO_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    let forms = r"(?x-u) ^(
        (19|20)\d\d [-/.] \d\d? [-/.] \d\d? (T|\s|$)             # 2027-01-10
        | [0-3]?\d [-/.] [0-3]?\d [-/.] (19|20)?\d\d (\s|$)      # 10.01.2027
        | [0-2]?\d : [0-5]\d (:|\s|$)                            # 10:30
        | [[:xdigit:]]{8} (-[[:xdigit:]]{4}){3} -[[:xdigit:]]{12} $
        | [[:xdigit:]]{64} $
    )";
    Regex::new(forms).expect("the pattern is sound")
});

pub struct Shifts<'a> {
    money: Place<'a>,
    after_money: Vec<Place<'a>>,
    /// The column after the last that is read.
    spare: usize,
    first_line_without: Option<u64>,
    first_line_with_number: Option<u64>,
}

impl<'a> Shifts<'a> {
    /// `None` if no column holds money.
    pub fn new(read: &[Place<'a>]) -> Option<Self> {
        let money = *read.iter().find(|place| place.content == Content::Money)?;
        Some(Self {
            money,
            after_money: read.iter().filter(|place| place.index > money.index).copied().collect(),
            spare: read.iter().map(|place| place.index).max()? + 1,
            first_line_without: None,
            first_line_with_number: None,
        })
    }

    pub fn check_row(&mut self, row: &Rows<impl Read>) -> Result<()> {
        match row.cells.get(self.spare) {
            None => _ = self.first_line_without.get_or_insert(row.line),
            Some(spare) if is_number(spare) => {
                self.first_line_with_number.get_or_insert(row.line);
            }
            Some(_) => {}
        }
        let cell = |index| row.cells.get(index).unwrap_or_default().trim_ascii();
        let (start, end) = (cell(self.money.index), cell(self.money.index + 1));
        if !is_number(start) || !could_follow_comma(end) {
            return Ok(());
        }
        // The amount may have further commas, as 1,234,567.89 has.
        let further = (self.money.index + 2..).take_while(|&it| could_follow_comma(cell(it)));
        let could_shift = |by: usize| {
            self.after_money.iter().all(|place| could_hold(place, cell(place.index + by)))
        };
        // They are not joined by another separator, nor with a quote between them.
        let written = [&row.cells[self.money.index], &row.cells[self.money.index + 1]].join(&b',');
        let are_joined = || row.has(&written) && !row.is_quoted(self.money.index);
        if (1..=1 + further.count()).any(could_shift) && are_joined() {
            let (column, start, end) = (self.money.name, shown(start), shown(end));
            bail!(
                "`{column}` may be {start} or {start},{end}. Write numbers in minor units, without \
                 separators. If {end} is in column {}, put quotes around {start}, or make \
                 `{column}` the last column",
                self.money.index + 2
            );
        }
        Ok(())
    }

    /// What takes every row to judge.
    pub fn check_file(self) -> Result<()> {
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
}

/// Whether a writer could have meant `value` for that column.
fn could_hold(place: &Place, value: &[u8]) -> bool {
    let is_key = value.len() == KEY_DIGITS;
    let is_whole = !is_key && value.iter().all(|it| it.is_ascii_digit() || b"[]+".contains(it));
    match place.content {
        _ if is_blank(value) => place.may_be_empty,
        Content::Text => true,
        Content::Key => is_key,
        Content::NumberOrKey => is_whole || is_key,
        Content::Money | Content::Number | Content::Numbering => is_whole,
    }
}

/// Whether it could be the rest of an amount. People write anything after one, as in `1,500 (2 adults)`, so whatever
/// begins with a digit could, unless it is known to be something else.
fn could_follow_comma(end: &[u8]) -> bool {
    end.first().is_some_and(u8::is_ascii_digit) && !NO_AMOUNT.is_match(end)
}
