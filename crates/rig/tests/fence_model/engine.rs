//! What the consensus engine may sign, as far as the fence relies on it.
//!
//! A term is a run of views with one leader. Nothing here uses the node's arithmetic on views, so a
//! mistake in that is not made twice.

use tollway_core::sync::{Kind, Signed};

const KINDS: [Kind; 3] = [Kind::Notarize, Kind::Nullify, Kind::Finalize];

pub fn vote(view: u64, kind: Kind) -> Signed {
    Signed { view, kind, is_certificate: false }
}

pub fn certificate(view: u64, kind: Kind) -> Signed {
    Signed { view, kind, is_certificate: true }
}

/// Every certificate that has been formed. Each may reach any validator at any later time, or never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Certificates(u64);

impl Certificates {
    pub fn has(self, view: u64, kind: Kind) -> bool {
        self.0 & Self::bit(view, kind) != 0
    }

    pub fn add(&mut self, view: u64, kind: Kind) {
        self.0 |= Self::bit(view, kind);
    }

    fn bit(view: u64, kind: Kind) -> u64 {
        1 << (view * 3 + kind as u64)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Engine {
    pub views: u64,
    pub term_length: u64,
    /// No block is proposed or accepted in this many first terms.
    pub blank_terms: u64,
}

impl Engine {
    pub fn term_start(self, view: u64) -> u64 {
        view - (view - 1) % self.term_length
    }

    pub fn is_term_start(self, view: u64) -> bool {
        view > 0 && view == self.term_start(view)
    }

    pub fn is_blank(self, view: u64) -> bool {
        view <= self.blank_terms * self.term_length
    }

    pub fn votes(self) -> impl Iterator<Item = Signed> {
        (1..=self.views)
            .flat_map(|view| KINDS.map(|kind| vote(view, kind)))
            .filter(move |vote| vote.kind == Kind::Nullify || !self.is_blank(vote.view))
    }

    /// The certificate that a validator needs in hand to cast this vote, if one has been formed.
    /// Of several it is the lowest, which leaves the voter with the least to report. Genesis counts
    /// as the finalization of view 0.
    pub fn basis(self, vote: Signed, formed: Certificates) -> Option<Signed> {
        let find = |view, kind| formed.has(view, kind).then_some(certificate(view, kind));
        let previous = vote.view - 1;
        if vote.kind == Kind::Finalize {
            find(vote.view, Kind::Notarize)
        } else if previous == 0 {
            Some(certificate(0, Kind::Finalize))
        } else if self.is_term_start(vote.view) {
            (self.term_start(previous)..=previous)
                .find_map(|view| find(view, Kind::Nullify))
                .or(find(previous, Kind::Notarize))
        } else {
            find(previous, Kind::Notarize)
        }
    }

    /// Whether this vote's certificate is new, and the engine's own safety allows it.
    pub fn may_form(self, vote: Signed, formed: Certificates) -> bool {
        let mut earlier = self.votes().filter(|it| formed.has(it.view, it.kind));
        !earlier.any(|it| it == vote || self.is_conflict(it, vote))
    }

    /// Whether one validator must not sign both. Blocks are not modelled, so a second *notarize*
    /// is taken to be for another block. A *nullify* stands for the rest of its term.
    pub fn is_conflict(self, one: Signed, other: Signed) -> bool {
        let covers = |nullify: Signed, finalize: Signed| {
            (self.term_start(finalize.view)..=finalize.view).contains(&nullify.view)
        };
        match (one.kind, other.kind) {
            (Kind::Notarize, Kind::Notarize) => one.view == other.view,
            (Kind::Nullify, Kind::Finalize) => covers(one, other),
            (Kind::Finalize, Kind::Nullify) => covers(other, one),
            _ => false,
        }
    }
}
