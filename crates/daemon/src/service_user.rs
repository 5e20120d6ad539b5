//! A node that root starts runs as the user whose node it is. Otherwise it would leave files that stop that
//! user's next start.

use std::{io, path::Path};

use anyhow::{Context, Result};
use tollway_datadir::secret_file;
use tollway_host::owner::User;

use super::Config;

/// Only a running node makes this file in `data`, so it shows who has run the node before.
const RUNTIME_LOCK: &str = ".hold";

pub fn become_owner_of(dir: &Path) -> Result<()> {
    let data = dir.join("data");
    let lock = data.join(RUNTIME_LOCK);
    let has_run_as_root = lock.exists() && User::owning(&lock).is_none();
    let user = User::due_at(if data.exists() { &lock } else { &data });
    let Some(user) = user.filter(|_| !has_run_as_root) else { return Ok(()) };
    let can_run = || Config::read(dir).is_ok_and(|it| secret_file::read(&dir.join(it.key)).is_ok());
    let has_become = become_if(user, can_run);
    if has_become.with_context(|| format!("cannot run as user {}, whose node this is", user.uid))? {
        tracing::info!(user.uid, "started by root: running as the owner of the node's folder");
    }
    Ok(())
}

/// `is_able` is asked with the user's rights. False too if this root may not change its user.
#[expect(unsafe_code, reason = "only libc changes the user of every thread")]
fn become_if(user: User, is_able: impl FnOnce() -> bool) -> io::Result<bool> {
    let checked = |code| if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
    // SAFETY: these calls take only numbers, and an empty list.
    unsafe {
        if libc::seteuid(user.uid) != 0 {
            return Ok(false);
        }
        let is_able = is_able();
        checked(libc::seteuid(0))?;
        if is_able {
            checked(libc::setgroups(0, std::ptr::null()))?;
            checked(libc::setgid(user.gid))?;
            checked(libc::setuid(user.uid))?;
        }
        Ok(is_able)
    }
}
