//! The numbers that a network chooses at genesis, and what follows from them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Height};

/// Every number that a block's validity depends on.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// How many blocks execution may trail ordering. With 0, a block is executed before any vote.
    pub k: u64,
    pub block_interval_ms: u64,
    /// How far a block's time may be ahead of a voter's clock before the voter waits.
    pub clock_tolerance_ms: u64,
    /// How far past a block's time a transfer in it may expire.
    pub lifetime_max_ms: u64,
    pub fee: Amount,
    pub opening_fee: Amount,
    /// The time that `burn_rounds` was calibrated to take.
    pub burn_us: u64,
    /// The fixed computation that executing one transfer includes.
    pub burn_rounds: u64,
    pub block_transfers_max: u32,
    pub block_batches_max: u32,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            k: 3,
            block_interval_ms: 500,
            clock_tolerance_ms: 200,
            lifetime_max_ms: 60_000,
            fee: Amount(1),
            opening_fee: Amount(100),
            burn_us: 0,
            burn_rounds: 0,
            block_transfers_max: 400_000,
            block_batches_max: 8192,
        }
    }
}

impl Rules {
    /// The height of the state that block `height` carries.
    pub fn carried_height(&self, height: Height) -> Height {
        height.minus(self.k)
    }

    /// The height of the state that block `height` is admitted against.
    pub fn base_height(&self, height: Height) -> Height {
        height.minus(self.k.max(1))
    }

    pub fn block_interval(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms)
    }

    pub fn clock_tolerance(&self) -> Duration {
        Duration::from_millis(self.clock_tolerance_ms)
    }

    pub fn lifetime_max(&self) -> Duration {
        Duration::from_millis(self.lifetime_max_ms)
    }
}
