//! Which refusals a caller hears of as declines: those that are about the payment, and not about the node or
//! the moment.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use tollway_protocol::{Claim, Code, Height, Transfer};

use crate::{Client, limits::READ_TIMEOUT};

/// Who signs a transfer anew when the fees have risen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SignedBy {
    /// So `fee_raised` passes by itself.
    Client,
    Caller,
}

/// Whose refusal is taken for a decline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Belief {
    OneNode,
    /// One liar is then not enough, and another node's certificate exposes it.
    TwoNodes,
}

/// Waits for one transfer's first decline.
pub(crate) struct DeclineWatch {
    signed_by: SignedBy,
    pub belief: Belief,
    is_declined: bool,
    grant: Option<Arc<AwaitedGrant>>,
}

/// What a capture or a tap needs, and sound ones routinely lack for k blocks: its hold, or its card's earlier
/// taps. Nodes give the same refusal if the hold has ended, or those taps never come.
struct AwaitedGrant {
    client: Client,
    refusal: Code,
    /// The block of the hold. For a tap, the latest block at its first refusal.
    made_by: OnceLock<Height>,
    is_declined: AtomicBool,
}

impl DeclineWatch {
    pub fn new(client: &Client, transfer: &Transfer, signed_by: SignedBy, belief: Belief) -> Self {
        let awaited = |refusal, made_by| {
            let (client, is_declined) = (client.clone(), false.into());
            Some(Arc::new(AwaitedGrant { client, refusal, made_by, is_declined }))
        };
        let grant = match Claim::of(transfer) {
            Some(Claim::Capture { hold, .. }) => awaited(Code::UnknownHold, hold.height.into()),
            Some(Claim::Tap { .. }) => awaited(Code::TapTooEarly, OnceLock::new()),
            _ => None,
        };
        Self { signed_by, belief, is_declined: false, grant }
    }

    pub fn is_waiting(&self) -> bool {
        !self.is_declined && !self.grant.as_ref().is_some_and(|it| it.is_declined.load(Relaxed))
    }

    /// Calls `decline` if this refusal is one. For a capture or a tap that may be a moment later, even after
    /// its outcome.
    pub fn on_refusal(&mut self, code: Code, decline: impl FnOnce() + Send + 'static) {
        if !self.is_waiting() {
            return;
        }
        if let Some(grant) = self.grant.clone().filter(|grant| grant.refusal == code) {
            tokio::spawn(async move {
                if grant.would_have_counted().await && !grant.is_declined.swap(true, Relaxed) {
                    decline();
                }
            });
        } else if is_decline(code) || (code, self.signed_by) == (Code::FeeRaised, SignedBy::Caller)
        {
            self.is_declined = true;
            decline();
        }
    }
}

impl AwaitedGrant {
    /// At any honest node, at the time of the refusal that has just come.
    async fn would_have_counted(&self) -> bool {
        let (spec, refused_at) = (self.client.spec(), Instant::now());
        let Ok(latest) = self.client.latest_block(READ_TIMEOUT).await else { return false };
        let interval = spec.newest_epoch().rules().block_interval();
        let blocks_since = refused_at.elapsed().div_duration_f64(interval) as u64;
        // An honest node may be k blocks behind.
        let age_min = 2 * spec.k() + blocks_since;
        let made_by = self.made_by.get_or_init(|| latest.height);
        // A hold's name comes from its certificate, so one from a later block names no hold.
        let is_unmade = self.refusal == Code::UnknownHold && *made_by > latest.height;
        is_unmade || latest.height.0 >= made_by.0.saturating_add(age_min)
    }
}

pub(crate) fn is_decline(code: Code) -> bool {
    matches!(
        code,
        Code::InsufficientReserve
            | Code::UnknownAccount
            | Code::BadSignature
            | Code::AccountsFull
            | Code::NotEnabled
            | Code::WrongKey
            | Code::Frozen
            | Code::TooManyHolds
            | Code::OverHold
            | Code::NotController
            | Code::TapUsed
            | Code::TapExpired
            | Code::NoMandate
            | Code::OverCap
            | Code::TooManyMandates
    )
}
