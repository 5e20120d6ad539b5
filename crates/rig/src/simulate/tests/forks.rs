//! Second chains, choices and returns, across changes of validators.

use std::{num::NonZeroU8, ops::Range, time::Duration};

use tollway_host::Watch;
use tollway_node::Choice;
use tollway_p2p::Channel;
use tollway_protocol::{Change, Edit, Limits};

use super::{
    handovers::with_joiners,
    scene::{Said, Scene},
    shares,
};
use crate::simulate::{Plan, disk::Image, wires::Traffic};

const LIMIT: Duration = Duration::from_secs(40);

/// Each chain has its own epochs, so these go by a node's spec and not by the world's.
#[derive(Clone, Copy, Debug)]
enum Handover {
    Limits,
    Add { joiner: u16 },
    Replace { leaver: u16, joiner: u16 },
}

/// What has become of a validator's `progress/`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Notes {
    Kept,
    Old,
    Lost,
}

impl Scene {
    /// Waits until node 0 has recorded it. Returns the height of the old committee's last block.
    async fn record(&self, handover: Handover, notice_blocks: u32) -> u64 {
        let (Self(world), spec) = (self, self.gateway(0).node.spec.clone());
        let ended = spec.newest_epoch();
        let edits = match handover {
            Handover::Limits => vec![Edit::Limits(Limits::from(ended.rules()))],
            Handover::Add { joiner } => vec![world.seed.joining(&spec, joiner, String::new())],
            Handover::Replace { leaver, joiner } => vec![
                Edit::Leave(spec.genesis().validators[usize::from(leaver)].identity),
                world.seed.joining(&spec, joiner, String::new()),
            ],
        };
        let change = Change::ending(ended, notice_blocks, world.now().plus(LIMIT), edits);
        let change = crate::simulate::operators::with_valid_notice(change, ended);
        world.machines[0].offer(world, world.seed.approve(&spec, ended, change)).await;
        assert!(self.within(LIMIT, || spec.newest_epoch().number() > ended.number()).await);
        spec.newest_epoch().first_height().0 - 1
    }

    async fn hand_over(&self, handover: Handover) {
        let last = self.record(handover, 1).await;
        assert!(self.within(LIMIT, || self.height(0) > last + 3).await);
    }

    async fn grow(&self, blocks: u64) {
        assert!(self.pays_within(LIMIT, 0).await);
        let goal = self.height(0) + blocks;
        assert!(self.within(2 * LIMIT, || self.height(0) >= goal).await);
    }

    fn stop_nodes(&self, nodes: Range<usize>) -> Vec<Image> {
        self.0.machines[nodes].iter().map(|machine| machine.stop(&self.0, false)).collect()
    }

    fn start_nodes(&self, nodes: Range<usize>, disks: &[Image]) {
        nodes.for_each(|node| self.0.machines[node].start(&self.0, disks[node].clone()));
    }

    /// Appoints the operators, and copies every disk.
    async fn copy_disks(&self) -> Vec<Image> {
        self.change(0, Vec::new()).await;
        let disks = self.stop_nodes(0..self.0.machines.len());
        self.start_nodes(0..disks.len(), &disks);
        disks
    }

    fn has_halted(&self, node: usize) -> bool {
        self.0.machines[node].gateway().is_some_and(|it| it.status().conflicting_chain)
    }

    /// Gives every machine the choice of this node's last block, for its next start.
    async fn choose_last_block(&self, node: usize) {
        let store = self.gateway(node).node.store.clone();
        let (last, _) = store.header(*store.history().unwrap().end()).await.unwrap();
        let (number, height, hash) = (NonZeroU8::MIN, last.height, last.hash());
        for machine in &self.0.machines {
            *machine.choice.lock() =
                Some(Choice { number, height, hash, slice: None, handover_view: None });
        }
    }

    /// Stops the chain, and chooses its last block. Returns the validators' disks.
    async fn stop_and_choose(&self) -> Vec<Image> {
        let later = self.stop_nodes(2..4);
        self.0.sleep(4 * self.0.interval()).await;
        self.choose_last_block(0).await;
        [self.stop_nodes(0..2), later].concat()
    }

