//! Bounds on the process's connections to peers, and on its threads.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    time::Duration,
};

pub(crate) use tollway_gateway::limits::ACCEPT_PAUSE;
pub(crate) use tollway_host::limits::{ACCEPT_BACKLOG, BACKGROUND_NICENESS, DISK_READ_ATTEMPTS};
pub use tollway_node::limits::REDIAL_PAUSE;
pub(crate) use tollway_node::limits::{COMPARISON_INTERVAL, CONNECT_TIMEOUT};
pub(crate) use tollway_p2p::limits::{
    MESSAGE_BYTES_MAX, PEER_BAN, PEER_PROTOCOL_VERSION, PEER_SILENCE, ROUTINE_ANSWER_BYTES_MAX,
};

// Connections to peers

/// Followers that one node serves.
pub const FOLLOWERS_MAX: usize = 64;

/// How many more peers than at its start a node can have at once.
pub const PEERS_ADDED_MAX: usize = 128;

/// How long a validator that has left stays a peer, so that it hears of that and can pass its shares on.
pub const LEAVER_KEPT: Duration = Duration::from_hours(1);

/// Messages waiting for one peer's socket, for urgent ones and for the rest.
pub const PEER_QUEUE_MESSAGES_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// Those that leave in one write. An urgent message cannot pass any of them, and each may be a megabyte.
pub const PEER_WRITE_MESSAGES_MAX: NonZeroUsize = NonZeroUsize::new(1).unwrap();

/// What the kernel may hold for one peer beyond the bytes in flight. An urgent message waits behind it.
pub const PEER_SOCKET_UNSENT_BYTES: u32 = 64 << 10;

/// What one read of a peer's socket can take.
pub const PEER_READ_BUFFER_BYTES: usize = 64 << 10;

/// Handshakes under way at once.
pub const HANDSHAKES_MAX: u64 = 1024;

/// They take at most one in this many of the files that the process may open. Anyone can begin one.
pub const HANDSHAKE_FILES_ONE_IN: u64 = 8;

/// Handshakes accepted from one address.
pub const HANDSHAKES_PER_SECOND: NonZeroU32 = NonZeroU32::new(256).unwrap();

/// What a listener sends during a handshake. It sends more only to a peer that has proved its key.
pub const HANDSHAKE_REPLIES: u64 = 1;

/// How long a dial waits for a name's first addresses. A later dial uses those that come after that.
pub const LOOKUP_WAIT: Duration = Duration::from_secs(1);

/// The least time between two writes of the addresses that peers' names have led to.
pub const ADDRESSES_SAVE_PAUSE: Duration = Duration::from_secs(1);

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// The least time between any two dials.
pub const DIAL_SPACING: Duration = Duration::from_millis(10);

pub const PING_INTERVAL: Duration = Duration::from_secs(1);

/// A connection is dead once no byte has arrived for this long, or a write has made no progress.
pub const CONNECTION_SILENCE: Duration = Duration::from_secs(4);

/// A validator that has waited so long for another's call dials it instead, for at least [`DIAL_BACK_FOR`] in
/// every [`DIAL_BACK_EVERY`]. It pauses since a node turns away a peer that it is dialing, however long that hangs.
pub const DIAL_BACK_AFTER: Duration = Duration::from_secs(5);
pub const DIAL_BACK_FOR: Duration = Duration::from_secs(3);
pub const DIAL_BACK_EVERY: Duration = Duration::from_secs(15);

/// A node that hears from no validator for so long tries the other addresses that it has for them.
pub const ADDRESS_TURN: Duration = Duration::from_secs(10);

// Starting and stopping

/// How often a node and a command look for each other's file, and how long the command waits for a node
/// that shows no progress. That is several times [`RELOAD_POLL`].
pub const COMMAND_POLL: Duration = Duration::from_millis(50);
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(5).saturating_add(REFUSALS_AWAITED);

/// How long tasks have to wind down once the node is told to stop.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Threads that serve sockets and timers. Computing is done elsewhere, and more would only spin.
pub const SOCKET_THREADS_MAX: usize = 8;

/// Of a node's cores, one in so many may be serving clients' sockets.
pub const CLIENT_CORES_ONE_IN: usize = 2;

/// Threads that wait for the disk. Each keeps some megabytes, and short of cores a node starts more.
pub const DISK_THREADS_MAX: usize = 64;

/// A node with no more cores than this is taken to be short of memory too.
pub const SMALL_NODE_THREADS: usize = 2;

/// One statement writes a line of the log at most this often, after a burst. That is about 20 MB a day.
pub const LOG_LINE_GAP: Duration = Duration::from_secs(1);
pub const LOG_BURST_LINES: u32 = 200;

/// The least time between two syncs of the note of the last vote, which share a disk with the votes' own.
/// A power cut can set the note back by this much.
pub const PROGRESS_SYNC_PAUSE: Duration = Duration::from_secs(1);

/// A validator that has lost votes usually waits for three blocks. After this long, its operator is told.
pub const LOSS_REPORTED_AFTER: Duration = Duration::from_secs(10);

/// Lines that wait for standard error to take them. Later ones are dropped.
pub const LOG_QUEUE_LINES_MAX: usize = 4096;

/// How long a process that is ending waits for standard error.
pub const LOG_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a node looks whether the files that it reloads have changed.
pub const RELOAD_POLL: Duration = Duration::from_secs(2);

/// So many handshakes in a row must fail before a peer is said to refuse them. One fails by chance when a
/// node is killed, or when two dial each other.
pub const REFUSED_HANDSHAKES: u32 = 4;

/// For so long after its last failed handshake, a peer counts in the metric of those that refuse.
pub const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(30);

/// A validator gives peers at least this long to show it a block before it may begin a chain, unless it is a
/// test network's and has its journal.
pub const REFUSALS_AWAITED: Duration = Duration::from_secs(3);

/// Where a private node serves its metrics unless `metrics` is set, and the files allowed for that.
pub const MONITORING_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9990);
pub const MONITORING_FILES: u64 = 128;
