//! Reading the ledger in order: the feed of everything, and one account's statement.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::{
    IntoParams, PartialSchema, ToSchema,
    openapi::{RefOr, Schema},
};

use super::{Block, Posting, Transfer};
use crate::{
    AccountId, ActionKind, Amount, Hash, Height, Position, Receipt, Reference, SignedTransfer,
    Timestamp, TransferId,
};

/// The most entries in one [`FeedPage`].
pub const FEED_ENTRIES_MAX: u32 = 10_000;

/// A page ends with the entry that brings it to so many payments, so that it fits in what clients read.
pub const FEED_PAYMENTS_MAX: usize = 2 * FEED_ENTRIES_MAX as usize;

/// The most lines in one [`Statement`].
pub const STATEMENT_LINES_MAX: u32 = 1000;

/// The `detail` of `not_found` from a node that keeps no statements. Clients go by these very words.
pub const NO_STATEMENTS: &str = "ask a follower that keeps statements";

/// The cursor is a position in the ledger, so it means the same on every node, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    /// The `next.height` of the last page, or 0 to start at genesis.
    pub height: Height,
    /// The `next.index` of the last page.
    #[serde(default)]
    pub index: u32,
    /// How many entries are wanted: 10,000 by default, and at most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
}

/// Part or all of one executed block. An empty block has a page too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    pub block: Block,
    pub entries: Vec<FeedEntry>,
    /// Save it together with the effects of the entries, and no crash can skip or repeat one.
    pub next: Position,
}

/// In JSON it has its [postings](Self::postings) too. A client works them out again, and so has them from any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "PostedEntry")]
pub struct FeedEntry {
    pub transfer: Transfer,
    pub receipt: Receipt,
}

#[derive(Serialize, ToSchema)]
struct PostedEntry {
    transfer: Transfer,
    receipt: Receipt,
    /// Every change that it made to balances, its fee included.
    postings: Vec<Posting>,
}

impl FeedEntry {
    /// Every change that it made to balances, its fee included.
    pub fn postings(&self) -> Vec<Posting> {
        Posting::all_of(&SignedTransfer::from(self.transfer).transfer, &self.receipt).collect()
    }
}

impl From<FeedEntry> for PostedEntry {
    fn from(entry: FeedEntry) -> Self {
        Self { transfer: entry.transfer, receipt: entry.receipt, postings: entry.postings() }
    }
}

impl PartialSchema for FeedEntry {
    fn schema() -> RefOr<Schema> {
        PostedEntry::schema()
    }
}

impl ToSchema for FeedEntry {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        PostedEntry::schemas(schemas);
    }
}

impl FeedPage {
    /// Where the feed goes on once it has given the first `given` transfers of `block`.
    pub fn cursor_after(block: &Block, given: u32) -> Position {
        if given < block.transfers {
            Position { height: block.height, index: given }
        } else {
            Position { height: block.height.next(), index: 0 }
        }
    }

