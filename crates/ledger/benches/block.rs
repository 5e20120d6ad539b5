//! What one block costs the ledger at rush hour, with no burn: 12 million accounts, 5.4 million
//! live ids, cold riders, one collector that a third of them pay, and one sender of 4,000 debits.
//!
//! `RAYON_NUM_THREADS=1 cargo bench -p tollway-ledger` gives core time. Every iteration has a fresh
//! block, since one that was used before would find its accounts in the cache.

use std::{collections::VecDeque, hint::black_box, sync::Arc, time::Duration};

use criterion::{BatchSize::PerIteration, Criterion, SamplingMode, Throughput};
use tollway_ledger::{LiveIds, Reserve, State, Summary, burn};
use tollway_protocol::{
    AccountId, Action, Amount, Height, HoldId, Mandate, Payee, Position, Rules, Timestamp,
    Transfer, TransferId, Version,
};

/// The allocator of the `tollway` program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u32 = 12_000_000;
const PEAK: u32 = 45_000;
/// More than two lifetimes' worth, so that ids are expiring as fast as they come.
const HISTORY: u64 = 270;

fn main() {
    let mut criterion = Criterion::default().sample_size(10).configure_from_args();
    let balances = vec![Amount(1 << 40); ACCOUNTS as usize];
    let keys = tollway_ledger::GenesisKeys::from(vec![0; 32 * ACCOUNTS as usize]);
    let genesis = || State::genesis(&balances, keys.clone());
    criterion.bench_function("genesis", |bencher| bencher.iter_with_large_drop(genesis));
    criterion
        .bench_function("burn/10000", |bencher| bencher.iter(|| burn::run(black_box(1), 10_000)));
    admit(&mut criterion, genesis());
    execute(&mut criterion, genesis());
    write_sets(&mut criterion, genesis());
    holds(&mut criterion, genesis());
    draws(&mut criterion, genesis());
    commit(&mut criterion);
    criterion.final_summary();
}

fn admit(criterion: &mut Criterion, base: State) {
    let ancestors = [2, 1].map(|height| Arc::new(summary(height, PEAK))).to_vec();
    let live = Arc::new(live_ids());
    let reserve = Reserve::new(Rules::default(), Height(3), base, ancestors, live);
    by_size(
        criterion,
        "admit",
        |size| block(HISTORY, size),
        |block| {
            let admission = reserve.admit(time(HISTORY), &block.iter().collect::<Vec<_>>());
            assert_eq!(admission.refused, []);
        },
    );
}

/// Takes in the cost of dropping the state that falls out of use.
fn execute(criterion: &mut Criterion, genesis: State) {
    let mut states = VecDeque::from(vec![genesis; 4]);
    by_size(
        criterion,
        "execute",
        |size| block(0, size),
        |block| {
            let next =
                states[3].execute(&Rules::default(), time(0), &block.iter().collect::<Vec<_>>());
            states.push_back(next.expect("every account is funded"));
            states.pop_front();
        },
    );
}

fn write_sets(criterion: &mut Criterion, mut state: State) {
    let mut next_pair = |size| {
        let child =
            state.execute(&Rules::default(), time(0), &block(0, size).iter().collect::<Vec<_>>());
        let parent = std::mem::replace(&mut state, child.expect("every account is funded"));
        (parent, state.clone())
    };
    by_size(criterion, "write_set", &mut next_pair, |(parent, child)| {
        black_box(child.write_set(parent));
    });
    let fetched = |size| {
        let (parent, child) = next_pair(size);
        (child.write_set(&parent), child.summary().root(), parent)
    };
    by_size(criterion, "adopt", fetched, |(write_set, root, parent)| {
        parent
            .adopt(Rules::default().version, *root, write_set, &|| {})
            .expect("it is the true one");
    });
}

/// Half of each block is holds and captures, with about a million holds open.
fn holds(criterion: &mut Criterion, mut state: State) {
    let (rules, mut open) = (Rules::default(), VecDeque::new());
    let mut next = |state: &State, size| {
        let (mut transfers, height) = (block(0, size), state.height().next());
        for (index, transfer) in (0..).zip(&mut transfers).filter(|(index, _)| index % 45 >= 23) {
            let Payee::Account(to) = transfer.to else { unreachable!("the block is plain") };
            if index % 2 == 0 && open.len() > 1_000_000 {
                let hold: HoldId = open.pop_front().expect("there are many");
                (transfer.from, transfer.to) = (hold.payee, hold.capture());
            } else {
                transfer.to = Action::Hold { to, lasts_ms: u32::MAX }.into();
                open.extend(HoldId::of(transfer, Position { height, index }));
            }
        }
        transfers
    };
    let execute = |state: &State, block: &[Transfer]| {
        state.execute(&rules, time(0), &Vec::from_iter(block)).expect("every hold is open")
    };
    for _ in 0..12 {
        state = execute(&state, &next(&state, 200_000));
    }
    let mut step = |size| {
        let (before, block) = (state.clone(), next(&state, size));
        state = execute(&state, &block);
        (before, block)
    };
    by_size(criterion, "holds/execute", &mut step, |(state, block)| drop(execute(state, block)));
    by_size(criterion, "holds/admit", step, |(state, block)| {
        let (rules, height) = (Rules { k: 1, ..rules }, state.height().next());
        let reserve = Reserve::new(rules, height, state.clone(), Vec::new(), Arc::default());
        assert_eq!(reserve.admit(time(0), &Vec::from_iter(block)).refused, []);
    });
}

