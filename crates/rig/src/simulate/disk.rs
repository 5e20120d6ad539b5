//! One machine's disk, in memory. The runtime's own can lose power only for all machines at once.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::SystemTime,
};

use commonware_runtime::Error;
use parking_lot::Mutex;
use rand::{RngExt, rngs::ChaCha8Rng, seq::IndexedMutRandom};

/// A partition, and a name in it.
pub type Path = (String, Vec<u8>);

/// What a disk holds while its machine is off.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Image(BTreeMap<Path, Vec<u8>>);

/// A disk in use.
pub struct Disk(BTreeMap<Path, Inode>);

#[derive(Default)]
struct Inode {
    file: Arc<Mutex<File>>,
    opener: Weak<()>,
}

#[derive(Default)]
pub struct File {
    /// What a read sees.
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    /// Oldest first, each with the time at which a sync that is under way will have covered it.
    unsynced: Vec<(Change, Option<SystemTime>)>,
}

pub enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Image {
    pub fn with_empty_files(paths: impl IntoIterator<Item = Path>) -> Self {
        Self(paths.into_iter().map(|path| (path, Vec::new())).collect())
    }

    /// That of each file.
    /// How many files of vote journals have been set aside.
    pub fn journals_set_aside(&self) -> usize {
        self.partitions().filter(|partition| partition.starts_with("votes-set-aside")).count()
    }

    pub fn partitions(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(|path| &path.0[..])
    }

    pub fn only(mut self, partition: &str) -> Self {
        self.0.retain(|path, _| path.0 == partition);
        self
    }

    #[cfg(test)]
    pub fn without(mut self, partition: &str) -> Self {
        self.0.retain(|path, _| path.0 != partition);
        self
    }

    #[cfg(test)]
    pub fn without_names_ending(mut self, end: &str) -> Self {
        self.0.retain(|path, _| !path.1.ends_with(end.as_bytes()));
        self
    }

    #[cfg(test)]
    pub fn with(mut self, files: Self) -> Self {
        self.0.extend(files.0);
        self
    }

    /// In the first byte of each of the partition's files.
    #[cfg(test)]
    pub fn with_flipped_bits(mut self, partition: &str) -> Self {
        let files = self.0.iter_mut().filter(|(path, _)| path.0 == partition);
        files.filter_map(|(_, file)| file.first_mut()).for_each(|byte| *byte ^= 1);
        self
    }

    #[cfg(test)]
    pub fn names(&self, partition: &str) -> impl Iterator<Item = &[u8]> {
        self.0.keys().filter(move |path| path.0 == partition).map(|path| &path.1[..])
    }

    #[cfg(test)]
    pub fn files(&self, partition: &str) -> impl Iterator<Item = &[u8]> {
        self.0.iter().filter(move |(path, _)| path.0 == partition).map(|(_, file)| &file[..])
    }

    #[cfg(test)]
    pub fn contains(&self, partition: &str, wanted: &[u8]) -> bool {
        self.files(partition).any(|file| file.windows(wanted.len()).any(|bytes| bytes == wanted))
    }

    #[cfg(test)]
    pub fn all_files(&self) -> impl Iterator<Item = (&Path, &[u8])> {
        self.0.iter().map(|(path, file)| (path, &file[..]))
    }

    /// Ends each of the partition's files where it first has these bytes.
    #[cfg(test)]
    pub fn cut_before(mut self, partition: &str, wanted: &[u8]) -> Self {
        for (_, file) in self.0.iter_mut().filter(|(path, _)| path.0 == partition) {
            let found = file.windows(wanted.len()).position(|bytes| bytes == wanted);
            file.truncate(found.unwrap_or(file.len()));
        }
        self
    }

    /// Flips a bit in a few files, or cuts them short.
    pub fn corrupt(&mut self, rng: &mut ChaCha8Rng) {
        let mut files: Vec<_> = self.0.values_mut().filter(|file| !file.is_empty()).collect();
        for _ in 0..rng.random_range(1..=8) {
            let Some(file) = files.choose_mut(rng).filter(|file| !file.is_empty()) else { return };
            let at = rng.random_range(0..file.len());
            match rng.random_bool(0.8) {
                true => file[at] ^= 1 << rng.random_range(0..8),
                false => file.truncate(at),
            }
        }
    }
}

impl Disk {
    pub fn mount(image: Image) -> Self {
        let inode = |bytes: Vec<u8>| {
            let file = File { cached: bytes.clone(), durable: bytes, unsynced: Vec::new() };
            Inode { file: Arc::new(Mutex::new(file)), opener: Weak::new() }
        };
        Self(image.0.into_iter().map(|(path, bytes)| (path, inode(bytes))).collect())
    }

    /// All that was written, which is what outlasts a killed process.
    pub fn image(&self) -> Image {
        self.image_with(|file| file.cached.clone())
    }

