//! Bounds on how slow a leader may be.

use std::time::Duration;

/// What an honest leader needs beside the network's delays and the syncing of votes: to repair a batch
/// that liars kept from it, and for the slowest voter to derive and save its block. A leader can also add
/// this much to every wait. `journal/leaders.md` has the measurements.
pub const ALLOWANCE: Duration = Duration::from_millis(150);

/// A new leader that has to wait for its block's time spends this much of its allowance before that time.
pub const HEAD_START: Duration = Duration::from_millis(75);

/// A commit takes one and a half round trips. The rest is for their variation, and for repair.
pub const ROUND_TRIPS_ALLOWED: u32 = 3;

/// It also takes this many syncs, one after another: of the proposal, two votes, their two certificates,
/// the block and its commit.
pub const SYNCS_ALLOWED: u32 = 7;

/// Work can be owed for two views, and on a real disk a view takes up to 14 syncs, since the engine also
/// makes a file for each and removes one. The allowance covers those only while disks are quick.
pub const TWO_VIEWS_SYNCS: u32 = 32;

/// A disk that is said to be slower than this counts as this slow. No transfer would outlive a view.
pub const SYNC_MAX: Duration = Duration::from_secs(5);

/// A slow disk that the quickest quorum does not need is first believed up to this, and then so many times more.
pub const CREDENCE_FIRST: Duration = Duration::from_millis(250);
pub const CREDENCE_FACTOR: u32 = 4;

/// A term that finalizes this many views has not failed, however slow each finalization was.
pub const LASTING_TERM_VIEWS: u64 = 32;

/// Every finalize vote waits for at least this many syncs after its notarization.
pub const FINALIZING_SYNCS: u32 = 2;

/// Each block may take the interval over this longer than the interval, so that rare delays are forgiven.
pub const SLIP_DIVISOR: u32 = 20;

/// A delay is the median of so many samples.
pub const DELAY_SAMPLES: usize = 5;

/// A complaint stands for this long after its cause has gone. So a leader cannot be late for one half
/// of the validators and then for the other, and yet rare delays do not add up over a term.
pub const COMPLAINT_LASTS: Duration = Duration::from_secs(2);

/// So many evictions leave the bound as it is: a short row of liars says nothing about the network.
pub const STRIKES_FREE: u32 = 3;

/// Each further one multiplies the bound by [`STRIKE_FACTOR`], up to this many in all.
pub const STRIKES_MAX: u32 = 9;
pub const STRIKE_FACTOR: f64 = 1.5;

/// One strike is forgiven in each such span.
pub const STRIKE_LASTS: Duration = Duration::from_secs(60);

/// How many of the terms that ended early are remembered for operators.
pub const ENDINGS_KEPT: usize = 16;

/// The engine's timeouts double, up to [`STRETCH_MAX`] times their length, once so many terms have ended
/// and so long has passed without a commit. A row of liars is evicted sooner.
pub const BARREN_TERMS: u64 = 3;
pub const BARREN_TIME: Duration = Duration::from_secs(6);
pub const STRETCH_MAX: u32 = 4;

/// They halve after so many commits in a row, each within an interval and this delay of the last.
pub const QUICK_COMMITS: u32 = 16;
pub const QUICK_COMMIT_DELAY: Duration = Duration::from_millis(250);

/// Once so many terms have ended without a finalization, and a whole round of leaders, terms get longer.
/// They double after each further [`REST_DOUBLING_TERMS`], and so last about a twentieth of the outage so far.
pub const TERMS_BEFORE_REST: u64 = 64;
pub const REST_DOUBLING_TERMS: u64 = 16;

/// A term that a validator leaves within this part of the engine's timeout was only caught up with.
pub const LIVED_TERM_DIVISOR: u32 = 8;

/// The most that a validator's own syncs add to how long it lets a leader be silent.
pub const SILENT_SYNCS_MAX: Duration = Duration::from_millis(1500);

/// A term then lasts about a year.
pub const REST_DOUBLINGS_MAX: u64 = 24;
