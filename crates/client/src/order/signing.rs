//! Signs the versions of orders' attempts, and hands them to the delivery.

use std::{num::NonZero, sync::LazyLock, time::Duration};

use futures::{FutureExt, StreamExt};
use tokio::{sync::mpsc, time::sleep};
use tollway_protocol::{ChainSpec, SignedTransfer, Transfer};

use super::Canceller;
use crate::{
    Intake, Key, Policy, SigningError, Tag, key::sign_each, limits::REQUEST_ROWS_MAX,
    pipeline::Timeout,
};

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));

#[derive(Clone)]
pub struct Unsigned {
    pub tag: Tag,
    pub transfer: Transfer,
    pub key: Key,
    /// It may yet be ordered, so it is offered only until the caller's deadline.
    pub is_live: bool,
    pub canceller: Option<Canceller>,
}

type Signed = Result<SignedTransfer, SigningError>;

impl Unsigned {
    pub async fn sign(&self, spec: &ChainSpec) -> Signed {
        sign(spec, std::slice::from_ref(self)).await.remove(0)
    }

    fn needs_outside_signer(&self) -> bool {
        self.key.secret().is_none()
            || matches!(&self.canceller, Some(Canceller::Payee(key)) if key.secret().is_none())
    }
}

/// Signs on all cores, only as fast as the pipeline takes the transfers, and keeps their order. The tags of those
/// that a signer fails, or has not signed within `timeout`, go to `failures`.
pub async fn sign_and_send(
    spec: &ChainSpec,
    mut unsigned: mpsc::UnboundedReceiver<Unsigned>,
    live: Intake,
    failures: mpsc::UnboundedSender<Tag>,
    timeout: Duration,
) {
    let past = live.with_timeout(Timeout::PerTransfer(Policy::default().timeout));
    let unsigned = futures::stream::poll_fn(|context| {
        let mut rows = Vec::new();
        let count = unsigned.poll_recv_many(context, &mut rows, REQUEST_ROWS_MAX);
        count.map(|count| (count > 0).then_some(rows))
    });
    let deadline = sleep(timeout).shared();
    let sign_in_time = |rows: Vec<Unsigned>| {
        let deadline = deadline.clone();
        async move {
            let signed = tokio::select! {
                biased;
                () = deadline, if rows.iter().any(Unsigned::needs_outside_signer) => {
                    vec![Err(SigningError::TimedOut); rows.len()]
                }
                signed = sign(spec, &rows) => signed,
            };
            (rows, signed)
        }
    };
    let mut batches = unsigned.map(sign_in_time).buffered(*CORES);
    while let Some((rows, signed)) = batches.next().await {
        let (mut live_rows, mut past_rows) = (Vec::with_capacity(rows.len()), Vec::new());
        for (Unsigned { tag, is_live, .. }, signed) in rows.into_iter().zip(signed) {
            match signed {
                Ok(signed) if is_live => live_rows.push((tag, signed)),
                Ok(signed) => past_rows.push((tag, signed)),
                Err(_) => _ = failures.send(tag),
            }
        }
        live.send(live_rows).await;
        past.send(past_rows).await;
    }
}

/// A payee's cancel quotes the signed payment, so it takes a second round.
async fn sign(spec: &ChainSpec, rows: &[Unsigned]) -> Vec<Signed> {
    let by_payer = |row: &Unsigned| match row.canceller {
        Some(Canceller::Payer) => (row.key.clone(), row.transfer.cancel(spec)),
        None | Some(Canceller::Payee(_)) => (row.key.clone(), row.transfer),
    };
    let mut signed = sign_transfers(spec, rows.iter().map(by_payer).collect()).await;
    let (mut indexes, mut cancels) = (Vec::new(), Vec::new());
    for (index, row) in rows.iter().enumerate() {
        let (Some(Canceller::Payee(key)), Ok(payment)) = (&row.canceller, &signed[index]) else {
            continue;
        };
        indexes.push(index);
        cancels.push(match payment.decline(spec) {
            // A decline has terms anyway, and may name a first key too.
            Some(it) => (key.clone(), Transfer { to: it.to.with_key(key.public()), ..it }),
            None => (row.key.clone(), row.transfer.cancel(spec)),
        });
    }
    for (index, cancel) in indexes.into_iter().zip(sign_transfers(spec, cancels).await) {
        signed[index] = cancel;
    }
    signed
}

async fn sign_transfers(spec: &ChainSpec, rows: Vec<(Key, Transfer)>) -> Vec<Signed> {
    let transfers = Vec::from_iter(rows.iter().map(|&(_, transfer)| transfer));
    let signatures = sign_each(spec, rows).await;
    let join = |(transfer, signature): (_, Result<_, _>)| {
        signature.map(|signature| SignedTransfer { transfer, signature })
    };
    transfers.into_iter().zip(signatures).map(join).collect()
}
