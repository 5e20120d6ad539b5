//! The deterministic runtime as one [`Process`] sees it: with its own disk and its own pauses.

use std::{
    convert::Infallible,
    fmt::Display,
    future::pending,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, Metrics, Name, ReadOptions,
    Spawner, Storage, Supervisor, WriteOptions, deterministic,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use parking_lot::Mutex;
use rand::{TryCryptoRng, TryRng};

use super::{
    disk::{Change, File},
    process::{Process, Step},
};

pub struct Context {
    pub shared: deterministic::Context,
    pub process: Arc<Process>,
}

pub struct OpenFile {
    process: Arc<Process>,
    file: Arc<Mutex<File>>,
    _token: Arc<()>,
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        self.shared.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { shared: self.shared.child(label), process: self.process.clone() }
    }

    fn with_attribute(self, _: &'static str, _: impl Display) -> Self {
        self
    }
}

impl Spawner for Context {
    fn shared(self, _: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Task, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Task + Send + 'static,
        Task: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { shared, process } = self;
        shared.spawn(|shared| process.clone().run(Box::pin(task(Self { shared, process }))))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.shared.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.shared.stopped()
    }
}

/// The engine's metrics are not kept. The node's own are in its `Host`.
impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _: N,
        _: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        self.shared.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.shared.sleep(duration)
    }

    fn sleep_until(&self, end: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.shared.sleep_until(end)
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.shared.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.shared.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.shared.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Context {}

impl Storage for Context {
    type Blob = OpenFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenFile, u64, BlobVersion), Error> {
        let process = self.process.clone();
        let open = || process.disk.lock().open((partition.into(), name.into()));
        let (file, _token) = process.change_disk(open).await?;
        let length = file.lock().cached.len() as u64;
        if length == 0 && !process.creation_delay().is_zero() {
            process.true_clock.sleep(process.creation_delay()).await;
        }
        Ok((OpenFile { process, file, _token }, length, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.process.change_disk(|| self.process.disk.lock().remove(partition, name)).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.process.disk.lock().scan(partition)
    }
}

impl Blob for OpenFile {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.process.true_clock.sleep(self.process.read_time()).await;
        let file = self.file.lock();
        let bytes = file.cached.get(offset as usize..).and_then(|rest| rest.get(..length));
        Ok(bytes.ok_or(Error::BlobInsufficientLength)?.to_vec().into())
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = bytes.into().coalesce().as_ref().to_vec();
        let write = Change::Write { offset: offset as usize, bytes };
        self.process.change_disk(|| self.file.lock().change(write)).await;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        let resize = Change::Resize(length as usize);
        self.process.change_disk(|| self.file.lock().change(resize)).await;
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let clock = &self.process.true_clock;
        let done_at = clock.current() + self.process.sync_time();
        if self.process.is_alive() {
            self.file.lock().sync(clock.current(), done_at);
        }
        let done = clock.sleep_until(done_at);
        Handle::from_future(async {
            done.await;
            Ok(())
        })
    }
}

impl Process {
    /// A process can die in the middle of a step, and must then change nothing more.
    async fn change_disk<T>(&self, change: impl FnOnce() -> T) -> T {
        if !self.is_alive() {
            return pending().await;
        }
        let result = change();
        self.took(Step::ChangedDisk);
        self.true_clock.sleep(self.access_time()).await;
        result
    }
}
