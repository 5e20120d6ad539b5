//! Validators that keep only shares of their old blocks.

mod spare;

use std::time::Duration;

use tollway_core::history::Risk;
use tollway_protocol::{Edit, Height, PublicKey, Rules, SignedTransfer, ValidatorSecret, api};

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::{
    lies::Lie,
    simulate::{
        Plan,
        disk::Image,
        process::{Fuse, Step},
        readers,
    },
};

const PATIENCE: Duration = Duration::from_secs(90);

pub(super) fn plan(seed: u64) -> Plan {
    let rules = Rules { lifetime_max_ms: 6000, ..Rules::default() };
    let (retention, segment_heights) = (Some(Duration::ZERO), Some(8));
    let latency = Duration::from_millis(10);
    Plan { retention, segment_heights, snapshot_interval: 2, latency, ..calm_network(seed, rules) }
}

/// Transfers that were paid, and others that were never sent.
#[derive(Default)]
struct Fares(Vec<(SignedTransfer, Said)>);

impl Scene {
    async fn pay_some(&self, node: usize, fares: &mut Fares) {
        assert!(self.pays_within(PATIENCE, node).await);
        let wanted = fares.0.len() + 3;
        while fares.0.len() < wanted {
            let fare = self.fare();
            if self.submit(node, fare).await == Said::Certified {
                fares.0.push((fare, Said::Certified));
            }
            self.0.sleep(self.0.interval()).await;
        }
        fares.0.push((self.fare(), Said::Expired));
    }

    async fn until_status(&self, node: usize, holds: impl Fn(&api::Status) -> bool) {
        let shows = || self.0.machines[node].gateway().is_some_and(|it| holds(&it.status()));
        assert!(self.within(PATIENCE, shows).await, "{:?}", self.status(node));
    }

    pub(super) async fn until_whole(&self, node: usize) {
        self.until_status(node, |it| it.voting && it.spare >= Some(1) && it.gaps.is_empty()).await;
    }

    fn lowest_block(&self, node: usize) -> Height {
        self.gateway(node).node.store.lowest(Height(1)).unwrap_or_default()
    }

    fn running(&self) -> Vec<usize> {
        let running = self.0.machines.iter().filter(|machine| machine.process().is_some());
        running.map(|machine| machine.number).collect()
    }

    /// Makes the change as soon as a node says that history allows it. The leavers' disks are gone at once.
    pub(super) async fn change_validators(&self, leavers: &[usize], joiners: u16) {
        let Self(world) = self;
        let through = self.running().into_iter().find(|node| !leavers.contains(node)).unwrap();
        if world.spec.newest_epoch().number() == 0 {
            self.change(through, Vec::new()).await;
        }
        let (epoch, node) = (world.spec.newest_epoch(), self.gateway(through).node);
        let next = epoch.next_validator_number();
        let stays = |it: &u16| world.is_validator(*it) && !leavers.contains(&usize::from(*it));
        let validators = self.identities((0..next).filter(stays).chain(next..next + joiners));
        let verdict = || node.history.check_change(&validators);
        assert!(self.within(PATIENCE, || verdict().is_ok()).await, "{:?}", verdict());

        let leaves =
            self.identities(leavers.iter().map(|&it| it as u16)).into_iter().map(Edit::Leave);
        let joins =
            (next..next + joiners).map(|it| world.seed.joining(&world.spec, it, String::new()));
        self.change(through, leaves.chain(joins).collect()).await;
        let first = world.spec.newest_epoch().first_height().0;
        assert!(self.within(PATIENCE, || self.height(through) > first).await);
        leavers.iter().for_each(|&leaver| drop(world.machines[leaver].stop(world, true)));
    }

    fn identities(&self, nodes: impl IntoIterator<Item = u16>) -> Vec<PublicKey> {
        let secret = |node| ValidatorSecret::from_seed(self.0.seed.node_seed(node));
        nodes.into_iter().map(|node| secret(node).identity.public()).collect()
    }

    /// The node's shares of the first segment, as their names end.
    fn first_shares(&self, node: usize) -> Vec<String> {
        let image = self.0.machines[node].process().unwrap().disk.lock().image();
        let names = image.names("shares").map(String::from_utf8_lossy);
        let first =
            names.filter(|name| name.starts_with("000000000001-") && name.contains("share"));
        first.map(|name| name.splitn(4, '-').last().unwrap().into()).collect()
    }

