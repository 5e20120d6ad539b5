//! Grows random trees of blocks, commits along one path, and holds every verdict, balance and root
//! to the model's: nothing may be admitted that it refuses, and nothing refused that it admits.

use std::{collections::BTreeSet, iter::successors, sync::Arc};

use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_ledger::{LiveIds, Reserve, State, Summary};
use tollway_protocol::{AccountId, Amount, Code, Height, Payee, Rules, Timestamp, Transfer};

use crate::{
    chain::{NOW, balances, genesis, id, key, refs, without},
    model::{self, Model},
};

struct Block {
    parent: Option<usize>,
    time: Timestamp,
    transfers: Vec<Transfer>,
    summary: Arc<Summary>,
    state: State,
    is_committed: bool,
}

struct Forest {
    random: ChaCha8Rng,
    rules: Rules,
    genesis: Vec<u64>,
    blocks: Vec<Block>,
    /// The highest committed block.
    committed: usize,
    live: Arc<LiveIds>,
    codes_seen: BTreeSet<Code>,
}

impl Forest {
    fn new(seed: u64, k: u64, accounts: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rules = Rules { k, lifetime_max_ms: 3000, opening_fee: Amount(3), ..Rules::default() };
        let balances: Vec<u64> = (0..accounts).map(|_| random.random_range(0..200)).collect();
        let root = Block {
            parent: None,
            time: NOW,
            transfers: Vec::new(),
            summary: Arc::new(Summary::of(Height::GENESIS, &[])),
            state: genesis(&balances),
            is_committed: true,
        };
        let (live, codes_seen) = Default::default();
        Self {
            random,
            rules,
            genesis: balances,
            blocks: vec![root],
            committed: 0,
            live,
            codes_seen,
        }
    }

    fn grow(&mut self, offered_max: usize) {
        let back = [0, 0, 0, 0, 0, 1, 2, 5][self.random.random_range(0..8)];
        let parent = (self.blocks.len() - 1).saturating_sub(back);
        let time = Timestamp(self.blocks[parent].time.0 + 500 * self.random.random_range(1..3));
        let available = self.model(parent).available();
        let count = self.random.random_range(0..=offered_max);
        let offered: Vec<Transfer> = (0..count).map(|_| self.transfer(time, &available)).collect();

        let reserve = self.reserve(parent);
        // Commits go on between deriving a reserve and using it, even past its height.
        if self.random.random_bool(0.4) {
            self.commit_some();
        }
        let admission = reserve.admit(time, &refs(&offered));
        if admission.refused.iter().any(|&(_, code)| code == Code::NotReady) {
            assert!(self.blocks[self.committed].time.0 > time.0 + 2000);
            return;
        }
        assert_eq!(admission.refused, self.model(parent).refused(time, &offered));
        for transfer in offered.iter().take(3) {
            let expected = self.model(parent).refused(time, &[*transfer]).pop();
            let verdict = reserve.judge(transfer, time, Amount::ZERO);
            assert_eq!(verdict.err(), expected.map(|(_, code)| code));
        }
        for (transfer, funds) in offered.iter().zip(reserve.preview_each(&refs(&offered), |_| time))
        {
            let available = reserve.available(transfer.signer());
            let alone =
                reserve.preview(transfer, time, Amount::ZERO).map(|debit| (debit, available));
            assert_eq!(funds.map(|funds| (funds.debit, Some(funds.available))), alone);
        }
        self.codes_seen.extend(admission.refused.iter().map(|&(_, code)| code));
        for account in 0..=available.len() {
            let expected = available.get(account).copied().map(Amount);
            assert_eq!(reserve.available(AccountId(account as u32)), expected);
        }

        let transfers = without(&offered, &admission.refused);
        assert_eq!(reserve.admit(time, &refs(&transfers)).refused, [], "voters agree");
        // A node that was not there for the vote summarizes the block without judging it.
        let summary = Arc::new(match self.random.random() {
            true => admission.summary,
            false => Summary::of(reserve.height(), &refs(&transfers)),
        });
        let state =
            self.blocks[parent].state.execute(&self.rules, time, &refs(&transfers)).unwrap();
        let parent = Some(parent);
        self.blocks.push(Block { parent, time, transfers, summary, state, is_committed: false });
    }

