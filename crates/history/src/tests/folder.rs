//! A folder of shares whose reads fail, and that an operator empties or copies into.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tollway_core::history::format::SegmentId;
use tollway_host::disk::{DiskError, File, Io};

use super::*;

/// Fails the read that finds the count at 1.
struct Failing<T>(T, Arc<AtomicUsize>);

impl Disk for Failing<Box<dyn Disk>> {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        Box::pin(async {
            let (file, length) = self.0.open(name).await?;
            Ok((Arc::new(Failing(file, self.1.clone())) as _, length))
        })
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        self.0.remove(name)
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.0.names()
    }
}

impl File for Failing<Arc<dyn File>> {
    fn read(&self, at: u64, length: usize, cache: Cache) -> Io<'_, Bytes> {
        if self.1.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)) == Ok(1) {
            return ready(Err(DiskError::ReadFailed)).boxed();
        }
        self.0.read(at, length, cache)
    }

    fn write(&self, at: u64, parts: Vec<Bytes>, cache: Cache) -> Io<'_, ()> {
        self.0.write(at, parts, cache)
    }

    fn write_durably(&self, at: u64, bytes: Bytes) -> Io<'_, ()> {
        self.0.write_durably(at, bytes)
    }

    fn sync(&self) -> Io<'_, ()> {
        self.0.sync()
    }
}

/// A folder that is not there while the flag is set.
struct Mounted(Box<dyn Disk>, Arc<AtomicBool>);

impl Mounted {
    fn unless_away<'a, T: Send + 'a>(&self, work: Io<'a, T>) -> Io<'a, T> {
        if self.1.load(Relaxed) {
            return ready(Err(std::io::Error::from(std::io::ErrorKind::NotFound).into())).boxed();
        }
        work
    }
}

impl Disk for Mounted {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        self.unless_away(self.0.open(name))
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        self.unless_away(self.0.remove(name))
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.unless_away(self.0.names())
    }
}

type Files = BTreeMap<String, Bytes>;

fn folder(bed: &Testbed) -> Box<dyn Disk> {
    partition(bed.context(), "shares")
}

fn segment(bed: &Testbed) -> SegmentId {
    SegmentId::of(&headers(&chain(&bed.spec)[..SEALED]))
}

async fn contents(disk: &dyn Disk) -> Files {
    let mut files = Files::new();
    for name in disk.names().await.unwrap() {
        let (file, length) = disk.open(&name).await.unwrap();
        let bytes = file.read(0, length as usize, Cache::Keep).await.unwrap();
        files.insert(String::from_utf8(name).unwrap(), bytes);
    }
    files
}

/// Both shares of the seat, made in another folder.
async fn shares_of(bed: &Testbed, seat: usize) -> Files {
    let disk = || partition(bed.context(), format!("seat-{seat}"));
    seal(&open_as(seat, &bed.host, &bed.spec, disk()).await, &bed.spec).await;
    contents(&*disk()).await
}

fn mark(shares: &Files, kind: &str) -> Files {
    let (stem, _) = shares.keys().next().unwrap().split_once('.').unwrap();
    Files::from([(format!("{stem}.{kind}"), Bytes::new())])
}

async fn copy_in(bed: &Testbed, files: &Files) {
    for (name, bytes) in files {
        let (file, _) = folder(bed).open(name.as_bytes()).await.unwrap();
        file.write_durably(0, bytes.clone()).await.unwrap();
    }
}

async fn endings(bed: &Testbed) -> Vec<String> {
    let names = folder(bed).names().await.unwrap().into_iter();
    names.map(|it| String::from_utf8(it).unwrap().splitn(4, '-').last().unwrap().into()).collect()
}

/// A validator whose peers have nothing, a few polls after its start.
async fn start(bed: &Testbed, disk: Box<dyn Disk>) -> (Own, Arc<Reader>) {
    let shelf = open(&bed.host, &bed.spec, disk).await;
    let reader = reader(bed, Some(shelf.clone()), |_| Conduct::Wiped).await;
    let keeper = Keeper { reader: reader.clone(), shelves: shelf.0.clone() };
    keeper.look_after(shelf.1.clone());
    settle(bed).await;
    (shelf, reader)
}

async fn settle(bed: &Testbed) {
    bed.host.sleep(2 * limits::POLL_INTERVAL).await;
}

#[test]
fn a_share_is_held_again_whichever_one_read_of_it_fails() {
    for failing in 1.. {
        let reads_left = Arc::new(AtomicUsize::new(failing));
        Testbed::run(4, 3, async |bed| {
            copy_in(&bed, &shares_of(&bed, 0).await).await;
            let (shelf, reader) =
                start(&bed, Box::new(Failing(folder(&bed), reads_left.clone()))).await;
            shelf.check(segment(&bed)).await;
            settle(&bed).await;
            assert!(!reader.claim().shares.is_empty(), "read {failing}");
            assert_eq!(endings(&bed).await, ["0.share-0", "0.share-4"], "read {failing}");
        });
        if reads_left.load(Relaxed) > 0 {
            return assert!(failing > 8, "the scrub read next to nothing");
        }
    }
}

#[test]
fn no_mark_hides_or_deletes_a_sound_share() {
    for (kind, is_anothers) in [("damaged", false), ("damaged", true), ("unfinished", true)] {
        Testbed::run(4, 3, async |bed| {
            let mut own = shares_of(&bed, 0).await;
            own.pop_last();
            copy_in(&bed, &own).await;
            copy_in(&bed, &mark(&own, kind)).await;
            if is_anothers {
                let mut torn = shares_of(&bed, 1).await;
                torn.values_mut().for_each(|bytes| bytes.truncate(PIECE_BYTES));
                copy_in(&bed, &torn).await;
            }
            let expected = if is_anothers { endings(&bed).await } else { vec!["0.share-0".into()] };
            let (shelf, _) = start(&bed, folder(&bed)).await;
            assert!(shelf.check(segment(&bed)).await, "{kind}");
            assert_eq!(endings(&bed).await, expected);
        });
    }
}

