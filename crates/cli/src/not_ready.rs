//! A node that has just started, or is busy, answers a moment later.

use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use tollway_client::Error;
use tollway_protocol::Code;

pub const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub const STEADILY: ConstantBuilder =
    ConstantBuilder::new().with_delay(RETRY_PAUSE).without_max_times();

/// Asks again for as long as the node says to. The caller sets the time limit.
pub async fn wait_out<T>(read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let says_to = |error: &Error| matches!(error.code(), Some(Code::NotReady | Code::Overloaded));
    (|| read()).retry(STEADILY).when(says_to).await
}
