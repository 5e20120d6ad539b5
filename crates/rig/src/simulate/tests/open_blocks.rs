//! What becomes of certified transfers whose block is still open: in look-ups, after a power cut, in an
//! export, under a choice of chain and beside another chain.

mod exports;

use std::{num::NonZeroU8, time::Duration};

use tollway_gateway::Privacy;
use tollway_node::Choice;
use tollway_p2p::Channel;
use tollway_protocol::{
    Certificate, Code, Header, Nonce, Position, ProofError, Rules, SecretKey, SignedTransfer,
    Transfer,
    api::{AccountQuery, FreshnessQuery, Stage},
    stream::Event,
};

use super::{
    Plan, calm_network,
    scene::{CALLER, Said, Scene},
};
use crate::{
    check::Heard,
    simulate::{
        disk::Image,
        wires::{Group, Traffic},
    },
};

const PATIENCE: Duration = Duration::from_secs(30);
const FOLLOWER: usize = 4;

fn sliced(seed: u64) -> Plan {
    Plan { has_follower: true, ..calm_network(seed, Rules::default()) }
}

/// A transfer, and what its certificate says.
#[derive(Clone, Debug)]
struct Paid {
    signed: SignedTransfer,
    header: Header,
    position: Position,
}

impl Scene {
    async fn certificate_in(
        &self,
        signed: SignedTransfer,
        mut events: tollway_gateway::Events,
    ) -> Option<Paid> {
        while let Some(event) = events.next().await {
            if let Event::Certified { inclusion, .. } = event {
                let header = inclusion.finality.header.clone();
                let certificate = Certificate { transfers: vec![signed], inclusion: *inclusion };
                let position = certificate.verify(&self.0.spec).expect("it is true")[0];
                return Some(Paid { signed, header, position });
            }
        }
        None
    }

    async fn pay(&self, node: usize, signed: SignedTransfer) -> Option<Paid> {
        let events = self.gateway(node).submit(CALLER, vec![signed], self.0.wait()).await.ok()?;
        self.certificate_in(signed, events).await
    }

    async fn find(&self, node: usize, signed: SignedTransfer) -> Option<Paid> {
        let events = self.gateway(node).look_up(vec![signed], Duration::ZERO).await.ok()?;
        self.certificate_in(signed, events).await
    }

    /// Pays one fare after another, until one is certified by a slice whose number `is_wanted`. Returns them all.
    async fn pay_into_slice(&self, node: usize, is_wanted: impl Fn(u8) -> bool) -> Vec<Paid> {
        let (mut all, deadline) = (Vec::<Paid>::new(), self.0.elapsed() + PATIENCE);
        while !all.last().is_some_and(|paid| paid.header.slice().is_some_and(&is_wanted)) {
            assert!(self.0.elapsed() < deadline, "no such slice came");
            match self.pay(node, self.fare()).await {
                Some(paid) => all.push(paid),
                None => self.0.sleep(self.0.interval()).await,
            }
        }
        all
    }

    /// The same, for an early slice that every node then has.
    async fn open_a_block(&self) -> Paid {
        self.0.sleep(Duration::from_secs(5)).await;
        let paid = self.pay_into_slice(0, |number| number <= 2).await.pop().expect("there is one");
        let has_it =
            |node| self.status(node).open_slice.is_some_and(|it| it.hash == paid.header.hash());
        assert!(self.within(self.0.interval() / 8, || (0..=FOLLOWER).all(has_it)).await);
        paid
    }

    fn cut_all_power(&self) -> Vec<Image> {
        self.0.machines.iter().map(|machine| machine.stop(&self.0, true)).collect()
    }

    async fn start_on(&self, disks: impl IntoIterator<Item = (usize, Image)>) {
        disks.into_iter().for_each(|(node, disk)| self.0.machines[node].start(&self.0, disk));
        self.0.sleep(Duration::from_secs(2)).await;
    }

