//! Judges a block's draws in parallel by payer, with the verdicts that judging them in order would give.
//!
//! A draw takes an id and a fee from its signer too, so two payers' draws can bear on each other: if they share
//! an id, or if their signer might not afford them all. Such payers are *entangled*, and their draws are left to
//! be judged in order. Nothing about its signer can refuse any other draw, so each of those needs only its
//! payer's shard.

use foldhash::{HashMap, HashMapExt, HashSet};
use rayon::prelude::*;
use tollway_protocol::{AccountId, Amount, Code, Timestamp, Transfer, TransferId};

use super::Reserve;
use crate::{
    admission::Facts,
    prefetch::prefetch,
    summary::{Shard, SignersPart, add_to_signers, shard_in},
};

/// The draws from one shard's payers that would each be admitted alone, in the block's order.
#[derive(Default)]
pub(super) struct Draws {
    /// Apart from the facts, so that one thread can go through a whole block's quickly.
    stakes: Vec<Stake>,
    facts: Vec<(usize, Facts)>,
}

struct Stake {
    signer: AccountId,
    id: TransferId,
    payer: AccountId,
    fee_limit: Amount,
    amount: Amount,
    /// What the signer could spend before this block.
    available: Amount,
}

/// Indexes are those in the block.
#[derive(Default)]
pub(super) struct Judged {
    admitted: Vec<SignersPart>,
    pub refused: Vec<(usize, Code)>,
    pub entangled: Vec<(usize, Facts)>,
}

impl Draws {
    pub fn push(&mut self, index: usize, draw: &Transfer, facts: Facts) {
        let Transfer { from: signer, id, fee_limit, amount, .. } = *draw;
        let (payer, available) = (draw.payer(), facts.signer.available());
        self.stakes.push(Stake { signer, id, payer, fee_limit, amount, available });
        self.facts.push((index, facts));
    }
}

impl Reserve {
    /// `shards` have the senders' own transfers, and get the draws that are admitted. Each has one of `draws`.
    pub(super) fn admit_draws(
        &self,
        time: Timestamp,
        transfers: &[&Transfer],
        shards: &mut [Shard],
        draws: Vec<Draws>,
    ) -> Vec<Judged> {
        let stakes = Vec::from_iter(draws.iter().flat_map(|draws| &draws.stakes));
        if stakes.is_empty() {
            return Vec::new();
        }
        let (mut entangled, by_funds) =
            rayon::join(|| sharing_ids(&stakes, shards), || sharing_funds(&stakes, shards));
        entangled.extend(by_funds);

        let judge_shard = |(shard, Draws { facts, .. }): (&mut Shard, Draws)| {
            let (mut judged, mut ids) = (Judged::default(), HashMap::with_capacity(facts.len()));
            shard.make_room_for_draws(facts.len());
            facts.iter().for_each(|&(index, _)| prefetch(transfers[index]));
            for (index, mut facts) in facts {
                let draw = transfers[index];
                if entangled.contains(&draw.payer()) {
                    judged.entangled.push((index, facts));
                    continue;
                }
                let id = (draw.from, draw.id);
                facts.id_taken_until = facts.id_taken_until.max(ids.get(&id).copied());
                facts.include_subject(|_| shard, draw);
                match self.decide(time, draw, &facts) {
                    Ok(_) => {
                        ids.insert(id, draw.expires_at);
                        shard.add_to_second_account(draw);
                        judged.admitted.push(SignersPart::of(draw));
                    }
                    Err(code) => judged.refused.push((index, code)),
                }
            }
            judged
        };
        let judged: Vec<Judged> = shards.par_iter_mut().zip(draws).map(judge_shard).collect();
        add_to_signers(shards, judged.iter().flat_map(|judged| &judged.admitted));
        judged
    }
}

/// The payers of draws whose ids another payer's draw has, or one of the signer's own transfers.
fn sharing_ids(stakes: &[&Stake], shards: &[Shard]) -> HashSet<AccountId> {
    let (mut entangled, mut payers) = (HashSet::default(), HashMap::with_capacity(stakes.len()));
    for &&Stake { signer, id, payer, .. } in stakes {
        if let Some(other) = payers.insert((signer, id), payer).filter(|&other| other != payer) {
            entangled.extend([payer, other]);
        }
        if shard_in(shards, signer).expiry(signer, id).is_some() {
            entangled.insert(payer);
        }
    }
    entangled
}

/// Each signer that could not pay all of its fees and all that is drawn from it, and its payers.
fn sharing_funds(stakes: &[&Stake], shards: &[Shard]) -> HashSet<AccountId> {
    let mut spare = HashMap::<AccountId, Option<Amount>>::new();
    for &&Stake { signer, fee_limit, available, .. } in stakes {
        let spent = || shard_in(shards, signer).debits(signer).unwrap_or_default();
        let spare = spare.entry(signer).or_insert_with(|| available.checked_sub(spent()));
        *spare = spare.and_then(|spare| spare.checked_sub(fee_limit));
    }
    for stake in stakes {
        if let Some(spare) = spare.get_mut(&stake.payer) {
            *spare = spare.and_then(|spare| spare.checked_sub(stake.amount));
        }
    }
    spare.retain(|_, spare| spare.is_none());
    let of_short_signers = stakes.iter().filter(|stake| spare.contains_key(&stake.signer));
    of_short_signers.flat_map(|stake| [stake.signer, stake.payer]).collect()
}
