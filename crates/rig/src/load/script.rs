//! What a shard is to send, worked out from the trace alone, the same each time it is read.

use std::{cmp::Reverse, collections::VecDeque, sync::Arc};

use anyhow::{Context, Result};
use foldhash::{HashMap, HashSet};
use tollway_protocol::{AccountId, Amount};

use crate::{
    limits::{CREDIT_AGE_US, HOT_SENDERS_MAX},
    trace::{Kind, Row, Rows, Shard, Terms, Trace},
};

/// A sender is hot if it has at least this many rows, and one in this many of the trace's.
const HOT_ROWS: u64 = 500;

/// A row's index among those of its shard.
pub type Slot = usize;

#[derive(Clone, Copy, Debug)]
pub struct Line {
    /// The row's number in the whole trace.
    pub number: u64,
    pub slot: Slot,
    pub row: Row,
    pub part: Part,
    /// The slot whose id the row carries.
    pub id_of: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Payment {
        prospect: Prospect,
        is_repeated: bool,
    },
    Invalid,
    Forgery,
    Expiring,
    Repeat {
        original: Slot,
        original_at_us: u64,
    },
    /// A `raced` row, which is its own original, or a repeat of one.
    Raced {
        original: Slot,
        original_at_us: u64,
    },
}

impl Part {
    /// For signed bytes that several rows may send: the first such row, and when it was due.
    pub fn original(self) -> Option<(Slot, u64)> {
        match self {
            Self::Repeat { original, original_at_us }
            | Self::Raced { original, original_at_us } => Some((original, original_at_us)),
            _ => None,
        }
    }
}

/// Whether the sender has the money, going by the trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prospect {
    /// Covered by the opening balance and by old credits. It must commit.
    Funded,
    /// Covered only if credits that are newer, or yet to come, arrive.
    Hopeful,
    /// Not covered by all that the trace ever pays its sender.
    Hopeless,
}

/// What a first reading of the trace shows.
#[derive(Clone)]
pub struct Script {
    trace: Trace,
    shard: Shard,
    fee: Amount,
    opening: Arc<[u64]>,
    /// Each account's opening balance, and everything that the trace pays it.
    ceilings: Arc<[u64]>,
    repeated: Arc<HashSet<Terms>>,
    pub hot_senders: Vec<AccountId>,
    /// In this shard.
    pub rows: usize,
    /// When the last row of any shard is due.
    pub length_us: u64,
}

impl Script {
    pub fn survey(trace: &Trace, shard: Shard, fee: Amount, opening: Vec<u64>) -> Result<Self> {
        let (mut ceilings, mut sent) = (opening.clone(), vec![0_u32; opening.len()]);
        let mut repeated = HashSet::default();
        let (mut rows, mut payments, mut length_us) = (0, 0, 0);
        for row in trace.rows()? {
            let Row { at_us, terms, kind } = row?;
            length_us = at_us;
            rows += usize::from(shard.holds(&terms));
            let exist = terms.from.max(terms.to).index() < opening.len();
            if kind == Kind::Repeat && shard.holds(&terms) {
                repeated.insert(terms);
            } else if kind == Kind::Pay && exist && terms.worst_case_debit(fee).is_some() {
                payments += 1;
                sent[terms.from.index()] = sent[terms.from.index()].saturating_add(1);
                let ceiling = &mut ceilings[terms.to.index()];
                *ceiling = ceiling.saturating_add(terms.amount.0);
            }
        }
        let is_hot = |&(_, rows): &(u32, u32)| u64::from(rows) >= HOT_ROWS.max(payments / HOT_ROWS);
        let mut hot: Vec<_> = (0..).zip(sent).filter(is_hot).collect();
        hot.sort_by_key(|&(_, rows)| Reverse(rows));
        hot.truncate(HOT_SENDERS_MAX);
        Ok(Self {
            trace: trace.clone(),
            shard,
            fee,
            opening: opening.into(),
            ceilings: ceilings.into(),
            repeated: Arc::new(repeated),
            hot_senders: hot.into_iter().map(|(account, _)| AccountId(account)).collect(),
            rows,
            length_us,
        })
    }

    pub fn lines(&self) -> Result<Lines> {
        let purse = |(&opening, &ceiling): (&u64, &u64)| Purse { sure: opening.into(), ceiling };
        Ok(Lines {
            rows: (0..).zip(self.trace.rows()?),
            purses: self.opening.iter().zip(self.ceilings.iter()).map(purse).collect(),
            young_credits: VecDeque::new(),
            originals: HashMap::default(),
            forgeries: HashMap::default(),
            slot: 0,
            script: self.clone(),
        })
    }
}

struct Purse {
    /// What is left if every earlier row that may commit does, and only old credits arrive.
    sure: i128,
    /// What is left if only the funded ones commit, and every credit arrives.
    ceiling: u64,
}

struct Original {
    /// What a repeat of it is.
    repeat: Part,
    id_of: Slot,
}

pub struct Lines {
    script: Script,
    rows: std::iter::Zip<std::ops::RangeFrom<u64>, Rows>,
    purses: Vec<Purse>,
    young_credits: VecDeque<Row>,
    /// The latest `pay` or `raced` row with each of the terms that get repeated.
    originals: HashMap<Terms, Original>,
    /// Forgeries that no equal `pay` row has followed yet. The next one takes the same id.
    forgeries: HashMap<Terms, Slot>,
    slot: Slot,
}

