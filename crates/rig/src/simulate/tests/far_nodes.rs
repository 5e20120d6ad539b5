//! One node is a long way from the rest, or on a thin link. It keeps up, and is then restarted or paused.

use std::time::Duration;

use futures::future::join;
use tollway_protocol::Rules;

use super::{Plan, calm_network, scene::Scene};
use crate::simulate::{
    wires::{Group, Obstacle, Traffic},
    world::World,
};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
enum Link {
    RoundTripMs(u64),
    /// The same, with a payment for every slice.
    BusyRoundTripMs(u64),
    /// Payments take under half of it. A little wider, and the node gets back by luck after some stops.
    Thin,
}

impl Link {
    fn lay(self, world: &World, node: usize) {
        let (Self::RoundTripMs(round_trip) | Self::BusyRoundTripMs(round_trip)) = self else {
            return world.wires.narrow(node, 450_000);
        };
        let (far, all): (Group, Group) = ([node].into(), (0..world.machines.len()).collect());
        let one_way = Duration::from_millis(round_trip / 2);
        for (from, to) in [(far.clone(), all.clone()), (all, far)] {
            let (traffic, delay) = (Traffic::All, one_way..=one_way);
            let obstacle = Obstacle { from, to, traffic, loss: 0.0, delay, keeps_order: true };
            world.wires.obstruct(node, obstacle);
        }
    }

    /// Steps a second, and payments a step.
    fn load(self) -> (u32, usize) {
        match self {
            Self::RoundTripMs(_) => (6, 1),
            Self::BusyRoundTripMs(_) => (20, 1),
            Self::Thin => (6, 25),
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Absence {
    Restart,
    Pause,
}

/// Payments go on throughout, so that every block has batches to fetch.
fn restart_behind(link: Link, is_follower: bool, down_seconds: u64) {
    restart_under(Rules::default(), link, is_follower, down_seconds);
}

fn restart_under(rules: Rules, link: Link, is_follower: bool, down_seconds: u64) {
    return_after(Absence::Restart, rules, link, is_follower, down_seconds);
}

fn return_after(absence: Absence, rules: Rules, link: Link, is_follower: bool, down_seconds: u64) {
    let plan = Plan { has_follower: is_follower, ..calm_network(0, rules) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let [near, .., last] = scene.by_turn();
        let far = if is_follower { 4 } else { last };
        let case = format!("node {far}, {link:?}, down for {down_seconds} s");
        let (steps_a_second, payments_a_step) = link.load();
        let pay_for = async |seconds| {
            for _ in 0..seconds * u64::from(steps_a_second) {
                let fares = (0..payments_a_step).map(|_| scene.fare());
                scene.offer(near, fares.collect()).await;
                world.sleep(Duration::from_secs(1) / steps_a_second).await;
            }
        };
        let serves = async || {
            let Some(gateway) = world.machines[far].gateway() else { return false };
            let committed = scene.height(near);
            let Ok(status) = gateway.ready().await else { return false };
            assert!(status.executed_height.0 + world.plan.rules.k >= committed, "stale: {case}");
            is_follower || status.voting
        };
        let serves_steadily = async || {
            let (deadline, mut in_a_row) = (world.elapsed() + PATIENCE, 0);
            while in_a_row < 5 && world.elapsed() < deadline {
                let (is_serving, ()) = join(serves(), pay_for(1)).await;
                in_a_row = if is_serving { in_a_row + 1 } else { 0 };
            }
            in_a_row == 5
        };
        link.lay(world, far);
        pay_for(5).await;
        assert!(serves_steadily().await, "it cannot keep up: {case}");

        let machine = &world.machines[far];
        match absence {
            Absence::Restart => {
                let disk = machine.stop(world, false);
                pay_for(down_seconds).await;
                machine.start(world, disk);
            }
            Absence::Pause => {
                machine.ailments.lock().pauses += 1;
                pay_for(down_seconds).await;
                machine.ailments.lock().pauses -= 1;
                machine.process().expect("it runs").thaw();
            }
        }
        assert!(serves_steadily().await, "it never returns: {case}");
    });
}

#[test]
fn a_far_validator_returns_after_a_restart_while_payments_go_on() {
    for (round_trip_ms, down_seconds) in [(400, 2), (500, 2), (400, 20)] {
        restart_behind(Link::RoundTripMs(round_trip_ms), false, down_seconds);
    }
}

#[test]
fn a_far_follower_returns_after_a_restart_while_payments_go_on() {
    restart_behind(Link::RoundTripMs(400), true, 20);
}

/// See `journal/bugs/bug-very-far-or-thinly-linked-node-stays-behind.md`, for the next two tests too.
#[test]
fn a_validator_800_ms_away_returns_after_a_restart_while_payments_go_on() {
    restart_behind(Link::RoundTripMs(800), false, 2);
}

#[test]
fn a_validator_on_a_thin_link_returns_after_a_restart_while_payments_go_on() {
    restart_behind(Link::Thin, false, 20);
}

#[test]
fn with_short_blocks_a_validator_80_ms_away_returns_after_a_restart() {
    let rules = Rules { block_interval_ms: 50, ..Rules::default() };
    restart_under(rules, Link::RoundTripMs(80), false, 2);
}

/// It stays current, so it gets level by deriving blocks as well as by fetching them.
#[test]
fn a_far_or_thinly_linked_validator_returns_after_a_pause_while_payments_go_on() {
    for link in [Link::RoundTripMs(800), Link::Thin] {
        return_after(Absence::Pause, Rules::default(), link, false, 9);
    }
}

#[test]
fn a_validator_returns_though_each_round_trip_takes_several_blocks() {
    for (block_interval_ms, round_trip_ms) in [(200, 600), (100, 500)] {
        let rules = Rules { block_interval_ms, ..Rules::default() };
        restart_under(rules, Link::RoundTripMs(round_trip_ms), false, 2);
    }
}

#[test]
fn a_far_node_returns_while_every_block_has_all_its_slices() {
    for (absence, is_follower) in
        [(Absence::Restart, false), (Absence::Pause, false), (Absence::Restart, true)]
    {
        return_after(absence, Rules::default(), Link::BusyRoundTripMs(800), is_follower, 4);
    }
}
