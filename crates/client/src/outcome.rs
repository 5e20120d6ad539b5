//! What became of a transfer, claiming no more than is known.

use std::sync::Arc;

use tollway_protocol::{Certificate, Code, Position, SignedTransfer};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is in the ledger, for good. The certificate may cover other transfers too.
    Certified { position: Position, certificate: Arc<Certificate> },
    /// Another transfer with its sender and id is in the ledger, so it is offered no more. Do not
    /// sign it again: compare the holder's terms with those of the payment that was meant.
    Duplicate(Arc<Holder>),
    /// No block of any network can hold it, as is plain from its fields.
    Refused(Code),
    /// It is in no block and never will be, on the signed word of f + 1 validators. The same goes for any
    /// transfer with its id that expires within one longest lifetime of it. Signing the payment again is safe.
    ///
    /// That is known one longest lifetime after its expiry. A [sole signer](crate::Client::as_sole_signer)
    /// need not wait for it. Nor does one of an order's [attempts](tollway_protocol::Order::attempts), of
    /// which it says only that the next may be signed.
    Expired {
        /// Why a node last turned it away before it expired.
        last_refusal: Option<Code>,
    },
    /// Time ran out. It may be in the ledger, or be ordered yet: resolve it before paying again.
    ///
    /// Bytes that the nodes refuse as [`Code::BadSignature`] end so too, at once if all of them do.
    /// Nobody signs that refusal, and the bytes may be a payment that another network has made, or a
    /// damaged copy of one that this network has. So do expired bytes whose sender is an
    /// [`Code::UnknownAccount`], since nothing can check which network they were signed for. Given the key
    /// that signed them, [`prove_unpaid`](crate::Client::prove_unpaid) settles both.
    Unknown {
        /// Why a node last turned it away.
        last_refusal: Option<Code>,
        /// Whether every node that got it from this delivery said that it refused or dropped it.
        /// It does not mean unpaid: a liar may say so and have it ordered all the same, and so may
        /// anyone else who has the bytes, another delivery included.
        always_refused: bool,
    },
}

/// The transfer that holds an id. All of this is verified against genesis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub signed: SignedTransfer,
    pub position: Position,
    pub certificate: Certificate,
}

impl Outcome {
    /// Where the transfer itself is, if it is certified.
    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Certified { position, .. } => Some(*position),
            _ => None,
        }
    }
}
