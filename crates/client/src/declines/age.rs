//! Whether a capture or a tap was refused only because what it needs does not count yet.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use tollway_protocol::{Claim, Code, Height};

use crate::{Client, limits::READ_TIMEOUT, node::Latest};

/// What a capture or a tap needs, and sound ones routinely lack for k blocks: its hold, or its card's earlier
/// taps. Nodes give the same refusal if the hold has ended, or those taps never come.
pub(super) struct AwaitedGrant {
    pub refusal: Code,
    /// The block of the hold. For a tap, the latest block at its first refusal.
    made_by: OnceLock<Height>,
    is_overdue: AtomicBool,
}

impl AwaitedGrant {
    pub fn of(claim: Claim) -> Option<Self> {
        let (refusal, made_by) = match claim {
            Claim::Capture { hold, .. } => (Code::UnknownHold, hold.height.into()),
            Claim::Tap { .. } => (Code::TapTooEarly, OnceLock::new()),
            _ => return None,
        };
        Some(Self { refusal, made_by, is_overdue: false.into() })
    }

    /// Whether it would have counted at an earlier refusal.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue.load(Relaxed)
    }

    /// At any honest node, at the time of the refusal that has just come.
    pub async fn would_have_counted(&self, client: &Client) -> bool {
        let (spec, refused_at) = (client.spec(), Instant::now());
        // A gate cannot wait for the open block to close.
        let Ok(latest) = client.latest(Latest::OrSlice, READ_TIMEOUT).await else { return false };
        let closed = if latest.is_slice() { latest.height.minus(1) } else { latest.height };
        let interval = spec.newest_epoch().rules().block_interval();
        let blocks_since = refused_at.elapsed().div_duration_f64(interval) as u64;
        // An honest node may be k blocks behind.
        let age_min = 2 * spec.k() + blocks_since;
        let made_by = self.made_by.get_or_init(|| latest.height);
        // A hold's name comes from its certificate, so one from a later block names no hold.
        let is_unmade = self.refusal == Code::UnknownHold && *made_by > latest.height;
        let is_overdue = is_unmade || closed.0 >= made_by.0.saturating_add(age_min);
        self.is_overdue.fetch_or(is_overdue, Relaxed);
        is_overdue
    }
}
