//! Notices that a folder has been emptied, replaced or unmounted, even if the node writes nothing there.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use super::in_place::{Displaced, Place, is_absence};

/// It watches nothing until [`Self::watch`], since some folders are made only when they are needed.
#[derive(Clone, Default)]
pub struct WatchedFolder(Arc<Mutex<Option<Watched>>>);

/// Whether a name is one that the node gives its files. Other files may come and go, and hide no loss.
type IsOwn = Box<dyn Fn(&OsStr) -> bool + Send>;

struct Watched {
    place: Place,
    _open: File,
    is_own: IsOwn,
    /// Any of the node's files that the folder was last seen to have. While that is there, no listing is needed.
    sample: Option<PathBuf>,
}

impl WatchedFolder {
    /// Only the first call that succeeds has any effect.
    pub fn watch(
        &self,
        path: &Path,
        is_own: impl Fn(&OsStr) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let mut watched = self.0.lock();
        if watched.is_none() {
            let open = File::open(path)?;
            let sample = any_file(path, &is_own).unwrap_or_default();
            let is_own = Box::new(is_own);
            *watched =
                Some(Watched { place: Place::of(path, &open)?, _open: open, is_own, sample });
        }
        Ok(())
    }

    pub fn check(&self) -> Result<(), Displaced> {
        self.0.lock().as_mut().map_or(Ok(()), Watched::check)
    }

    /// The node's own removals go through here, since they may leave the folder empty.
    pub fn remove(&self, file: &Path) -> io::Result<()> {
        self.take_out(file, || fs::remove_file(file))
    }

    /// The same for a file that it moves to another folder.
    pub fn rename(&self, file: &Path, to: &Path) -> io::Result<()> {
        self.take_out(file, || fs::rename(file, to))
    }

    fn take_out(&self, file: &Path, take: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut watched = self.0.lock();
        let Some(watched) = &mut *watched else { return take() };
        watched.check().map_err(io::Error::other)?;
        take()?;
        watched.sample.take_if(|sample| sample == file);
        watched.check().map_err(io::Error::other)
    }

    /// So do its new files, since one of those would hide that the others have gone.
    pub fn create(&self, file: &Path) -> io::Result<File> {
        let mut watched = self.0.lock();
        let create = || super::durable::options().read(true).create_new(true).open(file);
        let Some(watched) = &mut *watched else { return create() };
        watched.check().map_err(io::Error::other)?;
        let created = create()?;
        watched.sample.get_or_insert_with(|| file.into());
        Ok(created)
    }
}

impl Watched {
    fn check(&mut self) -> Result<(), Displaced> {
        self.place.check()?;
        let is_gone =
            |file: &PathBuf| file.symlink_metadata().is_err_and(|error| is_absence(&error));
        if self.sample.as_ref().is_none_or(is_gone) {
            match any_file(self.place.path(), &self.is_own) {
                Ok(None) if self.sample.is_some() => {
                    return Err(Displaced(self.place.path().into()));
                }
                Ok(found) => self.sample = found,
                // A listing that fails shows nothing.
                Err(_) => {}
            }
        }
        Ok(())
    }
}

/// Folders do not count, since `rm *` leaves them.
fn any_file(folder: &Path, is_own: &dyn Fn(&OsStr) -> bool) -> io::Result<Option<PathBuf>> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !entry.file_type()?.is_dir() && is_own(&entry.file_name()) {
            return Ok(Some(entry.path()));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_emptied_only_once_someone_else_has_removed_its_last_file() {
        let (root, folder) = (tempfile::tempdir().unwrap(), WatchedFolder::default());
        let [first, second, stray] = ["1", "2", "stray"].map(|name| root.path().join(name));
        fs::create_dir(root.path().join("lost+found")).and_then(|()| fs::write(stray, "")).unwrap();
        folder.watch(root.path(), |name| name != "stray").unwrap();
        folder.create(&first).and_then(|_| folder.remove(&first)).unwrap();
        folder.check().expect("the node itself has emptied it");

        folder.create(&first).and_then(|_| folder.create(&second)).unwrap();
        fs::remove_file(&first).unwrap();
        folder.check().expect("one is left");
        fs::remove_file(&second).unwrap();
        assert!(folder.create(&first).is_err());
        assert!(folder.check().is_err());
    }
}
