//! The ledger against the checker's model, on seeded transfers of every kind.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::SliceRandom};
use tollway_ledger::{GenesisKeys, Profile, Reserve, Restore, State, Summary};
use tollway_protocol::{
    AccountId, ActionKind, Amount, ChainSpec, Code, Genesis, Hash, Header, Height, Rules,
    SignedTransfer, Timestamp, Transfer, ValidatorSecret, Version, limits::PROTOCOL_VERSION,
    test_seed::TestSeed,
};

use super::{
    History, LedgerBlock, check,
    cuts::{Ruling, rulings},
    model::Model,
};
use crate::fares::Mischief;

const SEED: TestSeed = TestSeed([7; 32]);
const BALANCE: u64 = 600;

#[derive(Default)]
struct Seen {
    admitted: BTreeSet<ActionKind>,
    refused: BTreeSet<Code>,
}

/// The real ledger.
struct Chain {
    rules: Rules,
    keys: GenesisKeys,
    states: Vec<State>,
    summaries: Vec<Arc<Summary>>,
}

impl Chain {
    fn new(version: Version, k: u64, accounts: u32) -> (Self, History) {
        let rules = Rules { k, version, opening_fee: Amount(3), ..Rules::default() };
        let balances = vec![Amount(BALANCE); accounts as usize];
        let keys = (0..accounts).flat_map(|number| SEED.account_key(AccountId(number)).public().0);
        let keys = GenesisKeys::from(Vec::from_iter(keys));
        let state = State::genesis(&balances, keys.clone());
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: "fares".into(),
            rules,
            validators: vec![ValidatorSecret::from_seed(SEED.node_seed(0)).public()],
            account_keys: Hash::ZERO,
            supply: Amount(BALANCE * u64::from(accounts)),
            state: *state.summary(),
        };
        let chain = Self { rules, keys, states: vec![state], summaries: Vec::new() };
        (chain, History::new(genesis, SEED, balances))
    }

    fn reserve(&self) -> Reserve {
        let height = Height(self.states.len() as u64);
        let base = self.states[self.rules.base_height(height).0 as usize].clone();
        Reserve::new(self.rules, height, base, self.summaries.clone(), Arc::default())
    }

    fn execute(&self, time: Timestamp, block: &[SignedTransfer]) -> State {
        let tip = self.states.last().unwrap();
        let next = tip.execute(&self.rules, time, &unsigned(block));
        next.expect("whatever is admitted succeeds").salted_by(self.rules.version, block)
    }

    fn through_a_snapshot(&self, state: &State) -> State {
        let restore = Restore::new(*state.summary(), self.rules.version, self.keys.clone());
        let check = |number| restore.check(number, state.chunk(number).unwrap()).unwrap();
        restore.finish((0..state.chunks()).map(check).collect()).unwrap()
    }
}

fn unsigned(block: &[SignedTransfer]) -> Vec<&Transfer> {
    block.iter().map(|signed| &signed.transfer).collect()
}

/// Each of the first `accounts`, but for the indexes that name its holds.
fn contents(state: &State, accounts: u32) -> Vec<(Option<Amount>, Profile)> {
    let content = |account| {
        let mut profile = state.profile(account).unwrap();
        profile.holds.iter_mut().for_each(|hold| hold.position.index = 0);
        profile
            .holds
            .sort_by_key(|hold| (hold.position, hold.payee, hold.amount, hold.until, hold.origin));
        (state.balance(account), profile)
    };
    (0..accounts).map(AccountId).map(content).collect()
}

