//! Work that would hold up a runtime's other tasks, such as signing in bulk or a pairing.

use std::{panic, sync::mpsc, thread};

use tokio::sync::oneshot;

/// Runs `work` on a thread of its own, or on this one if the process may start no more.
///
/// Tokio's `spawn_blocking` would panic then, and keep the work with all that it holds.
pub async fn off_thread<T, W>(work: W) -> T
where
    T: Send + 'static,
    W: FnOnce() -> T + Send + 'static,
{
    let ((give, given), (finish, finished)) = (mpsc::channel::<W>(), oneshot::channel());
    let run = move || {
        if let Ok(work) = given.recv() {
            _ = finish.send(panic::catch_unwind(panic::AssertUnwindSafe(work)));
        }
    };
    if thread::Builder::new().name("tollway-work".into()).spawn(run).is_err() {
        return work();
    }
    give.send(work).expect("the thread waits for its work");
    let result = finished.await.expect("the thread answers even if the work panics");
    result.unwrap_or_else(|cause| panic::resume_unwind(cause))
}
