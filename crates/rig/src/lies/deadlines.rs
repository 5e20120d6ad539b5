//! When the honest validators will give up on the present view, for lies that act just before.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_codec::Decode;
use commonware_consensus::{Viewable, simplex::types::Certificate};
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use parking_lot::Mutex;
use tollway_core::sync::limits::SHORT_TIMEOUT_CUT;
use tollway_node::limits::{LEADER_GRACE, VOTING_GRACE};
use tollway_protocol::VoteScheme;

use super::Liar;

/// How long before a timeout a liar acts: time for two messages, and for a busy machine.
pub const MARGIN: Duration = Duration::from_millis(70);

#[derive(Default)]
pub struct Deadlines {
    /// The latest view that has ended, and when the leader timeout of the next one expires.
    latest: Mutex<Option<(u64, SystemTime)>>,
}

impl Deadlines {
    /// Takes a certificate that the liar's node sends, as it does on leaving a view.
    pub fn note(&self, liar: &Liar, certificate: Bytes) {
        let bounds = liar.spec.vote_verifier().certificate_codec_config();
        let Ok(certificate) = Certificate::<VoteScheme, Digest>::decode_cfg(certificate, &bounds)
        else {
            return;
        };
        let (view, interval) = (certificate.view().get(), liar.spec.rules().block_interval());
        let mut timeout = interval + LEADER_GRACE;
        if let Certificate::Nullification(_) = certificate {
            timeout -= timeout.mul_f32(SHORT_TIMEOUT_CUT).min(interval);
        }
        let mut latest = self.latest.lock();
        if latest.is_none_or(|(ended, _)| ended < view) {
            *latest = Some((view, liar.host.clock() + timeout));
        }
    }

    /// The time left until the last moments to send a proposal, and to complete its quorum.
    pub fn time_left(&self, liar: &Liar) -> (Duration, Duration) {
        let now = liar.host.clock();
        let timeout = self.latest.lock().map_or(now, |(_, timeout)| timeout);
        let left = |timeout: SystemTime| (timeout - MARGIN).duration_since(now).unwrap_or_default();
        (left(timeout), left(timeout + VOTING_GRACE))
    }
}
