//! Every bound that a node sets for itself. None of them affects which blocks are valid.

use std::time::Duration;

// Peers

/// The longest message between nodes.
pub const MESSAGE_BYTES_MAX: usize = 8 << 20;

/// A peer that has said nothing for this long is asked last. Validators vote on every block.
pub const PEER_SILENCE: Duration = Duration::from_secs(3);

/// How long one peer has to answer a request for data.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

/// How many peers are asked for the same data at once.
pub const FETCH_PEERS_MAX: usize = 4;

/// The pause after a peer says that it lacks the data, which may still be on its way there.
pub const FETCH_PAUSE: Duration = Duration::from_millis(5);