    /// Whether the page starts at `cursor`, gets somewhere, and leaves nothing out before `next`.
    pub fn is_unbroken_from(&self, cursor: Position) -> bool {
        let positions = self.entries.iter().map(|entry| entry.receipt.position);
        let expected =
            (cursor.index..self.block.transfers).map(|index| Position { index, ..cursor });
        self.block.height == cursor.height
            && positions.eq(expected.take(self.entries.len()))
            && self.next
                == Self::cursor_after(&self.block, cursor.index + self.entries.len() as u32)
            && self.next > cursor
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct StatementQuery {
    /// The height to start at, such as `next.height` of the last page. By default, the very end
    /// that the order starts from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<Height>,
    /// The index to start at in that block, such as `next.index` of the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u32>,
    /// The last block to read, in the order of reading. By default, the very end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub until_height: Option<Height>,
    /// Go back in time.
    #[serde(default)]
    pub newest_first: bool,
    /// Give only the lines with this reference. A page may then be empty, and still have a `next`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    /// How many lines are wanted: 1,000 by default, and at most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
}

/// One page of all that changed an account's balance. A page that would cross a gap in the
/// follower's history is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// The id of the follower's network.
    pub network: Hash,
    pub account: AccountId,
    /// The page covers the blocks from here, and none that the follower does not keep. It claims no
    /// block beyond its own start and that of `next`, whose lines it may share with other pages.
    pub first_height: Height,
    /// It covers the blocks up to here, which may be behind the chain. To read on later, start
    /// above the highest `last_height` of all pages.
    pub last_height: Height,
    pub lines: Vec<StatementLine>,
    /// Where the next page starts, if there is one yet.
    pub next: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementLine {
    pub position: Position,
    pub time_ms: Timestamp,
    pub movement: Movement,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Movement {
    /// The balance fell by the amount and the fee.
    Debit {
        id: TransferId,
        to: AccountId,
        amount: Amount,
        fee: Amount,
    },
    Credit {
        id: TransferId,
        from: AccountId,
        amount: Amount,
    },
    /// Account 0 collected a block's fees. The line's index is just past the block's last.
    Fees {
        amount: Amount,
    },
    /// A transfer with terms that names the account. The balance rose by `received`, and fell by `paid` and `fee`.
    Terms {
        action: ActionKind,
        /// With the id, it finds the transfer.
        from: AccountId,
        id: TransferId,
        reference: Reference,
        /// The payer, or the only payee, or for a kind that moves no money the other account.
        counterparty: Option<AccountId>,
        paid: Amount,
        received: Amount,
        fee: Amount,
    },
}

impl Movement {
    /// It is empty unless the transfer has terms.
    pub fn reference(&self) -> Reference {
        match *self {
            Self::Terms { reference, .. } => reference,
            Self::Debit { .. } | Self::Credit { .. } | Self::Fees { .. } => Reference::default(),
        }
    }

    /// By how much it raised the balance.
    pub fn change(&self) -> i128 {
        let signed = |amount: Amount| i128::from(amount.0);
        match *self {
            Self::Debit { amount, fee, .. } => -signed(amount) - signed(fee),
            Self::Credit { amount, .. } | Self::Fees { amount } => signed(amount),
            Self::Terms { paid, received, fee, .. } => {
                signed(received) - signed(paid) - signed(fee)
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct SumQuery {
    /// The first block.
    pub height: Height,
    /// The last block, which is included.
    pub until_height: Height,
}

/// By how much a run of blocks changed an account's balance. One of `rise` and `fall` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementSum {
    /// The id of the follower's network.
    pub network: Hash,
    pub account: AccountId,
    pub first_height: Height,
    /// If this is below `until_height`, ask again from the next block.
    pub last_height: Height,
    pub rise: Amount,
    pub fall: Amount,
}

impl StatementSum {
    /// By how much the balance rose.
    pub fn change(&self) -> i128 {
        i128::from(self.rise.0) - i128::from(self.fall.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Finality, Finalization, Header, Signature,
        api::{Entries, EntriesQuery, Hex, Payee},
    };

    /// A page of block 5, which holds four transfers.
    fn page(indexes: &[u32], (height, index): (u64, u32)) -> FeedPage {
        let transfer = Transfer {
            from: AccountId(1),
            to: Payee::Account(AccountId(2)),
            amount: Amount(1),
            fee_limit: Amount(1),
            id: TransferId([0; 16]),
            expires_at: Timestamp(0),
            signature: Signature([0; 64]),
        };
        let entry = |&index| {
            let receipt = Receipt::new(Position { height: Height(5), index }, Amount(1), 3, &[]);
            FeedEntry { transfer, receipt }
        };
        let block = Block {
            height: Height(5),
            hash: Hash::ZERO,
            parent: Hash::ZERO,
            view: 5,
            time_ms: Timestamp(0),
            transfers: 4,
            carried_height: Height(2),
            carried_root: Hash::ZERO,
            state_root: None,
            settled: false,
            finality: None,
        };
        let next = Position { height: Height(height), index };
        FeedPage { block, entries: indexes.iter().map(entry).collect(), next }
    }

    #[test]
    fn a_page_of_many_blocks_must_give_every_position_or_for_one_account_some_in_order() {
        let zeros = || borsh::BorshDeserialize::deserialize(&mut &[0; 1000][..]).unwrap();
        let header = |height, transfers| Header { height: Height(height), transfers, ..zeros() };
        let headers = [header(5, 3), header(6, 0), header(7, 2)];
        let position = |&(height, index): &(u64, u32)| Position { height: Height(height), index };
        let entry = |at| {
            let mut entry = page(&[0], (5, 1)).entries[0];
            entry.receipt.position = position(at);
            entry
        };
        let finality = Finality {
            header: headers[0].clone(),
            descendants: headers[1..].into(),
            finalization: Finalization(Default::default()),
        };
        let cases: [(&[_], _, _, _); _] = [
            (&[(5, 1), (5, 2), (7, 0), (7, 1)], 0..3, (8, 0), [true, true]),
            (&[(5, 1), (5, 2), (7, 0)], 0..3, (7, 1), [true, true]),
            (&[(5, 1), (5, 2)], 0..2, (7, 0), [true, true]),
            (&[(5, 1), (7, 0), (7, 1)], 0..3, (8, 0), [false, true]),
            (&[], 0..3, (8, 0), [false, true]),
            (&[(5, 1), (5, 2)], 0..2, (8, 0), [false, false]),
            (&[(5, 0), (5, 1), (5, 2)], 0..1, (6, 0), [false, false]),
            (&[(5, 1), (5, 1), (5, 2)], 0..1, (6, 0), [false, false]),
            (&[(5, 1), (5, 2)], 0..1, (5, 2), [false, false]),
            (&[(7, 0), (7, 1)], 2..3, (8, 0), [false, false]),
            (&[], 0..1, (5, 1), [false, false]),
        ];
        for (given, blocks, next, expected) in cases {
            let page = Entries {
                blocks: headers[blocks].iter().map(Into::into).collect(),
                proof: Hex(finality.clone()),
                entries: given.iter().map(entry).collect(),
                next: position(&next),
            };
            let query =
                |account| EntriesQuery { height: Height(5), index: 1, account, limit: None };
            let verdicts = [None, Some(AccountId(1))].map(|account| page.answers(&query(account)));
            assert_eq!(verdicts, expected, "{given:?} to {next:?}");
        }
    }

    #[test]
    fn a_page_that_skips_repeats_or_stands_still_is_broken() {
        let cases: [(&[u32], _, _); 9] = [
            (&[1, 2], (5, 3), true),
            (&[1, 2, 3], (6, 0), true),
            (&[2, 3], (6, 0), false),
            (&[1, 3], (5, 3), false),
            (&[1, 1], (5, 3), false),
            (&[1, 2], (6, 0), false),
            (&[1, 2, 3], (7, 0), false),
            (&[1, 2, 3, 4], (6, 0), false),
            (&[], (5, 1), false),
        ];
        let cursor = Position { height: Height(5), index: 1 };
        for (indexes, next, expected) in cases {
            assert_eq!(page(indexes, next).is_unbroken_from(cursor), expected, "{indexes:?}");
        }
    }
}
