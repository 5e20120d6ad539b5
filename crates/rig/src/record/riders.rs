//! Honest clients, who go on offering each transfer until it has an outcome.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use rand::{Rng, RngExt, rngs::ChaCha8Rng};
use tokio::{task::JoinSet, time::interval};
use tollway_client::{Delivered, Intake, Outcome, Outcomes, Policy, Tag};
use tollway_protocol::{AccountId, Amount, Payee, SecretKey, SignedTransfer, Timestamp, Transfer};

use super::{COLLECTOR, FIRST_RIDER, Recorder, readers};
use crate::{
    check::{Exchange, Heard, Progress, Sent, Ticket, moment},
    limits::{OPENING_INTERVAL, OUTCOME_GRACE, RECORDED_LIFETIME, RECORDING_TICK},
};

const FARE_MAX: u64 = 100;

/// Hands transfers to the Rust client, which fails over and retries.
#[derive(Clone)]
pub struct Payer {
    pub recorder: Arc<Recorder>,
    intake: Intake,
}

impl Payer {
    /// The future notes the outcomes, and ends after the last one of the last payer.
    pub fn new(recorder: &Arc<Recorder>) -> (Self, impl Future<Output = ()> + use<>) {
        let policy = Policy { timeout: recorder.lifetime() + OUTCOME_GRACE, ..Policy::default() };
        let (intake, outcomes) = recorder.client.as_sole_signer().pipeline(policy);
        (Self { recorder: recorder.clone(), intake }, note_outcomes(recorder.clone(), outcomes))
    }

    pub async fn pursue(&self, transfers: Vec<SignedTransfer>) -> Vec<Ticket> {
        let (at, time) = (self.recorder.notebook.now(), Timestamp::from(SystemTime::now()));
        let send = |&signed: &SignedTransfer| {
            let pursued_until = Some(at + moment(signed.transfer.expires_at.since(time)));
            self.recorder.notebook.send(Sent { signed, at, pursued_until })
        };
        let tickets: Vec<_> = transfers.iter().map(send).collect();
        // What is noted must reach the client, even if the recording stops this task meanwhile.
        let (intake, tags) = (self.intake.clone(), tickets.clone().into_iter().map(Tag::from));
        let handing_over = tokio::spawn(async move { intake.send(tags.zip(transfers)).await });
        handing_over.await.expect("sending does not panic");
        tickets
    }
}

impl Recorder {
    fn lifetime(&self) -> Duration {
        RECORDED_LIFETIME.min(self.client.spec().newest_epoch().rules().lifetime_max() / 2)
    }

    pub(super) fn new_transfer(&self, from: AccountId, to: Payee, amount: Amount) -> Transfer {
        let expires_at = (SystemTime::now() + self.lifetime()).into();
        Transfer { expires_at, ..self.client.new_transfer(from, to, amount) }
    }

    pub(super) fn rider(&self, rng: &mut impl Rng) -> AccountId {
        AccountId(rng.random_range(FIRST_RIDER..self.first_balances.len() as u32))
    }

    pub(super) fn fare(&self, rng: &mut impl Rng) -> Transfer {
        let (from, friend) = (self.rider(rng), self.rider(rng));
        let to = if friend == from || rng.random_ratio(1, 3) { COLLECTOR } else { friend };
        let unsigned =
            self.new_transfer(from, Payee::Account(to), Amount(rng.random_range(1..=FARE_MAX)));
        Transfer { fee_limit: Amount(unsigned.fee_limit.0 + rng.random_range(0..5)), ..unsigned }
    }
}

pub async fn ride(payer: Payer, mut rng: ChaCha8Rng) {
    let recorder = &payer.recorder;
    let per_tick = f64::from(recorder.workload.rate) * RECORDING_TICK.as_secs_f64();
    let (mut ticks, mut due) = (interval(RECORDING_TICK), 0.0);
    loop {
        ticks.tick().await;
        due += per_tick;
        let fares = (0..due as usize).map(|_| recorder.sign(recorder.fare(&mut rng))).collect();
        due = due.fract();
        payer.pursue(fares).await;
    }
}

pub async fn open_accounts(payer: Payer, mut rng: ChaCha8Rng) {
    let (mut ticks, mut openings) = (interval(OPENING_INTERVAL), JoinSet::new());
    loop {
        ticks.tick().await;
        while openings.try_join_next().is_some() {}
        openings.spawn(open_and_spend(payer.clone(), rand::SeedableRng::from_rng(&mut rng)));
    }
}

/// The new account spends all that it has as soon as any node tells its number.
async fn open_and_spend(payer: Payer, mut rng: ChaCha8Rng) {
    let recorder = &payer.recorder;
    let (key, fee) =
        (SecretKey::from_seed(rng.random()), recorder.client.spec().newest_epoch().rules().fee);
    let gift = fee.saturating_add(Amount(FARE_MAX));
    let unsigned = recorder.new_transfer(recorder.rider(&mut rng), Payee::New(key.public()), gift);
    let signed = recorder.sign(unsigned);
    let ticket = payer.pursue(vec![signed]).await[0];
    while Timestamp::from(SystemTime::now()) < unsigned.expires_at {
        tokio::time::sleep(OPENING_INTERVAL).await;
        let node = rng.random_range(recorder.nodes());
        let progress = readers::report(recorder, node, ticket, signed).await;
        if let Some(Progress::Executed { opened: Some(account), .. }) = progress
            && !recorder.liars.contains(&node)
        {
            let unsigned =
                recorder.new_transfer(account, Payee::Account(COLLECTOR), Amount(FARE_MAX));
            payer.pursue(vec![unsigned.sign(recorder.client.spec(), &key)]).await;
            return;
        }
    }
}

async fn note_outcomes(recorder: Arc<Recorder>, mut outcomes: Outcomes) {
    let notebook = &recorder.notebook;
    while let Some(delivered) = outcomes.next().await {
        for Delivered { tag, outcome, at, .. } in delivered {
            let ticket = tag as Ticket;
            let heard = match outcome {
                Outcome::Certified { position, certificate } => {
                    recorder.saw(&certificate.inclusion.finality.header);
                    Heard::Certified(vec![(ticket, position)])
                }
                Outcome::Refused(code) => {
                    Heard::Refused { ticket, code, is_certain: true, retry_after_ms: None }
                }
                Outcome::Duplicate(_) => Heard::duplicate(ticket),
                Outcome::Expired { .. } => Heard::Absent(vec![ticket]),
                Outcome::Unknown { .. } => continue,
            };
            let ended = notebook.moment_of(at);
            notebook.note(Exchange { node: None, began: ended, ended, heard });
        }
    }
}
