//! Every kind of node is asked about every kind of transfer, through a restart, a wipe, a refill and a handover.

use std::{cell::Cell, collections::BTreeSet, time::Duration};

use futures::future::join;
use rand::seq::SliceRandom;
use tollway_gateway::Privacy;
use tollway_protocol::{
    AccountId, Action, Amount, Code, Leg, Legs, Mandate, Payee, Position, Question, Reference,
    SecretKey, SignedTransfer, Tap, Transfer,
};

use super::{
    scene::{Said, Scene},
    shares::plan,
};
use crate::simulate::{Plan, disk::Image};

const PATIENCE: Duration = Duration::from_secs(90);
const NODES: usize = 6;
const JOINER: usize = 4;
const FOLLOWER: usize = 5;
const TILL: AccountId = AccountId(3);
const OTHER: AccountId = AccountId(4);

/// Transfers, each with the truth about it.
type Fates = Vec<(SignedTransfer, Said)>;

impl Scene {
    /// Has one that `make` gives ordered. Notes it, a second signer's, one that is never sent, and a forgery.
    async fn settle(&self, fates: &mut Fates, key: &SecretKey, make: impl Fn() -> Transfer) {
        let sign = |transfer: Transfer| transfer.sign(&self.0.spec, key);
        let (paid, unsent) = (make(), sign(make()));
        assert_eq!(self.submit(0, sign(paid)).await, Said::Certified, "{paid:?}");
        let rival = Transfer { fee_limit: Amount(paid.fee_limit.0 + 1), ..paid };
        fates.extend([
            (sign(rival), Said::Refused(Code::Duplicate)),
            (unsent, Said::Expired),
            (SignedTransfer { transfer: make(), ..unsent }, Said::Refused(Code::BadSignature)),
            (sign(paid), Said::Certified),
        ]);
        let counts_at = self.height(0) + self.0.plan.rules.k;
        assert!(self.within(PATIENCE, || self.height(0) > counts_at).await);
    }

    async fn position_of(&self, signed: SignedTransfer) -> Position {
        self.gateway(0).shown_transfer(signed).await.unwrap().position.unwrap()
    }

    /// A card's life. In the end the state has forgotten its second key.
    async fn one_of_each_kind(&self) -> Fates {
        let (world, mut fates) = (&self.0, Fates::new());
        let spec = &world.spec;
        let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let (till, [first, second, third, fourth]) = (&world.seed.account_key(TILL), &keys);
        let fee = world.plan.rules.opening_fee.0;
        let new = |from, to: Payee, amount| world.new_transfer(from, to, amount, fee);
        let by_till = |action: Action, amount| move || new(TILL, action.into(), amount);
        let card = AccountId(world.plan.accounts());
        let to_till = || new(card, Payee::Account(TILL), 1);

        let open = Action::Open { owner: first.public(), controller: Some(TILL) };
        self.settle(&mut fates, till, by_till(open, 100 * fee)).await;
        self.settle(&mut fates, till, || new(TILL, Payee::New(first.public()), 1)).await;
        self.settle(&mut fates, first, to_till).await;
        let legs = Legs::new([TILL, OTHER].map(|to| Leg { to, amount: Amount(1) })).unwrap();
        self.settle(&mut fates, first, || new(card, Action::Split { legs }.into(), 2)).await;
        let hold = Action::Hold { to: TILL, lasts_ms: 600_000 };
        self.settle(&mut fates, first, || new(card, hold.into(), 5)).await;
        let hold = self.position_of(fates.last().unwrap().0).await;
        let capture = Action::Capture { payer: card, hold, legs: Legs::NONE };
        self.settle(&mut fates, till, by_till(capture, 3)).await;
        let (valid_until, reference) = (world.now().plus(PATIENCE), Reference::default());
        let (to, amount) = (TILL, Amount(1));
        let tap = Tap { card, to, amount, counter: 1, valid_until, key: None, reference };
        self.settle(&mut fates, till, || new(TILL, tap.sign(spec, first).present(), 1)).await;
        let mandate = Mandate::new(TILL, Amount(5), PATIENCE);
        self.settle(&mut fates, till, by_till(Action::Mandate { account: card, mandate }, 0)).await;
        self.settle(&mut fates, till, by_till(Action::draw(card), 1)).await;
        let open = Action::open(first.public(), None, Some(mandate));
        self.settle(&mut fates, till, by_till(open, 1)).await;
        self.settle(&mut fates, first, || to_till().cancel(spec)).await;
        self.settle(&mut fates, till, || to_till().sign(spec, first).decline(spec).unwrap()).await;
        self.settle(&mut fates, till, by_till(Action::Freeze { account: card }, 0)).await;
        self.settle(&mut fates, till, by_till(Action::Unfreeze { account: card }, 0)).await;
        let replace = |key: &SecretKey| Action::ReplaceKey { account: card, owner: key.public() };
        self.settle(&mut fates, first, || new(card, replace(second).into(), 0)).await;
        let named = Payee::Account(TILL).with_key(second.public());
        self.settle(&mut fates, second, || new(card, named, 1)).await;
        for key in [third, fourth] {
            self.settle(&mut fates, till, by_till(replace(key), 0)).await;
        }
        let hand_on = Action::SetController { account: card, controller: OTHER };
        self.settle(&mut fates, till, by_till(hand_on, 0)).await;

        let kinds = fates.iter().map(|(signed, _)| signed.transfer.to.terms().action.kind());
        assert_eq!(BTreeSet::from_iter(kinds).len(), 15);
        fates
    }

