//! Declines and outcomes as JSON.

use std::{cell::OnceCell, collections::HashMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tollway_client::{
    Canceller, Client, Holder, Key, OrderOutcome, Outcome, Payment, Update, Updates,
};
use tollway_protocol::{
    Certificate, Code, Position,
    api::{self, Hex},
};

use crate::{Failure, answer};

#[derive(Serialize)]
pub struct Batch {
    updates: Vec<Line>,
    /// Each may cover many payments.
    certificates: Vec<Hex<Arc<Certificate>>>,
}

#[derive(Default, Serialize)]
pub struct Line {
    /// The payment's place in the call.
    index: usize,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<Code>,
    /// Why no node can be reached, or the signer has failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transfer: Option<api::Transfer>,
    /// In place of `transfer`: its place among the certificate's.
    #[serde(skip_serializing_if = "Option::is_none")]
    row: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<Position>,
    /// The place of `proof` among the batch's certificates.
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<usize>,
    #[serde(skip)]
    proof: Option<Arc<Certificate>>,
}

/// How an outcome gives the transfer that the ledger has.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Detail {
    #[default]
    Transfers,
    /// For a language in which reading a transfer costs more than signing it.
    Rows,
}

/// What may explain an outcome that is not known.
pub struct Causes<'a> {
    client: &'a Client,
    /// The keys that sign for the whole call.
    shared: Vec<Key>,
    /// Those that are kept outside, by the place in the call of the one order that each signs.
    own: HashMap<usize, Key>,
}

impl<'a> From<&'a Client> for Causes<'a> {
    fn from(client: &'a Client) -> Self {
        Self { client, shared: Vec::new(), own: HashMap::new() }
    }
}

impl<'a> Causes<'a> {
    pub fn new<'k>(
        client: &'a Client,
        keys: impl IntoIterator<Item = &'k Key>,
        canceller: Option<&Canceller>,
    ) -> Self {
        let outside = keys.into_iter().enumerate().filter(|(_, key)| key.secret().is_none());
        let own = outside.map(|(index, key)| (index, key.clone())).collect();
        let shared = match canceller {
            Some(Canceller::Payee(key)) => vec![key.clone()],
            Some(Canceller::Payer) | None => Vec::new(),
        };
        Self { client, shared, own }
    }

    pub fn of_one_signer(client: &'a Client, key: Key) -> Self {
        Self { shared: vec![key], ..client.into() }
    }

    fn failure_of_signer(&self, index: usize) -> Option<String> {
        let mut keys = self.own.get(&index).into_iter().chain(&self.shared);
        keys.find_map(Key::last_failure).map(|failure| failure.to_string())
    }
}

pub async fn relay<T: Into<Line>>(
    causes: &Causes<'_>,
    mut updates: Updates<T>,
    detail: Detail,
    post: impl Fn(String),
) -> Result<String, Failure> {
    while let Some(updates) = updates.next().await {
        post(answer(Batch::with_detail(causes, updates, detail))?);
    }
    answer(())
}

impl Batch {
    pub fn of_outcomes<T: Into<Line>>(causes: &Causes<'_>, outcomes: Vec<T>) -> Self {
        Self::new(causes, outcomes.into_iter().map(Update::Done).enumerate())
    }

    pub fn new<T: Into<Line>>(
        causes: &Causes<'_>,
        updates: impl IntoIterator<Item = (usize, Update<T>)>,
    ) -> Self {
        Self::with_detail(causes, updates, Detail::Transfers)
    }

    fn with_detail<T: Into<Line>>(
        causes: &Causes<'_>,
        updates: impl IntoIterator<Item = (usize, Update<T>)>,
        detail: Detail,
    ) -> Self {
        let (mut certificates, mut places, cause) = (Vec::new(), HashMap::new(), OnceCell::new());
        let describe = |(index, update): (usize, Update<T>)| {
            let mut line = match update {
                Update::Declined(code) => Line::unpaid("declined", Some(code)),
                Update::Done(outcome) => outcome.into(),
            };
            if line.status == UNKNOWN {
                let unreachable = || cause.get_or_init(|| causes.client.why_unreachable()).clone();
                line.cause = causes.failure_of_signer(index).or_else(unreachable);
            }
            if let (Detail::Rows, Some(proof), Some(position)) =
                (detail, &line.proof, line.position)
            {
                line.row = line.transfer.take().and_then(|_| proof.row_at(position));
            }
            let certificate = line.proof.take().map(|proof| {
                *places.entry(Arc::as_ptr(&proof)).or_insert_with(|| {
                    certificates.push(Hex(proof));
                    certificates.len() - 1
                })
            });
            Line { index, certificate, ..line }
        };
        Self { updates: updates.into_iter().map(describe).collect(), certificates }
    }
}

const UNKNOWN: &str = "unknown";

impl Line {
    fn unpaid(status: &'static str, code: Option<Code>) -> Self {
        Self { status, code, ..Self::default() }
    }

    fn proved(status: &'static str, position: Position, certificate: Arc<Certificate>) -> Self {
        Self { status, position: Some(position), proof: Some(certificate), ..Self::default() }
    }

    fn paid(status: &'static str, Payment { signed, position, certificate }: Payment) -> Self {
        Self { transfer: Some(signed.into()), ..Self::proved(status, position, certificate) }
    }
}

impl From<Outcome> for Line {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Certified { position, certificate } => {
                Self::proved("certified", position, certificate)
            }
            Outcome::Duplicate(holder) => {
                let Holder { signed, position, certificate } = Arc::unwrap_or_clone(holder);
                Self::paid(
                    "duplicate",
                    Payment { signed, position, certificate: certificate.into() },
                )
            }
            Outcome::Refused(code) => Self::unpaid("refused", Some(code)),
            Outcome::Expired { last_refusal } => Self::unpaid("expired", last_refusal),
            Outcome::Unknown { last_refusal, .. } => Self::unpaid(UNKNOWN, last_refusal),
        }
    }
}

impl From<OrderOutcome> for Line {
    fn from(outcome: OrderOutcome) -> Self {
        match outcome {
            OrderOutcome::Paid(payment) => Self::paid("paid", payment),
            OrderOutcome::Conflict(payment) => Self::paid("conflict", payment),
            OrderOutcome::Cancelled(cancel) => Self::paid("cancelled", cancel),
            OrderOutcome::Refused(code) => Self::unpaid("refused", Some(code)),
            OrderOutcome::Expired { last_refusal } => Self::unpaid("expired", last_refusal),
            OrderOutcome::Unknown { last_refusal } => Self::unpaid(UNKNOWN, last_refusal),
        }
    }
}
