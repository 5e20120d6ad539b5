//! What HTTP/2 keeps for a connection and never shows to a request. It is counted from the frames.
//!
//! - Trailers are decoded and kept until their stream ends, even if nobody will read them.
//! - A path or an authority in the table of recent headers keeps the whole buffer that it came in,
//!   or that it was decompressed into.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::socket::Throttle;
use crate::{
    limits::{DECOMPRESSION_BUFFER_BYTES, TABLE_ENTRIES_MAX, TABLE_ENTRY_BYTES, TRAILERS_BYTES},
    quota::{Closer, Permit},
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

/// A decrypted socket, whose connection is closed if there is no room for what its frames may hold.
pub struct Metered<S> {
    socket: S,
    frames: Frames,
    permit: Permit,
    closer: Option<Closer>,
    throttle: Throttle,
}

#[derive(Default)]
struct Frames {
    bytes: usize,
    is_http1: bool,
    /// Of the frame that is being read.
    head: Vec<u8>,
    /// What is left of that frame, in this order.
    has_padding_length: bool,
    before_block: usize,
    block: usize,
    after_block: usize,
    body: usize,
    last_stream: u32,
    trailers: usize,
    fields: Fields,
    table: Table,
}

/// The buffers that the table of recent headers may keep.
///
/// Entries that came close together keep the same buffer. So each is charged for what was put in
/// buffers of its kind since the entry before it, and the first, which every client has, for nothing.
#[derive(Default)]
struct Table {
    /// The charges of the latest entries, oldest first.
    entries: VecDeque<usize>,
    bytes: usize,
    /// After a frame that HTTP/2 may skip or decode in parts, which entries it has dropped is unknown.
    is_uncertain: bool,
    /// Where the last plain entry was among the bytes read.
    plain_at: Option<usize>,
    /// The bytes of compressed strings since the last compressed entry, and the longest ever.
    compressed_since: Option<usize>,
    longest_compressed: usize,
}

/// How far a block of headers has been read (RFC 7541).
#[derive(Default)]
struct Fields {
    /// While an integer goes on: the place of its next bits, and whether it is a string's length.
    integer: Option<(u32, bool)>,
    string_bytes: usize,
    /// The strings that this field has yet to begin.
    strings: u8,
    is_compressed: bool,
    /// Whether this field joins the table, and may keep a buffer there.
    is_entry: bool,
}

impl Frames {
    fn bytes_held(&self) -> usize {
        self.table.bytes + self.trailers * TRAILERS_BYTES
    }

    /// Returns how many of them are of requests' bodies.
    fn read(&mut self, mut bytes: &[u8]) -> usize {
        let mut of_bodies = 0;
        while !self.is_http1 && !bytes.is_empty() {
            let is_body = self.body > 0;
            let taken = self.take(bytes);
            if is_body {
                of_bodies += taken;
            }
            self.bytes += taken;
            bytes = &bytes[taken..];
        }
        of_bodies
    }

    /// Returns how many it took, which is at least one.
    fn take(&mut self, bytes: &[u8]) -> usize {
        let up_to = |left: &mut usize| {
            let taken = bytes.len().min(*left);
            *left -= taken;
            taken
        };
        if let Some(&expected) = PREFACE.get(self.bytes) {
            self.is_http1 = bytes[0] != expected;
        } else if std::mem::take(&mut self.has_padding_length) {
            self.after_block = self.block.min(bytes[0].into());
            self.block -= self.after_block;
        } else if self.before_block > 0 {
            return up_to(&mut self.before_block);
        } else if self.block > 0 {
            let taken = up_to(&mut self.block);
            for (position, &byte) in (self.bytes..).zip(&bytes[..taken]) {
                self.fields.take(byte, position, &mut self.table);
            }
            return taken;
        } else if self.after_block > 0 {
            return up_to(&mut self.after_block);
        } else if self.body > 0 {
            return up_to(&mut self.body);
        } else {
            self.head.push(bytes[0]);
            if let Ok(head) = self.head[..].try_into() {
                self.head.clear();
                self.begin_frame(head);
            }
        }
        1
    }

    /// A frame that is too short for its flags ends the connection, so it need not be followed.
    fn begin_frame(
        &mut self,
        [high, middle, low, kind, flags, stream @ ..]: [u8; FRAME_HEAD_BYTES],
    ) {
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        match kind {
            HEADERS => {
                let stream = u32::from_be_bytes(stream) & (u32::MAX >> 1);
                if stream <= self.last_stream {
                    self.trailers += 1;
                }
                self.last_stream = self.last_stream.max(stream);
                self.has_padding_length = flags & PADDED != 0;
                self.before_block = if flags & PRIORITY != 0 { PRIORITY_BYTES } else { 0 };
                let padding_length = if self.has_padding_length { 1 } else { 0 };
                self.block = length.saturating_sub(padding_length + self.before_block);
                self.fields = Fields::default();
                self.table.is_uncertain |= flags & PRIORITY != 0;
            }
            CONTINUATION => (self.block, self.table.is_uncertain) = (length, true),
            DATA => self.body = length,
            _ => self.after_block = length,
        }
    }
}

impl Fields {
    /// `position` is the byte's among all that were read.
    fn take(&mut self, byte: u8, position: usize, table: &mut Table) {
        let low_bits = usize::from(byte & 0x7f);
        if let Some((shift, is_length)) = self.integer {
            if is_length {
                self.string_bytes = self.string_bytes.saturating_add(low_bits << shift.min(21));
            }
            self.integer = (byte >= 0x80).then_some((shift.min(21) + 7, is_length));
        } else if self.string_bytes > 0 {
            if self.is_compressed {
                table.count_compressed_byte(self.string_bytes);
            }
            self.string_bytes -= 1;
        } else if self.strings > 0 {
            self.strings -= 1;
            self.string_bytes = low_bits;
            self.integer = (low_bits == 0x7f).then_some((0, true));
            self.is_compressed = byte >= 0x80;
            match (self.is_entry && self.strings == 0, self.is_compressed) {
                (true, true) => table.add_compressed(),
                (true, false) => table.add_plain(position),
                (false, _) => {}
            }
        } else {
            let (mask, has_value) = match byte {
                0x80.. => (0x7f, false),
                0x40.. => (0x3f, true),
                0x20.. => (0x1f, false),
                _ => (0x0f, true),
            };
            let index = byte & mask;
            self.integer = (index == mask).then_some((0, false));
            if has_value {
                self.strings = if index == 0 { 2 } else { 1 };
            }
            // These indexes name ordinary headers, whose values are copied.
            self.is_entry = mask == 0x3f && !(15..=61).contains(&index);
        }
    }
}

impl Table {
    /// A buffer is at most twice as long as what was read into it.
    fn add_plain(&mut self, position: usize) {
        let since = position - self.plain_at.replace(position).unwrap_or(position);
        self.add(2 * since);
    }

    /// Twice a string's length is set aside for it, and as much may be left unused before that.
    fn add_compressed(&mut self) {
        let buffer = DECOMPRESSION_BUFFER_BYTES.max(4 * self.longest_compressed);
        let since = self.compressed_since.replace(0).unwrap_or(0);
        self.add(buffer.min(4 * since));
    }

    fn count_compressed_byte(&mut self, left_of_string: usize) {
        self.longest_compressed = self.longest_compressed.max(left_of_string);
        if let Some(since) = &mut self.compressed_since {
            *since += 1;
        }
    }

    fn add(&mut self, bytes: usize) {
        let bytes = bytes.min(TABLE_ENTRY_BYTES);
        self.entries.push_back(bytes);
        self.bytes += bytes;
        if self.entries.len() > TABLE_ENTRIES_MAX
            && let Some(oldest) = self.entries.pop_front()
            && !self.is_uncertain
        {
            self.bytes -= oldest;
        }
        self.bytes = self.bytes.min(TABLE_ENTRIES_MAX * TABLE_ENTRY_BYTES);
    }
}

impl<S> Metered<S> {
    pub fn new(socket: S, permit: Permit, closer: Option<Closer>, throttle: Throttle) -> Self {
        Self { socket, frames: Frames::default(), permit, closer, throttle }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { socket, frames, permit, closer, throttle }, before) =
            (self.get_mut(), buffer.filled().len());
        ready!(Pin::new(socket).poll_read(context, buffer))?;
        throttle.refund(frames.read(&buffer.filled()[before..]));
        if let Err(limit) = permit.grow(frames.bytes_held().saturating_sub(permit.size()))
            && let Some(closer) = closer
        {
            closer.close(limit);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    }

    /// Each path came in a buffer of a few bytes.
    #[test]
    fn a_connection_is_charged_only_for_what_its_table_can_keep() {
        let mut frames = Frames::default();
        frames.read(PREFACE);
        for stream in (1..256).step_by(2) {
            frames.read(&frame(HEADERS, 5, stream, b"\x82\x44\x02/a"));
        }
        for _ in 0..250 {
            frames.read(&frame(0, 0, 255, &[0; 1 << 14]));
        }
        assert!(frames.bytes_held() < 1 << 20, "an honest client is charged megabytes");
    }

    /// What is charged after so many rounds of these frames, each a kind, its flags and its payload.
    fn charge(rounds: usize, round: &[(u8, u8, &[u8])]) -> usize {
        let mut frames = Frames::default();
        frames.read(PREFACE);
        for (stream, &(kind, flags, payload)) in (1..).step_by(2).zip(&round.repeat(rounds)) {
            frames.read(&frame(kind, flags, stream, payload));
        }
        frames.bytes_held()
    }

    #[test]
    fn a_path_is_charged_for_the_buffer_of_its_kind_until_later_ones_have_replaced_it() {
        let (plain, compressed) = (&b"\x44\x02/a"[..], &b"\x44\x82ab"[..]);
        let body = (DATA, 0, &[0; 1 << 14][..]);
        assert!(charge(1000, &[(HEADERS, 4, compressed), body]) < 1 << 12);
        assert!(charge(1000, &[(HEADERS, 4, plain), body]) > TABLE_ENTRIES_MAX << 14);
        let long = [compressed, b"\x00\x01a\xff\x99\x74", &[b'x'; 15_000]].concat();
        assert!(charge(1000, &[(HEADERS, 4, &long)]) > TABLE_ENTRIES_MAX * 30_000);

        // HTTP/2 skips a block whose stream depends on itself, so the paths in that replace none.
        let many = plain.repeat(TABLE_ENTRIES_MAX);
        let skipped = [&[0; PRIORITY_BYTES], &many[..]].concat();
        assert!(charge(100, &[body, (HEADERS, 4, plain), (HEADERS, 4, &many)]) < 1 << 12);
        assert!(
            charge(100, &[body, (HEADERS, 4, plain), (HEADERS, PRIORITY, &skipped)]) > 99 << 14
        );
    }

    /// `D` is also the first byte of a path that joins the table.
    #[test]
    fn only_trailers_and_entries_that_keep_a_buffer_are_counted_however_the_bytes_arrive() {
        let long_value = [&b"\x00\x01D\x7f\x81\x01"[..], &[b'D'; 256]].concat();
        let frames = [
            frame(HEADERS, 4, 1, b"\x82\x44\x02DD\x04\x01D\x5f\x01D\x0f\x44\x01D"),
            frame(0, 0, 1, b"DDDD"),
            frame(HEADERS, PADDED | PRIORITY, 3, b"\x02DDDDD\x40\x01D\x02DDD"),
            frame(CONTINUATION, 4, 3, &[b"D", &long_value[..], b"\x7f\x44\x01D"].concat()),
            frame(HEADERS, 5, 1, b"\xbe"),
        ];
        for (start, expected) in [(PREFACE, (3, 1)), (b"POST / HTTP/1.1\r\n", (0, 0))] {
            let bytes = [start, &frames.concat()].concat();
            for length in 1..=bytes.len() {
                let mut frames = Frames::default();
                bytes.chunks(length).for_each(|chunk| _ = frames.read(chunk));
                assert_eq!((frames.table.entries.len(), frames.trailers), expected);
            }
        }
    }
}