    async fn prune_all_so_far(&self) {
        self.grow(10).await;
        let (top, store) = (self.height(0), self.gateway(0).node.store.clone());
        assert!(self.within(4 * LIMIT, || store.history().unwrap().start().0 > top).await);
    }

    /// Stops validator 3 of five nodes until the others have pruned what follows its blocks. Returns the old disks.
    async fn leave_3_behind(&self) -> Vec<Image> {
        let disks = self.copy_disks().await;
        self.stop_nodes(3..4);
        self.grow(10).await;
        // Only whole files stay pruned through a restart, and a restart ends a file.
        self.start_nodes(0..3, &self.stop_nodes(0..3));
        self.0.machines[4].start(&self.0, self.0.machines[4].stop(&self.0, false));
        self.prune_all_so_far().await;
        disks
    }

    fn hand_out_checkpoint(&self) {
        self.0.learn_epochs(&self.gateway(0).node.spec);
        let checkpoint = self.checkpoint();
        self.0.machines.iter().for_each(|it| *it.checkpoint.lock() = Some(checkpoint.clone()));
    }
}

/// Validator 3 keeps the first chain, and the others make a second. Each has so many blocks, and then its handover.
fn chains_halt_and_the_second_is_chosen(chains: [(u64, Option<Handover>); 2]) {
    Scene::play(with_joiners(2), async |scene @ Scene(world)| {
        let (copies, mut ends) = (scene.copy_disks().await, Vec::new());
        for (blocks, handover) in chains {
            scene.grow(blocks).await;
            if let Some(handover) = handover {
                scene.hand_over(handover).await;
            }
            if ends.is_empty() {
                ends = scene.stop_nodes(0..6);
                scene.start_nodes(0..3, &copies);
                scene.start_nodes(5..6, &copies);
            }
        }
        let epochs = |node| scene.gateway(node).node.spec.epochs().count();
        let own_epochs = epochs(0);
        scene.start_nodes(3..4, &ends);
        let halted = || [0, 1, 2, 3].map(|node| scene.has_halted(node));
        assert!(scene.within(LIMIT, || halted() == [true; 4]).await, "{chains:?}: {:?}", halted());
        world.sleep(Duration::from_secs(3)).await;
        assert_eq!([0, 1, 2].map(epochs), [own_epochs; 3], "{chains:?}");
        assert_eq!(epochs(3), 2 + chains[0].1.iter().count(), "{chains:?}");

        let highest = [0, 1, 2, 5].into_iter().max_by_key(|&node| scene.height(node)).unwrap();
        scene.choose_last_block(highest).await;
        scene.wipe(3);
        for machine in [0, 1, 2, 5].map(|node| &world.machines[node]) {
            machine.start(world, machine.stop(world, false).without("conflict"));
        }
        assert!(scene.pays_within(LIMIT, 0).await, "{chains:?}");
        assert!(scene.votes_within(LIMIT, 3).await, "{chains:?}");
    });
}

#[test]
fn a_second_chain_that_has_had_a_handover_halts_and_can_be_chosen() {
    for handover in [Handover::Limits, Handover::Replace { leaver: 1, joiner: 5 }] {
        for (first, second) in [(2, 20), (20, 2)] {
            chains_halt_and_the_second_is_chosen([(first, None), (second, Some(handover))]);
        }
    }
}

#[test]
fn no_node_saves_the_handover_of_another_chain() {
    for (first, second) in [(2, 20), (20, 2)] {
        chains_halt_and_the_second_is_chosen([(first, Some(Handover::Limits)), (second, None)]);
    }
}

#[test]
fn two_chains_halt_though_each_has_had_its_own_handover() {
    let replace = |joiner| Handover::Replace { leaver: 1, joiner };
    let (limits, add) = (Handover::Limits, Handover::Add { joiner: 5 });
    for [one, other] in [[limits; 2], [replace(4), replace(5)], [limits, add]] {
        for (first, second) in [(2, 20), (20, 2), (4, 4)] {
            chains_halt_and_the_second_is_chosen([(first, Some(one)), (second, Some(other))]);
        }
    }
}

