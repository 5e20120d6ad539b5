//! The file of headers. Each has a slot of one size at its height, so they can be written in any order.

use std::sync::Arc;

use tollway_host::{
    Host, Priority,
    disk::{Cache, Disk, DiskError, File, is_damage, stop},
};
use tollway_protocol::{ChainSpec, Header, Height};

use super::slot::{self, MARK};
use crate::limits::{STORE_OPEN_ATTEMPTS, STORE_OPEN_PAUSE};

pub const NAME: &[u8] = b"headers";

#[derive(Clone)]
pub struct HeaderFile {
    host: Host,
    file: Arc<dyn File>,
    slot_bytes: usize,
    /// When the file was opened.
    slots: u64,
}

impl HeaderFile {
    pub async fn open(host: &Host, spec: &ChainSpec, disk: &dyn Disk) -> Self {
        Self::or_stop_opening(host, Self::try_open(host, spec, disk).await).await
    }

    pub async fn or_stop_opening(host: &Host, opened: Result<Self, DiskError>) -> Self {
        match opened {
            Ok(file) => file,
            Err(error) => stop(host, "open the file in data/headers", error).await,
        }
    }

    /// It gives a disk that does not answer a few seconds.
    pub async fn try_open(
        host: &Host,
        spec: &ChainSpec,
        disk: &dyn Disk,
    ) -> Result<Self, DiskError> {
        let mut opened = disk.open(NAME).await;
        for _ in 1..STORE_OPEN_ATTEMPTS {
            if opened.as_ref().is_err_and(|error| !is_damage(error)) {
                host.sleep(STORE_OPEN_PAUSE).await;
                opened = disk.open(NAME).await;
            }
        }
        Ok(Self::of(host, spec, opened?))
    }

    pub fn of(host: &Host, spec: &ChainSpec, (file, length): (Arc<dyn File>, u64)) -> Self {
        let slot_bytes = slot::bytes(spec);
        Self { host: host.clone(), file, slot_bytes, slots: length / slot_bytes as u64 }
    }

    /// The header in the last slot when the file was opened, unless that is damaged.
    pub async fn last(&self) -> Result<Option<Header>, DiskError> {
        let height = self.highest();
        let Some(offset) = self.offset(height).filter(|_| height != MARK) else { return Ok(None) };
        let bytes = self.file.read(offset, self.slot_bytes, Cache::Keep).await?;
        Ok(header_in(&bytes, height))
    }

    /// What the `count` slots from `top` down hold. It is empty if the file is too short or unreadable.
    pub async fn read(&self, top: Height, count: u64) -> Vec<Option<Header>> {
        let (count, slot_bytes) = (count.min(top.0), self.slot_bytes);
        let Some(offset) = self.offset(top.minus(count).next()) else { return Vec::new() };
        let Ok(bytes) = self.file.read(offset, count as usize * slot_bytes, Cache::Keep).await
        else {
            return Vec::new();
        };
        let check = move || {
            let at = |(slot, height)| header_in(slot, Height(height));
            bytes.rchunks(slot_bytes).zip((1..=top.0).rev()).map(at).collect()
        };
        self.host.compute(Priority::Intake, check).await
    }

    /// The height of the last slot when the file was opened. Only a commit makes the file longer, so
    /// that holds whatever has become of the slot's bytes.
    pub fn highest(&self) -> Height {
        Height(self.slots.saturating_sub(1))
    }

    pub async fn write_durably(&self, header: &Header) {
        let offset = self.offset(header.height).expect("no chain is that long");
        self.or_stop(self.file.write_durably(offset, slot::encode(header).into()).await).await;
    }

    /// `headers` are consecutive, with the highest first.
    pub async fn write(&self, headers: &[Header]) {
        if let Some(lowest) = headers.last() {
            self.write_at(lowest.height, headers.iter().rev().flat_map(slot::encode).collect())
                .await;
        }
    }

    /// `None` also if the file has been cut short since.
    pub async fn mark(&self) -> Option<Header> {
        let bytes = self.file.read(self.offset(MARK)?, self.slot_bytes, Cache::Keep).await.ok()?;
        let mark = header_in(&bytes, MARK)?;
        self.read(mark.height, 1).await.pop()?.filter(|header| *header == mark)
    }

    /// Makes what was written durable. The mark comes after that, so it never vouches for a lost write.
    pub async fn sync(&self, mark: Option<&Header>) {
        self.or_stop(self.file.sync().await).await;
        if let Some(mark) = mark {
            self.write_at(MARK, slot::encode(mark)).await;
        }
    }

    async fn write_at(&self, height: Height, bytes: Vec<u8>) {
        let offset = self.offset(height).expect("no chain is that long");
        self.or_stop(self.file.write(offset, vec![bytes.into()], Cache::Keep).await).await;
    }

    /// A peer may ask for any height.
    fn offset(&self, height: Height) -> Option<u64> {
        height.0.checked_mul(self.slot_bytes as u64).filter(|&offset| offset < 1 << 60)
    }

    async fn or_stop(&self, outcome: Result<(), DiskError>) {
        if let Err(error) = outcome {
            stop(&self.host, "write the file in data/headers", error).await
        }
    }
}

fn header_in(slot: &[u8], height: Height) -> Option<Header> {
    slot::decode(slot, height).map(|(header, _)| header)
}
