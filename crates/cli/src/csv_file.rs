//! Reading a CSV file as a person or a spreadsheet saved it.
//!
//! Columns are found by name, in any order and case. Title rows, empty rows and other columns are
//! passed over. Whatever could mean two things is refused, with its line.

use std::{
    fs::File,
    io::{Cursor, Read},
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};

use crate::output::progress;

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The header must be within so many bytes of the start.
const HEAD_BYTES_MAX: u64 = 1 << 16;

const BUFFER_BYTES: usize = 1 << 20;

/// How much of a cell a message repeats.
const SHOWN_CHARACTERS_MAX: usize = 80;

pub struct Column {
    /// What the header may call it. Messages use the first.
    pub names: &'static [&'static str],
    pub is_required: bool,
}

/// The rows below the header. `N` columns of them are read.
pub struct CsvFile<'a, const N: usize> {
    reader: Reader<Box<dyn Read + 'a>>,
    dialect: Dialect,
    header: Header<N>,
    record: ByteRecord,
}

/// One value of a row, without the spaces around it.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    column: &'static str,
    bytes: &'a [u8],
}

#[derive(Clone, Copy)]
struct Dialect {
    separator: u8,
    /// A carriage return before a line feed is trimmed like a space.
    line_end: u8,
}

struct Header<const N: usize> {
    /// For each column that is present: its place in a row, and the name that it was found under.
    places: [Option<(usize, &'static str)>; N],
    /// The cells up to the last that has a name, and all of them.
    named_cells: usize,
    cells: usize,
    rows_above: usize,
}

/// What `read` makes of the file at `path`. Any error names the file.
pub fn read<T>(path: &Path, read: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<T> {
    let open_and_read = || {
        let file = File::open(path)?;
        let bar = progress("reading", file.metadata()?.len());
        read(&mut bar.wrap_read(file))
    };
    open_and_read().with_context(|| format!("cannot read {}", path.display()))
}

impl<'a, const N: usize> CsvFile<'a, N> {
    pub fn new(mut input: impl Read + 'a, columns: &[Column; N]) -> Result<Self> {
        let mut head = Vec::new();
        input.by_ref().take(HEAD_BYTES_MAX).read_to_end(&mut head)?;
        let (dialect, header) = Header::find(&head, columns)?;
        // With a last line end, every row has one, which `line` relies on.
        let whole = Cursor::new(head).chain(input).chain(Cursor::new([dialect.line_end]));
        let whole: Box<dyn Read> = Box::new(whole);
        let mut file =
            Self { reader: dialect.reader(whole), dialect, header, record: ByteRecord::new() };
        for _ in 0..file.header.rows_above {
            file.reader.read_byte_record(&mut file.record)?;
            ensure!(
                !file.looks_like_data(columns),
                "line {}: move it below the header",
                file.line()
            );
        }
        file.reader.read_byte_record(&mut file.record)?;
        Ok(file)
    }

    /// Which of its names the header has for each column, if it has the column.
    pub fn names(&self) -> [Option<&'static str>; N] {
        self.header.places.map(|place| place.map(|(_, name)| name))
    }

    /// Gives `take` each row's cells, in the order of the columns. Those of an absent one are empty.
    pub fn for_each(self, mut take: impl FnMut([Cell<'_>; N]) -> Result<()>) -> Result<()> {
        self.for_each_with_others(|cells, _| take(cells))
    }

    /// Gives it the cells that are in none of the columns too, each with its place in the row from 0.
    pub fn for_each_with_others(
        mut self,
        mut take: impl FnMut([Cell<'_>; N], &mut dyn Iterator<Item = (usize, &[u8])>) -> Result<()>,
    ) -> Result<()> {
        let mut has_rows = false;
        while self.reader.read_byte_record(&mut self.record)? {
            if !self.record.iter().all(is_blank) {
                has_rows = true;
                let is_read = |place| self.header.places.iter().flatten().any(|it| it.0 == place);
                let cells = self.record.iter().map(<[u8]>::trim_ascii).enumerate();
                let mut others = cells.filter(|&(place, _)| !is_read(place));
                let taken = self.check_shape().and_then(|()| take(self.cells(), &mut others));
                taken.with_context(|| format!("line {}", self.line()))?;
            }
        }
        ensure!(has_rows, "there are no rows below the header");
        Ok(())
    }

    fn cells(&self) -> [Cell<'_>; N] {
        self.header.places.map(|place| {
            let bytes = place.and_then(|(place, _)| self.record.get(place)).unwrap_or_default();
            Cell { column: place.map_or("", |(_, name)| name), bytes: bytes.trim_ascii() }
        })
    }

    /// A stray separator would cut a number short, and a stray quote would swallow rows.
    fn check_shape(&self) -> Result<()> {
        let Header { named_cells, cells, .. } = self.header;
        let Dialect { separator, line_end } = self.dialect;
        // The rest of a number that was cut could pass for a column that is not read.
        let has_unread = self.header.places.iter().flatten().count() < named_cells;
        let is_too_long = (has_unread && self.record.len() > cells)
            || !self.record.iter().skip(named_cells).all(is_blank);
        ensure!(
            !is_too_long,
            "it has more values than the header has names. Write numbers without separators, and \
             put quotes around text that has a {:?}",
            char::from(separator)
        );
        for &(place, column) in self.header.places.iter().flatten() {
            let cell = self.record.get(place).unwrap_or_default();
            // After a space, quotes would be read as part of the value.
            let is_late_quote = !cell.starts_with(b"\"") && cell.trim_ascii().starts_with(b"\"");
            ensure!(!is_late_quote, "remove the space before the quote in `{column}`");
        }
        if has_unread && separator == b',' {
            self.check_last_number()?;
        }
        if self.record.as_slice().contains(&line_end) {
            let has_rows = |cell: &[u8]| {
                cell.iter().skip_while(|&&byte| byte != line_end).any(|&byte| byte == separator)
            };
            ensure!(
                !self.record.iter().any(has_rows),
                "a quoted value runs on into lines that may be rows. Close its quote on this line"
            );
        }
        Ok(())
    }

    /// In a row that leaves out a later value, the end of `1,000` would pass for that value.
    fn check_last_number(&self) -> Result<()> {
        let Some(&(place, column)) = self.header.places.iter().flatten().max() else {
            return Ok(());
        };
        let digits = |place| self.record.get(place).filter(|it| it.iter().all(u8::is_ascii_digit));
        if let Some(start @ [b'1'..=b'9', ..]) = digits(place)
            && let Some(end @ [_, _, _]) = digits(place + 1)
            && start.len() <= 3
        {
            bail!(
                "`{column}` may be {start} or {start},{end}. Write numbers without separators. If \
                 {end} is the next column's, move that column before `{column}`",
                start = shown(start),
                end = shown(end)
            );
        }
        Ok(())
    }

    /// Sorting a sheet can put rows above its header.
    fn looks_like_data(&self, columns: &[Column; N]) -> bool {
        let cells = columns.iter().zip(self.cells()).filter(|(column, _)| column.is_required);
        let cells = Vec::from_iter(cells.map(|(_, cell)| cell));
        cells.iter().all(|cell| !cell.bytes.is_empty())
            && cells.iter().any(|cell| cell.number::<u64>().is_ok())
    }

    /// Where the row that was last read begins.
    fn line(&self) -> u64 {
        if self.dialect.line_end != b'\n' {
            return self.reader.position().record();
        }
        let inner = self.record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
        let from_end = self.reader.position().line() - inner - 1;
        // That is one short if a quote is never closed, and this is if empty lines came before.
        let from_start = self.record.position().map_or(0, csv::Position::line);
        from_end.max(from_start)
    }
}

impl Dialect {
    fn reader<R: Read>(self, input: R) -> Reader<R> {
        ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(self.separator)
            .terminator(Terminator::Any(self.line_end))
            .buffer_capacity(BUFFER_BYTES)
            .from_reader(input)
    }
}

impl<const N: usize> Header<N> {
    /// The first row that names every required column, under whichever separator gives one.
    fn find(head: &[u8], columns: &[Column; N]) -> Result<(Dialect, Self)> {
        let line_end = if head.contains(&b'\n') || !head.contains(&b'\r') { b'\n' } else { b'\r' };
        for separator in SEPARATORS {
            let dialect = Dialect { separator, line_end };
            for (rows_above, record) in dialect.reader(head).into_byte_records().enumerate() {
                if let Some(header) = Self::of(&record?, rows_above, columns)? {
                    return Ok((dialect, header));
                }
            }
        }
        let required = columns.iter().filter(|column| column.is_required);
        let names = Vec::from_iter(required.map(|column| column.names[0])).join(",");
        let Some(first) = head.split(|&byte| byte == line_end).find(|line| !is_blank(line)) else {
            bail!("it is empty. It needs the header `{names}`, and rows below that")
        };
        bail!(
            "it has no header that names the columns `{names}`, or is not CSV in UTF-8. It begins {:?}",
            shown(first.trim_ascii())
        )
    }

    fn of(record: &ByteRecord, rows_above: usize, columns: &[Column; N]) -> Result<Option<Self>> {
        let cells = Vec::from_iter(record.iter().map(simplified));
        let found = columns.each_ref().map(|column| {
            let named = |(place, cell): (usize, &String)| {
                let name = column.names.iter().find(|name| simplified(name.as_bytes()) == *cell)?;
                Some((place, *name))
            };
            Vec::from_iter(cells.iter().enumerate().filter_map(named))
        });
        if columns.iter().zip(&found).any(|(column, found)| column.is_required && found.is_empty())
        {
            return Ok(None);
        }
        for (column, found) in columns.iter().zip(&found) {
            if let [(one, _), (other, _), ..] = found[..] {
                let (one, other, name) = (one + 1, other + 1, column.names[0]);
                bail!("columns {one} and {other} could both be the `{name}`: rename one");
            }
        }
        let unnamed = record.iter().rev().take_while(|cell| is_blank(cell)).count();
        Ok(Some(Self {
            places: found.map(|found| found.first().copied()),
            named_cells: record.len() - unnamed,
            cells: record.len(),
            rows_above,
        }))
    }
}

impl Cell<'_> {
    pub fn is_empty(self) -> bool {
        self.bytes.is_empty()
    }

    /// `expected` completes "it must be".
    pub fn parse<T: FromStr>(self, expected: &str) -> Result<T> {
        let value = str::from_utf8(self.bytes).ok().and_then(|text| text.parse().ok());
        value.ok_or_else(|| match self.bytes {
            [] => anyhow!("`{}` is empty, and must be {expected}", self.column),
            bytes => anyhow!("`{}` is {:?}, and must be {expected}", self.column, shown(bytes)),
        })
    }

    /// Nothing but digits will do: 1.000 may be one or a thousand, and 1E+11 has lost its last digits.
    pub fn number<T: FromStr>(self) -> Result<T> {
        let is_digits = !self.bytes.is_empty() && self.bytes.iter().all(u8::is_ascii_digit);
        self.parse(if is_digits {
            "smaller"
        } else {
            "a whole number in digits alone, with no sign, separator, decimals or exponent"
        })
    }
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.trim_ascii().is_empty()
}

/// Its letters and digits, in lower case.
fn simplified(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(name).to_lowercase();
    // Text in UTF-16 has a zero beside each letter, and must not pass for a header.
    name.chars().filter(|&letter| letter.is_alphanumeric() || letter == '\0').collect()
}

fn shown(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).chars().take(SHOWN_CHARACTERS_MAX).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLUMNS: [Column; 2] = [
        Column { names: &["first_name", "name"], is_required: true },
        Column { names: &["amount"], is_required: true },
    ];

    fn rows(file: &[u8]) -> Result<Vec<(String, u32)>> {
        let mut rows = Vec::new();
        CsvFile::new(file, &COLUMNS)?.for_each(|[name, amount]| {
            rows.push((name.parse("text")?, amount.number()?));
            Ok(())
        })?;
        Ok(rows)
    }

    #[test]
    fn a_file_reads_the_same_however_it_was_saved() {
        let files: [&[u8]; _] = [
            b"first_name,amount\na,1\nb,20\n",
            b"\xef\xbb\xbf\"First Name\",\"AMOUNT\"\r\n\"a\",\"1\"\r\n\"b\",\"20\"",
            b"name,amount\ra,1\rb,20\r",
            b"sep=;\nname;amount\na;1\nb;20\n",
            b"amount\tname\n 1 \t a\n20\tb\n",
            b"name|amount\na|1\nb|20\n",
            b"Fares, by name\n,\nMarch,\n\nname,amount\n\na,1\n,\nb,20\n , \n",
            b"name,amount,zone\na,1,12\nb,20,1200\n",
            b"name;amount;zone\na;1;100\nb;20;200\n",
            b"name,amount,,\na,1,,\nb,20\n",
            b"name,amount\na,1,\nb,20,\n",
            b",name,amount,note\n0,a,1,\"caf\xe9, or\ntea\"\n1,b,20\n",
        ];
        for file in files {
            let expected = [("a".into(), 1), ("b".into(), 20)];
            assert_eq!(rows(file).unwrap(), expected, "{}", file.escape_ascii());
        }
    }

    #[test]
    fn what_could_be_misread_is_refused_with_its_cause_and_line() {
        let cases: [(&[u8], &str); _] = [
            (b" \n", "it is empty"),
            (b"a,1\n", "no header that names the columns `first_name,amount`"),
            (b"\xff\xfen\0a\0m\0e\0,\0a\0m\0o\0u\0n\0t\0\n\0", "UTF-8"),
            (b"name,amount\n,\n", "no rows"),
            (b"name,amount,Amount\na,1,2\n", "columns 2 and 3"),
            (b"a,1\nname,amount\nb,2\n", "line 1: move it below"),
            (b"name,amount\r\n\r\na,1\r\nb,1.000\r\n", "line 4: `amount` is \"1.000\""),
            (b"name,amount\n\n\na,1E+3", "line 4: `amount` is \"1E+3\""),
            (b"name,amount\ra,1\rb\r", "line 3: `amount` is empty"),
            (b"amount, name\n1, \"a\"\n", "line 2: remove the space before the quote"),
            (b"name,amount\na,4294967296\n", "must be smaller"),
            (b"name,amount\na,1,000\n", "line 2: it has more values"),
            (b"name,amount,\na,1,000\n", "line 2: it has more values"),
            (b"name,amount,note\na,1,000,\n", "line 2: it has more values"),
            (b"name,amount,note\na,1,000\n", "line 2: `amount` may be 1 or 1,000"),
            (b"name,amount,note\na,1,\"x\nb,2,y\n", "line 2: a quoted value runs on"),
            (b"name,amount,note\na,1,\"x\nb,2,y\"\nc,3,z\n", "line 2: a quoted value runs on"),
        ];
        for (file, expected) in cases {
            let message = format!("{:#}", rows(file).unwrap_err());
            assert!(message.contains(expected), "{} gave {message:?}", file.escape_ascii());
        }
    }

    #[test]
    fn rows_beyond_the_search_for_the_header_are_all_read() {
        let file = format!("name,amount\n{}", "abc,1234\n".repeat(20_000));
        assert_eq!(rows(file.as_bytes()).unwrap(), vec![("abc".into(), 1234); 20_000]);
    }
}
