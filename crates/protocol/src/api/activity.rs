//! What the latest blocks hold, for someone who is watching the network.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, Height, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The last few committed blocks, ascending. The larger they are, the fewer.
    pub blocks: Vec<RecentBlock>,
    /// The block that the reserves are for.
    pub reserve_height: Height,
    /// The block after which each of `senders` held its `balance`.
    pub base_height: Height,
    /// The busiest senders in `blocks`, the busiest first.
    pub senders: Vec<HotSender>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecentBlock {
    pub height: Height,
    pub time_ms: Timestamp,
    pub transfers: u32,
}

/// A sender's reserve: `balance` is `committed` + `pending` + `spendable`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HotSender {
    pub account: AccountId,
    /// Its part of the recent blocks' transfers, in thousandths. Of large blocks, it is an estimate.
    pub share_per_mille: u32,
    pub balance: Amount,
    /// The worst-case debits of its transfers in the blocks since `base_height`.
    pub committed: Amount,
    /// Those of its transfers that this node has accepted and that await a block, as far as they fit.
    pub pending: Amount,
    /// The most, in amounts and fee limits, that this node would accept from it now.
    pub spendable: Amount,
}
