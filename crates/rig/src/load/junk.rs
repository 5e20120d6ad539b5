//! Sends what a good client would not: invalid terms, forgeries, repeats and races.
//!
//! They travel in requests of their own, as an attacker's would.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tollway_client::{Answer, Client, Error, Node};
use tollway_protocol::Code;

use super::{signer::Signed, tally::Tally};
use crate::limits::{JUNK_ATTEMPTS_MAX, JUNK_WAIT};

/// A row, and what the nodes have said of it.
struct Junk {
    signed: Signed,
    is_answered: bool,
    /// Why a node last put it off unread.
    put_off: Option<Code>,
    /// Its attempts that may have reached a node, and that were not refused and did not expire.
    unrefused: u32,
}

/// The nodes that a request goes to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    /// One after another from this one, until each row has a real answer.
    From(usize),
    /// A race's loser may never be answered, and trying again would multiply the rate of junk.
    Only(usize),
}

pub async fn send(client: Client, route: Route, rows: Vec<Signed>, tally: Arc<Mutex<Tally>>) {
    let junk = |signed| Junk { signed, is_answered: false, put_off: None, unrefused: 0 };
    let mut rows: Vec<_> = rows.into_iter().map(junk).collect();
    let (first_node, attempts) = match route {
        Route::From(node) => {
            (node, JUNK_ATTEMPTS_MAX.max(client.spec().newest_epoch().faults() + 1))
        }
        Route::Only(node) => (node, 1),
    };
    for node in client.nodes().iter().cycle().skip(first_node).take(attempts) {
        let mut waiting: Vec<_> = rows.iter_mut().filter(|row| !row.is_answered).collect();
        waiting.iter_mut().for_each(|row| row.unrefused += 1);
        let hint_ms = match timeout(JUNK_WAIT, attempt(node, &mut waiting, &tally)).await {
            Ok(Ok(hint_ms)) => hint_ms,
            Ok(Err(Error::Refused(problem))) => {
                for row in &mut waiting {
                    row.put_off = Some(problem.code);
                    row.unrefused -= 1;
                }
                problem.retry_after_ms.unwrap_or(0)
            }
            Ok(Err(Error::Unreachable(_))) => {
                waiting.iter_mut().for_each(|row| row.unrefused -= 1);
                0
            }
            Ok(Err(_)) | Err(_) => 0,
        };
        if waiting.iter().all(|row| row.is_answered) {
            break;
        }
        sleep(JUNK_WAIT.min(Duration::from_millis(hint_ms.into()))).await;
    }
    let mut tally = tally.lock();
    tally.concluded += rows.len() as u64;
    for Junk { signed, put_off, .. } in rows.iter().filter(|row| !row.is_answered) {
        put_off.inspect(|&code| tally.refuse(signed.slot, code));
    }
    for row in rows.iter().filter(|row| row.unrefused == 0) {
        if let Some((original, _)) = row.signed.part.original() {
            tally.refuse_repeat(original);
        }
    }
}

/// Returns the longest hint given with a row that the node put off.
async fn attempt(node: &Node, rows: &mut [&mut Junk], tally: &Mutex<Tally>) -> Result<u32, Error> {
    let transfers = rows.iter().map(|row| row.signed.transfer).collect();
    let mut attempt = node.submit(transfers, JUNK_WAIT).await?;
    let mut hint_ms = 0;
    while let Some(answer) = attempt.next().await? {
        let (at, mut tally) = (Instant::now().into_std(), tally.lock());
        match answer {
            Answer::Refused(refusals) => {
                for refusal in refusals {
                    let row = &mut rows[refusal.row as usize];
                    row.unrefused -= u32::from(refusal.code.rules_out_this_copy());
                    if matches!(refusal.code, Code::Overloaded | Code::NotReady) {
                        row.put_off = Some(refusal.code);
                        hint_ms = hint_ms.max(refusal.retry_after_ms);
                    } else {
                        row.is_answered = true;
                        tally.refuse(row.signed.slot, refusal.code);
                    }
                }
            }
            Answer::Certified { rows: certified, positions, .. } => {
                for (row, position) in certified.into_iter().zip(positions) {
                    let row = &mut rows[row as usize];
                    row.is_answered = true;
                    tally.certify(row.signed.slot, position, at);
                    if let Some((original, _)) = row.signed.part.original() {
                        tally.certify(original, position, at);
                    }
                }
            }
            Answer::Duplicate { row, .. } => {
                let row = &mut rows[row as usize];
                row.is_answered = true;
                tally.refuse(row.signed.slot, Code::Duplicate);
            }
            Answer::Expired { rows: expired, .. } => {
                for row in expired {
                    let row = &mut rows[row as usize];
                    row.is_answered = true;
                    row.unrefused -= 1;
                    tally.refuse(row.signed.slot, Code::Expired);
                }
            }
        }
    }
    Ok(hint_ms)
}
