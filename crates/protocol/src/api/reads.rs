//! Questions about one transfer, account or block, and their answers.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Hex, Transfer};
use crate::{
    AccountId, Amount, Attestation, BalanceProof, Certificate, Finality, FreshnessProof, Hash,
    Height, HoldId, Nonce, Position, PublicKey, Receipt, ReceiptProof, Timestamp,
};

/// The most transfers in one [`Page`].
pub const PAGE_TRANSFERS_MAX: u32 = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TransferQuery {
    /// The transfer's exact expiry, which says where in history to look. Without it, only a transfer
    /// that is unexpired, or was ordered within the longest lifetime, is found, unless the node is a follower
    /// whose statements have it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

/// How far a transfer has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// This node found no transfer with this sender, id and expiry. That does not mean unpaid:
    /// only `/v1/certificates`, which is given the signed bytes, can say that.
    #[default]
    Unknown,
    /// Accepted here, and not yet ordered.
    Pending,
    Ordered,
    Executed,
    /// Executed, with the resulting root in a committed block.
    Settled,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
#[serde(deny_unknown_fields)]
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
    /// Left out if the account has nothing of the kind. No proof covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profile: Option<Profile>,
}

/// What an account has beside its balance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    pub controller: Option<AccountId>,
    pub frozen: bool,
    /// If so, all that it signs must name its key.
    pub key_replaced: bool,
    /// The highest counter among its taps that were paid.
    pub tap_counter: u64,
    /// Their money is part of the balance, and cannot be spent.
    pub holds: Vec<Hold>,
    /// Those that it has given, and that have not ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mandates: Vec<Mandate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = GivenMandate)]
pub struct Mandate {
    /// Who may draw.
    pub to: AccountId,
    pub cap: Amount,
    pub period_ms: u64,
    /// When the next period begins.
    pub resets_at: Timestamp,
    /// Drawn in this period, open holds included. It may be above a cap that was lowered.
    pub used: Amount,
    /// Whether the account's own key gave it, so that a new key ends it.
    pub ends_with_key: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct MandateQuery {
    /// Answer once this block is executed, after a short wait if need be, or not at all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_height: Option<Height>,
}

/// What one account lets another draw. No proof covers it, and it tells nothing of the payer's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MandateReport {
    pub payer: AccountId,
    pub payee: AccountId,
    /// The block after which `mandate` was so.
    pub height: Height,
    /// Null if it was never given, or has ended.
    pub mandate: Option<Mandate>,
    /// The most that the cap would let this node accept now. A grant or a new period counts k blocks late.
    pub left: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    #[schema(value_type = String)]
    pub hold: HoldId,
    pub amount: Amount,
    /// The latest block time at which it can be captured.
    pub until: Timestamp,
    /// Whether it is from before the controller last replaced the key, and so does not count towards the 16.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub inherited: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AttestationQuery {
    /// Answer once this block is executed, after a short wait if need be, or not at all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_height: Option<Height>,
}

/// An account as one validator has it, and that validator's signed word of its latest balances.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttestedAccount {
    pub account: Account,
    #[schema(value_type = String)]
    pub attestation: Hex<Attestation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FreshnessQuery {
    /// Drawn at random for this read. The proof shows nothing if anyone knew it before.
    #[param(inline)]
    pub nonce: Nonce,
    /// Whether a final slice's header will do. Otherwise the answer waits for an open block to be closed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub slices: bool,
}

/// A committed block that is no lower than any certificate that existed when the nonce was drawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Freshness {
    pub height: Height,
    #[schema(value_type = String)]
    pub proof: Hex<FreshnessProof>,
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
#[serde(deny_unknown_fields)]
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
