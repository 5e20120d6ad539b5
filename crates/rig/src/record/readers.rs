//! Reads from one node, sent whether or not it answers, so that some wait out its pauses.

use std::{sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tokio::{
    task::JoinSet,
    time::{interval, sleep},
};
use tollway_client::Error;
use tollway_protocol::{AccountId, Code, Height, SignedTransfer, api};

use super::{FIRST_RIDER, Recorder, stunts::hear_next};
use crate::{
    check::{Exchange, Heard, Moment, NodeNumber, Progress, Ticket, balances_root, contents_hash},
    limits::{
        ATTEMPT_WAIT, ATTEMPTS_MAX, DUMPED_ACCOUNTS_MAX, LOOKED_UP_ROWS, PROVED_BALANCE_PAUSE,
        READ_INTERVAL, READS_PER_STATUS,
    },
};

pub async fn read(recorder: Arc<Recorder>, node: NodeNumber, mut rng: ChaCha8Rng) {
    let (mut ticks, mut reads) = (interval(READ_INTERVAL), JoinSet::new());
    for turn in 0_u64.. {
        ticks.tick().await;
        while reads.try_join_next().is_some() {}
        if reads.len() < ATTEMPTS_MAX {
            let (recorder, rng) = (recorder.clone(), ChaCha8Rng::from_rng(&mut rng));
            reads.spawn(async move {
                match turn % READS_PER_STATUS {
                    0 => _ = status(&recorder, node).await,
                    _ => read_something(&recorder, node, rng).await,
                }
            });
        }
    }
}

/// Balances as the client gives them, from whichever nodes answer, liars among them.
pub async fn read_proved_balances(recorder: Arc<Recorder>, mut rng: ChaCha8Rng) {
    loop {
        sleep(PROVED_BALANCE_PAUSE).await;
        let (account, began) =
            (AccountId(rng.random_range(0..FIRST_RIDER)), recorder.notebook.now());
        let heard = match recorder.client.balance(account, None, ATTEMPT_WAIT).await {
            Ok(api::Account { balance, height, .. }) => {
                Heard::ProvedBalance { account, balance, height }
            }
            Err(error) if error.code() == Some(Code::UnknownAccount) => {
                Heard::Nonsense(format!("it denies account {account}, which genesis has"))
            }
            Err(_) => continue,
        };
        recorder.notebook.note(Exchange {
            node: None,
            began,
            ended: recorder.notebook.now(),
            heard,
        });
    }
}

async fn read_something(recorder: &Recorder, node: NodeNumber, mut rng: ChaCha8Rng) {
    match rng.random_range(0..100) {
        0 if recorder.first_balances.len() <= DUMPED_ACCOUNTS_MAX => {
            _ = state(recorder, node).await
        }
        0..45 => _ = balance(recorder, node, &mut rng).await,
        45..75 => {
            if let Some((ticket, signed)) = recorder.notebook.recall(&mut rng) {
                report(recorder, node, ticket, signed).await;
                misdated_report(recorder, node, signed, &mut rng).await;
            }
        }
        75..85 => look_up(recorder, node, &mut rng).await,
        _ => {
            let height = recorder.notebook.highest_certified().minus(rng.random_range(0..8));
            block(recorder, node, height, false).await;
        }
    }
}

pub async fn status(recorder: &Recorder, node: NodeNumber) -> Option<api::Status> {
    let (began, status) = ask(recorder, node, recorder.node(node).status()).await?;
    recorder.notebook.hear(node, began, (&status).into());
    Some(status)
}

pub async fn balance(recorder: &Recorder, node: NodeNumber, rng: &mut ChaCha8Rng) -> Option<()> {
    let busy = AccountId(rng.random_range(0..FIRST_RIDER));
    let account = if rng.random_ratio(2, 3) { busy } else { recorder.rider(rng) };
    let min_height = rng.random_ratio(1, 8).then(|| recorder.notebook.highest_certified());
    let query = api::AccountQuery { min_height, proof: rng.random() };
    let request = async {
        match recorder.node(node).account(account, query).await {
            Err(error) if matches!(error.code(), Some(Code::UnknownAccount | Code::NotFound)) => {
                Err(Error::Contradiction("it denies an account that genesis has"))
            }
            Ok(told) if told.key != recorder.seed.account_key(account).public() => {
                Err(Error::Contradiction("it gives another key than genesis has"))
            }
            answer => answer,
        }
    };
    let (began, account) = ask(recorder, node, request).await?;
    recorder.notebook.hear(node, began, (&account).into());
    Some(())
}

pub async fn report(
    recorder: &Recorder,
    node: NodeNumber,
    ticket: Ticket,
    signed: SignedTransfer,
) -> Option<Progress> {
    let unsigned = signed.transfer;
    let request =
        recorder.node(node).transfer(unsigned.from, unsigned.id, Some(unsigned.expires_at));
    let (began, report) = ask(recorder, node, request).await?;
    // A report goes by sender and id, so it may be about a rival.
    if report.transfer.is_some_and(|it| SignedTransfer::from(it) != signed) {
        return None;
    }
    let progress = Progress::from(&report);
    recorder.notebook.hear(node, began, Heard::Report { ticket, height: report.height, progress });
    Some(progress)
}

/// Asks with a wrong expiry. The client takes any status but `unknown` for a lie, unless it is of
/// a transfer that has that expiry.
async fn misdated_report(
    recorder: &Recorder,
    node: NodeNumber,
    SignedTransfer { transfer, .. }: SignedTransfer,
    rng: &mut ChaCha8Rng,
) {
    let wrong = transfer.expires_at.minus(Duration::from_millis(1 << rng.random_range(0..20)));
    ask(recorder, node, recorder.node(node).transfer(transfer.from, transfer.id, Some(wrong)))
        .await;
}

async fn look_up(recorder: &Recorder, node: NodeNumber, rng: &mut ChaCha8Rng) {
    let rows = (0..LOOKED_UP_ROWS).filter_map(|_| recorder.notebook.recall(rng));
    let (tickets, transfers): (Vec<_>, _) = rows.unzip();
    let request = recorder.node(node).look_up(transfers, Duration::from_secs(1));
    let Some((began, mut attempt)) = ask(recorder, node, request).await else { return };
    while hear_next(recorder, node, began, &tickets, &mut attempt).await.is_some() {}
    if let Some(rows) = attempt.unanswered() {
        let pending = rows.into_iter().map(|row| tickets[row as usize]).collect();
        recorder.notebook.hear(node, began, Heard::Pending(pending));
    }
}

pub async fn block(
    recorder: &Recorder,
    node: NodeNumber,
    height: Height,
    with_contents: bool,
) -> Option<()> {
    let (began, block) =
        ask_for_block(recorder, node, height, recorder.node(node).block(height)).await?;
    let mut contents = None;
    if with_contents {
        let (_, transfers) =
            ask(recorder, node, recorder.node(node).block_transfers(height)).await?;
        contents = Some(contents_hash(&transfers));
    }
    let (hash, state_root) = (block.hash, block.state_root);
    recorder.notebook.hear(node, began, Heard::Block { height, hash, state_root, contents });
    Some(())
}

pub async fn state(recorder: &Recorder, node: NodeNumber) -> Option<()> {
    let (began, (summary, balances)) = ask(recorder, node, recorder.node(node).balances()).await?;
    let balances_root = balances_root(&balances);
    recorder.notebook.hear(node, began, Heard::State { summary, balances_root });
    Some(())
}

/// As [`ask`], for a request in which `not_found` says that there is no block at `height`.
pub async fn ask_for_block<T>(
    recorder: &Recorder,
    node: NodeNumber,
    height: Height,
    request: impl Future<Output = Result<T, Error>>,
) -> Option<(Moment, T)> {
    let began = recorder.notebook.now();
    let answer = request.await;
    if answer.as_ref().is_err_and(|error| error.code() == Some(Code::NotFound)) {
        recorder.notebook.hear(node, began, Heard::NoBlock(height));
        return None;
    }
    let answer = answer.inspect_err(|error| recorder.notebook.hear_error(node, began, error));
    Some((began, answer.ok()?))
}

pub async fn ask<T>(
    recorder: &Recorder,
    node: NodeNumber,
    request: impl Future<Output = Result<T, Error>>,
) -> Option<(Moment, T)> {
    let began = recorder.notebook.now();
    let answer =
        request.await.inspect_err(|error| recorder.notebook.hear_error(node, began, error));
    Some((began, answer.ok()?))
}
