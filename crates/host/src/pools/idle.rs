//! Threads in Linux's idle class, which run only where nothing else would, and lose their core at once.
//!
//! Execution cannot run there alone: it would starve whenever another program is busy. But its own threads pause
//! for each block's derivation, which on a busy machine leaves most cores idle for a tenth of the time.

use std::io;

use super::queue::JobQueue;

/// `None` if the process can run on more cores than so many `threads`. These would then take the others,
/// or use up a container's quota.
#[cfg(target_os = "linux")]
pub fn start(threads: usize) -> io::Result<Option<JobQueue>> {
    let cores = rustix::thread::sched_getaffinity(None).map(|cores| cores.count() as usize);
    // On one core, whatever execution pauses for keeps that core busy.
    let has_all_cores = cores.is_ok_and(|cores| (2..=threads).contains(&cores));
    // A sandbox may forbid the class. The lowest ordinary priority is the nearest to it.
    let give_way = super::giving_way(19);
    let on_start = move || join_idle_class().unwrap_or_else(|_| give_way());
    has_all_cores.then(|| JobQueue::start("idle", threads, on_start)).transpose()
}

#[cfg(not(target_os = "linux"))]
pub fn start(_threads: usize) -> io::Result<Option<JobQueue>> {
    Ok(None)
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no crate in use wraps this call")]
fn join_idle_class() -> io::Result<()> {
    let priority: libc::c_int = 0;
    // SAFETY: the kernel's `sched_param` is that one integer, which outlives the call.
    match unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_IDLE, &raw const priority)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn only_a_node_that_may_use_every_core_gets_threads_and_they_are_in_the_idle_class() {
        let cores = rustix::thread::sched_getaffinity(None).unwrap().count() as usize;
        assert!(start(cores - 1).unwrap().is_none());
        let Some(queue) = start(cores).unwrap() else { return assert_eq!(cores, 1) };
        let (send, status) = mpsc::channel();
        queue.push(move || send.send(std::fs::read_to_string("/proc/thread-self/stat")).unwrap());
        let status = status.recv().unwrap().unwrap();
        let policy = status.split(' ').nth(40).unwrap();
        assert_eq!(policy, libc::SCHED_IDLE.to_string());
    }
}
