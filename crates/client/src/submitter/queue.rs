//! Every transfer that is in no request. Each has one place, in a line or paused, and a line goes in
//! order of expiry.
//!
//! A turn belongs to the signer, and not to the transfer that got it: see [`Queue::older_than`].

use std::{collections::BTreeMap, time::Duration};

use slotmap::SecondaryMap;
use tollway_protocol::{AccountId, Needs, Timestamp, Transfer};

use super::{pending::Key, request::Purpose, sorted::Sorted};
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
    deadline: Duration,
    /// If its place has a [`Lack`], whose newer transfers give it their turns.
    accounts: Option<Accounts>,
}

/// A signer, and the payer of a tap or a draw or the rider of a decline. A refusal may be about those two alone.
type Accounts = (AccountId, Option<AccountId>);

#[derive(Default)]
pub(super) struct Queue {
    waiting: SecondaryMap<Key, Waiting>,
    /// By [`Line::index`].
    lines: [Sorted<Age, Key>; 7],
    /// Whether each line has been long since it was last empty.
    is_flooded: [bool; 7],
    pauses: Sorted<(Duration, Key), ()>,
    deadlines: Sorted<(Duration, Age), Key>,
    /// Those whose place has a [`Lack`].
    lacking: BTreeMap<(Accounts, Age), (Key, Needs)>,
}

impl Line {
    fn index(self) -> usize {
        match self {
            Self::Urgent => 0,
            Self::New(Senders::Riders) => 1,
            Self::New(Senders::Hot) => 2,
            Self::Backlog(Senders::Riders) => 3,
            Self::Backlog(Senders::Hot) => 4,
            Self::Doubtful => 5,
            Self::LookUps => 6,
        }
    }
}

impl Place {
    pub fn new(line: Line, purpose: Purpose) -> Self {
        Self { line, purpose, paused_until: None, lacks: None }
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
        let accounts = place.lacks.map(|lack| match lack {
            Lack::Room => (transfer.signer(), None),
            Lack::Funds => (transfer.signer(), transfer.consenter()),
        });
        if let Some(accounts) = accounts {
            self.lacking.insert((accounts, age), (key, transfer.needs()));
        }
        let waiting = Waiting { place, age, deadline, accounts };
        assert!(self.waiting.insert(key, waiting).is_none(), "a transfer has two places");
        match place.paused_until {
            Some(until) => self.pauses.insert((until, key), ()),
            None => {
                let index = place.line.index();
                self.lines[index].insert(age, key);
                match self.lines[index].len() {
                    1 => self.is_flooded[index] = false,
                    STEADY_ROWS_MAX => self.is_flooded[index] = true,
                    _ => {}
                }
            }
        }
        if deadline < Duration::MAX {
            self.deadlines.insert((deadline, age), key);
        }
    }

    pub fn remove(&mut self, key: Key) -> Option<Place> {
        let Waiting { place, age, deadline, accounts } = self.waiting.remove(key)?;
        match place.paused_until {
            Some(until) => self.pauses.remove((until, key)),
            None => self.lines[place.line.index()].remove(age),
        }
        if let Some(accounts) = accounts {
            self.lacking.remove(&(accounts, age));
        }
        if deadline < Duration::MAX {
            self.deadlines.remove((deadline, age));
        }
        Some(place)
    }

    pub fn len(&self, line: Line) -> usize {
        self.lines[line.index()].len()
    }

    pub fn len_of(&self, lines: &[Line]) -> usize {
        lines.iter().map(|&line| self.len(line)).sum()
    }

    /// Whether the line is short, and not just the end of a backlog.
    pub fn is_steady(&self, line: Line) -> bool {
        self.len(line) == 0 || !self.is_flooded[line.index()]
    }

    /// How many are in any line.
    pub fn ready(&self) -> usize {
        self.waiting.len() - self.pauses.len()
    }

    /// With its expiry.
    pub fn first(&self, line: Line) -> Option<(Timestamp, Key)> {
        let ((expiry, _), key) = self.lines[line.index()].first()?;
        Some((expiry, key))
    }

    pub fn last(&self, line: Line) -> Option<Key> {
        self.lines[line.index()].last().map(|(_, key)| key)
    }

    pub fn first_unpaused(&self, now: Duration) -> Option<Key> {
        let ((until, key), ()) = self.pauses.first()?;
        (until <= now).then_some(key)
    }

    pub fn first_overdue(&self, now: Duration) -> Option<Key> {
        let ((deadline, _), key) = self.deadlines.first()?;
        (deadline <= now).then_some(key)
    }

    /// The transfer that should have this one's turn: the oldest of the same signer that lacks room
    /// or funds, and lives until `expiry_min`. Otherwise newer ones would take whatever comes free.
    ///
    /// One that lacks funds takes no turn from one that may be paid without them: a smaller debit, a
    /// capture, or another card's tap.
    pub fn older_than(&self, key: Key, transfer: &Transfer, expiry_min: Timestamp) -> Option<Key> {
        if self.lacking.is_empty() {
            return None;
        }
        let (age, needs) = (self.waiting[key].age, transfer.needs());
        let oldest = |accounts: Accounts| {
            let older = self.lacking.range((accounts, age.min((expiry_min, 0)))..(accounts, age));
            let goes_first = |&(_, &(key, older)): &(_, &(Key, Needs))| {
                self.waiting[key].place.lacks == Some(Lack::Room)
                    || older.costs_no_more_than(&needs)
            };
            let (&(_, age), &(key, _)) = older.take(OLDER_TRANSFERS_SEARCHED).find(goes_first)?;
            Some((age, key))
        };
        let signer = transfer.signer();
        let of_both = transfer.consenter().and_then(|cosigner| oldest((signer, Some(cosigner))));
        oldest((signer, None)).into_iter().chain(of_both).min().map(|(_, key)| key)
    }
}
