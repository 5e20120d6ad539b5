//! Files that outlive a power cut, and that never take another file's place unasked.

use std::{
    fs::{self, DirBuilder, File, OpenOptions, Permissions},
    io::{self, BufWriter, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;
use tollway_protocol::Hash;

use super::{closed::new_mode, owner};

const BUFFER_BYTES: usize = 1 << 20;
const DRAFT_SUFFIX: &str = ".partial";

/// Who may read a new file.
#[derive(Clone, Copy)]
pub enum Readers {
    Owner,
    /// Whoever could read the file that it replaces, or else whoever the process's umask allows.
    Anyone,
}

/// A file that gets its name only once it is whole and on disk. Dropped before that, it is removed.
pub struct NewFile {
    path: PathBuf,
    readers: Readers,
    contents: BufWriter<NamedTempFile>,
}

impl NewFile {
    pub fn begin(path: &Path, readers: Readers) -> io::Result<Self> {
        let mode = match readers {
            Readers::Owner => 0o600,
            Readers::Anyone => new_mode(0o666),
        };
        let file = tempfile::Builder::new()
            .prefix(&draft_prefix(path))
            .suffix(DRAFT_SUFFIX)
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(folder_of(path))?;
        owner::hand_over(file.as_file(), path)?;
        let contents = BufWriter::with_capacity(BUFFER_BYTES, file);
        Ok(Self { path: path.into(), readers, contents })
    }

    /// Gives it the owner and the mode of `model`, if that exists.
    pub fn share_as(&self, model: &Path) -> io::Result<()> {
        owner::copy_access(model, self.contents.get_ref().as_file())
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
        if let Readers::Anyone = self.readers {
            self.share_as(&self.path)?;
        }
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

/// Makes every [`NewFile`] for this name that any process has begun fail to finish.
pub fn remove_drafts(path: &Path) -> io::Result<()> {
    let prefix = draft_prefix(path);
    for entry in fs::read_dir(folder_of(path))? {
        let entry = entry?;
        let is_draft = |name: &str| name.starts_with(&prefix) && name.ends_with(DRAFT_SUFFIX);
        if entry.file_name().to_str().is_some_and(is_draft) {
            match fs::remove_file(entry.path()) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Of a hash, since the name itself may be as long as any can be.
fn draft_prefix(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().as_encoded_bytes();
    format!(".tmp{}", hex::encode(&Hash::of(&[name]).0[..8]))
}

/// Fails with [`ErrorKind::AlreadyExists`] if the name is taken.
pub fn create(path: &Path, readers: Readers, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let mut file = NewFile::begin(path, readers)?;
    file.write_all(contents.as_ref())?;
    file.finish()
}

/// For a file that may have to be made.
pub fn options() -> OpenOptions {
    let mut options = File::options();
    options.write(true).mode(new_mode(0o666));
    options
}

/// Writes in place, and syncs nothing. It is for a note that may be lost.
pub fn write_note(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    options().create(true).truncate(true).open(path)?.write_all(contents.as_ref())
}

/// Opens a file to read and write it in place, and makes it if need be.
pub fn open_or_create(path: &Path) -> io::Result<File> {
    let mut options = options();
    match options.read(true).clone().create_new(true).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => options.open(path),
        created => created.and_then(|file| owner::hand_over(&file, path).map(|()| file)),
    }
}

/// Makes the folder and any that are missing above it.
pub fn create_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    create_folder(folder_of(path))?;
    match DirBuilder::new().mode(new_mode(0o777)).create(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists || !path.is_dir() => Err(error),
        Err(_) => sync_name(path),
        Ok(()) => owner::hand_over_folder(path).and_then(|()| sync_name(path)),
    }
}

/// A name is on disk only once the folder that lists it is synced.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// Syncs the name of each folder in the path, since whoever made one may have died before doing so.
pub fn sync_folder_names(path: &Path) -> io::Result<()> {
    let device = fs::metadata(folder_of(path))?.dev();
    for folder in path.ancestors().skip(1).filter(|folder| folder.file_name().is_some()) {
        // No new folder begins another file system.
        if fs::metadata(folder_of(folder))?.dev() != device {
            break;
        }
        match sync_name(folder) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
            synced => synced?,
        }
    }
    Ok(())
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
