//! `pay --batch`: a file of orders. Each pays at most once, so the command can be run again.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fmt,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use rayon::prelude::*;
use serde::Serialize;
use tollway_client::{Client, Key, OrderOutcome, Update};
use tollway_protocol::{AccountId, Certificate, Code, Order, Position, TransferId, api::Hex};

use super::{
    batch_file::{self, Declared, Names},
    reasons::because,
};
use crate::{
    connection::Connection,
    csv_file,
    exit::Exit,
    key_options::{self, KeyOptions},
    output::{Output, progress},
};

/// So many payers' keys are asked about before anything is sent, and the others' only if they are refused.
const PAYERS_ASKED_FIRST_MAX: usize = 64;

#[derive(Serialize)]
struct Report {
    counts: BTreeMap<Status, usize>,
    /// In the order of the file.
    orders: Vec<Line>,
    /// Each may cover several orders.
    certificates: Vec<Hex<Arc<Certificate>>>,
}

#[derive(Serialize)]
struct Line {
    order: String,
    id: TransferId,
    status: Status,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<Position>,
    /// Which of the report's certificates proves it.
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    opened: Option<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<Code>,
}

/// The last that any order has decides the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    Paid,
    Refused,
    Expired,
    Cancelled,
    Conflict,
    Unknown,
}

pub async fn pay(
    file: &Path,
    declared: Declared,
    key: &KeyOptions,
    connection: &Connection,
    output: Output,
) -> Result<()> {
    if key.is_given() {
        declared.require_total().context(Exit::Usage)?;
    }
    let client = connection.client()?;
    let (names, orders) = csv_file::read(file, |file| batch_file::read(file, declared))?;
    let keys = keys(&orders, key, &client, connection).await?;
    let first_key = keys[&orders[0].payer()].clone();
    if key.is_given() {
        let payers = busiest_payers(&orders).map(|payer| (payer, &keys[&payer]));
        client.learn_keys(&Vec::from_iter(payers), *connection.timeout / 10).await;
    }
    let orders = orders.into_iter().map(|order| (order, keys[&order.payer()].clone())).collect();
    let outcomes = pay_showing_progress(&client, orders, connection).await;
    let opened = client.opened_accounts(&outcomes, *connection.timeout).await;

    let report = Report::new(names, &outcomes, &opened);
    output.print_done(&report)?;
    let lacks_number = outcomes.iter().zip(&opened).any(|(outcome, opened)| {
        outcome.payment().is_some_and(|payment| payment.signed.transfer.opens_account())
            && opened.is_none()
    });
    let worst = report.counts.keys().last().copied().unwrap_or(Status::Paid);
    if lacks_number || worst == Status::Unknown {
        let why = client.why_unreachable().map(|why| format!(" ({why})")).unwrap_or_default();
        let why = why + &key_options::blame(&first_key);
        let advice = anyhow!("some orders are still open{why}. Run the same command again");
        return Err(advice.context(Exit::Unknown));
    }
    // Exit code 3 would say that nothing changed, and invite placing the whole file anew.
    match worst {
        Status::Paid => Ok(()),
        Status::Conflict => Err(anyhow!("some were paid on other terms").context(Exit::Duplicate)),
        _ => {
            Err(anyhow!("only the orders that are listed may be placed anew")
                .context(Exit::Partial))
        }
    }
}

async fn keys(
    orders: &[Order],
    given: &KeyOptions,
    client: &Client,
    connection: &Connection,
) -> Result<HashMap<AccountId, Key>> {
    let payers: HashSet<_> = orders.iter().map(Order::payer).collect();
    if given.is_given() {
        let key = given.of(orders[0].payer(), client, connection).await?;
        return Ok(payers.into_iter().map(|payer| (payer, key.clone())).collect());
    }
    let test_key = key_options::test_keys(&connection.trust, client.spec());
    payers.into_par_iter().map(|payer| Ok((payer, test_key(payer)?))).collect()
}

fn busiest_payers(orders: &[Order]) -> impl Iterator<Item = AccountId> {
    let mut rows = HashMap::<_, usize>::new();
    orders.iter().for_each(|order| *rows.entry(order.payer()).or_default() += 1);
    let mut payers = Vec::from_iter(rows);
    payers.sort_unstable_by_key(|&(_, rows)| std::cmp::Reverse(rows));
    payers.into_iter().take(PAYERS_ASKED_FIRST_MAX).map(|(payer, _)| payer)
}

async fn pay_showing_progress(
    client: &Client,
    orders: Vec<(Order, Key)>,
    connection: &Connection,
) -> Vec<OrderOutcome> {
    let mut outcomes = vec![OrderOutcome::Unknown { last_refusal: None }; orders.len()];
    let (bar, mut declined) = (progress("paying", orders.len() as u64), HashSet::new());
    let mut updates = client.pay_each_with(orders, None, *connection.timeout);
    while let Some(updates) = updates.next().await {
        for (index, update) in updates {
            match update {
                Update::Declined(_) => _ = declined.insert(index),
                Update::Done(outcome) => {
                    outcomes[index] = outcome;
                    declined.remove(&index);
                    bar.inc(1);
                }
            }
        }
        bar.set_message(match declined.len() {
            0 => "paying".into(),
            count => format!("paying, with {count} declined for now"),
        });
    }
    outcomes
}

impl Report {
    fn new(names: Names, outcomes: &[OrderOutcome], opened: &[Option<AccountId>]) -> Self {
        let mut report = Self { counts: BTreeMap::new(), orders: vec![], certificates: vec![] };
        let mut numbers = HashMap::new();
        for (((order, id), outcome), &opened) in names.into_iter().zip(outcomes).zip(opened) {
            let (status, code) = match *outcome {
                OrderOutcome::Paid(_) => (Status::Paid, None),
                OrderOutcome::Conflict(_) => (Status::Conflict, None),
                OrderOutcome::Cancelled(_) => (Status::Cancelled, None),
                OrderOutcome::Refused(code) => (Status::Refused, Some(code)),
                OrderOutcome::Expired { last_refusal } => (Status::Expired, last_refusal),
                OrderOutcome::Unknown { last_refusal } => (Status::Unknown, last_refusal),
            };
            let certificate = outcome.payment().map(|payment| {
                *numbers.entry(Arc::as_ptr(&payment.certificate)).or_insert_with(|| {
                    report.certificates.push(Hex(payment.certificate.clone()));
                    report.certificates.len() - 1
                })
            });
            let position = outcome.payment().map(|payment| payment.position);
            *report.counts.entry(status).or_default() += 1;
            report.orders.push(Line { order, id, status, position, certificate, opened, code });
        }
        report
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// It lists the accounts that were opened, and the orders that were not paid.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Line { order, status, opened, code, .. } in &self.orders {
            match (status, opened) {
                (Status::Paid, None) => {}
                (Status::Paid, Some(account)) => {
                    writeln!(formatter, "{order:?} opened account {account}")?
                }
                _ => writeln!(formatter, "{order:?}: {status}{}", because(*code))?,
            }
        }
        let counts = self.counts.iter().map(|(status, count)| format!("{status}: {count}"));
        formatter.write_str(&Vec::from_iter(counts).join(", "))
    }
}
