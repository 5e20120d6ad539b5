//! What a run shows about the sender that presses against its reserve.

use super::{payers::HOT_SENDER, world::Record};
use crate::check::LedgerBlock;

/// Blocks that follow a skipped view and hold one of its debits, where it was refused for its
/// reserve between the block before and that one.
pub fn leader_changes(Record { history, hot_refusals, .. }: &Record) -> u64 {
    let is_one = |[parent, block]: &&[LedgerBlock; 2]| {
        let between = parent.header.time..=block.header.time;
        block.header.view > parent.header.view + 1
            && block.transfers.iter().any(|signed| signed.transfer.from == HOT_SENDER)
            && hot_refusals.iter().any(|time| between.contains(time))
    };
    history.ledger.array_windows().filter(is_one).count() as u64
}
