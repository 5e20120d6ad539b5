//! A liar that never votes to finalize, and a crash: blocks are notarized, and none can commit.

use std::time::Duration;

use tollway_core::term::Term;
use tollway_node::Journal;
use tollway_protocol::{Height, Rules};

use super::{Plan, calm_network, scene::Scene};
use crate::lies::Lie;

const LIAR: usize = 3;
const OUTAGE: Duration = Duration::from_secs(200);
const RECOVERY_MAX: Duration = Duration::from_secs(20);

const UNCOMMITTED_MAX: usize = 32;
const OPEN_FILES_MAX: usize = 80;

#[test]
fn a_long_failure_to_commit_piles_up_neither_blocks_nor_open_files() {
    for (seed, restarts_all) in [(0, false), (1, true)] {
        let rules = Rules { block_interval_ms: 200, ..Rules::default() };
        let (liars, lies) = ([LIAR].into(), vec![Lie::NoFinalize]);
        let plan = Plan { liars, lies, ..calm_network(seed, rules) };
        Scene::play(plan, async |scene @ Scene(world)| {
            assert!(scene.pays_within(RECOVERY_MAX, 0).await);
            let disk = world.machines[2].stop(world, true);
            world.sleep(OUTAGE).await;
            let stuck_at = scene.height(0);
            let tree = scene.gateway(0).node.blocks();
            let top = tree.entries().rfind(|entry| entry.is_notarized).unwrap();
            let uncommitted = top.header().height.above(Height(stuck_at));
            assert_eq!(uncommitted, UNCOMMITTED_MAX as u64, "seed {seed}");
            let open_files = || world.machines[0].process().unwrap().disk.lock().open_files();
            assert!(open_files() <= OPEN_FILES_MAX, "seed {seed}: {} files", open_files());

            if restarts_all {
                for machine in [0, 1, LIAR].map(|node| &world.machines[node]) {
                    machine.start(world, machine.stop(world, true));
                }
            }
            world.machines[2].start(world, disk);
            let goes_on = || (0..3).all(|node| scene.height(node) > stuck_at + uncommitted + 2);
            assert!(scene.within(RECOVERY_MAX, goes_on).await, "seed {seed}");
            assert!(scene.pays_within(RECOVERY_MAX, 2).await, "seed {seed}");
            assert!(open_files() <= OPEN_FILES_MAX, "seed {seed}: {} files", open_files());
            for node in 0..3 {
                let store = scene.gateway(node).node.store.clone();
                let proof = store.finality(Height(stuck_at + 1)).await.unwrap();
                assert!(proof.verify(&world.spec).is_ok());
                assert!(proof.descendants.len() < UNCOMMITTED_MAX, "seed {seed}");
            }
        });
    }
}

/// The last finalization is then of a later view than its block's, and no newer block can commit until
/// the restarted validators have seen that they are current.
#[test]
fn validators_that_restart_just_as_a_repeated_block_commits_go_on() {
    let rules = Rules { block_interval_ms: 50, ..Rules::default() };
    let (liars, lies) = ([LIAR].into(), vec![Lie::NoFinalize]);
    Scene::play(Plan { liars, lies, ..calm_network(2, rules) }, async |scene @ Scene(world)| {
        assert!(scene.pays_within(RECOVERY_MAX, 0).await);
        let disk = world.machines[2].stop(world, true);
        let is_run_full = || {
            let tree = scene.gateway(0).node.blocks();
            let top = tree.entries().rfind(|entry| entry.is_notarized).unwrap();
            tree.is_run_full(top.valid.block.hash())
        };
        assert!(scene.within(OUTAGE, is_run_full).await);
        world.sleep(Duration::from_secs(30)).await;
        let stuck_at = scene.height(0);
        world.machines[2].start(world, disk);
        assert!(scene.within(RECOVERY_MAX, || (0..3).any(|it| scene.height(it) > stuck_at)).await);
        world.machines.iter().for_each(|machine| machine.start(world, machine.stop(world, false)));
        assert!(scene.pays_within(RECOVERY_MAX, 0).await);
    });
}

/// The engine forgets a view only at a finalization, so terms have to get longer. Without that, each span
/// would add over a hundred views.
#[test]
fn the_vote_journal_levels_off_while_nothing_commits_and_a_return_ends_the_wait_at_once() {
    let (liars, lies) = ([LIAR].into(), vec![Lie::NoFinalize]);
    let plan = Plan { liars, lies, ..calm_network(3, Rules::default()) };
    Scene::play(plan, async |scene @ Scene(world)| {
        assert!(scene.pays_within(RECOVERY_MAX, 0).await);
        let image = world.machines[2].stop(world, true);
        let disk = &world.machines[0].process().unwrap().disk;
        let views = || Journal::count_views(disk.lock().image().files(Journal::PARTITION));
        world.sleep(OUTAGE).await;
        for added_max in [55, 40, 25, 16] {
            let before = views();
            world.sleep(OUTAGE).await;
            assert!(views() <= before + added_max, "{before} views, and then {}", views());
        }

        // At the start of a term, which would now last longer than a recovery may.
        let term = || Term::of(world.record.lock().view);
        let last = term();
        assert!(scene.within(OUTAGE, || term() > last).await);
        world.sleep(Duration::from_secs(3)).await;
        world.machines[2].start(world, image);
        assert!(scene.pays_within(RECOVERY_MAX, 0).await);
    });
}