    /// What was synced by `now`. Each later change is kept, lost or torn.
    pub fn image_after_power_loss(&self, now: SystemTime, rng: &mut ChaCha8Rng) -> Image {
        self.image_with(|file| {
            let mut bytes = file.durable.clone();
            for (change, durable_at) in &file.unsynced {
                match rng.random_range(0..4) {
                    _ if durable_at.is_some_and(|at| at <= now) => change.apply(&mut bytes),
                    0 => change.apply(&mut bytes),
                    1 => change.torn(rng).apply(&mut bytes),
                    _ => {}
                }
            }
            bytes
        })
    }

    /// It looks at the latest writes first.
    pub fn has_synced(&self, partition: &str, wanted: &[u8], now: SystemTime) -> bool {
        let is_in = |bytes: &[u8]| bytes.windows(wanted.len()).rev().any(|it| it == wanted);
        let is_synced_write = |(change, durable_at): &(Change, Option<SystemTime>)| {
            durable_at.is_some_and(|at| at <= now)
                && matches!(change, Change::Write { bytes, .. } if is_in(bytes))
        };
        self.0.iter().rev().filter(|(path, _)| path.0 == partition).any(|(_, inode)| {
            let file = inode.file.lock();
            file.unsynced.iter().any(is_synced_write) || is_in(&file.durable)
        })
    }

    /// Creates the file if need be. It is open for as long as the token lives.
    pub fn open(&mut self, path: Path) -> Result<(Arc<Mutex<File>>, Arc<()>), Error> {
        let inode = self.0.entry(path.clone()).or_default();
        if inode.opener.strong_count() > 0 {
            return Err(Error::BlobAlreadyOpen(path.0, hex::encode(path.1)));
        }
        let token = Arc::new(());
        inode.opener = Arc::downgrade(&token);
        inode.file.lock().sync(SystemTime::UNIX_EPOCH, SystemTime::UNIX_EPOCH);
        Ok((inode.file.clone(), token))
    }

    pub fn remove(&mut self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let files = self.0.len();
        self.0.retain(|path, _| path.0 != partition || name.is_some_and(|name| name != path.1));
        match name {
            _ if self.0.len() < files => Ok(()),
            Some(name) => Err(Error::BlobMissing(partition.into(), hex::encode(name))),
            None => Err(Error::PartitionMissing(partition.into())),
        }
    }

    #[cfg(test)]
    pub fn open_files(&self) -> usize {
        self.0.values().filter(|inode| inode.opener.strong_count() > 0).count()
    }

    pub fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let inside = self.0.keys().filter(|path| path.0 == partition);
        let names: Vec<_> = inside.map(|path| path.1.clone()).collect();
        if names.is_empty() { Err(Error::PartitionMissing(partition.into())) } else { Ok(names) }
    }

    fn image_with(&self, mut contents: impl FnMut(&File) -> Vec<u8>) -> Image {
        let files = self.0.iter().map(|(path, inode)| (path.clone(), contents(&inode.file.lock())));
        Image(files.collect())
    }
}

impl File {
    pub fn change(&mut self, change: Change) {
        change.apply(&mut self.cached);
        self.unsynced.push((change, None));
    }

    /// Starts a sync `now` that covers every change so far, and ends at `done_at`.
    pub fn sync(&mut self, now: SystemTime, done_at: SystemTime) {
        for (_, durable_at) in &mut self.unsynced {
            *durable_at = Some(durable_at.map_or(done_at, |earlier| earlier.min(done_at)));
        }
        let synced = self.unsynced.iter().take_while(|(_, at)| *at <= Some(now)).count();
        for (change, _) in self.unsynced.drain(..synced) {
            change.apply(&mut self.durable);
        }
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match *self {
            Self::Write { offset, ref bytes } => {
                file.resize(file.len().max(offset + bytes.len()), 0);
                file[offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::Resize(length) => file.resize(length, 0),
        }
    }

    /// The start of a write, or its end.
    fn torn(&self, rng: &mut ChaCha8Rng) -> Self {
        match *self {
            Self::Write { offset, ref bytes } => {
                let (start, end) = bytes.split_at(rng.random_range(0..=bytes.len()));
                match rng.random() {
                    true => Self::Write { offset, bytes: start.into() },
                    false => Self::Write { offset: offset + start.len(), bytes: end.into() },
                }
            }
            Self::Resize(length) => Self::Resize(length),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, time::Duration};

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_power_loss_keeps_what_was_synced_and_keeps_loses_or_tears_the_rest() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let path = ("folder".to_owned(), b"file".to_vec());
        let mut disk = Disk::mount(Image::default());
        let (file, _open) = disk.open(path.clone()).unwrap();
        for (offset, bytes, done_at) in [(0, b"ab", 1), (2, b"cd", 3)] {
            file.lock().change(Change::Write { offset, bytes: bytes.into() });
            file.lock().sync(at(done_at - 1), at(done_at));
        }
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let mut outcomes = |ms| -> BTreeSet<Vec<u8>> {
            (0..200)
                .map(|_| disk.image_after_power_loss(at(ms), &mut rng).0[&path].clone())
                .collect()
        };
        let torn = [&b"ab"[..], b"abc", b"abcd", b"ab\0d", b"ab\0\0"];
        assert_eq!(outcomes(2), torn.map(<[u8]>::to_vec).into());
        assert_eq!(outcomes(3), [b"abcd".to_vec()].into());
    }
}
