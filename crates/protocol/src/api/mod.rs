//! The HTTP API, and the JSON that it speaks.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /v1/transfers?`[`Wait`] | Submits, then waits for certificates. [`Submission`] to [`Answer`], or binary. |
//! | `POST /v1/certificates?`[`LookUpQuery`] | The same bodies and answers, but submits nothing: what became of these? |
//! | `GET /v1/transfers/{from}/{id}?`[`TransferQuery`] | [`TransferReport`] |
//! | `GET /v1/accounts/{number}?`[`AccountQuery`] | [`Account`] |
//! | `GET /v1/accounts?`[`BalancesQuery`] | [`Balances`] |
//! | `GET /v1/accounts/{number}/attestation?`[`AttestationQuery`] | [`AttestedAccount`], from a validator |
//! | `GET /v1/accounts/{number}/mandates/{payee}?`[`MandateQuery`] | [`MandateReport`] |
//! | `GET /v1/freshness?`[`FreshnessQuery`] | [`Freshness`] |
//! | `GET /v1/blocks/{height}` | [`Block`] |
//! | `GET /v1/blocks/{height}/transfers?`[`Page`] | [`BlockTransfers`], or binary |
//! | `GET /v1/blocks/{height}/slice` | Binary: the transfers so far of a block that is open |
//! | `GET /v1/entries?`[`EntriesQuery`] | [`Entries`] |
//! | `GET /v1/feed?`[`FeedQuery`] | [`FeedPage`] |
//! | `GET /v1/accounts/{number}/statement?`[`StatementQuery`] | [`Statement`], from a follower |
//! | `GET /v1/accounts/{number}/statement/{height}/{index}` | [`TransferReport`], from a follower |
//! | `GET /v1/accounts/{number}/statement/sum?`[`SumQuery`] | [`StatementSum`], from a follower |
//! | `GET /v1/balances` | Binary: every balance after one executed block |
//! | `GET /v1/activity` | [`Activity`] |
//! | `GET /v1/status` | [`Status`], always |
//! | `GET /v1/ready` | [`Status`] while the node can give fresh answers and take submissions, else `not_ready` |
//! | `GET /v1/genesis` | [`Genesis`](crate::Genesis) |
//! | `GET /v1/epochs?`[`EpochsQuery`] | [`Epochs`] |
//! | `POST /v1/changes` | Takes a [`NewChange`], and answers 202 |
//! | `GET /v1/openapi.json`, `/metrics`, `/` | The OpenAPI document, Prometheus metrics, the dashboard |
//!
//! A request that fails as a whole gets a [`Problem`]. Otherwise a `POST` gets 200, with a result
//! for each transfer. On a private network most reads need a [token](crate::access).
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
mod bulk;
mod epochs;
mod history;
mod payee;
mod postings;
mod problem;
mod reads;
mod status;
mod submission;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

pub use self::{
    activity::*, bulk::*, epochs::*, history::*, payee::*, postings::*, problem::*, reads::*,
    status::*, submission::*,
};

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
