//! Delivery gets past bad nodes, and never claims more than it knows.

use std::time::{Duration, SystemTime};

use tollway_client::{Answer, AnswerChecker, Client, Outcome, Policy};
use tollway_protocol::{
    AccountId, Amount, Code, Height, SignedTransfer, Timestamp,
    stream::{Event, Refusal},
};

use crate::{
    chain::Chain,
    server::{PLENTY, Script, Script::*, Stage},
};

const BRIEF: Duration = Duration::from_secs(2);

fn assert_certified(stage: &Stage, transfers: &[SignedTransfer], outcomes: &[Outcome]) {
    assert_eq!(transfers.len(), outcomes.len());
    for (signed, outcome) in transfers.iter().zip(outcomes) {
        let Outcome::Certified { position, certificate } = outcome else {
            panic!("{outcome:?} with {:?}", stage.world().scripts)
        };
        assert_eq!(Some(*position), stage.world().chain.position(signed));
        assert!(certificate.transfers.contains(signed));
    }
}

/// Enough payments, one after another, that every node has a turn to be first.
async fn pay_in_turn(stage: &Stage, client: &Client, count: usize) {
    for _ in 0..count {
        let transfers = stage.payments(1);
        assert_certified(stage, &transfers, &client.deliver(&transfers, PLENTY).await);
    }
}

fn rows_through(stage: &Stage, node: usize) -> usize {
    stage.world().submitted.iter().filter(|(through, ..)| *through == node).count()
}

#[tokio::test]
async fn no_single_bad_node_stops_a_payment_or_falsifies_its_outcome() {
    let misplace = |event: &mut Event| {
        if let Event::Certified { inclusion, .. } = event {
            inclusion.entry.first_index += 1;
        }
    };
    let mut scripts = vec![Dead, Paused, Censor, ClaimExpired(0), Tamper(misplace)];
    scripts.extend(Code::ALL.iter().map(|&code| Refuse(code, u32::MAX)));
    scripts.extend([Code::BadSignature, Code::Expired, Code::Overloaded].map(OrderAndRefuse));
    let play = async |script: Script| {
        let stage = Stage::new(&[script, Honest, Honest, Honest]).await;
        pay_in_turn(&stage, &stage.client_of([0, 1]), 3).await;
        assert!(matches!(script, Dead) || rows_through(&stage, 0) > 0, "{script:?} had no turn");
    };
    futures::future::join_all(scripts.into_iter().map(play)).await;
}

#[tokio::test]
async fn a_node_that_withholds_is_avoided_and_taken_back_once_it_works() {
    for script in [Paused, Censor] {
        let stage = Stage::new(&[script, Honest]).await;
        let client = stage.client();
        pay_in_turn(&stage, &client, 12).await;
        assert!(rows_through(&stage, 0) < rows_through(&stage, 1) / 2);

        stage.world().scripts[0] = Honest;
        // It sits out turns, not seconds.
        let mut turns = 0..1000;
        while rows_through(&stage, 0) < 200 {
            assert!(turns.next().is_some(), "{script:?} is never taken back");
            client.deliver(&stage.payments(200), PLENTY).await;
        }
    }
}

#[tokio::test]
async fn a_transfer_short_of_reserve_waits_for_funds_and_holds_no_other_up() {
    let stage = Stage::new(&[Honest; 4]).await;
    stage.world().unfunded.insert(AccountId(2));
    let (intake, mut outcomes) = stage.client().pipeline(Policy::default());
    intake.send([(20, stage.payment(2, PLENTY)), (10, stage.payment(1, PLENTY))]).await;
    let mut next = async || {
        let delivered = outcomes.next().await.unwrap();
        (delivered.len(), delivered[0].tag, delivered[0].outcome.position().is_some())
    };
    assert_eq!(next().await, (1, 10, true));
    stage.world().unfunded.clear();
    assert_eq!(next().await, (1, 20, true));
}

#[tokio::test]
async fn a_transfer_that_waited_a_whole_timeout_for_capacity_is_still_sent() {
    let stage = Stage::new(&[Honest; 4]).await;
    stage.world().unfunded.insert(AccountId(2));
    let capacity = tollway_protocol::limits::BATCH_TRANSFERS_MAX;
    let mut transfers = Vec::from_iter((0..capacity).map(|_| stage.payment(2, PLENTY)));
    let last = stage.payment(1, PLENTY);
    transfers.push(last);
    let policy = Policy { timeout: BRIEF, capacity, ..Policy::default() };
    let (intake, mut outcomes) = stage.client().pipeline(policy);
    let send = async move { intake.send((0..).zip(transfers)).await };
    tokio::join!(send, async { while outcomes.next().await.is_some() {} });
    stage.until(|world| world.chain.position(&last).is_some()).await;
}

