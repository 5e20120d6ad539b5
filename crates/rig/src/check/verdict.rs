//! The promises, and what a history shows about each.

use std::fmt;

use serde::Serialize;

use crate::limits::EXAMPLES_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    Payable,
    Roots,
    Fresh,
    CaughtUp,
    Served,
    Admission,
    Conservation,
    Certainty,
    Truth,
    Spendable,
    Feed,
    Statements,
    Retention,
    Votes,
    Convergence,
}

impl Promise {
    pub const ALL: [Self; 16] = [
        Self::Saved,
        Self::Payable,
        Self::Roots,
        Self::Fresh,
        Self::CaughtUp,
        Self::Served,
        Self::Admission,
        Self::Conservation,
        Self::Certainty,
        Self::Truth,
        Self::Spendable,
        Self::Feed,
        Self::Statements,
        Self::Retention,
        Self::Votes,
        Self::Convergence,
    ];

    pub fn words(self) -> &'static str {
        match self {
            Self::Saved => "P1 a certified transfer keeps its one position",
            Self::Payable => "P2 every executed transfer can pay",
            Self::Roots => "P3 one state root a block, carried within k",
            Self::Fresh => "P4 a stale or cut-off node refuses",
            Self::CaughtUp => "P5 no vouching while behind or on a wrong root",
            Self::Served => "P6 a funded sender is not starved",
            Self::Admission => "every block obeys the reserve and the rules",
            Self::Conservation => "money is conserved",
            Self::Certainty => "what is certainly refused or expired is absent",
            Self::Truth => "balances and receipts are the ledger's",
            Self::Spendable => "what is spendable is the reserve, less pending",
            Self::Feed => "the feed is the ledger, with nothing left out",
            Self::Statements => "a statement is complete for its blocks",
            Self::Retention => "a follower throws no history away",
            Self::Votes => "no honest validator's votes conflict",
            Self::Convergence => "nodes stay up, and converge after healing",
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub promise: Promise,
    /// How many facts were held against the promise. With none, nothing is shown.
    pub checked: u64,
    pub broken: u64,
    /// The first few.
    pub counterexamples: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Findings {
    /// In the order of [`Promise::ALL`].
    pub verdicts: Vec<Verdict>,
    pub blocks: u64,
    pub transfers: u64,
    /// Transfers that a reserve window one block longer would have refused. A sender that presses
    /// against its limit and never adds to this is being given less than its due.
    pub transfers_at_limit: u64,
}

impl Findings {
    pub(super) fn new() -> Self {
        let blank =
            |promise| Verdict { promise, checked: 0, broken: 0, counterexamples: Vec::new() };
        let verdicts = Promise::ALL.map(blank).into();
        Self { verdicts, blocks: 0, transfers: 0, transfers_at_limit: 0 }
    }

    pub fn verdict(&self, promise: Promise) -> &Verdict {
        &self.verdicts[promise as usize]
    }

    pub fn broken(&self) -> Vec<Promise> {
        let broken = self.verdicts.iter().filter(|verdict| verdict.broken > 0);
        broken.map(|verdict| verdict.promise).collect()
    }

    pub fn is_clean(&self) -> bool {
        self.broken().is_empty()
    }

    pub(super) fn require(&mut self, promise: Promise, holds: bool, or: impl FnOnce() -> String) {
        let verdict = &mut self.verdicts[promise as usize];
        verdict.checked += 1;
        if !holds {
            verdict.broken += 1;
            if verdict.counterexamples.len() < EXAMPLES_MAX {
                verdict.counterexamples.push(or());
            }
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verdicts, blocks, transfers, transfers_at_limit } = self;
        write!(formatter, "{blocks} blocks, {transfers} transfers, ")?;
        write!(formatter, "{transfers_at_limit} of them at their sender's limit")?;
        for Verdict { promise, checked, broken, counterexamples } in verdicts {
            let (word, count) = match (checked, broken) {
                (0, _) => ("untested", String::new()),
                (_, 0) => ("kept", format!("{checked} checks")),
                _ => ("BROKEN", format!("{broken} of {checked} checks")),
            };
            write!(formatter, "\n{word:<9}{:<50}{count}", promise.words())?;
            for counterexample in counterexamples {
                write!(formatter, "\n           - {counterexample}")?;
            }
        }
        Ok(())
    }
}
