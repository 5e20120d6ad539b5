//! Bounds on spreading transfers before they are ordered.

/// A batch that this many blocks have passed over is dropped. Its gateway offers it again. So a lane
/// can have a node check at most its share of the pool in vain in this many blocks.
pub const POOL_AGE_BLOCKS: u64 = 16;