    /// Asks once, in a way that the seed draws. Returns the fates that the node could not tell yet.
    async fn untold(&self, node: usize, fates: &[(SignedTransfer, Said)]) -> Fates {
        let Some(gateway) = self.0.machines[node].gateway() else { return fates.into() };
        let cards_owner = self.bearer_of(&SecretKey::from_seed([4; 32]), None);
        let way = self.0.roll(0..3);
        let asker = [Privacy::Public.into(), Privacy::Private.into(), cards_owner][way].clone();
        let is_anonymous = asker.privacy == Privacy::Private && asker.bearer.is_none();
        let question = [Question::Absence, Question::Vacancy][self.0.roll(0..2)];
        let transfers = fates.iter().map(|(signed, _)| *signed).collect();
        let asking = async {
            let events = gateway.ask(question, asker, transfers, Duration::ZERO).await;
            Said::of_each(events, fates.len()).await
        };
        // A node that is stopped meanwhile never answers.
        let answers = commonware_macros::select! {
            answers = asking => answers,
            _ = self.0.sleep(Duration::from_secs(5)) => return fates.into(),
        };
        let mut untold = Fates::new();
        for (&(signed, truth), said) in fates.iter().zip(answers) {
            let is_unordered = matches!(truth, Said::Expired | Said::Refused(Code::BadSignature));
            // The card's keys were replaced soon after, so its absences can rest on later keys' blocks.
            let is_withheld = is_anonymous
                && truth == Said::Expired
                && signed.transfer.from == AccountId(self.0.plan.accounts())
                && said == Said::Refused(Code::WrongKey);
            if is_withheld
                || said == Said::Refused(Code::NotReady)
                || (said == Said::Pending && is_unordered)
            {
                untold.push((signed, truth));
            } else {
                assert_eq!(said, truth, "node {node}, way {way}, {question:?}: {signed:?}");
            }
        }
        untold
    }

    async fn until_told(&self, node: usize, fates: &Fates) {
        let (deadline, mut untold) = (self.0.elapsed() + PATIENCE, fates.clone());
        while !untold.is_empty() {
            assert!(self.0.elapsed() < deadline, "node {node} never tells {untold:?}");
            untold = self.untold(node, &untold).await;
            self.0.sleep(Duration::from_millis(50)).await;
        }
    }

    /// Keeps asking any node about a few transfers, for as long as `trouble` lasts.
    async fn asked_throughout(&self, fates: &Fates, trouble: impl Future<Output = ()>) {
        let is_over = Cell::new(false);
        let asking = async {
            while !is_over.get() {
                let first = self.0.roll(0..fates.len() - 3);
                self.untold(self.0.roll(0..NODES), &fates[first..first + 4]).await;
                self.0.sleep(Duration::from_millis(50)).await;
            }
        };
        let trouble = async {
            trouble.await;
            is_over.set(true);
        };
        join(asking, trouble).await;
    }
}

#[derive(Clone, Copy)]
enum Trouble {
    Restart(usize),
    Wipe(usize),
    /// The follower is wiped, and fetches every block.
    Refill,
    Handover,
}

fn every_answer_is_true_or_not_ready_and_that_ends(seed: u64) {
    let plan = Plan { joiners: 2, ..plan(seed) };
    Scene::play(plan, async |scene @ Scene(world)| {
        assert!(scene.pays_within(PATIENCE, 0).await);
        let fates = scene.one_of_each_kind().await;
        let (stayer, leaver) = (world.roll(0..3), 3);
        let mut troubles = vec![Trouble::Refill, Trouble::Handover];
        for node in [stayer, JOINER, FOLLOWER] {
            troubles.extend([Trouble::Restart(node), Trouble::Wipe(node)]);
        }
        troubles.shuffle(&mut *world.rng());

        let wipe = |node: usize| {
            world.machines[node].stop(world, true);
            world.machines[node].start(world, Image::default());
            node
        };
        let play = async {
            for trouble in troubles {
                let node = match trouble {
                    Trouble::Restart(node) => {
                        let machine = &world.machines[node];
                        machine.start(world, machine.stop(world, true));
                        node
                    }
                    Trouble::Wipe(node) => wipe(node),
                    Trouble::Refill => {
                        *world.machines[FOLLOWER].keeps_all.lock() = true;
                        wipe(FOLLOWER)
                    }
                    Trouble::Handover => {
                        scene.change_validators(&[leaver], 1).await;
                        JOINER
                    }
                };
                scene.until_told(node, &fates).await;
                if world.is_validator(node as u16) {
                    scene.until_whole(node).await;
                }
            }
            for node in (0..NODES).filter(|&node| node != leaver) {
                scene.until_told(node, &fates).await;
            }
        };
        scene.asked_throughout(&fates, play).await;
    });
}

#[test]
fn every_node_tells_every_fate_truly_or_not_yet_on_seed_0() {
    every_answer_is_true_or_not_ready_and_that_ends(0);
}

#[test]
fn every_node_tells_every_fate_truly_or_not_yet_on_seed_1() {
    every_answer_is_true_or_not_ready_and_that_ends(1);
}
