//! Tells `tollway backup` which blocks the validators keep just now.
//!
//! That command runs beside the node and cannot ask them, so the node writes down each answer with its time.
//! An old answer counts for nothing: the validators may have lost those blocks since.

use std::{convert::Infallible, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;
use tollway_history::Poll;
use tollway_host::{
    Host,
    disk::{Cache, Disk, DiskError},
};
use tollway_protocol::{Hash, Timestamp, encode};

use crate::limits::POLL_AGE_MAX;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Custody {
    asked_at: Timestamp,
    /// The start and end of each run of heights.
    runs: Vec<(u64, u64)>,
}

impl Custody {
    pub const PARTITION: &str = "held-by-validators";
    pub const NAME: &[u8] = b"answer";

    /// The heights that a file with these contents releases. None if it is torn, old or from the future.
    pub fn released_by(mut contents: &[u8], now: Timestamp) -> RangeSet<u64> {
        // The end of a longer answer may follow.
        let Ok((custody, checksum)) = <(Self, Hash)>::deserialize(&mut contents) else {
            return RangeSet::new();
        };
        let is_fresh = (now.minus(POLL_AGE_MAX)..=now).contains(&custody.asked_at);
        if !is_fresh || checksum != custody.checksum() {
            return RangeSet::new();
        }
        custody.runs.into_iter().map(|(start, end)| start..end).collect()
    }

    pub async fn publish(host: Host, poll: Poll, disk: Arc<dyn Disk>) {
        loop {
            let Err(error) = Self::write_each(&poll, &*disk).await;
            tracing::warn!(%error, "cannot write in data/{}, so backups keep all blocks", Self::PARTITION);
            host.sleep(POLL_AGE_MAX).await;
        }
    }

    /// No write is synced, since an answer is old by the time that a machine has restarted.
    async fn write_each(poll: &Poll, disk: &dyn Disk) -> Result<Infallible, DiskError> {
        let (mut asked_at, mut released) = poll.next_release(None).await;
        // Release 0.3.0 kept its answers as the names of files.
        for name in disk.names().await?.into_iter().filter(|name| name != Self::NAME) {
            disk.remove(&name).await?;
        }
        let (file, _) = disk.open(Self::NAME).await?;
        loop {
            file.write(0, vec![Self::contents(asked_at, &released).into()], Cache::Keep).await?;
            (asked_at, released) = poll.next_release(Some(asked_at)).await;
        }
    }

    fn contents(asked_at: Timestamp, released: &RangeSet<u64>) -> Vec<u8> {
        let runs = released.iter().map(|run| (run.start, run.end)).collect();
        let custody = Self { asked_at, runs };
        encode(&(&custody, custody.checksum()))
    }

    fn checksum(&self) -> Hash {
        Hash::tagged("tollway/custody", self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_releases_blocks_only_while_it_is_fresh_and_whole() {
        let (asked_at, released) = (Timestamp(1_000_000), RangeSet::from_iter([1..90, 95..99]));
        let contents = [Custody::contents(asked_at, &released), vec![7; 16]].concat();
        let last_moment = asked_at.plus(POLL_AGE_MAX);
        assert_eq!(Custody::released_by(&contents, last_moment), released);
        for now in [Timestamp(last_moment.0 + 1), Timestamp(asked_at.0 - 1)] {
            assert!(Custody::released_by(&contents, now).is_empty());
        }
        for offset in 0..contents.len() - 16 {
            let mut torn = contents.clone();
            torn[offset] ^= 1;
            assert!(Custody::released_by(&torn, last_moment).is_empty(), "at {offset}");
        }
    }
}