    /// Gives every machine a choice of the block before this slice, and of `named`.
    fn choose_before(&self, slice: &Header, named: Option<&Header>) {
        let (height, hash) = (slice.height.minus(1), slice.parent);
        let (number, slice) = (NonZeroU8::MIN, named.map(Header::hash));
        for machine in &self.0.machines {
            *machine.choice.lock() =
                Some(Choice { number, height, hash, slice, handover_view: None });
        }
    }

    /// Why the node last stopped by itself.
    fn last_words(&self, node: usize) -> String {
        let record = self.0.record.lock();
        let own =
            record.history.diaries[0].exchanges.iter().filter(|it| it.node == Some(node as u16));
        let mut reasons = own.filter_map(|exchange| match &exchange.heard {
            Heard::Stopped(reason) => Some(reason.clone()),
            _ => None,
        });
        reasons.next_back().unwrap_or_default()
    }
}

#[test]
fn any_node_proves_a_transfer_of_an_open_block_to_a_look_up_or_a_second_submission() {
    Scene::play(sliced(0), async |scene| {
        let paid = scene.open_a_block().await;
        // It is a duplicate, as after the close, and the same node has the proof.
        let submit_again = async |node| {
            let events =
                scene.gateway(node).submit(CALLER, vec![paid.signed], scene.0.wait()).await;
            assert_eq!(Said::last_of(events).await, Said::Refused(Code::Duplicate), "node {node}");
            scene.find(node, paid.signed).await
        };
        let found = futures::join!(
            scene.find(1, paid.signed),
            scene.find(FOLLOWER, paid.signed),
            submit_again(0),
            submit_again(2),
            submit_again(FOLLOWER),
        );
        for (case, found) in <[_; 5]>::from(found).into_iter().enumerate() {
            let found = found.unwrap_or_else(|| panic!("case {case}"));
            assert_eq!(
                (found.position, &found.header),
                (paid.position, &paid.header),
                "case {case}"
            );
        }
        assert_eq!(scene.status(2).pending, 0, "it took the transfer again");

        let mut rival = paid.signed.transfer;
        rival.amount.0 += 1;
        let said = scene.look_up(3, scene.0.sign(rival)).await;
        assert_eq!(said, Said::Refused(Code::Duplicate));
        let stranger = SecretKey::from_seed([9; 32]);
        let guess = Transfer { to: rival.to.with_key(Some(stranger.public())), ..rival };
        let said = scene.submit(3, guess.sign(&scene.0.spec, &stranger)).await;
        assert_eq!(said, Said::Refused(Code::WrongKey));
        assert!(scene.height(3) < paid.header.height.0, "the block was closed meanwhile");
    });
}

#[test]
fn a_look_up_that_waits_is_answered_by_the_slice_that_comes() {
    Scene::play(sliced(0), async |scene| {
        scene.open_a_block().await;
        let fare = scene.fare();
        let waiting = scene.gateway(3).look_up(vec![fare], scene.0.wait()).await.unwrap();
        let (found, paid) = futures::join!(scene.certificate_in(fare, waiting), scene.pay(0, fare));
        let (found, paid) = (found.unwrap(), paid.unwrap());
        assert!(paid.header.is_slice());
        assert_eq!((found.position, found.header), (paid.position, paid.header));
    });
}

#[test]
fn an_open_block_is_waited_for_and_its_slice_shown_only_to_those_who_ask() {
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        let Paid { header, .. } = scene.open_a_block().await;
        let (gateway, nonce) = (scene.gateway(1), Nonce([7; 16]));
        let fresh = async |slices| {
            gateway.freshness(FreshnessQuery { nonce, slices }).await.unwrap().proof.0
        };
        let (block, asked, unasked) =
            futures::join!(gateway.block(header.height), fresh(true), fresh(false));

        let whole = block.unwrap().finality.unwrap().0.verify(&world.spec).unwrap().clone();
        assert_eq!((whole.height, whole.parent), (header.height, header.parent));
        assert_eq!(unasked.verify(&world.spec, nonce), Ok(&whole));
        assert_eq!(asked.verify_prefix(&world.spec, nonce), Ok(&header));
        assert_eq!(asked.verify(&world.spec, nonce), Err(ProofError::Slice));
    });
}

