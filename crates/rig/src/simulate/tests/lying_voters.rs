//! Each lie about voting and sharing a block does what it says. A third of the validators lie.

use std::time::Duration;

use tollway_core::lanes::{Budget, Lanes};
use tollway_p2p::Channel;
use tollway_protocol::Rules;

use super::{calm_network, scene::Scene};
use crate::{
    lies::Lie::{self, *},
    simulate::{
        Plan,
        machine::events,
        run::run,
        wires::{Obstacle, Traffic},
    },
};

const BLOCK_TRANSFERS_MAX: u32 = 1024;

/// A network that honest clients keep paying on, as its first leader sees it.
struct Attack<'a> {
    scene: &'a Scene,
    /// In the order in which they lead.
    honest: Vec<usize>,
    liars: Vec<usize>,
}

fn attack(validators: usize, lies: &[Lie], script: impl AsyncFnOnce(Attack)) {
    let rules = Rules { block_transfers_max: BLOCK_TRANSFERS_MAX, ..Rules::default() };
    let plan = Plan { validators, lies: lies.to_vec(), flood_rate: 100, ..calm_network(0, rules) };
    let mut honest = Vec::from_iter(plan.leaders().take(validators));
    let liars = honest.split_off(validators - (validators - 1) / 3);
    Scene::play(Plan { liars: liars.iter().copied().collect(), ..plan }, async |scene| {
        let attack = Attack { scene, honest, liars };
        attack.commits(4).await;
        script(attack).await;
    });
}

impl Attack<'_> {
    /// How long after its time each of the next blocks is committed, quickest first.
    async fn commits(&self, blocks: usize) -> Vec<Duration> {
        let (scene, node, mut delays) = (self.scene, self.honest[0], Vec::new());
        let tip = scene.gateway(node).node.tip.clone();
        let time = || tip.get().expect("it has a block").whole.time;
        for _ in 0..blocks {
            let last = time();
            let has_grown = || time() > last;
            let deadline = scene.0.elapsed() + Duration::from_secs(10);
            while !scene.within(Duration::from_millis(30), has_grown).await {
                assert!(scene.0.elapsed() < deadline, "the chain has stopped");
                let (client, fare) = (Scene(scene.0.clone()), scene.fare());
                scene.0.spawn(async move { client.offer(node, vec![fare]).await });
            }
            delays.push(scene.0.now().since(time()));
        }
        delays.sort();
        delays
    }

    /// Delays that part of what the last so many honest validators send.
    fn slow_down(&self, count: usize, traffic: Traffic, ms: u64) {
        let from = self.honest.iter().rev().take(count).copied().collect();
        let (to, delay) = ((0..self.scene.0.machines.len()).collect(), Duration::from_millis(ms));
        let delay = delay..=delay;
        let obstacle = Obstacle { from, to, traffic, loss: 0.0, delay, keeps_order: false };
        self.scene.0.wires.obstruct(0, obstacle);
    }

    fn budget(&self) -> Budget {
        self.scene.gateway(self.honest[0]).node.lanes().read(Lanes::budget)
    }

    /// How many transfers the last four blocks hold from the liars' lanes.
    fn liars_transfers(&self) -> u64 {
        let record = self.scene.0.record.lock();
        let parts = record.blocks.iter().rev().take(4).flat_map(|block| block.parts());
        let theirs = parts.filter(|(entry, _)| self.liars.contains(&entry.lane.into()));
        theirs.map(|(_, batch)| batch.weight()).sum()
    }

    /// Every honest validator writes its lane, and counts on 1/n of the largest block at least.
    fn assert_honest_lanes_have_their_parts(&self) {
        for &node in &self.honest {
            let load = self.scene.gateway(node).node.lanes().read(Lanes::load);
            assert!(self.scene.status(node).lane_open, "validator {node} has no lane");
            assert!(
                load.equal_part() * load.limits.lanes >= u64::from(BLOCK_TRANSFERS_MAX),
                "{load:?}"
            );
        }
    }

    /// Liars must either make up for validators that are so slow, or stop loading them.
    async fn assert_relieved_or_spared(&self, slow_ms: u128) {
        // The median, since a new leader cuts before its block's time.
        let is_needed = self.commits(16).await[8].as_millis() >= slow_ms;
        let is_loaded = self.liars_transfers() > 0;
        assert!(!(is_needed && is_loaded), "liars load a validator that commits wait for");
    }

    fn told(&self, lie: Lie) -> u64 {
        let events = self.liars.iter().flat_map(|&liar| events(&self.scene.gateway(liar)));
        events.filter(|(name, _)| *name == format!("lie: {lie}")).map(|(_, times)| times).sum()
    }

    fn disconnections(&self) -> usize {
        self.scene.0.record.lock().disconnections.len()
    }
}

#[test]
fn a_paid_flood_is_ordered_and_costs_no_honest_lane_its_part_however_the_liars_vote() {
    for lie in [PaidFlood, HalfVote, NoFinalize, NoVotes] {
        attack(7, &[PaidFlood, lie], async |attack| {
            attack.commits(12).await;
            attack.assert_honest_lanes_have_their_parts();
            // Each writes 200 in four blocks.
            assert_eq!((attack.liars_transfers() + 100) / 200, 2, "{lie}");
        });
    }
}

#[test]
fn half_of_a_half_paid_flood_is_ordered() {
    attack(7, &[HalfPaidFlood], async |attack| {
        attack.commits(12).await;
        attack.assert_honest_lanes_have_their_parts();
        assert_eq!((attack.liars_transfers() + 50) / 100, 2);
    });
}