#[tokio::test]
async fn a_large_load_is_spread_over_the_nodes_and_found_again_after_a_crash() {
    let stage = Stage::new(&[Honest; 4]).await;
    let transfers = stage.payments(4096);
    assert_certified(&stage, &transfers, &stage.client().deliver(&transfers, PLENTY).await);
    assert!((0..4).all(|node| rows_through(&stage, node) > 0));

    let transfers = &transfers[..3];
    assert_certified(&stage, transfers, &stage.client().deliver(transfers, PLENTY).await);
    assert_certified(&stage, transfers, &stage.client().resolve(transfers, PLENTY).await);
}

#[tokio::test]
async fn resolving_submits_nothing_and_ends_in_expiry() {
    let stage = Stage::new(&[Dead, Honest, Honest, Honest]).await;
    let outcomes = stage.client().resolve(&[stage.payment(1, BRIEF)], PLENTY).await;
    assert_eq!(outcomes, [Outcome::Expired { last_refusal: None }]);
    assert!(stage.world().submitted.is_empty());
}

#[tokio::test]
async fn an_expiry_is_learned_through_a_balancer_of_connections_and_leaves_none_but_one_open() {
    let stage = Stage::new(&[Honest; 7]).await;
    stage.world().unfunded.insert(AccountId(1));
    let client = stage.client_through_balancer().await;
    let outcomes = client.deliver(&[stage.payment(1, BRIEF)], PLENTY).await;
    assert!(matches!(outcomes[..], [Outcome::Expired { .. }]), "{outcomes:?}");
    stage.until(|world| world.balanced_connections <= 1).await;
}

#[tokio::test]
async fn a_transfer_that_is_never_funded_expires_with_the_reason() {
    let stage = Stage::new(&[Honest; 7]).await;
    stage.world().unfunded.insert(AccountId(1));
    let outcomes = stage.client().deliver(&[stage.payment(1, 3 * BRIEF)], PLENTY).await;
    assert_eq!(outcomes, [Outcome::Expired { last_refusal: Some(Code::InsufficientReserve) }]);
}

#[tokio::test]
async fn a_node_that_is_not_ready_hides_no_earlier_refusal() {
    let stage = Stage::new(&[Refuse(Code::NotController, 0)]).await;
    let (client, signed) = (stage.client(), stage.payment(1, PLENTY));
    let delivery = tokio::spawn(async move { client.deliver(&[signed], PLENTY).await });
    // A second submission shows that the answer to the first was heard.
    for next in [Refuse(Code::NotReady, 0), ClaimExpired(0)] {
        let before = stage.world().submitted.len();
        stage.until(|world| world.submitted.len() >= before + 2).await;
        stage.world().scripts[0] = next;
    }
    let last_refusal = Some(Code::NotController);
    assert_eq!(delivery.await.unwrap(), [Outcome::Expired { last_refusal }]);
}

#[tokio::test]
async fn the_word_of_f_validators_is_not_an_expiry_however_many_nodes_repeat_it() {
    let liars = [ClaimExpired(0), ClaimExpired(1), ClaimExpired(0), ClaimExpired(1)];
    let stage = Stage::new(&[&liars[..], &[Honest; 3]].concat()).await;
    let outcomes = stage.client_of(0..4).deliver(&stage.payments(1), BRIEF).await;
    assert!(matches!(outcomes[0], Outcome::Unknown { .. }), "{outcomes:?}");

    stage.world().scripts[3] = ClaimExpired(2);
    let outcomes = stage.client_of(0..4).deliver(&stage.payments(1), PLENTY).await;
    assert_eq!(outcomes, [Outcome::Expired { last_refusal: None }]);
}

#[tokio::test]
async fn more_than_f_retired_keys_forge_no_expiry_for_a_client_that_has_not_heard_of_the_handover()
{
    let stage = Stage::new(&[Retired(0), Retired(1), Honest, Honest]).await;
    let paid = stage.payments(1);
    stage.client_of(2..4).deliver(&paid, PLENTY).await;
    let outcomes = stage.client_of(0..2).resolve(&paid, BRIEF).await;
    assert!(matches!(outcomes[0], Outcome::Unknown { .. }), "{outcomes:?}");
}

