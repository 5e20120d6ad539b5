//! What a node says in the moments after it has fallen behind, before it can know that it has.

use std::time::Duration;

use futures::future::join_all;
use tollway_gateway::Privacy;
use tollway_protocol::{
    AccountId, Action, Code, Payee, Rules, SecretKey, SignedTransfer, Transfer,
};

use super::{
    calm_network,
    scene::{Said, Scene},
};

const PATIENCE: Duration = Duration::from_secs(20);

/// The client would conclude that its payment has expired, and pay again.
#[test]
fn a_node_that_is_behind_calls_no_miscopy_of_a_new_accounts_payment_expired() {
    for has_follower in [false, true] {
        let plan = super::Plan { has_follower, ..calm_network(0, Rules::default()) };
        Scene::play(plan, async |scene @ Scene(world)| {
            let [healthy, .., last] = scene.by_turn();
            let stale = if has_follower { 4 } else { last };
            scene.deafen(stale);
            let (key, fee) = (SecretKey::from_seed([7; 32]), world.plan.rules.opening_fee.0);
            let opening = world.new_transfer(AccountId(3), Payee::New(key.public()), 20, fee);
            assert!(scene.pays_within(PATIENCE, healthy).await);
            assert_eq!(scene.submit(healthy, world.sign(opening)).await, Said::Certified);
            let opened_by = scene.height(healthy);
            assert!(scene.within(PATIENCE, || scene.height(healthy) > opened_by + 4).await);
            let opened = AccountId(world.plan.accounts());
            let payment = world.new_transfer(opened, Payee::Account(AccountId(3)), 1, 1);
            let paid = payment.sign(&world.spec, &key);
            assert_eq!(scene.submit(healthy, paid).await, Said::Certified);

            let expires_at = payment.expires_at.minus(Duration::from_secs(600));
            let miscopy = SignedTransfer { transfer: Transfer { expires_at, ..payment }, ..paid };
            assert_eq!(scene.look_up(healthy, miscopy).await, Said::Refused(Code::BadSignature));
            assert_eq!(scene.look_up(stale, miscopy).await, Said::Refused(Code::NotReady));
        });
    }
}

impl Scene {
    /// Account 5 signs with `old`, or else its first key. Returns once the new key counts.
    pub(super) async fn replace_key(&self, node: usize, old: Option<&SecretKey>, new: &SecretKey) {
        let action = Action::ReplaceKey { account: AccountId(5), owner: new.public() };
        self.pay_with(node, old, action.into(), 0).await;
        let replaced_by = self.height(node);
        assert!(self.within(PATIENCE, || self.height(node) > replaced_by + 4).await);
    }

    pub(super) async fn pay_with(
        &self,
        node: usize,
        key: Option<&SecretKey>,
        to: Payee,
        amount: u64,
    ) -> SignedTransfer {
        let (world, to) = (&self.0, to.with_key(key.map(SecretKey::public)));
        let transfer = world.new_transfer(AccountId(5), to, amount, 1);
        let signed = key.map_or(world.sign(transfer), |key| transfer.sign(&world.spec, key));
        assert_eq!(self.submit(node, signed).await, Said::Certified);
        signed
    }

    pub(super) async fn look_up_privately(&self, node: usize, signed: SignedTransfer) -> Said {
        let gateway = self.gateway(node);
        Said::last_of(gateway.look_up_with(Privacy::Private, vec![signed], Duration::ZERO).await)
            .await
    }
}

#[test]
fn a_private_node_that_is_behind_does_not_call_the_sender_with_a_new_key_unknown() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        let ([healthy, .., stale], key) = (scene.by_turn(), SecretKey::from_seed([7; 32]));
        scene.deafen(stale);
        assert!(scene.pays_within(PATIENCE, healthy).await);
        scene.replace_key(healthy, None, &key).await;
        let paid = scene.pay_with(healthy, Some(&key), Payee::Account(AccountId(3)), 1).await;
        assert_eq!(scene.look_up_privately(healthy, paid).await, Said::Certified);
        assert_eq!(scene.look_up_privately(stale, paid).await, Said::Refused(Code::NotReady));
    });
}

