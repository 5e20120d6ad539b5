//! Whatever a disk returns in place of a snapshot's file.

use futures::FutureExt;
use tollway_fuzz::fuzz;
use tollway_host::{
    disk::{Cache, partition},
    testing::{Samples, Testbed},
};
use tollway_protocol::Height;

use super::file::{PARTITION, Snapshot, Writer, remove};

#[test]
fn files_of_snapshots() {
    let Samples { after, finality, .. } = Samples::new();
    Testbed::run(4, 1, async |bed| {
        let (disk, name) = (&*partition(bed.context(), PARTITION), &1_u64.to_be_bytes());
        let mut writer = Writer::begin(disk, Height(1)).await.unwrap();
        writer.append(after.chunk(0).unwrap()).await.unwrap();
        writer.finish(finality.clone()).await.unwrap();
        let (file, length) = disk.open(name).await.unwrap();
        let valid = file.read(0, length as usize, Cache::Keep).await.unwrap().to_vec();
        drop(file);
        let opens = async |bytes: Vec<u8>| {
            remove(disk, Height(1)).await.unwrap();
            disk.open(name).await.unwrap().0.write_durably(0, bytes.into()).await.unwrap();
            let Some(snapshot) = Snapshot::open(disk, Height(1)).await.unwrap() else {
                return false;
            };
            assert_eq!(*snapshot.finality(), finality);
            snapshot.chunk(0).await.is_some()
        };
        // The simulated disk never makes a caller wait.
        fuzz("files of snapshots", &[valid], |bytes| opens(bytes.to_vec()).now_or_never().unwrap());
    });
}
