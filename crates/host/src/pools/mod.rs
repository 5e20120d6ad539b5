//! The threads that compute: a pool for each [`Priority`].
//!
//! Each pool may use every core, and the operating system decides among them. A process that is started
//! with a negative niceness keeps it only for votes, sockets and disks, which then go ahead of signatures.

mod idle;
mod queue;
mod right_of_way;

use std::sync::Arc;

use anyhow::Result;

use self::{queue::JobQueue, right_of_way::RightOfWay};
use crate::{Priority, limits::BACKGROUND_NICENESS};

pub struct Pools {
    threads: usize,
    vote: JobQueue,
    /// For work on a whole block that a vote or a certificate waits for.
    block: rayon::ThreadPool,
    right_of_way: Arc<RightOfWay>,
    intake: JobQueue,
    background: rayon::ThreadPool,
    idle: Option<JobQueue>,
}

impl Pools {
    /// Threads that the caller starts afterwards go ahead of the background's too.
    pub fn start(threads: usize) -> Result<Self> {
        let rayon = |name| {
            let name = move |number| format!("{name}-{number}");
            rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(name)
        };
        let give_way = giving_way(BACKGROUND_NICENESS);
        let background = rayon("background").start_handler(move |_| give_way()).build()?;
        let idle = idle::start(threads)?;
        #[cfg(target_os = "linux")]
        if let Err(error) = take_short_turns() {
            tracing::warn!(%error, "could not ask for short turns on the cores");
        }
        let vote = JobQueue::start("vote", threads, || {})?;
        let intake = JobQueue::start("intake", threads, giving_way(0))?;
        let (block, right_of_way) = (rayon("block").build()?, Arc::default());
        Ok(Self { threads, vote, block, right_of_way, intake, background, idle })
    }

    pub(crate) fn threads(&self) -> usize {
        self.threads
    }

    pub fn run(&self, priority: Priority, job: impl FnOnce() + Send + 'static) {
        match priority {
            Priority::Vote => self.vote.push(job),
            Priority::Intake => self.intake.push(job),
            Priority::Execution | Priority::Background => self.background.spawn_fifo(job),
        }
    }

    pub(crate) fn run_on_all_cores(&self, job: impl FnOnce() + Send + 'static) {
        let claim = self.right_of_way.claim();
        self.block.spawn_fifo(move || {
            job();
            drop(claim);
        });
    }

    pub(crate) fn offer_to_idle_cores(
        &self,
        threads: usize,
        job: impl FnOnce() + Clone + Send + 'static,
    ) -> bool {
        let Some(idle) = &self.idle else { return false };
        std::iter::repeat_n(job, threads.min(self.threads)).for_each(|job| idle.offer(job));
        threads > 0
    }

    pub(crate) fn give_way(&self) {
        self.right_of_way.give_way();
    }
}

/// What a new thread calls to drop any priority above the ordinary, and add `niceness`. It counts from
/// this thread's, so one that is started by a thread that has given way does not give way twice.
pub fn giving_way(niceness: i32) -> impl Fn() + Clone + Send + Sync {
    let own = rustix::process::getpriority_process(None);
    let lower = move |own: i32| rustix::process::setpriority_process(None, own.max(0) + niceness);
    move || {
        // Only Linux gives each thread a niceness of its own.
        if cfg!(target_os = "linux")
            && let Err(error) = own.and_then(lower)
        {
            tracing::warn!(%error, "could not lower a thread's priority");
        }
    }
}

/// For this thread and all that it starts from now on. From Linux 6.12, a thread that wakes takes
/// the core at once from one with longer turns, which an executor would keep for milliseconds.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no crate in use wraps this call")]
fn take_short_turns() -> std::io::Result<()> {
    let request = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: crate::limits::TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes of `request`, which outlives the call.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const request, 0) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}
