//! A node that has just started, or is busy, answers a moment later.

use std::time::Duration;

use tollway_client::Error;
use tollway_protocol::Code;

pub const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Asks again for as long as the node says to. The caller sets the time limit.
pub async fn wait_out<T>(read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match read().await {
            Err(error) if matches!(error.code(), Some(Code::NotReady | Code::Overloaded)) => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}
