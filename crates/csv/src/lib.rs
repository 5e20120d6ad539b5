//! Reading a CSV file as a person or a spreadsheet saved it.
//!
//! Columns are found by name, in any order and case. Title rows, empty rows and other columns are
//! passed over. Whatever could mean two things is refused, with its line.

mod cell;
mod id;
mod rows;
mod shifts;

use std::io::{Cursor, Read};

use anyhow::{Context, Result, bail, ensure};
use csv::ByteRecord;

pub use self::{cell::Cell, id::Ids};
use self::{
    cell::{is_blank, shown},
    rows::{End, Rows, is_line_end},
    shifts::Shifts,
};

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The header must be within so many bytes of the start.
const HEAD_BYTES_MAX: u64 = 1 << 16;

const KEY_DIGITS: usize = 64;

pub struct Column<'a> {
    /// What the header may call it. Messages use the first.
    pub names: &'a [&'a str],
    pub content: Content,
    pub is_required: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Content {
    /// What people write with a comma in it. A file has one such column.
    Money,
    Number,
    Key,
    NumberOrKey,
    /// Numbers whose reader checks that none is missing, which shows one that was cut.
    Numbering,
    Text,
}

/// The rows below the header.
pub struct CsvFile<'a> {
    rows: Rows<Box<dyn Read + 'a>>,
    separator: u8,
    header: Header<'a>,
}

#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// Where it begins in the file, from 1.
    pub line: u64,
    cells: &'a ByteRecord,
    places: &'a [Option<Place<'a>>],
}

struct Header<'a> {
    /// Of each column that is present.
    places: Vec<Option<Place<'a>>>,
    headings: Vec<String>,
    /// How many cells there are up to the last that has a name.
    named: usize,
    cells: usize,
    rows_above: usize,
    /// Whether it has a column that is read and may be empty.
    has_optional: bool,
}

/// Where a column is in a row, and the name that it was found under.
#[derive(Clone, Copy)]
struct Place<'a> {
    index: usize,
    name: &'a str,
    content: Content,
    may_be_empty: bool,
}

impl<'a> Row<'a> {
    /// In the order of the columns that were given. That of an absent one is empty.
    pub fn cell(self, index: usize) -> Cell<'a> {
        let place = self.places[index];
        Cell {
            column: place.map_or("", |place| place.name),
            bytes: place.and_then(|place| self.cells.get(place.index)).unwrap_or_default(),
            is_money: place.is_some_and(|place| place.content == Content::Money),
        }
    }

    pub fn cells<const N: usize>(self) -> [Cell<'a>; N] {
        std::array::from_fn(|index| self.cell(index))
    }

    /// The values that are in none of those columns, each with its place in the row from 0.
    pub fn others(self) -> impl Iterator<Item = (usize, &'a [u8])> {
        let is_read = move |index| self.places.iter().flatten().any(|place| place.index == index);
        self.cells.iter().map(<[u8]>::trim_ascii).enumerate().filter(move |it| !is_read(it.0))
    }
}

