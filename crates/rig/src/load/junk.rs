//! Sends what a good client would not: invalid terms, forgeries and repeats.
//!
//! They travel in requests of their own, as an attacker's would.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tollway_client::{Answer, Client, Error, Node};
use tollway_protocol::Code;

use super::{script::Part, signer::Signed, tally::Tally};
use crate::limits::{JUNK_ATTEMPTS_MAX, JUNK_WAIT};

/// Tries one node after another, from `first_node`, until each row has a real answer.
pub async fn send(client: Client, first_node: usize, rows: Vec<Signed>, tally: Arc<Mutex<Tally>>) {
    let count = rows.len() as u64;
    let mut waiting: Vec<_> = rows.into_iter().map(|signed| (signed, None)).collect();
    let nodes = client.nodes().iter().cycle().skip(first_node);
    for node in nodes.take(JUNK_ATTEMPTS_MAX.max(client.network().faults() + 1)) {
        let mut answered = vec![false; waiting.len()];
        let attempt = attempt(node, &mut waiting, &mut answered, &tally);
        let hint_ms = match timeout(JUNK_WAIT, attempt).await {
            Ok(Ok(hint_ms)) => hint_ms,
            Ok(Err(Error::Refused(problem))) => {
                waiting.iter_mut().for_each(|(_, put_off)| *put_off = Some(problem.code));
                problem.retry_after_ms.unwrap_or(0)
            }
            Ok(Err(_)) | Err(_) => 0,
        };
        let mut answered = answered.into_iter();
        waiting.retain(|_| answered.next() == Some(false));
        if waiting.is_empty() {
            break;
        }
        sleep(JUNK_WAIT.min(Duration::from_millis(hint_ms.into()))).await;
    }
    let mut tally = tally.lock();
    for (signed, put_off) in waiting {
        put_off.inspect(|&code| tally.refuse(signed.slot, code));
    }
    tally.concluded += count;
}

/// Notes beside a row why the node put it off unread. Returns the longest hint given with that.
async fn attempt(
    node: &Node,
    rows: &mut [(Signed, Option<Code>)],
    answered: &mut [bool],
    tally: &Mutex<Tally>,
) -> Result<u32, Error> {
    let transfers = rows.iter().map(|(signed, _)| signed.transfer).collect();
    let mut attempt = node.submit(transfers, JUNK_WAIT).await?;
    let mut hint_ms = 0;
    while let Some(answer) = attempt.next().await? {
        let (at, mut tally) = (Instant::now().into_std(), tally.lock());
        match answer {
            Answer::Refused(refusals) => {
                for refusal in refusals {
                    let (signed, put_off) = &mut rows[refusal.row as usize];
                    if matches!(refusal.code, Code::Overloaded | Code::NotReady) {
                        *put_off = Some(refusal.code);
                        hint_ms = hint_ms.max(refusal.retry_after_ms);
                    } else {
                        answered[refusal.row as usize] = true;
                        tally.refuse(signed.slot, refusal.code);
                    }
                }
            }
            Answer::Certified { rows: certified, positions, .. } => {
                for (row, position) in certified.into_iter().zip(positions) {
                    let (signed, _) = &rows[row as usize];
                    answered[row as usize] = true;
                    tally.certify(signed.slot, position, at);
                    if let Part::Repeat { original, .. } = signed.part {
                        tally.certify(original, position, at);
                    }
                }
            }
            Answer::Expired { rows: expired, .. } => {
                for row in expired {
                    answered[row as usize] = true;
                    tally.refuse(rows[row as usize].0.slot, Code::Expired);
                }
            }
        }
    }
    Ok(hint_ms)
}