/// `journal/bugs/bug-look-ups-after-key-changes.md`.
#[test]
fn a_private_node_finds_a_payment_whose_key_was_replaced_twice_since() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        let [second, third, fourth] = [2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        assert!(scene.pays_within(PATIENCE, 0).await);
        scene.replace_key(0, None, &second).await;
        let paid = scene.pay_with(0, Some(&second), Payee::Account(AccountId(3)), 1).await;
        scene.replace_key(0, Some(&second), &third).await;
        assert_eq!(scene.look_up_privately(0, paid).await, Said::Certified);
        scene.replace_key(0, Some(&third), &fourth).await;
        let said = scene.look_up_privately(0, paid).await;
        assert_eq!(said, Said::Certified, "whoever has a paid transfer gets its certificate");
    });
}

#[test]
fn only_a_validator_that_a_quorum_shows_to_be_fresh_signs_an_absence() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [healthy, .., stale] = scene.by_turn();
        let fare = scene.fare().transfer;
        let expires_at = fare.expires_at.minus(Duration::from_secs(600));
        let expired = world.sign(Transfer { expires_at, ..fare });
        scene.deafen(stale);
        assert_eq!(scene.look_up(healthy, expired).await, Said::Expired);
        assert_eq!(scene.look_up(stale, expired).await, Said::Refused(Code::NotReady));
    });
}

/// Blocks are so short that the node is k + 1 behind well within its lease.
#[test]
fn a_node_admits_nothing_once_a_certificate_is_more_than_k_blocks_ahead_of_it() {
    for k in [1, 3] {
        let rules = Rules { k, block_interval_ms: 100, ..Rules::default() };
        Scene::play(calm_network(0, rules), async |scene| {
            let [healthy, .., stale] = scene.by_turn();
            assert!(scene.pays_within(PATIENCE, stale).await);
            scene.deafen(stale);
            let is_behind = || scene.height(healthy) > scene.height(stale) + k;
            assert!(scene.within(PATIENCE, is_behind).await);
            assert!(scene.gateway(stale).node.quorum_height().is_some(), "its lease is over");
            let said = scene.submit(stale, scene.fare()).await;
            assert_eq!(said, Said::Refused(Code::NotReady), "k = {k}");
        });
    }
}

/// By its stopped clock the promises still bind, so it sends the fare on. The quorum's answers reach it, or
/// nothing does.
#[test]
fn a_node_whose_clock_has_stopped_neither_accepts_nor_refuses_what_it_sent_on_while_behind() {
    for is_deaf in [true, false] {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            let [healthy, .., stale] = scene.by_turn();
            assert!(scene.pays_within(PATIENCE, stale).await);
            let node = scene.gateway(stale).node;
            world.machines[stale].ailments.lock().clock_stopped_at = Some(node.host.clock());
            world.sleep(world.interval()).await;
            if is_deaf {
                scene.deafen(stale);
            } else {
                world.machines[stale].ailments.lock().sync_delay = 2 * PATIENCE;
            }
            let is_behind = || scene.height(healthy) > scene.height(stale) + world.plan.rules.k;
            assert!(scene.within(PATIENCE, is_behind).await);
            assert!(node.promised_bound().is_some_and(|bound| bound.0 < scene.height(healthy)));
            let said = scene.submit(stale, scene.fare()).await;
            assert_eq!(said, Said::Refused(Code::Unconfirmed), "deaf: {is_deaf}");
            assert_eq!(scene.status(stale).pending, 1);
        });
    }
}

/// As when a suspended machine wakes. It judges the payment at once, and catches up during the round.
#[test]
fn a_node_that_catches_up_during_the_round_gives_no_refusal_from_before() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [healthy, .., stale] = scene.by_turn();
        assert!(scene.pays_within(PATIENCE, stale).await);
        let node = scene.gateway(stale).node;
        world.machines[stale].ailments.lock().clock_stopped_at = Some(node.host.clock());
        world.sleep(world.interval()).await;
        scene.deafen(stale);
        let (key, fee) = (SecretKey::from_seed([7; 32]), world.plan.rules.opening_fee.0);
        let opening = world.new_transfer(AccountId(3), Payee::New(key.public()), 20, fee);
        assert_eq!(scene.submit(healthy, world.sign(opening)).await, Said::Certified);
        let usable_by = scene.height(healthy) + 2 * world.plan.rules.k;
        assert!(scene.within(PATIENCE, || scene.height(healthy) > usable_by).await);
        world.sleep(world.interval() * 3 / 4).await;

        world.wires.clear(stale);
        let opened = AccountId(world.plan.accounts());
        let payment = world.new_transfer(opened, Payee::Account(AccountId(3)), 1, 1);
        let said = scene.submit(stale, payment.sign(&world.spec, &key)).await;
        assert!(scene.height(stale) > usable_by, "it has not caught up, and said {said:?}");
        assert_eq!(said, Said::Refused(Code::NotReady));
    });
}

