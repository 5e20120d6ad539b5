//! One run of a node's program, from its start to its crash, and what can be done to it meanwhile.

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Poll, Waker},
    time::{Duration, SystemTime},
};

use commonware_runtime::{Clock, deterministic};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use serde::{Deserialize, Serialize};
use tollway_host::{Priority, Watch};

use super::disk::{Disk, Image};

pub struct Process {
    /// The machine that it runs on.
    pub machine: usize,
    pub disk: Mutex<Disk>,
    /// When it died, by the true clock. From then on it takes not one more step.
    pub died_at: Watch<Option<SystemTime>>,
    pub true_clock: deterministic::Context,
    ailments: Arc<Mutex<Ailments>>,
    fuse: Mutex<Option<Fuse>>,
    /// Tasks that were due to run during a pause.
    frozen: Mutex<Vec<Waker>>,
    rng: Mutex<ChaCha8Rng>,
}

/// What is wrong with a machine. It outlasts restarts.
#[derive(Default)]
pub struct Ailments {
    pub pauses: u32,
    pub clock_ahead_ms: i64,
    /// What its monotonic clock shows, if that has stopped.
    pub clock_stopped_at: Option<SystemTime>,
    pub execution_delay: Duration,
    /// The same for executing blocks alone, and not for applying their write sets.
    pub burn_delay: Duration,
    /// For checking batches, deriving blocks and whatever else a vote waits for on other threads.
    pub derivation_delay: Duration,
    /// What it is told that its host takes of each second. That slows nothing by itself.
    pub steal: Duration,
    pub sync_delay: Duration,
    /// For the syncs that a new file takes.
    pub creation_delay: Duration,
    /// Added to each read of a file.
    pub read_delay: Duration,
}

/// A crash that waits for a bad moment, which one at a random time would seldom hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fuse {
    pub step: Step,
    /// How many such steps it lets pass.
    pub spared: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    ChangedDisk,
    SentVote,
}

impl Process {
    pub fn new(
        machine: usize,
        mut true_clock: deterministic::Context,
        image: Image,
        ailments: Arc<Mutex<Ailments>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            machine,
            disk: Mutex::new(Disk::mount(image)),
            died_at: Watch::default(),
            rng: Mutex::new(ChaCha8Rng::from_rng(&mut true_clock)),
            true_clock,
            ailments,
            fuse: Mutex::default(),
            frozen: Mutex::default(),
        })
    }

    pub fn is_alive(&self) -> bool {
        self.died_at.get().is_none()
    }

    pub fn kill(&self) {
        self.died_at.update(|at| *at = at.or(Some(self.true_clock.current())));
    }

    /// Whether a power cut now would be sure to leave these bytes in one of the partition's files.
    pub fn has_synced(&self, partition: &str, wanted: &[u8]) -> bool {
        self.disk.lock().has_synced(partition, wanted, self.true_clock.current())
    }

    pub fn light(&self, fuse: Fuse) {
        *self.fuse.lock() = Some(fuse);
    }

    pub fn took(&self, step: Step) {
        if let Some(fuse) = self.fuse.lock().as_mut().filter(|fuse| fuse.step == step) {
            match fuse.spared.checked_sub(1) {
                Some(spared) => fuse.spared = spared,
                None => self.kill(),
            }
        }
    }

    /// Lets its tasks see whether the pause is over.
    pub fn thaw(&self) {
        self.frozen.lock().drain(..).for_each(Waker::wake);
    }

    /// Runs `task` only while the process does.
    pub async fn run<T>(self: Arc<Self>, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        poll_fn(|context| {
            if !self.is_alive() {
                return Poll::Pending;
            }
            if self.ailments.lock().pauses > 0 {
                self.frozen.lock().push(context.waker().clone());
                return Poll::Pending;
            }
            let elapsed = || self.true_clock.current().duration_since(super::start_time());
            tracing::error_span!("", at = ?elapsed().unwrap_or_default(), machine = self.machine)
                .in_scope(|| task.as_mut().poll(context))
        })
        .await
    }

    pub fn clock(&self) -> SystemTime {
        self.ailments.lock().clock_stopped_at.unwrap_or_else(|| self.true_clock.current())
    }

    pub fn wall_clock(&self) -> SystemTime {
        let ahead_ms = self.ailments.lock().clock_ahead_ms;
        let (now, skew) =
            (self.true_clock.current(), Duration::from_millis(ahead_ms.unsigned_abs()));
        if ahead_ms < 0 { now - skew } else { now + skew }
    }

    pub fn compute_time(&self, priority: Priority) -> Duration {
        match priority {
            Priority::Background => self.about(3000) + self.ailments.lock().execution_delay,
            Priority::Execution => {
                self.compute_time(Priority::Background) + self.ailments.lock().burn_delay
            }
            Priority::Vote | Priority::Intake => {
                self.about(1000) + self.ailments.lock().derivation_delay
            }
        }
    }

    pub fn access_time(&self) -> Duration {
        self.about(100)
    }

    pub fn read_time(&self) -> Duration {
        self.access_time() + self.ailments.lock().read_delay
    }

    pub fn creation_delay(&self) -> Duration {
        self.ailments.lock().creation_delay
    }

    pub fn sync_time(&self) -> Duration {
        self.about(1500) + self.ailments.lock().sync_delay
    }

    fn about(&self, mean_us: u64) -> Duration {
        Duration::from_micros(self.rng.lock().random_range(0..=2 * mean_us))
    }
}