fn run(
    seed: u64,
    (version, k): (Version, u64),
    accounts: u32,
    blocks: u64,
    offered_max: usize,
    seen: &mut Seen,
) {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let (mut chain, mut history) = Chain::new(version, k, accounts);
    let spec = Arc::new(ChainSpec::new(history.genesis.clone()).unwrap());
    let mut mischief = Mischief::new(seed, spec.clone(), SEED, 0..accounts);
    let (mut ledger, mut parent) = (Vec::new(), spec.genesis_header());
    let mut model = Model::new(&history, parent.hash());
    for height in (1..=blocks).map(Height) {
        let time = Timestamp(parent.time.0 + [500, 500, 501, 1000][random.random_range(0..4)]);
        let count = random.random_range(offered_max / 2..=offered_max);
        let mut offered = Vec::from_iter((0..count).map(|_| mischief.transfer(time)));
        for signed in offered.iter_mut().filter(|it| it.transfer.to.terms().key.is_none()) {
            let sender = signed.transfer.from;
            if let Some(free) = signed.transfer.without_fee(&spec).filter(|_| sender.0 < accounts) {
                *signed = free.sign(&spec, &SEED.account_key(sender));
            }
        }
        let reserve = chain.reserve();
        let admit = |offered: &[SignedTransfer]| {
            let admission = reserve.admit(time, &unsigned(offered));
            let refused = BTreeSet::from_iter(admission.refused.iter().map(|&(index, _)| index));
            let kept = (0..offered.len()).filter(|index| !refused.contains(index));
            (Vec::from_iter(kept.map(|index| offered[index])), admission)
        };

        // A leader that is replaced has made a rival block of the same transfers, which leaves no trace.
        chain.execute(time, &admit(&offered).0);
        offered.shuffle(&mut random);
        let (block, admission) = admit(&offered);
        for (index, ruling) in
            rulings(&mut model, &unsigned(&offered), time).into_iter().enumerate()
        {
            let code = admission
                .refused
                .binary_search_by_key(&index, |&(at, _)| at)
                .map(|at| admission.refused[at].1);
            assert_eq!(
                ruling == Ruling::Admitted,
                code.is_err(),
                "seed {seed}, block {height}: {code:?} for {:?}",
                offered[index]
            );
        }
        seen.refused.extend(admission.refused.iter().map(|&(_, code)| code));
        seen.admitted.extend(block.iter().map(|signed| signed.transfer.to.terms().action.kind()));
        assert_eq!(admit(&block).0, block, "voters agree");
        assert_eq!(reserve.base().are_signed(&spec, &block), Ok(true));

        let state = chain.execute(time, &block);
        let (mut shuffled, before) = (block.clone(), chain.states.last().unwrap().accounts());
        shuffled.shuffle(&mut random);
        assert_eq!(contents(&chain.execute(time, &shuffled), before), contents(&state, before));
        let all = contents(&state, state.accounts());
        assert!(all.iter().all(|(balance, profile)| *balance >= Some(profile.held())));

        // Some nodes adopt the state. Others were not there for the vote, and start from a snapshot.
        let tip = chain.states.last().unwrap();
        let adopted =
            tip.adopt(chain.rules.version, state.summary().root(), &state.write_set(tip), &|| {});
        let (summary, state) = match random.random() {
            true => (admission.summary, adopted.unwrap()),
            false => (Summary::of(height, &unsigned(&block)), chain.through_a_snapshot(&state)),
        };
        chain.summaries.push(summary.into());
        chain.states.push(state);
        let carried = *chain.states[chain.rules.carried_height(height).0 as usize].summary();
        let transfers = block.len() as u32;
        parent = Header { height, parent: parent.hash(), time, transfers, carried, ..parent };
        ledger.push(LedgerBlock { header: parent.clone(), transfers: block });
        assert_eq!(model.execute(&ledger[ledger.len() - 1]), [0; 0]);
        mischief.follow(&ledger);
    }
    history.ledger = ledger;
    for verdict in check(&history).unwrap().verdicts {
        assert_eq!(verdict.counterexamples, [""; 0], "seed {seed}");
    }
}

#[test]
fn every_kind_gets_the_models_verdict_and_succeeds_in_any_order_and_conserves_money() {
    let mut seen = Seen::default();
    for seed in 0..48 {
        run(seed, (Version::FARES, seed % 5), 4 + seed as u32 % 9, 40, 30, &mut seen);
    }
    assert_eq!(seen.admitted.len(), 12, "{:?}", seen.admitted);
    let of_terms =
        Code::ALL.iter().filter(|code| (Code::WrongKey..=Code::TapExpired).contains(code));
    for code in of_terms.chain(&[Code::BadTerms, Code::Duplicate, Code::InsufficientReserve]) {
        assert!(seen.refused.contains(code), "nothing was refused as {code:?}");
    }
}

#[test]
fn so_do_blocks_that_are_large_enough_to_be_sharded() {
    run(1, (Version::FARES, 2), 1500, 7, 6000, &mut Seen::default());
}

#[test]
fn so_do_mandates_and_draws_among_all_the_other_kinds() {
    let mut seen = Seen::default();
    for seed in 0..48 {
        run(seed, (Version::MANDATES, seed % 5), 4 + seed as u32 % 9, 40, 40, &mut seen);
    }
    assert_eq!(seen.admitted.len(), 15, "{:?}", seen.admitted);
    assert!(seen.refused.is_superset(&[Code::NoMandate, Code::OverCap].into()));
    run(1, (Version::MANDATES, 2), 1500, 7, 6000, &mut Seen::default());
}

#[test]
fn so_do_controllers_new_keys_free_revocations_and_late_taps() {
    let mut seen = Seen::default();
    for seed in 0..48 {
        run(seed, (Version::IN_ORDER, seed % 6), 4 + seed as u32 % 9, 60, 40, &mut seen);
    }
    assert_eq!(seen.admitted.len(), 15, "{:?}", seen.admitted);
    run(1, (Version::IN_ORDER, 2), 1500, 7, 6000, &mut Seen::default());
}
