//! Every refusal, from one liar and from all nodes, through each call.

use std::time::Duration;

use futures::{StreamExt, stream};
use tollway_client::{Canceller, Client, OrderOutcome, Outcome, Update};
use tollway_protocol::{
    AccountId, Action, Amount, Code, Declines, Nonce, Order, Payee, SecretKey, stream::Refusal,
};

use crate::{
    chain::{OPENING_BALANCE, SEED},
    server::{PLENTY, Script, Stage},
};

const RIDER: AccountId = AccountId(1);

/// Those that decline a plain payment. `unknown_hold` and `tap_too_early` cannot be about one.
const DECLINES: [Code; 15] = [
    Code::InsufficientReserve,
    Code::UnknownAccount,
    Code::BadSignature,
    Code::AccountsFull,
    Code::NotEnabled,
    Code::WrongKey,
    Code::Frozen,
    Code::TooManyHolds,
    Code::OverHold,
    Code::NotController,
    Code::TapUsed,
    Code::TapExpired,
    Code::NoMandate,
    Code::OverCap,
    Code::TooManyMandates,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Deliver,
    Pay,
    PayOrCancel,
    Gate,
    GateOrCancel,
}

const CALLS: [Call; 5] =
    [Call::Deliver, Call::Pay, Call::PayOrCancel, Call::Gate, Call::GateOrCancel];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Paid,
    Declined(Code),
    Cancelled,
    Unknown,
}

fn fare_of(stage: &Stage, amount: Amount) -> Order {
    let (placed_at, to) = (stage.world().chain.tip().time, Payee::Account(AccountId(2)));
    Order::new("fare", placed_at, RIDER, to, amount).unwrap()
}

fn fare(stage: &Stage) -> Order {
    fare_of(stage, Amount(250))
}

/// The first that a caller would act on.
async fn answer(call: Call, client: &Client, order: Order, limit: Duration) -> Answer {
    let key = SEED.account_key(RIDER);
    let update = match call {
        Call::Deliver => {
            let signed = order.attempt(client.spec(), 0).sign(client.spec(), &key);
            return match client.deliver_each(vec![signed], limit).next().await.unwrap()[0].1 {
                Update::Declined(code) => Answer::Declined(code),
                Update::Done(Outcome::Certified { .. }) => Answer::Paid,
                Update::Done(Outcome::Unknown { .. }) => Answer::Unknown,
                ref other => panic!("{other:?}"),
            };
        }
        Call::Pay => {
            client.pay_each(vec![(order, key.into())], limit).next().await.unwrap().remove(0).1
        }
        Call::PayOrCancel => {
            let orders = vec![(order, key.into())];
            let updates = client.pay_each_or_cancel(orders, Canceller::Payer, limit);
            Update::Done(updates.outcomes().await.remove(0))
        }
        Call::Gate => client.pay_within(&order, key, None, limit).await,
        Call::GateOrCancel => client.pay_within(&order, key, Some(Canceller::Payer), limit).await,
    };
    match update {
        Update::Declined(code) => Answer::Declined(code),
        Update::Done(OrderOutcome::Paid(_)) => Answer::Paid,
        Update::Done(OrderOutcome::Cancelled(_)) => Answer::Cancelled,
        Update::Done(OrderOutcome::Unknown { .. }) => Answer::Unknown,
        other => panic!("{other:?}"),
    }
}

/// Each case has a runtime of its own, which stops its stage's blocks when it ends.
async fn for_each_case<Check: Future>(
    codes: &[Code],
    check: impl Fn(Code, Call) -> Check + Copy + Send + 'static,
) {
    let cases = codes.iter().flat_map(|&code| CALLS.map(|call| (code, call)));
    let run = |(code, call)| async move {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        let case = move || _ = runtime().unwrap().block_on(check(code, call));
        tokio::task::spawn_blocking(case).await.unwrap();
    };
    stream::iter(cases).for_each_concurrent(6, run).await;
}

fn has_seen_cancel(stage: &Stage) -> bool {
    stage.world().submitted.iter().any(|(_, signed)| signed.transfer.is_cancel())
}

#[tokio::test]
async fn no_code_from_one_listed_liar_declines_or_ends_a_funded_payment() {
    for_each_case(Code::ALL, |code, call| async move {
        let stage = Stage::new(&[Script::FirstRefuses(code); 4]).await;
        let answer = answer(call, &stage.client(), fare(&stage), PLENTY).await;
        assert_eq!((answer, has_seen_cancel(&stage)), (Answer::Paid, false), "{code:?}, {call:?}");
    })
    .await;
}

#[tokio::test]
async fn no_code_from_one_liar_behind_a_balancer_declines_or_ends_a_funded_payment() {
    for_each_case(Code::ALL, |code, call| async move {
        let stage = Stage::new(&[Script::FirstRefuses(code); 4]).await;
        let answer = answer(call, &stage.client_through_proxy().await, fare(&stage), PLENTY).await;
        assert_eq!((answer, has_seen_cancel(&stage)), (Answer::Paid, false), "{code:?}, {call:?}");
    })
    .await;
}

