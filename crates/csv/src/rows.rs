//! A file's rows, each with its line and the bytes that it was written as.
//!
//! The `csv` crate refuses nothing: to it, a file that stops inside a quote has ended. Those bytes tell.

use std::io::{self, Chain, Read};

use anyhow::Result;
use csv::{ByteRecord, Reader, ReaderBuilder};

const BUFFER_BYTES: usize = 1 << 20;

/// Read after the file. A last row without a line end takes one of these, and an open quote both.
const PADDING: &[u8] = b"\r\r";

/// A line may end in LF, CR or both, whatever the others end in.
pub struct Rows<R> {
    reader: Reader<Recorder<Chain<R, &'static [u8]>>>,
    pub cells: ByteRecord,
    /// Where the row begins, from 1.
    pub line: u64,
    line_ends: u64,
    last_byte: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Line,
    File,
    OpenQuote,
}

/// Keeps the present row's bytes, and those that were read beyond it.
struct Recorder<R> {
    input: R,
    bytes: Vec<u8>,
    row: std::ops::Range<usize>,
    passed_on: usize,
}

impl<R: Read> Read for Recorder<R> {
    /// It stays ahead of its reader by more than the padding, so that a row knows whether it took any.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.bytes.drain(..self.row.start);
        self.passed_on -= self.row.start;
        self.row = 0..self.row.len();
        let wanted = self.passed_on + buffer.len() + PADDING.len();
        let lacking = wanted.saturating_sub(self.bytes.len());
        self.input.by_ref().take(lacking as u64).read_to_end(&mut self.bytes)?;
        let count = (&self.bytes[self.passed_on..]).read(buffer)?;
        self.passed_on += count;
        Ok(count)
    }
}

impl<R: Read> Rows<R> {
    pub fn new(input: R, separator: u8) -> Self {
        let input = input.chain(PADDING);
        let reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(separator)
            .buffer_capacity(BUFFER_BYTES)
            .from_reader(Recorder { input, bytes: Vec::new(), row: 0..0, passed_on: 0 });
        Self { reader, cells: ByteRecord::new(), line: 0, line_ends: 0, last_byte: 0 }
    }

    /// Goes to the next row, if there is one.
    pub fn advance(&mut self) -> Result<bool> {
        let start = self.reader.position().byte();
        let has_row = self.reader.read_byte_record(&mut self.cells)?;
        let length = (self.reader.position().byte() - start) as usize;
        let Recorder { bytes, row, .. } = self.reader.get_mut();
        *row = row.end..row.end + length;
        let mut line = None;
        for &byte in &bytes[row.clone()] {
            if !is_line_end(byte) {
                line.get_or_insert(self.line_ends + 1);
            } else if [self.last_byte, byte] != *b"\r\n" {
                self.line_ends += 1;
            }
            self.last_byte = byte;
        }
        self.line = line.unwrap_or(self.line);
        Ok(has_row)
    }

    /// Whether the row has these very bytes, quotes and separators included.
    pub fn has(&self, text: &[u8]) -> bool {
        let Recorder { bytes, row, .. } = self.reader.get_ref();
        bytes[row.clone()].windows(text.len()).any(|written| written == text)
    }

    /// Whether the cell at `index` is in quotes. The same text may be elsewhere in the row without them.
    pub fn is_quoted(&self, index: usize) -> bool {
        let Recorder { bytes, row, .. } = self.reader.get_ref();
        let written = &bytes[row.clone()];
        let mut start = written.iter().take_while(|&&byte| is_line_end(byte)).count();
        for cell in self.cells.iter().take(index) {
            if written.get(start) == Some(&b'"') {
                // The two around it, and the second of each that is doubled.
                start += 2 + cell.iter().filter(|&&byte| byte == b'"').count();
            }
            start += cell.len() + 1;
        }
        let quoted = [b"\"", self.cells[index].trim_ascii(), b"\""].concat();
        written.get(start..).is_some_and(|rest| rest.starts_with(&quoted))
    }

    /// It has not if the cell goes on after its quote has closed, as when that was meant to open another.
    pub fn has_in_quotes(&self, cell: &[u8]) -> bool {
        let escaped = Vec::from_iter(cell.split(|&byte| byte == b'"')).join(&b"\"\""[..]);
        self.has(&[b"\"", &escaped[..], b"\""].concat())
    }

    pub fn end(&self) -> End {
        let Recorder { bytes, row, .. } = self.reader.get_ref();
        match bytes.len() - row.end {
            0 => End::OpenQuote,
            1 => End::File,
            _ => End::Line,
        }
    }
}

pub fn is_line_end(byte: u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}
