//! Signs the versions of orders' attempts, and hands them to the delivery.

use std::{
    collections::{BTreeMap, HashMap},
    num::NonZero,
    sync::LazyLock,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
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
    /// Its order's place in the call.
    pub order: usize,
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

    /// The first of its keys that is kept outside the program.
    fn outside_key(&self) -> Option<&Key> {
        let payee = match &self.canceller {
            Some(Canceller::Payee(key)) => Some(key),
            _ => None,
        };
        [&self.key].into_iter().chain(payee).find(|key| key.secret().is_none())
    }
}

/// Where versions go to be signed. An outside signer may hang, so it shares no queue with other keys.
pub struct ToSign {
    here: mpsc::UnboundedSender<Unsigned>,
    outside: mpsc::UnboundedSender<Unsigned>,
}

impl ToSign {
    pub fn send(&self, row: Unsigned) {
        let queue = if row.outside_key().is_some() { &self.outside } else { &self.here };
        _ = queue.send(row);
    }
}

/// The future signs what it is sent, and hands that to `live`. The tags of those that a signer fails, or has not
/// signed within `timeout`, go to `failures`.
pub fn sign_and_send(
    spec: &ChainSpec,
    live: Intake,
    failures: mpsc::UnboundedSender<Tag>,
    timeout: Duration,
) -> (ToSign, impl Future<Output = ()>) {
    let ((here, for_here), (outside, for_outside)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let past = live.with_timeout(Timeout::PerTransfer(Policy::default().timeout));
    let work = async move {
        let outlet = Outlet { live, past, failures };
        futures::join!(
            sign_here(spec, for_here, &outlet),
            sign_outside(spec, for_outside, &outlet, timeout)
        );
    };
    (ToSign { here, outside }, work)
}

struct Outlet {
    live: Intake,
    past: Intake,
    failures: mpsc::UnboundedSender<Tag>,
}

impl Outlet {
    async fn send(&self, rows: Vec<Unsigned>, signed: Vec<Signed>) {
        let (mut live_rows, mut past_rows) = (Vec::with_capacity(rows.len()), Vec::new());
        for (Unsigned { tag, is_live, .. }, signed) in rows.into_iter().zip(signed) {
            match signed {
                Ok(signed) if is_live => live_rows.push((tag, signed)),
                Ok(signed) => past_rows.push((tag, signed)),
                Err(_) => _ = self.failures.send(tag),
            }
        }
        self.live.send(live_rows).await;
        self.past.send(past_rows).await;
    }
}

/// Signs on all cores, only as fast as the pipeline takes the transfers, and keeps their order.
async fn sign_here(
    spec: &ChainSpec,
    mut unsigned: mpsc::UnboundedReceiver<Unsigned>,
    outlet: &Outlet,
) {
    let unsigned = futures::stream::poll_fn(|context| {
        let mut rows = Vec::new();
        let count = unsigned.poll_recv_many(context, &mut rows, REQUEST_ROWS_MAX);
        count.map(|count| (count > 0).then_some(rows))
    });
    let sign_rows = |rows: Vec<Unsigned>| async move {
        let signed = sign(spec, &rows).await;
        (rows, signed)
    };
    let mut batches = unsigned.map(sign_rows).buffered(*CORES);
    while let Some((rows, signed)) = batches.next().await {
        outlet.send(rows, signed).await;
    }
}

/// Each key signs at its own pace, a part at a time, so that what it has signed is sent before it expires.
///
/// The first orders go first, with all their attempts. If each attempt waited behind all others, a signer that
/// needs over a lifetime for them would only ever sign expired ones.
async fn sign_outside(
    spec: &ChainSpec,
    mut unsigned: mpsc::UnboundedReceiver<Unsigned>,
    outlet: &Outlet,
    timeout: Duration,
) {
    let deadline = sleep(timeout).shared();
    // A key has a queue for as long as it has a part under way. Rows are by order, and then by arrival.
    let mut queues = HashMap::<usize, BTreeMap<(usize, u64), Unsigned>>::new();
    let (mut under_way, mut arrived, mut arrivals) = (FuturesUnordered::new(), Vec::new(), 0..);
    loop {
        let mut idle = Vec::new();
        tokio::select! {
            1.. = unsigned.recv_many(&mut arrived, usize::MAX) => {
                for (row, arrival) in arrived.drain(..).zip(&mut arrivals) {
                    let signer = row.outside_key().expect("it has one").identity();
                    let queue = queues.entry(signer).or_insert_with(|| {
                        idle.push(signer);
                        BTreeMap::new()
                    });
                    queue.insert((row.order, arrival), row);
                }
            }
            Some((signer, rows, signed)) = under_way.next() => {
                let signed: Vec<Signed> = signed;
                // To go on after a wrong PIN could lock the key.
                if signed.iter().all(Result::is_err) {
                    let rest = queues.insert(signer, BTreeMap::new()).unwrap_or_default();
                    rest.into_values().for_each(|row| _ = outlet.failures.send(row.tag));
                }
                outlet.send(rows, signed).await;
                idle.push(signer);
            }
            else => return,
        }
        for signer in idle {
            let queue = queues.get_mut(&signer).expect("it has had rows");
            let Some(key) = queue.values().next().and_then(Unsigned::outside_key) else {
                queues.remove(&signer);
                continue;
            };
            let count = key.messages_in_a_call();
            let part = std::iter::from_fn(|| queue.pop_first()).map(|(_, row)| row).take(count);
            let (rows, deadline) = (Vec::from_iter(part), deadline.clone());
            under_way.push(async move {
                let signed = tokio::select! {
                    biased;
                    () = deadline => vec![Err(SigningError::TimedOut); rows.len()],
                    signed = sign(spec, &rows) => signed,
                };
                (signer, rows, signed)
            });
        }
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
