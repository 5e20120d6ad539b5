//! Whoever may read an account learns the fate of all that its keys have signed, however often they change.
//! A replaced key alone learns only what happened before it was replaced.

use std::time::Duration;

use tollway_core::access::Bearer;
use tollway_gateway::{Asker, Privacy, limits::KEY_BLOCKS_UNSAVED_MAX};
use tollway_node::KEY_CHANGES_PARTITION;
use tollway_protocol::{
    AccountId, Code, Height, Payee, Question, Rules, SecretKey, SignedTransfer, Transfer, Version,
    access::{Credential, Grant, Token},
    stream::Event,
};

use super::{
    calm_network,
    scene::{CALLER, Said, Scene},
    shares::plan,
};
use crate::simulate::{Plan, disk::Image};

const PATIENCE: Duration = Duration::from_secs(90);
const PAYEE: Payee = Payee::Account(AccountId(3));

pub(super) const LIFETIME: Duration = Duration::from_secs(16);

/// The node that [`Scene::replace_key_and_forget`] wipes.
pub(super) const FORGETFUL: usize = 1;

/// Its validators keep no shares, so one that gives up old blocks cannot read them again.
pub(super) fn forgetful_network(seed: u64) -> Plan {
    let rules = Rules { lifetime_max_ms: LIFETIME.as_millis() as u64, ..Rules::default() };
    Plan { snapshot_interval: 8, ..calm_network(seed, rules) }
}

impl Scene {
    /// Afterwards the index of keys at [`FORGETFUL`] can never be filled as far as this change.
    pub(super) async fn replace_key_and_forget(&self, key: &SecretKey) {
        assert!(self.pays_within(PATIENCE, 0).await);
        self.replace_key(0, None, key).await;
        *self.0.machines[FORGETFUL].first_height.lock() = Height(self.height(0));
        // So many blocks make a snapshot the quicker way back.
        let forgotten_at = self.0.elapsed() + LIFETIME * 5 / 2;
        while self.0.elapsed() < forgotten_at {
            assert!(self.pays_within(PATIENCE, 0).await);
        }
        self.wipe(FORGETFUL);
        assert!(self.votes_within(PATIENCE, FORGETFUL).await);
    }

    /// Someone who shows a private node a token of this key.
    pub(super) fn bearer_of(&self, key: &SecretKey, credential: Option<Credential>) -> Asker {
        let token = Token::sign(&self.0.spec, key, credential, String::new(), self.0.now());
        let bearer = Bearer::verify(&self.0.spec, token).unwrap();
        Asker { privacy: Privacy::Private, bearer: Some(bearer.into()) }
    }

    fn holder_of_scope(&self, scope: &str) -> Asker {
        let key = SecretKey::from_seed([8; 32]);
        let (scopes, expires_at) = (vec![scope.parse().unwrap()], self.0.now());
        let grant = Grant { name: "till".into(), holder: key.public(), scopes, expires_at };
        self.bearer_of(&key, Some(grant.issue(&self.0.spec, &key)))
    }

    fn signed_with(&self, key: &SecretKey, transfer: Transfer) -> SignedTransfer {
        Transfer { to: transfer.to.with_key(key.public()), ..transfer }.sign(&self.0.spec, key)
    }

    fn unsent_by(&self, key: &SecretKey) -> SignedTransfer {
        self.signed_with(key, self.0.new_transfer(AccountId(5), PAYEE, 2, 1))
    }

    /// A paid and an unpaid transfer by a key that the state has forgotten, and a stranger's, with the
    /// truth about each once it has expired.
    async fn fates_of_a_forgotten_key(&self) -> [(SignedTransfer, Said); 3] {
        let keys = [2, 3, 4, 9].map(|seed| SecretKey::from_seed([seed; 32]));
        let [second, third, fourth, stranger] = &keys;
        assert!(self.pays_within(PATIENCE, 0).await);
        self.replace_key(0, None, second).await;
        let fates = [
            (self.pay_with(0, Some(second), PAYEE, 1).await, Said::Certified),
            (self.unsent_by(second), Said::Expired),
            (self.unsent_by(stranger), Said::Refused(Code::UnknownAccount)),
        ];
        self.replace_key(0, Some(second), third).await;
        self.replace_key(0, Some(third), fourth).await;
        fates
    }

