//! What a look-up has found of each row so far.

use std::collections::BTreeMap;

use tollway_protocol::{
    ChainSpec, Code, Height, Inclusion, Position, SignedTransfer, Timestamp,
    stream::{Event, Refusal},
};

use super::Asked;
use crate::history::{Excerpt, Finding};

/// A row whose sender and id are at `index` in a block, perhaps in a different transfer.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub index: u32,
    pub asked: Asked,
}

/// A row whose sender and id are those of another transfer in the ledger.
pub struct Duplicate {
    pub asked: Asked,
    pub holder: SignedTransfer,
    pub inclusion: Inclusion,
}

/// An [`Outcome`](super::Outcome) in the making.
#[derive(Default)]
pub struct Findings {
    pub candidates: BTreeMap<Height, Vec<Candidate>>,
    pub refused: Vec<Refusal>,
    pub certified: Vec<Event>,
    pub duplicates: Vec<Duplicate>,
    /// Expired, and not searched for in every block, since their keys seem to have no right to the answer.
    pub unsearched: Vec<Asked>,
    pub absent: Vec<Asked>,
    /// Absent. A block of this time has each one's id, but not in a rival. An earlier block may have one.
    pub reused: Vec<(Asked, Timestamp)>,
    pub unordered: Vec<Asked>,
    pub unreadable: Vec<Asked>,
}

impl Findings {
    pub fn of_candidates(
        spec: &ChainSpec,
        candidates: &[Candidate],
        excerpts: Vec<Excerpt>,
    ) -> Self {
        let mut findings = Self::default();
        let mut candidates = candidates.iter().copied().peekable();
        for excerpt in excerpts {
            let (mut rows, mut slots) = (Vec::new(), Vec::new());
            while let Some((slot, found)) = candidates.peek().and_then(|it| excerpt.at(it.index)) {
                let Candidate { asked: asked @ (row, signed), .. } =
                    candidates.next().expect("just seen");
                let (own, expiry) = (signed.transfer, found.transfer.expires_at);
                if *found == signed && slots.last() == Some(&slot) {
                    // A proof names a slot once, and the request has these bytes twice.
                    let inclusion = Box::new(excerpt.prove(vec![slot]));
                    findings.certified.push(Event::Certified { rows: vec![row], inclusion });
                } else if *found == signed {
                    rows.push(row);
                    slots.push(slot);
                } else if found.signature == signed.signature {
                    // The payment was made, and this is a wrong copy of it. Calling it absent
                    // would invite a second payment.
                    findings.refuse(asked, Code::Duplicate);
                } else if !own.overlaps(expiry, spec.longest_lifetime()) {
                    // Only the search of earlier blocks finds such a use, and it finds the last.
                    findings.absent.push(asked);
                } else if excerpt.time() > own.expires_at
                    && !own.rivals(expiry, spec.longest_lifetime())
                {
                    findings.reused.push((asked, excerpt.time()));
                } else {
                    let inclusion = excerpt.prove(vec![slot]);
                    findings.duplicates.push(Duplicate { asked, holder: *found, inclusion });
                }
            }
            if !rows.is_empty() {
                let inclusion = Box::new(excerpt.prove(slots));
                findings.certified.push(Event::Certified { rows, inclusion });
            }
        }
        findings.unreadable.extend(candidates.map(|it| it.asked));
        findings
    }

    /// Takes in what a search found. Returns the rows that were absent.
    pub fn record(&mut self, searched: impl Iterator<Item = (Asked, Finding)>) -> Vec<Asked> {
        let mut absent = Vec::new();
        for (asked, finding) in searched {
            match finding {
                Finding::Found(position) => self.locate(position, asked),
                Finding::Absent => absent.push(asked),
                Finding::Gone => self.refuse(asked, Code::Pruned),
                Finding::NotYet => self.unreadable.push(asked),
            }
        }
        absent
    }

    pub fn locate(&mut self, Position { height, index }: Position, asked: Asked) {
        self.candidates.entry(height).or_default().push(Candidate { index, asked });
    }

    pub fn refuse(&mut self, asked @ (row, _): Asked, code: Code) {
        match code {
            Code::NotReady => self.unreadable.push(asked),
            _ => self.refused.push(Refusal { row, code, retry_after_ms: 0 }),
        }
    }
}
