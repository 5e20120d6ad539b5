//! A quorum that needs a validator which cannot execute the blocks in time.

use std::time::Duration;

use tollway_protocol::{Header, Rules, Timestamp};

use super::{between, calm_network, scene::Scene};
use crate::{
    lies::Lie,
    simulate::{
        Outcome, Plan,
        plan::{Aim, Fault},
        run::run,
        start_time,
    },
};

const BEGINS_MS: u64 = 5000;
const ENDS_MS: u64 = 25_000;

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// Seven validators. Two of them cast no votes and tell these lies too, and a third takes so long over each block.
fn with_a_slow_voter(k: u64, delay_ms: u64, lies: &[Lie]) -> (Plan, usize) {
    let calm = calm_network(0, Rules { k, ..Rules::default() });
    let plan = Plan { validators: 7, storm: ms(ENDS_MS), ..calm };
    let last = Vec::from_iter(plan.leaders().take(7).skip(4));
    let fault = Fault::SlowBurn { machines: [last[2]].into(), delay: ms(delay_ms) };
    let (liars, lies) = ([last[0], last[1]].into(), [&[Lie::NoVotes], lies].concat());
    (Plan { liars, lies, episodes: vec![between(BEGINS_MS, ENDS_MS, fault)], ..plan }, last[2])
}

fn checked(plan: Plan) -> Outcome {
    let outcome = run(plan);
    assert_eq!(outcome.failures, [""; 0]);
    outcome
}

impl Outcome {
    fn times(&self, event: &str) -> u64 {
        self.events.get(event).copied().unwrap_or(0)
    }

    fn longest_gap_while_slow(&self) -> Duration {
        let [begins, ends] = [BEGINS_MS, ENDS_MS].map(|at| Timestamp::from(start_time() + ms(at)));
        let gap = |[one, next]: &[Header; 2]| {
            (begins..ends).contains(&one.time).then(|| next.time.since(one.time))
        };
        self.headers.array_windows().filter_map(gap).max().expect("blocks go on")
    }
}

#[test]
fn blocks_keep_their_interval_though_a_needed_validator_takes_far_longer_over_each() {
    for delay_ms in [700, 5000] {
        let outcome = checked(with_a_slow_voter(3, delay_ms, &[]).0);
        assert_eq!(outcome.longest_gap_while_slow(), ms(500), "with {delay_ms} ms");
        assert!(outcome.times("block_adopted") > 30, "with {delay_ms} ms");
        assert_eq!(outcome.times("write_set_refused") + outcome.times("divergence"), 0);
    }
}

#[test]
fn liars_can_neither_give_a_slow_validator_a_false_state_nor_keep_it_from_the_true_one() {
    for lie in [Lie::FalseEndorsements, Lie::FalseWriteSets, Lie::StallWriteSets] {
        let (plan, slow) = with_a_slow_voter(3, 700, &[lie]);
        // These are the first that it asks.
        let outcome = checked(Plan { liars: [(slow + 1) % 7, (slow + 2) % 7].into(), ..plan });
        assert!(outcome.times(&format!("lie: {lie}")) >= 2, "{lie}: {:?}", outcome.events);
        assert_eq!(outcome.longest_gap_while_slow(), ms(500), "{lie}");
        assert_eq!(outcome.times("write_set_refused") + outcome.times("divergence"), 0, "{lie}");
    }
}

#[test]
fn a_validator_that_diverges_while_it_adopts_repairs_itself_though_it_cannot_execute_in_time() {
    let (mut plan, slow) = with_a_slow_voter(3, 700, &[]);
    (plan.liars, plan.lies) = ([(slow + 1) % 7].into(), vec![Lie::FalseWriteSets]);
    plan.episodes.push(between(14_000, 14_001, Fault::Diverge(Aim::Machine(slow))));
    let outcome = checked(plan);
    assert_eq!(outcome.times("divergence"), 1);
    // Only 40 blocks are made while it is slow, so it has adopted some again.
    assert!(outcome.times("block_adopted") > 45, "{:?}", outcome.events);
}

#[test]
fn nobody_adopts_while_all_keep_up_or_with_k_0() {
    let everyone = Fault::SlowBurn { machines: (0..7).collect(), delay: ms(470) };
    let all_busy = vec![between(BEGINS_MS, ENDS_MS, everyone)];
    let plans = [
        with_a_slow_voter(3, 380, &[]).0,
        Plan { episodes: all_busy, ..with_a_slow_voter(3, 0, &[]).0 },
        with_a_slow_voter(0, 400, &[]).0,
    ];
    assert_eq!(plans.map(|plan| checked(plan).times("block_adopted")), [0; 3]);
}

#[test]
fn a_validator_executes_every_block_again_once_it_is_quick() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        let adopted_in = async |seconds| {
            let before = scene.status(0).adopted_blocks;
            scene.0.sleep(Duration::from_secs(seconds)).await;
            scene.status(0).adopted_blocks - before
        };
        scene.0.machines[0].ailments.lock().burn_delay = ms(700);
        assert!(adopted_in(15).await > 20);
        scene.0.machines[0].ailments.lock().burn_delay = Duration::ZERO;
        adopted_in(33).await;
        assert_eq!(adopted_in(5).await, 0);
        assert_eq!([1, 2, 3].map(|node| scene.status(node).adopted_blocks), [0; 3]);
    });
}
