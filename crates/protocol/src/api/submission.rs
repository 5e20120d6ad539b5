//! Transfers sent in, and what became of them.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Hex, Payee, Problem};
use crate::{
    AccountId, Amount, Certificate, Hash, Position, Question, Signature, SignedTransfer, Timestamp,
    TransferId, stream::Row,
};

/// How long a `POST` waits unless told otherwise.
pub const WAIT_DEFAULT_MS: u64 = 10_000;

/// The longest that a `POST` waits, whatever it is told.
pub const WAIT_MAX_MS: u64 = 120_000;

/// A signed transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    pub from: AccountId,
    pub to: Payee,
    pub amount: Amount,
    pub fee_limit: Amount,
    pub id: TransferId,
    pub expires_at: Timestamp,
    pub signature: Signature,
}

impl From<SignedTransfer> for Transfer {
    fn from(SignedTransfer { transfer, signature }: SignedTransfer) -> Self {
        let crate::Transfer { from, to, amount, fee_limit, id, expires_at } = transfer;
        let to = match to {
            crate::Payee::Account(account) => Payee::Account(account),
            crate::Payee::New(new) => Payee::New { new },
            crate::Payee::Terms(terms) => Payee::Terms(terms),
        };
        Self { from, to, amount, fee_limit, id, expires_at, signature }
    }
}

impl From<Transfer> for SignedTransfer {
    fn from(transfer: Transfer) -> Self {
        let Transfer { from, to, amount, fee_limit, id, expires_at, signature } = transfer;
        let to = match to {
            Payee::Account(account) => crate::Payee::Account(account),
            Payee::New { new } => crate::Payee::New(new),
            Payee::Terms(terms) => crate::Payee::Terms(terms),
        };
        let transfer = crate::Transfer { from, to, amount, fee_limit, id, expires_at };
        Self { transfer, signature }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    /// How long to wait for certificates: 10 s by default, and 120 s at most. An accepted transfer
    /// stays accepted when the wait is over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct LookUpQuery {
    /// How long to wait for answers: 10 s by default, and 120 s at most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u64>,
    /// Also look for another signer's transfer that takes the id after the expiry. A transfer is then
    /// `expired` only once none can, which takes one more longest lifetime.
    #[serde(default)]
    pub vacancy: bool,
}

impl LookUpQuery {
    pub fn question(&self) -> Question {
        if self.vacancy { Question::Vacancy } else { Question::Absence }
    }
}

impl From<Wait> for LookUpQuery {
    fn from(Wait { wait_ms }: Wait) -> Self {
        Self { wait_ms, vacancy: false }
    }
}

/// One transfer or many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// The id of the network that the transfers were signed for.
    pub network: Hash,
    #[schema(min_items = 1, max_items = 8192)]
    pub transfers: Vec<Transfer>,
}

/// What became of a submission's transfers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// One for each transfer, in order.
    pub results: Vec<Outcome>,
    /// Commit certificates, each of which may cover several transfers.
    #[schema(value_type = Vec<String>)]
    pub certificates: Vec<Hex<Certificate>>,
    pub absences: Vec<Absence>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    /// Neither ordered nor expired when the wait was over.
    Pending,
    Ordered {
        position: Position,
        /// Which of the answer's certificates proves it.
        certificate: usize,
    },
    /// This node says that it expired unordered.
    Expired {
        /// Which of the answer's absences says so. A follower has no word to give.
        absence: Option<usize>,
    },
    Refused {
        problem: Problem,
        /// For a duplicate, where the transfer with that sender and id is.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        position: Option<Position>,
        /// Which of the answer's certificates proves that transfer, if it is not the row's own.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        certificate: Option<usize>,
    },
}

/// A validator's signed word that the transfers in `rows`, in that order, expired unordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Absence {
    #[schema(value_type = Vec<u32>)]
    pub rows: Vec<Row>,
    pub validator: u16,
    pub signature: Signature,
}
