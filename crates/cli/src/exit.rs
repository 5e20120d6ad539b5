//! Exit codes, so that a script can tell a refusal from a doubt without reading any text.

pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed
  2  the command line is wrong
  3  the network refused, and nothing changed but for the fee of any cancel
  4  the outcome is not known: ask again before signing anew
  5  a proof does not hold
  6  another payment has this one's order or id: do not sign it anew
  7  some orders of a batch will never be paid, and the others are
  8  with --deadline: the order is declined, and may yet be paid";

/// Attach one to an error with [`anyhow::Context::context`] to choose the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    #[error("failed")]
    Failed = 1,
    #[error("the command line is wrong")]
    Usage = 2,
    #[error("refused")]
    Refused = 3,
    #[error("the outcome is not known")]
    Unknown = 4,
    #[error("the proof does not hold")]
    Unproven = 5,
    #[error("another payment has its id")]
    Duplicate = 6,
    #[error("not every order was paid")]
    Partial = 7,
    #[error("declined for now")]
    Declined = 8,
}

impl Exit {
    pub fn of(error: &anyhow::Error) -> Self {
        error.downcast_ref().copied().unwrap_or(Self::Failed)
    }
}