#[test]
fn commits_wait_for_a_slow_validator_only_once_a_deserter_has_fallen_silent() {
    attack(4, &[Desert], async |attack| {
        attack.slow_down(1, Traffic::All, 50);
        for (blocks, is_needed) in [(30, false), (24, true)] {
            let median = attack.commits(blocks).await[blocks / 2];
            assert_eq!(median.as_millis() >= 60, is_needed, "{median:?}");
        }
    });
}

#[test]
fn liars_that_skip_votes_keep_their_lanes_and_leave_one_commit_in_five_to_the_slowest() {
    attack(7, &[SkipVotes], async |attack| {
        attack.slow_down(1, Traffic::All, 50);
        let delays = attack.commits(15).await;
        assert_eq!(delays.iter().filter(|it| it.as_millis() >= 60).count(), 3, "{delays:?}");
    });
}

#[test]
fn late_votes_add_their_lateness_to_each_of_three_steps() {
    attack(7, &[LateVotes], async |attack| {
        let calm = attack.commits(5).await[2];
        attack.slow_down(1, Traffic::All, 300);
        let added = attack.commits(9).await[4] - calm;
        assert!((38..75).contains(&(added / 3).as_millis()), "{added:?}");
    });
}

#[test]
fn forged_votes_after_the_quorum_go_unnoticed_and_keep_a_lane() {
    attack(7, &[ForgedVotes], async |attack| {
        attack.commits(8).await;
        assert!(attack.told(ForgedVotes) >= 2 * 2 * 8);
        assert_eq!(attack.disconnections(), 0);
    });
}

#[test]
fn early_votes_cost_slower_validators_no_lane() {
    attack(7, &[EarlyVotes], async |attack| {
        // Every vote that a node casts waits for its disk.
        for &node in attack.honest[2..].iter().chain(&attack.liars) {
            attack.scene.0.machines[node].ailments.lock().sync_delay = Duration::from_millis(94);
        }
        attack.commits(12).await;
        attack.assert_honest_lanes_have_their_parts();
        assert_eq!(attack.disconnections(), 0);
    });
}

#[test]
fn reports_of_no_capacity_lower_no_budget_though_an_honest_validator_is_late() {
    attack(7, &[NoCapacity], async |attack| {
        attack.slow_down(1, Traffic::All, 150);
        attack.commits(6).await;
        assert_eq!(attack.budget(), Budget::of(BLOCK_TRANSFERS_MAX.into()));
    });
}

#[test]
fn a_leader_supplies_what_it_has_cut_ahead_to_a_liar_that_has_it() {
    attack(7, &[FalseLacking], async |attack| {
        attack.slow_down(4, Traffic::On(Channel::Frames), 40);
        attack.commits(8).await;
        assert!(attack.told(FalseLacking) >= 8);
    });
}

/// `journal/bugs/bug-liars-vote-to-a-few.md`
#[test]
fn liars_that_vote_to_a_few_cost_no_honest_lane_its_part() {
    for (lie, slow) in [(NarrowVotes, 1), (SparseVotes, 2)] {
        attack(7, &[PaidFlood, NoCapacity, lie], async |attack| {
            attack.slow_down(slow, Traffic::All, 120);
            attack.commits(16).await;
            assert!(attack.told(lie) > 0 && attack.liars_transfers() > 0, "{lie}");
            attack.assert_honest_lanes_have_their_parts();
        });
    }
}

/// The same entry.
#[test]
#[should_panic(expected = "liars load a validator that commits wait for")]
fn known_bug_liars_that_vote_to_only_a_third_keep_their_lanes_and_relieve_nobody() {
    attack(7, &[PaidFlood, NarrowVotes], async |attack| {
        attack.slow_down(1, Traffic::All, 120);
        attack.assert_relieved_or_spared(120).await;
    });
}

/// The same entry. Each commit needs one of two slow validators, and the budget is that of the others.
#[test]
#[should_panic(expected = "liars load a validator that commits wait for")]
fn known_bug_liars_that_each_vote_to_a_few_keep_their_lanes_and_load_the_slow() {
    attack(7, &[PaidFlood, SparseVotes], async |attack| {
        attack.slow_down(2, Traffic::All, 120);
        attack.assert_relieved_or_spared(120).await;
    });
}

#[test]
fn no_lie_about_voting_breaks_a_verdict() {
    for lie in [Desert, EarlyVotes, ForgedVotes, NarrowVotes, SparseVotes] {
        let lies = vec![PaidFlood, BoastHoldings, FalseLacking, lie];
        let storm = Duration::from_secs(if lie == Desert { 24 } else { 8 });
        let plan = Plan { validators: 7, lies, storm, ..calm_network(0, Rules::default()) };
        let outcome = run(Plan { liars: plan.leaders().skip(1).take(2).collect(), ..plan });
        assert_eq!(outcome.failures, [""; 0], "{lie}");
        assert!(outcome.events.contains_key(&format!("lie: {lie}")), "{lie} was not told");
    }
}

#[test]
fn a_leader_that_overfills_slightly_breaks_no_verdict() {
    let (lies, storm) = (vec![OverfillSlightly], Duration::from_secs(8));
    let plan = Plan { lies, storm, ..calm_network(0, Rules::default()) };
    let outcome = run(Plan { liars: plan.leaders().take(1).collect(), ..plan });
    assert_eq!(outcome.failures, [""; 0]);
    assert!(outcome.events[&format!("lie: {OverfillSlightly}")] >= 8);
}