impl<'a> CsvFile<'a> {
    pub fn new(mut input: impl Read + 'a, columns: &[Column<'a>]) -> Result<Self> {
        let mut head = Vec::new();
        input.by_ref().take(HEAD_BYTES_MAX).read_to_end(&mut head)?;
        let (separator, header) = Header::find(&head, columns)?;
        let whole: Box<dyn Read> = Box::new(Cursor::new(head).chain(input));
        let mut file = Self { rows: Rows::new(whole, separator), separator, header };
        for _ in 0..file.header.rows_above {
            file.rows.advance()?;
            let line = file.rows.line;
            ensure!(!file.looks_like_data(columns), "line {line}: move it below the header");
        }
        file.rows.advance()?;
        file.check_quotes().with_context(|| format!("line {}", file.rows.line))?;
        Ok(file)
    }

    /// Which of its names the header has for the column at `index` of those given, if it has that column.
    pub fn name(&self, index: usize) -> Option<&'a str> {
        self.header.places[index].map(|place| place.name)
    }

    /// The header's names, by their place in a row. Each has only its letters and digits, in lower case.
    pub fn headings(&self) -> &[String] {
        &self.header.headings
    }

    /// Gives `take` each row that is not empty.
    ///
    /// Act on none before this returns: a later row can put an earlier one in doubt.
    pub fn for_each(mut self, mut take: impl FnMut(Row<'_>) -> Result<()>) -> Result<()> {
        let read = Vec::from_iter(self.header.places.iter().flatten().copied());
        let (mut shifts, mut has_rows) = (Shifts::new(&read), false);
        while self.rows.advance()? {
            let mut take_row = || {
                self.check_quotes()?;
                if self.rows.cells.iter().all(is_blank) {
                    return Ok(());
                }
                has_rows = true;
                self.check_shape()?;
                if let Some(shifts) = &mut shifts {
                    shifts.check_row(&self.rows)?;
                }
                take(self.row())?;
                self.check_last_value()
            };
            take_row().with_context(|| format!("line {}", self.rows.line))?;
        }
        ensure!(has_rows, "there are no rows below the header");
        shifts.map_or(Ok(()), Shifts::check_file)
    }

    fn row(&self) -> Row<'_> {
        Row { line: self.rows.line, cells: &self.rows.cells, places: &self.header.places }
    }

    /// A stray quote would swallow rows.
    fn check_quotes(&self) -> Result<()> {
        let places = self.header.places.iter().flatten();
        let has_rows = |cell: &[u8]| {
            let Some(end) = cell.iter().position(|&byte| is_line_end(byte)) else { return false };
            let first_values = cell[..end].split(|&byte| byte == self.separator).count();
            cell[end..].contains(&self.separator)
                || places.clone().all(|place| place.index < first_values)
        };
        ensure!(
            !self.rows.cells.iter().any(has_rows),
            "a quoted value runs on into lines that may be rows. Close its quote on this line"
        );
        ensure!(
            self.rows.end() != End::OpenQuote,
            "a quote is never closed, so the file may have been cut short"
        );
        let is_whole = |cell: &[u8]| {
            !cell.iter().any(|&byte| byte == self.separator || is_line_end(byte))
                || self.rows.has_in_quotes(cell)
                || self.rows.has_in_quotes(cell.trim_ascii_end())
        };
        ensure!(
            self.rows.cells.iter().all(is_whole),
            "a quote is not closed at the end of its value, and takes in the next"
        );
        Ok(())
    }

    /// A stray separator would cut a number short, and so would the end of a file that is not whole.
    fn check_shape(&self) -> Result<()> {
        let (cells, named) = (&self.rows.cells, self.header.named);
        // The rest of a number that was cut could pass for a column that is not read, or that is empty.
        let has_unread = self.header.places.iter().flatten().count() < named;
        let has_room = has_unread || self.header.has_optional;
        let is_too_long = (has_room && cells.len() > self.header.cells)
            || !cells.iter().skip(named).all(is_blank);
        ensure!(
            !is_too_long,
            "it has more values than the header has names. Write numbers without separators, and \
             put quotes around text that has a {:?}",
            char::from(self.separator)
        );
        ensure!(
            cells.len() >= named || self.rows.end() == End::Line,
            "it stops before the last column, so the file may have been cut short. If it is whole, \
             add a line break"
        );
        // A comma in another row's amount would fill the gap, and shift the rest into that column.
        ensure!(
            !self.header.has_optional || cells.len() == self.header.cells,
            "it has fewer values than the header. Give every row all the columns, even empty ones"
        );
        for index in 0..self.header.places.len() {
            let Cell { column, bytes, .. } = self.row().cell(index);
            // After a space, quotes would be read as part of the value.
            let is_late = !bytes.starts_with(b"\"") && bytes.trim_ascii().starts_with(b"\"");
            ensure!(!is_late, "remove the space before the quote in `{column}`");
        }
        Ok(())
    }

    /// What is left of a number or an id that was cut is another. A key shows a cut by its length.
    fn check_last_value(&self) -> Result<()> {
        let index = self.rows.cells.len() - 1;
        let value = &self.rows.cells[index];
        if self.rows.end() == End::File
            && let Some(place) = self.header.places.iter().flatten().find(|it| it.index == index)
            && place.content != Content::Numbering
            && !(matches!(place.content, Content::Key | Content::NumberOrKey)
                && value.trim_ascii().len() == KEY_DIGITS)
            && !self.rows.has_in_quotes(value)
        {
            bail!(
                "the file ends without a line break, so `{}` may have been cut short to {:?}. If it is \
                 whole, add a line break",
                place.name,
                shown(value)
            );
        }
        Ok(())
    }

    /// Sorting a sheet can put rows above its header.
    fn looks_like_data(&self, columns: &[Column]) -> bool {
        let required = (0..columns.len()).filter(|&index| columns[index].is_required);
        let cells = Vec::from_iter(required.map(|index| self.row().cell(index)));
        cells.iter().all(|cell| !cell.is_empty())
            && cells.iter().any(|cell| cell.even_if_rounded::<u64>().is_ok())
    }
}