    /// The first answer that is neither `pending` nor `not_ready`.
    async fn final_word(
        &self,
        node: usize,
        asker: impl Into<Asker>,
        signed: SignedTransfer,
    ) -> Said {
        self.final_answer(node, (Question::Absence, &asker.into()), signed).await
    }

    async fn final_answer(
        &self,
        node: usize,
        (question, asker): (Question, &Asker),
        signed: SignedTransfer,
    ) -> Said {
        let deadline = self.0.elapsed() + PATIENCE;
        loop {
            if let Some(gateway) = self.0.machines[node].gateway() {
                let events =
                    gateway.ask(question, asker.clone(), vec![signed], Duration::ZERO).await;
                match Said::last_of(events).await {
                    Said::Pending | Said::Refused(Code::NotReady) => {}
                    said => return said,
                }
            }
            assert!(self.0.elapsed() < deadline, "node {node} is never ready");
            self.0.sleep(self.0.interval()).await;
        }
    }

    async fn knows_fates(&self, node: usize, fates: &[(SignedTransfer, Said)]) {
        for &(signed, truth) in fates {
            assert_eq!(
                self.final_word(node, self.holder_of_scope("account:5"), signed).await,
                truth
            );
            assert_eq!(self.final_word(node, Privacy::Public, signed).await, truth);
            // The unpaid one was in flight when its key was replaced.
            let told = if truth == Said::Expired { Said::Refused(Code::WrongKey) } else { truth };
            assert_eq!(self.final_word(node, Privacy::Private, signed).await, told);
        }
        assert!(self.gateway(node).shown_transfer(fates[0].0).await.unwrap().receipt.is_some());
    }

    async fn holder_shown(
        &self,
        asker: impl Into<Asker>,
        signed: SignedTransfer,
    ) -> Option<SignedTransfer> {
        let gateway = self.gateway(0);
        let mut events =
            gateway.ask(Question::Absence, asker, vec![signed], Duration::ZERO).await.unwrap();
        loop {
            if let Event::Duplicate { holder, .. } = events.next().await? {
                return Some(*holder);
            }
        }
    }
}

#[test]
fn a_forgotten_key_learns_its_transfers_fates_even_from_a_node_that_has_only_peers_shares() {
    Scene::play(plan(0), async |scene @ Scene(world)| {
        let fates = scene.fates_of_a_forgotten_key().await;
        scene.until_pruned().await;
        scene.knows_fates(0, &fates).await;
        world.machines[1].stop(world, true);
        world.machines[1].start(world, Image::default());
        scene.knows_fates(1, &fates).await;
    });
}

#[test]
fn a_saved_index_of_keys_gives_the_same_answers_whether_it_is_sound_or_damaged() {
    let rules = Rules { block_interval_ms: 100, ..Rules::default() };
    Scene::play(calm_network(0, rules), async |scene @ Scene(world)| {
        let (fates, machine) = (scene.fates_of_a_forgotten_key().await, &world.machines[1]);
        assert!(scene.within(PATIENCE, || scene.height(1) > KEY_BLOCKS_UNSAVED_MAX + 20).await);
        let image = machine.stop(world, true);
        assert!(image.names(KEY_CHANGES_PARTITION).count() > 1, "a head and a bucket are saved");
        machine.start(world, image);
        scene.knows_fates(1, &fates).await;
        machine.start(world, machine.stop(world, false).with_flipped_bits(KEY_CHANGES_PARTITION));
        scene.knows_fates(1, &fates).await;
    });
}

