//! Whatever a leader sends in place of a proposal.

use std::time::SystemTime;

use tollway_core::lanes::{Config, Dissemination, Proposal};
use tollway_protocol::{decode, encode};

use crate::{
    fuzz::{Samples, fuzz},
    p2p::PeerId,
};

#[test]
fn proposals() {
    let (Samples { block, spec, .. }, me, now) =
        (Samples::new(), PeerId(0), SystemTime::UNIX_EPOCH);
    let rules = *spec.rules();
    fuzz("proposals", &[encode(&Proposal::from(block.compact()))], |bytes| {
        let config = Config { rules, me, leaders: vec![me], quorum: 1, lanes: 1, checks_max: 1 };
        let mut machine = Dissemination::new(config, now);
        let header = decode::<Proposal>(bytes).map(|proposal| proposal.header);
        machine.on_view(header.as_ref().map_or(0, |header| header.view), now);
        block.batches().iter().for_each(|batch| machine.on_own_batch(batch.clone(), now));
        machine.on_proposal(me, bytes);
        let compact = header.ok().and_then(|header| machine.proposal(header.hash()));
        compact.inspect(|compact| assert_eq!(compact.entries, block.compact().entries)).is_some()
    });
}
