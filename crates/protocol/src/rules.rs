//! The numbers that a network chooses at genesis, and what follows from them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, Height, Payee, Timestamp, Version,
    limits::{self, BATCH_LIFETIME_INTERVALS, BATCH_LIFETIME_MIN},
};

/// Every number that all nodes must agree on.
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
    /// A block size that every validator must be able to execute. Validators that claim to be slower
    /// cannot make leaders keep below it.
    #[serde(default = "default_floor")]
    pub block_transfers_floor: u32,
    /// The most that all lanes together carry in one block interval. Each has an equal part as its
    /// window. The default is what a link of 1 Gbit/s sends to 99 peers in half a second, times 100.
    #[serde(default = "default_windows")]
    pub lanes_transfers_max: u32,
    /// The fees in genesis, in an epoch that has others. It follows from the changes, so it is never encoded.
    #[borsh(skip)]
    #[serde(skip)]
    pub genesis_fees: Option<Fees>,
    /// It is not encoded here: genesis has it at the end of its name, and changes raise it.
    #[borsh(skip)]
    #[serde(skip)]
    pub version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Fees {
    pub fee: Amount,
    pub opening_fee: Amount,
}

impl Fees {
    /// The fee for a transfer to this payee.
    pub fn of(self, payee: &Payee) -> Amount {
        if payee.opened_key().is_some() { self.opening_fee } else { self.fee }
    }
}

fn default_floor() -> u32 {
    Rules::default().block_transfers_floor
}

fn default_windows() -> u32 {
    Rules::default().lanes_transfers_max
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
            block_batches_max: 12_800,
            block_transfers_floor: 75_000,
            lanes_transfers_max: 480_000,
            genesis_fees: None,
            version: Version::default(),
        }
    }
}

impl Rules {
    /// The name of the first number that no network of so many validators may have.
    pub(crate) fn out_of_range(&self, validators: usize) -> Option<&'static str> {
        let block_transfers = limits::BATCH_TRANSFERS_MAX as u32..=limits::BLOCK_TRANSFERS_MAX;
        let ranges = [
            ("k", self.k <= limits::K_MAX),
            ("block_interval_ms", (10..=60_000).contains(&self.block_interval_ms)),
            ("clock_tolerance_ms", self.clock_tolerance_ms <= 60_000),
            ("lifetime_max_ms", (self.block_interval_ms..=600_000).contains(&self.lifetime_max_ms)),
            ("block_transfers_max", block_transfers.contains(&self.block_transfers_max)),
            (
                "block_batches_max",
                (validators as u32..=limits::BLOCK_BATCHES_MAX).contains(&self.block_batches_max),
            ),
            ("block_transfers_floor", self.block_transfers_floor <= limits::BLOCK_TRANSFERS_MAX),
            (
                "lanes_transfers_max",
                (validators as u32..=limits::LANES_TRANSFERS_MAX)
                    .contains(&self.lanes_transfers_max),
            ),
            ("validators", (1..=limits::VALIDATORS_MAX).contains(&validators)),
        ];
        ranges.into_iter().find(|(_, holds)| !holds).map(|(name, _)| name)
    }

    pub fn fees(&self) -> Fees {
        Fees { fee: self.fee, opening_fee: self.opening_fee }
    }

    /// No epoch admits a fee limit below these, even if it charges less. So a refusal for such a limit
    /// is certain, whatever changes are made later.
    pub fn least_fee_limits(&self) -> Fees {
        self.genesis_fees.unwrap_or(self.fees())
    }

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

    /// The most views that commit one block, its close included. With k = 0 a header carries the state after
    /// its own block, which no slice could know.
    pub fn slices(&self) -> u8 {
        if self.version >= Version::SLICES && self.k > 0 { limits::SLICES } else { 1 }
    }

    /// The time between two slices.
    pub fn slice_spacing(&self) -> Duration {
        self.block_interval() / self.slices().into()
    }

    /// When a slice of the block of this `time` is due. A block is dated by its close, which is `None`.
    pub fn slice_time(&self, time: Timestamp, slice: Option<u8>) -> Timestamp {
        let before_close = slice.map_or(0, |number| self.slices().saturating_sub(number));
        time.minus(self.slice_spacing() * before_close.into())
    }

    pub fn batch_lifetime(&self) -> Duration {
        (self.block_interval() * BATCH_LIFETIME_INTERVALS).max(BATCH_LIFETIME_MIN)
    }

    /// Whether a child of a block of this `time` may take a batch of this `birth`.
    pub fn is_batch_live(&self, birth: Timestamp, time: Timestamp) -> bool {
        (birth..birth.plus(self.batch_lifetime())).contains(&time)
    }

    pub fn clock_tolerance(&self) -> Duration {
        Duration::from_millis(self.clock_tolerance_ms)
    }

    pub fn lifetime_max(&self) -> Duration {
        Duration::from_millis(self.lifetime_max_ms)
    }
}