/// Old disks stand for stolen keys. Validator 3 still sits, and stands for a liar.
#[test]
fn a_chain_that_retired_keys_have_signed_with_f_liars_halts_no_sitting_validator() {
    Scene::play(with_joiners(2), async |scene @ Scene(world)| {
        let copies = scene.copy_disks().await;
        scene.grow(2).await;
        for (leaver, joiner) in [(1, 4), (2, 5)] {
            scene.hand_over(Handover::Replace { leaver, joiner }).await;
        }
        let disks = scene.stop_nodes(0..6);
        scene.start_nodes(1..4, &copies);
        assert!(scene.pays_within(LIMIT, 1).await);
        scene.start_nodes(0..1, &disks);
        scene.start_nodes(4..6, &disks);
        world.sleep(Duration::from_secs(15)).await;
        for node in [0, 4, 5] {
            assert!(scene.pays_within(LIMIT, node).await);
            let metrics = scene.gateway(node).node.host.metrics_text();
            assert!(!metrics.contains("abandoned_chain_proofs_total 0"), "it was shown no proof");
        }
    });
}

#[test]
fn a_choice_undoes_a_handover_whatever_has_become_of_its_checkpoint() {
    for (keeps_checkpoint, has_saved_it) in [(false, false), (true, false), (false, true)] {
        Scene::play(with_joiners(1), async |scene @ Scene(world)| {
            let copies = scene.copy_disks().await;
            scene.grow(10).await;
            let last = scene.record(Handover::Replace { leaver: 1, joiner: 4 }, 4).await;
            let epochs = world.machines[0].process().unwrap().disk.lock().image().only("epochs");
            scene.grow(8).await;
            scene.hand_out_checkpoint();
            scene.stop_nodes(0..5);
            scene.start_nodes(0..4, &copies);
            world.sleep(Duration::from_secs(5)).await;

            scene.choose_last_block((0..4).max_by_key(|&node| scene.height(node)).unwrap()).await;
            for machine in &world.machines[..4] {
                machine.checkpoint.lock().take_if(|_| !keeps_checkpoint);
                let disk = machine.stop(world, false);
                // As 0.2.0 did at any start.
                machine.start(world, if has_saved_it { disk.with(epochs.clone()) } else { disk });
            }
            assert!(scene.within(LIMIT, || scene.height(0) > last + 5).await);
            scene.hand_over(Handover::Limits).await;
            let disks = scene.stop_nodes(0..4);
            assert_eq!(disks[0].names("epochs-set-aside").next().is_some(), has_saved_it);
            scene.start_nodes(0..4, &disks);
            assert!(scene.pays_within(LIMIT, 0).await);
        });
    }
}

#[test]
fn a_block_in_the_notice_of_a_handover_can_be_chosen_beside_a_later_checkpoint() {
    Scene::play(with_joiners(0), async |scene| {
        scene.change(0, Vec::new()).await;
        let last = scene.record(Handover::Limits, 10).await;
        let copies = scene.stop_and_choose().await;
        let choices = Vec::from_iter(scene.0.machines.iter().map(|it| it.choice.lock().take()));
        scene.start_nodes(0..4, &copies);
        scene.grow(14).await;
        scene.hand_out_checkpoint();
        scene.stop_nodes(0..4);
        scene.0.machines.iter().zip(choices).for_each(|(it, choice)| *it.choice.lock() = choice);
        scene.start_nodes(0..4, &copies);
        assert!(scene.within(LIMIT, || scene.height(0) > last + 5).await);
    });
}