#[test]
fn a_payments_status_and_a_proved_balance_do_not_wait_for_the_close() {
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        let Paid { signed, header, position } = scene.open_a_block().await;
        let Transfer { from, id, expires_at, .. } = signed.transfer;
        let check = async |node| {
            let gateway = scene.gateway(node);
            let proved = AccountQuery { min_height: None, proof: true };
            let (any, meant, other, account) = futures::join!(
                gateway.transfer(from, id, None),
                gateway.transfer(from, id, Some(expires_at)),
                gateway.transfer(from, id, Some(expires_at.plus(Duration::from_millis(1)))),
                gateway.account(from, proved),
            );
            for report in [any.unwrap(), meant.unwrap()] {
                assert_eq!((report.status, report.position), (Stage::Ordered, Some(position)));
                assert_eq!(report.certificate.unwrap().0.verify(&world.spec), Ok(vec![position]));
            }
            assert_eq!(other.unwrap().status, Stage::Unknown);
            let account = account.unwrap();
            let proven = account.proof.unwrap().0.verify(&world.spec, from);
            assert_eq!(proven, Ok((account.balance, header.carried.height)));
            assert!(account.settled && scene.height(node) < header.height.0, "node {node}");
        };
        futures::future::join_all([0, 2, FOLLOWER].map(check)).await;
    });
}

#[test]
fn a_private_node_shows_an_open_blocks_transfer_only_to_whoever_has_its_bytes() {
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        let Paid { signed, header, position } = scene.open_a_block().await;
        let gateway = scene.gateway(2).with_privacy(Privacy::Private);
        let look_up = async |signed| gateway.look_up(vec![signed], Duration::ZERO).await;
        let found = scene.certificate_in(signed, look_up(signed).await.unwrap()).await;
        assert_eq!(found.map(|it| it.position), Some(position));
        assert_eq!(gateway.shown_transfer(signed).await.unwrap().position, Some(position));

        let stranger = SecretKey::from_seed([9; 32]);
        let guess_at = async |transfer: Transfer| {
            let guess = transfer.sign(&world.spec, &stranger);
            let submitted = gateway.submit(CALLER, vec![guess], Duration::ZERO).await;
            let shown = gateway.shown_transfer(guess).await.map(|it| it.status);
            let said = [Said::last_of(submitted).await, Said::last_of(look_up(guess).await).await];
            (said, shown.map_err(|rejection| rejection.code))
        };
        let (paid, unpaid) =
            futures::join!(guess_at(signed.transfer), guess_at(scene.fare().transfer));
        assert_eq!(paid, unpaid);
        assert!(scene.height(2) < header.height.0, "the block was closed meanwhile");
    });
}

#[test]
fn a_lone_private_node_proves_the_bytes_that_it_has_and_answers_all_guesses_alike() {
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        let (closed, open) = (scene.open_a_block().await, scene.open_a_block().await);
        scene.start_on([(0, scene.cut_all_power().remove(0))]).await;
        let gateway = scene.gateway(0).with_privacy(Privacy::Private);
        let ask = async |rows: Vec<SignedTransfer>| {
            let (began, count) = (world.elapsed(), rows.len());
            let said = Said::of_each(gateway.look_up(rows, Duration::ZERO).await, count).await;
            (said, (world.elapsed() - began).as_millis() / 10)
        };
        assert_eq!(ask(vec![closed.signed, open.signed]).await.0, [Said::Certified; 2]);

        let guess = |transfer: Transfer| transfer.sign(&world.spec, &SecretKey::from_seed([9; 32]));
        let unpaid = ask(vec![closed.signed, guess(scene.fare().transfer)]).await;
        assert_eq!(unpaid.0, [Said::Certified, Said::Refused(Code::NotReady)]);
        for paid in [&closed, &open].map(|paid| guess(paid.signed.transfer)) {
            assert_eq!(ask(vec![closed.signed, paid]).await, unpaid);
            let alone = gateway.look_up(vec![paid], Duration::ZERO).await;
            assert_eq!(alone.err().map(|rejection| rejection.code), Some(Code::NotReady));
        }
    });
}

