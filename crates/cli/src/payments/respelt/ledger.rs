//! Looks in the ledger for an order that was paid under an id which a spreadsheet has changed since.
//!
//! The ledger has only a hash of each id. So this reads the payments of the orders' time that have their terms,
//! and tries on those the ids that each row may once have had, or that a spreadsheet makes of it.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use anyhow::{Result, anyhow};
use rayon::prelude::*;
use tollway_client::Client;
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Order, Payee, Position, SignedTransfer, Transfer, TransferId,
};

use super::{lookalikes, respellings};
use crate::{audit::last_before, output::note};

/// The orders age meanwhile.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(15);

/// Of an id that is padded with zeros.
const PADDED_LENGTH_MAX: usize = 40;

const TRAILING_ZEROS_MAX: usize = 6;

type Terms = (AccountId, Payee, Amount);

/// The ids of the payments that have each row's terms.
type Paid = HashMap<Terms, HashSet<TransferId>>;

/// The index of the first row that was paid under another id, and that id. `present` are the file's transfers.
///
/// Numbers are sound ids, and must stay payable by whoever cannot read the ledger. So a failure only warns.
pub async fn find(
    client: &Client,
    rows: &[(&str, &Order)],
    present: &HashSet<TransferId>,
    timeout: Duration,
) -> Option<(usize, String)> {
    let spec = client.spec();
    let orders = Vec::from_iter(rows.iter().map(|&(_, order)| order));
    let mut paid = Paid::from_iter(
        orders.iter().map(|order| (terms(&first_attempt(spec, order)), HashSet::new())),
    );
    let keep = |transfer: Transfer| {
        if let Some(ids) = paid.get_mut(&terms(&transfer)) {
            ids.insert(transfer.id);
        }
    };
    let limit = SEARCH_TIME_MAX.min(timeout / 2);
    let read = tokio::time::timeout(limit, for_each_payment(client, &orders, limit, keep)).await;
    if let Err(error) = read.unwrap_or_else(|_| Err(anyhow!("time ran out"))) {
        note(format_args!(
            "warning: the ledger does not show whether a spreadsheet has changed any id: {error:#}"
        ));
    }
    rows.par_iter().enumerate().find_map_first(|(index, &(id, order))| {
        let paid = &paid[&terms(&first_attempt(spec, order))];
        if paid.is_empty() || paid.contains(&order.transfer_id()) {
            return None;
        }
        let is_paid = |spelling: &String| {
            let other = order.with_id(spelling).map(|other| other.transfer_id());
            other.is_ok_and(|other| paid.contains(&other) && !present.contains(&other))
        };
        let becomes_id = |written: &String| respellings(written).iter().any(|it| it == id);
        let original = originals(id).into_iter().filter(is_paid).find(becomes_id);
        original.or_else(|| respellings(id).into_iter().find(is_paid)).map(|other| (index, other))
    })
}

/// Those of the blocks that could hold any of the orders.
async fn for_each_payment(
    client: &Client,
    orders: &[&Order],
    timeout: Duration,
    mut keep: impl FnMut(Transfer),
) -> Result<()> {
    let spec = client.spec();
    let first = orders.iter().map(|order| first_attempt(spec, order).expires_at).min();
    let last = orders.iter().map(|order| order.expires_at(spec)).max();
    let (Some(first), Some(last)) = (first, last) else { return Ok(()) };
    let payer =
        Some(orders[0].payer()).filter(|&it| orders.iter().all(|order| order.payer() == it));

    let top = client.latest_block(timeout).await?.height;
    let before = last_before(client, first.minus(spec.longest_lifetime()), top, timeout).await?;
    let mut cursor = Position { height: before.next(), index: 0 };
    while cursor.height <= top {
        let page = client.entries(cursor, payer, None, timeout).await?;
        page.entries.iter().for_each(|entry| keep(SignedTransfer::from(entry.transfer).transfer));
        if page.blocks.last().is_some_and(|block| block.time_ms > last) {
            break;
        }
        cursor = page.next;
    }
    Ok(())
}

fn first_attempt(spec: &ChainSpec, order: &Order) -> Transfer {
    order.attempts(spec).next().expect("an order has attempts")
}

fn terms(transfer: &Transfer) -> Terms {
    (transfer.from, transfer.to.with_key(None), transfer.amount)
}

/// What may have been written in place of `id`, and some that may not.
fn originals(id: &str) -> Vec<String> {
    let padded = (id.len() + 1..=PADDED_LENGTH_MAX).map(|length| format!("{id:0>length$}"));
    let point = if id.contains('.') { "" } else { "." };
    let decimals =
        (1..=TRAILING_ZEROS_MAX).map(|zeros| format!("{id}{point}{}", "0".repeat(zeros)));
    padded.chain(decimals).chain([format!("+{id}")]).chain(lookalikes(id)).collect()
}