    /// Waits until no running node's log has any block that is committed by now.
    pub(super) async fn until_pruned(&self) {
        let running = self.running();
        let top = Height(self.height(running[0]));
        let is_pruned = || running.iter().all(|&node| self.lowest_block(node) > top);
        assert!(self.within(PATIENCE, is_pruned).await, "a log still has block {top}");
    }

    /// Returns the longest that a look-up took.
    async fn answers_for_all(&self, node: usize, fares: &Fares) -> Duration {
        let mut longest = Duration::ZERO;
        for &(fare, expected) in &fares.0 {
            let began = self.0.elapsed();
            assert_eq!(self.look_up(node, fare).await, expected, "node {node}");
            longest = longest.max(self.0.elapsed() - began);
        }
        for height in (1..self.height(node)).map(Height) {
            let block = readers::block(self.gateway(node), height).await;
            assert!(block.is_ok(), "node {node} does not show block {height}");
        }
        longest
    }
}

#[test]
fn history_outlasts_a_liar_that_keeps_nothing_and_the_loss_of_every_whole_disk_in_turn() {
    let plan = Plan { liars: [3].into(), lies: vec![Lie::FalseHistory], ..plan(0) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let mut fares = Fares::default();
        scene.pay_some(0, &mut fares).await;
        scene.until_pruned().await;
        for node in [0, 1, 2, 3, 0] {
            scene.pay_some((node + 1) % 3, &mut fares).await;
            world.machines[node].stop(world, true);
            world.machines[node].start(world, Image::default());
            scene.until_whole(node).await;
        }
        scene.until_pruned().await;
        for node in 0..3 {
            let longest = scene.answers_for_all(node, &fares).await;
            println!("node {node}: {longest:?}");
            assert!(longest < Duration::from_millis(200), "a look-up took {longest:?}");
        }
    });
}

#[test]
fn peers_compute_the_shares_of_a_lost_disk_though_f_of_them_give_false_ones() {
    let plan =
        Plan { validators: 7, liars: [5, 6].into(), lies: vec![Lie::FalseHistory], ..plan(3) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let mut fares = Fares::default();
        scene.pay_some(0, &mut fares).await;
        scene.until_pruned().await;
        // Three shares decode, so in the end every read needs one that a peer computed.
        for node in 0..3 {
            let pruned = (scene.lowest_block(node).0 - 1) / 8;
            world.machines[node].stop(world, true);
            world.machines[node].start(world, Image::default());
            let is_whole =
                |it: &api::Status| it.voting && it.spare == Some(2) && it.gaps.is_empty();
            scene.until_status(node, is_whole).await;
            let metrics = scene.gateway(node).node.host.metrics_text();
            let remade =
                metrics.lines().find_map(|it| it.strip_prefix("tollway_shares_remade_total "));
            assert!(
                remade.unwrap().parse::<u64>().unwrap() >= pruned.max(1),
                "{remade:?} of {pruned}"
            );
        }
        let longest = scene.answers_for_all(4, &fares).await;
        println!("the slowest look-up took {longest:?}");
        assert!(longest < Duration::from_millis(200), "a look-up took {longest:?}");
    });
}

#[test]
fn f_silent_validators_stop_no_pruning_and_followers_read_or_refill_from_shares() {
    Scene::play(Plan { has_follower: true, ..plan(1) }, async |scene @ Scene(world)| {
        let (mut fares, [silent, follower]) =
            (Fares::default(), [3, 4].map(|it| &world.machines[it]));
        let disk = silent.stop(world, false);
        scene.pay_some(0, &mut fares).await;
        let top = Height(scene.height(0));
        let is_pruned = || [0, 1, 2, 4].iter().all(|&node| scene.lowest_block(node) > top);
        assert!(scene.within(PATIENCE, is_pruned).await);
        assert_eq!(scene.status(0).spare, Some(0));
        scene.answers_for_all(4, &fares).await;

        let first_segments = |node| scene.first_shares(node).len();
        assert_eq!(first_segments(0), 2, "three holders need their second shares");
        silent.start(world, disk);
        follower.stop(world, false);
        *follower.keeps_all.lock() = true;
        follower.start(world, Image::default());
        scene.until_whole(3).await;
        scene
            .until_status(4, |it| it.earliest_height == Some(Height(1)) && it.spare.is_some())
            .await;
        assert!(scene.within(PATIENCE, || (0..4).all(|node| first_segments(node) == 1)).await);
        for node in [3, 4] {
            scene.answers_for_all(node, &fares).await;
        }
    });
}

