use std::{collections::BTreeMap, fs};

use super::*;

const OLD: &str = "000000000001-000000065536";
const MIDDLE: &str = "000000065537-000000131072";

fn name(last: u64, ending: &str) -> String {
    format!("{:012}-{last:012}-{:064}-{ending}", last - 9, 7)
}

/// By its path below `folder`.
fn files(folder: &Path) -> BTreeMap<String, String> {
    let mut all = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() {
            all.extend(
                files(&entry.path()).into_iter().map(|it| (format!("{name}/{}", it.0), it.1)),
            );
        } else {
            all.insert(name, fs::read_to_string(entry.path()).unwrap());
        }
    }
    all
}

fn folder_with(dir: &Path, contents: &[(String, &str)]) -> Folder {
    for (name, text) in contents {
        let path = dir.join(FOLDER).join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
    }
    open_folder(dir, WatchedFolder::default()).unwrap()
}

#[tokio::test]
async fn a_flat_folder_is_filed_from_wherever_a_crash_left_it_and_every_file_is_found_meanwhile() {
    let moves = [
        (OLD, name(65_536, "0.share-1")),
        (OLD, name(65_536, "0.agreed")),
        (MIDDLE, name(65_546, "3-among7.share-2")),
    ];
    let staying = [name(131_082, "0.share-1"), "notes.txt".into()];
    for moved in 0..1 << moves.len() {
        let place =
            |(number, (subfolder, name)): (usize, &(&str, String))| match moved >> number & 1 {
                0 => name.clone(),
                _ => format!("{subfolder}/{name}"),
            };
        let paths = Vec::from_iter(moves.iter().enumerate().map(place).chain(staying.clone()));
        let contents = paths.iter().map(|path| (path.clone(), path.rsplit('/').next().unwrap()));
        let dir = tempfile::tempdir().unwrap();
        let folder = folder_with(dir.path(), &Vec::from_iter(contents));
        for _ in 0..2 {
            let names = folder.names().await.unwrap();
            assert_eq!(names.len(), paths.len());
            for name in names {
                let (file, length) = folder.open(&name).await.unwrap();
                assert_eq!(file.read(0, length as usize, Cache::Keep).await.unwrap(), name);
                assert!(folder.has(&name).await.unwrap());
            }
            folder.tidy().await.unwrap();
        }
        let mut expected = Vec::from_iter(moves.iter().map(|it| format!("{}/{}", it.0, it.1)));
        expected.extend(staying.clone());
        expected.sort();
        assert_eq!(Vec::from_iter(files(&folder.path).into_keys()), expected);
        folder.watched.check().expect("the node's own moves are no loss");
    }
}

#[tokio::test]
async fn a_share_that_is_copied_in_again_replaces_no_other_bytes() {
    let filed = |last, ending| format!("{OLD}/{}", name(last, ending));
    let dir = tempfile::tempdir().unwrap();
    let contents = [
        (filed(10, "0.share-1"), "same"),
        (name(10, "0.share-1"), "same"),
        (filed(20, "0.share-1"), "own"),
        (name(20, "0.share-1"), "copied"),
        (name(20, "1.share-1"), "later"),
        (filed(30, "0.share-1"), "sound"),
        (name(30, "0.share-1"), "torn"),
        (name(70_000, "0.share-1"), "newest"),
    ];
    let folder = folder_with(dir.path(), &contents);
    folder.remove(name(30, "0.share-1").as_bytes()).await.unwrap();
    folder.tidy().await.unwrap();
    let left = Vec::from_iter(files(&folder.path).into_values());
    assert_eq!(left, ["same", "own", "later", "copied", "sound", "newest"]);
}

#[tokio::test]
async fn a_subfolders_stamp_changes_when_a_file_leaves_it() {
    let (dir, share) = (tempfile::tempdir().unwrap(), name(10, "0.share-1"));
    let folder = folder_with(dir.path(), &[(format!("{OLD}/{share}"), "rows")]);
    let (stamp, names) = folder.list(OLD.as_bytes()).await.unwrap().unwrap();
    assert_eq!(
        (folder.stamps().await.unwrap(), names),
        (vec![(OLD.into(), stamp)], vec![share.clone().into()])
    );
    // Longer than a tick of the clock that the kernel stamps files by.
    tokio::time::sleep(std::time::Duration::from_millis(25)).await;
    folder.remove(share.as_bytes()).await.unwrap();
    assert_ne!(folder.stamps().await.unwrap(), [(OLD.into(), stamp)]);
    assert_eq!(folder.list(MIDDLE.as_bytes()).await.unwrap(), None);
}
