//! Which refusals a caller hears of as declines: those that are about the payment, and not about the node or
//! the moment.

use std::{
    sync::{
        Arc,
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

/// Waits for one transfer's first decline.
pub(crate) struct DeclineWatch {
    signed_by: SignedBy,
    is_declined: bool,
    capture: Option<Arc<Capture>>,
}

struct Capture {
    client: Client,
    /// The block that made its hold.
    held_at: Height,
    has_ended: AtomicBool,
}

impl DeclineWatch {
    pub fn new(client: &Client, transfer: &Transfer, signed_by: SignedBy) -> Self {
        let capture = match Claim::of(transfer) {
            Some(Claim::Capture { hold, .. }) => {
                let (client, has_ended) = (client.clone(), false.into());
                Some(Arc::new(Capture { client, held_at: hold.height, has_ended }))
            }
            _ => None,
        };
        Self { signed_by, is_declined: false, capture }
    }

    pub fn is_waiting(&self) -> bool {
        !self.is_declined && !self.capture.as_ref().is_some_and(|it| it.has_ended.load(Relaxed))
    }

    /// Calls `decline` if this refusal is one. For a capture that may be a moment later, even after its outcome.
    pub fn on_refusal(&mut self, code: Code, decline: impl FnOnce() + Send + 'static) {
        if !self.is_waiting() {
            return;
        }
        if let (Code::UnknownHold, Some(capture)) = (code, self.capture.clone()) {
            tokio::spawn(async move {
                if capture.cannot_be_early().await && !capture.has_ended.swap(true, Relaxed) {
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

impl Capture {
    /// Nodes say `unknown_hold` of a hold that is captured or over, but also in the k blocks before it counts.
    async fn cannot_be_early(&self) -> bool {
        let (spec, refused_at) = (self.client.spec(), Instant::now());
        let Ok(latest) = self.client.latest_block(READ_TIMEOUT).await else { return false };
        let interval = spec.newest_epoch().rules().block_interval();
        let blocks_since = refused_at.elapsed().div_duration_f64(interval) as u64;
        // An honest node may be k blocks behind.
        let age_min = 2 * spec.k() + blocks_since;
        // A hold's name comes from its certificate, so one from a later block names no hold.
        latest.height.0.checked_sub(self.held_at.0).is_none_or(|age| age >= age_min)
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
    )
}