#[test]
fn a_node_that_catches_up_during_the_round_accepts_no_overdraft() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [healthy, .., stale] = scene.by_turn();
        assert!(scene.pays_within(PATIENCE, stale).await);
        let node = scene.gateway(stale).node;
        world.machines[stale].ailments.lock().clock_stopped_at = Some(node.host.clock());
        world.sleep(world.interval()).await;
        scene.deafen(stale);
        let (from, to) = (AccountId(3), Payee::Account(AccountId(4)));
        let most = node.tip.get().unwrap().executed.balance(from).unwrap().0 / 3 * 2;
        let spend_most = || world.sign(world.new_transfer(from, to, most, 1));
        assert_eq!(scene.submit(healthy, spend_most()).await, Said::Certified);
        let settled_by = scene.height(healthy) + 2 * world.plan.rules.k;
        assert!(scene.within(PATIENCE, || scene.height(healthy) > settled_by).await);
        world.sleep(world.interval() * 3 / 4).await;

        world.wires.clear(stale);
        assert_ne!(
            scene.submit(stale, spend_most()).await,
            Said::Pending,
            "it accepted an overdraft"
        );
    });
}

#[test]
fn a_fare_is_sent_on_before_the_quorum_answers_and_is_accepted_only_after() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        let [healthy, .., gateway] = scene.by_turn();
        assert!(scene.pays_within(PATIENCE, gateway).await);
        scene.deafen(gateway);
        let fare = scene.fare();
        assert_eq!(scene.submit(gateway, fare).await, Said::Refused(Code::Unconfirmed));
        assert_eq!(scene.look_up(healthy, fare).await, Said::Certified);
        assert_eq!(scene.submit(gateway, scene.fare()).await, Said::Refused(Code::NotReady));
    });
}

/// A node stores each block, syncs its disk, and only then publishes the block. Fares arrive all through that.
#[test]
fn with_k_0_a_node_that_is_publishing_a_block_turns_away_no_fare_and_drops_no_forwarded_one() {
    let rules = Rules { k: 0, ..Rules::default() };
    let plan = super::Plan { has_follower: true, ..calm_network(0, rules) };
    Scene::play(plan, async |scene @ Scene(world)| {
        for machine in &world.machines {
            machine.ailments.lock().sync_delay = Duration::from_millis(20);
        }
        world.sleep(Duration::from_secs(5)).await;
        for node in [0, 4] {
            let pay = async |step: u32| {
                world.sleep(world.interval() * step / 100).await;
                let offered_at = world.elapsed();
                let said = scene.submit(node, scene.fare()).await;
                assert_eq!(said, Said::Certified, "node {node}, fare {step}");
                world.elapsed() - offered_at
            };
            let longest = join_all((0..200).map(pay)).await.into_iter().max().unwrap();
            assert!(longest < world.interval() * 7 / 4, "node {node}: a fare took {longest:?}");
        }
    });
}

/// The wait for a block to be published has an end, and admits nothing by itself.
#[test]
fn with_k_0_a_node_whose_disk_stalls_before_it_publishes_a_block_admits_nothing() {
    Scene::play(
        calm_network(0, Rules { k: 0, ..Rules::default() }),
        async |scene @ Scene(world)| {
            let [.., stalled] = scene.by_turn();
            let node = scene.gateway(stalled).node;
            let is_unpublished = || scene.height(stalled) > node.tip.get().unwrap().whole.height.0;
            // A sync that is under way already would not stall.
            assert!(scene.within(PATIENCE, || !is_unpublished()).await);
            world.machines[stalled].ailments.lock().sync_delay = Duration::from_secs(3);
            assert!(scene.within(PATIENCE, is_unpublished).await);
            let offered_at = world.elapsed();
            let said = scene.submit(stalled, scene.fare()).await;
            assert!(matches!(said, Said::Refused(Code::Overloaded | Code::NotReady)), "{said:?}");
            assert!(world.elapsed() - offered_at < world.interval() * 2);
        },
    );
}
