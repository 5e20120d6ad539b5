//! Backups from a disk with a bad sector, and restores to one that is full.

use std::{fs, ops::Range, os::unix::fs::MetadataExt, path::Path};

use super::{
    assert_restores, back_up,
    past::{DIR, Past, cut},
    restore,
};
use crate::program::{preload, tollway};

/// What `bad_sector.c` hides.
const BAD: Range<usize> = 2 * 4096..3 * 4096;

fn back_up_with_bad_sector(past: &Past, file: &Path) {
    let mut command = tollway(past.root(), &format!("backup saved {DIR}"));
    command.env("LD_PRELOAD", preload(past.root(), "bad_sector"));
    let output = command.env("BAD_INODE", file.metadata().unwrap().ino().to_string()).output();
    let output = output.unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot read"), "{output:?}");
}

#[tokio::test]
async fn a_bad_sector_keeps_only_itself_out_of_a_backup_and_only_while_it_cannot_be_read() {
    let mut past = Past::of(1, "forever").await;
    let is_finished = |share: &std::path::PathBuf| !share.with_extension("unfinished").exists();
    past.go_on(|past| past.files("shares").first().is_some_and(is_finished)).await;
    for folder in ["data/blocks", "shares"] {
        past.return_to(1);
        // The first of the longest.
        let files = past.files(folder).into_iter().rev();
        let file = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
        let sound = fs::read(&file).unwrap();
        back_up_with_bad_sector(&past, &file);
        past.lose(&["data", "shares"]);
        restore(&past);
        let mut readable = sound.clone();
        readable[BAD].fill(0);
        assert!(fs::read(&file).is_ok_and(|it| it.starts_with(&readable)), "{folder}");

        past.return_to(1);
        back_up(&past);
        // The sound copy stays, whatever befalls the node's.
        fs::write(&file, &sound).unwrap();
        back_up_with_bad_sector(&past, &file);
        past.lose(&["data", "shares"]);
        restore(&past);
        assert!(fs::read(&file).unwrap() == sound, "{folder}");
        assert_restores(&mut past, 1).await;
        fs::remove_dir_all(past.root().join("saved")).unwrap();
    }
}

#[tokio::test]
async fn a_start_that_has_no_room_for_restored_files_leaves_them_to_the_next() {
    let mut past = Past::of(2, "forever").await;
    back_up(&past);
    fs::remove_file(&past.files("data/blocks")[0]).unwrap();
    let headers = past.files("data/headers").remove(0);
    cut(&headers, 4500);
    let running = fs::File::open(past.path("data")).unwrap();
    running.lock().unwrap();
    assert_eq!(restore(&past)["needs_restart"], true);
    running.unlock().unwrap();

    let mut command = past.network.command(0);
    command.env("LD_PRELOAD", preload(past.root(), "full_disk"));
    command.env("FULL_INODE", headers.metadata().unwrap().ino().to_string());
    past.network.start_as(0, command).unwrap();
    past.network.wait_for(0, |_| true).await.unwrap();
    past.network.kill(0);
    assert!(past.network.log(0).contains("no room for the restored files"));
    assert!(!past.files("data/restored/blocks").is_empty());
    past.assert_proves(1).await;
    assert!(!past.path("data/restored").exists());
}