#[tokio::test]
async fn a_liar_that_keeps_the_clients_connection_or_signs_nothing_declines_no_funded_payment() {
    for_each_case(&[Code::Frozen, Code::BadSignature], |code, call| async move {
        for unsigning in [0..0, 0..1, 0..4] {
            let stage = Stage::new(&[Script::FirstRefuses(code); 4]).await;
            stage.world().unsigning.extend(unsigning);
            let client = stage.client_through_balancer().await;
            let answer = answer(call, &client, fare(&stage), PLENTY).await;
            assert_eq!(answer, Answer::Paid, "{code:?}, {call:?}");
        }
    })
    .await;
}

#[tokio::test]
async fn a_decline_from_all_nodes_is_heard_through_a_list_or_a_balancer_and_from_older_nodes() {
    for_each_case(&DECLINES, |code, call| async move {
        let expected = match call {
            Call::Deliver | Call::Pay | Call::Gate => Answer::Declined(code),
            Call::PayOrCancel | Call::GateOrCancel => Answer::Cancelled,
        };
        for way in ["list", "balancer", "older nodes"] {
            let stage = Stage::new(&[Script::Decline(code); 4]).await;
            if way == "older nodes" {
                stage.world().unsigning.extend(0..4);
            }
            let client = match way {
                "balancer" => stage.client_through_proxy().await,
                _ => stage.client(),
            };
            let answer = answer(call, &client, fare(&stage), PLENTY).await;
            assert_eq!(answer, expected, "{code:?}, {call:?}, {way}");
        }
    })
    .await;
}

#[tokio::test]
async fn no_other_code_declines_or_cancels_though_all_nodes_give_it() {
    let others = Vec::from_iter(Code::ALL.iter().copied().filter(|code| !DECLINES.contains(code)));
    for_each_case(&others, |code, call| async move {
        let stage = Stage::new(&[Script::Decline(code); 4]).await;
        let (client, order) = (stage.client(), fare(&stage));
        // Only whoever has signed it can mend its fee.
        if (code, call) == (Code::FeeRaised, Call::Deliver) {
            return assert_eq!(answer(call, &client, order, PLENTY).await, Answer::Declined(code));
        }
        while stage.world().submitted.len() < 2 {
            let answer = answer(call, &client, order, Duration::from_millis(200)).await;
            assert_eq!(answer, Answer::Unknown, "{code:?}, {call:?}");
        }
        assert!(!has_seen_cancel(&stage), "{code:?}, {call:?}");
    })
    .await;
}

/// Fails if the call ends before the liars have been asked far more often than it takes to decline.
async fn assert_undecided(stage: &Stage, call: Call, client: &Client) {
    let height = stage.world().chain.tip().height;
    tokio::select! {
        answer = answer(call, client, fare(stage), PLENTY) => panic!("{call:?}: {answer:?}"),
        () = stage.until(|it| it.submitted.len() > 12 && it.chain.tip().height > height.plus(10)) => {}
    }
    assert!(!has_seen_cancel(stage), "{call:?}");
}

#[tokio::test]
async fn a_liar_under_several_names_turns_no_rider_away_and_alone_cancels_no_order_away_from_a_gate()
 {
    let several = [Call::Gate, Call::GateOrCancel, Call::PayOrCancel].map(|call| (call, 4));
    for (call, names) in several.into_iter().chain([(Call::PayOrCancel, 1)]) {
        let stage = Stage::new(&[Script::Decline(Code::InsufficientReserve); 4]).await;
        assert_undecided(&stage, call, &stage.client_with_aliases(&vec![0; names])).await;
    }
}

#[tokio::test]
async fn a_liar_that_has_the_gates_connection_turns_none_of_many_riders_away() {
    let stage = Stage::new(&[Script::FirstRefuses(Code::Frozen); 4]).await;
    let (client, placed_at) =
        (stage.client_through_balancer().await, stage.world().chain.tip().time);
    let ride = async |number: u64| {
        tokio::time::sleep(Duration::from_millis(2 * number)).await;
        let to = Payee::Account(AccountId(2));
        let order = Order::new(&number.to_string(), placed_at, RIDER, to, Amount(1)).unwrap();
        answer(Call::Gate, &client, order, PLENTY).await
    };
    assert_eq!(futures::future::join_all((0..20).map(ride)).await, [Answer::Paid; 20]);
}

#[tokio::test]
async fn two_liars_among_seven_cancel_no_order_away_from_a_gate_and_three_nodes_do() {
    let stage = Stage::new(&[Script::Decline(Code::TapUsed); 7]).await;
    assert_undecided(&stage, Call::PayOrCancel, &stage.client_of(0..2)).await;
    let answer = answer(Call::PayOrCancel, &stage.client_of(0..3), fare(&stage), PLENTY).await;
    assert_eq!(answer, Answer::Cancelled);
}

