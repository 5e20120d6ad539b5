//! For tests: block logs, and blocks to keep in them.

pub mod chain;
mod machine;

use tollway_core::chain::ValidBlock;
use tollway_host::testing::Testbed;
use tollway_protocol::Header;

pub use self::machine::{Machine, open_real};
#[cfg(test)]
pub(crate) use self::machine::{host, open};
use crate::Store;

/// Opens the node's block log, and commits these empty blocks to it.
pub async fn store_with(bed: &Testbed, headers: &[Header]) -> Store {
    let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
    for header in headers {
        commit_to(bed, &store, header).await;
    }
    store
}

pub async fn commit_to(bed: &Testbed, store: &Store, header: &Header) {
    store.put(ValidBlock::empty(header.clone()).block).await;
    store.commit(header, Some(bed.finality(header.clone()).finalization)).await;
}
