//! What the client was told, against what the ledger holds.

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use rayon::slice::ParallelSliceMut;
use tollway_protocol::Position;

use super::{
    Findings, Wrong,
    ledger::{Entry, Ledger},
};
use crate::{
    load::Run,
    outcomes::{Answer, Outcome},
    trace::{Kind, Row, Shard, Trace},
};

/// Each row of a shard beside its answer. Fails unless they match one for one.
pub fn pair(
    trace: &Trace,
    shard: Shard,
    mut answers: impl Iterator<Item = Result<Answer>>,
    mut visit: impl FnMut(Row, Answer),
) -> Result<()> {
    for (number, row) in (0..).zip(trace.rows()?) {
        let row = row?;
        if shard.holds(&row.terms) {
            let answer = answers.next().transpose()?.filter(|answer| answer.row == number);
            visit(row, answer.with_context(|| format!("row {number} has no outcome"))?);
        }
    }
    ensure!(answers.next().is_none(), "there are more outcomes than rows");
    Ok(())
}

/// Matches the `pay` rows with the transfers in the ledger, one for one.
pub struct Matching<'a> {
    ledger: &'a Ledger,
    /// By block and index.
    claimed: Vec<Vec<bool>>,
    /// The `pay` rows that got no certificate, by id.
    uncertified: HashMap<[u8; 16], (Row, Answer)>,
    /// The `repeat` rows that were called refused, by id.
    refused_repeats: HashMap<[u8; 16], Answer>,
    findings: Findings,
}

impl<'a> Matching<'a> {
    pub fn new(ledger: &'a Ledger) -> Self {
        let claimed = ledger.blocks.iter().map(|block| vec![false; block.transfers.len()]);
        let (uncertified, refused_repeats, findings) = Default::default();
        Self { ledger, claimed: claimed.collect(), uncertified, refused_repeats, findings }
    }

    pub fn add(&mut self, row: Row, answer: Answer) {
        let Some(position) = answer.outcome.position() else {
            if row.kind.may_commit() {
                self.uncertified.insert(answer.id.0, (row, answer));
            } else if row.kind == Kind::Repeat && answer.outcome != Outcome::Unknown {
                self.refused_repeats.insert(answer.id.0, answer);
            }
            return;
        };
        let found = self.ledger.get(position);
        let example = || format!("{answer:?} is for {row:?}, and the ledger has {found:?}");
        if found != Some(&Entry { id: answer.id, terms: row.terms }) {
            self.findings.add(Wrong::Misplaced, example);
        } else if row.kind == Kind::Forged {
            self.findings.add(Wrong::Forgery, example);
        } else if row.kind.may_commit() && std::mem::replace(self.claim(position), true) {
            self.findings.add(Wrong::SharedPosition, example);
        }
    }

    /// Accounts for the shard's other transfers in the blocks of the run.
    pub fn finish(mut self, run: &Run) -> Findings {
        let (shard, before_run) = (run.shard, run.height_before);
        let blocks = self.ledger.by_height().zip(&self.claimed);
        for ((height, block), claimed) in blocks.filter(|((height, _), _)| *height > before_run) {
            for (index, (entry, &is_claimed)) in block.transfers.iter().zip(claimed).enumerate() {
                if let Some(repeat) = self.refused_repeats.get(&entry.id.0) {
                    let example = || format!("block {height}, index {index}: repeat {repeat:?}");
                    self.findings.add(Wrong::RefusedYetOrdered, example);
                }
                if is_claimed || !shard.holds(&entry.terms) {
                    continue;
                }
                let sent = self.uncertified.get(&entry.id.0);
                let sent = sent.filter(|(row, _)| row.terms == entry.terms);
                let example = || format!("block {height}, index {index}: {entry:?}, sent {sent:?}");
                match sent.map(|(_, answer)| answer.outcome) {
                    Some(Outcome::Unknown) => {}
                    Some(_) => self.findings.add(Wrong::RefusedYetOrdered, example),
                    None if run.other_senders.contains(&entry.terms.from) => {}
                    None => self.findings.add(Wrong::NeverSent, example),
                }
            }
        }
        self.findings
    }

    fn claim(&mut self, position: Position) -> &mut bool {
        &mut self.claimed[position.height.above(self.ledger.first) as usize]
            [position.index as usize]
    }
}

/// The load tool never gives two transfers one id, so an id found twice is a payment made twice.
pub fn duplicates(ledger: &Ledger) -> Findings {
    let entries = ledger.blocks.iter().flat_map(|block| &block.transfers);
    let name = |entry: &Entry| (entry.terms.from, entry.id);
    let mut names: Vec<_> = entries.map(name).collect();
    names.par_sort_unstable();
    let mut findings = Findings::default();
    for pair in names.windows(2).filter(|pair| pair[0] == pair[1]) {
        findings.add(Wrong::Duplicate, || format!("account {}, id {}", pair[0].0, pair[0].1));
    }
    findings
}