#[test]
fn validators_on_disks_from_before_a_handover_go_on_after_a_choice() {
    Scene::play(with_joiners(0), async |scene @ Scene(world)| {
        world.machines.iter().for_each(|it| *it.last_vote.lock() = Some(Watch::default()));
        let copies = scene.copy_disks().await;
        scene.grow(2).await;
        scene.hand_over(Handover::Limits).await;
        scene.stop_nodes(0..3);
        scene.start_nodes(0..3, &copies);
        assert!(!scene.pays_within(Duration::from_secs(10), 0).await);
        scene.start_nodes(0..4, &scene.stop_and_choose().await);
        assert!(scene.pays_within(LIMIT, 0).await);
    });
}

#[test]
fn a_validator_that_last_voted_before_a_handover_and_has_no_journal_goes_on_after_a_choice() {
    Scene::play(with_joiners(0), async |scene @ Scene(world)| {
        world.machines.iter().for_each(|it| *it.last_vote.lock() = Some(Watch::default()));
        scene.copy_disks().await;
        scene.grow(4).await;
        let absent = scene.stop_nodes(3..4).remove(0);
        scene.hand_over(Handover::Limits).await;
        scene.grow(4).await;
        let mut disks = scene.stop_nodes(0..3);
        disks.push(absent);
        let disks =
            Vec::from_iter(disks.into_iter().map(|it| it.without("votes").without("votes-1")));
        scene.start_nodes(0..4, &disks);
        assert!(!scene.pays_within(Duration::from_secs(10), 0).await);
        assert_eq!(scene.height(3), scene.height(0));

        scene.start_nodes(1..4, &scene.stop_and_choose().await);
        assert!(scene.pays_within(LIMIT, 1).await);
    });
}

/// Validator 0 signs the choice but has no note, so the chain needs validator 3, which is slow to execute.
#[test]
fn a_validator_without_a_journal_goes_on_though_a_choice_was_passed_without_it() {
    Scene::play(with_joiners(0), async |scene @ Scene(world)| {
        world.machines[1..].iter().for_each(|it| *it.last_vote.lock() = Some(Watch::default()));
        scene.copy_disks().await;
        scene.grow(4).await;
        let disks =
            Vec::from_iter(scene.stop_nodes(0..4).into_iter().map(|it| it.without("votes")));
        scene.start_nodes(0..4, &disks);
        assert!(!scene.pays_within(Duration::from_secs(10), 0).await);
        let (chosen, disks) = (scene.height(0), scene.stop_and_choose().await);
        scene.start_nodes(0..3, &disks);
        assert!(scene.within(LIMIT, || scene.height(1) > chosen).await);
        scene.start_nodes(3..4, &disks);
        assert!(scene.pays_within(LIMIT, 1).await);
    });
}

#[test]
fn wiped_validators_that_wait_to_begin_do_not_go_on_from_a_handover_that_another_remembers() {
    for blocks_after in 0..3 {
        Scene::play(with_joiners(0), async |scene @ Scene(world)| {
            scene.change(0, Vec::new()).await;
            let last = scene.record(Handover::Limits, 3).await;
            while scene.height(3) < last + blocks_after {
                world.sleep(Duration::from_millis(1)).await;
            }
            let remembered = scene.stop_nodes(3..4).remove(0);
            scene.grow(2).await;

            scene.stop_nodes(0..3);
            for machine in &world.machines[0..3] {
                *machine.may_begin.lock() = false;
                machine.start(world, Image::default());
            }
            world.sleep(Duration::from_secs(10)).await;
            world.machines[3].start(world, remembered);
            assert!(!scene.pays_within(LIMIT, 3).await, "{blocks_after} after the last block");
        });
    }
}

#[test]
fn a_validator_on_a_disk_from_before_a_choice_and_a_handover_starts_beside_its_later_shares() {
    Scene::play(shares::plan(0), async |scene @ Scene(world)| {
        scene.change(0, Vec::new()).await;
        scene.grow(4).await;
        let disks = scene.stop_and_choose().await;
        scene.start_nodes(0..4, &disks);
        scene.grow(2).await;
        scene.hand_over(Handover::Limits).await;
        scene.prune_all_so_far().await;
        let shares = scene.stop_nodes(3..4).remove(0).only("shares");
        world.machines[3].start(world, disks[3].clone().without("shares").with(shares));
        assert!(scene.votes_within(LIMIT, 3).await);
    });
}

