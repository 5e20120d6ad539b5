//! Bounds on adopting states. `journal/adoption.md` says how they were chosen.

use std::time::Duration;

/// The endorsements that are kept of each validator. They cover the time that a node takes to return. For
/// earlier blocks it goes by committed roots, where a false write set costs it more.
pub const ENDORSEMENTS_KEPT: usize = 64;

/// A node whose execution takes more than this part of the time for it has no slack for its votes. It is
/// slow if others also take less than this part of what it does.
pub const BUSY_PART: f64 = 0.8;

/// A node that takes so many times as long as f + 1 others spares its cores all that it can.
pub const FAR_SLOWER: f64 = 1.5;

/// How many blocks a node adopts before it tries executing again, after each slow execution in a row. One
/// slow execution may be chance.
pub const RESTS: [u32; 4] = [0, 4, 16, 64];

/// A virtual machine is starved if its host takes this much of each second in which it wants a core. Among 100
/// the median lost 60 to 220 ms, and most of those that a bare quorum waited for lost 400 to 730.
pub const STARVING_STEAL: Duration = Duration::from_millis(400);