#[test]
fn a_fresh_slice_is_proved_at_once_though_a_validator_does_not_answer() {
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        let Paid { header, .. } = scene.open_a_block().await;
        let ([asked, .., silent], nonce) = (scene.by_turn(), Nonce([7; 16]));
        world.machines[silent].ailments.lock().pauses += 1;
        let fresh = scene.gateway(asked).freshness(FreshnessQuery { nonce, slices: true }).await;
        assert_eq!(fresh.unwrap().proof.0.verify_prefix(&world.spec, nonce), Ok(&header));
        assert!(scene.height(asked) < header.height.0, "it waited for the close");
    });
}

/// The payment cannot leave its gateway, so the cancel or the decline is sure to come first.
#[test]
fn a_payment_that_waits_hears_of_its_cancel_from_the_slice_that_has_it() {
    for is_by_payee in [false, true] {
        Scene::play(sliced(0), async |scene @ Scene(world)| {
            let open = scene.open_a_block().await.header.height;
            scene.lose(
                0,
                [FOLLOWER],
                Group::from_iter(0..FOLLOWER),
                Traffic::On(Channel::Forwards),
            );
            let (fare, spec) = (scene.fare(), &world.spec);
            let cancel =
                if is_by_payee { fare.decline(spec) } else { Some(fare.transfer.cancel(spec)) };
            let cancel = cancel.map(|it| it.sign(spec, &world.seed.account_key(it.signer())));
            let waiting = scene.gateway(FOLLOWER).submit(CALLER, vec![fare], world.wait()).await;
            let (said, cancelled) =
                futures::join!(Said::last_of(waiting), scene.pay(0, cancel.unwrap()));
            assert_eq!(said, Said::Refused(Code::Duplicate));
            assert!(cancelled.unwrap().header.is_slice() && scene.height(FOLLOWER) < open.0);
        });
    }
}

/// The block log is all that a backup has of it.
#[test]
fn a_lone_node_proves_its_slice_after_a_power_cut_by_its_log_or_by_the_other_copy() {
    for seed in 0..4 {
        Scene::play(sliced(seed), async |scene @ Scene(world)| {
            let paid = scene.pay_into_slice(FOLLOWER, |_| true).await.pop().unwrap();
            let disk = scene.cut_all_power().remove(FOLLOWER);
            let proof = tollway_protocol::encode(&paid.header);
            assert!(disk.contains("open", &proof), "seed {seed}: only the log has it");
            for disk in [disk.clone(), disk.clone().with_flipped_bits("open"), disk.only("blocks")]
            {
                scene.start_on([(FOLLOWER, disk)]).await;
                let found = scene.find(FOLLOWER, paid.signed).await.expect("it has the slice");
                assert_eq!((found.position, &found.header), (paid.position, &paid.header));
                world.machines[FOLLOWER].stop(world, false);
            }
        });
    }
}

#[test]
fn after_a_power_cut_in_mid_block_the_chain_goes_on_with_every_certified_transfer_in_its_place() {
    for seed in 0..4 {
        Scene::play(sliced(seed), async |scene| {
            let all = scene.pay_into_slice(seed as usize, |number| number > 2).await;
            scene.start_on(scene.cut_all_power().into_iter().enumerate()).await;
            assert!(scene.pays_within(PATIENCE, 0).await, "seed {seed}");
            for paid in all {
                assert_eq!(
                    scene.find(0, paid.signed).await.map(|it| it.position),
                    Some(paid.position)
                );
            }
        });
    }
}

