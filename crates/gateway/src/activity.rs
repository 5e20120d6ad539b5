//! The latest blocks and their hot senders. Nothing is tracked for this: it is worked out when
//! someone asks, from blocks that are in memory anyway.

use std::{cmp::Reverse, sync::Arc};

use tollway_node::{Node, Tip};
use tollway_protocol::{
    AccountId, Amount, Block, Code, Height,
    api::{Activity, HotSender, RecentBlock},
};

use super::{ReadLimiter, accounts::damaged, tips};
use crate::limits::{
    ACTIVITY_BLOCKS_MAX, HOT_SENDER_SAMPLE_MAX, HOT_SENDER_SHARE_MIN_PER_MILLE, HOT_SENDERS_MAX,
};

/// The activity and the tip that it was read from. It does not allow for pending transfers.
///
/// It gives balances, so it is fresh or refused like any other read (P4).
pub async fn read(node: &Node, limiter: &ReadLimiter) -> Result<(Activity, Arc<Tip>), Code> {
    let fresh = tips::fresh(node, Height::GENESIS, |tip| Some(tip.reserve.base().height())).await?;
    let heights = (1..=fresh.whole.height.0).rev().take(ACTIVITY_BLOCKS_MAX).map(Height);
    let mut recent: Vec<_> = heights.map_while(|it| node.store.cached_block_at(it)).collect();
    recent.reverse();
    let describe = |block: &Arc<Block>| RecentBlock {
        height: block.height(),
        time_ms: block.header().time,
        transfers: block.header().transfers,
    };
    let blocks = recent.iter().map(describe).collect();
    let hottest = limiter.compute(move || busiest(sample(&recent))).await;

    // Taken after the wait, so that the caller's pending debits are of the same moment.
    let tip = tips::current(node)?;
    let (reserve, base, mut senders) = (&tip.reserve, tip.reserve.base(), Vec::new());
    for (account, share_per_mille) in hottest {
        base.prove(account).map_err(|damage| damaged(node, damage))?;
        let amounts = base.balance(account).zip(reserve.available(account));
        senders.extend(amounts.map(|(balance, spendable)| HotSender {
            account,
            share_per_mille,
            balance,
            committed: balance.checked_sub(spendable).unwrap_or_default(),
            pending: Amount::ZERO,
            spendable,
        }));
    }
    let (reserve_height, base_height) = (reserve.height(), base.height());
    Ok((Activity { blocks, reserve_height, base_height, senders }, tip))
}

/// The senders of evenly spaced transfers. A hot sender is one that a sample cannot miss.
fn sample(blocks: &[Arc<Block>]) -> Vec<AccountId> {
    let total: usize = blocks.iter().map(|block| block.header().transfers as usize).sum();
    let step = total.div_ceil(HOT_SENDER_SAMPLE_MAX).max(1);
    let transfers = blocks.iter().flat_map(|block| block.transfers());
    transfers.step_by(step).map(|signed| signed.transfer.from).collect()
}

/// The accounts that come up most, each with its share in thousandths.
fn busiest(mut senders: Vec<AccountId>) -> Vec<(AccountId, u32)> {
    senders.sort_unstable();
    let share = |own: &[AccountId]| (own[0], (own.len() * 1000 / senders.len()) as u32);
    let repeated = senders.chunk_by(AccountId::eq).filter(|own| own.len() > 1);
    let mut shares: Vec<_> = repeated.map(share).collect();
    shares.retain(|&(_, share)| share >= HOT_SENDER_SHARE_MIN_PER_MILLE);
    shares.sort_by_key(|&(_, share)| Reverse(share));
    shares.truncate(HOT_SENDERS_MAX);
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    fn busiest_of(senders: impl IntoIterator<Item = u32>) -> Vec<(u32, u32)> {
        let shares = busiest(senders.into_iter().map(AccountId).collect());
        shares.into_iter().map(|(account, share)| (account.0, share)).collect()
    }

    #[test]
    fn occasional_senders_are_not_hot_however_few_they_are() {
        assert_eq!(busiest_of([]), []);
        assert_eq!(busiest_of([7, 8]), []);
        assert_eq!(busiest_of((0..500).chain(0..500)), []);
    }

    #[test]
    fn the_busiest_come_first_and_only_a_few() {
        assert_eq!(busiest_of([9, 3, 9, 1, 3, 9, 2, 9]), [(9, 500), (3, 250)]);
        assert_eq!(busiest_of((0..20).chain(0..20)).len(), HOT_SENDERS_MAX);
    }
}
