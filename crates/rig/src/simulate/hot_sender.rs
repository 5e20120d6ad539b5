//! What a run shows about the sender that presses against its reserve.

use std::collections::HashSet;

use tollway_node::Leaders;
use tollway_protocol::{ChainSpec, Payee, Transfer};

use super::{payers::HOT_SENDER, plan::Plan, world::Record};
use crate::check::LedgerBlock;

/// How many of its debits honest leaders left out for want of reserve, or one that did fit.
///
/// The checker shows that a reserve is never too large. Only here, where a block's omissions can
/// be seen, does it show that one is never too small.
pub fn omissions(plan: &Plan, Record { history, blocks, .. }: &Record) -> Result<u64, String> {
    let spec = ChainSpec::new(history.genesis.clone()).expect("the nodes took this genesis");
    let (rules, leaders) = (plan.rules, Leaders::new(&spec));
    let worst_case = |transfer: &Transfer| transfer.amount.0 + transfer.fee_limit.0;
    // Both by height.
    let mut balances = vec![i128::from(history.first_balances[HOT_SENDER.index()].0)];
    let mut reserved = vec![0];
    let (mut ids, mut omissions) = (HashSet::new(), 0);
    for block in blocks {
        let (header, height) = (block.header(), balances.len());
        let base = height.saturating_sub(rules.k.max(1) as usize);
        let available = balances[base] - reserved[base + 1..].iter().sum::<i128>();
        let (mut balance, mut spent) = (balances[height - 1], 0);
        let is_honest = plan.is_honest(leaders.of(header.view));
        let offered = block.parts().flat_map(|(entry, batch)| {
            (0..).zip(batch.transfers()).map(|(slot, it)| (it.transfer, entry.index_of(slot)))
        });
        for (transfer, index) in offered {
            let lifetime = header.time..=header.time.plus(rules.lifetime_max());
            let is_live = lifetime.contains(&transfer.expires_at);
            match (transfer.from == HOT_SENDER, index) {
                (true, Some(_)) => {
                    ids.insert(transfer.id);
                    balance -= i128::from(transfer.amount.0 + rules.fee.0);
                    spent += i128::from(worst_case(&transfer));
                }
                (true, None) if is_honest && is_live && !ids.contains(&transfer.id) => {
                    if spent + i128::from(worst_case(&transfer)) <= available {
                        let left = available - spent;
                        return Err(format!(
                            "no honest leader leaves out what fits: block {height} had {left} \
                             available for {transfer:?}"
                        ));
                    }
                    omissions += 1;
                }
                (false, Some(_)) if transfer.to == Payee::Account(HOT_SENDER) => {
                    balance += i128::from(transfer.amount.0);
                }
                _ => {}
            }
        }
        balances.push(balance);
        reserved.push(spent);
    }
    Ok(omissions)
}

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
