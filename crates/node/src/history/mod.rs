//! The history that the validators keep together, each as one share of an erasure code.
//! `docs/history.md` has the promise, and `tollway_core::history` the rules.
//!
//! | Part | Job |
//! |---|---|
//! | `format` | The bytes of a segment, and its code |
//! | `shelf`, `share_file` | This validator's shares on disk |
//! | `poll` | Who holds what, and so `spare` |
//! | `sealer` | Makes the shares that the validator lacks |
//! | `keeper` | Compares manifests, allows deletions, and scrubs |
//! | `reader`, `gather`, `proofs`, `search` | Read any height, from whoever has shares |

pub mod format;
mod gather;
mod keeper;
mod poll;
mod proofs;
mod reader;
mod sealer;
mod search;
mod serve;
mod share_file;
mod shelf;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tollway_protocol::Height;

use self::{keeper::Keeper, poll::Poll, sealer::Sealer};
pub use self::{
    reader::{Reader, groups},
    shelf::Shelf,
};
use crate::{Setup, chain::ChainHandle, lanes::Fetcher};

/// Starts the poll and, on a validator, the work on its shares.
pub fn start(reader: &Arc<Reader>, fetcher: &Fetcher, chain: &ChainHandle, setup: &Setup) {
    let (host, own, first_height) =
        (&reader.host, reader.clone(), setup.first_height.max(Height(1)));
    host.spawn(
        "poll",
        reader.poll.clone().run(chain.clone(), first_height, move || own.holdings()),
    );
    let Some(shelf) = reader.shelf.clone() else { return };
    let sealer = Sealer {
        reader: reader.clone(),
        shelf: shelf.clone(),
        fetcher: fetcher.clone(),
        chain: chain.clone(),
        segment_heights: setup.segment_heights,
        first_height,
    };
    let keeper = Keeper { reader: reader.clone(), shelf, prunes: setup.retention.is_some() };
    host.spawn("seal", sealer.clone().seal_own_blocks());
    host.spawn("rebuild", sealer.rebuild());
    host.spawn("place_shares", keeper.clone().place());
    host.spawn("scrub", keeper.clone().scrub());
    host.spawn("keep_shares", keeper.run());
}
