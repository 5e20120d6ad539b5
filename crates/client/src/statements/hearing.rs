//! Asks all listed addresses for what only some keep, and decides how long the others are waited for.
//!
//! What a node says of its own role only ever makes the reader wait or refuse. A liar gains no trust by it.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;
use tollway_protocol::{Code, api::Status};

use crate::{Error, Node};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wanted {
    /// The answer proves itself.
    First,
    All,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Untold,
    Down,
    Validator(u16),
    Follower,
}

impl Role {
    fn of(status: Result<Status, Error>) -> Self {
        match status {
            Ok(status) => status.validator.map_or(Self::Follower, Self::Validator),
            // It is up, and may be one.
            Err(Error::Refused(_)) => Self::Follower,
            Err(_) => Self::Down,
        }
    }
}

struct Witness<T> {
    node: Node,
    role: Role,
    answer: Option<Result<T, Error>>,
}

impl<T> Witness<T> {
    fn has_offered(&self) -> bool {
        matches!(self.answer, Some(Ok(_)))
    }
}

/// Returns at least one answer, each with its node.
pub(super) async fn hear<T, Reading: Future<Output = Result<T, Error>>>(
    nodes: &[Node],
    timeout: Duration,
    wanted: Wanted,
    read: impl Fn(Node) -> Reading,
) -> Result<Vec<(Node, T)>, Error> {
    let (mut witnesses, mut answers, mut roles) =
        (Vec::new(), FuturesUnordered::new(), FuturesUnordered::new());
    for (place, node) in nodes.iter().enumerate() {
        let read = &read;
        witnesses.push(Witness { node: node.clone(), role: Role::Untold, answer: None });
        answers.push(async move { (place, node.insist(timeout, read).await) });
        if nodes.len() > 1 {
            roles.push(async move { (place, Role::of(node.status().await)) });
        }
    }
    let validators = nodes.first().ok_or(Error::NoNodes)?.spec().begun_epoch().validators().len();
    // An address that is silent for so long is taken to be down.
    let (mut grace, mut is_in_grace) = (std::pin::pin!(sleep(timeout / 10)), true);
    loop {
        let has_offer = witnesses.iter().any(Witness::has_offered);
        let may_be_validator = validators_without_offer(&witnesses) < validators;
        let is_awaited = |witness: &Witness<T>| match (&witness.answer, witness.role) {
            (Some(Ok(_)), _) => false,
            (Some(Err(_)), role) => role == Role::Untold && is_in_grace && nodes.len() > 1,
            (None, _) if !has_offer => true,
            (None, Role::Down) => false,
            (None, Role::Follower) => is_in_grace || may_be_validator,
            (None, Role::Untold | Role::Validator(_)) => is_in_grace,
        };
        if has_offer && wanted == Wanted::First {
            return conclude(witnesses);
        }
        if !witnesses.iter().any(is_awaited) {
            if may_be_validator {
                require_no_follower_left_out(&witnesses)?;
            }
            return conclude(witnesses);
        }
        tokio::select! {
            Some((place, answer)) = answers.next() => witnesses[place].answer = Some(answer),
            Some((place, role)) = roles.next() => witnesses[place].role = role,
            () = &mut grace, if is_in_grace => is_in_grace = false,
        }
    }
}

/// Once these are all the validators, an offer comes from none of them.
fn validators_without_offer<T>(witnesses: &[Witness<T>]) -> usize {
    let number = |witness: &Witness<T>| match witness.role {
        Role::Validator(number) if !witness.has_offered() => {
            witness.node.spec().begun_epoch().numbered(number).map(|_| number)
        }
        _ => None,
    };
    BTreeSet::from_iter(witnesses.iter().filter_map(number)).len()
}

/// Otherwise a validator could write whatever the reader's own follower has pruned, or does not keep.
fn require_no_follower_left_out<T>(witnesses: &[Witness<T>]) -> Result<(), Error> {
    let Some(offering) = witnesses.iter().find(|it| it.has_offered()) else { return Ok(()) };
    for Witness { node, role, answer } in witnesses {
        if let (Role::Follower, Some(Err(error))) = (role, answer)
            && !error.is_lie()
        {
            let (follower, other) = (node.url(), offering.node.url());
            let why = format!(
                "the follower {follower} does not confirm the statement of {other} ({error})"
            );
            return Err(Error::Disputed(why));
        }
    }
    Ok(())
}

fn conclude<T>(witnesses: Vec<Witness<T>>) -> Result<Vec<(Node, T)>, Error> {
    let (mut offers, mut failures) = (Vec::new(), Vec::new());
    for Witness { node, role, answer } in witnesses {
        match answer {
            Some(Ok(offer)) => offers.push((node, offer)),
            Some(Err(error)) => failures.push((role == Role::Follower, error)),
            None => {}
        }
    }
    // A validator's `not_found` says least, since it mostly keeps no statements.
    let weight =
        |(is_follower, error): &(bool, Error)| (*is_follower, error.code() != Some(Code::NotFound));
    match failures.into_iter().max_by_key(weight) {
        Some((_, error)) if offers.is_empty() => Err(error),
        _ => Ok(offers),
    }
}