#[test]
fn a_choice_that_gives_up_a_slice_is_refused_and_one_that_names_it_closes_it() {
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        let first = scene.open_a_block().await;
        let behind = world.machines[3].stop(world, true);
        let last = scene.pay(0, scene.fare()).await.expect("three are a quorum");
        assert!(last.header.is_slice() && last.header.height == first.header.height);
        let mut disks =
            Vec::from_iter([0, 1, 2, FOLLOWER].map(|it| world.machines[it].stop(world, true)));
        disks.insert(3, behind);

        for named in [None, Some(&first.header)] {
            scene.choose_before(&last.header, named);
            scene.start_on([(0, disks[0].clone())]).await;
            let advice = format!("add `slice = \"{}\"`", last.header.hash());
            assert!(world.machines[0].process().is_none(), "it took {named:?}");
            assert!(scene.last_words(0).contains(&advice), "{}", scene.last_words(0));
            world.machines[0].stop(world, false);
        }

        // Validator 3 has only the earlier slice, and is needed for a quorum.
        scene.choose_before(&last.header, Some(&last.header));
        scene.start_on([0, 1, 3, FOLLOWER].map(|node| (node, disks[node].clone()))).await;
        assert!(scene.pays_within(PATIENCE, 0).await);
        scene.start_on([(2, Image::default())]).await;
        assert!(scene.within(PATIENCE, || scene.height(2) > last.header.height.0).await);
        for node in 0..=FOLLOWER {
            for paid in [&first, &last] {
                let found = scene.find(node, paid.signed).await.expect("it was certified");
                assert_eq!(found.position, paid.position, "node {node}");
                assert_eq!(found.header.transfers, last.header.count(), "node {node}");
            }
        }
    });
}

/// Three validators are put back to an earlier slice of the same block, and go on from there.
#[test]
fn a_node_whose_slice_another_chain_does_not_begin_with_halts_and_still_proves_it() {
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        let first = scene.open_a_block().await;
        let earlier = Vec::from_iter(world.machines.iter().map(|it| it.image()));
        let lost = scene.pay(0, scene.fare()).await.unwrap();
        assert!(lost.header.is_slice() && lost.header.height == first.header.height);
        let own = scene.cut_all_power().remove(0);

        scene.start_on((1..=3).map(|node| (node, earlier[node].clone()))).await;
        assert!(scene.pays_within(PATIENCE, 1).await);
        scene.start_on([(0, own)]).await;
        let have_halted = || (0..4).all(|node| scene.status(node).conflicting_chain);
        assert!(scene.within(PATIENCE, have_halted).await);
        for _ in 0..2 {
            let found = scene.find(0, lost.signed).await.expect("it keeps to its own chain");
            assert_eq!((found.position, &found.header), (lost.position, &lost.header));
            scene.start_on([(0, world.machines[0].stop(world, true))]).await;
            assert!(scene.status(0).conflicting_chain);
        }
    });
}

/// Two runs of one seed differ only from the first fare on. So both chains have the same parent and time at
/// that height, and the second has more entries.
#[test]
fn two_chains_that_differ_only_in_the_entries_of_an_open_block_halt_each_other() {
    let mut first = None;
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        scene.open_a_block().await;
        let paid = scene.pay(FOLLOWER, scene.fare()).await.unwrap();
        first = Some((paid, world.machines[FOLLOWER].stop(world, true)));
    });
    let (lost, disk) = first.unwrap();
    Scene::play(sliced(0), async |scene @ Scene(world)| {
        scene.open_a_block().await;
        let mut other = scene.fare().transfer;
        other.amount.0 += 1;
        scene.pay(FOLLOWER, world.sign(other)).await.unwrap();
        let later = scene.pay(FOLLOWER, scene.fare()).await.unwrap().header;
        let shared = |header: &Header| (header.height, header.parent, header.time, header.carried);
        assert_eq!(shared(&later), shared(&lost.header));
        assert!(lost.header.is_slice() && later.entries > lost.header.entries);

        world.machines[FOLLOWER].stop(world, false);
        world.sleep(2 * world.interval()).await;
        scene.start_on([(FOLLOWER, disk)]).await;
        let have_halted = || (0..=FOLLOWER).all(|node| scene.status(node).conflicting_chain);
        assert!(scene.within(PATIENCE, have_halted).await);
        assert_eq!(scene.height(FOLLOWER), lost.header.height.0 - 1);
        assert_eq!(scene.find(FOLLOWER, lost.signed).await.unwrap().header, lost.header);
    });
}
