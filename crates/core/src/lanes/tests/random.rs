//! Three honest validators and a liar, through forks, expiry, restarts and a disorderly network.

use proptest::{prelude::*, test_runner::RngSeed};
use rand::RngExt;
use tollway_protocol::{Height, SignedBatchHeader};

use super::*;

const HONEST: usize = 3;
const LIAR: usize = 3;

#[derive(Clone, Debug)]
enum Step {
    Run(u64),
    /// Whatever the writer allows of so many batches of this length.
    Write(usize, usize, usize),
    /// The liar shows some validators a new version of its lane.
    Fork([bool; HONEST], usize),
    /// The liar passes a validator an old batch of an honest lane, with or without its signature.
    Replay(usize, usize, bool),
    /// A leader cuts. If a quorum can derive the block, these validators see it committed.
    Lead(usize, [bool; HONEST]),
    /// So many blocks name nothing, and these validators see the last of them.
    Stall(usize, [bool; HONEST]),
    /// A validator loses everything, and starts from so many blocks before the last that it saw.
    Restart(usize, usize),
    /// A validator sees one more block.
    Follow(usize),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let some = || [prop::bool::weighted(0.7); HONEST];
    let step = prop_oneof![
        6 => (1..150_u64).prop_map(Step::Run),
        8 => (0..HONEST, 1..12_usize, prop_oneof![Just(1), 1..=LONGEST])
            .prop_map(|(lane, count, length)| Step::Write(lane, count, length)),
        1 => (some(), 1..50_usize).prop_map(|(to, count)| Step::Fork(to, count)),
        2 => (0..HONEST, any::<usize>(), any::<bool>())
            .prop_map(|(to, which, is_signed)| Step::Replay(to, which, is_signed)),
        5 => (0..=LIAR, some()).prop_map(|(leader, seen)| Step::Lead(leader, seen)),
        3 => (1..=LIFETIME_BLOCKS, some()).prop_map(|(count, seen)| Step::Stall(count, seen)),
        1 => (0..HONEST, 0..12_usize).prop_map(|(node, back)| Step::Restart(node, back)),
        3 => (0..HONEST).prop_map(Step::Follow),
    ];
    prop::collection::vec(step, 0..80)
}

struct Trial {
    network: Network,
    /// Every batch that an honest gateway has sent, and the liar's latest version.
    written: Vec<LaneBatch>,
    version: Vec<LaneBatch>,
    /// By validator: the latest view that it has seen committed, in any of its lives.
    views: [u64; HONEST],
}

impl Trial {
    fn take(&mut self, step: Step) {
        let network = &mut self.network;
        match step {
            Step::Run(ms) => network.run(ms),
            Step::Write(lane, count, length) => {
                self.written.extend((0..count).filter_map(|_| network.write(lane, length)))
            }
            Step::Fork(shown, count) => {
                self.version = network.batches(LIAR, count, 3);
                (0..HONEST)
                    .filter(|&to| shown[to])
                    .for_each(|to| network.send(LIAR, to, &self.version));
                network.claim(LIAR, LIAR, tip(&self.version[count - 1]), 0);
            }
            Step::Replay(to, which, is_signed) if !self.written.is_empty() => {
                let batch = self.written[which % self.written.len()].clone();
                let lane = network
                    .node
                    .spec
                    .epoch_at(Height::GENESIS)
                    .index_of(&batch.signed.header.gateway)
                    .unwrap();
                let claimed = LaneTip {
                    number: network.log(to, lane.index()).end().number + 1,
                    ..tip(&batch)
                };
                let batches = vec![if is_signed { batch } else { unsigned(batch) }];
                network.lie = Box::new(move |lane, _| {
                    Some((Repair::Batches { lane, batches: batches.clone() }, 1))
                });
                network.claim(LIAR, lane.index(), claimed, claimed.number);
            }
            Step::Replay(..) => {}
            Step::Lead(leader, seen) => {
                self.lead(leader, 2);
                self.show_last(seen);
            }
            Step::Stall(count, seen) => {
                (0..count).for_each(|_| network.commit(0, &network.cut_to(&[])));
                self.show_last(seen);
            }
            Step::Restart(node, back) => {
                let height = network.peers[node].height.saturating_sub(back);
                network.peers[node] = network.start(node, self.views[node]);
                network.show(node, height);
            }
            Step::Follow(node) => {
                network.show(node, (network.peers[node].height + 1).min(network.blocks.len() - 1))
            }
        }
        for (view, peer) in self.views.iter_mut().zip(&self.network.peers) {
            *view = self.network.blocks[peer.height].header().view.max(*view);
        }
        self.assert_bounds();
    }