/// As after an upgrade, their logs have every block and there are no shares.
#[test]
fn whole_logs_are_sealed_in_place_and_pruned_through_power_cuts_and_rot() {
    Scene::play(plan(2), async |scene @ Scene(world)| {
        let restart_all = |keeps_all, change: fn(Image) -> Image| {
            for machine in &world.machines {
                *machine.keeps_all.lock() = keeps_all;
                machine.start(world, change(machine.stop(world, true)));
            }
        };
        let mut fares = Fares::default();
        restart_all(true, |disk| disk);
        scene.pay_some(0, &mut fares).await;
        world.sleep(Duration::from_secs(40)).await;
        restart_all(false, |disk| disk.without("shares"));
        for spared in (0..360).step_by(24) {
            for machine in &world.machines {
                let spared = spared + 7 * machine.number as u32;
                machine.process().unwrap().light(Fuse { step: Step::ChangedDisk, spared });
            }
            let are_dead = || world.machines.iter().all(|machine| machine.process().is_none());
            scene.within(Duration::from_secs(8), are_dead).await;
            restart_all(false, |disk| disk);
        }
        for node in 0..4 {
            scene.until_whole(node).await;
        }
        scene.until_pruned().await;

        let disk = world.machines[1].stop(world, true).with_flipped_bits("shares");
        world.machines[1].start(world, disk);
        scene.until_whole(1).await;
        for node in [0, 1, 2, 3] {
            scene.answers_for_all(node, &fares).await;
        }
        let is_mended = || {
            let image = world.machines[1].process().unwrap().disk.lock().image();
            image.names("shares").any(|name| name.ends_with(b"-1.share-1"))
        };
        assert!(scene.within(PATIENCE, is_mended).await);
        scene.until_whole(1).await;
    });
}

#[test]
fn replacing_every_validator_in_turn_beside_a_liar_that_keeps_nothing_loses_no_history() {
    let plan = Plan { joiners: 4, liars: [3].into(), lies: vec![Lie::FalseHistory], ..plan(4) };
    Scene::play(plan, async |scene| {
        let mut fares = Fares::default();
        scene.pay_some(0, &mut fares).await;
        scene.until_pruned().await;
        for leaver in 0..4 {
            scene.change_validators(&[leaver], 1).await;
            scene.pay_some(4, &mut fares).await;
        }
        scene.until_pruned().await;
        for node in 4..8 {
            scene.until_whole(node).await;
            scene.answers_for_all(node, &fares).await;
        }
    });
}

#[test]
fn history_is_coded_again_once_the_network_has_outgrown_its_code_and_then_outlasts_two_leavers() {
    Scene::play(Plan { joiners: 3, ..plan(5) }, async |scene @ Scene(world)| {
        let mut fares = Fares::default();
        scene.pay_some(0, &mut fares).await;
        scene.until_pruned().await;
        let at_once = scene.gateway(0).node.history.check_change(&scene.identities(0..13));
        assert!(matches!(at_once, Err(Risk::TooFewHolders { .. })), "{at_once:?}");

        scene.change_validators(&[], 1).await;
        scene.pay_some(4, &mut fares).await;
        scene.until_pruned().await;
        scene.until_whole(4).await;
        assert_eq!([0, 4].map(|node| scene.first_shares(node)), [vec!["0.share-0"], vec![]]);

        scene.change_validators(&[], 2).await;
        scene.answers_for_all(4, &fares).await;
        world.machines[2].start(world, world.machines[2].stop(world, true));
        let is_recoded = |node| scene.first_shares(node) == [format!("0-among7.share-{node}")];
        assert!(scene.within(PATIENCE, || (0..7).all(is_recoded)).await);

        scene.change_validators(&[0, 1], 0).await;
        scene.pay_some(2, &mut fares).await;
        scene.until_pruned().await;
        scene.until_whole(2).await;
        world.machines[2].stop(world, true);
        world.machines[2].start(world, Image::default());
        for node in [2, 6] {
            scene.until_whole(node).await;
            scene.answers_for_all(node, &fares).await;
        }
    });
}