#[test]
fn a_private_node_shows_a_replaced_key_nothing_that_a_later_key_paid() {
    let rules = Rules { lifetime_max_ms: 20_000, ..Rules::default() };
    Scene::play(calm_network(0, rules), async |scene @ Scene(world)| {
        let [old, new] = &[2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let guess_at = |paid: SignedTransfer| {
            let Transfer { id, expires_at, .. } = paid.transfer;
            scene.signed_with(old, Transfer { id, expires_at, ..scene.unsent_by(old).transfer })
        };
        assert!(scene.pays_within(PATIENCE, 0).await);
        scene.replace_key(0, None, old).await;
        let own = scene.pay_with(0, Some(old), PAYEE, 1).await;
        let in_flight = scene.unsent_by(old);
        scene.replace_key(0, Some(old), new).await;
        let soon = scene.pay_with(0, Some(new), PAYEE, 1).await;
        let rival = scene.signed_with(old, Transfer { id: soon.transfer.id, ..in_flight.transfer });
        let cancel = scene.signed_with(new, in_flight.transfer.cancel(&world.spec));
        assert_eq!(scene.submit(0, cancel).await, Said::Certified);

        assert_eq!(scene.holder_shown(Privacy::Private, guess_at(own)).await, Some(own));
        assert_eq!(scene.holder_shown(Privacy::Private, in_flight).await, None);
        assert_eq!(scene.holder_shown(scene.bearer_of(new, None), in_flight).await, Some(cancel));
        assert_eq!(scene.holder_shown(Privacy::Private, rival).await, None);
        assert_eq!(scene.holder_shown(Privacy::Public, rival).await, Some(soon));

        world.sleep(rules.lifetime_max()).await;
        let said = scene.final_word(0, Privacy::Private, rival).await;
        assert_eq!(said, Said::Refused(Code::WrongKey), "an absence would have it paid twice");
        assert_eq!(scene.holder_shown(Privacy::Private, guess_at(own)).await, Some(own));
        assert_eq!(scene.look_up_privately(0, own).await, Said::Certified);
        let late = scene.pay_with(0, Some(new), PAYEE, 1).await;
        let guesses = [guess_at(late), scene.unsent_by(old)];
        for guess in guesses {
            assert_eq!(scene.look_up_privately(0, guess).await, Said::Pending);
        }
        for guess in guesses {
            let said = scene.final_word(0, Privacy::Private, guess).await;
            assert_eq!(said, Said::Refused(Code::WrongKey));
        }
    });
}

#[test]
fn a_row_with_an_unknown_key_keeps_no_other_row_from_its_answer() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [.., node] = scene.by_turn();
        assert!(scene.pays_within(PATIENCE, node).await);
        let paid = scene.pay_with(node, None, PAYEE, 1).await;
        let other = Transfer { to: Payee::Account(AccountId(4)), ..paid.transfer };
        let strange = scene.signed_with(&SecretKey::from_seed([9; 32]), other);
        scene.deafen(node);
        for privacy in [Privacy::Private, Privacy::Public] {
            let (gateway, rows) = (scene.gateway(node), vec![paid, world.sign(other), strange]);
            let mut events = gateway.look_up_with(privacy, rows, Duration::ZERO).await.unwrap();
            let mut proved = Vec::new();
            while let Some(event) = events.next().await {
                match event {
                    Event::Certified { rows, .. } => proved.extend(rows),
                    Event::Duplicate { row, .. } => proved.push(row),
                    _ => {}
                }
            }
            assert_eq!(proved, [0, 1], "{privacy:?}");
        }
    });
}

