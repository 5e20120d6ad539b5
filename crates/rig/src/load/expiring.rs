//! Sends funded transfers that are timed to be spread to every node, and to expire unordered.
//!
//! They leave just after a block is due: too late to be in it, and before any node has seen it
//! committed. They expire 1 ms before the block after it is due.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tollway_client::{Answer, Client, Error, Node};
use tollway_protocol::{Code, Timestamp, stream::Row};

use super::{
    signer::{Signed, Signer},
    tally::{Tally, Unconfirmed},
};
use crate::limits::{EXPIRING_AFTER_DUE, EXPIRING_POLL, EXPIRING_REQUEST_ROWS, JUNK_WAIT, QUIET};

pub struct Expiring {
    pub client: Client,
    pub signer: Signer,
    pub tally: Arc<Mutex<Tally>>,
    /// How many blocks a row lives long enough for.
    pub blocks: u32,
}

impl Expiring {
    /// Rows are held for the next block's wave, and signed again for it.
    pub fn start(self) -> mpsc::UnboundedSender<Signed> {
        let (sender, rows) = mpsc::unbounded_channel();
        tokio::spawn(self.run(rows));
        sender
    }

    async fn run(self, mut rows: mpsc::UnboundedReceiver<Signed>) {
        let interval = self.client.spec().newest_epoch().rules().block_interval();
        let mut nodes = self.client.nodes().iter().cycle();
        let mut latest = Timestamp::default();
        while let Some(first) = rows.recv().await {
            latest = self.block_time_after(latest).await;
            let due = latest.plus(interval);
            let expires_at = due.plus(interval * (self.blocks + 1)).minus(Duration::from_millis(1));
            let mut wave = vec![first];
            wave.extend(std::iter::from_fn(|| rows.try_recv().ok()));

            let signer = self.signer.clone();
            let signing = spawn_blocking(move || {
                wave.par_iter_mut().for_each(|row| {
                    row.transfer = signer.sign_until(row.transfer.transfer, expires_at);
                });
                wave
            });
            let Ok(mut wave) = signing.await else { return };
            sleep(due.plus(EXPIRING_AFTER_DUE).since(SystemTime::now().into())).await;

            let length = wave.len().div_ceil(self.client.nodes().len()).min(EXPIRING_REQUEST_ROWS);
            for node in nodes.by_ref().take(wave.len().div_ceil(length)) {
                let request = wave.split_off(wave.len().saturating_sub(length));
                let (node, tally) = (node.clone(), self.tally.clone());
                tokio::spawn(async move {
                    // A row that gets no answer stays unknown.
                    let _ = send_once(&node, &request, &tally).await;
                    tally.lock().concluded += request.len() as u64;
                });
            }
        }
    }

    /// Waits for a committed block later than `time`, asking one node after another.
    async fn block_time_after(&self, time: Timestamp) -> Timestamp {
        let latest = async |node: &Node| {
            let height = node.status().await.ok()?.ordered_height;
            Some(node.block(height).await.ok()?.time_ms)
        };
        for node in self.client.nodes().iter().cycle() {
            match timeout(JUNK_WAIT, latest(node)).await {
                Ok(Some(latest)) if latest > time => return latest,
                _ => sleep(EXPIRING_POLL).await,
            }
        }
        unreachable!("a client has at least one node")
    }
}

async fn send_once(node: &Node, rows: &[Signed], tally: &Mutex<Tally>) -> Result<(), Error> {
    let slot = |row: Row| rows[row as usize].slot;
    let refused = |row: Row, code: Code| {
        let Signed { slot, transfer, .. } = rows[row as usize];
        Unconfirmed { slot, transfer: transfer.transfer, code }
    };
    let submitted = node.submit(rows.iter().map(|row| row.transfer).collect(), QUIET).await;
    if let Err(Error::Refused(problem)) = &submitted {
        tally
            .lock()
            .unconfirmed
            .extend((0..).take(rows.len()).map(|row| refused(row, problem.code)));
    }
    let mut attempt = submitted?;
    while let Some(answer) = attempt.next().await? {
        let (at, mut tally) = (Instant::now(), tally.lock());
        match answer {
            Answer::Refused(refusals) => {
                tally.unconfirmed.extend(refusals.iter().map(|it| refused(it.row, it.code)));
            }
            Answer::Certified { rows, positions, .. } => {
                for (row, position) in rows.into_iter().zip(positions) {
                    tally.certify(slot(row), position, at);
                }
            }
            Answer::Duplicate { row, .. } => tally.unconfirmed.push(refused(row, Code::Duplicate)),
            Answer::Expired { rows, .. } => {
                tally.unconfirmed.extend(rows.into_iter().map(|row| refused(row, Code::Expired)));
            }
        }
    }
    Ok(())
}
