//! Bounds on proposing and voting.

use std::{num::NonZeroUsize, time::Duration};

// The engine and its blocks

/// How much longer than the block interval the engine lets a view last. It is only a backstop: a slow
/// leader is evicted far sooner, by `tollway_core::leaders`.
pub const VIEW_GRACE: Duration = Duration::from_millis(1500);

/// A leader that waits for expired batches to be written again looks this often at who has committed, and
/// then allows this long for their batches to be sent, checked and called ready.
pub const COMMIT_POLL: Duration = Duration::from_millis(20);
pub const REWRITE_TIME: Duration = Duration::from_millis(300);

/// How often a survey that waits for more answers looks whether the block that it would need has committed.
pub const SURVEY_POLL: Duration = Duration::from_millis(5);

/// How long the engine gives one peer to supply a certificate that it missed.
pub const CERTIFICATE_FETCH_TIMEOUT: Duration = Duration::from_millis(800);

/// How often a validator repeats its vote to give up a view.
pub const NULLIFY_RETRY: Duration = Duration::from_secs(1);

/// A vote for a view further than this from ours is not followed, nor checked by the filter of wrongly signed votes.
pub const VOTE_VIEWS_AWAY_MAX: u64 = 4;

/// A validator that no quorum answers, and that has voted for no block in this many of the longest views,
/// says that it is not voting.
pub const IDLE_VIEWS_MAX: u32 = 2;

/// Views below the latest finalized one that the engine still tracks.
pub const VIEWS_RETAINED: u64 = 8;

/// Messages that a part of the engine takes in order, whatever comes after them. Of those that wait behind
/// these, a finalization drops every earlier one. Each can cost a sync, so with a long mailbox a validator
/// with a slow disk would work through views that ended minutes ago, and not be there when it is needed.
pub const ENGINE_MAILBOX: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// Messages that the engine may take from one of its channels at a time.
pub const ENGINE_INBOX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// Each of the vote journal's two files starts this long, which is about 60 views. In an outage they grow.
pub const JOURNAL_FILE_BYTES: u64 = 64 << 10;

/// A voter saves blocks before they are notarized until so many transfers, about 30 MB, were saved in vain.
pub const EARLY_SAVE_WASTE_MAX: u64 = 250_000;

/// A certificate is saved with the next vote, or after this long.
pub const JOURNAL_SAVED_WITHIN: Duration = Duration::from_secs(5);

pub const JOURNAL_BUFFER_BYTES: NonZeroUsize = NonZeroUsize::new(16 << 10).unwrap();

/// Updates of the commit stream that wait for one subscriber.
pub const UPDATES_QUEUED: usize = 64;

/// No saved proof of a fork or of conflicting votes is longer, apart from its epochs.
pub const ACCUSATION_BYTES_MAX: usize = 4096;

/// A validator complains of a leader that was sent a change so many blocks ago, and has recorded none.
pub const CHANGE_WAIT_BLOCKS_MAX: u64 = 16;

/// How many uncommitted views have the times of their steps kept, for the metrics.
pub const TIMED_VIEWS_MAX: usize = 16;

/// In a large committee, what nearly all validators know anyway goes at once only to so many. With f faulty, one of
/// them is honest in all but 1 view of 6,000. See `journal/fewer-messages.md`.
pub const FEW_RECEIVERS: usize = 8;

/// How soon a node asks again when validators that are handing over were not ready to answer.
pub const HANDOVER_RETRY: Duration = Duration::from_millis(20);
