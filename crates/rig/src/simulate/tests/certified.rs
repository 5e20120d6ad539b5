//! What a slice has certified counts at once, and nothing that was certified before it undoes it.

use std::time::Duration;

use futures::FutureExt;
use tollway_gateway::Privacy;
use tollway_protocol::{
    AccountId, Action, Amount, Code, Header, Mandate, Payee, Rules, SecretKey, SignedTransfer,
    Transfer, Version, api, stream::Event,
};

use super::{
    calm_network,
    scene::{CALLER, Said, Scene},
};
use crate::simulate::Plan;

const PATIENCE: Duration = Duration::from_secs(30);
const CARD: AccountId = AccountId(5);
const CONTROLLER: AccountId = AccountId(6);
const SHOP: AccountId = AccountId(7);

impl Scene {
    fn new_signed(&self, from: AccountId, to: impl Into<Payee>, amount: u64) -> SignedTransfer {
        self.0.sign(self.0.new_transfer(from, to.into(), amount, 1))
    }

    fn mandate_by(&self, signer: AccountId, to: AccountId, cap: u64) -> SignedTransfer {
        let mandate = match cap {
            0 => Mandate::revocation(to),
            _ => Mandate::new(to, Amount(cap), Duration::from_secs(3600)),
        };
        self.new_signed(signer, Action::Mandate { account: CARD, mandate }, 0)
    }

    /// The header in its certificate, or its refusal.
    async fn certify(&self, node: usize, signed: SignedTransfer) -> Result<Header, Code> {
        let events = self.gateway(node).submit(CALLER, vec![signed], PATIENCE).await;
        let mut events = events.map_err(|rejection| rejection.code)?;
        loop {
            match events.next().await.expect("it is neither ordered nor refused") {
                Event::Certified { inclusion, .. } => return Ok(inclusion.finality.header),
                Event::Refused(refusals) if !refusals.is_empty() => return Err(refusals[0].code),
                _ => {}
            }
        }
    }

    async fn await_blocks(&self, node: usize, blocks: u64) {
        let tip = self.gateway(node).node.tip.clone();
        let whole = || tip.get().expect("it is current").whole.height;
        let height = whole().plus(blocks);
        assert!(self.within(PATIENCE, || whole() >= height).await);
    }

    /// Returns once every gateway writes its lane.
    async fn open_lanes(&self) {
        let are_open = || (0..4).all(|node| self.status(node).lane_open);
        assert!(self.within(PATIENCE, are_open).await);
    }
}

/// The pauses span a slice. So some revocations reach a gateway that has yet to hear of the grant's.
#[test]
fn a_revocation_never_follows_its_controllers_grant_within_a_block() {
    for version in [Version::SLICES, Version::IN_ORDER] {
        let plan = Plan { version, ..calm_network(0, Rules::default()) };
        Scene::play(plan, async |scene @ Scene(world)| {
            let [_, first, second, _] = scene.by_turn();
            scene.open_lanes().await;
            let control = Action::SetController { account: CARD, controller: CONTROLLER };
            scene.certify(first, scene.new_signed(CARD, control, 0)).await.unwrap();
            let (mut refused, mut held_back) = (0, 0);
            for pause_ms in (10..200).step_by(10) {
                scene.await_blocks(first, world.plan.rules.k + 2).await;
                let revocation = scene.mandate_by(CARD, SHOP, 0);
                let revoke = async {
                    world.sleep(Duration::from_millis(pause_ms)).await;
                    scene.certify(second, revocation).await
                };
                let grant = scene.certify(first, scene.mandate_by(CONTROLLER, SHOP, 50));
                let (granted, revoked) = futures::join!(grant, revoke);
                let granted = granted.unwrap();
                let revoked = match revoked {
                    Ok(revoked) if revoked.view <= granted.view => continue,
                    Ok(revoked) => {
                        held_back += 1;
                        revoked
                    }
                    Err(code) => {
                        assert_eq!(code, Code::ControlPending);
                        refused += 1;
                        scene.await_blocks(second, 1).await;
                        scene.certify(second, revocation).await.unwrap()
                    }
                };
                let query = api::MandateQuery { min_height: Some(revoked.height) };
                let report = scene.gateway(first).mandate([CARD, SHOP], query).await.unwrap();
                assert_eq!(report.mandate, None, "after {pause_ms} ms, at version {version}");
            }
            assert!(refused > 0 && held_back > 0, "{refused} and {held_back} at version {version}");
            assert_eq!(scene.status(first).evictions.len(), 0, "at version {version}");
        });
    }
}

