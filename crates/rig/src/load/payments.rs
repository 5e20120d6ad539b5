//! Sees payments through the client to their outcomes, and signs again those that expire.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::task::JoinHandle;
use tollway_client::{Client, Delivered, Intake, Outcome, Outcomes, Policy, Tag};
use tollway_protocol::{Code, SignedTransfer, Transfer};

use super::{
    script::{Prospect, Slot},
    signer::Signer,
    tally::{Tally, Unconfirmed},
};
use crate::limits;

/// One pipeline for each prospect, so that retries of the unfunded delay no one else.
pub struct Payments {
    pub intake: Intake,
    reader: JoinHandle<()>,
}

impl Payments {
    pub fn open(
        client: &Client,
        (prospect, funded_max): (Prospect, Option<usize>),
        signer: &Signer,
        tally: &Arc<Mutex<Tally>>,
    ) -> Self {
        let policy = Policy {
            linger: Duration::ZERO,
            timeout: Duration::MAX,
            capacity: limits::UNDER_WAY_ROWS_MAX,
            ..Policy::default()
        };
        let policy = match prospect {
            Prospect::Funded => {
                Policy { capacity: funded_max.unwrap_or(policy.capacity), ..policy }
            }
            Prospect::Hopeful => {
                Policy { retries_per_second: limits::HOPEFUL_RETRIES_PER_SECOND, ..policy }
            }
            // Given up just short of their expiry, which would take f + 1 look-ups to prove.
            Prospect::Hopeless => Policy {
                retries_per_second: limits::HOPELESS_RETRIES_PER_SECOND,
                timeout: signer.lifetime().mul_f32(0.9),
                ..policy
            },
        };
        let (intake, outcomes) = client.as_sole_signer().pipeline(policy);
        let reader =
            tokio::spawn(read(outcomes, intake.clone(), prospect, signer.clone(), tally.clone()));
        Self { intake, reader }
    }

    /// Stops retrying. Each row still under way then concludes with what is known of it.
    pub async fn wind_down(&self) {
        self.intake.abandon().await;
    }
}

impl Drop for Payments {
    fn drop(&mut self) {
        self.reader.abort();
    }
}

async fn read(
    mut outcomes: Outcomes,
    intake: Intake,
    prospect: Prospect,
    signer: Signer,
    tally: Arc<Mutex<Tally>>,
) {
    while let Some(delivered) = outcomes.next().await {
        let expired = note(&mut tally.lock(), prospect, delivered);
        if !expired.is_empty() {
            // Apart from this task, because sending waits for room that only reading makes.
            tokio::spawn(sign_again(expired, intake.clone(), signer.clone()));
        }
    }
}

/// Returns the transfers that have certainly expired, and so are safe to sign again.
fn note(tally: &mut Tally, prospect: Prospect, delivered: Vec<Delivered>) -> Vec<(Tag, Transfer)> {
    if let Some(first) = delivered.first() {
        tally.read_lateness.record(Instant::now() - first.at);
    }
    let mut expired = Vec::new();
    for Delivered { tag, transfer, outcome, at } in delivered {
        match outcome {
            Outcome::Certified { position, .. } => tally.certify(tag as Slot, position, at),
            Outcome::Expired { .. } if !tally.is_ending => {
                tally.sign_again(tag as Slot);
                expired.push((tag, transfer));
                continue;
            }
            Outcome::Expired { last_refusal } => {
                tally.expire(tag as Slot, last_refusal.unwrap_or(Code::Expired));
            }
            Outcome::Unknown { last_refusal, always_refused } => {
                // These say nothing of the transfer, which may be on its way while the chain stands still.
                let is_stall = |code: &Code| matches!(code, Code::NotReady | Code::Unconfirmed);
                let refusal = last_refusal.filter(|code| always_refused && !is_stall(code));
                let slot = tag as Slot;
                if prospect != Prospect::Hopeless {
                    tally.given_up[prospect as usize].push((slot, transfer));
                    tally.unconfirmed.extend(refusal.map(|code| Unconfirmed {
                        slot,
                        transfer,
                        code,
                    }));
                } else if let Some(code) = refusal {
                    tally.refuse(slot, code);
                }
            }
            Outcome::Refused(code) => tally.refuse(tag as Slot, code),
            // The holder is not the transfer whose position the audit expects.
            Outcome::Duplicate(_) => {}
        }
        tally.concluded += 1;
    }
    expired
}

/// The id stays, so that an audit would see the two as one payment made twice.
async fn sign_again(expired: Vec<(Tag, Transfer)>, intake: Intake, signer: Signer) {
    let sign = move || {
        let now = SystemTime::now().into();
        let sign = |(tag, transfer)| (tag, signer.renew(transfer, now));
        expired.into_par_iter().map(sign).collect::<Vec<(Tag, SignedTransfer)>>()
    };
    intake.send(tokio::task::spawn_blocking(sign).await.expect("signing does not panic")).await;
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{AccountId, Amount, Height, Payee, Position, Timestamp, TransferId};

    use super::*;
    use crate::load::tally::Fates;

    #[test]
    fn a_row_is_not_called_refused_because_the_nodes_were_not_ready() {
        let (at, amount) = (Instant::now(), Amount(1));
        let (from, to, id) = (AccountId(1), Payee::Account(AccountId(2)), TransferId([0; 16]));
        let transfer =
            Transfer { from, to, amount, fee_limit: amount, id, expires_at: Timestamp(0) };
        let mut tally = Tally::new(at, Fates::open(3));
        for (tag, code) in (0..).zip([Code::NotReady, Code::Overloaded, Code::InsufficientReserve])
        {
            let outcome = Outcome::Unknown { last_refusal: Some(code), always_refused: true };
            note(&mut tally, Prospect::Hopeless, vec![Delivered { tag, transfer, outcome, at }]);
        }
        assert_eq!([0, 1, 2].map(|slot| tally.is_refused(slot)), [false, true, true]);
    }

    #[test]
    fn a_row_that_was_signed_again_and_then_certified_still_counts_as_expired() {
        let (at, amount) = (Instant::now(), Amount(1));
        let (from, to, id) = (AccountId(1), Payee::Account(AccountId(2)), TransferId([0; 16]));
        let transfer =
            Transfer { from, to, amount, fee_limit: amount, id, expires_at: Timestamp(0) };
        let mut tally = Tally::new(at, Fates::open(2));
        let outcome = Outcome::Expired { last_refusal: None };
        assert_eq!(
            note(&mut tally, Prospect::Funded, vec![Delivered { tag: 0, transfer, outcome, at }])
                .len(),
            1
        );
        (0..2).for_each(|slot| tally.certify(slot, Position { height: Height(1), index: 0 }, at));
        assert_eq!([0, 1].map(|slot| tally.has_expired(slot)), [true, false]);
    }
}
