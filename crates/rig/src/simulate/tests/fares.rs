//! Transfers of every kind on whole networks.

use std::time::Duration;

use tollway_protocol::{
    AccountId, Action, Amount, Code, Edit, HoldId, Leg, Legs, Payee, Reference, Rules,
    SignedTransfer, Version,
};

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::simulate::{Plan, disk::Image, run::run};

const LIMIT: Duration = Duration::from_secs(40);
const RIDER: AccountId = AccountId(5);
const GATE: AccountId = AccountId(6);

impl Scene {
    fn signed(&self, from: AccountId, to: impl Into<Payee>, amount: u64) -> SignedTransfer {
        self.0.sign(self.0.new_transfer(from, to.into(), amount, 1))
    }

    fn hold(&self) -> SignedTransfer {
        self.signed(RIDER, Action::Hold { to: GATE, lasts_ms: u32::MAX }, 900)
    }

    async fn holds(&self, node: usize) -> Vec<HoldId> {
        let account = self.gateway(node).account(RIDER, Default::default()).await.unwrap();
        account.profile.unwrap_or_default().holds.iter().map(|it| it.hold).collect()
    }

    /// Node 3 comes back with nothing, is needed for the quorum, and has the rider's hold captured.
    async fn capture_after_a_wipe(&self) {
        let world = &self.0;
        // Enough to make a snapshot quicker than the blocks.
        for _ in 0..30 {
            assert!(self.pays_within(LIMIT, 0).await);
        }
        world.machines[3].stop(world, false);
        world.machines[3].start(world, Image::default());
        assert!(self.within(LIMIT, || self.height(3) > 0 && self.status(3).voting).await);
        let metrics = self.gateway(3).node.host.metrics_text();
        assert!(metrics.contains("snapshot_fetched\"}"), "{metrics}");
        world.machines[1].stop(world, false);
        assert!(self.pays_within(LIMIT, 3).await);

        let [hold] = self.holds(3).await[..] else { panic!("the hold is lost") };
        assert_eq!(self.submit(3, self.signed(GATE, hold.capture(), 300)).await, Said::Certified);
        let again = self.submit(3, self.signed(GATE, hold.capture(), 300)).await;
        assert_eq!(again, Said::Refused(Code::UnknownHold));
    }
}

fn pruning(rules: Rules) -> Plan {
    let rules = Rules { lifetime_max_ms: 2000, ..rules };
    Plan { retention: Some(Duration::ZERO), snapshot_interval: 4, ..calm_network(0, rules) }
}

#[test]
fn every_promise_holds_for_every_kind_under_drawn_faults_and_lies() {
    let mut certified = 0;
    for seed in 1..=3 {
        let mut plan = Plan::draw(seed);
        plan.workload.fares = 8;
        let outcome = run(plan);
        assert_eq!(outcome.failures, [""; 0], "seed {seed}");
        certified += outcome.events.get("terms_certified").unwrap_or(&0);
    }
    assert!(certified > 20, "{certified}");
}

#[test]
fn a_wiped_validator_gets_the_holds_with_its_snapshot() {
    Scene::play(pruning(Rules::default()), async |scene| {
        assert!(scene.pays_within(LIMIT, 0).await);
        assert_eq!(scene.submit(0, scene.hold()).await, Said::Certified);
        scene.capture_after_a_wipe().await;
    });
}

/// The wiped validator fetches its snapshot before it has heard of the change.
#[test]
fn a_running_network_takes_terms_from_the_boundary_of_version_2() {
    Scene::play(Plan { version: Version::FIRST, ..pruning(Rules::default()) }, async |scene| {
        scene.change(0, Vec::new()).await;
        assert_eq!(scene.submit(0, scene.hold()).await, Said::Refused(Code::NotEnabled));
        scene.change(0, vec![Edit::Version(Version::FARES)]).await;
        assert!(scene.pays_within(LIMIT, 0).await);
        assert_eq!(scene.submit(0, scene.hold()).await, Said::Certified);
        scene.capture_after_a_wipe().await;
    });
}

/// Counted by the transfer, they would make batches and forwarded messages too long for any peer.
#[test]
fn a_flood_of_the_heaviest_transfers_is_ordered_through_a_validator_or_a_follower() {
    let plan = Plan { has_follower: true, ..calm_network(0, Rules::default()) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let legs = Legs::new([Leg { to: GATE, amount: Amount(1) }; 8]).unwrap();
        let to = Payee::from(Action::Split { legs })
            .with_reference(Reference::new([1; 32]).unwrap())
            .with_key(world.seed.account_key(RIDER).public());
        for node in [0, 4] {
            assert!(scene.pays_within(LIMIT, node).await);
            let flood = Vec::from_iter((0..2000).map(|_| scene.signed(RIDER, to, 8)));
            scene.offer(node, flood.clone()).await;
            world.sleep(8 * world.interval()).await;
            for &signed in flood.iter().step_by(100) {
                assert_eq!(scene.look_up(1, signed).await, Said::Certified, "through node {node}");
            }
        }
        assert_eq!(world.record.lock().disconnections.len(), 0);
    });
}

#[test]
fn every_gateway_declines_a_second_capture_once_a_slice_has_the_first() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        world.sleep(world.plan.rules.batch_lifetime()).await;
        assert_eq!(scene.submit(0, scene.hold()).await, Said::Certified);
        let held_at = scene.last_final(0).height.0;
        assert!(scene.within(LIMIT, || scene.height(0) > held_at + world.plan.rules.k).await);
        let [hold] = scene.holds(0).await[..] else { panic!("there is no hold") };
        let capture = || scene.signed(GATE, hold.capture(), 300);
        assert_eq!(scene.submit(0, capture()).await, Said::Certified);
        let slice = scene.last_final(0);
        world.sleep(Duration::from_millis(20)).await;
        for node in 0..4 {
            assert_eq!(scene.submit(node, capture()).await, Said::Refused(Code::UnknownHold));
            assert!(scene.height(node) < slice.height.0, "the block was closed meanwhile");
        }
    });
}
