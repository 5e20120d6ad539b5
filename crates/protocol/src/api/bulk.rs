//! Many balances, or the transfers of many blocks, in one answer.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{FeedEntry, Hex};
use crate::{AccountId, Amount, BalanceProof, Finality, Header, Height, Position, Timestamp};

/// The most accounts in one [`BalancesQuery`]. Their numbers fit the 8 KB that proxies allow a URL.
pub const BALANCES_MAX: usize = 500;

/// The most blocks in one page of [`Entries`].
pub const PAGE_BLOCKS_MAX: usize = 128;

/// In a URL the numbers have commas between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct AccountList(pub Vec<AccountId>);

impl From<AccountList> for String {
    fn from(list: AccountList) -> Self {
        Vec::from_iter(list.0.iter().map(AccountId::to_string)).join(",")
    }
}

impl TryFrom<String> for AccountList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let numbers: Result<Vec<_>, _> = text.split(',').map(str::parse).collect();
        let numbers = numbers.ok().filter(|numbers| numbers.len() <= BALANCES_MAX);
        let expected = || format!("give 1 to {BALANCES_MAX} account numbers, with commas between");
        numbers.map(Self).ok_or_else(expected)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct BalancesQuery {
    /// Up to 500 accounts, with commas between them.
    #[param(value_type = String, pattern = "^[0-9]{1,9}(,[0-9]{1,9}){0,499}$")]
    pub numbers: AccountList,
    /// Answer from this height or a later one, after a short wait if need be, or not at all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_height: Option<Height>,
    /// Answer from the highest settled state, with proofs, instead of the highest executed one.
    #[serde(default)]
    pub proof: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balances {
    /// In the order asked for, and all of one height.
    pub balances: Vec<Balance>,
    /// One for each, if they were asked for.
    #[schema(value_type = Vec<String>)]
    pub proofs: Vec<Hex<BalanceProof>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    pub account: AccountId,
    pub balance: Amount,
    /// The block after which the account held it.
    pub height: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct EntriesQuery {
    /// The `next.height` of the last page, or 0 to start at genesis.
    pub height: Height,
    /// The `next.index` of the last page.
    #[serde(default)]
    pub index: u32,
    /// Give only the transfers that this account sent or was paid by.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<AccountId>,
    /// How many entries are wanted: 10,000 by default, and at most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
}

impl EntriesQuery {
    /// Genesis holds no transfers.
    pub fn start(&self) -> Position {
        let first = Position { height: Height(1), index: 0 };
        Position { height: self.height, index: self.index }.max(first)
    }
}

/// The feed over a run of executed blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Entries {
    /// Those that the page reaches into, from the cursor's on.
    pub blocks: Vec<DatedBlock>,
    /// The first block's finality. Its descendants begin with the other blocks.
    #[schema(value_type = String)]
    pub proof: Hex<Finality>,
    pub entries: Vec<FeedEntry>,
    /// Save it together with the effects of the entries, and no crash can skip or repeat one.
    pub next: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatedBlock {
    pub height: Height,
    pub time_ms: Timestamp,
    /// How many it holds.
    pub transfers: u32,
}

impl From<&Header> for DatedBlock {
    fn from(header: &Header) -> Self {
        Self { height: header.height, time_ms: header.time, transfers: header.transfers }
    }
}

impl Entries {
    /// Whether the page agrees with its proof, starts at the cursor, gets somewhere, and repeats nothing.
    /// Unless it is for one account, it must also leave nothing out before `next`.
    pub fn answers(&self, query: &EntriesQuery) -> bool {
        let (start, Hex(proof)) = (query.start(), &self.proof);
        let Some(last) = self.blocks.last() else { return false };
        let headers = std::iter::once(&proof.header).chain(proof.descendants.iter());
        let is_proved = proof.header.height == start.height
            && headers
                .map(DatedBlock::from)
                .take(self.blocks.len())
                .eq(self.blocks.iter().copied());
        let ends_with_last = self.next == Position { height: last.height.next(), index: 0 }
            || (self.next.height == last.height && self.next.index < last.transfers);
        if !(is_proved && ends_with_last && self.next > start) {
            return false;
        }
        let positions = |&DatedBlock { height, transfers, .. }: &DatedBlock| {
            (0..transfers).map(move |index| Position { height, index })
        };
        let all = self.blocks.iter().flat_map(positions);
        let mut covered = all.filter(|position| (start..self.next).contains(position));
        let mut given = self.entries.iter().map(|entry| entry.receipt.position);
        match query.account {
            None => given.eq(covered),
            Some(_) => given.all(|position| covered.any(|later| later == position)),
        }
    }
}
