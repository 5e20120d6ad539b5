//! Bounds on the vote fence, and on questions about freshness.

use std::time::Duration;

/// How often a starting validator asks again for the reports that it lacks.
pub const FENCE_ROUND: Duration = Duration::from_millis(200);

/// How many more rounds it listens once enough nodes have reported, but not all.
pub const FENCE_SPARE_ROUNDS: u32 = 2;

/// The same while the chain is not running. The silent nodes may be the only ones that remember
/// it, and this is long enough for one that is up to dial again.
pub const FENCE_SPARE_ROUNDS_STOPPED: u32 = 10;

/// Votes to finalize that wait for the others' word. A chain that commits needs two.
pub const HELD_VOTES_MAX: usize = 64;

/// A larger committee seals no votes. Each validator sends 25 n² bytes of them a block, which here takes 5 ms
/// at 1 Gbit/s, and soon costs more than the message delay that it saves. See `journal/sealed-votes.md`.
pub const SEALING_VALIDATORS_MAX: usize = 150;

/// From this size, and with slices, the plain votes and the words that release them go only once a finalization is
/// overdue. They are a third of a view's messages. See `journal/slices-speed.md`.
pub const SEALS_ALONE_VALIDATORS_MIN: usize = 33;

/// How often a validator says again which view it has entered, while the view before is not finalized.
pub const ENTERED_VIEW_REPEAT: Duration = Duration::from_millis(200);

/// The time allowed for a round trip to a quorum. A read waits this long for one, and a lease lasts
/// at least this long.
pub const QUORUM_TIMEOUT: Duration = Duration::from_secs(1);

/// A validator whose questions no quorum has answered for this long, or for the lease's period if that is
/// longer, takes it that its votes do not get through either.
pub const UNHEARD_AFTER: Duration = Duration::from_secs(10);

/// The least average time between two rounds for reads, for each validator that a round asks. It holds a
/// node to 1,000 such requests a second, however many reads it serves.
pub const READ_GAP_A_VALIDATOR: Duration = Duration::from_millis(1);

/// The same for rounds that only confirm transfers which are on their way already. It is capped at half an
/// interval, so that the answer is nearly always there before their block is.
pub const CONFIRMATION_GAP_A_VALIDATOR: Duration = Duration::from_micros(2500);

/// How far above its answer a validator may vote while its promise binds.
pub const PROMISED_BLOCKS: u64 = 2;

/// With three, the lease outlasts one lost round, or round trips of up to two thirds of a period.
pub const LEASE_ROUNDS_A_PERIOD: u32 = 3;
