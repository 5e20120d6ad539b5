//! Awkward clients, who try one node once: hot senders, forgers, repeaters and double spenders.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use rand::{Rng, RngExt, rngs::ChaCha8Rng};
use tokio::{task::JoinSet, time::interval};
use tollway_client::{Answer, Attempt, Error};
use tollway_protocol::{Amount, Payee, SignedTransfer, Transfer, stream::Row};

use super::{HOT_SENDERS, Recorder, riders::Payer};
use crate::{
    check::{Heard, Moment, NodeNumber, Sent, Ticket},
    limits::{ATTEMPT_WAIT, ATTEMPTS_MAX, STUNT_INTERVAL},
};

/// From each hot sender, in each request.
const HOT_TRANSFERS: u64 = 2;

pub async fn perform(payer: Payer, mut rng: ChaCha8Rng) {
    let recorder = &payer.recorder;
    let (mut ticks, mut attempts) = (interval(STUNT_INTERVAL), JoinSet::new());
    loop {
        ticks.tick().await;
        while attempts.try_join_next().is_some() {}
        if attempts.len() >= ATTEMPTS_MAX {
            continue;
        }
        let (began, notebook) = (recorder.notebook.now(), &recorder.notebook);
        let (one, other) = rivals(recorder, &mut rng);
        let genuine = recorder.sign(recorder.fare(&mut rng));
        let mut forged = genuine;
        forged.signature.0[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8);
        let odd = recorder.sign(oddity(recorder, &mut rng));
        for firsts in [vec![one, forged], vec![other, odd]] {
            let send =
                |signed| (notebook.send(Sent { signed, at: began, pursued_until: None }), signed);
            let mut rows: Vec<_> = notebook.recall(&mut rng).into_iter().collect();
            rows.extend(firsts.into_iter().chain(hot_transfers(recorder)).map(send));
            let node = rng.random_range(recorder.nodes());
            attempts.spawn(submit(recorder.clone(), node, began, rows));
        }
        payer.pursue(vec![genuine]).await;
    }
}

/// A quarter of each worst-case debit is a fee limit that comes back, k blocks later.
fn hot_transfers(recorder: &Recorder) -> impl Iterator<Item = SignedTransfer> {
    let rules = recorder.client.spec().newest_epoch().rules();
    let window_ms = rules.k.max(1) * rules.block_interval_ms;
    let requests = (window_ms / STUNT_INTERVAL.as_millis() as u64).max(1);
    let float = recorder.first_balances[HOT_SENDERS[0].index()].0;
    let quarter = Amount((float / (4 * requests * HOT_TRANSFERS)).max(1));
    (0..2 * HOT_TRANSFERS as usize).map(move |turn| {
        let (from, to) = (HOT_SENDERS[turn % 2], HOT_SENDERS[1 - turn % 2]);
        let unsigned = recorder.new_transfer(from, Payee::Account(to), Amount(3 * quarter.0));
        recorder.sign(Transfer { fee_limit: quarter.max(rules.fee), ..unsigned })
    })
}

/// Two transfers that no block may hold together.
fn rivals(recorder: &Recorder, rng: &mut impl Rng) -> (SignedTransfer, SignedTransfer) {
    let fare = recorder.fare(rng);
    let (one, other) = if rng.random() {
        let expires_at = fare.expires_at.minus(Duration::from_secs(rng.random_range(0..5)));
        (fare, Transfer { amount: Amount(fare.amount.0 + 1), expires_at, ..fare })
    } else {
        let fee_limit = Amount(recorder.first_balances[fare.from.index()].0 / 3 * 2);
        (Transfer { fee_limit, ..fare }, Transfer { fee_limit, id: recorder.fare(rng).id, ..fare })
    };
    (recorder.sign(one), recorder.sign(other))
}

/// A transfer that breaks one rule, or expires so soon that it races the next few blocks.
fn oddity(recorder: &Recorder, rng: &mut impl Rng) -> Transfer {
    let (fare, rules) = (recorder.fare(rng), recorder.client.spec().newest_epoch().rules());
    let soon = SystemTime::now() + rules.block_interval().mul_f64(rng.random_range(0.0..5.0));
    match rng.random_range(0..14) {
        0 => Transfer { to: Payee::Account(fare.from), ..fare },
        1 => Transfer { amount: Amount::ZERO, ..fare },
        2 => Transfer { fee_limit: Amount::ZERO, ..fare },
        3 => Transfer { amount: Amount(u64::MAX), ..fare },
        4 => Transfer { amount: Amount(u64::MAX / 2), ..fare },
        5 => Transfer { to: Payee::Account(tollway_protocol::AccountId(u32::MAX)), ..fare },
        6 => Transfer { expires_at: fare.expires_at.plus(rules.lifetime_max()), ..fare },
        _ => Transfer { expires_at: soon.into(), ..fare },
    }
}

async fn submit(
    recorder: Arc<Recorder>,
    node: NodeNumber,
    began: Moment,
    rows: Vec<(Ticket, SignedTransfer)>,
) {
    let (tickets, transfers): (Vec<_>, _) = rows.into_iter().unzip();
    let mut attempt = match recorder.node(node).submit(transfers, ATTEMPT_WAIT).await {
        Ok(attempt) => attempt,
        Err(Error::Refused(problem)) => {
            let (code, is_certain, retry_after_ms) =
                (problem.code, problem.certain, problem.retry_after_ms);
            let refusal = |ticket| Heard::Refused { ticket, code, is_certain, retry_after_ms };
            return tickets
                .into_iter()
                .for_each(|it| recorder.notebook.hear(node, began, refusal(it)));
        }
        Err(error) => return recorder.notebook.hear_error(node, began, &error),
    };
    if let Some(Answer::Refused(refusals)) =
        hear_next(&recorder, node, began, &tickets, &mut attempt).await
    {
        let is_accepted = |(row, _): &(Row, _)| refusals.iter().all(|refusal| refusal.row != *row);
        let accepted = (0..).zip(&tickets).filter(is_accepted).map(|(_, ticket)| *ticket);
        recorder.notebook.hear(node, began, Heard::Accepted(accepted.collect()));
    }
    while hear_next(&recorder, node, began, &tickets, &mut attempt).await.is_some() {}
}

/// Notes the attempt's next answer. `tickets` are those of its rows.
pub async fn hear_next(
    recorder: &Recorder,
    node: NodeNumber,
    began: Moment,
    tickets: &[Ticket],
    attempt: &mut Attempt,
) -> Option<Answer> {
    let notebook = &recorder.notebook;
    let answer = attempt.next().await.inspect_err(|error| notebook.hear_error(node, began, error));
    let answer = answer.ok()??;
    let ticket = |row: &Row| tickets[*row as usize];
    match &answer {
        Answer::Refused(refusals) => {
            for refusal in refusals {
                let heard = Heard::Refused {
                    ticket: ticket(&refusal.row),
                    code: refusal.code,
                    is_certain: refusal.code.is_certain(),
                    retry_after_ms: Some(refusal.retry_after_ms),
                };
                notebook.hear(node, began, heard);
            }
        }
        Answer::Certified { rows, positions, .. } => {
            let certified = rows.iter().map(ticket).zip(positions.iter().copied());
            notebook.hear(node, began, Heard::Certified(certified.collect()));
        }
        Answer::Duplicate { row, .. } => notebook.hear(node, began, Heard::duplicate(ticket(row))),
        Answer::Expired { rows, .. } => {
            notebook.hear(node, began, Heard::Absent(rows.iter().map(ticket).collect()));
        }
    }
    Some(answer)
}
