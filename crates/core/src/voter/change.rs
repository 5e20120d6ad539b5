//! Whether a block may record a change.

use tollway_protocol::{ChainSpec, ChangeError, CompactBlock, SignedChange, Timestamp};

/// For a child of `parent` with this `time`, [whose rules are known](crate::chain::Chain::knows_rules_after).
pub fn judge_change(
    spec: &ChainSpec,
    parent: &CompactBlock,
    time: Timestamp,
    signed: &SignedChange,
) -> Result<(), ChangeError> {
    let height = parent.header.height.next();
    if let Some(pending) = parent.mark().filter(|mark| mark.first_height > height) {
        return Err(ChangeError::Pending(pending.first_height));
    }
    if signed.change.expires_at < time {
        return Err(ChangeError::Expired);
    }
    signed.verify(spec, spec.epoch_at(height))
}
