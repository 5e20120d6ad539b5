//! A value that a forked process does not inherit.
//!
//! A child has none of its parent's other threads. A lock or a permit that one of them held at the fork
//! would be held there for good.

use std::{ops::Deref, process, sync::OnceLock};

/// Gives each process a value of its own, made on first use.
pub struct PerProcess<T> {
    process: u32,
    value: T,
    make: fn() -> T,
    /// This process never touches it, so a child finds it unlocked.
    childs: OnceLock<Box<Self>>,
}

impl<T> PerProcess<T> {
    pub fn new(make: fn() -> T) -> Self {
        Self { process: process::id(), value: make(), make, childs: OnceLock::new() }
    }
}

impl<T: Default> Default for PerProcess<T> {
    fn default() -> Self {
        Self::new(T::default)
    }
}

impl<T> Deref for PerProcess<T> {
    type Target = T;

    fn deref(&self) -> &T {
        let (mut generation, process) = (self, process::id());
        while generation.process != process {
            generation = generation.childs.get_or_init(|| Box::new(Self::new(self.make)));
        }
        &generation.value
    }
}