/// Every rider has given one operator a mandate. `draws` are all by that operator, and `fares` are the
/// same payments by the riders themselves, on the same state.
fn draws(criterion: &mut Criterion, mut state: State) {
    let (rules, operator) =
        (Rules { version: Version::MANDATES, ..Rules::default() }, AccountId(2));
    let template = block(HISTORY, 1)[0];
    let by = |from, to: Payee| Transfer { from, to, id: TransferId::random(), ..template };
    let mandate = Mandate::new(operator, Amount(99_999), Duration::from_secs(86_400));
    let execute = |state: &State, block: &[Transfer]| {
        state.execute(&rules, time(HISTORY), &Vec::from_iter(block)).expect("it is within the caps")
    };
    for riders in Vec::from_iter((1000..ACCOUNTS).map(AccountId)).chunks(200_000) {
        let give = |&account: &AccountId| Transfer {
            amount: Amount::ZERO,
            ..by(account, Action::Mandate { account, mandate }.into())
        };
        state = execute(&state, &Vec::from_iter(riders.iter().map(give)));
    }
    let draw = |rider| by(operator, Action::draw(rider).into());
    let fare = |rider| by(rider, Payee::Account(operator));
    let live = Arc::new(live_ids());
    for (name, make) in [("fares", &fare as &dyn Fn(_) -> _), ("draws", &draw)] {
        let block = |size| {
            Vec::from_iter((0..size).map(|_| make(AccountId(rand::random_range(1000..ACCOUNTS)))))
        };
        let summary =
            |above| Summary::of(state.height().plus(above), &Vec::from_iter(&block(PEAK)));
        let (height, ancestors) = (state.height().plus(3), [2, 1].map(summary).map(Arc::new));
        let reserve = Reserve::new(rules, height, state.clone(), ancestors.into(), live.clone());
        by_size(criterion, &format!("{name}/admit"), block, |block| {
            assert_eq!(reserve.admit(time(HISTORY), &Vec::from_iter(block)).refused, []);
        });
        let mut states = VecDeque::from(vec![state.clone(); 4]);
        by_size(criterion, &format!("{name}/execute"), block, |block| {
            states.push_back(execute(&states[3], block));
            states.pop_front();
        });
    }
}

fn commit(criterion: &mut Criterion) {
    let (live, mut heights) = (live_ids(), HISTORY..);
    let next = |size| summary(heights.next().expect("heights do not run out"), size);
    by_size(criterion, "commit", next, |summary| {
        live.commit(summary, needed_from(summary.height().0))
    });
}

fn by_size<T>(
    criterion: &mut Criterion,
    name: &str,
    mut make: impl FnMut(u32) -> T,
    mut run: impl FnMut(&T),
) {
    let mut group = criterion.benchmark_group(name);
    group.sampling_mode(SamplingMode::Flat);
    for size in [PEAK, 200_000, 1500, 0] {
        group.throughput(Throughput::Elements(size.into()));
        group.bench_function(size.to_string(), |bencher| {
            bencher.iter_batched_ref(|| make(size), |input| run(input), PerIteration);
        });
    }
}

fn live_ids() -> LiveIds {
    let live = LiveIds::default();
    (0..HISTORY).for_each(|height| live.commit(&summary(height, PEAK), needed_from(height)));
    live
}

fn summary(height: u64, size: u32) -> Summary {
    Summary::of(Height(height), &block(height, size).iter().collect::<Vec<_>>())
}

fn block(height: u64, size: u32) -> Vec<Transfer> {
    let rider = || rand::random_range(1000..ACCOUNTS);
    let transfer = |index: u32| {
        let (from, to) = match index % 45 {
            0..4 => (1, rider()),
            4..19 => (rider(), 2),
            _ => (rider(), rand::random_range(3..1000)),
        };
        Transfer {
            from: AccountId(from),
            to: Payee::Account(AccountId(to)),
            amount: Amount(250),
            fee_limit: Amount(1),
            id: TransferId::random(),
            expires_at: time(height).plus(Rules::default().lifetime_max()),
        }
    };
    (0..size).map(transfer).collect()
}

fn time(height: u64) -> Timestamp {
    Timestamp(500 * height)
}

fn needed_from(height: u64) -> Timestamp {
    time(height).minus(Rules::default().lifetime_max())
}
