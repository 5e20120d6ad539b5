//! `spare` counts only shares that are on a disk, and only among those who will still be validators.

use super::*;

/// Longer than the result of a poll is shown.
const POLLS: Duration = Duration::from_secs(9);

#[test]
fn emptying_the_shares_of_running_validators_as_spare_allows_loses_no_history() {
    Scene::play(plan(6), async |scene @ Scene(world)| {
        let mut fares = Fares::default();
        scene.pay_some(0, &mut fares).await;
        scene.until_pruned().await;
        for node in 1..4 {
            world.machines[node].process().unwrap().disk.lock().remove("shares", None).unwrap();
            world.sleep(POLLS).await;
            scene.until_whole(node).await;
            assert!(
                !scene.first_shares(node).is_empty(),
                "node {node} calls a disk spare too soon"
            );
        }
        scene.answers_for_all(0, &fares).await;
    });
}

#[test]
fn no_disk_is_spare_while_a_holder_is_about_to_leave() {
    Scene::play(Plan { joiners: 1, ..plan(7) }, async |scene @ Scene(world)| {
        scene.change(0, Vec::new()).await;
        scene.until_pruned().await;
        scene.until_whole(0).await;
        let joins = world.seed.joining(&world.spec, 4, String::new());
        let signed = world.approve(vec![Edit::Leave(scene.identities([1])[0]), joins], 60);
        world.machines[0].offer(world, signed).await;
        let spec = scene.gateway(0).node.spec.clone();
        assert!(scene.within(PATIENCE, || spec.newest_epoch().committee() == 1).await);
        world.learn_epochs(&spec);

        assert!(!scene.within(POLLS, || scene.status(0).spare > Some(0)).await);
        assert_eq!((scene.status(0).spare, spec.sitting().committee()), (Some(0), 0));
        scene.until_whole(0).await;
        assert!(!scene.first_shares(4).is_empty());
    });
}
