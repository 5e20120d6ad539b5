//! Bounds on threads, sockets and disks.

use std::time::Duration;

/// How long a starting node waits for a dying one to let go of its folder and ports.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// The time slice that every other thread asks for. The kernel's own is up to 3 ms.
pub const TIME_SLICE: Duration = Duration::from_micros(500);

/// How much the background pool and the clients' threads yield. Against a busy thread of another pool
/// each gets a quarter of a core, so a flood of submissions slows execution without stopping it.
pub const BACKGROUND_NICENESS: i32 = 5;

/// A starting node prunes before it writes, until it has this much room or this part of a small disk.
pub const DISK_ROOM_ONE_IN: u64 = 8;
pub const DISK_ROOM_BYTES: u64 = 256 << 20;

/// Connections that the kernel holds until they are accepted.
pub const ACCEPT_BACKLOG: i32 = 4096;

/// How often a read that fails is made, on any file, before its failure is believed.
pub const DISK_READ_ATTEMPTS: usize = 3;