#[test]
fn a_gateway_answers_in_an_open_block_as_it_does_after_the_close() {
    let rules = Rules { block_interval_ms: 2000, ..Rules::default() };
    for privacy in [Privacy::Public, Privacy::Private] {
        Scene::play(calm_network(0, rules), async |scene @ Scene(world)| {
            let [_, first, second, _] = scene.by_turn();
            let (emptied, frozen, cancelled) = (AccountId(8), AccountId(9), AccountId(10));
            scene.open_lanes().await;
            scene.certify(first, scene.mandate_by(CARD, SHOP, 5)).await.unwrap();
            scene.await_blocks(first, world.plan.rules.k + 2).await;

            let gateway = scene.gateway(second).with_privacy(privacy);
            let spendable = async |account| {
                gateway.account(account, Default::default()).await.unwrap().spendable.0
            };
            let fare = |from, amount| scene.new_signed(from, Payee::Account(SHOP), amount);
            let unsent = fare(cancelled, 1);
            let certified = [
                fare(emptied, spendable(emptied).await - 1),
                scene.new_signed(frozen, Action::Freeze { account: frozen }, 0),
                scene.new_signed(SHOP, Action::draw(CARD), 4),
                world.sign(unsent.transfer.cancel(&world.spec)),
            ];
            let headers =
                futures::future::join_all(certified.map(|it| scene.certify(first, it))).await;
            let height = headers[0].as_ref().unwrap().height;
            assert!(headers.iter().all(|it| it.as_ref().unwrap().height == height));
            let view = headers.iter().map(|it| it.as_ref().unwrap().view).max().unwrap();
            assert!(scene.within(PATIENCE, || scene.last_final(second).view >= view).await);

            let others = [
                unsent,
                fare(emptied, 1),
                fare(frozen, 1),
                scene.new_signed(SHOP, Action::draw(CARD), 2),
            ];
            let rows = [certified.as_slice(), &others].concat();
            let ask = async || {
                let submitted = gateway.submit(CALLER, rows.clone(), Duration::ZERO).await;
                let looked_up = gateway.look_up(rows.clone(), Duration::ZERO).await;
                let left = gateway.mandate([CARD, SHOP], Default::default()).await.unwrap().left;
                let funds = [emptied, frozen, cancelled, CARD].map(spendable);
                (
                    Said::of_each(submitted, rows.len()).await,
                    Said::of_each(looked_up, rows.len()).await,
                    left,
                    futures::future::join_all(funds).await,
                )
            };
            let while_open = ask().await;
            assert!(scene.height(second) < height.0, "the block has closed");
            let refusals = [Code::InsufficientReserve, Code::Frozen, Code::OverCap];
            let expected = [[Code::Duplicate; 5].as_slice(), &refusals].concat();
            assert_eq!(while_open.0, Vec::from_iter(expected.into_iter().map(Said::Refused)));
            scene.await_blocks(second, 1).await;
            assert_eq!(ask().await, while_open, "{privacy:?}");
        });
    }
}

/// The node has not executed the replacement, though the next key signs in the open block.
#[test]
fn a_replaced_key_is_not_shown_what_the_next_pays_in_an_open_block() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [_, first, slow, _] = scene.by_turn();
        let (key, k) = (SecretKey::from_seed([9; 32]), world.plan.rules.k);
        scene.open_lanes().await;
        scene.await_blocks(first, 1).await;
        world.machines[slow].ailments.lock().execution_delay = PATIENCE;
        let replace = Action::ReplaceKey { account: CARD, owner: key.public() };
        let replaced_in =
            scene.certify(first, scene.new_signed(CARD, replace, 0)).await.unwrap().height;
        assert!(scene.within(PATIENCE, || scene.height(first) + 1 >= replaced_in.plus(k).0).await);

        let guess = scene.new_signed(CARD, Payee::Account(SHOP), 1);
        let to = Payee::Account(CONTROLLER).with_key(key.public());
        let payment = Transfer { to, ..guess.transfer }.sign(&world.spec, &key);
        let slice = scene.certify(first, payment).await.unwrap();
        assert!(scene.within(PATIENCE, || scene.last_final(slow).view >= slice.view).await);
        assert!(slice.is_slice() && scene.status(slow).executed_height.next() == replaced_in);

        let gateway = scene.gateway(slow).with_privacy(Privacy::Private);
        // The delay would hold up the answers too. The execution that is under way keeps it.
        world.machines[slow].ailments.lock().execution_delay = Duration::ZERO;
        let looked_up = gateway.look_up(vec![guess], Duration::ZERO).then(Said::last_of);
        let submitted = gateway.submit(CALLER, vec![guess], Duration::ZERO).then(Said::last_of);
        for said in <[Said; 2]>::from(futures::join!(looked_up, submitted)) {
            assert_ne!(said, Said::Refused(Code::Duplicate));
        }
    });
}