    /// Commits the leader's block if so many honest validators can derive it in time.
    fn lead(&mut self, leader: usize, voters: usize) -> bool {
        let network = &mut self.network;
        let top = network.top();
        let is_usable = |batch: &&LaneBatch| {
            let header = batch.signed.header;
            header.previous == top.compact().lane(LIAR)
                && network.node.spec.genesis().rules.is_batch_live(header.birth, top.header().time)
        };
        let cut = match leader {
            LIAR => network.cut_to(&Vec::from_iter(
                self.version.iter().find(is_usable).map(|batch| (LIAR, tip(batch))),
            )),
            _ => network.choose(leader, 500),
        };
        (0..HONEST).for_each(|node| network.seek(node, leader, &cut));
        let able = |network: &Network| {
            Vec::from_iter((0..HONEST).filter(|&node| network.named(node, &cut).is_some()))
        };
        let took = network.time_until(150, |network| able(network).len() >= voters);
        took.inspect(|_| network.commit(able(network)[0], &cut)).is_some()
    }

    fn show_last(&mut self, seen: [bool; HONEST]) {
        let last = self.network.blocks.len() - 1;
        (0..HONEST).filter(|&node| seen[node]).for_each(|node| self.network.show(node, last));
    }

    fn assert_bounds(&self) {
        let network = &self.network;
        for (node, lane) in (0..HONEST).flat_map(|node| (0..=LIAR).map(move |lane| (node, lane))) {
            let log = network.log(node, lane);
            let lengths = Vec::from_iter(log.between(0, u64::MAX).map(|slot| slot.batch.weight()));
            assert_eq!(log.transfers(), lengths.iter().sum::<u64>());
            assert!(log.transfers() <= 2 * WINDOW && lengths.len() as u64 <= BATCHES_KEPT);
            assert!(network.ready(node, lane) <= network.held(node, lane));
        }
    }

    fn assert_nobody_honest_is_accused(&self) {
        let Network { node, closings, disconnects, .. } = &self.network;
        let headers: Vec<SignedBatchHeader> =
            self.written.iter().map(|batch| batch.signed).collect();
        for (index, &first) in headers.iter().enumerate() {
            for &second in &headers[..index] {
                assert!(
                    ForkProof([first, second]).verify(&node.spec).is_err(),
                    "{first:?} {second:?}"
                );
            }
        }
        assert!(closings.iter().chain(disconnects).all(|&(_, accused)| accused == LIAR));
    }

    /// Once the network is in order, every honest cut commits and every honest lane is cut again.
    fn assert_recovery(&mut self) {
        self.network.route = Box::new(|_, _, _| Some(DELAY_MS));
        self.show_last([true; HONEST]);
        self.network.run(1000);
        // A validator that was far behind learns only now of blocks that it may once have seen.
        for round in 0..LIFETIME_BLOCKS + 3 {
            let batches = [0, 1, 2].map(|lane| self.network.write(lane, 1));
            self.written.extend(batches.iter().flatten().cloned());
            self.network.run(300);
            assert!(self.lead(round % HONEST, HONEST), "round {round} failed");
            self.take(Step::Stall(0, [true; HONEST]));
            let top = self.network.top();
            if (0..HONEST)
                .all(|lane| batches[lane].as_ref().map(tip) == Some(top.compact().lane(lane)))
            {
                return;
            }
        }
        panic!("an honest lane is not cut");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]

    #[test]
    fn honest_lanes_never_fork_stay_in_bounds_and_are_cut_in_the_end(seed: u32, steps in steps()) {
        let mut network = Network::seeded(HONEST + 1, HONEST, seed);
        let mut rng = ChaCha8Rng::seed_from_u64(seed.into());
        network.route = Box::new(move |_, _, _| match rng.random_range(0..20) {
            0 => None,
            1 => Some(rng.random_range(1..600)),
            _ => Some(rng.random_range(1..30)),
        });
        let views = [network.top().header().view; HONEST];
        let mut trial = Trial { network, written: Vec::new(), version: Vec::new(), views };
        steps.into_iter().for_each(|step| trial.take(step));
        trial.assert_recovery();
        trial.assert_nobody_honest_is_accused();
    }
}
