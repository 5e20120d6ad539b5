//! Threads for short jobs that each need one core.
//!
//! A job wakes exactly one thread: the one that went idle last, whose cache and heap are warm. Rayon's
//! threads wake one another and spin after each job, and pools built on a channel take turns.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    thread::{self, Thread},
};

use parking_lot::{Mutex, MutexGuard};

use crate::limits::TIME_SLICE;

type Job = Box<dyn FnOnce() + Send>;

/// Jobs start in the order of their arrival. Once it is dropped, its threads finish them and end.
pub struct JobQueue(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    jobs: VecDeque<Job>,
    idle: Vec<Thread>,
    is_closed: bool,
}

impl JobQueue {
    pub fn start(
        name: &str,
        threads: usize,
        on_start: impl Fn() + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let queue = Self(Arc::default());
        for number in 0..threads {
            let (shared, on_start) = (queue.0.clone(), on_start.clone());
            thread::Builder::new().name(format!("{name}-{number}")).spawn(move || {
                on_start();
                work(shared.lock());
            })?;
        }
        Ok(queue)
    }

    pub fn push(&self, job: impl FnOnce() + Send + 'static) {
        let job = Box::new(job);
        add(self.0.lock(), job);
    }

    /// Drops the job rather than wait for the queue's lock, which a thread that gets no core may hold.
    pub fn offer(&self, job: impl FnOnce() + Send + 'static) {
        if let Some(shared) = self.0.try_lock_for(TIME_SLICE) {
            add(shared, Box::new(job));
        }
    }
}

fn add(mut shared: MutexGuard<Shared>, job: Job) {
    shared.jobs.push_back(job);
    let idle = shared.idle.pop();
    drop(shared);
    if let Some(thread) = idle {
        thread.unpark();
    }
}

impl Drop for JobQueue {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        shared.is_closed = true;
        shared.idle.drain(..).for_each(|thread| thread.unpark());
    }
}

fn work(mut shared: MutexGuard<Shared>) {
    let me = thread::current();
    loop {
        if let Some(job) = shared.jobs.pop_front() {
            MutexGuard::unlocked(&mut shared, job);
        } else if shared.is_closed {
            return;
        } else {
            shared.idle.push(me.clone());
            // `park` may return although nobody asked for this thread.
            while shared.idle.iter().any(|thread| thread.id() == me.id()) {
                MutexGuard::unlocked(&mut shared, thread::park);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn jobs_start_in_order_and_none_is_lost_when_the_queue_is_dropped() {
        let (queue, (done, order)) = (JobQueue::start("test", 1, || {}).unwrap(), mpsc::channel());
        for (number, done) in std::iter::repeat_n(done, 100).enumerate() {
            queue.push(move || done.send(number).unwrap());
        }
        drop(queue);
        assert_eq!(Vec::from_iter(order), Vec::from_iter(0..100));
    }

    #[test]
    fn no_job_waits_while_a_thread_is_idle() {
        let queue = JobQueue::start("test", 4, || {}).unwrap();
        for _ in 0..100 {
            let (all_started, (done, leads)) = (Arc::new(Barrier::new(4)), mpsc::channel());
            for (all_started, done) in std::iter::repeat_n((all_started, done), 4) {
                queue.push(move || done.send(all_started.wait().is_leader()).unwrap());
            }
            assert_eq!(leads.iter().count(), 4);
        }
    }
}
