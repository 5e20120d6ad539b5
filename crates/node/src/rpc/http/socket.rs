//! A client's socket, which is read only while the node can deal with what comes.
//!
//! HTTP/2 decodes all that it can read before anything is charged for it, and answers some of it by
//! itself. So reading stops when the connection's turn is over, and while its client is not reading.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::limits::{CONNECTION_TURN, SOCKET_READ_BYTES_MAX, WRITTEN_BYTES_A_READ_BYTE};

/// When the connection's current turn ends.
#[derive(Clone)]
pub struct TurnEnd(Arc<Mutex<Instant>>);

impl TurnEnd {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub fn begin_turn(&self) {
        *self.0.lock() = Instant::now() + CONNECTION_TURN;
    }

    /// Once the turn is over, asks for another.
    pub fn poll_time_left(&self, context: &Context<'_>) -> Poll<()> {
        if Instant::now() < *self.0.lock() {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

pub struct Socket {
    stream: TcpStream,
    end: TurnEnd,
    /// From a write that had to wait until all has been written.
    is_backed_up: bool,
    /// What may be read meanwhile. Writes earn it, so that a fare need not wait for a slow download.
    credit: usize,
}

impl Socket {
    pub fn new(stream: TcpStream, end: TurnEnd) -> Self {
        Self { stream, end, is_backed_up: false, credit: 0 }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let allowed = if self.is_backed_up { self.credit } else { SOCKET_READ_BYTES_MAX };
        if allowed == 0 {
            // The write or the flush that ends this wakes the task.
            return Poll::Pending;
        }
        ready!(self.stream.poll_read_ready(context))?;
        ready!(self.end.poll_time_left(context));
        let length = buffer.remaining().min(allowed);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(length));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
        let read = part.filled().len();
        buffer.advance(read);
        self.credit = self.credit.saturating_sub(read);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        if let Poll::Ready(Ok(length)) = written
            && self.is_backed_up
        {
            self.credit =
                (self.credit + length / WRITTEN_BYTES_A_READ_BYTE).min(SOCKET_READ_BYTES_MAX);
            context.waker().wake_by_ref();
        }
        self.is_backed_up |= written.is_pending();
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Each layer above flushes only once it has written all that it has.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.is_backed_up) {
            context.waker().wake_by_ref();
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