#[tokio::test]
async fn a_liar_under_many_names_cannot_have_a_paid_transfer_called_unpaid() {
    let stage = Stage::new(&[OrderAndRefuse(Code::BadSignature), Honest, Honest, Honest]).await;
    let transfers = stage.payments(1);
    let outcomes = stage.client_with_aliases(&[0, 0, 0]).deliver(&transfers, PLENTY).await;
    assert!(matches!(outcomes[0], Outcome::Unknown { .. }), "{outcomes:?}");
    pay_in_turn(&stage, &stage.client_with_aliases(&[0, 0, 0, 1]), 4).await;
}

#[tokio::test]
async fn bytes_of_another_network_end_in_doubt_with_the_reason() {
    let stage = Stage::new(&[Honest; 4]).await;
    let foreign = Chain::new(1).payment(AccountId(1), stage.payment(1, PLENTY).transfer.expires_at);
    let outcomes = stage.client().deliver(&[foreign], Duration::MAX).await;
    let last_refusal = Some(Code::BadSignature);
    assert_eq!(outcomes, [Outcome::Unknown { last_refusal, always_refused: true }]);
}

#[tokio::test]
async fn bytes_whose_sender_no_node_finds_end_in_doubt_once_nothing_more_can_be_learnt() {
    let stage = Stage::new(&[Refuse(Code::UnknownAccount, 0); 4]).await;
    let (client, signed) = (stage.client(), stage.payment(1, BRIEF));
    let delivery =
        tokio::time::timeout(PLENTY, async { client.deliver(&[signed], Duration::MAX).await });
    let last_refusal = Some(Code::UnknownAccount);
    assert_eq!(delivery.await.unwrap(), [Outcome::Unknown { last_refusal, always_refused: true }]);
    assert!(
        Timestamp::from(SystemTime::now()) > signed.transfer.expires_at,
        "the sender might have opened"
    );
}

/// A network with a lower fee may have made the payment. Validators sign no absence of such bytes.
#[tokio::test]
async fn a_fee_limit_that_is_too_low_here_is_unpaid_only_on_the_validators_word() {
    let stage = Stage::new(&[Refuse(Code::BadSignature, 0); 4]).await;
    let mut signed = stage.payment(1, BRIEF);
    signed.transfer.fee_limit = Amount::ZERO;
    let outcomes = stage.client().deliver(&[signed], PLENTY).await;
    assert!(matches!(outcomes[0], Outcome::Unknown { .. }), "{outcomes:?}");

    stage.world().scripts.fill(Honest);
    let outcomes = stage.client().deliver(&[signed], PLENTY).await;
    assert_eq!(outcomes, [Outcome::Expired { last_refusal: Some(Code::FeeLimitTooLow) }]);
    assert!(stage.world().submitted.is_empty());
}

#[tokio::test]
async fn invalid_terms_are_refused_without_asking_anyone() {
    let stage = Stage::new(&[Dead]).await;
    let mut signed = stage.payment(1, PLENTY);
    signed.transfer.amount = Amount::ZERO;
    let outcomes = stage.client().deliver(&[signed], PLENTY).await;
    assert_eq!(outcomes, [Outcome::Refused(Code::ZeroAmount)]);
}

#[tokio::test]
async fn a_deadline_ends_in_doubt_whatever_the_nodes_do() {
    for script in [Dead, Paused, Censor, Refuse(Code::Overloaded, u32::MAX)] {
        let stage = Stage::new(&[script; 4]).await;
        let outcomes = stage.client().deliver(&stage.payments(1), BRIEF / 2).await;
        assert!(matches!(outcomes[0], Outcome::Unknown { .. }), "{script:?}: {outcomes:?}");
    }
}