/// A backup has no journal.
fn validators_without_journals_make_a_choice(notes: Notes) {
    let keeps_notes = notes == Notes::Kept;
    Scene::play(with_joiners(0), async |scene @ Scene(world)| {
        for machine in &world.machines {
            *machine.last_vote.lock() = keeps_notes.then(Watch::default);
        }
        let lose_journals = || {
            for machine in &world.machines[2..4] {
                machine.start(world, machine.stop(world, false).without("votes"));
            }
        };
        scene.copy_disks().await;
        scene.grow(4).await;
        lose_journals();
        assert!(!scene.pays_within(Duration::from_secs(10), 0).await);
        let disks = scene.stop_and_choose().await;
        scene.start_nodes(0..4, &disks);
        assert!(scene.pays_within(LIMIT, 0).await, "the chain goes on after the choice");
        scene.grow(4).await;

        lose_journals();
        assert!(!scene.pays_within(Duration::from_secs(10), 0).await);
        scene.stop_nodes(2..4);
        scene.start_nodes(2..4, &disks);
        assert!(!scene.pays_within(Duration::from_secs(10), 0).await);
    });
}

#[test]
fn validators_without_journals_go_on_after_a_choice_and_wait_again_after_another_loss() {
    validators_without_journals_make_a_choice(Notes::Kept);
}

/// `journal/bugs/bug-choice-needs-journals.md` says why they wait.
#[test]
#[should_panic(expected = "the chain goes on after the choice")]
fn known_bug_validators_with_neither_journals_nor_notes_go_on_after_a_choice() {
    validators_without_journals_make_a_choice(Notes::Lost);
}

/// Three validators go back to old disks. The survivor's last messages from them were on these channels only.
fn restored_validators_reach_the_survivors_last_block(heard: &[Channel]) {
    Scene::play(with_joiners(0), async |scene @ Scene(world)| {
        world.machines.iter().for_each(|it| *it.last_vote.lock() = Some(Watch::default()));
        let old_disks = scene.copy_disks().await;
        scene.grow(10).await;
        for channel in Channel::ALL.into_iter().filter(|channel| !heard.contains(channel)) {
            scene.lose(0, [0, 1, 2], [3], Traffic::On(channel));
        }
        scene.grow(4).await;
        let last_left = scene.height(3);
        assert!(last_left < scene.height(0));

        scene.stop_nodes(0..3);
        world.wires.clear(0);
        scene.start_nodes(0..3, &old_disks);
        let heights = || [0, 1, 2].map(|node| scene.height(node));
        let have_come = scene.within(LIMIT, || heights() == [last_left; 3]).await;
        assert!(have_come, "they stop short of block {last_left}: {:?}", heights());
    });
}

#[test]
fn restored_validators_fetch_the_blocks_that_a_survivor_has() {
    restored_validators_reach_the_survivors_last_block(&[]);
}

/// `journal/bugs/bug-finalization-of-a-lost-block.md`
#[test]
#[should_panic(expected = "they stop short")]
fn known_bug_restored_validators_fetch_the_blocks_of_a_survivor_that_knows_of_a_lost_one() {
    restored_validators_reach_the_survivors_last_block(&[Channel::Certificates]);
}

/// It ends with the same disks as the choice that never ends, two with journals and two without. Here they must wait.
#[test]
fn restored_validators_that_went_on_from_a_choice_wait_beside_one_on_an_old_disk() {
    Scene::play(with_joiners(0), async |scene @ Scene(world)| {
        scene.grow(4).await;
        let disks = scene.stop_and_choose().await;
        scene.start_nodes(0..3, &disks);
        assert!(scene.pays_within(LIMIT, 0).await);

        scene.stop_nodes(0..3);
        for (machine, disk) in world.machines.iter().zip(&disks).take(2) {
            machine.start(world, disk.clone().without("votes"));
        }
        scene.start_nodes(2..4, &disks);
        assert!(!scene.pays_within(LIMIT, 3).await);
    });
}

