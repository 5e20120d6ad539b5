//! `pay --batch`: a file of orders. Each pays at most once, so the command can be run again.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use rayon::prelude::*;
use serde::Serialize;
use tollway_client::{Client, OrderOutcome, Update};
use tollway_datadir::secret_file;
use tollway_protocol::{
    AccountId, Amount, Certificate, ChainSpec, Code, Order, Payee, Position, SecretKey, Timestamp,
    TransferId, api::Hex,
};

use super::{Connection, pay::because};
use crate::{
    csv_file::{self, Column, Content, CsvFile},
    exit::Exit,
    output::{Output, progress},
};

/// So many payers' keys are asked about before anything is sent, and the others' only if they are refused.
const PAYERS_ASKED_FIRST_MAX: usize = 64;

const COLUMNS: [Column; 6] = [
    Column { names: &["order", "order_id"], content: Content::Text, is_required: true },
    Column { names: &["placed_at"], content: Content::NumberOrKey, is_required: true },
    Column { names: &["from"], content: Content::NumberOrKey, is_required: true },
    Column { names: &["to"], content: Content::NumberOrKey, is_required: true },
    Column { names: &["amount"], content: Content::Money, is_required: true },
    Column { names: &["reference"], content: Content::Text, is_required: false },
];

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

/// An account's number, or the public key of one to open.
struct To(Payee);

impl FromStr for To {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(Self(text.parse().map(Payee::New).or_else(|_| text.parse().map(Payee::Account))?))
    }
}

