//! A file of orders, which is read exactly or refused before anything is paid.

use std::{collections::HashSet, io::Read, str::FromStr};

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Args, ValueEnum};
use tollway_csv::{Cell, Column, Content, CsvFile, Ids};
use tollway_protocol::{AccountId, Action, Amount, Order, Payee, Timestamp, TransferId};

use super::mandates::AtOpening;

const MANDATE_HELP: &str =
    "An account that may draw from every account that the file opens, within --cap and --per";

const CONTROLLER_NAMES: &[&str] = &["controller", "controller_id", "controller_account"];

const COLUMNS: [Column; 6] = [
    Column { names: &["order", "order_id"], content: Content::Text, is_required: true },
    Column { names: &["placed_at"], content: Content::Number, is_required: true },
    Column { names: &["from"], content: Content::Number, is_required: true },
    Column { names: &["to"], content: Content::NumberOrKey, is_required: true },
    Column { names: &["amount"], content: Content::Money, is_required: true },
    Column { names: CONTROLLER_NAMES, content: Content::Number, is_required: false },
];

/// What the commands and the API call the terms that a batch cannot set, as [`CsvFile::headings`] spells them.
const OTHER_TERMS: &[&str] = &[
    "action", "cap", "dailycap", "for", "hold", "holdfor", "key", "kind", "lastsms", "leg", "legs",
    "lifetime", "owner", "per", "ref", "refid", "refno", "split", "terms",
];

/// These name such a term anywhere in a heading.
const OTHER_TERMS_PARTS: &[&str] =
    &["expir", "feelimit", "mandate", "maxfee", "publickey", "reference", "resetsat"];

/// What the caller says of the file.
#[derive(Args, Clone, Copy, Default)]
#[command(mut_arg("mandate_to", |it| it.conflicts_with("from").help(MANDATE_HELP)))]
#[command(mut_arg("cap", |it| it.conflicts_with("from")), mut_arg("period", |it| it.conflicts_with("from")))]
#[command(mut_arg("resets_at", |it| it.conflicts_with("from")))]
pub struct Declared {
    /// The form of that file's ids. A spreadsheet would change any other, and the order be paid twice.
    #[arg(long, value_name = "FORM", value_enum, default_value_t, conflicts_with = "from")]
    ids: IdForm,
    /// The sum of that file's amounts. It shows a row that is lost, added or changed, so a real key
    /// pays no file without it.
    #[arg(long, value_name = "AMOUNT", conflicts_with = "from")]
    total: Option<u128>,
    #[command(flatten)]
    mandate: AtOpening,
}

impl Declared {
    /// Nothing in a file shows that it was cut between rows, or that a format has dropped digits.
    pub fn require_total(self) -> Result<()> {
        ensure!(
            self.total.is_some(),
            "this run sent nothing: give --total, the sum of the file's amounts. Take it from where the file was \
             made, and not from the file, which may have lost rows or digits on its way"
        );
        Ok(())
    }
}

#[derive(Clone, Copy, Default, ValueEnum)]
enum IdForm {
    /// Such as fare-1, or a UUID.
    #[default]
    Text,
    /// Up to 11 digits, and with no leading zero wherever the order is paid.
    Integers,
    /// As text, or else in square brackets that are no part of the id: [000123].
    Bracketed,
}

/// Each order's id, with its transfers' id.
pub type Names = Vec<(String, TransferId)>;

/// An account's number, or the public key of one to open.
struct To(Payee);

impl FromStr for To {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(Self(text.parse().map(Payee::New).or_else(|_| text.parse().map(Payee::Account))?))
    }
}

pub fn read(file: impl Read, declared: Declared) -> Result<(Names, Vec<Order>)> {
    let ids = match declared.ids {
        IdForm::Text => Ids::Text,
        IdForm::Integers => Ids::Integers,
        IdForm::Bracketed => Ids::Bracketed,
    };
    let file = CsvFile::new(file, &COLUMNS)?;
    let headings = file.headings().to_vec();
    let (mut names, mut orders, mut seen, mut sum) = (Vec::new(), Vec::new(), HashSet::new(), 0);
    let mut has_opening = false;
    file.for_each(|row| {
        let [name, placed_at, from, to, amount, controller] = row.cells();
        for (place, _) in row.others().filter(|(_, value)| !value.is_empty()) {
            check_no_term(&headings[place], place)?;
        }
        let name = id(name, ids)?;
        let (placed_at, from) = (Timestamp(placed_at.unrounded()?), AccountId(from.number()?));
        let (to, amount) = (payee(to, controller)?, Amount(amount.number()?));
        let to = match to.terms().action {
            Action::Open { owner, controller } => {
                Action::open(owner, controller, declared.mandate.get()).into()
            }
            _ => to,
        };
        has_opening |= to.opened_key().is_some();
        let order = Order::new(&name, placed_at, from, to, amount)?;
        ensure!(seen.insert(order.transfer_id()), "an earlier row has this order, time and payer");
        names.push((name, order.transfer_id()));
        orders.push(order);
        sum += u128::from(amount.0);
        Ok(())
    })?;
    ensure!(
        has_opening || declared.mandate.get().is_none(),
        "--mandate-to is for the accounts that it opens, and it opens none. Use `mandate` for one that exists"
    );
    if let Some(total) = declared.total {
        ensure!(
            sum == total,
            "its {} amounts add up to {sum}, and --total is {total}",
            orders.len()
        );
    }
    Ok((names, orders))
}

/// Not every user of the reader takes integers, so it does not offer them.
fn id(cell: Cell, ids: Ids) -> Result<String> {
    cell.id(ids).map_err(|error| match cell.id(Ids::Integers) {
        Ok(_) => anyhow!(
            "{error}. If your ids are plain integers wherever they are paid, `--ids integers` will do"
        ),
        Err(_) => error,
    })
}

fn payee(to: Cell, controller: Cell) -> Result<Payee> {
    let To(to) = to.parse("an account's number, or a public key to open one for")?;
    if controller.is_empty() {
        return Ok(to);
    }
    let Payee::New(owner) = to else {
        bail!(
            "it names a controller, but opens no account. Leave `controller` empty where `to` is an \
             account's number, and use `set-controller` for an account that exists"
        )
    };
    Ok(Action::Open { owner, controller: Some(AccountId(controller.number()?)) }.into())
}

/// To ignore such a column would pay on other terms than its writer meant.
fn check_no_term(heading: &str, place: usize) -> Result<()> {
    let column = place + 1;
    ensure!(
        !heading.contains("control"),
        "column {column} may name a controller. If it does, call it `controller`. If not, call it `note`"
    );
    ensure!(
        !OTHER_TERMS.contains(&heading) && !OTHER_TERMS_PARTS.iter().any(|it| heading.contains(it)),
        "column {column} ({heading}) may give a term that a batch cannot set. Pay such orders with `--order` or \
         a library. If it is only a note, call it `note`"
    );
    Ok(())
}

#[cfg(test)]
mod tests;