#[test]
fn validators_that_went_on_from_a_choice_and_lost_their_disks_do_not_go_on_from_it_again() {
    for (notes, has_backup) in [(Notes::Lost, false), (Notes::Old, false), (Notes::Lost, true)] {
        Scene::play(with_joiners(0), async |scene @ Scene(world)| {
            world.machines.iter().for_each(|it| *it.last_vote.lock() = Some(Watch::default()));
            scene.grow(4).await;
            let disks = scene.stop_and_choose().await;
            let note = |node: usize| world.machines[node].last_vote.lock().clone().unwrap();
            let old_notes = [0, 1].map(|node| note(node).get());
            scene.start_nodes(0..3, &disks);
            scene.grow(4).await;

            scene.stop_nodes(0..3);
            for (node, old_note) in old_notes.into_iter().enumerate() {
                note(node).set(old_note.filter(|_| notes == Notes::Old));
                let backup = has_backup.then(|| disks[node].clone().without("votes"));
                world.machines[node].start(world, backup.unwrap_or_default());
            }
            scene.start_nodes(3..4, &disks);
            assert!(!scene.pays_within(LIMIT, 3).await, "{notes:?}, {has_backup}");
            assert!(scene.height(0) > 4, "it has fetched the chosen chain");
            scene.start_nodes(0..2, &scene.stop_nodes(0..2));
            assert!(!scene.pays_within(LIMIT, 3).await, "restarted: {notes:?}, {has_backup}");
        });
    }
}

#[test]
fn a_node_with_the_other_chains_checkpoint_halts_that_chain_and_executes_its_own_after_a_restart() {
    Scene::play(with_joiners(0), async |scene| {
        let copies = scene.copy_disks().await;
        scene.grow(20).await;
        let (top, ends) = (scene.height(3), scene.stop_nodes(0..4));
        scene.start_nodes(0..3, &copies);
        scene.grow(2).await;
        let last = scene.record(Handover::Limits, 30).await;
        assert!(top < last && scene.within(LIMIT, || scene.height(0) > last + 3).await);
        scene.hand_out_checkpoint();
        scene.start_nodes(3..4, &ends);
        assert!(scene.within(LIMIT, || (0..4).all(|node| scene.has_halted(node))).await);
        scene.0.sleep(Duration::from_secs(15)).await;
        assert!(scene.has_halted(3), "it still runs");

        scene.0.machines[3].start(&scene.0, scene.stop_nodes(3..4).remove(0));
        let executed = || scene.0.machines[3].gateway().map(|it| it.status().executed_height.0);
        assert!(scene.within(LIMIT, || executed() >= Some(top)).await);
    });
}

#[test]
fn a_validator_whose_next_blocks_are_pruned_returns_to_a_chain_that_waits_at_a_handover() {
    Scene::play(Plan { joiners: 1, ..shares::plan(0) }, async |scene| {
        let disks = scene.leave_3_behind().await;
        let last = scene.record(Handover::Replace { leaver: 2, joiner: 4 }, 4).await;
        scene.stop_nodes(4..5);
        assert!(scene.within(LIMIT, || scene.height(0) == last).await);
        scene.start_nodes(3..4, &disks);
        assert!(scene.pays_within(LIMIT, 0).await);
    });
}

#[test]
fn a_validator_whose_next_blocks_are_pruned_returns_to_a_chain_that_waits_at_a_choice() {
    Scene::play(Plan { joiners: 1, ..shares::plan(0) }, async |scene @ Scene(world)| {
        let disks = scene.leave_3_behind().await;
        scene.stop_nodes(2..3);
        world.sleep(4 * world.interval()).await;
        scene.choose_last_block(0).await;
        scene.start_nodes(0..2, &scene.stop_nodes(0..2));
        scene.start_nodes(3..4, &disks);
        assert!(scene.pays_within(LIMIT, 0).await);
    });
}

