//! Traces: which transfers fall due, and when.

mod plan;
mod shard;
mod traffic;

use std::{
    fmt,
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tollway_protocol::{AccountId, Amount};

pub use self::{
    plan::Plan,
    shard::Shard,
    traffic::{JunkKind, Traffic},
};
use crate::table::{self, Fields};

const COLUMNS: &str = "at_us,from,to,amount,fee_limit,kind";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub at_us: u64,
    pub terms: Terms,
    pub kind: Kind,
}

/// Two rows are *equal* when their terms are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Terms {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub fee_limit: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Pay,
    /// Sent with a corrupt signature.
    Forged,
    /// The signed bytes of the nearest earlier equal `Pay` or `Raced` row.
    Repeat,
    /// Sent once, with an expiry that no block can meet.
    Expiring,
    /// Sent to one node, with the next `Raced` row or repeat of one going to the next node.
    Raced,
}

/// A trace that can be read any number of times, and is never in memory all at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trace {
    File(PathBuf),
    Generated(Traffic),
}

pub type Rows = Box<dyn Iterator<Item = Result<Row>> + Send>;

impl Trace {
    pub fn rows(&self) -> Result<Rows> {
        Ok(match self {
            Self::File(path) => Box::new(table::read(path, COLUMNS, in_order())?),
            Self::Generated(traffic) => Box::new(traffic.rows().map(Ok)),
        })
    }

    /// Writes `rows`, which are sorted by time, to a file.
    pub fn write(path: &Path, rows: impl IntoIterator<Item = Row>) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut file = BufWriter::new(file);
        writeln!(file, "{COLUMNS}")?;
        for Row { at_us, terms: Terms { from, to, amount, fee_limit }, kind } in rows {
            writeln!(file, "{at_us},{from},{to},{amount},{fee_limit},{kind}")?;
        }
        file.flush()?;
        Ok(Self::File(path.to_owned()))
    }
}

impl Terms {
    pub fn new(from: u32, to: u32, amount: u64, fee_limit: u64) -> Self {
        let (amount, fee_limit) = (Amount(amount), Amount(fee_limit));
        Self { from: AccountId(from), to: AccountId(to), amount, fee_limit }
    }

    /// The most that the transfer can cost its sender, unless it is invalid.
    pub fn worst_case_debit(&self, fee: Amount) -> Option<u64> {
        let is_valid = self.from != self.to && self.amount.0 > 0 && self.fee_limit >= fee;
        self.amount.0.checked_add(self.fee_limit.0).filter(|_| is_valid)
    }
}

impl Kind {
    /// Whether the row is a transfer of its own that a block may hold, if its terms allow.
    pub fn may_commit(self) -> bool {
        matches!(self, Self::Pay | Self::Expiring | Self::Raced)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Pay => "pay",
            Self::Forged => "forged",
            Self::Repeat => "repeat",
            Self::Expiring => "expiring",
            Self::Raced => "raced",
        })
    }
}

fn in_order() -> impl FnMut(&mut Fields<'_>) -> Result<Row> {
    let mut latest_us = 0;
    move |fields| {
        let at_us = fields.parse()?;
        ensure!(at_us >= latest_us, "the rows are not sorted by `at_us`");
        latest_us = at_us;
        let (from, to) = (account(fields.parse()?), account(fields.parse()?));
        let terms = Terms { from, to, amount: fields.parse()?, fee_limit: fields.parse()? };
        let kind = match fields.text()? {
            "pay" => Kind::Pay,
            "forged" => Kind::Forged,
            "repeat" => Kind::Repeat,
            "expiring" => Kind::Expiring,
            "raced" => Kind::Raced,
            other => bail!("`{other}` is no kind of row"),
        };
        Ok(Row { at_us, terms, kind })
    }
}

/// A number too large for the wire becomes one that is just as surely no account's.
fn account(number: u64) -> AccountId {
    AccountId(number.try_into().unwrap_or(u32::MAX))
}
