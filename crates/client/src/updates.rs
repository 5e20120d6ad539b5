//! What a call for many payments reports, as it happens.

use tokio::sync::mpsc;
use tollway_protocol::Code;

use crate::{OrderOutcome, Outcome, limits::CHANNEL_MESSAGES_MAX};

/// News of one payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update<T> {
    /// Two nodes have turned it away for the same reason of its own, such as a lack of funds. Away from a gate,
    /// one is enough if no other can be found.
    ///
    /// **This is provisional.** They may lie, or money may arrive, and the client goes on trying.
    Declined(Code),
    /// Its outcome. Each payment has exactly one, and no news after it.
    Done(T),
}

/// Each update comes with its payment's place in the call. Dropping this ends the retries.
pub struct Updates<T> {
    /// Whether each payment's outcome has been read.
    is_done: Vec<bool>,
    unknown: fn() -> T,
    receiver: mpsc::UnboundedReceiver<(usize, Update<T>)>,
}

pub(crate) type Sender<T> = mpsc::UnboundedSender<(usize, Update<T>)>;

/// An outcome that can say that nothing is known.
pub(crate) trait Uncertain {
    fn unknown() -> Self;
}

impl Uncertain for Outcome {
    fn unknown() -> Self {
        Self::Unknown { last_refusal: None, always_refused: false }
    }
}

impl Uncertain for OrderOutcome {
    fn unknown() -> Self {
        Self::Unknown { last_refusal: None }
    }
}

impl<T> Updates<T> {
    /// A payment has at most two updates, which bounds the channel.
    pub(crate) fn channel(payments: usize) -> (Sender<T>, Self)
    where
        T: Uncertain,
    {
        let (sender, receiver) = mpsc::unbounded_channel();
        (sender, Self { is_done: vec![false; payments], unknown: T::unknown, receiver })
    }

    /// The next few updates, or `None` after the last. Safe to cancel.
    ///
    /// If the call's task ends early, as when its runtime shuts down, each payment that it left is `Unknown`.
    pub async fn next(&mut self) -> Option<Vec<(usize, Update<T>)>> {
        let mut updates = Vec::new();
        while updates.is_empty() {
            if self.receiver.recv_many(&mut updates, CHANNEL_MESSAGES_MAX).await == 0 {
                let left = (0..self.is_done.len()).filter(|&index| !self.is_done[index]);
                updates.extend(left.map(|index| (index, Update::Done((self.unknown)()))));
                self.is_done.fill(true);
                return (!updates.is_empty()).then_some(updates);
            }
            // The decline of a capture or a tap can trail its outcome.
            updates.retain(|(index, update)| {
                let was_done = self.is_done[*index];
                self.is_done[*index] |= matches!(update, Update::Done(_));
                !was_done
            });
        }
        Some(updates)
    }

    /// Waits for the outcomes that have not been read, and returns them in the order of the call.
    pub async fn outcomes(mut self) -> Vec<T> {
        let mut outcomes = Vec::new();
        while let Some(updates) = self.next().await {
            outcomes.extend(outcomes_among(updates));
        }
        outcomes.sort_unstable_by_key(|&(index, _)| index);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }
}

pub(crate) fn outcomes_among<T>(
    updates: Vec<(usize, Update<T>)>,
) -> impl Iterator<Item = (usize, T)> {
    updates.into_iter().filter_map(|(index, update)| match update {
        Update::Declined(_) => None,
        Update::Done(outcome) => Some((index, outcome)),
    })
}
