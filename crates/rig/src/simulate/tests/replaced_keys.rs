//! Whoever signed a transfer learns its fate however often the key changes, and nothing of later keys.

use std::time::Duration;

use tollway_gateway::{Privacy, limits::KEY_BLOCKS_UNSAVED_MAX};
use tollway_node::KEY_CHANGES_PARTITION;
use tollway_protocol::{
    AccountId, Code, Height, Payee, Rules, SecretKey, SignedTransfer, Transfer, Version,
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
    async fn final_word(&self, node: usize, privacy: Privacy, signed: SignedTransfer) -> Said {
        let deadline = self.0.elapsed() + PATIENCE;
        loop {
            if let Some(gateway) = self.0.machines[node].gateway() {
                let events = gateway.look_up_with(privacy, vec![signed], Duration::ZERO).await;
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
        for privacy in [Privacy::Private, Privacy::Public] {
            for &(signed, truth) in fates {
                assert_eq!(self.final_word(node, privacy, signed).await, truth, "{privacy:?}");
            }
        }
        assert!(self.gateway(node).shown_transfer(fates[0].0).await.unwrap().receipt.is_some());
    }

    async fn holder_shown(
        &self,
        privacy: Privacy,
        signed: SignedTransfer,
    ) -> Option<SignedTransfer> {
        let gateway = self.gateway(0);
        let mut events = gateway.look_up_with(privacy, vec![signed], Duration::ZERO).await.unwrap();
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
        assert_eq!(scene.holder_shown(Privacy::Private, in_flight).await, Some(cancel));
        assert_eq!(scene.holder_shown(Privacy::Private, rival).await, None);
        assert_eq!(scene.holder_shown(Privacy::Public, rival).await, Some(soon));

        world.sleep(rules.lifetime_max()).await;
        let said = scene.final_word(0, Privacy::Private, rival).await;
        assert_eq!(said, Said::Refused(Code::Duplicate), "an absence would have it paid twice");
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

/// A key is replaced, and its successor pays. Gives `test` a transfer by the old key with that payment's id, and
/// one with a free id. Both could have been ordered before the change, and have expired.
fn after_a_successor_paid(test: impl AsyncFnOnce(&Scene, [SignedTransfer; 2])) {
    Scene::play(forgetful_network(0), async |scene @ Scene(world)| {
        let (old, new) = (&world.seed.account_key(AccountId(5)), &SecretKey::from_seed([2; 32]));
        assert!(scene.pays_within(PATIENCE, 0).await);
        let free = scene.unsent_by(old);
        scene.replace_key(0, None, new).await;
        let id = scene.pay_with(0, Some(new), PAYEE, 1).await.transfer.id;
        world.sleep(LIFETIME).await;
        test(scene, [scene.signed_with(old, Transfer { id, ..free.transfer }), free]).await;
    });
}

/// `journal/bugs/bug-replaced-key-hears-too-much-or-too-little.md` says why these three cannot all pass.
#[test]
#[should_panic(expected = "it tells a taken id from a free one")]
fn known_bug_a_replaced_key_cannot_tell_whether_a_guessed_id_is_taken() {
    after_a_successor_paid(async |scene, [taken, free]| {
        let of_taken = scene.final_word(0, Privacy::Private, taken).await;
        let of_free = scene.final_word(0, Privacy::Private, free).await;
        assert!(of_taken == of_free, "it tells a taken id from a free one");
    });
}

#[test]
#[should_panic(expected = "the second signer gets no certificate")]
fn known_bug_a_replaced_key_gets_a_certificate_as_a_second_signer() {
    after_a_successor_paid(async |scene, [taken, _]| {
        assert!(scene.holder_shown(Privacy::Public, taken).await.is_some());
        let holder = scene.holder_shown(Privacy::Private, taken).await;
        assert!(holder.is_some(), "the second signer gets no certificate");
    });
}

#[test]
#[should_panic(expected = "it gets no outcome")]
fn known_bug_a_replaced_key_gets_an_outcome_for_what_expires_long_after_the_change() {
    after_a_successor_paid(async |scene @ Scene(world), _| {
        let late = scene.unsent_by(&world.seed.account_key(AccountId(5)));
        assert_eq!(scene.final_word(0, Privacy::Public, late).await, Said::Expired);
        let said = scene.final_word(0, Privacy::Private, late).await;
        assert!(said == Said::Expired, "it gets no outcome");
    });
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
