//! Whatever a leader sends in place of a proposal.

use tollway_protocol::{Timestamp, decode, encode};

use super::{LaneLimits, Pool, Pooled, Proposal};
use crate::{
    fuzz::{Samples, fuzz},
    p2p::PeerId,
};

#[test]
fn proposals() {
    let (Samples { block, .. }, mut pool) = (Samples::new(), Pool::new(LaneLimits::new(4)));
    for batch in block.batches() {
        pool.insert(PeerId(0), Pooled { batch: batch.clone(), checked_below: 0 }, Timestamp(0));
    }
    fuzz("proposals", &[encode(&Proposal::from(block.compact()))], |bytes| {
        let compact = decode::<Proposal>(bytes).ok().and_then(|p| p.expand(&pool));
        let Some(compact) = compact.filter(|compact| compact.is_whole()) else { return false };
        assert_eq!(compact.entries, block.compact().entries);
        true
    });
}
