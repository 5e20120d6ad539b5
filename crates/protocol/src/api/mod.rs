//! The HTTP API, and the JSON that it speaks.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /v1/transfers?`[`Wait`] | Submits, then waits for certificates. [`Submission`] to [`Answer`], or binary. |
//! | `POST /v1/certificates?`[`Wait`] | The same bodies and answers, but submits nothing: what became of these? |
//! | `GET /v1/transfers/{from}/{id}?`[`TransferQuery`] | [`TransferReport`] |
//! | `GET /v1/accounts/{number}?`[`AccountQuery`] | [`Account`] |
//! | `GET /v1/blocks/{height}` | [`Block`] |
//! | `GET /v1/blocks/{height}/transfers?`[`Page`] | [`BlockTransfers`], or binary |
//! | `GET /v1/feed?`[`FeedQuery`] | [`FeedPage`] |
//! | `GET /v1/accounts/{number}/statement?`[`StatementQuery`] | [`Statement`], from a follower |
//! | `GET /v1/balances` | Binary: every balance after one executed block |
//! | `GET /v1/activity` | [`Activity`] |
//! | `GET /v1/status` | [`Status`], always |
//! | `GET /v1/ready` | [`Status`] while the node can give fresh answers, else `not_ready` |
//! | `GET /v1/genesis` | [`Genesis`](crate::Genesis) |
//! | `GET /v1/openapi.json`, `/metrics`, `/` | The OpenAPI document, Prometheus metrics, the dashboard |
//!
//! A request that fails as a whole gets a [`Problem`]. Otherwise a `POST` gets 200, with a result
//! for each transfer.
//!
//! # Binary forms
//!
//! - A `POST` whose `Content-Type` is [`stream::CONTENT_TYPE`](crate::stream::CONTENT_TYPE) carries
//!   an encoded [`stream::Submission`](crate::stream::Submission), and gets framed
//!   [`Event`](crate::stream::Event)s as they happen. The body ends when every row has had its
//!   event, or when the wait is over. Of a row without one, nothing is known yet.
//! - With that type in `Accept`, a block's transfers come whole, as an encoded
//!   `Vec<SignedTransfer>` in the order of their indexes.
//! - `/v1/balances` is an encoded [`StateSummary`](crate::StateSummary), then one little-endian
//!   `u64` for each of its accounts.

mod activity;
mod history;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use utoipa::{IntoParams, ToSchema};

pub use self::{activity::*, history::*};
use crate::{
    AccountId, Amount, BalanceProof, Certificate, Code, Finality, Hash, Height, Position,
    PublicKey, Receipt, ReceiptProof, Signature, SignedTransfer, Timestamp, TransferId,
    stream::Row,
};

/// The media type of a [`Problem`].
pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";

/// How long a `POST` waits unless told otherwise.
pub const WAIT_DEFAULT_MS: u64 = 10_000;

/// The longest that a `POST` waits, whatever it is told.
pub const WAIT_MAX_MS: u64 = 120_000;

/// The most transfers in one [`Page`].
pub const PAGE_TRANSFERS_MAX: u32 = 1000;

/// A value that JSON carries as the hexadecimal of its one encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hex<T>(pub T);

impl<T: BorshSerialize> Serialize for Hex<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(crate::encode(&self.0), serializer)
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Hex<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        crate::decode(&bytes).map(Self).map_err(D::Error::custom)
    }
}

/// Why a request or a transfer was refused, as RFC 9457 lays it out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// `urn:tollway:problem:` and the code.
    #[serde(rename = "type")]
    pub kind: String,
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    pub code: Code,
    /// Whether these signed bytes are in no block and never can be. If not, a copy sent earlier or
    /// elsewhere may have been ordered, or may be yet.
    pub certain: bool,
    /// Whether sending the same again may succeed.
    pub retryable: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
}

impl Problem {
    /// The hint is dropped unless a retry can help.
    pub fn new(code: Code, retry_after_ms: u32) -> Self {
        let status = match code {
            Code::Malformed | Code::WrongNetwork => 400,
            Code::NotFound | Code::UnknownAccount => 404,
            Code::Duplicate => 409,
            Code::Pruned => 410,
            Code::Oversized => 413,
            Code::Overloaded => 429,
            Code::NotReady => 503,
            _ => 422,
        };
        Self {
            kind: format!("urn:tollway:problem:{}", code.name()),
            title: code.to_string(),
            status,
            detail: None,
            code,
            certain: code.is_certain(),
            retryable: code.is_retryable(),
            retry_after_ms: code.is_retryable().then_some(retry_after_ms),
        }
    }
}

/// An account's number, or `{"new": KEY}` to open an account for that key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Payee {
    Account(AccountId),
    New { new: PublicKey },
}

/// A signed transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    pub from: AccountId,
    pub to: Payee,
    pub amount: Amount,
    pub fee_limit: Amount,
    pub id: TransferId,
    pub expires_at: Timestamp,
    pub signature: Signature,
}

impl From<SignedTransfer> for Transfer {
    fn from(SignedTransfer { transfer, signature }: SignedTransfer) -> Self {
        let crate::Transfer { from, to, amount, fee_limit, id, expires_at } = transfer;
        let to = match to {
            crate::Payee::Account(account) => Payee::Account(account),
            crate::Payee::New(new) => Payee::New { new },
        };
        Self { from, to, amount, fee_limit, id, expires_at, signature }
    }
}