#[tokio::test]
async fn a_node_that_accepts_a_transfer_and_then_lacks_its_block_has_not_refused_it() {
    let lack_block = |event: &mut Event| {
        if let Event::Certified { rows, .. } = event {
            let refusal = Refusal { row: rows[0], code: Code::Pruned, retry_after_ms: u32::MAX };
            *event = Event::Refused(vec![refusal]);
        }
    };
    let stage = Stage::new(&[Tamper(lack_block)]).await;
    let (intake, mut outcomes) = stage.client().pipeline(Policy::default());
    let signed = stage.payment(1, PLENTY);
    intake.send([(0, signed)]).await;
    stage.until(|world| world.chain.position(&signed).is_some()).await;
    stage.world().scripts.fill(Refuse(Code::NotReady, u32::MAX));
    stage.until(|world| world.submitted.len() > 1).await;
    intake.abandon().await;
    let outcome = outcomes.next().await.unwrap().remove(0).outcome;
    assert!(matches!(outcome, Outcome::Unknown { always_refused: false, .. }), "{outcome:?}");
}

#[tokio::test]
async fn giving_up_says_whether_any_node_may_still_hold_the_transfer() {
    for (first, always_refused) in [(Honest, true), (Dead, true), (Censor, false)] {
        let stage = Stage::new(&[first, Honest]).await;
        stage.world().unfunded.insert(AccountId(1));
        let (intake, mut outcomes) = stage.client().pipeline(Policy::default());
        intake.send([(0, stage.payment(1, PLENTY))]).await;
        stage.until(|world| world.submitted.iter().filter(|row| row.0 == 1).count() >= 5).await;
        // With every node refusing, a request that is under way at the end changes nothing.
        let asked = {
            let mut world = stage.world();
            world.scripts.fill(Refuse(Code::InsufficientReserve, u32::MAX));
            world.submitted.len()
        };
        stage.until(|world| world.submitted.len() > asked).await;
        tokio::time::sleep(BRIEF).await;
        intake.abandon().await;
        let last_refusal = Some(Code::InsufficientReserve);
        let outcome = outcomes.next().await.unwrap().remove(0).outcome;
        assert_eq!(outcome, Outcome::Unknown { last_refusal, always_refused }, "{first:?}");
    }
}

#[tokio::test]
async fn a_full_pipeline_makes_its_sender_wait_until_outcomes_are_read() {
    let stage = Stage::new(&[Honest]).await;
    let policy = Policy { capacity: 1024, ..Policy::default() };
    let (intake, mut outcomes) = stage.client().pipeline(policy);
    intake.send((0..).zip(stage.payments(1024))).await;
    let mut one_more = Box::pin(intake.send([(1024, stage.payment(1, PLENTY))]));
    assert!(tokio::time::timeout(BRIEF / 2, &mut one_more).await.is_err());
    outcomes.next().await.unwrap();
    tokio::time::timeout(PLENTY, one_more).await.unwrap();
}

#[tokio::test]
async fn an_endless_linger_still_gives_every_transfer_an_outcome() {
    let stage = Stage::new(&[Honest]).await;
    let policy = Policy { linger: Duration::MAX, timeout: BRIEF, ..Policy::default() };
    let (intake, mut outcomes) = stage.client().pipeline(policy);
    for tag in 0..2 {
        intake.send([(tag, stage.payment(1, PLENTY))]).await;
        assert_eq!(outcomes.next().await.expect("the driver has died")[0].tag, tag);
    }
}

/// Each such certificate keeps its own copy of the headers, up to a megabyte for a row.
#[tokio::test]
#[should_panic(expected = "later headers")]
async fn known_bug_a_liar_cannot_pad_the_certificates_that_a_caller_keeps() {
    let stage = Stage::new(&[Honest]).await;
    let signed = stage.payment(1, PLENTY);
    assert_certified(&stage, &[signed], &stage.client().deliver(&[signed], PLENTY).await);
    let chain = &mut stage.world().chain;
    let mut inclusion = chain.certificate(chain.position(&signed).unwrap()).inclusion;
    for _ in 0..100 {
        chain.commit(chain.tip().time.plus(Duration::from_millis(100)), vec![]);
    }
    let later = inclusion.finality.header.height.next().0..=chain.tip().height.0;
    let header = |height| chain.block(Height(height)).1.header.clone();
    inclusion.finality.descendants = later.map(header).collect();
    inclusion.finality.finalization = chain.block(chain.tip().height).1.finalization.clone();

    let padded = Event::Certified { rows: vec![0], inclusion: inclusion.into() };
    if let Ok(Answer::Certified { certificate, .. }) =
        AnswerChecker::new(chain.spec.clone(), vec![signed]).check(padded)
    {
        let kept = certificate.inclusion.finality.descendants.len();
        assert!(kept < 100, "it keeps {kept} later headers");
    }
}
