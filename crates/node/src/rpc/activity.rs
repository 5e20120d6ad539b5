//! The latest blocks and their hot senders. Nothing is tracked for this: it is worked out when
//! someone asks, from blocks that are in memory anyway.

use std::{cmp::Reverse, sync::Arc};

use tollway_ledger::Reserve;
use tollway_protocol::{
    AccountId, Block, Height,
    api::{Activity, HotSender, RecentBlock},
};

use super::{Gateway, Rejection};
use crate::{
    Tip,
    limits::{HOT_SENDER_SAMPLE_MAX, HOT_SENDER_SHARE_MIN_PER_MILLE, HOT_SENDERS_MAX},
};

impl Gateway {
    /// It gives balances, so it is fresh or refused like any other read (P4).
    pub async fn activity(&self) -> Result<Activity, Rejection> {
        let base_height = |tip: &Tip| Some(tip.reserve.base().height());
        self.fresh_tip(Height::GENESIS, base_height).await?;

        let blocks = self.history.recent_blocks();
        let compacts = blocks.iter().map(|block| RecentBlock {
            height: block.height(),
            time_ms: block.header().time,
            transfers: block.header().transfers,
        });
        let compacts = compacts.collect();
        let hottest = self.favours.compute(move || busiest(sample(&blocks))).await;

        // Taken after the wait, so that the reserve and the pending debits are of one moment.
        let tip = self.tip()?;
        let mut senders = Vec::new();
        for (account, share_per_mille) in hottest {
            senders.extend(self.hot_sender(&tip.reserve, account, share_per_mille)?);
        }
        Ok(Activity {
            blocks: compacts,
            reserve_height: tip.reserve.height(),
            base_height: tip.reserve.base().height(),
            senders,
        })
    }

    fn hot_sender(
        &self,
        reserve: &Reserve,
        account: AccountId,
        share_per_mille: u32,
    ) -> Result<Option<HotSender>, Rejection> {
        reserve.base().prove(account).map_err(|damage| self.damaged(damage))?;
        let amounts = reserve.base().balance(account).zip(reserve.available(account));
        Ok(amounts.map(|(balance, available)| {
            let pending = self.pending.lock().spent(account).min(available);
            HotSender {
                account,
                share_per_mille,
                balance,
                committed: balance.checked_sub(available).unwrap_or_default(),
                pending,
                spendable: available.checked_sub(pending).unwrap_or_default(),
            }
        }))
    }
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
    fn riders_are_not_hot_however_few_they_are() {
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