#[test]
fn an_empty_node_follows_handovers_before_and_after_a_choice_whose_block_is_pruned() {
    Scene::play(shares::plan(0), async |scene| {
        scene.change(0, Vec::new()).await;
        scene.hand_over(Handover::Limits).await;
        scene.start_nodes(0..4, &scene.stop_and_choose().await);
        scene.grow(2).await;
        scene.hand_over(Handover::Limits).await;
        scene.start_nodes(0..4, &scene.stop_nodes(0..4));
        scene.prune_all_so_far().await;
        scene.wipe(3);
        assert!(scene.votes_within(LIMIT, 3).await);
    });
}

#[test]
fn a_node_that_halts_with_the_other_chains_checkpoint_serves_its_own_blocks_without_a_restart() {
    // Its own chain ends before the other's change, within the notice, or after the handover.
    for (own_blocks, other_blocks, notice_blocks) in [(2, 20, 2), (20, 2, 30), (40, 2, 2)] {
        Scene::play(with_joiners(0), async |scene| {
            let copies = scene.copy_disks().await;
            scene.grow(own_blocks).await;
            let fare = scene.fare();
            assert_eq!(scene.submit(3, fare).await, Said::Certified);
            let (top, ends) = (scene.height(3), scene.stop_nodes(0..4));
            scene.start_nodes(0..3, &copies);
            scene.grow(other_blocks).await;
            let last = scene.record(Handover::Limits, notice_blocks).await;
            assert!(scene.within(LIMIT, || scene.height(0) > last + 3).await);
            scene.hand_out_checkpoint();
            scene.start_nodes(3..4, &ends);
            assert!(scene.within(LIMIT, || (0..4).all(|node| scene.has_halted(node))).await);

            let has_executed = || scene.status(3).executed_height.0 >= top;
            assert!(scene.within(LIMIT, has_executed).await, "after {own_blocks} blocks");
            assert_eq!(scene.look_up(3, fare).await, Said::Certified, "after {own_blocks} blocks");
        });
    }
}

/// `journal/bugs/bug-second-chain-after-new-keys.md` says why it cannot.
#[test]
#[should_panic(expected = "the second chain halts")]
fn known_bug_a_second_chain_that_has_replaced_most_keys_halts() {
    Scene::play(with_joiners(3), async |scene| {
        let copies = scene.copy_disks().await;
        scene.grow(2).await;
        let ends = scene.stop_nodes(0..7);
        scene.start_nodes(0..3, &copies);
        scene.start_nodes(4..7, &copies);
        scene.grow(2).await;
        for (leaver, joiner) in [(1, 4), (2, 5), (0, 6)] {
            scene.hand_over(Handover::Replace { leaver, joiner }).await;
        }
        scene.start_nodes(3..4, &ends);
        assert!(scene.within(LIMIT, || scene.has_halted(3)).await, "the chains meet");
        assert!(scene.within(LIMIT, || scene.has_halted(4)).await, "the second chain halts");
    });
}

#[test]
fn a_pruned_node_that_halts_with_the_other_chains_checkpoint_takes_its_snapshot_back() {
    Scene::play(shares::plan(0), async |scene| {
        let copies = scene.copy_disks().await;
        scene.grow(30).await;
        // Only whole files stay pruned through a restart, and a restart ends a file.
        scene.start_nodes(0..4, &scene.stop_nodes(0..4));
        scene.prune_all_so_far().await;
        let (top, ends) = (scene.height(3), scene.stop_nodes(0..4));
        scene.start_nodes(0..3, &copies);
        scene.grow(2).await;
        scene.hand_over(Handover::Limits).await;
        scene.hand_out_checkpoint();
        scene.start_nodes(3..4, &ends);
        assert!(scene.within(LIMIT, || (0..4).all(|node| scene.has_halted(node))).await);
        assert!(scene.gateway(3).node.store.history().unwrap().start().0 > 30);
        assert!(scene.within(LIMIT, || scene.status(3).executed_height.0 >= top).await);
    });
}
