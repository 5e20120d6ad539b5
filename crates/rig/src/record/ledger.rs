//! Copies the ledger as it grows, before any node prunes it.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tollway_protocol::{Header, Height};

use super::Recorder;
use crate::{
    check::{LedgerBlock, NodeNumber},
    limits::{CONVERGENCE, LEDGER_SOURCE_TIMEOUT, READ_INTERVAL},
};

pub async fn follow(recorder: Arc<Recorder>) {
    copy_until(&recorder, Height(u64::MAX)).await;
}

/// The ledger up to the highest block that an honest node now knows, or as far as any shows it.
pub async fn complete(recorder: &Recorder) -> Vec<LedgerBlock> {
    let statuses = join_all(recorder.honest_nodes().map(|node| recorder.node(node).status())).await;
    let known = statuses.into_iter().flatten().map(|status| match status.open_slice {
        // A slice of it may have settled a balance that was read.
        Some(_) => status.ordered_height.next(),
        None => status.ordered_height,
    });
    let top = known.fold(recorder.notebook.highest_certified(), Height::max);
    if timeout(CONVERGENCE, copy_until(recorder, top)).await.is_err() {
        let missing = recorder.ledger.lock().len() + 1;
        eprintln!("no honest node shows block {missing}, so all from there on will count as lost");
    }
    std::mem::take(&mut recorder.ledger.lock())
}

async fn copy_until(recorder: &Recorder, top: Height) {
    let honest: Vec<_> = recorder.honest_nodes().collect();
    for &node in honest.iter().cycle() {
        loop {
            let height = Height(recorder.ledger.lock().len() as u64).next();
            if height > top {
                return;
            }
            let Some(block) = fetch(recorder, node, height).await else { break };
            recorder.saw(&block.header);
            recorder.ledger.lock().push(block);
        }
        sleep(READ_INTERVAL).await;
    }
}

/// The header is proved. The transfers are borne out later, by replay and by the other nodes.
async fn fetch(recorder: &Recorder, node: NodeNumber, height: Height) -> Option<LedgerBlock> {
    let node = recorder.node(node);
    let block = timeout(LEDGER_SOURCE_TIMEOUT, node.block(height)).await.ok()?.ok()?;
    let header = block.finality?.0.header;
    Some(LedgerBlock { header, transfers: node.block_transfers(height).await.ok()? })
}

impl Recorder {
    pub(super) fn saw(&self, committed: &Header) {
        self.highest_view.fetch_max(committed.view, Relaxed);
    }
}
