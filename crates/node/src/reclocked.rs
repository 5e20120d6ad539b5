//! A runtime that tells the time by another clock, or has an alarm that cuts one task's sleep short.
//!
//! Commonware's rate limits and deadlines are times on its runtime's clock, which is the wall's. Set
//! that back a minute, and a node hears nothing from its peers for a minute. So a process runs on
//! a clock that nobody can set. The alarm is how the engine is made to end a term, and a slowed clock is
//! how its fixed timeouts are made longer.
//!
//! A process also tells it where its data folder is, so that it can do what [`data_files`] and [`InPlace`] do.

use std::{
    fmt::Display,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage,
    StreamOf, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use futures::{FutureExt, future::BoxFuture};
use rand::{TryCryptoRng, TryRng};
use tollway_host::{
    Host, Watch, data_files,
    in_place::{DataFolder, InPlace},
};

use crate::vote_store::{ViewFile, VoteStore};

/// `F` stands in for the runtime's own storage or its sockets, unless it is `()`.
pub struct Reclocked<R, F = ()> {
    runtime: R,
    stand_in: F,
    clock: Option<Arc<dyn Fn() -> SystemTime + Send + Sync>>,
    alarm: Option<Alarm>,
    folder: Option<Arc<DataFolder>>,
    label: &'static str,
    /// In the contexts that the alarm slows, and below them.
    pace: Option<Watch<Pace>>,
}

/// A clock that runs so many times slower than the runtime's, from a moment at which both were read.
#[derive(Clone, Copy)]
pub struct Pace {
    stretch: u32,
    real: SystemTime,
    slowed: SystemTime,
}

impl Default for Pace {
    fn default() -> Self {
        Self { stretch: 1, real: SystemTime::UNIX_EPOCH, slowed: SystemTime::UNIX_EPOCH }
    }
}

impl Pace {
    pub fn stretch(&mut self, stretch: u32, now: SystemTime) {
        *self = Self { stretch, real: now, slowed: self.at(now) };
    }

    fn at(&self, now: SystemTime) -> SystemTime {
        self.slowed + now.duration_since(self.real).unwrap_or_default() / self.stretch
    }
}

#[derive(Clone)]
struct Alarm {
    /// Of the context whose sleep it ends.
    label: &'static str,
    /// Of those whose clocks it slows.
    slowed: &'static [&'static str],
    pace: Watch<Pace>,
    /// For a sleep that outlasts a change of pace.
    host: Host,
    allows: Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>,
    rings: Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>,
}

impl Alarm {
    /// Until the slowed clock shows `deadline`, or the alarm rings.
    async fn sleep_until(self, deadline: SystemTime) {
        (self.allows)().await;
        loop {
            let pace = self.pace.get();
            let left = deadline.duration_since(pace.at(self.host.clock())).unwrap_or_default();
            select! {
                () = self.host.sleep(left * pace.stretch) => return,
                () = (self.rings)() => return,
                () = self.pace.until(|new| new.stretch != pace.stretch) => {},
            }
        }
    }
}

impl<R> Reclocked<R> {
    /// `clock` must run at the runtime's pace. If it jumps, what is already asleep takes no notice.
    pub fn new(runtime: R, clock: impl Fn() -> SystemTime + Send + Sync + 'static) -> Self {
        Self {
            runtime,
            stand_in: (),
            clock: Some(Arc::new(clock)),
            alarm: None,
            folder: None,
            label: "",
            pace: None,
        }
    }

    /// `folder` is where the runtime keeps its files.
    pub fn in_folder(self, folder: Arc<DataFolder>) -> Self {
        Self { folder: Some(folder), ..self }
    }

    /// For the transport, which then listens, dials and looks up names through `sockets`.
    pub fn with_sockets<S: Network + Resolver>(self, sockets: S) -> Reclocked<R, S> {
        let Self { runtime, stand_in: (), clock, alarm, folder, label, pace } = self;
        Reclocked { runtime, stand_in: sockets, clock, alarm, folder, label, pace }
    }
}

impl<R> Reclocked<R, VoteStore> {
    /// For the engine and its journal, on the runtime's own clock.
    pub fn with_votes(runtime: R, stand_in: VoteStore) -> Self {
        Self { runtime, stand_in, clock: None, alarm: None, folder: None, label: "", pace: None }
    }

    /// In a child context with this `label`, `sleep_until` never returns before `allows` does, and
    /// then also when `rings` does. In those that are `slowed`, time passes at `pace`.
    pub fn with_alarm<
        Allow: Future<Output = ()> + Send + 'static,
        Ring: Future<Output = ()> + Send + 'static,
    >(
        self,
        host: Host,
        label: &'static str,
        slowed: &'static [&'static str],
        pace: Watch<Pace>,
        allows: impl Fn() -> Allow + Send + Sync + 'static,
        rings: impl Fn() -> Ring + Send + Sync + 'static,
    ) -> Self {
        Self {
            alarm: Some(Alarm {
                label,
                slowed,
                pace,
                host,
                allows: Arc::new(move || allows().boxed()),
                rings: Arc::new(move || rings().boxed()),
            }),
            ..self
        }
    }
}

