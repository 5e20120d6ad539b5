//! Every validator's disk fills with the blocks that it keeps for a follower which is away.

use std::time::Duration;

use commonware_runtime::{Runner, deterministic};
use tollway_protocol::{Height, Rules};

use super::calm_network;
use crate::simulate::{Plan, start_time, world::World};

#[test]
fn validators_with_full_disks_hand_their_blocks_to_the_follower_and_then_go_on() {
    let rules = Rules { lifetime_max_ms: 4000, ..Rules::default() };
    let (retention, snapshot_interval) = (Some(Duration::ZERO), 4);
    let plan = Plan { has_follower: true, retention, snapshot_interval, ..calm_network(0, rules) };
    let config = deterministic::Config::new().with_start_time(start_time());
    let runner = deterministic::Runner::new(config.with_cycle(Duration::from_micros(10)));
    runner.start(async |context| {
        let world = World::new(context, plan);
        let (validators, follower) = (&world.machines[..4], &world.machines[4]);
        let pass = async |seconds| world.sleep(Duration::from_secs(seconds)).await;
        world.spawn(world.wires.clone().deliver());
        world.machines.iter().for_each(|machine| machine.launch(&world));
        pass(4).await;
        let follower_disk = follower.stop(&world, true);
        world.start_payments();
        pass(35).await;

        let top = validators[0].gateway().unwrap().status().ordered_height;
        for machine in validators {
            *machine.room_wanted_bytes.lock() = u64::MAX;
            machine.start(&world, machine.stop(&world, true));
        }
        pass(20).await;
        let has_started = validators.iter().any(|machine| machine.gateway().is_some());
        assert!(!has_started, "a validator writes to its full disk");

        follower.start(&world, follower_disk);
        pass(15).await;
        for machine in validators {
            let status = machine.gateway().expect("the follower has the blocks").status();
            assert!(status.ordered_height > top && status.earliest_height > Some(Height(1)));
        }
        assert_eq!(follower.gateway().unwrap().status().gaps, []);
        world.machines.iter().for_each(|machine| drop(machine.stop(&world, false)));
    });
}
