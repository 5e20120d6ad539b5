//! Keeps a log that nobody reads from holding up the node.
//!
//! Lines wait in a bounded queue for a thread of their own. One that does not fit is dropped and counted.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;

#[derive(Clone)]
pub struct LogQueue {
    lines: SyncSender<Vec<u8>>,
    backlog: Arc<Backlog>,
    /// Lines that did not fit, or that could not be written.
    pub dropped: Counter,
}

#[derive(Default)]
struct Backlog {
    /// Lines in the queue or being written.
    lines: Mutex<usize>,
    emptied: Condvar,
}

impl LogQueue {
    /// Once `output` has caught up after a loss, it is given the line that `notice` makes of the count.
    pub fn start(
        mut output: impl Write + Send + 'static,
        lines_max: usize,
        notice: impl Fn(u64) -> String + Send + 'static,
    ) -> io::Result<Self> {
        let (lines, queued) = sync_channel::<Vec<u8>>(lines_max);
        let queue = Self { lines, backlog: Arc::default(), dropped: Counter::default() };
        let (backlog, dropped) = (queue.backlog.clone(), queue.dropped.clone());
        thread::Builder::new().name("log".into()).spawn(move || {
            let mut reported = 0;
            for line in queued {
                if output.write_all(&line).is_err() {
                    dropped.inc();
                }
                let (lost, is_last) = (dropped.get(), *backlog.lines.lock() == 1);
                if lost > reported
                    && is_last
                    && output.write_all(notice(lost - reported).as_bytes()).is_ok()
                {
                    reported = lost;
                }
                *backlog.lines.lock() -= 1;
                backlog.emptied.notify_all();
            }
        })?;
        Ok(queue)
    }

    /// Waits until every line is written, or `limit` has passed.
    pub fn drain(&self, limit: Duration) {
        let Backlog { lines, emptied } = &*self.backlog;
        emptied.wait_while_for(&mut lines.lock(), |lines| *lines > 0, limit);
    }
}

/// Each write is one whole line, and never waits for the output.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = self.backlog.lines.lock();
        match self.lines.try_send(line.to_vec()) {
            Ok(()) => *backlog += 1,
            Err(_) => _ = self.dropped.inc(),
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, pipe};

    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_dropped_whole_and_counted_and_a_reader_is_told_how_many() {
        const LINES: u64 = 10_000;
        let (reader, writer) = pipe().unwrap();
        let queue = LogQueue::start(writer, 10, |lost| format!("lost {lost}\n")).unwrap();
        let line = "x".repeat(1000);
        (0..LINES).for_each(|_| (&queue).write_all(format!("{line}\n").as_bytes()).unwrap());
        queue.drain(Duration::from_millis(10));
        let dropped = queue.dropped.get();
        assert!(dropped > 0);
        drop(queue);

        let (mut whole, mut reported) = (0, 0);
        for read in BufReader::new(reader).lines().map(Result::unwrap) {
            match read.strip_prefix("lost ") {
                Some(count) => reported += count.parse::<u64>().unwrap(),
                None => whole += u64::from(read == line),
            }
        }
        assert_eq!((whole, reported), (LINES - dropped, dropped));
    }

    #[test]
    fn lines_for_a_reader_that_has_gone_are_counted() {
        let (reader, writer) = pipe().unwrap();
        drop(reader);
        let queue = LogQueue::start(writer, 10, |_| "\n".into()).unwrap();
        (&queue).write_all(b"line\n").unwrap();
        queue.drain(Duration::from_secs(60));
        assert_eq!(queue.dropped.get(), 1);
    }
}
