//! Every transfer that is in no request. Each has one place, in a line or paused, and a line goes in
//! order of expiry.
//!
//! A turn belongs to the signer, and not to the transfer that got it: see [`Queue::older_than`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use slotmap::SecondaryMap;
use tollway_protocol::{AccountId, Needs, Timestamp, Transfer};

use super::{pending::Key, request::Purpose};
use crate::limits::{OLDER_TRANSFERS_SEARCHED, STEADY_ROWS_MAX};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Line {
    /// One gateway has failed them, and another is likely to take them.
    Urgent,
    New(Senders),
    /// The whole network had no room for them, or they gave their turns to such. They leave on credit.
    Backlog(Senders),
    /// They have been refused for their own sake, are about to expire, or may still be on the link.
    Doubtful,
    LookUps,
}

/// The two kinds wait apart, so that a flood of one does not hold up the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Senders {
    Riders,
    Hot,
}

#[derive(Clone, Copy)]
pub(super) struct Place {
    pub line: Line,
    pub purpose: Purpose,
    /// It joins its line only then.
    pub paused_until: Option<Duration>,
    pub lacks: Option<Lack>,
}

/// What a transfer waits for that its signer's newer ones would take from it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lack {
    Room,
    Funds,
}

/// The expiry, and then the order of handing over.
type Age = (Timestamp, u64);

struct Waiting {
    place: Place,
    age: Age,
    needs: Needs,
    cosigner: Option<AccountId>,
    deadline: Duration,
}

/// A signer, and the payer of a tap or a draw or the rider of a decline. A refusal may be about those two alone.
type Accounts = (AccountId, Option<AccountId>);

#[derive(Default)]
pub(super) struct Queue {
    waiting: SecondaryMap<Key, Waiting>,
    lines: BTreeMap<Line, BTreeMap<Age, Key>>,
    /// The lines that have been long since they were last empty.
    flooded: BTreeSet<Line>,
    pauses: BTreeSet<(Duration, Key)>,
    deadlines: BTreeSet<(Duration, Key)>,
    /// Those whose place has a [`Lack`].
    lacking: BTreeMap<(Accounts, Age), Key>,
}

impl Place {
    pub fn new(line: Line, purpose: Purpose) -> Self {
        Self { line, purpose, paused_until: None, lacks: None }
    }
}

impl Waiting {
    fn lacking_key(&self) -> Option<(Accounts, Age)> {
        let cosigner = match self.place.lacks? {
            Lack::Room => None,
            Lack::Funds => self.cosigner,
        };
        Some(((self.needs.signer.account, cosigner), self.age))
    }
}

impl Queue {
    pub fn insert(
        &mut self,
        key: Key,
        (transfer, serial): (&Transfer, u64),
        deadline: Duration,
        place: Place,
    ) {
        let age = (transfer.expires_at, serial);
        let cosigner = transfer.consenter();
        let waiting = Waiting { place, age, needs: transfer.needs(), cosigner, deadline };
        if let Some(lacking) = waiting.lacking_key() {
            self.lacking.insert(lacking, key);
        }
        assert!(self.waiting.insert(key, waiting).is_none(), "a transfer has two places");
        match place.paused_until {
            Some(until) => _ = self.pauses.insert((until, key)),
            None => {
                let line = self.lines.entry(place.line).or_default();
                line.insert(age, key);
                match line.len() {
                    1 => _ = self.flooded.remove(&place.line),
                    STEADY_ROWS_MAX => _ = self.flooded.insert(place.line),
                    _ => {}
                }
            }
        }
        if deadline < Duration::MAX {
            self.deadlines.insert((deadline, key));
        }
    }

    pub fn remove(&mut self, key: Key) -> Option<Place> {
        let waiting = self.waiting.remove(key)?;
        let Waiting { place, age, deadline, .. } = waiting;
        match place.paused_until {
            Some(until) => _ = self.pauses.remove(&(until, key)),
            None => _ = self.lines.entry(place.line).or_default().remove(&age),
        }
        if let Some(lacking) = waiting.lacking_key() {
            self.lacking.remove(&lacking);
        }
        self.deadlines.remove(&(deadline, key));
        Some(place)
    }

    pub fn len(&self, line: Line) -> usize {
        self.lines.get(&line).map_or(0, BTreeMap::len)
    }

    pub fn len_of(&self, lines: &[Line]) -> usize {
        lines.iter().map(|&line| self.len(line)).sum()
    }

    /// Whether the line is short, and not just the end of a backlog.
    pub fn is_steady(&self, line: Line) -> bool {
        self.len(line) == 0 || !self.flooded.contains(&line)
    }

    /// How many are in any line.
    pub fn ready(&self) -> usize {
        self.waiting.len() - self.pauses.len()
    }

    /// With its expiry.
    pub fn first(&self, line: Line) -> Option<(Timestamp, Key)> {
        let (&(expiry, _), &key) = self.lines.get(&line)?.first_key_value()?;
        Some((expiry, key))
    }

    pub fn last(&self, line: Line) -> Option<Key> {
        self.lines.get(&line)?.last_key_value().map(|(_, &key)| key)
    }

    pub fn first_unpaused(&self, now: Duration) -> Option<Key> {
        self.pauses.first().filter(|&&(until, _)| until <= now).map(|&(_, key)| key)
    }

    pub fn first_overdue(&self, now: Duration) -> Option<Key> {
        self.deadlines.first().filter(|&&(deadline, _)| deadline <= now).map(|&(_, key)| key)
    }

    /// The transfer that should have this one's turn: the oldest of the same signer that lacks room
    /// or funds, and lives until `expiry_min`. Otherwise newer ones would take whatever comes free.
    ///
    /// One that lacks funds takes no turn from one that may be paid without them: a smaller debit, a
    /// capture, or another card's tap.
    pub fn older_than(&self, key: Key, expiry_min: Timestamp) -> Option<Key> {
        let Waiting { needs, cosigner, age, .. } = self.waiting[key];
        let oldest = |accounts: Accounts| {
            let older = self.lacking.range((accounts, age.min((expiry_min, 0)))..(accounts, age));
            older.take(OLDER_TRANSFERS_SEARCHED).map(|(_, &older)| older).find(|&older| {
                let older = &self.waiting[older];
                older.place.lacks == Some(Lack::Room) || older.needs.costs_no_more_than(&needs)
            })
        };
        let signer = needs.signer.account;
        let of_both = cosigner.and_then(|cosigner| oldest((signer, Some(cosigner))));
        oldest((signer, None))
            .into_iter()
            .chain(of_both)
            .min_by_key(|&older| self.waiting[older].age)
    }
}
