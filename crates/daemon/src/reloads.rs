//! Files that a running node reads again: when they change, and on SIGHUP.
//!
//! Files that cannot be used leave the old value in use, so a bad renewal stops nothing.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{Signal, SignalKind, signal},
    time::timeout,
};
use tollway_host::Watch;

use crate::limits::RELOAD_POLL;

/// Whether there is an old value to fall back on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    First,
    Again,
}

pub struct Reloads {
    hangups: Signal,
    runtime: Runtime,
    settings: Vec<Setting>,
}

struct Setting {
    name: &'static str,
    files: Vec<PathBuf>,
    /// Those of the files, just before they were last read.
    versions: Vec<Option<Version>>,
    /// Why they could not be used then, if so.
    failure: Option<String>,
    reload: Box<dyn Fn() -> Result<()> + Send>,
}

/// The inode, length and time of the last change, of the file that a path leads to.
type Version = (u64, u64, i64, i64);

fn version(path: &Path) -> Option<Version> {
    fs::metadata(path).ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

impl Reloads {
    /// From now on, SIGHUP does not end the process.
    pub fn new() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let hangups = {
            let _entered = runtime.enter();
            signal(SignalKind::hangup())?
        };
        Ok(Self { hangups, runtime, settings: Vec::new() })
    }

    /// Calls `load` now, and keeps its latest good result. `name` is the setting that names `files`.
    pub fn load<T: Send + 'static>(
        &mut self,
        name: &'static str,
        files: Vec<PathBuf>,
        load: impl Fn(Load) -> Result<T> + Send + 'static,
    ) -> Result<Watch<T>> {
        let versions = files.iter().map(|file| version(file)).collect();
        let value = Watch::new(load(Load::First).with_context(|| format!("cannot use `{name}`"))?);
        let latest = value.clone();
        let reload = Box::new(move || load(Load::Again).map(|new| latest.set(new)));
        self.settings.push(Setting { name, files, versions, failure: None, reload });
        Ok(value)
    }

    /// The same for a file that holds only a part of a value. `apply` puts that part in its place.
    pub fn apply(
        &mut self,
        name: &'static str,
        file: PathBuf,
        apply: impl Fn() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.load(name, vec![file], move |_| apply()).map(drop)
    }

    /// It runs on a thread of its own, since the files may be on a disk that hangs.
    ///
    /// Returns the number of settings whose files cannot be used at present.
    pub fn start(self) -> io::Result<Gauge> {
        let failing = Gauge::default();
        let count = failing.clone();
        let Self { mut hangups, runtime, mut settings } = self;
        let run = async move {
            loop {
                if timeout(RELOAD_POLL, hangups.recv()).await.is_ok() {
                    let settings_read: Vec<_> = settings.iter().map(|it| it.name).collect();
                    tracing::info!(
                        ?settings_read,
                        "SIGHUP: any other change to node.toml needs a restart"
                    );
                    settings.iter_mut().for_each(|setting| setting.versions.clear());
                }
                settings.iter_mut().for_each(Setting::reload_if_due);
                count.set(settings.iter().filter(|it| it.failure.is_some()).count() as i64);
            }
        };
        thread::Builder::new().name("reloads".into()).spawn(move || runtime.block_on(run))?;
        Ok(failing)
    }
}

impl Setting {
    /// Files that failed are tried again, since the cause can pass by itself. That is not logged again.
    fn reload_if_due(&mut self) {
        let versions: Vec<_> = self.files.iter().map(|file| version(file)).collect();
        let has_changed = versions != self.versions;
        if !has_changed && self.failure.is_none() {
            return;
        }
        let failure = (self.reload)().err().map(|error| format!("{error:#}"));
        let name = self.name;
        match &failure {
            None => tracing::info!("reloaded `{name}`"),
            Some(reason) if has_changed || failure != self.failure => {
                tracing::error!("cannot reload `{name}`, so what it had stays in use: {reason}");
            }
            Some(_) => {}
        }
        (self.versions, self.failure) = (versions, failure);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Certbot and Kubernetes renew a file by pointing a link at a new one.
    #[test]
    fn a_file_is_followed_through_a_moved_link_and_a_bad_or_missing_one_leaves_the_old_value() {
        let folder = tempfile::tempdir().unwrap();
        let [link, first, second] = ["link", "1", "2"].map(|name| folder.path().join(name));
        fs::write(&first, "1").and_then(|()| symlink(&first, &link)).unwrap();
        let (mut reloads, path) = (Reloads::new().unwrap(), link.clone());
        let read = move |_| Ok(fs::read_to_string(&path)?.parse::<u32>()?);
        let number = reloads.load("number", vec![link.clone()], read).unwrap();
        let mut after = |change: io::Result<()>| {
            change.unwrap();
            reloads.settings[0].reload_if_due();
            number.get()
        };
        assert_eq!(after(fs::write(&first, "bad")), 1);
        assert_eq!(after(fs::remove_file(&link)), 1);
        assert_eq!(after(fs::write(&second, "2").and_then(|()| symlink(&second, &link))), 2);
        assert_eq!(after(fs::write(&second, "30")), 30);
    }
}