impl<R: Clock, F: Clone + Send + Sync + 'static> Clock for Reclocked<R, F> {
    fn current(&self) -> SystemTime {
        let now = self.clock.as_ref().map_or_else(|| self.runtime.current(), |clock| clock());
        self.pace.as_ref().map_or(now, |pace| pace.get().at(now))
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<R, F> {
        self.runtime.sleep(duration * self.pace.as_ref().map_or(1, |pace| pace.get().stretch))
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<R, F> {
        let alarm = self.alarm.as_ref().filter(|alarm| alarm.label == self.label);
        match alarm {
            Some(alarm) => alarm.clone().sleep_until(deadline).left_future(),
            None => self
                .sleep(deadline.duration_since(self.current()).unwrap_or_default())
                .right_future(),
        }
    }
}

impl<R: Clock, F: Clone + Send + Sync + 'static> governor::clock::Clock for Reclocked<R, F> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<R: Clock, F: Clone + Send + Sync + 'static> governor::clock::ReasonablyRealtime
    for Reclocked<R, F>
{
}

// All that follows, but for storage, only passes calls on.

impl<R: Supervisor, F: Clone + Send + Sync + 'static> Supervisor for Reclocked<R, F> {
    fn name(&self) -> Name {
        self.runtime.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let alarm = self.alarm.as_ref().filter(|alarm| alarm.slowed.contains(&label));
        Self {
            runtime: self.runtime.child(label),
            stand_in: self.stand_in.clone(),
            clock: self.clock.clone(),
            alarm: self.alarm.clone(),
            folder: self.folder.clone(),
            label,
            pace: self.pace.clone().or_else(|| Some(alarm?.pace.clone())),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { runtime: self.runtime.with_attribute(key, value), ..self }
    }
}

impl<R: Spawner, F: Clone + Send + Sync + 'static> Spawner for Reclocked<R, F> {
    fn shared(self, blocking: bool) -> Self {
        Self { runtime: self.runtime.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { runtime: self.runtime.dedicated(), ..self }
    }

    fn spawn<Start, Task, T>(self, start: Start) -> Handle<T>
    where
        Start: FnOnce(Self) -> Task + Send + 'static,
        Task: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { runtime, stand_in, clock, alarm, folder, label, pace } = self;
        runtime.spawn(move |runtime| {
            start(Self { runtime, stand_in, clock, alarm, folder, label, pace })
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.runtime.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.runtime.stopped()
    }
}

impl<R: Metrics, F: Clone + Send + Sync + 'static> Metrics for Reclocked<R, F> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.runtime.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.runtime.encode()
    }
}

impl<R: Send + Sync + 'static, S: Network> Network for Reclocked<R, S> {
    type Listener = S::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        self.stand_in.bind(socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        self.stand_in.dial(socket).await
    }
}

impl<R: Send + Sync + 'static, S: Resolver> Resolver for Reclocked<R, S> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.stand_in.resolve(host).await
    }
}

impl<R: Storage> Storage for Reclocked<R> {
    type Blob = InPlace<R::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        if let Some(folder) = &self.folder {
            folder.ensure_in_place().await;
            data_files::prepare(folder.path(), partition).await;
        }
        let mut opened = self.runtime.open_versioned(partition, name, versions.clone()).await;
        if let (Err(Error::BlobCorrupt(..)), Some(folder)) = (&opened, &self.folder)
            && data_files::mend_header(folder.path(), partition, name).await
        {
            opened = self.runtime.open_versioned(partition, name, versions).await;
        }
        let (blob, length, version) = opened?;
        Ok((InPlace::new(blob, length, self.folder.as_ref(), (partition, name))?, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        match (&self.folder, name) {
            (Some(folder), Some(name)) => {
                data_files::remove(&self.runtime, folder.path(), partition, name).await
            }
            _ => self.runtime.remove(partition, name).await,
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match (self.runtime.scan(partition).await, &self.folder) {
            (Err(Error::PartitionCorrupt(_)), Some(folder)) => {
                data_files::names(folder.path().join(partition)).await
            }
            (scanned, _) => scanned,
        }
    }
}

impl<R: Send + Sync + 'static> Storage for Reclocked<R, VoteStore> {
    type Blob = ViewFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.stand_in.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.stand_in.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.stand_in.scan(partition).await
    }
}

impl<R: TryRng, F: Clone + Send + Sync + 'static> TryRng for Reclocked<R, F> {
    type Error = R::Error;

    fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
        self.runtime.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
        self.runtime.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Self::Error> {
        self.runtime.try_fill_bytes(bytes)
    }
}

impl<R: TryCryptoRng, F: Clone + Send + Sync + 'static> TryCryptoRng for Reclocked<R, F> {}
