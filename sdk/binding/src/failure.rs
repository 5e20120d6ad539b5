//! Why an operation failed. Each language has an exception for each kind.

use serde::Serialize;
use tollway_client::Error;
use tollway_protocol::{BoundaryError, Code, Malformed, OrderError, ProofError};

#[derive(Debug, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Failure {
    /// The caller's mistake.
    Value {
        message: String,
    },
    Malformed {
        message: String,
    },
    Proof {
        message: String,
    },
    /// It is proved, or every node says so.
    Refused {
        code: Code,
        retry_after_ms: u32,
        message: String,
    },
    /// The message has the last cause.
    Timeout {
        message: String,
    },
    Node {
        message: String,
    },
}

impl Failure {
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has only strings and numbers")
    }

    pub(crate) fn value(why: impl ToString) -> Self {
        Self::Value { message: why.to_string() }
    }

    pub(crate) fn malformed(why: impl ToString) -> Self {
        Self::Malformed { message: why.to_string() }
    }

    pub(crate) fn proof(why: impl ToString) -> Self {
        Self::Proof { message: why.to_string() }
    }

    /// What a read fails with at its deadline is only the last thing that some node said.
    pub(crate) fn at_deadline(self) -> Self {
        let message = match self {
            Self::Value { .. } | Self::Timeout { .. } => return self,
            Self::Refused { code, message, .. } => {
                format!("a node said {}: {message}", code.name())
            }
            Self::Malformed { message } | Self::Proof { message } | Self::Node { message } => {
                message
            }
        };
        Self::Timeout { message }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let message = error.with_causes();
        match error {
            Error::NoNodes | Error::Address(_) | Error::NotHolder | Error::NotSigner => {
                Self::Value { message }
            }
            Error::TimedOut => Self::Timeout { message },
            Error::Refused(problem) => {
                let retry_after_ms = problem.retry_after_ms.unwrap_or(0);
                Self::Refused { code: problem.code, retry_after_ms, message }
            }
            _ => Self::Node { message },
        }
    }
}

impl From<Malformed> for Failure {
    fn from(error: Malformed) -> Self {
        Self::malformed(error)
    }
}

impl From<ProofError> for Failure {
    fn from(error: ProofError) -> Self {
        Self::proof(error)
    }
}

impl From<BoundaryError> for Failure {
    fn from(error: BoundaryError) -> Self {
        Self::proof(error)
    }
}

impl From<OrderError> for Failure {
    fn from(error: OrderError) -> Self {
        Self::value(error)
    }
}
