//! Two private ledgers differ only in a third party's payments. A stranger gets the same answers from both.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_gateway::Privacy;
use tollway_protocol::{
    AccountId, Amount, Code, Payee, Question, SecretKey, SignedTransfer, Timestamp, Transfer,
    TransferId,
};

use super::{
    replaced_keys::{FORGETFUL, LIFETIME, forgetful_network},
    scene::{CALLER, Said, Scene},
};
use crate::simulate::start_time;

/// The first has had three keys, and the second only one.
const PAYERS: [AccountId; 2] = [AccountId(5), AccountId(6)];
const PAYEE: AccountId = AccountId(3);

/// Both ledgers are prepared by then.
const PAID_AT: Duration = Duration::from_secs(80);

impl Scene {
    /// Each way to ask, with its answer.
    pub(super) async fn answers_to(&self, node: usize, guess: SignedTransfer) -> Vec<String> {
        let gateway = self.gateway(node).with_privacy(Privacy::Private);
        let submitted = gateway.submit(CALLER, vec![guess], Duration::ZERO).await;
        let mut answers = vec![format!("submitted: {:?}", Said::last_of(submitted).await)];
        for question in [Question::Absence, Question::Vacancy] {
            let asked = gateway.ask(question, Privacy::Private, vec![guess], Duration::ZERO).await;
            answers.push(format!("{question:?}: {:?}", Said::last_of(asked).await));
        }
        let shown = gateway.shown_transfer(guess).await;
        let shown = shown.map(|it| (it.status, it.position)).map_err(|rejection| rejection.code);
        answers.push(format!("shown: {shown:?}"));
        answers
    }

    /// Guesses at `payment`, at a small amount and a large one, that its payer's present key has not signed.
    fn guesses_at(&self, payment: Transfer, old_key: &SecretKey) -> Vec<SignedTransfer> {
        let (spec, stranger) = (&self.0.spec, &SecretKey::from_seed([9; 32]));
        let naming = |transfer: Transfer, key: &SecretKey| {
            Transfer { to: transfer.to.with_key(key.public()), ..transfer }.sign(spec, key)
        };
        let mut guesses = Vec::new();
        for transfer in [payment, Transfer { amount: Amount(1), ..payment }] {
            guesses.extend([stranger, old_key].map(|key| naming(transfer, key)));
            guesses.push(transfer.sign(spec, stranger));
        }
        let decline = guesses[0].decline(spec).unwrap();
        guesses.push(decline.sign(spec, &self.0.seed.account_key(PAYEE)));
        guesses
    }
}

/// What strangers hear before the guessed payments expire, before a vacancy is due, and after that.
fn answers(seed: u64, is_guess_right: bool) -> Vec<String> {
    let mut heard = Vec::new();
    Scene::play(forgetful_network(seed), async |scene @ Scene(world)| {
        let [old, new] = &[2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        scene.replace_key_and_forget(old).await;
        scene.replace_key(0, Some(old), new).await;
        assert!(world.elapsed() + LIFETIME < PAID_AT, "the old key could still pay");
        world.sleep_until(PAID_AT).await;

        let (mut rng, mut guesses) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let expires_at = Timestamp::from(start_time() + PAID_AT + LIFETIME * 3 / 4);
        for (from, key) in PAYERS.into_iter().zip([new, &world.seed.account_key(PAYERS[1])]) {
            let [id, other_id] = [(); 2].map(|()| TransferId(rng.random()));
            let balance = scene.gateway(0).node.tip.get().unwrap().executed.balance(from).unwrap();
            let (to, most) = (Payee::Account(PAYEE).with_key(key.public()), balance.0 / 4 * 3);
            let guess = Transfer { id, expires_at, ..world.new_transfer(from, to, most, 1) };
            let other = Transfer { id: other_id, amount: Amount(1), ..guess };
            let paid = if is_guess_right { guess } else { other };
            assert_eq!(scene.submit(0, paid.sign(&world.spec, key)).await, Said::Certified);
            guesses.extend(scene.guesses_at(guess, old));
        }

        for lifetimes in [0.25, 1.0, 2.0] {
            world.sleep_until(PAID_AT + LIFETIME.mul_f64(lifetimes)).await;
            let ask = async |(node, number): (usize, usize)| {
                let answers = scene.answers_to(node, guesses[number]).await;
                format!("after {lifetimes} lifetimes, node {node}, guess {number}: {answers:?}")
            };
            let asked = [0, FORGETFUL].map(|node| (0..guesses.len()).map(move |it| (node, it)));
            heard.extend(futures::future::join_all(asked.into_iter().flatten().map(ask)).await);
        }
    });
    heard
}

#[test]
fn a_stranger_gets_the_same_answers_from_two_ledgers_that_differ_in_a_third_partys_payments() {
    let [right, wrong] = [true, false].map(|is_guess_right| answers(0, is_guess_right));
    for code in [Code::BadSignature, Code::WrongKey, Code::UnknownAccount, Code::Pruned] {
        assert!(right.iter().any(|it| it.contains(&format!("{code:?}"))), "none is {code:?}");
    }
    let differences = Vec::from_iter(right.iter().zip(&wrong).filter(|(one, other)| one != other));
    assert!(differences.is_empty(), "{differences:#?}");
}
