//! What a key may learn of the transfers that it has signed, once its account has another.
//!
//! On a private network it learns only what the blocks up to its replacement show. Any answer that rests
//! on a later block would tell a thief which ids the next key has used.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{AccountId, Action, Block, Code, Height, Position, PublicKey, Timestamp};

use crate::access::Privacy;

/// An ordered [`Action::ReplaceKey`]. These sort by account, and then in the ledger's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyChange {
    pub account: AccountId,
    pub position: Position,
    pub time: Timestamp,
    pub new_key: PublicKey,
}

/// What is known of the keys that an account had before its present one.
pub struct KeyHistory<'a> {
    pub first: PublicKey,
    /// The one that the last change replaced.
    pub previous: PublicKey,
    /// All of the account's changes in the blocks that were read, oldest first.
    pub changes: &'a [KeyChange],
    /// No block that was not read is later than this. `None` if all were read.
    pub unread_until: Option<Timestamp>,
}

/// The block that replaced a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement {
    pub height: Height,
    pub time: Timestamp,
}

/// Of the key that signed a transfer for its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is the account's key. To whoever may read the account, so is any that the account ever had.
    Full,
    /// It was replaced when the transfer could already be ordered.
    Until(Replacement),
    /// It was replaced before any block could hold the transfer.
    Lapsed,
    /// The account never had it, or does not exist.
    Stranger,
}

impl KeyChange {
    pub fn all_in(block: &Block) -> Vec<Self> {
        let (height, time) = (block.height(), block.header().time);
        let mut changes = Vec::new();
        for (index, signed) in (0..).zip(block.transfers()) {
            if let Some(&Action::ReplaceKey { account, owner }) = signed.transfer.action() {
                let position = Position { height, index };
                changes.push(Self { account, position, time, new_key: owner });
            }
        }
        changes
    }
}

impl KeyHistory<'_> {
    /// Of `key`, which is not the present one, for a transfer with this expiry. `None` if only earlier
    /// blocks can tell.
    pub fn standing(
        &self,
        key: PublicKey,
        expires_at: Timestamp,
        lifetime: Duration,
        privacy: Privacy,
    ) -> Option<Standing> {
        let orderable_from = expires_at.minus(lifetime);
        let mut unknown_until = self.unread_until;
        for (number, change) in self.changes.iter().enumerate().rev() {
            match self.replaced_by(number) {
                Some(replaced) if replaced != key => {}
                Some(_) if privacy == Privacy::Public => return Some(Standing::Full),
                Some(_) if change.time < orderable_from => return Some(Standing::Lapsed),
                Some(_) => {
                    let (height, time) = (change.position.height, change.time);
                    return Some(Standing::Until(Replacement { height, time }));
                }
                None => unknown_until = Some(change.time),
            }
        }
        let Some(unknown_until) = unknown_until else { return Some(Standing::Stranger) };
        let has_lapsed =
            [self.first, self.previous].contains(&key) && unknown_until < orderable_from;
        has_lapsed.then_some(Standing::Lapsed)
    }

    /// The key that a change replaced. A block names only the new one.
    fn replaced_by(&self, number: usize) -> Option<PublicKey> {
        match number.checked_sub(1) {
            Some(earlier) => Some(self.changes[earlier].new_key),
            None if self.unread_until.is_none() => Some(self.first),
            None => (self.changes.len() == 1).then_some(self.previous),
        }
    }
}

impl Standing {
    /// Whether it may be told that its transfer is absent, which rests on every block up to `time`.
    pub fn sees_up_to(self, time: Timestamp) -> bool {
        match self {
            Self::Full => true,
            Self::Until(replacement) => time < replacement.time,
            Self::Lapsed | Self::Stranger => false,
        }
    }

    /// Whether it is shown a holder of its transfer's id that is in the block at `height`.
    pub fn sees_block(self, height: Height) -> bool {
        match self {
            Self::Full => true,
            Self::Until(replacement) => height <= replacement.height,
            Self::Lapsed | Self::Stranger => false,
        }
    }

    /// What it is told in place of an answer that it may not have.
    pub fn refusal(self) -> Code {
        if self == Self::Stranger { Code::UnknownAccount } else { Code::WrongKey }
    }
}

#[cfg(test)]
mod tests {
    use super::{Standing::*, *};

    /// Keys 1, 2, 3 and 2 again are replaced at 100, 200, 300 and 400, in the blocks of those heights.
    fn standing(read_from: u64, key: u8, expiry: u64, privacy: Privacy) -> Option<Standing> {
        let change = |(at, key)| KeyChange {
            account: AccountId(1),
            position: Position { height: Height(at), index: 0 },
            time: Timestamp(at),
            new_key: PublicKey([key; 32]),
        };
        let mut changes = Vec::from([(100, 2), (200, 3), (300, 2), (400, 4)].map(change));
        changes.retain(|change| change.time.0 >= read_from);
        let history = KeyHistory {
            first: PublicKey([1; 32]),
            previous: PublicKey([2; 32]),
            changes: &changes,
            unread_until: (read_from > 1).then_some(Timestamp(read_from)),
        };
        history.standing(
            PublicKey([key; 32]),
            Timestamp(expiry),
            Duration::from_millis(10),
            privacy,
        )
    }

    fn until(at: u64) -> Standing {
        Until(Replacement { height: Height(at), time: Timestamp(at) })
    }

    #[test]
    fn a_key_speaks_for_what_it_could_have_had_ordered() {
        for (key, expiry, expected) in [
            (1, 110, until(100)),
            (1, 111, Lapsed),
            (3, 250, until(300)),
            (3, 311, Lapsed),
            (2, 410, until(400)),
            (9, 250, Stranger),
        ] {
            assert_eq!(
                standing(1, key, expiry, Privacy::Private),
                Some(expected),
                "{key} {expiry}"
            );
            let public = if expected == Stranger { Stranger } else { Full };
            assert_eq!(standing(1, key, expiry, Privacy::Public), Some(public), "{key} {expiry}");
        }
    }

    #[test]
    fn part_of_the_history_gives_the_verdict_of_the_whole_or_none() {
        for (key, expiry) in
            [1, 2, 3, 9].into_iter().flat_map(|key| (0..500).map(move |at| (key, at)))
        {
            let whole = standing(1, key, expiry, Privacy::Private);
            for read_from in (50..500).step_by(50) {
                let part = standing(read_from, key, expiry, Privacy::Private);
                assert!(part.is_none() || part == whole, "{key} {expiry} from {read_from}");
            }
        }
        assert_eq!(standing(450, 1, 490, Privacy::Private), Some(Lapsed));
        assert_eq!(standing(350, 2, 400, Privacy::Private), Some(until(400)));
    }
}
