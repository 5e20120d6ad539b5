//! Whatever a disk returns in place of a snapshot's file.

use std::{future::ready, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tollway_protocol::Height;

use super::file::{Snapshot, Writer};
use crate::{
    disk::{Cache, Disk, DiskError, File, Io},
    fuzz::{Samples, fuzz},
};

/// A disk with one file, in memory.
#[derive(Clone, Default)]
struct Lone(Arc<Mutex<Vec<u8>>>);

impl Disk for Lone {
    fn open<'a>(&'a self, _: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        ready(Ok((Arc::new(self.clone()) as _, self.0.lock().len() as u64))).boxed()
    }

    fn remove<'a>(&'a self, _: &'a [u8]) -> Io<'a, ()> {
        ready(Ok(())).boxed()
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        ready(Ok(Vec::new())).boxed()
    }
}

impl File for Lone {
    fn read(&self, offset: u64, length: usize, _: Cache) -> Io<'_, Bytes> {
        let file = self.0.lock();
        let bytes = file.get(offset as usize..).and_then(|rest| rest.get(..length));
        ready(bytes.map(Bytes::copy_from_slice).ok_or(DiskError::ReadFailed)).boxed()
    }

    fn write(&self, _: u64, parts: Vec<Bytes>, _: Cache) -> Io<'_, ()> {
        self.0.lock().extend(parts.concat());
        ready(Ok(())).boxed()
    }

    fn write_durably(&self, offset: u64, bytes: Bytes) -> Io<'_, ()> {
        self.write(offset, vec![bytes], Cache::Keep)
    }

    fn sync(&self) -> Io<'_, ()> {
        ready(Ok(())).boxed()
    }
}

#[test]
fn files_of_snapshots() {
    let (Samples { after, finality, .. }, disk) = (Samples::new(), Lone::default());
    let write = async {
        let mut writer = Writer::begin(&disk, Height(1)).await?;
        writer.append(after.chunk(0).unwrap()).await?;
        writer.finish(finality.clone()).await
    };
    write.now_or_never().unwrap().unwrap();
    let valid = disk.0.lock().clone();
    fuzz("files of snapshots", &[valid], |bytes| {
        *disk.0.lock() = bytes.to_vec();
        let opened = Snapshot::open(&disk, Height(1)).now_or_never().unwrap();
        let Some(snapshot) = opened.unwrap() else { return false };
        assert_eq!(*snapshot.finality(), finality);
        snapshot.chunk(0).now_or_never().unwrap().is_some()
    });
}
