//! For tests.

use std::sync::Arc;

use tollway_core::history::{SEGMENT_HEIGHTS, Seating};
use tollway_host::testing::Testbed;
use tollway_protocol::Height;

use crate::Shelves;

/// Those of a node that keeps no shares.
pub async fn no_shelves(bed: &Testbed) -> Arc<Shelves> {
    let seating = Seating::of(&bed.spec, bed.spec.epoch_at(Height::GENESIS), SEGMENT_HEIGHTS);
    let identity = bed.spec.genesis().validators[0].identity;
    Shelves::open(&bed.host, &bed.spec, None, seating, identity).await
}
