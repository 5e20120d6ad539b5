//! A child process that cannot outlive this one.

use std::{
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use super::Steal;

/// Dropping it kills the process, and waits until it is gone.
pub struct Process {
    running: Arc<Mutex<Running>>,
    /// The thread that steals its time goes on for as long as this is held.
    theft: Option<Arc<()>>,
    _parent_thread: mpsc::SyncSender<()>,
}

struct Running {
    child: Child,
    /// The end of a stall must not end a pause.
    is_paused: bool,
}

/// What a process has used, by the kernel's count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    /// Resident memory that no file backs, and so no other process shares.
    pub private_bytes: u64,
}

impl Process {
    /// Starts `command` with its output appended to `log`.
    pub fn spawn(mut command: Command, log: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // In this process's group, a paused child would be hung up on when the shell above exits.
        command.process_group(0);
        #[expect(unsafe_code)]
        // SAFETY: between fork and exec the closure makes one system call and allocates nothing.
        unsafe {
            command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
        }
        let description = format!("starting {command:?}");

        // The signal comes when the parent *thread* ends, so each child gets one that lasts.
        let (give_child, child) = mpsc::sync_channel::<io::Result<Child>>(1);
        let (parent_thread, dropped) = mpsc::sync_channel(0);
        thread::spawn(move || {
            give_child.send(command.spawn()).ok();
            dropped.recv().ok();
        });
        let child = child.recv()?.context(description)?;
        let running = Arc::new(Mutex::new(Running { child, is_paused: false }));
        Ok(Self { running, theft: None, _parent_thread: parent_thread })
    }

    pub fn id(&self) -> u32 {
        self.running.lock().child.id()
    }

    pub fn pause(&self) -> Result<()> {
        let mut running = self.running.lock();
        running.is_paused = true;
        running.signal(Signal::STOP)
    }

    pub fn resume(&self) -> Result<()> {
        let mut running = self.running.lock();
        running.is_paused = false;
        running.signal(Signal::CONT)
    }

    /// Takes part of the process's time from now on, or stops doing so.
    pub fn set_steal(&mut self, steal: Option<Steal>) {
        self.theft = None;
        let Some(steal) = steal else { return };
        let (theft, running) =
            (Arc::downgrade(self.theft.insert(Arc::default())), self.running.clone());
        let stall = move |length: Duration| {
            theft.upgrade().context("the theft is over")?;
            running.lock().signal(Signal::STOP)?;
            thread::sleep(length);
            let mut running = running.lock();
            if running.is_paused { Ok(()) } else { running.signal(Signal::CONT) }
        };
        thread::spawn(move || steal.run(stall));
    }

    /// Asks the process to shut down cleanly.
    pub fn terminate(&self) -> Result<()> {
        self.running.lock().signal(Signal::TERM)
    }

    /// Asks a node to read its certificate again.
    pub fn hang_up(&self) -> Result<()> {
        self.running.lock().signal(Signal::HUP)
    }

    /// How the process ended, if it has.
    pub fn exit(&self) -> Result<Option<ExitStatus>> {
        Ok(self.running.lock().child.try_wait()?)
    }
}

impl Running {
    fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once a process is reaped, its id may be another's.
        anyhow::ensure!(self.child.try_wait()?.is_none(), "the process has ended");
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let child = &mut self.running.lock().child;
        child.kill().and_then(|()| child.wait()).ok();
    }
}

impl Usage {
    pub fn of(process_id: u32) -> Result<Self> {
        let process = procfs::process::Process::new(process_id.try_into()?)?;
        let (times, memory) = (process.stat()?, process.status()?);
        Ok(Self {
            cpu_seconds: (times.utime + times.stime) as f64 / procfs::ticks_per_second() as f64,
            resident_bytes: memory.vmrss.unwrap_or(0) * 1024,
            private_bytes: memory.rssanon.unwrap_or(0) * 1024,
        })
    }
}
