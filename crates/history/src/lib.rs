//! The history that the validators keep together, each as one share of an erasure code.
//! `docs/design/history.md` has the promise, and `tollway_core::history` the rules and the format.
//!
//! | Part | Job |
//! |---|---|
//! | `lineage` | Every header of the chain |
//! | `old_blocks` | Committed blocks by height, however they are kept |
//! | `shelves`, `shelf`, `share_file`, `share_check` | This validator's shares on disk |
//! | `poll` | Who holds what, and so `spare` |
//! | `sealer` | Makes the shares that the validator lacks |
//! | `remake` | Has a peer compute them, and does so for peers |
//! | `keeper` | Compares manifests, allows deletions, and scrubs |
//! | `reader`, `gather`, `proofs`, `search` | Read any height, from whoever has shares |
//! | `offline` | Reads a stopped node's shares |

mod gather;
mod keeper;
pub mod limits;
pub mod lineage;
mod offline;
pub mod old_blocks;
mod poll;
mod proofs;
mod reader;
mod remake;
mod sealer;
mod search;
mod serve;
mod share_check;
mod share_file;
mod shelf;
mod shelves;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use futures::future::BoxFuture;
use tollway_core::chain::Chain;
use tollway_host::Watch;
use tollway_protocol::{Block, Header, Height};

use self::{keeper::Keeper, sealer::Sealer, shelf::Shelf};
pub use self::{
    offline::OfflineShares,
    poll::Poll,
    reader::{Reader, groups},
    share_check::{is_sound_share, share_name_of},
    shelf::{Name as ShareName, Page as SharePage},
    shelves::Shelves,
};

/// Gets a committed block from peers' logs.
pub type FetchBlock = Arc<dyn Fn(Header) -> BoxFuture<'static, Option<Arc<Block>>> + Send + Sync>;

/// Starts the poll, and the work on whatever shares the node has to keep, now or later.
pub fn start(
    reader: &Arc<Reader>,
    fetch: FetchBlock,
    chain: &Watch<Arc<Chain>>,
    first_height: Height,
) {
    let (host, first_height) = (&reader.host, first_height.max(Height(1)));
    let shelves = reader.shelves.clone();
    let keeper = Keeper { reader: reader.clone(), shelves: shelves.clone() };
    host.spawn("poll", reader.poll.clone().run(chain.clone(), first_height, keeper.clone()));
    if !shelves.has_disk() {
        return;
    }
    let (reader, chain) = (reader.clone(), chain.clone());
    let sealer = Sealer { reader, shelves, fetch, chain, first_height };
    host.spawn("seal", sealer.clone().seal_own_blocks());
    host.spawn("rebuild", sealer.rebuild());
    keeper.shelves.all().for_each(|shelf| keeper.look_after(shelf));
    host.spawn("keep_shares", keeper.run(first_height));
}
