//! What confirms a submission: its own certificates if they can, and else a quorum's answers.

use std::time::Duration;

use tollway_core::sync::limits::READ_GAP_A_VALIDATOR;
use tollway_p2p::Channel;
use tollway_protocol::{AccountId, Code, Payee, Rules, SecretKey, SignedTransfer};

use super::{
    Plan, calm_network,
    scene::{CALLER, Said, Scene},
};
use crate::simulate::wires::Traffic;

const PATIENCE: Duration = Duration::from_secs(20);
const FOLLOWER: usize = 4;

impl Scene {
    /// The node's questions get no quorum of answers.
    fn silence_quorum(&self, node: usize, lost: Traffic) {
        let [_, second, third, _] = self.by_turn();
        self.lose(9, [second, third], [node], lost);
    }

    fn overdraft(&self) -> SignedTransfer {
        self.0.sign(self.0.new_transfer(AccountId(5), Payee::Account(AccountId(4)), 1 << 50, 1))
    }

    async fn submit_all(&self, node: usize, transfers: Vec<SignedTransfer>) -> Vec<Said> {
        let rows = transfers.len();
        Said::of_each(self.gateway(node).submit(CALLER, transfers, self.0.wait()).await, rows).await
    }
}

#[test]
fn certificates_wait_for_no_answers_if_they_cover_every_row_or_come_by_the_own_lane() {
    let (declined, unconfirmed) = (Code::InsufficientReserve, Said::Refused(Code::Unconfirmed));
    for (is_follower, has_overdraft, expected) in [
        (false, false, [Said::Certified; 2]),
        (true, false, [Said::Certified; 2]),
        (false, true, [Said::Certified, Said::Refused(declined)]),
        (true, true, [unconfirmed; 2]),
    ] {
        let plan = Plan { has_follower: true, ..calm_network(0, Rules::default()) };
        Scene::play(plan, async |scene| {
            let gateway = if is_follower { FOLLOWER } else { scene.by_turn()[3] };
            scene.0.sleep(Duration::from_secs(5)).await;
            assert!(scene.pays_within(PATIENCE, gateway).await);
            scene.silence_quorum(gateway, Traffic::On(Channel::Responses));
            let second = if has_overdraft { scene.overdraft() } else { scene.fare() };
            let said = scene.submit_all(gateway, vec![scene.fare(), second]).await;
            assert_eq!(said, expected, "follower: {is_follower}, overdraft: {has_overdraft}");
        });
    }
}

/// The node commits the blocks that it has missed while the request waits. One of them holds a row of the
/// request, and is within k of the state that judged the other row.
#[test]
fn an_old_certificate_of_one_row_confirms_no_refusal_by_a_node_whose_clock_had_stopped() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [healthy, .., stale] = scene.by_turn();
        world.sleep(Duration::from_secs(5)).await;
        assert!(scene.pays_within(PATIENCE, stale).await);
        let node = scene.gateway(stale).node;
        assert!(scene.status(stale).lane_open);
        world.machines[stale].ailments.lock().clock_stopped_at = Some(node.host.clock());
        world.sleep(world.interval()).await;
        let (stall, ailments) = (Duration::from_secs(6), &world.machines[stale].ailments);
        let (stalled_at, usual) = (world.elapsed(), ailments.lock().sync_delay);
        ailments.lock().sync_delay = stall;
        let (key, fee) = (SecretKey::from_seed([7; 32]), world.plan.rules.opening_fee.0);
        let opening =
            world.sign(world.new_transfer(AccountId(3), Payee::New(key.public()), 20, fee));
        assert_eq!(scene.submit(healthy, opening).await, Said::Certified);
        let (opened_by, k) = (scene.last_final(healthy).height.0, world.plan.rules.k);
        assert!(opened_by <= scene.status(stale).executed_height.0 + k);
        assert!(scene.within(PATIENCE, || scene.height(healthy) > opened_by + 2 * k).await);
        ailments.lock().sync_delay = usual;
        world.sleep(stalled_at + stall - world.elapsed()).await;

        assert!(scene.height(stale) < opened_by);
        // It still gets its blocks, whichever peer it asks first.
        scene.silence_quorum(stale, Traffic::ProgressAnswers);
        let opened = AccountId(world.plan.accounts());
        let payment = world.new_transfer(opened, Payee::Account(AccountId(3)), 1, 1);
        let said = scene.submit_all(stale, vec![opening, payment.sign(&world.spec, &key)]).await;
        assert!(scene.height(stale) >= opened_by, "it never had the certificate: {said:?}");
        assert_eq!(said, [Said::Refused(Code::Unconfirmed); 2]);
    });
}

/// Rounds that only confirm are further apart than those for reads.
#[test]
fn a_decline_waits_no_longer_than_a_read() {
    let plan = Plan {
        validators: 16,
        latency: Duration::from_millis(1),
        ..calm_network(0, Rules::default())
    };
    Scene::play(plan, async |scene @ Scene(world)| {
        assert!(scene.pays_within(PATIENCE, 0).await);
        let node = scene.gateway(0).node;
        let mut waits = [Duration::ZERO; 2];
        for _ in 0..8 {
            node.certified_bound().await.unwrap();
            let began = world.elapsed();
            node.certified_bound().await.unwrap();
            let read_at = world.elapsed();
            let said = scene.submit(0, scene.overdraft()).await;
            assert_eq!(said, Said::Refused(Code::InsufficientReserve));
            waits = [waits[0] + (read_at - began), waits[1] + (world.elapsed() - read_at)];
        }
        let [reads, declines] = waits;
        assert!(declines < reads * 3 / 2, "reads took {reads:?}, and declines {declines:?}");
    });
}

#[test]
fn a_rare_read_does_not_wait_behind_the_round_before_and_many_reads_do() {
    let plan = Plan {
        validators: 16,
        latency: Duration::from_millis(1),
        ..calm_network(0, Rules::default())
    };
    Scene::play(plan, async |scene @ Scene(world)| {
        let (node, gap) = (scene.gateway(0).node, READ_GAP_A_VALIDATOR * 16);
        let time_reads = async |count| {
            world.sleep(gap * 3).await;
            let began = world.elapsed();
            for _ in 0..count {
                node.certified_bound().await.unwrap();
            }
            world.elapsed() - began
        };
        let mut pairs = Vec::new();
        for _ in 0..9 {
            pairs.push(time_reads(2).await);
        }
        pairs.sort();
        assert!(pairs[4] < gap, "{pairs:?}");
        assert!(time_reads(20).await >= gap * 18);
    });
}
