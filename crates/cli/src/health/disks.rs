//! Whether a node's disks have room, and how long they take to sync.

use std::{
    collections::BTreeSet,
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use indicatif::DecimalBytes;
use tollway_core::voter::DISK_WAIT_MAX;
use tollway_daemon::{checkup::Checked, progress};
use tollway_datadir::share_folder;
use tollway_host::os;

use super::report::Report;

const FREE_BYTES_MIN: u64 = 2_000_000_000;
const FREE_INODES_MIN: u64 = 10_000;
const SYNCS: usize = 5;

/// A commit waits for a few syncs in a row, so slower ones would be most of a payment's wait.
const SYNC_TIME_USUAL: Duration = Duration::from_millis(50);

pub fn check(node: &Checked, report: &mut Report) {
    let mut names = vec!["data"];
    if node.is_validator() {
        names.extend([share_folder::FOLDER, progress::FOLDER]);
    }
    let (mut volumes, mut sound) = (BTreeSet::new(), Vec::new());
    for name in names {
        let path = node.dir.join(name);
        // The node would make it, unless it is a link to nothing or has its shares in `data`.
        let is_to_be_made = name == "data" && !path.is_symlink() && !path.exists();
        let folder = if is_to_be_made { node.dir.into() } else { path };
        let Ok(found) = folder.metadata() else { continue };
        let is_new_volume = volumes.insert(found.dev());
        if is_new_volume && name != progress::FOLDER {
            // A validator keeps its shares for good, whatever its retention.
            let cure = match name {
                share_folder::FOLDER => "Grow it",
                _ => "Grow it, or lower `retention` and restart",
            };
            check_room(&folder, cure, report);
        }
        match time_syncs(folder.clone()) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => report.fault(
                "disk",
                format_args!("cannot write in {}, since its disk is full", folder.display()),
            ),
            Err(error) => report.fault(
                "disk",
                format_args!(
                    "cannot write and sync a file in {}: {error}. Look at the folder's owner, how its \
                     volume is mounted, and the kernel's log",
                    folder.display()
                ),
            ),
            Ok(time) if time > SYNC_TIME_USUAL => report.warn(
                "disk",
                format_args!("a sync in {} takes {time:.0?}. Use a local SSD", folder.display()),
            ),
            Ok(time) if is_new_volume => {
                let free = DecimalBytes(os::free_bytes(&folder).unwrap_or_default());
                sound.push(format!("{name} has {free} free, and syncs in {time:.1?}"));
            }
            Ok(_) => {}
        }
        if is_new_volume && is_in_memory(&folder) && !node.config.test_network {
            let folder = folder.display();
            report.fault(
                "disk",
                format_args!("{folder} is in memory, so a power cut wipes it. Move it to a disk"),
            );
        }
    }
    report.pass("disk", sound.join("; "));
}

fn check_room(folder: &Path, cure: &str, report: &mut Report) {
    let shown = folder.display();
    if let Some(free) = os::free_bytes(folder) {
        let message = format!(
            "the disk of {shown} has only {} free. {cure}. Delete nothing of the node's",
            DecimalBytes(free)
        );
        if os::room_wanted_bytes(folder) > 0 {
            report.fault("disk", message);
        } else if free < FREE_BYTES_MIN {
            report.warn("disk", message);
        }
    }
    if let Some(inodes) = os::free_inodes(folder).filter(|&inodes| inodes < FREE_INODES_MIN) {
        report.fault(
            "disk",
            format_args!(
                "the disk of {shown} has inodes for only {inodes} more files. Remove other programs' \
                 files from it, or grow it"
            ),
        );
    }
}

/// The median. The file has no name, so nothing is left behind. It has a thread, since a disk may hang.
fn time_syncs(folder: PathBuf) -> io::Result<Duration> {
    let (sender, times) = mpsc::channel();
    let syncing = thread::spawn(move || {
        let file = tempfile::tempfile_in(folder)?;
        for _ in 0..SYNCS {
            let start = Instant::now();
            file.write_all_at(&[0; 4096], 0)?;
            file.sync_data()?;
            let _ = sender.send(start.elapsed());
        }
        io::Result::Ok(())
    });
    let mut taken = Vec::new();
    loop {
        match times.recv_timeout(DISK_WAIT_MAX) {
            Ok(time) => taken.push(time),
            Err(mpsc::RecvTimeoutError::Disconnected) => break,
            Err(mpsc::RecvTimeoutError::Timeout) => {
                return Err(io::Error::other(format!("that takes over {DISK_WAIT_MAX:?}")));
            }
        }
    }
    syncing.join().expect("it only writes")?;
    taken.sort_unstable();
    Ok(taken[SYNCS / 2])
}

#[cfg(target_os = "linux")]
fn is_in_memory(folder: &Path) -> bool {
    rustix::fs::statfs(folder)
        .is_ok_and(|volume| i128::from(volume.f_type) == libc::TMPFS_MAGIC.into())
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &Path) -> bool {
    false
}
