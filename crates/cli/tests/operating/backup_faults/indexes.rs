//! A folder's index that is lost or unreadable, and rot in one that has no copy.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf};

use serde_json::Value;
use tollway_protocol::Hash;

use super::{
    COPIES, INDEX, PARTS, assert_restores, assert_restores_from, back_up,
    past::{DIR, Past},
    restore,
    server::Server,
};
use crate::program::{fail, preload, succeed, tollway};

#[tokio::test]
async fn the_copy_stands_in_for_an_index_that_is_unreadable_or_lost() {
    let mut past = Past::of(1, "forever").await;
    back_up(&past);
    let (index, bad) = (past.root().join("saved").join(INDEX), past.root().join("bad"));
    fs::create_dir(&bad).unwrap();
    // The link keeps the inode from being given to a new file.
    fs::hard_link(&index, bad.join(index.metadata().unwrap().ino().to_string())).unwrap();
    past.lose(&["data", "shares"]);
    for verb in ["restore", "backup"] {
        let mut command = tollway(past.root(), &format!("{verb} saved {DIR}"));
        command.env("LD_PRELOAD", preload(past.root(), "bad_reads")).env("BAD_INODES", &bad);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    fs::remove_file(&index).unwrap();
    assert_restores(&mut past, 0).await;
    back_up(&past);
    assert!(index.exists());
}

#[tokio::test]
async fn the_copy_that_0_3_0_wrote_in_a_folder_is_read_until_a_numbered_one_takes_its_place() {
    let mut past = Past::of(1, "forever").await;
    back_up(&past);
    let saved = past.root().join("saved");
    let copy = saved.join("tollway-backup-copy.json");
    fs::remove_dir_all(saved.join(COPIES)).unwrap();
    fs::rename(saved.join(INDEX), &copy).unwrap();
    assert_restores(&mut past, 0).await;
    for _ in 0..2 {
        back_up(&past);
        assert_eq!(fs::read_dir(saved.join(COPIES)).unwrap().count(), 1);
        assert!(!copy.exists());
    }
}

/// Its number may have rotted to a higher one than the copy's.
#[tokio::test]
async fn the_copy_in_a_bucket_stands_in_for_an_index_that_has_rotted_or_is_lost() {
    let (mut past, server) = (Past::of(1, "forever").await, Server::start().await);
    assert!(server.run(past.root(), "backup", DIR).await);
    let sound = server.objects.lock().unwrap().remove(INDEX).unwrap();
    assert_restores_from(&server, &mut past, 0).await;
    let rotten = String::from_utf8_lossy(&sound).replace(r#""writes":2"#, r#""writes":6"#);
    assert!(rotten != sound);
    server.objects.lock().unwrap().insert(INDEX.into(), rotten.into());
    past.lose(&["data"]);
    let output = server.spawn(past.root(), "restore", DIR).await.unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    assert!(server.run(past.root(), "backup", DIR).await);
    assert_restores_from(&server, &mut past, 0).await;
}

#[tokio::test]
async fn a_hash_that_has_rotted_in_an_index_without_a_copy_loses_no_part() {
    let mut past = Past::of(2, "forever").await;
    let (saved, file) = (past.root().join("saved"), past.files("data/blocks").remove(0));
    let (name, sound) = (file.file_name().unwrap().to_str().unwrap(), fs::read(&file).unwrap());
    // Release 0.2.0 wrote no checksum.
    for (digit, has_checksum) in [(3, true), (60, false)] {
        past.return_to(1);
        back_up(&past);
        fs::remove_dir_all(saved.join(COPIES)).unwrap();
        let mut text = fs::read_to_string(saved.join(INDEX)).unwrap();
        let mut index: Value = serde_json::from_str(&text).unwrap();
        if !has_checksum {
            index.as_object_mut().unwrap().remove("checksum");
            index["format"] = 1.into();
            text = index.to_string();
        }
        let hash = index["sections"]["blocks"][name]["parts"][0].as_str().unwrap();
        let mut rotten = hash.to_owned();
        rotten.replace_range(digit..=digit, if &hash[digit..=digit] == "0" { "1" } else { "0" });
        fs::write(saved.join(INDEX), text.replace(hash, &rotten)).unwrap();

        fs::remove_file(&file).unwrap();
        tollway(past.root(), &format!("restore saved {DIR}")).output().unwrap();
        assert!(fs::read(&file).is_ok_and(|it| it == sound));
        // The part is now the only copy.
        fs::remove_file(&file).unwrap();
        back_up(&past);
        assert_restores(&mut past, 1).await;
        fs::remove_dir_all(&saved).unwrap();
    }
}

/// A backup with a file of every kind, and no copy of its index. Returns that index as 0.2.0 wrote them.
async fn backup_of_0_2_0() -> (Past, Value) {
    let mut past = Past::of(0, "forever").await;
    past.start().await;
    succeed(past.root(), "change --dir network --opening-fee 99");
    past.network.terminate(0).await.unwrap();
    let is_finished = |share: &PathBuf| !share.with_extension("unfinished").exists();
    past.go_on(|past| past.files("shares").first().is_some_and(is_finished)).await;
    back_up(&past);
    let path = past.root().join("saved").join(INDEX);
    fs::remove_dir_all(path.with_file_name(COPIES)).unwrap();
    let mut index: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    index.as_object_mut().unwrap().retain(|key, _| !["checksum", "writes"].contains(&&**key));
    index["format"] = 1.into();
    for files in index["sections"].as_object_mut().unwrap().values_mut() {
        for file in files.as_object_mut().unwrap().values_mut() {
            file.as_object_mut().unwrap().remove("contents");
        }
    }
    (past, index)
}

/// What a restore into an empty folder gives. A lone validator's second share is a copy of its first.
fn restored(past: &Past) -> Vec<(PathBuf, Hash)> {
    past.lose(&["data", "shares"]);
    restore(past);
    let folders = ["data/blocks", "data/headers", "data/snapshots", "data/epochs", "shares"];
    let files = folders.iter().flat_map(|folder| past.files(folder));
    let files = files.filter(|file| file.extension().is_none_or(|it| it != "share-1"));
    files.map(|file| (file.clone(), Hash::of(&[&fs::read(file).unwrap()]))).collect()
}

#[tokio::test]
async fn a_name_that_has_rotted_in_an_index_without_a_checksum_loses_no_file() {
    let (mut past, index) = backup_of_0_2_0().await;
    let (path, whole) = (past.root().join("saved").join(INDEX), restored(&past));
    // A flip that leaves a digit, and one that does not.
    for (section, start) in [("blocks", "0"), ("snapshots", "0"), ("epochs", "01"), ("shares", "0")]
    {
        for bit in [1, 64] {
            let mut rotten = index.clone();
            let files = rotten["sections"][section].as_object_mut().unwrap();
            let names = files.keys().rev().filter(|name| name.starts_with(start));
            let name = names.max_by_key(|name| files[*name]["bytes"].as_u64()).unwrap().clone();
            let mut wrong = name.clone().into_bytes();
            wrong[1] ^= bit;
            let (wrong, file) = (String::from_utf8(wrong).unwrap(), files.remove(&name).unwrap());
            files.insert(wrong.clone(), file);
            fs::write(&path, rotten.to_string()).unwrap();
            assert_eq!(restored(&past), whole, "{section}/{wrong}");
        }
    }
    past.assert_proves(0).await;
}

#[tokio::test]
async fn rot_anywhere_in_an_index_without_a_copy_costs_nothing_and_a_backup_mends_it() {
    let (mut past, index) = backup_of_0_2_0().await;
    let (path, whole) = (past.root().join("saved").join(INDEX), restored(&past));
    let sound = index.to_string().into_bytes();
    for (turn, offset) in (0..sound.len()).step_by(sound.len() / 100).enumerate() {
        let mut rotten = sound.clone();
        rotten[offset] ^= 1 << (turn % 8);
        fs::write(&path, rotten).unwrap();
        assert_eq!(restored(&past), whole, "at {offset}");
    }
    fs::write(&path, index.to_string().replace(r#""sections":"#, r#""sections";"#)).unwrap();
    // The backup has the only copy of this.
    fs::remove_file(&past.files("shares")[0]).unwrap();
    back_up(&past);
    assert!(serde_json::from_slice::<Value>(&fs::read(&path).unwrap()).is_ok());
    assert_eq!(restored(&past), whole);
    past.assert_proves(0).await;
}

#[tokio::test]
async fn without_any_index_a_restore_gives_back_what_it_can_and_fails_for_the_rest() {
    let (mut past, index) = backup_of_0_2_0().await;
    let (saved, whole) = (past.root().join("saved"), restored(&past));
    let [restoring, backing_up] = ["restore", "backup"].map(|verb| format!("{verb} saved {DIR}"));
    fs::remove_file(saved.join(INDEX)).unwrap();
    assert_eq!(restored(&past), whole);
    fs::write(saved.join(INDEX), [0; 4096]).unwrap();
    assert_eq!(restored(&past), whole);

    // As the second part of a long file would be.
    let middle = vec![7; 9999];
    let part = saved.join(PARTS).join(Hash::of(&[&middle]).to_string());
    fs::write(&part, middle).unwrap();
    fail(past.root(), &backing_up, "is left as it is");
    past.lose(&["data", "shares"]);
    fail(past.root(), &restoring, "1 part(s) fit no file");
    past.assert_proves(0).await;
    fs::remove_file(part).unwrap();

    let files = index["sections"]["blocks"].as_object().unwrap().values();
    let longest = files.max_by_key(|file| file["bytes"].as_u64()).unwrap();
    fs::remove_file(saved.join(PARTS).join(longest["parts"][0].as_str().unwrap())).unwrap();
    past.lose(&["data", "shares"]);
    fail(past.root(), &restoring, "files seem to be missing");
}

#[tokio::test]
async fn a_backup_without_an_index_gives_nothing_to_another_network() {
    let (past, other) = (Past::of(1, "forever").await, Past::of(0, "forever").await);
    back_up(&past);
    let saved = past.root().join("saved");
    fs::remove_dir_all(saved.join(COPIES))
        .and_then(|()| fs::remove_file(saved.join(INDEX)))
        .unwrap();
    fail(other.root(), &format!("restore {} {DIR}", saved.display()), "of this network");
    assert!(other.files("data/blocks").is_empty());
}