pub async fn pay(
    file: &Path,
    key: Option<&PathBuf>,
    connection: &Connection,
    output: Output,
) -> Result<()> {
    let client = connection.client()?;
    let (names, orders) = csv_file::read(file, |file| read(file))?;
    super::respelt::guard(&connection.trust, &client, &names, &orders, *connection.timeout).await?;
    let keys = keys(&orders, key, connection, client.spec())?;
    if key.is_some() {
        let payers = busiest_payers(&orders).map(|payer| (payer, &*keys[&payer]));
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

/// Each order's id as the file has it, with its transfers' id.
type Names = Vec<(String, TransferId)>;

/// The whole file is checked before anything is paid.
fn read(file: impl std::io::Read) -> Result<(Names, Vec<Order>)> {
    let (mut names, mut orders, mut seen) = (Vec::new(), Vec::new(), HashSet::new());
    CsvFile::new(file, &COLUMNS)?.for_each(|[name, placed_at, from, to, amount, reference]| {
        ensure!(reference.is_empty(), "an order has no reference: rename or remove that column");
        let name = name.id()?;
        let To(to) = to.parse("an account's number, or a public key to open one for")?;
        let (placed_at, from) = (Timestamp(placed_at.number()?), AccountId(from.number()?));
        let order = Order::new(&name, placed_at, from, to, Amount(amount.number()?))?;
        ensure!(seen.insert(order.transfer_id()), "an earlier row has this order, time and payer");
        names.push((name, order.transfer_id()));
        orders.push(order);
        Ok(())
    })?;
    Ok((names, orders))
}

fn keys(
    orders: &[Order],
    file: Option<&PathBuf>,
    connection: &Connection,
    spec: &ChainSpec,
) -> Result<HashMap<AccountId, Arc<SecretKey>>> {
    let payers: HashSet<_> = orders.iter().map(Order::payer).collect();
    if let Some(file) = file {
        let key = Arc::new(SecretKey::from_seed(secret_file::read(file)?));
        return Ok(payers.into_iter().map(|payer| (payer, key.clone())).collect());
    }
    let seed = connection.trust.folder().and_then(|folder| folder.test_seed().ok());
    let test_key = |payer: AccountId| {
        let seed = seed.filter(|_| payer.0 < spec.genesis().state.accounts);
        let seed = seed.with_context(|| format!("give --key for account {payer}"))?;
        Ok((payer, seed.account_key(payer).into()))
    };
    payers.into_par_iter().map(test_key).collect()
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
    orders: Vec<(Order, Arc<SecretKey>)>,
    connection: &Connection,
) -> Vec<OrderOutcome> {
    let mut outcomes = vec![OrderOutcome::Unknown { last_refusal: None }; orders.len()];
    let (bar, mut declined) = (progress("paying", orders.len() as u64), HashSet::new());
    let mut updates = client.pay_each(orders, *connection.timeout);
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

#[cfg(test)]
mod tests {
    use super::*;

    const ROW: &str = "a,1800000000000,1,2,5\n";

    fn orders(rows: &str) -> Result<Vec<Order>> {
        Ok(read(format!("order,placed_at,from,to,amount\n{rows}").as_bytes())?.1)
    }

    #[test]
    fn a_file_saved_another_way_has_the_same_orders() {
        let saved =
            "Monday\r\nAmount;To;From;Placed at;Order ID\r\n;;;;\r\n5; 2;1;1800000000000;a\r\n";
        assert_eq!(read(saved.as_bytes()).unwrap().1, orders(ROW).unwrap());
    }

    #[test]
    fn an_id_is_taken_as_written_or_refused() {
        let with_id = |id: &str| orders(&ROW.replacen('a', id, 1));
        for id in ["a b", "007", "12e45678", "4E-12", "2027010906450001", "1.5", "e+", "café"] {
            let (time, to) = (Timestamp(1_800_000_000_000), Payee::Account(AccountId(2)));
            let order = Order::new(id, time, AccountId(1), to, Amount(5)).unwrap();
            assert_eq!(with_id(id).unwrap(), [order]);
        }
        let padded = ["a ", " a", "\"A17  \"", "a\t", "a\u{a0}", "\u{feff}a"];
        let shortened = [
            "2.02701E+15",
            "\"2,02701E+15\"",
            "1E+15",
            "2.027e+15",
            "2.027E15",
            "#REF!",
            "=\"007\"",
        ];
        for (ids, cause) in [(&padded[..], "space around it"), (&shortened[..], "spreadsheet")] {
            for id in ids {
                let message = format!("{:#}", with_id(id).unwrap_err());
                assert!(message.starts_with("line 2") && message.contains(cause), "{message}");
            }
        }
    }

    #[test]
    fn a_comma_in_an_amount_is_refused_in_whichever_column_that_is() {
        let key = SecretKey::from_seed([1; 32]).public();
        for (columns, row) in [
            ("order,from,amount,to", "a,1,AMOUNT,2".to_owned()),
            ("order,from,amount,to", format!("a,1,AMOUNT,{key}")),
            ("order,amount,from,to", "a,AMOUNT,1,2".into()),
            ("order,from,to,amount", "a,1,2,AMOUNT".into()),
            ("from,to,amount,order", "1,2,AMOUNT,a".into()),
        ] {
            let file = format!("placed_at,{columns},note\n1800000000000,{row}\n");
            let with_amount = |amount| read(file.replace("AMOUNT", amount).as_bytes());
            with_amount("1020").unwrap();
            for amount in ["1,020", "12,50", "12,5"] {
                let message = format!("{:#}", with_amount(amount).unwrap_err());
                assert!(message.contains("line 2: `amount` may be"), "{file}: {message}");
            }
        }
    }

    #[test]
    fn the_rest_of_an_amount_with_its_currency_is_not_taken_for_a_note() {
        let with_end = |end| {
            let file = format!("order,placed_at,from,to,amount,note\na,1800000000000,1,2,{end}\n");
            read(file.as_bytes())
        };
        with_end("25,100 Main Street").unwrap();
        for end in ["25,000 EUR", "12,50 €", "1250,000"] {
            let message = format!("{:#}", with_end(end).unwrap_err());
            assert!(message.contains("line 2: `amount` may be"), "{end}: {message}");
        }
    }

    #[test]
    fn mistakes_are_named() {
        let cases = [
            ("a,1800000000000,1,3,6\n", "line 3: an earlier row"),
            ("b,1800000000,1,2,5\n", "line 3: an order's time"),
            ("b,1.8E+12,1,2,5\n", "line 3: `placed_at`"),
            (",1800000000000,1,2,5\n", "line 3: an order's id"),
            ("Total,,,,5\n", "line 3: `to` is empty"),
        ];
        for (row, expected) in cases {
            let message = format!("{:#}", orders(&format!("{ROW}{row}")).unwrap_err());
            assert!(message.contains(expected), "{row:?} gave {message:?}");
        }
    }
}
