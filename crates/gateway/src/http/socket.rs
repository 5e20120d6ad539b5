//! A client's socket, which is read only while the node can deal with what comes.
//!
//! HTTP/2 decodes all that it can read before anything is charged for it, and answers some of it by
//! itself. So reading stops when the connection's turn is over, and while its client is not reading.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::allowance::Allowance;
use crate::limits::{READ_CREDIT_BYTES_MAX, SOCKET_READ_BYTES_MAX, WRITTEN_BYTES_A_READ_BYTE};

/// How far a socket may be read while its client's answers back up.
#[derive(Clone, Default)]
pub struct Throttle(Arc<Mutex<Backup>>);

#[derive(Default)]
struct Backup {
    /// From a write that had to wait until all has been written.
    is_backed_up: bool,
    /// When that last ended.
    cleared_at: Option<Instant>,
    /// What may be read meanwhile. Writes earn it, so that a fare need not wait for a slow download.
    credit: usize,
}

impl Throttle {
    /// For bytes of bodies, which cause no answer and are charged to a quota.
    pub fn refund(&self, bytes: usize) {
        self.0.lock().earn(bytes);
    }

    /// Whether it may have kept the socket from being read in the last `period`.
    pub fn has_applied_within(&self, period: Duration) -> bool {
        let backup = self.0.lock();
        backup.is_backed_up || backup.cleared_at.is_some_and(|it| it.elapsed() < period)
    }
}

impl Backup {
    fn earn(&mut self, bytes: usize) {
        if self.is_backed_up {
            self.credit = (self.credit + bytes).min(READ_CREDIT_BYTES_MAX);
        }
    }
}

pub struct Socket {
    stream: TcpStream,
    allowance: Allowance,
    throttle: Throttle,
}

impl Socket {
    pub fn new(stream: TcpStream, allowance: Allowance, throttle: Throttle) -> Self {
        Self { stream, allowance, throttle }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Backup { is_backed_up, credit, .. } = *self.throttle.0.lock();
        let allowed = if is_backed_up { credit } else { SOCKET_READ_BYTES_MAX };
        if allowed == 0 {
            // The write or the flush that ends this wakes the task.
            return Poll::Pending;
        }
        ready!(self.stream.poll_read_ready(context))?;
        ready!(self.allowance.poll_time_left(context));
        let length = buffer.remaining().min(allowed).min(SOCKET_READ_BYTES_MAX);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(length));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
        let read = part.filled().len();
        buffer.advance(read);
        self.throttle.0.lock().credit = credit.saturating_sub(read);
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
        let mut backup = self.throttle.0.lock();
        if let Poll::Ready(Ok(length)) = written
            && backup.is_backed_up
        {
            backup.earn(length / WRITTEN_BYTES_A_READ_BYTE);
            context.waker().wake_by_ref();
        }
        backup.is_backed_up |= written.is_pending();
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Each layer above flushes only once it has written all that it has.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut backup = self.throttle.0.lock();
        if std::mem::take(&mut backup.is_backed_up) {
            backup.cleared_at = Some(Instant::now());
            context.waker().wake_by_ref();
        }
        drop(backup);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
