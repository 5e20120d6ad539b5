//! Times the disk while the engine's journal does not. Otherwise a chain that stands still would keep
//! the long timeouts of a slow spell that is over.

use std::convert::Infallible;

use bytes::Bytes;
use tollway_core::leaders::Delay;

use crate::{
    Host, Runtime, Watch,
    disk::{DiskError, partition, read_small, stop},
    limits::{SYNC_RETIMED_AFTER, SYNC_RETIMED_FROM},
};

const PARTITION: &str = "sync-probe";
const NAME: &[u8] = b"probe";

/// While `syncs` has a slow one and gets no more, it syncs a small file of its own and adds that time.
pub async fn retime_slow_disk(context: impl Runtime, host: Host, syncs: Watch<Delay>) {
    let disk = partition(context, PARTITION);
    let retime = async {
        // This removes a file that is damaged.
        read_small(&*disk, NAME, 1).await?;
        let (file, _) = disk.open(NAME).await?;
        loop {
            syncs.until(|syncs| syncs.longest() >= SYNC_RETIMED_FROM).await;
            let timed = syncs.get();
            host.sleep(SYNC_RETIMED_AFTER).await;
            if syncs.get() == timed {
                let started = host.clock();
                file.write_durably(0, Bytes::from_static(&[0])).await?;
                syncs.update(|syncs| syncs.record(host.since(started)));
            }
        }
    };
    let Err::<Infallible, DiskError>(error) = retime.await;
    stop(&host, "write in data/sync-probe", error).await
}
