//! Liars that send well-formed messages which are costly, or certificates out of order.

use std::time::Duration;

use tollway_protocol::{Height, Rules, limits::CHANGE_EDITS_MAX};

use super::{calm_network, handovers::with_joiners, scene::Scene};
use crate::{
    lies::{Lie, Rival, Script},
    simulate::{Plan, simulate, wires::Traffic},
};

const LIMIT: Duration = Duration::from_secs(40);

impl Scene {
    fn restart(&self, node: usize) {
        let machine = &self.0.machines[node];
        machine.start(&self.0, machine.stop(&self.0, false));
    }

    async fn give_script(&self, liar: usize, script: Script) {
        *self.0.machines[liar].script.lock() = script;
        self.restart(liar);
        assert!(self.votes_within(LIMIT, liar).await);
        self.0.sleep(4 * self.0.interval()).await;
    }

    fn sent_bytes(&self, node: usize) -> u64 {
        let metrics = self.gateway(node).node.host.metrics_text();
        let count = metrics.lines().find_map(|it| it.strip_prefix("tollway_sent_bytes_total "));
        count.expect("it is counted").parse().unwrap()
    }
}

#[test]
fn a_liar_cannot_have_its_own_cut_sent_back_to_it() {
    const RATE: u32 = 200;
    for cut_edits in [None, Some(CHANGE_EDITS_MAX)] {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            let [_, honest, _, liar] = scene.by_turn();
            let sent_in_a_second = async || {
                let before = scene.sent_bytes(honest);
                world.sleep(Duration::from_secs(1)).await;
                scene.sent_bytes(honest) - before
            };
            let usual = sent_in_a_second().await;
            let script = Script { cut_requests: Some(RATE), cut_edits, ..Script::default() };
            scene.give_script(liar, script).await;
            let sent = sent_in_a_second().await;
            assert!(sent < usual + u64::from(RATE) * 100, "{sent} bytes, and {usual} before");
            assert!(scene.pays_within(LIMIT, honest).await);
        });
    }
}

#[test]
fn a_validator_that_its_leader_answers_with_huge_cuts_keeps_up() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [first, liar, _, victim] = scene.by_turn();
        let script = Script { heavy_answers: Some(victim as u16), ..Script::default() };
        scene.give_script(liar, script).await;
        scene.restart(first);
        let is_disconnected = || {
            let record = world.record.lock();
            record.disconnections.iter().any(|it| [it.0.index(), it.1.index()] == [victim, liar])
        };
        assert!(scene.within(LIMIT, is_disconnected).await);
        assert!(scene.pays_within(LIMIT, victim).await);
    });
}

#[test]
fn extreme_numbers_in_well_formed_messages_stop_no_node() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        let [honest @ .., liar] = scene.by_turn();
        scene.give_script(liar, Script { extremes: Some(4), ..Script::default() }).await;
        for node in honest {
            assert!(scene.pays_within(LIMIT, node).await);
        }
    });
}

/// Validators A and B vote to finalize the repeat, and are then shown the rival's notarization. The others go on.
#[test]
fn validators_that_finalized_a_repeat_of_their_last_block_prove_nothing_fresh_whatever_they_see_later()
 {
    const JOINER: usize = 4;
    Scene::play(with_joiners(1), async |scene @ Scene(world)| {
        let [a, liar, b, c] = scene.by_turn();
        scene.give_script(liar, Script { rival: Some(Rival::Shown), ..Script::default() }).await;
        scene.change(a, Vec::new()).await;
        world.machines[a].offer(world, world.approve(world.replacement(a as u16), 8)).await;
        let spec = scene.gateway(a).node.spec.clone();
        let is_near = || spec.successors_of(Height(scene.height(a) + 2)).is_some();
        assert!(scene.within(LIMIT, is_near).await);
        world.learn_epochs(&spec);
        let last = scene.height(a) + 2;
        scene.lose(0, [a, b], [c, JOINER], Traffic::All);
        scene.lose(0, [c, JOINER], [a, b], Traffic::All);
        assert!(scene.within(LIMIT, || scene.height(c) > last + 8).await);

        let mut bounds = Vec::new();
        for is_restarted in [false, true] {
            for node in [a, b] {
                if is_restarted {
                    scene.restart(node);
                    world.sleep(Duration::from_secs(6)).await;
                }
                assert_eq!(scene.height(node), last - 1, "it has heard of the handover");
                bounds.push(scene.gateway(node).node.certified_bound().await);
            }
        }
        assert_eq!(bounds, [None; 4], "the chain is at {}", scene.height(c));
    });
}

#[test]
fn every_promise_is_kept_through_handovers_beside_repeats_and_late_notarizations() {
    let with_liars = (0..).map(Plan::with_handovers).filter(|plan| !plan.liars.is_empty());
    let lies = vec![Lie::RepeatParent, Lie::LateNotarization];
    let plans = with_liars.map(|plan| Plan { lies: lies.clone(), lies_from: None, ..plan });
    let tally = simulate(plans.take(8), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    for event in ["lie: repeat-parent", "lie: late-notarization", "handed_over"] {
        assert!(tally.seeds_with(event) > 0, "{event}: {tally}");
    }
}