#[test]
fn paid_bytes_stay_a_duplicate_at_a_private_node_whose_index_lacks_their_key() {
    Scene::play(forgetful_network(0), async |scene| {
        let [second, third, fourth] = &[2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        scene.replace_key_and_forget(second).await;
        let paid = scene.pay_with(0, Some(second), PAYEE, 1).await;
        scene.replace_key(0, Some(second), third).await;
        scene.replace_key(0, Some(third), fourth).await;
        let guess = scene.signed_with(&SecretKey::from_seed([9; 32]), paid.transfer);
        let gateway = scene.gateway(FORGETFUL).with_privacy(Privacy::Private);
        let events = gateway.submit(CALLER, vec![guess, paid], Duration::ZERO).await;
        assert_eq!(
            Said::of_each(events, 2).await,
            [Code::WrongKey, Code::Duplicate].map(Said::Refused)
        );
        assert_eq!(scene.look_up_privately(FORGETFUL, paid).await, Said::Certified);
    });
}

/// Gives `test` the key that has just replaced account 5's first, and two transfers by the old one. The new key
/// has paid with the id of the first, and the second's is free. Both expire `life` after they were signed, which
/// was before the change.
fn after_a_successor_paid(
    life: Duration,
    test: impl AsyncFnOnce(&Scene, &SecretKey, [SignedTransfer; 2]),
) {
    Scene::play(forgetful_network(0), async |scene @ Scene(world)| {
        let (old, new) = (&world.seed.account_key(AccountId(5)), &SecretKey::from_seed([2; 32]));
        assert!(scene.pays_within(PATIENCE, 0).await);
        let free = Transfer { expires_at: world.now().plus(life), ..scene.unsent_by(old).transfer };
        scene.replace_key(0, None, new).await;
        let expires_at = world.now().plus(LIFETIME / 2);
        let paid = Transfer { expires_at, ..scene.unsent_by(new).transfer };
        assert_eq!(scene.submit(0, scene.signed_with(new, paid)).await, Said::Certified);
        assert!(free.rivals(paid.expires_at, LIFETIME));
        let taken = Transfer { id: paid.id, ..free };
        test(scene, new, [taken, free].map(|it| scene.signed_with(old, it))).await;
    });
}

#[test]
fn a_replaced_key_cannot_tell_whether_a_guessed_id_is_taken() {
    // The first expires before the change, so only a vacancy would rest on later blocks.
    for life in [Duration::ZERO, LIFETIME * 3 / 4] {
        after_a_successor_paid(life, async |scene @ Scene(world), _, [taken, free]| {
            for _ in 0..4 {
                assert_eq!(scene.answers_to(0, taken).await, scene.answers_to(0, free).await);
                world.sleep(LIFETIME * 2 / 3).await;
            }
            let vacancy = (Question::Vacancy, &Privacy::Private.into());
            assert_eq!(scene.final_answer(0, vacancy, free).await, Said::Refused(Code::WrongKey));
            let absence =
                if life.is_zero() { Said::Expired } else { Said::Refused(Code::WrongKey) };
            assert_eq!(scene.final_word(0, Privacy::Private, free).await, absence);
        });
    }
}

#[test]
fn the_present_key_or_a_credential_learns_every_fate_of_a_replaced_keys_transfers() {
    after_a_successor_paid(LIFETIME * 3 / 4, async |scene @ Scene(world), new, [taken, free]| {
        let old = &world.seed.account_key(AccountId(5));
        world.sleep(LIFETIME).await;
        let late = scene.unsent_by(old);
        for asker in [scene.bearer_of(new, None), scene.holder_of_scope("account:4-5")] {
            assert!(scene.holder_shown(asker.clone(), taken).await.is_some());
            for signed in [free, late] {
                let said = scene.final_answer(0, (Question::Vacancy, &asker), signed).await;
                assert_eq!(said, Said::Expired);
            }
        }
        for asker in [scene.bearer_of(old, None), scene.holder_of_scope("account:4")] {
            for signed in [taken, free, late] {
                let said = scene.final_word(0, asker.clone(), signed).await;
                assert_eq!(said, Said::Refused(Code::WrongKey));
            }
        }
    });
}

/// `journal/replaced-keys.md` says why these two cannot pass unless a thief learns which ids are taken.
#[test]
#[should_panic(expected = "the second signer gets no certificate")]
fn known_bug_a_replaced_key_gets_a_certificate_as_a_second_signer() {
    after_a_successor_paid(LIFETIME * 3 / 4, async |scene, _, [taken, _]| {
        assert!(scene.holder_shown(Privacy::Public, taken).await.is_some());
        let holder = scene.holder_shown(Privacy::Private, taken).await;
        assert!(holder.is_some(), "the second signer gets no certificate");
    });
}

#[test]
#[should_panic(expected = "it gets no outcome")]
fn known_bug_a_replaced_key_gets_an_outcome_for_what_was_unpaid_at_the_change() {
    after_a_successor_paid(LIFETIME * 3 / 4, async |scene, _, [_, free]| {
        assert_eq!(scene.final_word(0, Privacy::Public, free).await, Said::Expired);
        let said = scene.final_word(0, Privacy::Private, free).await;
        assert!(said == Said::Expired, "it gets no outcome");
    });
}

const READ_DELAY: Duration = Duration::from_millis(80);

impl Scene {
    /// How long the node takes to refuse an old guess with slow reads: in a look-up, and if it is shown.
    async fn times_to_refuse(&self, node: usize, guess: SignedTransfer) -> [Duration; 2] {
        self.0.sleep(4 * LIFETIME).await;
        self.0.machines[node].ailments.lock().read_delay = READ_DELAY;
        let began = self.0.elapsed();
        assert!(matches!(self.look_up_privately(node, guess).await, Said::Refused(_)));
        let looked_up = self.0.elapsed();
        drop(self.gateway(node).with_privacy(Privacy::Private).shown_transfer(guess).await);
        [looked_up - began, self.0.elapsed() - looked_up]
    }
}

/// Each is from a run of its own, since what a node has cached changes with time.
fn assert_alike([taken, free]: [[Duration; 2]; 2]) {
    let are_alike =
        taken.iter().zip(free).all(|(taken, free)| taken.abs_diff(free) < READ_DELAY / 2);
    assert!(are_alike, "a taken id took {taken:?}, and a free one {free:?}");
}

#[test]
fn the_time_of_an_answer_does_not_tell_a_replaced_key_whether_an_id_is_taken() {
    assert_alike([0, 1].map(|guess| {
        let mut times = Default::default();
        after_a_successor_paid(LIFETIME * 3 / 4, async |scene, _, guesses| {
            times = scene.times_to_refuse(0, guesses[guess]).await;
        });
        times
    }));
}

#[test]
fn the_time_of_an_answer_does_not_tell_a_stranger_whether_an_id_is_taken_while_its_key_cannot_be_judged()
 {
    assert_alike([0, 1].map(|guess| {
        let mut times = Default::default();
        Scene::play(forgetful_network(0), async |scene| {
            let [second, third, stranger] = &[2, 3, 9].map(|seed| SecretKey::from_seed([seed; 32]));
            scene.replace_key_and_forget(second).await;
            scene.replace_key(0, Some(second), third).await;
            let paid = scene.pay_with(0, Some(third), PAYEE, 1).await.transfer;
            let free = Transfer { id: scene.unsent_by(stranger).transfer.id, ..paid };
            let guess = scene.signed_with(stranger, [paid, free][guess]);
            times = scene.times_to_refuse(FORGETFUL, guess).await;
        });
        times
    }));
}

/// `journal/bugs/bug-first-key-put-back.md`.
#[test]
#[should_panic(expected = "the account's own key is called wrong")]
fn known_bug_below_version_4_a_first_key_that_is_put_back_need_not_be_named() {
    let plan = Plan { version: Version::FARES, ..calm_network(0, Rules::default()) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let (first, second) =
            (&world.seed.account_key(AccountId(5)), &SecretKey::from_seed([2; 32]));
        assert!(scene.pays_within(PATIENCE, 0).await);
        scene.replace_key(0, None, second).await;
        scene.replace_key(0, Some(second), first).await;
        scene.pay_with(0, Some(first), PAYEE, 1).await;
        let said = scene.submit(0, world.sign(world.new_transfer(AccountId(5), PAYEE, 1, 1))).await;
        assert!(said != Said::Refused(Code::WrongKey), "the account's own key is called wrong");
    });
}
