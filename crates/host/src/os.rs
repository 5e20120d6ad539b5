//! What a node takes from the operating system: its data folder, ports, limits and signals.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    sync::oneshot,
};

use super::durable;
use crate::limits;

/// Locks the folder until the file is dropped or the process ends, however it ends.
pub fn lock_folder(data: &Path) -> Result<File> {
    let folder = durable::create_folder(data).and_then(|()| File::open(data));
    let folder = folder.with_context(|| format!("cannot open {}", data.display()))?;
    match retry_while_busy(|| folder.try_lock(), |error| matches!(error, TryLockError::WouldBlock))
    {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => bail!("another node is running in {}", data.display()),
        Err(error) => Err(error).with_context(|| format!("cannot lock {}", data.display())),
    }
}

/// So that the next check reads the disk, and not the page cache. It is only advice, and may fail.
pub fn evict(_file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed);
}

/// The room that is left on the folder's disk.
pub fn free_bytes(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail * disk.f_frsize)
}

/// How many more files the folder's disk can hold. `None` too if its file system has no such limit.
pub fn free_inodes(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_files > 0).map(|disk| disk.f_favail)
}

/// How much less room the folder's disk has than a node should start with.
pub fn room_wanted_bytes(folder: &Path) -> u64 {
    let Ok(disk) = rustix::fs::statvfs(folder) else { return 0 };
    let room =
        limits::DISK_ROOM_BYTES.min(disk.f_blocks * disk.f_frsize / limits::DISK_ROOM_ONE_IN);
    room.saturating_sub(disk.f_bavail * disk.f_frsize)
}

pub fn bind(address: SocketAddr, setting: &str) -> Result<TcpListener> {
    retry_while_busy(|| listen(address), |error| error.kind() == ErrorKind::AddrInUse)
        .with_context(|| format!("cannot listen on {address}, which is `{setting}` in node.toml"))
}

/// `[::]` is every address of either kind, whatever the system's default, and even if it has no IPv6.
fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    if address.ip() != Ipv6Addr::UNSPECIFIED {
        return TcpListener::bind(address);
    }
    let socket = match Socket::new(Domain::IPV6, Type::STREAM, None) {
        Err(error) if error.raw_os_error() == Some(libc::EAFNOSUPPORT) => {
            return TcpListener::bind((Ipv4Addr::UNSPECIFIED, address.port()));
        }
        socket => socket?,
    };
    socket.set_only_v6(false)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(limits::ACCEPT_BACKLOG)?;
    Ok(socket.into())
}

/// A node that was killed a moment ago may not have released them yet.
fn retry_while_busy<T, E>(
    attempt: impl Fn() -> Result<T, E>,
    is_busy: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let deadline = Instant::now() + limits::HANDOVER_TIMEOUT;
    loop {
        match attempt() {
            Err(error) if is_busy(&error) && Instant::now() < deadline => {
                sleep(Duration::from_millis(20));
            }
            result => return result,
        }
    }
}

/// Huge pages save a busy node some time, and cost even a quiet one 40 to 70 MB.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "could not turn off huge pages");
    }
}

/// A core dump would hold the keys in this process. Linux passes one to a collector whatever the limit, unless
/// that is 1, which is also too small for a file.
pub fn forbid_core_dumps() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Core);
    let current = Some(maximum.unwrap_or(1).min(1));
    if let Err(error) = setrlimit(Resource::Core, Rlimit { current, maximum }) {
        tracing::warn!(%error, "could not turn off core dumps");
    }
}

/// The usual soft limit of 1,024 is fewer than the clients that a gateway serves.
pub fn allow_open_files() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
}

pub fn open_files_max() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The machine's memory, or less if a control group that holds this process has a limit.
pub fn memory_bytes_max() -> u64 {
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let machine = read(Path::new("/proc/meminfo"));
    let machine = machine.lines().find_map(|line| line.strip_prefix("MemTotal:"));
    let kilobytes = machine.and_then(|it| it.trim_end_matches("kB").trim().parse::<u64>().ok());
    let mut most = kilobytes.map_or(u64::MAX, |kilobytes| kilobytes * 1024);
    for line in read(Path::new("/proc/self/cgroup")).lines() {
        let (root, file, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", "memory.max", group),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = read(&Path::new(root).join(group).join(file));
            most = most.min(limit.trim().parse().unwrap_or(u64::MAX));
        }
    }
    most
}

/// SIGTERM and SIGINT. From when this is made, they no longer end the process by themselves.
pub struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    pub fn listen() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub async fn received(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// A pipe closes when the process at its other end dies, even of SIGKILL.
pub async fn stdin_closed() {
    let (closed, waiting) = oneshot::channel();
    // A thread of its own, because a runtime waits for its blocking reads when it shuts down.
    std::thread::spawn(move || closed.send(io::copy(&mut io::stdin(), &mut io::sink())));
    drop(waiting.await);
}
