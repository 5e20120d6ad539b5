//! Taking the data folder and the ports, with a clear error if another process has them.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    net::{SocketAddr, TcpListener},
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};

use crate::limits;

/// Locks the folder until the file is dropped or the process ends, however it ends.
pub fn folder(data: &Path) -> Result<File> {
    let folder = fs::create_dir_all(data).and_then(|()| File::open(data));
    let folder = folder.with_context(|| format!("cannot open {}", data.display()))?;
    match retry_while_busy(|| folder.try_lock(), |error| matches!(error, TryLockError::WouldBlock))
    {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => bail!("another node is running in {}", data.display()),
        Err(error) => Err(error).with_context(|| format!("cannot lock {}", data.display())),
    }
}

pub fn port(address: SocketAddr, setting: &str) -> Result<TcpListener> {
    retry_while_busy(|| TcpListener::bind(address), |error| error.kind() == ErrorKind::AddrInUse)
        .with_context(|| format!("cannot listen on {address}, which is `{setting}` in node.toml"))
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
