//! A node says no only after a complete search, whatever its role and however lately it has started.

use std::time::Duration;

use tollway_protocol::{Code, Height, SignedTransfer, Transfer};

use super::{
    scene::{Said, Scene},
    shares::plan,
};
use crate::simulate::{Plan, disk::Image};

const PATIENCE: Duration = Duration::from_secs(90);
const FOLLOWER: usize = 4;
const DUPLICATE: Said = Said::Refused(Code::Duplicate);

impl Scene {
    /// A payment, a copy by a second signer that expires over a lifetime after the payment's block, and a
    /// transfer that is never sent. Returns once all have expired, with the truth about each.
    async fn three_fates(&self) -> [(SignedTransfer, Said); 3] {
        let (world, lifetime) = (&self.0, self.0.spec.longest_lifetime());
        assert!(self.pays_within(PATIENCE, 0).await);
        let paid = self.fare();
        assert_eq!(self.submit(0, paid).await, Said::Certified);
        let expires_at = paid.transfer.expires_at.plus(lifetime);
        let (copy, unsent) = (world.sign(Transfer { expires_at, ..paid.transfer }), self.fare());
        assert!(self.within(PATIENCE, || world.now() > expires_at.plus(lifetime / 3)).await);
        [(paid, Said::Certified), (copy, DUPLICATE), (unsent, Said::Expired)]
    }

    /// Asks about the transfers and the first block until the node answers for all. On the way it may say
    /// only the truth, or that it is not ready.
    async fn tells_the_truth(&self, node: usize, fates: &[(SignedTransfer, Said)]) {
        let deadline = self.0.elapsed() + PATIENCE;
        assert!(self.within(PATIENCE, || self.0.machines[node].gateway().is_some()).await);
        while !self.is_sure_of(node, fates).await {
            assert!(self.0.elapsed() < deadline, "node {node} is never ready");
            self.0.sleep(Duration::from_millis(50)).await;
        }
    }

    async fn is_sure_of(&self, node: usize, fates: &[(SignedTransfer, Said)]) -> bool {
        let block = self.gateway(node).block_contents(Height(1)).await;
        let refusal = block.err().map(|rejection| rejection.code);
        assert!(matches!(refusal, None | Some(Code::NotReady)), "node {node}: {refusal:?}");
        let mut is_sure = refusal.is_none();
        for &(signed, truth) in fates {
            match self.look_up(node, signed).await {
                Said::Refused(Code::NotReady) => is_sure = false,
                said => assert_eq!(said, truth, "node {node}"),
            }
        }
        is_sure
    }
}

#[test]
fn a_follower_that_prunes_names_a_holder_from_before_the_transfers_own_blocks() {
    Scene::play(Plan { has_follower: true, ..plan(0) }, async |scene| {
        scene.tells_the_truth(FOLLOWER, &scene.three_fates().await).await;
    });
}

#[test]
fn a_joiner_that_prunes_tells_the_truth_from_its_handover_on_and_after_a_wipe() {
    Scene::play(Plan { joiners: 1, ..plan(1) }, async |scene @ Scene(world)| {
        let fates = scene.three_fates().await;
        scene.change_validators(&[], 1).await;
        scene.tells_the_truth(FOLLOWER, &fates).await;
        world.machines[FOLLOWER].stop(world, true);
        world.machines[FOLLOWER].start(world, Image::default());
        scene.tells_the_truth(FOLLOWER, &fates).await;
    });
}

#[test]
fn sealed_history_is_not_called_pruned_after_a_restart_or_a_wipe_or_in_a_cut() {
    for (seed, node) in [(2, FOLLOWER), (3, 1)] {
        Scene::play(Plan { has_follower: true, ..plan(seed) }, async |scene @ Scene(world)| {
            let (fates, machine) = (scene.three_fates().await, &world.machines[node]);
            scene.until_pruned().await;
            scene.tells_the_truth(node, &fates).await;

            scene.deafen(node);
            let healed_at = world.elapsed() + Duration::from_secs(10);
            while world.elapsed() < healed_at {
                scene.is_sure_of(node, &fates).await;
                world.sleep(world.interval()).await;
            }
            world.wires.clear(node);
            scene.tells_the_truth(node, &fates).await;

            machine.start(world, machine.stop(world, false));
            scene.tells_the_truth(node, &fates).await;
            machine.stop(world, true);
            machine.start(world, Image::default());
            scene.tells_the_truth(node, &fates).await;
        });
    }
}
