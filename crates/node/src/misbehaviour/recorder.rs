//! Verifies accusations one at a time, raises the alarm for those that hold, and saves them.

use std::{collections::BTreeMap, sync::Arc};

use rand::{SeedableRng, rngs::ChaCha20Rng};
use tollway_host::{
    Host, Priority, Runtime, Watch,
    disk::{self, Disk, DiskError},
};
use tollway_protocol::ChainSpec;

use super::{Accusation, Offence};
use crate::{limits::ACCUSATION_BYTES_MAX, metrics::Metrics};

pub const PARTITION: &str = "misbehaviour";

#[derive(Clone)]
pub struct Recorder {
    host: Host,
    spec: Arc<ChainSpec>,
    metrics: Metrics,
    /// One place for each validator and offence, so that no liar can crowd out the proof against another.
    waiting: Watch<BTreeMap<(u16, Offence), Accusation>>,
}

impl Recorder {
    pub fn start(
        context: impl Runtime,
        host: Host,
        spec: Arc<ChainSpec>,
        metrics: Metrics,
    ) -> Self {
        let recorder = Self { host, spec, metrics, waiting: Watch::default() };
        let disk = disk::partition(context, PARTITION);
        recorder.host.spawn("misbehaviour", recorder.clone().run(disk));
        recorder
    }

    pub fn report(&self, validator: u16, accusation: Accusation) {
        self.waiting.update(|waiting| {
            waiting.entry((validator, accusation.offence())).or_insert(accusation);
        });
    }

    async fn run(self, disk: Box<dyn Disk>) {
        loop {
            self.waiting.until(|waiting| !waiting.is_empty()).await;
            for ((validator, offence), accusation) in self.waiting.replace(BTreeMap::new()) {
                if !self.convicts(validator, accusation.clone()).await {
                    continue;
                }
                let (event, name) = match offence {
                    Offence::ForkedLane => ("lane_closed", format!("lane-{validator}")),
                    Offence::ConflictingVotes => {
                        ("conflicting_votes_seen", format!("votes-{validator}"))
                    }
                };
                self.metrics.event(event);
                // The runtime names a file in hexadecimal.
                let file = format!("data/{PARTITION}/{}", hex::encode(&name));
                tracing::error!(
                    validator,
                    ?offence,
                    file,
                    "a validator has signed two things that conflict"
                );
                if let Err(error) = self.save(&*disk, name.as_bytes(), validator, &accusation).await
                {
                    tracing::error!(%error, "could not save the proof");
                }
            }
        }
    }

    async fn convicts(&self, validator: u16, accusation: Accusation) -> bool {
        let (spec, mut rng) = (self.spec.clone(), ChaCha20Rng::seed_from_u64(self.host.random()));
        let verify = move || accusation.verify(&spec, &mut rng) == Ok(validator);
        self.host.compute(Priority::Intake, verify).await
    }

    /// Leaves an earlier proof alone if it holds, since a crash while replacing it could lose both.
    async fn save(
        &self,
        disk: &dyn Disk,
        name: &[u8],
        validator: u16,
        accusation: &Accusation,
    ) -> Result<(), DiskError> {
        let file = accusation.to_file_with_epochs(&self.spec);
        let saved = disk::read_small(disk, name, file.len() + ACCUSATION_BYTES_MAX).await?;
        if let Some(earlier) = Accusation::from_file(&saved)
            && self.convicts(validator, earlier).await
        {
            return Ok(());
        }
        disk.remove(name).await?;
        disk.open(name).await?.0.write_durably(0, file.into()).await
    }
}
