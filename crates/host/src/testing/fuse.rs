//! For tests: a disk that loses power before a chosen change.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use commonware_macros::select;
use futures::{FutureExt, future::BoxFuture};
use tokio::sync::Notify;

use crate::{
    Host,
    disk::{Cache, Disk, File, Io},
};

/// Lets so many changes to the disk through, each after a random wait, and then blows.
pub struct Fuse {
    host: Host,
    changes_left: AtomicUsize,
    blown: Notify,
}

impl Fuse {
    pub fn new(host: Host, changes: usize) -> Arc<Self> {
        Arc::new(Self { host, changes_left: changes.into(), blown: Notify::new() })
    }

    pub fn guard(self: &Arc<Self>, disk: Box<dyn Disk>) -> Box<dyn Disk> {
        Box::new(Fused(disk, self.clone()))
    }

    /// Whether it blows before `work` ends.
    pub async fn blows_during(&self, work: impl Future) -> bool {
        select! {
            _ = self.blown.notified() => true,
            _ = work => false,
        }
    }
}

struct Fused<T>(T, Arc<Fuse>);

impl<T> Fused<T> {
    fn change<'a, R: Send + 'a>(&self, change: BoxFuture<'a, R>) -> BoxFuture<'a, R> {
        let spend = |left: usize| left.checked_sub(1);
        if self.1.changes_left.try_update(Ordering::Relaxed, Ordering::Relaxed, spend).is_ok() {
            let wait = self.1.host.sleep(Duration::from_millis(1 << (self.1.host.random() % 7)));
            return Box::pin(wait.then(|()| change));
        }
        self.1.blown.notify_one();
        Box::pin(async { pending().await })
    }
}

impl Disk for Fused<Box<dyn Disk>> {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        self.change(Box::pin(async {
            let (file, length) = self.0.open(name).await?;
            Ok((Arc::new(Fused(file, self.1.clone())) as _, length))
        }))
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        self.change(self.0.remove(name))
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.0.names()
    }
}

impl File for Fused<Arc<dyn File>> {
    fn read(&self, at: u64, length: usize, cache: Cache) -> Io<'_, Bytes> {
        self.0.read(at, length, cache)
    }

    fn write(&self, at: u64, parts: Vec<Bytes>, cache: Cache) -> Io<'_, ()> {
        self.change(self.0.write(at, parts, cache))
    }

    fn write_durably(&self, at: u64, bytes: Bytes) -> Io<'_, ()> {
        // In two steps, so that the power can go while the bytes are on their way.
        Box::pin(async move {
            self.write(at, vec![bytes], Cache::Keep).await?;
            self.sync().await
        })
    }

    fn sync(&self) -> Io<'_, ()> {
        self.change(self.0.sync())
    }
}
