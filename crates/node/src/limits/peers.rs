//! Bounds on messages between nodes, and on asking peers for data.

use std::time::Duration;

/// The longest message between nodes.
pub const MESSAGE_BYTES_MAX: usize = 8 << 20;

/// A peer that has said nothing for this long is asked last. Validators vote on every block.
pub const PEER_SILENCE: Duration = Duration::from_secs(3);

/// How long one peer has to answer a request for data.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

/// For every so many peers that are being asked for the same data, the next waits as long again.
pub const FETCH_PEERS_A_PACE: usize = 4;

/// For how long a peer that kept a request waiting is asked after the others.
pub const STALLER_MEMORY: Duration = Duration::from_secs(30);

/// The pause after a peer says that it lacks the data, which may still be on its way there.
pub const FETCH_PAUSE: Duration = Duration::from_millis(5);
