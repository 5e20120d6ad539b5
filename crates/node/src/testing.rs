//! For tests.

use std::sync::Arc;

use tollway_core::chain::Chain;
use tollway_host::testing::Testbed;

use crate::{chain::ChainHandle, metrics::Metrics};

/// An empty chain, which never becomes current.
pub fn empty_chain(bed: &Testbed) -> ChainHandle {
    let chain = Chain::new(bed.spec.clone(), Arc::default());
    ChainHandle::start(bed.host.clone(), Metrics::new(&bed.host), chain)
}
