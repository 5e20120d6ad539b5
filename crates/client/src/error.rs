//! Why a node gave no usable answer.

use tollway_protocol::{
    BoundaryError, Code, Malformed, ProofError,
    api::{NO_STATEMENTS, Problem},
};

use crate::SigningError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a client needs the address of at least one node")]
    NoNodes,
    #[error("`{0}` is not an http or https address")]
    Address(String),
    #[error("the key is not that of the credential's holder")]
    NotHolder,
    #[error("that key did not sign these bytes for this network, so they may be a damaged copy")]
    NotSigner,
    #[error(
        "a private balance needs the word of {0} validators, and fewer agreed in time: list more"
    )]
    TooFewValidators(usize),
    #[error("no token was signed")]
    Signing(#[from] SigningError),
    /// Nothing was sent.
    #[error("the node cannot be reached")]
    Unreachable(#[source] reqwest::Error),
    /// The node may have acted on the request.
    #[error("the exchange with the node broke off")]
    Interrupted(#[source] reqwest::Error),
    #[error("no node answered in time")]
    TimedOut,
    /// The node's word, which may be false, unless the call says otherwise.
    #[error("{}", .0.detail.as_ref().unwrap_or(&.0.title))]
    Refused(Box<Problem>),
    #[error("the node answered with HTTP status {0}")]
    Status(u16),
    #[error("the node's answer is {0}")]
    Malformed(#[from] Malformed),
    #[error("the node's proof is false: {0}")]
    Proof(#[from] ProofError),
    #[error("the node's epochs are false: {0}")]
    Epochs(#[from] BoundaryError),
    #[error("the node's answer is false: {0}")]
    Contradiction(&'static str),
    /// Two nodes give different statements, and nothing shows which of them is honest.
    #[error("{0}. Read it from your own follower alone")]
    Disputed(String),
    /// A statement is offered, but only by so few nodes that all may be liars.
    #[error("{0}. Read it from your own follower alone")]
    Unconfirmed(String),
}

impl Error {
    /// The reason that the node gave, if it refused.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused(problem) => Some(problem.code),
            _ => None,
        }
    }

    /// The message, followed by those of its causes.
    pub fn with_causes(&self) -> String {
        let this: &dyn std::error::Error = self;
        let causes = std::iter::successors(Some(this), |&cause| cause.source());
        Vec::from_iter(causes.map(ToString::to_string)).join(": ")
    }

    /// One node's denial of an account must not pass for the answer, even when no other node gives one.
    pub(crate) fn unless_unproved(self) -> Self {
        match self.code() {
            Some(Code::UnknownAccount) => Self::TimedOut,
            _ => self,
        }
    }

    /// Whether the node says that it keeps no account's statements.
    pub(crate) fn keeps_no_statements(&self) -> bool {
        matches!(self, Self::Refused(problem) if problem.detail.as_deref() == Some(NO_STATEMENTS))
    }

    /// Whether the node said something that no honest node would.
    pub fn is_lie(&self) -> bool {
        matches!(
            self,
            Self::Malformed(_) | Self::Proof(_) | Self::Epochs(_) | Self::Contradiction(_)
        )
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        if error.is_connect() { Self::Unreachable(error) } else { Self::Interrupted(error) }
    }
}
