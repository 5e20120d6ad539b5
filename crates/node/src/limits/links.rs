//! Bounds on reaching peers.

use std::time::Duration;

/// The kernel would wait ever longer between tries. A fresh dial finds a healed link sooner.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The least time between two dials of the same peer. Up to as much again is added at random.
pub const REDIAL_PAUSE: Duration = Duration::from_millis(250);

/// How long a node that holds another chain's change compares chains with its peers before it exits.
pub const FOREIGN_CHANGE_WAIT: Duration = Duration::from_secs(10);
