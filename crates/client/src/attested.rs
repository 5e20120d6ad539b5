//! An owner's balance on a private network, on the signed word of f + 1 validators.

use std::time::Duration;

use tokio::{sync::mpsc, task::JoinSet, time::sleep};
use tollway_protocol::{AccountId, Code, Height, Tally, api};

use crate::{Client, Error};

type Heard = (usize, Result<api::AttestedAccount, Error>);

/// Asks each node again and again, until f + 1 validators have signed one balance for one height.
pub(crate) async fn balance(
    client: &Client,
    account: AccountId,
    min_height: Height,
    timeout: Duration,
) -> Result<api::Account, Error> {
    let (spec, nodes, interval) = (client.spec(), client.nodes(), client.interval());
    let (answers, mut heard) = mpsc::channel::<Heard>(nodes.len());
    let mut denies = vec![false; nodes.len()];
    let mut askers = JoinSet::new();
    for (number, (node, delay)) in client.nodes_in_turn().enumerate() {
        let answers = answers.clone();
        askers.spawn(async move {
            sleep(delay).await;
            let mut answer = node.attested_account(account, min_height).await;
            loop {
                // The next block is waited for, so that no height is missed where blocks are quick.
                let next = answer.as_ref().map_or(min_height, |it| it.account.height.plus(1));
                let pause = if answer.is_ok() { interval / 8 } else { interval };
                _ = answers.send((number, answer)).await;
                sleep(pause).await;
                // A balancer may deal a new connection to another validator.
                answer = node.over_new_connection().attested_account(account, next).await;
            }
        });
    }

    let (mut tally, mut denial, mut failure) = (Tally::new(spec, min_height), None, None);
    let mut is_attested = false;
    let agreement = async {
        while let Some((number, answer)) = heard.recv().await {
            let code = answer.as_ref().err().and_then(Error::code);
            denies[number] = code.is_some_and(Code::denies_access);
            match answer {
                Ok(api::AttestedAccount { account, attestation }) => {
                    is_attested = true;
                    if let Some((height, balance)) = tally.add(&attestation.0) {
                        return Some(api::Account { height, balance, proof: None, ..account });
                    }
                }
                Err(error) if denies[number] => denial = Some(error),
                // It is a follower, which has no word to give.
                Err(_) if code == Some(Code::NotFound) => is_attested = true,
                Err(error) => failure = Some(error),
            }
            if denies.iter().all(|&denies| denies) {
                break;
            }
        }
        None
    };
    if let Ok(Some(account)) = tokio::time::timeout(timeout, agreement).await {
        return Ok(account);
    }
    let too_few = is_attested.then_some(Error::TooFewValidators(spec.newest_epoch().faults() + 1));
    Err(denial.or(too_few).or(failure).unwrap_or(Error::TimedOut))
}
