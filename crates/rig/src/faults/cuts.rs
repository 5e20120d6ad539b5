//! Keeps the record of which nodes could not reach which, for the checker.

use std::collections::BTreeMap;

use crate::{
    check::{Cut, Moment, NodeNumber, moment},
    limits::CUT_TAKES_EFFECT,
};

#[derive(Default)]
pub struct Cuts {
    all: Vec<Cut>,
    /// For each link that was cut when last noted, its index in `all`.
    open: BTreeMap<(NodeNumber, NodeNumber), usize>,
}

impl Cuts {
    /// Notes the links, each from one node to another, that are cut at `now`. Call it after every
    /// change. A cut ends at the last call that names it.
    pub fn note(&mut self, now: Moment, links: impl IntoIterator<Item = (usize, usize)>) {
        let before = std::mem::take(&mut self.open);
        for (from, to) in links {
            let (from, to) = (from as NodeNumber, to as NodeNumber);
            let index = before.get(&(from, to)).copied().unwrap_or_else(|| {
                self.all.push(Cut { from, to, during: now + moment(CUT_TAKES_EFFECT)..now });
                self.all.len() - 1
            });
            self.all[index].during.end = now;
            self.open.insert((from, to), index);
        }
    }

    pub fn finish(self) -> Vec<Cut> {
        self.all
    }
}
