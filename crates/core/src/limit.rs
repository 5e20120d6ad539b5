//! The limits behind an `overloaded` refusal.

/// The limit that a request hit. Its message is for the client, and its name for a metric's label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Limit {
    #[error("too many connections are open")]
    Connections,
    #[error("too many requests are open")]
    OpenRequests,
    #[error("too many bytes of request bodies are being received")]
    BodyBytes,
    #[error("too many requests are waiting for their answers")]
    WaitingRequests,
    #[error("too many submitted transfers are waiting for their answers")]
    SubmittedTransfers,
    #[error("too many transfers are being looked up")]
    LookedUpTransfers,
    #[error("too many transfers are being watched for")]
    WatchedTransfers,
    #[error("too many reads are being answered")]
    Reads,
    #[error("too many downloads are under way")]
    Downloads,
    #[error("too many bytes of answers have not been read by their clients")]
    UnsentBytes,
    #[error("too many submissions are waiting to be taken in")]
    Intake,
    #[error("this connection's share of the queue for blocks is full")]
    QueueShare,
    #[error("this connection's share of the queue for signature checks is full")]
    SignatureChecks,
    #[error("execution is too far behind ordering")]
    ExecutionLag,
}

impl Limit {
    pub fn name(self) -> &'static str {
        match self {
            Self::Connections => "connections",
            Self::OpenRequests => "open_requests",
            Self::BodyBytes => "body_bytes",
            Self::WaitingRequests => "waiting_requests",
            Self::SubmittedTransfers => "submitted_transfers",
            Self::LookedUpTransfers => "looked_up_transfers",
            Self::WatchedTransfers => "watched_transfers",
            Self::Reads => "reads",
            Self::Downloads => "downloads",
            Self::UnsentBytes => "unsent_bytes",
            Self::Intake => "intake",
            Self::QueueShare => "queue_share",
            Self::SignatureChecks => "signature_checks",
            Self::ExecutionLag => "execution_lag",
        }
    }
}
