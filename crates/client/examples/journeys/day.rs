//! A card is issued, rides a train, gets a refund, is stolen and replaced, and rides a bus that has no network.

use std::{
    error::Error,
    time::{Duration, SystemTime},
};

use tollway_client::{Client, Outcome};
use tollway_protocol::{
    AccountId, Action, Amount, Height, HoldId, Leg, Legs, Payee, Position, Reference, SecretKey,
    SignedTransfer, Tap, Timestamp, Transfer, test_seed::TestSeed,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ISSUER: AccountId = AccountId(1);
const RAIL: AccountId = AccountId(2);
const BUS: AccountId = AccountId(3);
const THIEF: AccountId = AccountId(4);

const TIMEOUT: Duration = Duration::from_secs(90);
const HOUR: Duration = Duration::from_secs(3600);

/// Returns the card's account, once the books are proved to balance.
pub async fn run(client: &Client, seed: TestSeed, at_noon: impl FnOnce()) -> Result<AccountId> {
    client.learn_epochs(TIMEOUT).await?;
    let (spec, fees) = (client.spec(), client.spec().newest_epoch().rules().fees());
    let sign = |transfer: Transfer| transfer.sign(spec, &seed.account_key(transfer.signer()));
    let by_issuer =
        |action: Action, amount| sign(client.new_transfer(ISSUER, action.into(), Amount(amount)));
    let dawn = client.latest_block(TIMEOUT).await?.height;
    let before = balances(client, [ISSUER, RAIL, BUS, THIEF], dawn).await?;

    let key = SecretKey::generate();
    let opening = by_issuer(Action::Open { owner: key.public(), controller: Some(ISSUER) }, 2000);
    order(client, "the issuer sells a card", opening).await?;
    let card = client.receipt(&opening, TIMEOUT).await?.opened.ok_or("no account was opened")?;

    let tap_in = client.new_hold(card, RAIL, Amount(900), 2 * HOUR)?;
    let position = order(client, "tap in holds the longest fare", tap_in.sign(spec, &key)).await?;
    let hold = HoldId::of(&tap_in, position).ok_or("it is no hold")?;
    order(client, "tap out takes 340 of it", sign(client.new_capture(hold, Amount(340)))).await?;

    let shares = [(RAIL, 200), (BUS, 100)].map(|(to, amount)| Leg { to, amount: Amount(amount) });
    let ticket = client.new_split(card, Legs::new(shares)?)?;
    order(client, "a through ticket pays two operators", ticket.sign(spec, &key)).await?;
    let to = Payee::Account(card).with_reference(Reference::new(ticket.id.0)?);
    order(
        client,
        "the train is late, and 50 is refunded",
        sign(client.new_transfer(RAIL, to, Amount(50))),
    )
    .await?;

    at_noon();
    order(client, "the card is stolen, and frozen", by_issuer(Action::Freeze { account: card }, 0))
        .await?;
    let theft = client.new_transfer(card, Payee::Account(RAIL), Amount(1000)).sign(spec, &key);
    if client.deliver(&[theft], Duration::from_secs(1)).await[0].position().is_some() {
        return Err("a frozen card has paid".into());
    }
    let decline = sign(theft.decline(spec).ok_or("it cannot be declined")?);
    order(client, "a gate declines the thief, for good", decline).await?;
    let key = SecretKey::generate();
    let replacement = by_issuer(Action::ReplaceKey { account: card, owner: key.public() }, 0);
    order(client, "the rider gets a new card for the same account", replacement).await?;

    let tap = Tap {
        card,
        to: BUS,
        amount: Amount(150),
        counter: 1,
        valid_until: Timestamp::from(SystemTime::now()).plus(48 * HOUR),
        key: Some(key.public()),
        reference: Reference::new("route 9")?,
    };
    let collection = sign(client.new_collection(&tap.sign(spec, &key)));
    let dusk = order(client, "at the depot, a bus uploads its tap", collection).await?.height;

    let after = balances(client, [ISSUER, RAIL, BUS, THIEF], dusk).await?;
    let gains: [_; 4] = std::array::from_fn(|at| after[at] - before[at]);
    let (fee, opening_fee) = (i128::from(fees.fee.0), i128::from(fees.opening_fee.0));
    let expected = [-2000 - opening_fee - 2 * fee, 340 + 200 - 50 - 3 * fee, 100 + 150 - fee, 0];
    let [left] = balances(client, [card], dusk).await?;
    if (gains, left) != (expected, 2000 - 340 - 300 + 50 - 150 - 2 * fee) {
        return Err(format!("the card has {left}, and the others gained {gains:?}").into());
    }
    println!("The books balance, and account {card} has {left} left.");
    Ok(card)
}

async fn order(client: &Client, what: &str, signed: SignedTransfer) -> Result<Position> {
    match client.deliver(&[signed], TIMEOUT).await.remove(0) {
        Outcome::Certified { position, .. } => {
            println!("Block {}: {what}.", position.height);
            Ok(position)
        }
        outcome => Err(format!("{what}: {outcome:?}").into()),
    }
}

async fn balances<const COUNT: usize>(
    client: &Client,
    accounts: [AccountId; COUNT],
    height: Height,
) -> Result<[i128; COUNT]> {
    let mut balances = [0; COUNT];
    for (balance, account) in balances.iter_mut().zip(accounts) {
        *balance = client.balance(account, Some(height), TIMEOUT).await?.balance.0.into();
    }
    Ok(balances)
}
