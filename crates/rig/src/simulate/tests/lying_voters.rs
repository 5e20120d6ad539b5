//! Each lie about voting and sharing a block does what it says. A third of the validators lie, and none leads.

use std::time::Duration;

use tollway_core::{
    attendance::GRACE,
    lanes::{Budget, Lanes, Turnout},
};
use tollway_node::p2p::Channel;
use tollway_protocol::{Rules, ValidatorIndex};

use super::{calm_network, scene::Scene};
use crate::{
    lies::Lie::{self, *},
    simulate::{
        Plan,
        machine::events,
        run::run,
        wires::{Group, Obstacle, Traffic},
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
        let time = || tip.get().expect("it has a block").ordered.time;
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

    fn suspended(&self, validators: &[usize]) -> usize {
        self.scene.gateway(self.honest[0]).node.lanes.read(|lanes, _| {
            let turnouts = validators.iter().map(|&it| lanes.turnout(ValidatorIndex(it as u16)));
            turnouts.filter(|&turnout| turnout >= Turnout::Warned).count()
        })
    }

    fn budget(&self) -> Budget {
        self.scene.gateway(self.honest[0]).node.lanes.read(Lanes::budget)
    }

    /// How many transfers the last four blocks hold from the liars' lanes.
    fn liars_transfers(&self) -> u64 {
        let record = self.scene.0.record.lock();
        let parts = record.blocks.iter().rev().take(4).flat_map(|block| block.parts());
        let theirs = parts.filter(|(entry, _)| self.liars.contains(&entry.lane.into()));
        theirs.map(|(_, batch)| batch.weight()).sum()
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
fn a_paid_flood_is_ordered_only_from_the_liars_that_cast_every_kind_of_vote() {
    for (lie, suspended) in [(PaidFlood, 0), (HalfVote, 1), (NoFinalize, 2), (NoVotes, 2)] {
        attack(7, &[PaidFlood, lie], async |attack| {
            attack.commits(12).await;
            assert_eq!(attack.suspended(&attack.liars), suspended, "{lie}");
            // Each writes 200 in four blocks.
            let lanes = (attack.liars_transfers() + 100) / 200;
            assert_eq!(lanes as usize, 2 - suspended, "{lie}");
        });
    }
}

#[test]
fn a_deserter_keeps_its_lane_until_it_falls_silent() {
    attack(4, &[Desert], async |attack| {
        for (blocks, suspended) in [(30, 0), (16, 1)] {
            attack.commits(blocks).await;
            assert_eq!(attack.suspended(&attack.liars), suspended);
        }
    });
}

#[test]
fn liars_that_skip_votes_keep_their_lanes_and_leave_one_commit_in_five_to_the_slowest() {
    attack(7, &[SkipVotes], async |attack| {
        attack.slow_down(1, Traffic::All, 50);
        let delays = attack.commits(15).await;
        assert_eq!(delays.iter().filter(|it| it.as_millis() >= 100).count(), 3, "{delays:?}");
        assert_eq!(attack.suspended(&attack.liars), 0);
    });
}

#[test]
fn late_votes_keep_a_lane_and_add_less_than_the_grace_to_each_of_three_steps() {
    attack(7, &[LateVotes], async |attack| {
        let calm = attack.commits(5).await[2];
        attack.slow_down(1, Traffic::All, 300);
        let added = attack.commits(9).await[4] - calm;
        assert!((GRACE / 2..GRACE).contains(&(added / 3)), "{added:?}");
        assert_eq!(attack.suspended(&attack.liars), 0);
    });
}

#[test]
fn forged_votes_after_the_quorum_go_unnoticed_and_keep_a_lane() {
    attack(7, &[ForgedVotes], async |attack| {
        attack.commits(8).await;
        assert!(attack.told(ForgedVotes) >= 2 * 2 * 8);
        assert_eq!([attack.suspended(&attack.liars), attack.disconnections()], [0, 0]);
    });
}

#[test]
fn early_votes_cost_slower_validators_their_lanes() {
    for (lies, suspended) in [([LateVotes], 0), ([EarlyVotes], 2)] {
        attack(7, &lies, async |attack| {
            // Every vote that a node casts waits for its disk.
            for &node in attack.honest[2..].iter().chain(&attack.liars) {
                attack.scene.0.machines[node].ailments.lock().sync_delay = GRACE * 5 / 4;
            }
            attack.commits(12).await;
            assert_eq!(attack.suspended(&attack.honest), suspended, "{lies:?}");
            assert_eq!(attack.disconnections(), 0);
        });
    }
}

#[test]
fn false_arrears_suspend_a_lane_only_if_they_complete_a_majority() {
    for (lies, witnesses, suspended) in
        [(&[FalseArrears][..], 1, 0), (&[], 2, 0), (&[FalseArrears], 2, 1)]
    {
        attack(7, lies, async |attack| {
            let witnesses = Group::from_iter(attack.honest[1..=witnesses].iter().copied());
            attack.scene.lose(0, [attack.honest[4]], witnesses, Traffic::On(Channel::Entered));
            attack.commits(6).await;
            assert_eq!(attack.suspended(&attack.honest), suspended, "{lies:?}");
        });
    }
}

#[test]
fn reports_of_no_capacity_count_only_while_an_honest_validator_is_late() {
    attack(7, &[NoCapacity], async |attack| {
        assert_eq!(attack.budget(), Budget::of(BLOCK_TRANSFERS_MAX.into()));
        attack.slow_down(1, Traffic::All, 150);
        attack.commits(6).await;
        assert_eq!(attack.budget(), Budget { shared: BLOCK_TRANSFERS_MAX.into(), executable: 1 });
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

/// `journal/bug-liars-vote-to-a-few.md`
#[test]
#[should_panic(expected = "liars load a validator that commits wait for")]
fn known_bug_liars_that_vote_to_only_a_third_keep_their_lanes_and_relieve_nobody() {
    attack(7, &[PaidFlood, NarrowVotes], async |attack| {
        attack.slow_down(1, Traffic::All, 120);
        attack.assert_relieved_or_spared(120).await;
    });
}

/// The same entry. A prompt validator has to hold its votes until the slow one has spoken, and is blamed for that.
#[test]
#[should_panic(expected = "only the slow validator loses its lane")]
fn known_bug_liars_that_vote_to_only_a_third_cost_prompt_validators_their_lanes() {
    attack(7, &[FalseArrears, NarrowVotes], async |attack| {
        attack.slow_down(1, Traffic::All, 120);
        attack.commits(8).await;
        assert_eq!(
            attack.suspended(&attack.honest[..4]),
            0,
            "only the slow validator loses its lane"
        );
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
        let lies = vec![PaidFlood, BoastHoldings, FalseArrears, FalseLacking, lie];
        let storm = Duration::from_secs(if lie == Desert { 24 } else { 8 });
        let plan = Plan { validators: 7, lies, storm, ..calm_network(0, Rules::default()) };
        let outcome = run(Plan { liars: plan.leaders().skip(1).take(2).collect(), ..plan });
        assert_eq!(outcome.failures, [""; 0], "{lie}");
        assert!(outcome.events.contains_key(&format!("lie: {lie}")), "{lie} was not told");
    }
}
