//! The history that the validators keep together, each as one share of an erasure code.
//! `docs/history.md` has the promise, and `tollway_core::history` the rules.
//!
//! | Part | Job |
//! |---|---|
//! | `format` | The bytes of a segment, and its code |
//! | `shelves`, `shelf`, `share_file`, `share_check` | This validator's shares on disk |
//! | `poll` | Who holds what, and so `spare` |
//! | `sealer` | Makes the shares that the validator lacks |
//! | `remake` | Has a peer compute them, and does so for peers |
//! | `keeper` | Compares manifests, allows deletions, and scrubs |
//! | `reader`, `gather`, `proofs`, `search` | Read any height, from whoever has shares |
//! | `offline` | Reads a stopped node's shares |

pub mod format;
mod gather;
mod keeper;
mod offline;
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
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tollway_protocol::Height;

use self::{keeper::Keeper, sealer::Sealer, shelf::Shelf};
pub use self::{
    offline::OfflineShares,
    poll::Poll,
    reader::{Reader, groups},
    share_check::is_sound_share,
    shelf::Name as ShareName,
    shelves::Shelves,
};
use crate::{Setup, chain::ChainHandle, lanes::Fetcher};

/// Starts the poll, and the work on whatever shares the node has to keep, now or later.
pub fn start(reader: &Arc<Reader>, fetcher: &Fetcher, chain: &ChainHandle, setup: &Setup) {
    let (host, first_height) = (&reader.host, setup.first_height.max(Height(1)));
    let shelves = reader.shelves.clone();
    let keeper = Keeper { reader: reader.clone(), shelves: shelves.clone() };
    host.spawn("poll", reader.poll.clone().run(chain.clone(), first_height, keeper.clone()));
    if !shelves.has_disk() {
        return;
    }
    let (reader, fetcher, chain) = (reader.clone(), fetcher.clone(), chain.clone());
    let sealer = Sealer { reader, shelves, fetcher, chain, first_height };
    host.spawn("seal", sealer.clone().seal_own_blocks());
    host.spawn("rebuild", sealer.rebuild());
    keeper.shelves.all().for_each(|shelf| keeper.look_after(shelf));
    host.spawn("keep_shares", keeper.run());
}
