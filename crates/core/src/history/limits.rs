//! Bounds that the history's format depends on.

/// The most bytes that one request to a peer asks for.
pub const FETCH_BYTES: usize = 1 << 20;