#[test]
fn a_later_generation_that_is_cut_short_rotten_or_only_a_second_share_hides_no_sound_one() {
    let spoilers: [fn(&mut Files); 3] = [
        |files| files.values_mut().for_each(|bytes| bytes.truncate(PIECE_BYTES)),
        |files| files.values_mut().for_each(|it| *it = [&[!it[0]], &it[1..]].concat().into()),
        |files| drop(files.pop_first()),
    ];
    for (case, spoil) in spoilers.into_iter().enumerate() {
        Testbed::run(4, 3, async |bed| {
            let sound = shares_of(&bed, 0).await;
            let renamed =
                sound.clone().into_iter().map(|(name, it)| (name.replace("-0.", "-1."), it));
            let mut later = Files::from_iter(renamed);
            spoil(&mut later);
            copy_in(&bed, &sound).await;
            copy_in(&bed, &later).await;
            let (shelf, _) = start(&bed, folder(&bed)).await;
            // Rot shows only once it is read.
            shelf.check(segment(&bed)).await;
            settle(&bed).await;
            assert!(shelf.check(segment(&bed)).await, "case {case}");
            assert_eq!(endings(&bed).await, ["0.share-0", "0.share-4"], "case {case}");
        });
    }
}

#[test]
fn shares_are_claimed_only_while_they_are_in_the_folder() {
    Testbed::run(4, 3, async |bed| {
        let own = shares_of(&bed, 0).await;
        copy_in(&bed, &own).await;
        let (_, reader) = start(&bed, folder(&bed)).await;
        let claimed = reader.claim().shares;
        assert_eq!(claimed.len(), 1);
        for name in own.keys() {
            folder(&bed).remove(name.as_bytes()).await.unwrap();
        }
        settle(&bed).await;
        assert_eq!(reader.claim().shares, []);
        copy_in(&bed, &own).await;
        settle(&bed).await;
        assert_eq!(reader.claim().shares, claimed);
    });
}

#[test]
fn a_folder_that_is_away_stops_nothing_and_its_shares_count_again_once_it_is_back() {
    Testbed::run(4, 3, async |bed| {
        copy_in(&bed, &shares_of(&bed, 0).await).await;
        let is_away = Arc::new(AtomicBool::new(false));
        let (shelf, reader) = start(&bed, Box::new(Mounted(folder(&bed), is_away.clone()))).await;
        is_away.store(true, Relaxed);
        // A read may notice before a listing does.
        assert!(!shelf.check(segment(&bed)).await);
        let mut draft = shelf.begin(segment(&bed)).await.unwrap();
        let write = draft.append([vec![7; PIECE_BYTES], vec![7; PIECE_BYTES]]);
        assert!(bed.host.timeout(limits::POLL_INTERVAL, write).await.is_some(), "the node stopped");
        draft.abandon().await;
        assert!(shelf.begin(segment(&bed)).await.is_none());
        assert_eq!(reader.claim().shares, []);

        is_away.store(false, Relaxed);
        settle(&bed).await;
        assert_eq!(reader.claim().shares.len(), 1);
        assert_eq!(endings(&bed).await, ["0.share-0", "0.share-4"]);
    });
}

#[test]
fn a_draft_leaves_alone_the_shares_that_came_while_it_was_begun() {
    Testbed::run(4, 3, async |bed| {
        let (own, shelf) =
            (shares_of(&bed, 0).await, open(&bed.host, &bed.spec, folder(&bed)).await);
        let mut draft = shelf.begin(segment(&bed)).await.unwrap();
        copy_in(&bed, &own).await;
        draft.append([vec![7; PIECE_BYTES], vec![7; PIECE_BYTES]]).await;
        draft.abandon().await;
        assert!(shelf.begin(segment(&bed)).await.is_none(), "it is held");
        assert_eq!(contents(&*folder(&bed)).await, own);
    });
}

#[test]
fn a_validator_without_its_own_share_reads_those_of_f_plus_one_other_seats() {
    for copied in [1, 2] {
        Testbed::run(4, 3, async |bed| {
            let blocks = &chain(&bed.spec)[..SEALED];
            let last = bed.finality(blocks[SEALED - 1].header().clone());
            for seat in 1..=copied {
                let shelf = open_as(seat, &bed.host, &bed.spec, folder(&bed)).await;
                let mut coder = Coder::new(&bed.spec, &headers(blocks), shelf.code, seat);
                let mut draft = shelf.begin(coder.segment()).await.unwrap();
                draft.append(coder.add(blocks.iter().map(|block| &**block))).await;
                let (pieces, manifest, proofs) = coder.finish();
                draft.append(pieces).await;
                // Seat 1 lies about which block its finalization is of.
                let height = if seat == 1 { Height(3) } else { last.header.height };
                let finalizations = vec![(height, last.finalization.clone())];
                assert!(draft.finish(manifest, proofs, finalizations).await);
            }
            let (_, reader) = start(&bed, folder(&bed)).await;
            assert_eq!(reader.block(Height(3)).await.is_some(), copied == 2);
            let proof = reader.finality(Height(3)).await;
            assert_eq!(proof.is_some(), copied == 2);
            assert!(proof.is_none_or(|proof| proof.verify(&bed.spec).is_ok()));
            assert_eq!(reader.claim().shares, []);
        });
    }
}