impl From<Transfer> for SignedTransfer {
    fn from(transfer: Transfer) -> Self {
        let Transfer { from, to, amount, fee_limit, id, expires_at, signature } = transfer;
        let to = match to {
            Payee::Account(account) => crate::Payee::Account(account),
            Payee::New { new } => crate::Payee::New(new),
        };
        let transfer = crate::Transfer { from, to, amount, fee_limit, id, expires_at };
        Self { transfer, signature }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// How long to wait for certificates: 10 s by default, and 120 s at most. An accepted transfer
    /// stays accepted when the wait is over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u64>,
}

/// One transfer or many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// The id of the network that the transfers were signed for.
    pub network: Hash,
    #[schema(min_items = 1, max_items = 8192)]
    pub transfers: Vec<Transfer>,
}

/// What became of a submission's transfers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// One for each transfer, in order.
    pub results: Vec<Outcome>,
    /// Commit certificates, each of which may cover several transfers.
    #[schema(value_type = Vec<String>)]
    pub certificates: Vec<Hex<Certificate>>,
    pub absences: Vec<Absence>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    /// Neither ordered nor expired when the wait was over.
    Pending,
    Ordered {
        position: Position,
        /// Which of the answer's certificates proves it.
        certificate: usize,
    },
    /// This node says that it expired unordered.
    Expired {
        /// Which of the answer's absences says so. A follower has no word to give.
        absence: Option<usize>,
    },
    Refused {
        problem: Problem,
        /// For a duplicate, where the transfer with that sender and id is.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        position: Option<Position>,
    },
}

/// A validator's signed word that the transfers in `rows`, in that order, expired unordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Absence {
    #[schema(value_type = Vec<u32>)]
    pub rows: Vec<Row>,
    pub validator: u16,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TransferQuery {
    /// The transfer's expiry, which says where in history to look. Without it, only a transfer
    /// that is unexpired, or was ordered within the longest lifetime, is found.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

/// How far a transfer has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// This node has not seen it. It may be on its way through another.
    Unknown,
    /// Accepted here, and not yet ordered.
    Pending,
    /// This node says that it expired unordered. `/v1/certificates` gives that word signed.
    Expired,
    Ordered,
    Executed,
    /// Executed, with the resulting root in a committed block.
    Settled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferReport {
    pub status: Stage,
    /// The executed height that the report is from.
    pub height: Height,
    /// From `pending` on.
    pub transfer: Option<Transfer>,
    /// From `ordered` on.
    pub position: Option<Position>,
    /// From `ordered` on.
    #[schema(value_type = Option<String>)]
    pub certificate: Option<Hex<Certificate>>,
    /// From `executed` on.
    pub receipt: Option<Receipt>,
    /// Once `settled`.
    #[schema(value_type = Option<String>)]
    pub receipt_proof: Option<Hex<ReceiptProof>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// Answer from this height or a later one, after a short wait if need be, or not at all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_height: Option<Height>,
    /// Answer from the highest settled state, with a proof, instead of the highest executed one.
    #[serde(default)]
    pub proof: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub account: AccountId,
    pub key: PublicKey,
    pub balance: Amount,
    /// The block after which the account held `balance`.
    pub height: Height,
    /// Whether the root of the state at `height` is in a committed block.
    pub settled: bool,
    /// The most, in amounts and fee limits, that this node would accept from the account now.
    pub spendable: Amount,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub proof: Option<Hex<BalanceProof>>,
}

/// A committed block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Block {
    pub height: Height,
    pub hash: Hash,
    pub parent: Hash,
    pub view: u64,
    pub time_ms: Timestamp,
    /// How many it holds.
    pub transfers: u32,
    pub carried_height: Height,
    /// The root of the state after block `carried_height`.
    pub carried_root: Hash,
    /// The root of the state after this block, or null while the node has not executed it.
    pub state_root: Option<Hash>,
    /// Whether `state_root` is in a committed block.
    pub settled: bool,
    /// Proof that the block is committed. Block 0 needs none.
    #[schema(value_type = Option<String>)]
    pub finality: Option<Hex<Finality>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// The index of the first transfer wanted.
    #[serde(default)]
    pub start: u32,
    /// How many are wanted: 1,000 by default, and at most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockTransfers {
    pub height: Height,
    /// The index of the first of `transfers`.
    pub start: u32,
    pub transfers: Vec<Transfer>,
    /// The `start` of the next page, if there is one.
    pub next: Option<u32>,
}

/// One node's own view. It is never refused, so it may be stale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub network: Hash,
    /// The node's number in genesis, or null for a follower.
    pub validator: Option<u16>,
    /// The highest committed block that the node knows.
    pub ordered_height: Height,
    /// The highest committed block that it has executed.
    pub executed_height: Height,
    /// The highest block whose root is in a committed block.
    pub settled_height: Height,
    /// The lowest block that it keeps, once it has any.
    pub earliest_height: Option<Height>,
    /// Whether it vouches for new blocks.
    pub voting: bool,
    /// What it is doing, in a few words.
    pub activity: String,
    /// Its clock.
    pub time_ms: Timestamp,
    /// Transfers that it accepted, and that are not yet ordered or expired.
    pub pending: u64,
    /// Unordered transfers that it knows of, from every gateway.
    pub backlog: u64,
    /// Transfers a block that it can execute.
    pub budget: u64,
    pub peers: Vec<Peer>,
}

/// Another validator, as this node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    pub validator: u16,
    /// How long ago it was last heard from, if ever.
    pub silent_ms: Option<u64>,
    /// What it last said of itself.
    pub executed_height: Option<Height>,
}
