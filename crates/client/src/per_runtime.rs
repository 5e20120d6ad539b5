//! A value for each Tokio runtime that uses a client.
//!
//! A connection or a task makes progress only while the runtime that started it runs. Shared with
//! another runtime, it would fail once the first is dropped, and hang while the first is idle.

use std::sync::{Mutex, PoisonError};

use tokio::{runtime, sync::oneshot};
use tollway_protocol::PerProcess;

pub(crate) struct PerRuntime<T>(PerProcess<Mutex<Vec<Entry<T>>>>);

struct Entry<T> {
    runtime: runtime::Id,
    /// A task of the runtime holds the other end, so this closes when the runtime is dropped.
    life: oneshot::Sender<()>,
    value: T,
}

impl<T: Clone> PerRuntime<T> {
    pub fn new() -> Self {
        Self(PerProcess::default())
    }

    /// The current runtime's value, which is made on first use.
    pub fn get_or_make(&self, make: impl FnOnce() -> T) -> T {
        let Ok(value) = self.get_or_try(|| Ok::<_, std::convert::Infallible>(make()));
        value
    }

    pub fn get_or_try<E>(&self, make: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let runtime = runtime::Handle::current().id();
        let mut entries = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        entries.retain(|entry| !entry.life.is_closed());
        if let Some(entry) = entries.iter().find(|entry| entry.runtime == runtime) {
            return Ok(entry.value.clone());
        }
        let (value, (life, watched)) = (make()?, oneshot::channel());
        tokio::spawn(watched);
        entries.push(Entry { runtime, life, value: value.clone() });
        Ok(value)
    }
}
