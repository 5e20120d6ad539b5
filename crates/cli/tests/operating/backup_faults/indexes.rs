//! A folder's index that is lost or unreadable, and rot in one that has no copy.

use std::{fs, os::unix::fs::MetadataExt};

use serde_json::Value;

use super::{
    COPIES, INDEX, assert_restores, assert_restores_from, back_up,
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

#[tokio::test]
async fn a_name_that_has_rotted_in_an_index_without_a_checksum_fails_a_restore() {
    let mut past = Past::of(0, "forever").await;
    past.start().await;
    succeed(past.root(), "change --dir network --opening-fee 99");
    past.network.terminate(0).await.unwrap();
    let is_finished = |share: &std::path::PathBuf| !share.with_extension("unfinished").exists();
    past.go_on(|past| past.files("shares").first().is_some_and(is_finished)).await;
    back_up(&past);
    let path = past.root().join("saved").join(INDEX);
    fs::remove_dir_all(path.with_file_name(COPIES)).unwrap();
    let mut index: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    index.as_object_mut().unwrap().remove("checksum");
    index["format"] = 1.into();
    for files in index["sections"].as_object_mut().unwrap().values_mut() {
        files.as_object_mut().unwrap().values_mut().for_each(|it| it["contents"] = Value::Null);
    }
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
            past.lose(&["data", "shares"]);
            fail(
                past.root(),
                &format!("restore saved {DIR}"),
                &format!("such as {section}/{wrong}"),
            );
        }
    }
    fs::write(&path, index.to_string()).unwrap();
    restore(&past);
    past.assert_proves(0).await;
}