    /// Few ids, round times and amounts at the edge of what is available, so that ties are common.
    fn transfer(&mut self, time: Timestamp, available: &[u64]) -> Transfer {
        let random = &mut self.random;
        let from = random.random_range(0..=available.len() as u32);
        let to = match random.random_range(0..20) {
            0 => Payee::New(key(random.random())),
            _ => Payee::Account(AccountId(random.random_range(0..=available.len() as u32))),
        };
        let fee_limit = random.random_range(0..8);
        let funds = available.get(from as usize).copied().unwrap_or(0);
        let amount = match random.random_range(0..30) {
            0 => u64::MAX - random.random_range(0..8),
            1..4 => (funds + random.random_range(0..2)).saturating_sub(fee_limit),
            _ => random.random_range(0..15),
        };
        let lifetime = 500 * random.random_range(0..=6) + random.random_range(0..3);
        Transfer {
            from: AccountId(from),
            to,
            amount: Amount(amount),
            fee_limit: Amount(fee_limit),
            id: id(random.random_range(0..4)),
            expires_at: Timestamp(time.0 + lifetime - 1),
        }
    }

    /// With the fewest ancestors allowed, or a few more.
    fn reserve(&mut self, parent: usize) -> Reserve {
        let extra = self.random.random_range(0..3);
        let line: Vec<&Block> = self.line(parent).map(|at| &self.blocks[at]).collect();
        let height = Height(line.len() as u64);
        let above_base = (height.0 - self.rules.base_height(height).0 - 1) as usize;
        let uncommitted = line.iter().filter(|block| !block.is_committed).count();
        let ancestors = line.iter().take(above_base.max(uncommitted) + extra);
        let ancestors = ancestors.map(|block| block.summary.clone()).collect();
        let base = line[above_base].state.clone();
        Reserve::new(self.rules, height, base, ancestors, self.live.clone())
    }

    fn commit_some(&mut self) {
        let line: Vec<usize> = self.line(self.blocks.len() - 1).collect();
        let above = line.iter().position(|&at| at == self.committed).unwrap_or(0);
        for &at in line[..above].iter().rev().take(self.random.random_range(1..6)) {
            let block = &mut self.blocks[at];
            self.live.commit(&block.summary, block.time.minus(self.rules.lifetime_max()));
            (block.is_committed, self.committed) = (true, at);
        }
    }

    /// A block and its ancestors, back to genesis.
    fn line(&self, tip: usize) -> impl Iterator<Item = usize> {
        successors(Some(tip), |&at| self.blocks[at].parent)
    }

    fn model(&self, tip: usize) -> Model<'_> {
        let line = self.line(tip).filter(|&at| at > 0);
        let mut blocks: Vec<&[Transfer]> = line.map(|at| &self.blocks[at].transfers[..]).collect();
        blocks.reverse();
        Model { rules: self.rules, genesis: &self.genesis, blocks }
    }

    /// Done last, to show that no state was disturbed by those made from it.
    fn check_states(&self) {
        for (at, block) in self.blocks.iter().enumerate() {
            let expected = self.model(at).balances_after(block.state.height().0 as usize);
            assert_eq!(balances(&block.state), expected);
            assert_eq!(block.state.summary().balances_root, model::balances_root(&expected));
            assert_eq!(
                balances(&block.state).iter().sum::<u64>(),
                self.genesis.iter().sum::<u64>()
            );
        }
    }
}

proptest! {
    #[test]
    fn every_verdict_on_a_branching_chain_is_the_models(
        seed: u64,
        k in 0..=8_u64,
        accounts in 2..20_usize,
        blocks in 1..60,
    ) {
        let mut forest = Forest::new(seed, k, accounts);
        (0..blocks).for_each(|_| forest.grow(25));
        forest.check_states();
    }
}

#[test]
fn blocks_large_enough_to_be_sharded_get_the_models_verdicts_of_every_kind() {
    for k in 1..=8 {
        let mut forest = Forest::new(k, k, 3000);
        (0..16).for_each(|_| forest.grow(7000));
        forest.check_states();
        assert_eq!(forest.codes_seen.len(), 9, "{:?}", forest.codes_seen);
    }
}