/// The client lists two nodes. Both truly decline, and only the liar says that no money is on its way.
#[tokio::test]
async fn one_liars_account_does_not_cut_short_the_wait_for_a_top_up() {
    for _ in 0..16 {
        let stage = Stage::new(&[Script::Honest; 4]).await;
        stage.world().unfunded.insert(RIDER);
        stage.world().emptying.insert(0);
        stage.world().topped_up.insert(RIDER);
        let answer = answer(Call::PayOrCancel, &stage.client_of(0..2), fare(&stage), PLENTY).await;
        assert_eq!((answer, has_seen_cancel(&stage)), (Answer::Paid, false));
    }
}

/// Two followers look the same.
#[tokio::test]
#[should_panic(expected = "Declined")]
async fn known_bug_a_liar_that_signs_nothing_counts_once_under_two_names() {
    let stage = Stage::new(&[Script::Decline(Code::Frozen); 4]).await;
    stage.world().unsigning.insert(0);
    assert_undecided(&stage, Call::Gate, &stage.client_with_aliases(&[0, 0])).await;
}

#[tokio::test]
async fn a_liar_that_signs_nothing_under_two_names_declines_nothing_beside_a_slow_node() {
    for call in [Call::Gate, Call::GateOrCancel, Call::PayOrCancel] {
        let liar = Script::Decline(Code::Frozen);
        let stage = Stage::new(&[liar, Script::Paused, Script::Honest, Script::Honest]).await;
        stage.world().unsigning.insert(0);
        assert_undecided(&stage, call, &stage.client_with_aliases(&[0, 0, 1])).await;
    }
}

#[tokio::test]
async fn a_liar_that_signs_nothing_declines_nothing_by_answering_first_behind_two_balancers() {
    for_each_case(&[Code::Frozen], |code, call| async move {
        let stage = Stage::new(&[Script::FirstRefuses(code); 4]).await;
        stage.world().unsigning.extend(0..4);
        let client = stage.client_at([stage.proxy().await, stage.proxy().await].into_iter());
        assert_eq!(answer(call, &client, fare(&stage), PLENTY).await, Answer::Paid, "{call:?}");
    })
    .await;
}

#[tokio::test]
async fn a_client_of_one_node_hears_its_decline_and_cancels_on_a_proved_balance() {
    let code = Code::InsufficientReserve;
    let stage = Stage::new(&[Script::Decline(code); 4]).await;
    let (client, dear) = (stage.client_of([0]), fare_of(&stage, OPENING_BALANCE));
    assert_eq!(answer(Call::Pay, &client, dear, PLENTY).await, Answer::Declined(code));
    assert_eq!(answer(Call::Gate, &client, dear, PLENTY).await, Answer::Declined(code));
    assert_eq!(answer(Call::PayOrCancel, &client, dear, PLENTY).await, Answer::Cancelled);
}

#[tokio::test]
async fn a_forged_order_stays_declined_when_its_retries_and_its_cancel_end_as_unknown() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    for or_cancel in [None, Some(Canceller::Payer)] {
        let (order, forger) = (fare(&stage), SecretKey::generate());
        let answer = stage.client().pay_within(&order, forger, or_cancel, PLENTY).await;
        assert_eq!(answer, Update::Declined(Code::BadSignature));
    }
}

#[tokio::test]
async fn an_order_in_a_longer_form_than_its_terms_need_is_paid() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let (client, placed_at) = (stage.client(), stage.world().chain.tip().time);
    let long = Payee::Terms(Action::Pay { to: AccountId(2) }.into());
    let order = Order::new("fare", placed_at, RIDER, long, Amount(250)).unwrap();
    assert_eq!(answer(Call::Pay, &client, order, PLENTY).await, Answer::Paid);
    assert_eq!(client.new_transfer(RIDER, long, Amount(250)).to, Payee::Account(AccountId(2)));
}

#[tokio::test]
async fn a_validators_signature_holds_for_no_other_request_transfer_code_or_validator() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let (transfers, nonce) = (stage.payments(2), Nonce::random());
    let chain = &stage.world().chain;
    let declines = |nonce, row, code| {
        Declines::of(nonce, &transfers, &[Refusal { row, code, retry_after_ms: 0 }])
    };
    let given = declines(nonce, 0, Code::Frozen).unwrap();
    let mut by = given.sign(&chain.spec, 1, chain.identity(1));
    assert_eq!(given.verify(&chain.spec, &by), Ok(()));
    for (nonce, row, code) in
        [(Nonce::random(), 0, Code::Frozen), (nonce, 1, Code::Frozen), (nonce, 0, Code::OverCap)]
    {
        assert!(declines(nonce, row, code).unwrap().verify(&chain.spec, &by).is_err());
    }
    by.validator = 2;
    assert!(given.verify(&chain.spec, &by).is_err());
    assert!(declines(nonce, 0, Code::Overloaded).is_none());
    assert!(declines(nonce, 2, Code::Frozen).is_none());
}
