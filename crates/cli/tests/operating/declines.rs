//! What is declined, and what `pay_each_or_cancel` then cancels, at a till that may read nothing.

use std::time::{Duration, SystemTime};

use tempfile::{TempDir, tempdir};
use tollway_client::{Canceller, Client, OrderOutcome, Update};
use tollway_protocol::{
    AccountId, Action, Amount, Code, HoldId, Order, Payee, Position, Reference, SecretKey, Tap,
    Timestamp, TransferId, limits::TAP_WINDOW,
};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup, TIMEOUT},
};

use crate::program::{ACCOUNTS, BALANCE};

const RIDER: AccountId = AccountId(1);
const GATE: AccountId = AccountId(2);
const BANK: AccountId = AccountId(3);

struct Till {
    client: Client,
    network: LocalNetwork,
    _root: TempDir,
}

impl Till {
    /// With so large a k, a grant is still on its way when a crowded machine makes its next payment.
    async fn new() -> Self {
        let root = tempdir().unwrap();
        let init_arguments = vec!["--private".into()];
        let setup = Setup { k: 32, block_interval_ms: 100, init_arguments, ..Setup::default() };
        let mut network =
            LocalNetwork::init(root.path(), &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap();
        network.start_all().unwrap();
        let nodes = (0..4).map(|node| network.folder().api(node));
        let client = Client::new(network.folder().spec().unwrap().into(), nodes).unwrap();
        Self { client, network, _root: root }
    }

    fn key(&self, account: AccountId) -> SecretKey {
        self.network.folder().seed().unwrap().account_key(account)
    }

    /// The decline, if there was one, and the outcome. The gate cancels what it can.
    async fn pay(
        &self,
        from: AccountId,
        to: impl Into<Payee>,
        amount: u64,
    ) -> (Option<Code>, OrderOutcome) {
        let (id, now) = (TransferId::random().to_string(), SystemTime::now().into());
        let order = Order::new(&id, now, from, to.into(), Amount(amount)).unwrap();
        let (orders, gate) =
            (vec![(order, self.key(from).into())], Canceller::Payee(self.key(GATE).into()));
        let (mut updates, mut decline) =
            (self.client.pay_each_or_cancel(orders, gate, TIMEOUT), None);
        loop {
            for (_, update) in updates.next().await.unwrap() {
                match update {
                    Update::Declined(code) => decline = Some(code),
                    Update::Done(outcome) => return (decline, outcome),
                }
            }
        }
    }

    async fn paid(&self, from: AccountId, to: impl Into<Payee>, amount: u64) -> Position {
        match self.pay(from, to, amount).await {
            (_, OrderOutcome::Paid(payment)) => payment.position,
            unpaid => panic!("{unpaid:?}"),
        }
    }

    async fn cancelled(&self, from: AccountId, to: impl Into<Payee>, amount: u64) -> Code {
        match self.pay(from, to, amount).await {
            (Some(code), OrderOutcome::Cancelled(_)) => code,
            other => panic!("{other:?}"),
        }
    }

    async fn hold(&self, amount: u64, lasts: Duration) -> HoldId {
        let hold = Action::Hold { to: GATE, lasts_ms: lasts.as_millis() as u32 };
        HoldId { payer: RIDER, payee: GATE, position: self.paid(RIDER, hold, amount).await }
    }
}

const HOUR: Duration = Duration::from_secs(3600);

#[tokio::test(flavor = "multi_thread")]
async fn a_capture_is_declined_if_its_hold_has_ended_and_not_if_it_is_new() {
    let till = Till::new().await;
    let (lapsed, used) = (till.hold(5, Duration::from_millis(1)).await, till.hold(5, HOUR).await);
    let first = till.pay(GATE, used.capture(), 5).await;
    assert!(matches!(first, (None, OrderOutcome::Paid(_))), "{first:?}");

    let mut unmade = used;
    unmade.position.height = used.position.height.plus(1_000_000);
    for hold in [lapsed, used, unmade] {
        assert_eq!(till.cancelled(GATE, hold.capture(), 5).await, Code::UnknownHold, "{hold}");
    }
    let again = till.client.new_capture(used, Amount(5)).sign(till.client.spec(), &till.key(GATE));
    let heard = till.client.deliver_each(vec![again], TIMEOUT).next().await;
    assert_eq!(heard, Some(vec![(0, Update::Declined(Code::UnknownHold))]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tap_is_declined_if_its_counter_is_out_of_reach_and_not_while_earlier_taps_settle() {
    let till = Till::new().await;
    let collect = async |counter| {
        let (amount, valid_until) = (Amount(5), Timestamp::from(SystemTime::now()).plus(HOUR));
        let reference = Reference::default();
        let tap = Tap { card: RIDER, to: GATE, amount, counter, valid_until, key: None, reference };
        till.pay(GATE, tap.sign(till.client.spec(), &till.key(RIDER)).present(), 5).await
    };
    for counter in [TAP_WINDOW, 2 * TAP_WINDOW] {
        let heard = collect(counter).await;
        assert!(matches!(heard, (None, OrderOutcome::Paid(_))), "{counter}: {heard:?}");
    }
    let heard = collect(4 * TAP_WINDOW).await;
    assert!(matches!(heard, (Some(Code::TapTooEarly), OrderOutcome::Cancelled(_))), "{heard:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rider_is_not_cancelled_just_after_a_top_up_or_the_end_of_a_hold() {
    let (till, gate) = (Till::new().await, Payee::Account(GATE));
    till.paid(RIDER, Payee::Account(BANK), BALANCE - 1).await;
    till.paid(BANK, Payee::Account(RIDER), 1000).await;
    let hold = till.hold(900, HOUR).await;
    assert_eq!(till.cancelled(RIDER, gate, 800).await, Code::InsufficientReserve);
    till.paid(GATE, hold.capture(), 100).await;
    till.paid(RIDER, gate, 800).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rider_with_no_money_on_its_way_is_cancelled_without_a_wait_of_k_blocks() {
    let (till, gate) = (Till::new().await, Payee::Account(GATE));
    till.hold(BALANCE - 1, HOUR).await;
    let began_at = till.client.latest_block(TIMEOUT).await.unwrap().height;
    let (_, OrderOutcome::Cancelled(cancel)) = till.pay(RIDER, gate, 5).await else { panic!() };
    assert!(cancel.position.height < began_at.plus(till.client.spec().k()));
}