impl Iterator for Lines {
    type Item = Result<Line>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (number, row) = match self.rows.next()? {
                (number, Ok(row)) => (number, row),
                (_, Err(error)) => return Some(Err(error)),
            };
            // Other shards' rows move the same money.
            let prospect = row.kind.may_commit().then(|| self.weigh(row)).flatten();
            if self.script.shard.holds(&row.terms) {
                return Some(self.cast(number, row, prospect));
            }
        }
    }
}

impl Lines {
    fn cast(&mut self, number: u64, row: Row, prospect: Option<Prospect>) -> Result<Line> {
        let (slot, terms) = (self.slot, row.terms);
        self.slot += 1;
        let (part, id_of) = match row.kind {
            Kind::Forged => (Part::Forgery, *self.forgeries.entry(terms).or_insert(slot)),
            Kind::Expiring => (Part::Expiring, slot),
            Kind::Repeat => {
                let original = self.originals.get(&terms);
                let &Original { repeat, id_of } =
                    original.with_context(|| format!("row {number} repeats no earlier row"))?;
                (repeat, id_of)
            }
            Kind::Raced => {
                let part = Part::Raced { original: slot, original_at_us: row.at_us };
                if self.script.repeated.contains(&terms) {
                    self.originals.insert(terms, Original { repeat: part, id_of: slot });
                }
                (part, slot)
            }
            Kind::Pay => {
                let id_of = self.forgeries.remove(&terms).unwrap_or(slot);
                let is_repeated = self.script.repeated.contains(&terms);
                if is_repeated {
                    let repeat = Part::Repeat { original: slot, original_at_us: row.at_us };
                    self.originals.insert(terms, Original { repeat, id_of });
                }
                let part = prospect.map(|prospect| Part::Payment { prospect, is_repeated });
                (part.unwrap_or(Part::Invalid), id_of)
            }
        };
        Ok(Line { number, slot, row, part, id_of })
    }

    /// `None` if the row is invalid.
    fn weigh(&mut self, row: Row) -> Option<Prospect> {
        let is_old = |credit: &mut Row| row.at_us - credit.at_us >= CREDIT_AGE_US;
        while let Some(Row { terms, .. }) = self.young_credits.pop_front_if(is_old) {
            self.purses[terms.to.index()].sure += i128::from(terms.amount.0);
        }
        let (terms, fee) = (row.terms, self.script.fee);
        let debit = terms.worst_case_debit(fee)?;
        let payee_exists = terms.to.index() < self.purses.len();
        let purse = self.purses.get_mut(terms.from.index());
        let Some(purse) = purse.filter(|purse| payee_exists && debit <= purse.ceiling) else {
            return Some(Prospect::Hopeless);
        };
        let is_funded = row.kind == Kind::Pay && i128::from(debit) <= purse.sure;
        let cost = terms.amount.0 + fee.0;
        purse.sure -= i128::from(cost);
        if !is_funded {
            return Some(Prospect::Hopeful);
        }
        purse.ceiling -= cost;
        self.young_credits.push_back(row);
        Some(Prospect::Funded)
    }
}

#[cfg(test)]
mod tests {
    use super::{Prospect::*, *};

    fn lines(rows: &[(u64, Terms, Kind)], opening: &[u64]) -> Vec<Line> {
        let folder = tempfile::tempdir().unwrap();
        let rows = rows.iter().map(|&(ms, terms, kind)| Row { at_us: ms * 1000, terms, kind });
        let trace = Trace::write(&folder.path().join("trace.csv"), rows).unwrap();
        let script = Script::survey(&trace, Shard::WHOLE, Amount(1), opening.to_vec()).unwrap();
        script.lines().unwrap().map(Result::unwrap).collect()
    }

    #[test]
    fn a_credit_funds_a_row_only_once_it_is_three_seconds_old() {
        let cases = [
            (0, Terms::new(1, 2, 100, 1), Funded),
            (2999, Terms::new(2, 3, 9, 1), Hopeful),
            (3000, Terms::new(2, 3, 89, 1), Funded),
            (3000, Terms::new(2, 3, 10, 1), Hopeless),
            (3000, Terms::new(1, 4, 1, 1), Hopeless),
            (3000, Terms::new(4, 1, 1, 1), Hopeless),
        ];
        let lines = lines(&cases.map(|(ms, terms, _)| (ms, terms, Kind::Pay)), &[0, 500, 0, 0]);
        for (line, (.., prospect)) in lines.iter().zip(cases) {
            assert_eq!(line.part, Part::Payment { prospect, is_repeated: false }, "{line:?}");
        }
    }

    #[test]
    fn a_repeat_has_the_nearest_payments_id_and_a_forgery_the_next_ones() {
        use Kind::*;
        let rows = [Pay, Forged, Pay, Repeat, Pay].map(|kind| (0, Terms::new(1, 0, 5, 1), kind));
        let lines = lines(&rows, &[0, 500]);
        assert_eq!(lines.iter().map(|line| line.id_of).collect::<Vec<_>>(), [0, 1, 1, 1, 4]);
        assert_eq!(lines[3].part, Part::Repeat { original: 2, original_at_us: 0 });
    }
}
