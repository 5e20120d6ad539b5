//! What goes into the submitter, and what comes out.

use std::time::Duration;

use tollway_protocol::{Code, Question, SignedTransfer, Timestamp, Transfer};

use crate::{Answer, Outcome, declines::Word};

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Since any fixed moment. It never goes back.
    pub elapsed: Duration,
    /// The wall clock, which may be wrong. No outcome depends on it.
    pub clock: Timestamp,
}

/// The caller's handle on a transfer, given back with its outcome.
pub trait Ticket {
    /// Whether nobody wants the outcome any more, which ends the retries.
    fn is_cancelled(&self) -> bool {
        false
    }

    /// Whether the caller waits to hear if the transfer is declined. Only a node can say that, so it
    /// is sent even while an older one of its signer lacks funds.
    fn awaits_decline(&self) -> bool {
        false
    }

    /// Whether the caller counts the nodes that refuse it. Validators are then asked to sign their refusals.
    fn counts_refusals(&self) -> bool {
        false
    }

    /// A node that was asked beside another has accepted it.
    fn on_second_acceptance(&mut self) {}

    /// A node has refused this very transfer. Returns how many more to ask at once.
    fn on_refusal(&mut self, _transfer: &Transfer, _word: Word) -> usize {
        0
    }

    /// It was sent to an address that cannot be reached, or whose node is out of touch with the chain.
    fn on_down(&mut self, _transfer: &Transfer, _address: usize) {}
}

impl Ticket for u64 {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Submit,
    LookUp,
}

/// What a request goes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Connection {
    Shared,
    /// One of its own, if possible. A balancer that deals connections gives it to another validator.
    New,
}

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub kind: Kind,
    /// What validators must sign for its transfers to end as [`Outcome::Expired`].
    pub question: Question,
    /// When to give up, as [`Now::elapsed`].
    pub deadline: Duration,
    /// A node that the first request should not go to.
    pub avoided: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub(super) u64);

/// What comes of a request, in this order. It may end at any point.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// How long the node says that the transfers which it accepts will wait in its queue.
    QueueWait(Duration),
    /// This validator has signed the refusals of the next answer. The signature is verified.
    RefusedBy(u16),
    Answer(Answer),
    End(End),
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// The node has no more to say.
    Finished,
    /// Nothing was sent.
    Unreachable,
    /// The exchange broke off or timed out, or the node lied. It may have acted on the request.
    Broken,
    /// The node refused the request as a whole.
    Refused { code: Code, retry_after_ms: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action<T> {
    /// Ask `node` to answer within `wait`. Report each answer, and then the end.
    Send {
        id: RequestId,
        node: usize,
        kind: Kind,
        /// Only a look-up asks for a vacancy.
        question: Question,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
        connection: Connection,
        /// Whether to ask the node to sign its refusals.
        counts_refusals: bool,
    },
    /// Stop listening to the request. Anything more about it is ignored.
    Cancel(RequestId),
    Done {
        ticket: T,
        transfer: Transfer,
        outcome: Outcome,
    },
}
