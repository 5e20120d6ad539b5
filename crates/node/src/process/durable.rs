//! Files that outlive a power cut, and that never take another file's place unasked.

use std::{
    fs::{self, File, Permissions},
    io::{self, BufWriter, ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

const BUFFER_BYTES: usize = 1 << 20;

/// Who may read a new file.
#[derive(Clone, Copy)]
pub enum Readers {
    Owner,
    /// Whoever the process's umask allows.
    Anyone,
}

/// A file that gets its name only once it is whole and on disk. Dropped before that, it is removed.
pub struct NewFile {
    path: PathBuf,
    contents: BufWriter<NamedTempFile>,
}

impl NewFile {
    pub fn begin(path: &Path, readers: Readers) -> io::Result<Self> {
        let mode = match readers {
            Readers::Owner => 0o600,
            Readers::Anyone => 0o666,
        };
        let file = tempfile::Builder::new()
            .suffix(".partial")
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(folder_of(path))?;
        Ok(Self { path: path.into(), contents: BufWriter::with_capacity(BUFFER_BYTES, file) })
    }

    /// Fails with [`ErrorKind::AlreadyExists`] if the name is taken.
    pub fn finish(self) -> io::Result<()> {
        let file = self.contents.into_inner()?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&self.path)?;
        sync_name(&self.path)
    }

    /// Takes the place of whatever has the name. A crash leaves that or this.
    pub fn replace(self) -> io::Result<()> {
        let file = self.contents.into_inner()?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        sync_name(&self.path)
    }
}

impl Write for NewFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.contents.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.contents.flush()
    }
}

/// Fails with [`ErrorKind::AlreadyExists`] if the name is taken.
pub fn create(path: &Path, readers: Readers, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let mut file = NewFile::begin(path, readers)?;
    file.write_all(contents.as_ref())?;
    file.finish()
}

/// Makes the folder and any that are missing above it.
pub fn create_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    create_folder(folder_of(path))?;
    match fs::create_dir(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists || !path.is_dir() => Err(error),
        _ => sync_name(path),
    }
}

/// A name is on disk only once the folder that lists it is synced.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