impl<'a> Header<'a> {
    /// The first row that names every required column, under whichever separator gives one.
    fn find(head: &[u8], columns: &[Column<'a>]) -> Result<(u8, Self)> {
        let mut open_quote = None;
        for separator in SEPARATORS {
            let (mut rows, mut rows_above) = (Rows::new(head, separator), 0);
            while rows.advance()? {
                if let Some(header) = Self::of(&rows.cells, rows_above, columns)? {
                    return Ok((separator, header));
                }
                if rows.end() == End::OpenQuote && rows_above == 0 {
                    open_quote = Some(rows.line);
                }
                rows_above += 1;
            }
        }
        if let Some(line) = open_quote {
            bail!("line {line}: a quote is never closed");
        }
        let required = columns.iter().filter(|column| column.is_required);
        let names = Vec::from_iter(required.map(|column| column.names[0])).join(",");
        let Some(first) = head.split(|&byte| is_line_end(byte)).find(|line| !is_blank(line)) else {
            bail!("it is empty. It needs the header `{names}`, and rows below that")
        };
        bail!(
            "it has no header that names the columns `{names}`, or is not CSV in UTF-8. It begins {:?}",
            shown(first.trim_ascii())
        )
    }

    fn of(record: &ByteRecord, rows_above: usize, columns: &[Column<'a>]) -> Result<Option<Self>> {
        let names = Vec::from_iter(record.iter().map(simplified));
        let found = Vec::from_iter(columns.iter().map(|column| {
            let named = |(index, cell): (usize, &String)| {
                let name = column.names.iter().find(|name| simplified(name.as_bytes()) == *cell)?;
                let may_be_empty = !column.is_required && column.content != Content::Numbering;
                Some(Place { index, name, content: column.content, may_be_empty })
            };
            Vec::from_iter(names.iter().enumerate().filter_map(named))
        }));
        if columns.iter().zip(&found).any(|(column, found)| column.is_required && found.is_empty())
        {
            return Ok(None);
        }
        for (column, found) in columns.iter().zip(&found) {
            if let [one, other, ..] = found[..] {
                let (one, other, name) = (one.index + 1, other.index + 1, column.names[0]);
                bail!("columns {one} and {other} could both be the `{name}`: rename one");
            }
        }
        let unnamed = record.iter().rev().take_while(|cell| is_blank(cell)).count();
        Ok(Some(Self {
            places: found.iter().map(|found| found.first().copied()).collect(),
            headings: names,
            named: record.len() - unnamed,
            cells: record.len(),
            rows_above,
            has_optional: found.iter().flatten().any(|place| place.may_be_empty),
        }))
    }
}

/// Its letters and digits, in lower case.
fn simplified(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(name).to_lowercase();
    // Text in UTF-16 has a zero beside each letter, and must not pass for a header.
    name.chars().filter(|&letter| letter.is_alphanumeric() || letter == '\0').collect()
}

#[cfg(test)]
mod tests;
