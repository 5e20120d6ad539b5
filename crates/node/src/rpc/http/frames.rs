//! What HTTP/2 keeps for a connection and never shows to a request. It is counted from the frames.
//!
//! - Trailers are decoded and kept until their stream ends, even if nobody will read them.
//! - A path or an authority in the table of recent headers keeps the whole buffer that it came in.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{
    limits::{TABLE_ENTRIES_MAX, TABLE_ENTRY_BYTES, TRAILERS_BYTES},
    rpc::quota::{Closer, Permit},
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEAD_BYTES: usize = 9;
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
    last_stream: u32,
    trailers: usize,
    fields: Fields,
    table_entries: usize,
}

/// How far a block of headers has been read (RFC 7541).
#[derive(Default)]
struct Fields {
    /// While an integer goes on: the place of its next bits, and whether it is a string's length.
    integer: Option<(u32, bool)>,
    string_bytes: usize,
    /// The strings that this field has yet to begin.
    strings: u8,
}

impl Frames {
    /// One entry is free, since every client has an authority.
    fn bytes_held(&self) -> usize {
        let entries = self.table_entries.min(TABLE_ENTRIES_MAX).saturating_sub(1);
        // A buffer is at most twice as long as what was read into it.
        (entries * TABLE_ENTRY_BYTES).min(2 * self.bytes) + self.trailers * TRAILERS_BYTES
    }

    fn read(&mut self, mut bytes: &[u8]) {
        while !self.is_http1 && !bytes.is_empty() {
            let taken = self.take(bytes);
            self.bytes += taken;
            bytes = &bytes[taken..];
        }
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
            let entries = bytes[..taken].iter().filter(|&&byte| self.fields.begins_entry(byte));
            self.table_entries += entries.count();
            return taken;
        } else if self.after_block > 0 {
            return up_to(&mut self.after_block);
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
            }
            CONTINUATION => self.block = length,
            _ => self.after_block = length,
        }
    }
}

impl Fields {
    /// Takes a byte, and returns whether it begins a field that joins the table and may keep a buffer.
    fn begins_entry(&mut self, byte: u8) -> bool {
        let low_bits = usize::from(byte & 0x7f);
        if let Some((shift, is_length)) = self.integer {
            if is_length {
                self.string_bytes = self.string_bytes.saturating_add(low_bits << shift.min(21));
            }
            self.integer = (byte >= 0x80).then_some((shift.min(21) + 7, is_length));
        } else if self.string_bytes > 0 {
            self.string_bytes -= 1;
        } else if self.strings > 0 {
            self.strings -= 1;
            self.string_bytes = low_bits;
            self.integer = (low_bits == 0x7f).then_some((0, true));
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
            return mask == 0x3f && !(15..=61).contains(&index);
        }
        false
    }
}

impl<S> Metered<S> {
    pub fn new(socket: S, permit: Permit, closer: Option<Closer>) -> Self {
        Self { socket, frames: Frames::default(), permit, closer }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { socket, frames, permit, closer }, before) =
            (self.get_mut(), buffer.filled().len());
        ready!(Pin::new(socket).poll_read(context, buffer))?;
        frames.read(&buffer.filled()[before..]);
        if let Err(limit) = permit.grow(frames.bytes_held() - permit.size())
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

    /// Each path came in a buffer of a few bytes: `journal/bug-honest-http2-clients-meet-the-bounds.md`.
    #[test]
    #[should_panic(expected = "an honest client is charged megabytes")]
    fn known_bug_a_connection_is_charged_only_for_what_its_table_can_keep() {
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
                bytes.chunks(length).for_each(|chunk| frames.read(chunk));
                assert_eq!((frames.table_entries, frames.trailers), expected);
            }
        }
    }
}
