//! Changes at their worst moments. One drawn seed in four also changes its fees every few blocks.

use std::time::Duration;

use tollway_p2p::Channel;
use tollway_protocol::{Amount, Change, Code, Edit, Rules, Version};

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::simulate::{
    Plan,
    disk::Image,
    process::{Fuse, Step},
    run::run,
    wires::Traffic,
};

const LIMIT: Duration = Duration::from_secs(40);

impl Scene {
    /// The number of the epoch that the node's next block is in.
    fn epoch(&self, node: usize) -> u32 {
        self.0.machines[node].gateway().map_or(0, |gateway| gateway.node.epoch().number())
    }

    /// Offers a change to one node, and waits until it is in force there.
    pub(super) async fn change(&self, node: usize, edits: Vec<Edit>) {
        let signed = self.0.approve(edits, 1);
        let epoch = signed.change.epoch;
        self.0.machines[node].offer(&self.0, signed).await;
        assert!(self.within(LIMIT, || self.epoch(node) == epoch).await);
        self.0.learn_epochs(&self.gateway(node).node.spec);
    }
}

#[test]
fn epochs_of_a_few_blocks_each_leave_no_gap_between_blocks() {
    for k in [0, 3] {
        let calm = calm_network(k, Rules { k, ..Rules::default() });
        let outcome = run(Plan { notice_max: Some(1), storm: Duration::from_secs(15), ..calm });
        assert_eq!(outcome.failures, [""; 0]);
        assert!(outcome.events["epoch_recorded"] >= 6, "{:?}", outcome.events);
        let gaps =
            outcome.headers[2..].array_windows().map(|[one, next]| next.time.since(one.time));
        assert_eq!(gaps.max(), Some(Rules::default().block_interval()));
    }
}

#[test]
fn a_payment_from_before_a_rise_is_still_certified_and_a_new_one_at_the_old_fee_is_refused() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        let (node, paid) = (scene.by_turn()[2], scene.fare());
        scene.change(node, Vec::new()).await;
        assert_eq!(scene.submit(node, paid).await, Said::Certified);
        let late = scene.fare();
        scene.change(node, vec![Edit::Fee(Amount(2))]).await;
        scene.0.sleep(scene.0.interval()).await;
        assert_eq!(scene.submit(node, paid).await, Said::Certified);
        assert_eq!(scene.submit(node, late).await, Said::Refused(Code::FeeRaised));
        assert_eq!(scene.submit(node, scene.fare()).await, Said::Certified);
    });
}

/// A block names its change only by hash, so the chain would stop for good if no disk had the change.
#[test]
fn the_chain_goes_on_after_every_validator_loses_power_while_a_change_is_being_recorded() {
    for spared in 0..8 {
        Scene::play(calm_network(spared.into(), Rules::default()), async |scene @ Scene(world)| {
            world.machines[scene.by_turn()[0]].offer(world, world.approve(Vec::new(), 1)).await;
            for machine in &world.machines {
                machine
                    .process()
                    .expect("it runs")
                    .light(Fuse { step: Step::SentVote, spared: spared / 2 });
            }
            world.sleep(4 * world.interval()).await;
            let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, true)));
            world.machines.iter().zip(disks).for_each(|(machine, disk)| machine.start(world, disk));
            assert!(scene.pays_within(LIMIT, 0).await, "{spared} votes spared");
        });
    }
}

#[test]
fn a_wiped_validator_learns_the_changes_in_blocks_that_it_skips() {
    let rules = Rules { lifetime_max_ms: 2000, ..Rules::default() };
    let (retention, snapshot_interval) = (Some(Duration::ZERO), 4);
    Scene::play(
        Plan { retention, snapshot_interval, ..calm_network(0, rules) },
        async |scene @ Scene(world)| {
            for fee in [1, 3, 0, 2] {
                scene.change(0, vec![Edit::Fee(Amount(fee))]).await;
            }
            // Enough to make a snapshot quicker than the blocks.
            for _ in 0..20 {
                assert!(scene.pays_within(LIMIT, 0).await);
            }
            world.machines[3].stop(world, false);
            world.machines[3].start(world, Image::default());
            assert!(scene.within(LIMIT, || scene.epoch(3) == 4 && scene.status(3).voting).await);
            let metrics = scene.gateway(3).node.host.metrics_text();
            assert!(metrics.contains("snapshot_fetched\"} 1"), "{metrics}");
        },
    );
}

#[test]
fn a_leader_that_does_not_record_a_change_is_replaced() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [leader, others @ ..] = scene.by_turn();
        scene.lose(0, others, [leader], Traffic::On(Channel::Requests));
        let ended = world.spec.newest_epoch();
        let change = Change::ending(ended, 1, world.now().plus(LIMIT), Vec::new());
        for node in others {
            world.machines[node]
                .offer(world, world.seed.approve(&world.spec, ended, change.clone()))
                .await;
        }
        assert!(scene.within(Duration::from_secs(15), || scene.epoch(others[0]) == 1).await);
        let evictions = scene.status(others[0]).evictions;
        assert!(evictions.iter().any(|it| it.reason.contains("change")), "{evictions:?}");
    });
}

#[test]
fn a_network_goes_on_at_a_later_version_and_its_nodes_stop_before_one_that_they_lack() {
    let plan = Plan { version: Version::FIRST, ..calm_network(0, Rules::default()) };
    Scene::play(plan, async |scene @ Scene(world)| {
        scene.change(0, Vec::new()).await;
        scene.change(0, vec![Edit::Version(Version::FARES)]).await;
        assert!(scene.pays_within(LIMIT, 0).await);
        let node = scene.gateway(0).node;
        let unknown = world.approve(vec![Edit::Version(Version(Version::NEWEST.0 + 1))], 6);
        world.machines[0].offer(world, unknown).await;
        assert!(scene.within(LIMIT, || world.machines[0].process().is_none()).await);
        assert!(node.host.failure().await.contains("install a later release"));
        let top = node.blocks().entries().map(|entry| entry.header().height).max();
        assert_eq!(top, Some(node.spec.newest_epoch().first_height().minus(1)));
    });
}
