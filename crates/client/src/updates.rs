//! What a call for many payments reports, as it happens.

use tokio::sync::mpsc;
use tollway_protocol::Code;

/// News of one payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update<T> {
    /// A node has turned it away for a reason of its own, such as a lack of funds.
    ///
    /// **This is provisional.** The node may lie, or money may arrive, and the client goes on trying.
    Declined(Code),
    /// Its outcome. Each payment has exactly one, and no news after it.
    Done(T),
}

/// Each update comes with its payment's place in the call. Dropping this ends the retries.
pub struct Updates<T> {
    payments: usize,
    receiver: mpsc::UnboundedReceiver<(usize, Update<T>)>,
}

pub(crate) type Sender<T> = mpsc::UnboundedSender<(usize, Update<T>)>;

impl<T> Updates<T> {
    /// A payment has at most two updates, which bounds the channel.
    pub(crate) fn channel(payments: usize) -> (Sender<T>, Self) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (sender, Self { payments, receiver })
    }

    /// The next few updates, or `None` after the last. Safe to cancel.
    pub async fn next(&mut self) -> Option<Vec<(usize, Update<T>)>> {
        let mut updates = Vec::new();
        self.receiver.recv_many(&mut updates, crate::limits::CHANNEL_MESSAGES_MAX).await;
        (!updates.is_empty()).then_some(updates)
    }

    /// Waits for the outcomes that have not been read, and returns them in the order of the call.
    pub async fn outcomes(mut self) -> Vec<T> {
        let mut outcomes = Vec::from_iter((0..self.payments).map(|_| None));
        while let Some((index, update)) = self.receiver.recv().await {
            if let Update::Done(outcome) = update {
                outcomes[index] = Some(outcome);
            }
        }
        outcomes.into_iter().flatten().collect()
    }
}

/// Whether a refusal is about the payment, and not about the node or the moment.
pub(crate) fn is_decline(code: Code) -> bool {
    matches!(
        code,
        Code::InsufficientReserve
            | Code::UnknownAccount
            | Code::BadSignature
            | Code::AccountsFull
            | Code::NotEnabled
            | Code::WrongKey
            | Code::Frozen
            | Code::TooManyHolds
            | Code::OverHold
            | Code::NotController
            | Code::TapUsed
            | Code::TapExpired
    )
}
