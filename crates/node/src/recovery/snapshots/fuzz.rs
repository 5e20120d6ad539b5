//! Whatever a disk returns in place of a snapshot's file.

use std::{future::ready, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tollway_protocol::Height;

use super::file::{Draft, File, Shelf, Snapshot};
use crate::{
    fuzz::{Samples, fuzz},
    recovery::disk::DiskError,
};

type Io<'a, T> = BoxFuture<'a, Result<T, DiskError>>;

/// A shelf with one file, in memory.
#[derive(Clone, Default)]
struct Lone(Arc<Mutex<Vec<u8>>>);

impl Shelf for Lone {
    fn heights(&self) -> Io<'_, Vec<Height>> {
        ready(Ok(Vec::new())).boxed()
    }

    fn open_file(&self, _: Height) -> Io<'_, (Arc<dyn File>, u64)> {
        ready(Ok((Arc::new(self.clone()) as _, self.0.lock().len() as u64))).boxed()
    }

    fn remove_file(&self, _: Height) -> Io<'_, ()> {
        ready(Ok(())).boxed()
    }
}

impl File for Lone {
    fn read(&self, range: Range<u64>) -> Io<'_, Bytes> {
        let bytes = self.0.lock().get(range.start as usize..range.end as usize).map(<[u8]>::to_vec);
        ready(bytes.map(Bytes::from).ok_or(commonware_runtime::Error::ReadFailed)).boxed()
    }

    fn write(&self, _: u64, bytes: Bytes) -> Io<'_, ()> {
        self.0.lock().extend(bytes);
        ready(Ok(())).boxed()
    }
}

#[test]
fn files_of_snapshots() {
    let (Samples { after, finality, .. }, shelf) = (Samples::new(), Lone::default());
    let write = async {
        let mut draft = Draft::begin(&shelf, Height(1)).await?;
        draft.append(after.chunk(0).unwrap()).await?;
        draft.finish(finality.clone()).await
    };
    write.now_or_never().unwrap().unwrap();
    let valid = shelf.0.lock().clone();
    fuzz("files of snapshots", &[valid], |bytes| {
        *shelf.0.lock() = bytes.to_vec();
        let opened = Snapshot::open(&shelf, Height(1)).now_or_never().unwrap();
        let Some(snapshot) = opened.unwrap() else { return false };
        assert_eq!(*snapshot.finality(), finality);
        snapshot.chunk(0).now_or_never().unwrap().is_some()
    });
}
