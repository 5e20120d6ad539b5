//! Bounds on adopting states. `journal/adoption.md` says how they were chosen.

/// The endorsements that are kept of each validator. A node that is further behind goes by committed roots.
pub const ENDORSEMENTS_KEPT: usize = 16;

/// A node whose execution takes more than this part of the time for it has no slack for its votes.
pub const BUSY_PART: f64 = 0.8;

/// How many blocks a node adopts before it tries executing again, after each slow execution in a row. One
/// slow execution may be chance.
pub const RESTS: [u32; 4] = [0, 4, 16, 64];
