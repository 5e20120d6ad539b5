use std::time::Duration;

use bytes::Bytes;
use tollway_core::history::{Code, Expiry, Seating, format::Coder};
use tollway_host::{
    durable::{NewFile, Readers},
    testing::Testbed,
};
use tollway_node::UnusedKey;
use tollway_protocol::{Block, ChainSpec, Header, Height, PublicKey, Slice, Timestamp, encode};
use tollway_store::{
    edit::{Change, Edit},
    name::SegmentName,
    record::{Append, Kind},
};

use super::{blocks::Blocks, *};

fn examiner() -> Examiner {
    let mut spec = None;
    Testbed::run(4, 3, async |bed| spec = Some(bed.spec.at_genesis()));
    Examiner { spec: spec.unwrap(), genesis_keys: Bytes::new().into() }
}

fn child(parent: &Header, time: u64) -> Block {
    Block::seal(parent, parent.view + 1, Timestamp(time), parent.carried, vec![], vec![])
}

/// The start of the names of a segment's files, and the two shares of seat 2, which are numbers 2 and 6.
fn segment(spec: &ChainSpec, time: u64) -> (String, [Vec<u8>; 2]) {
    let block = child(&spec.genesis_header(), time);
    let mut coder = Coder::new(spec, std::slice::from_ref(block.header()), Code::among(4), 2);
    let mut shares = coder.add([&block]);
    let (rest, manifest, proofs) = coder.finish();
    for ((share, rest), proof) in shares.iter_mut().zip(rest).zip(proofs) {
        let trailer = encode(&(proof.path, 0_u32, &manifest));
        let footer = encode(&(trailer.len() as u32, tollway_protocol::Hash::of(&[&trailer])));
        let leaves = proof.leaves.iter().flat_map(|leaf| leaf.0).collect();
        share.extend([rest, leaves, trailer, footer].concat());
    }
    (format!("{0:012}-{0:012}-{1}-", 1, block.hash()), shares)
}

fn write(folder: &Path, name: &str, contents: &[u8]) -> PathBuf {
    fs::create_dir_all(folder).and_then(|()| fs::write(folder.join(name), contents)).unwrap();
    folder.join(name)
}

#[test]
fn a_restored_share_joins_the_generation_that_the_node_reads_and_replaces_no_file() {
    let examiner = examiner();
    let (stem, [first, second]) = segment(&examiner.spec, 1);
    let (first, second, cut) = (&first[..], &second[..], &first[1..]);
    type Files<'a> = &'a [(&'a str, &'a [u8])];
    // What the node has, what is restored, and what is added by that.
    let cases: [[Files; 3]; _] = [
        [
            &[("0.share-2", first)],
            &[("1.share-2", first), ("1.share-6", second)],
            &[("0.share-6", second)],
        ],
        [&[("1.share-2", cut)], &[("0.share-2", first)], &[("2.share-2", first)]],
        [&[("0.share-2", b"")], &[("0.share-2", first)], &[("1.share-2", first)]],
        [&[("0.damaged", b"")], &[("0.share-2", first)], &[("0.share-2", first)]],
        [
            &[("0.share-2", first)],
            &[("1.share-2", cut), ("1.share-6", cut)],
            &[("0.share-6", cut), ("0.damaged", b"")],
        ],
        [
            &[],
            &[("0.share-2", first), ("0.share-6", cut)],
            &[("0.share-2", first), ("0.share-6", cut), ("0.damaged", b"")],
        ],
        [
            &[("0.share-2", cut), ("0.share-6", second)],
            &[("0.share-2", cut), ("0.share-6", second)],
            &[],
        ],
        [&[("0.share-2", first), ("0.share-6", cut)], &[("0.share-2", first)], &[]],
        [
            &[],
            &[("0.share-2", cut), ("0.share-6", second)],
            &[("0.share-2", cut), ("0.share-6", second), ("0.damaged", b"")],
        ],
    ];
    for [own, restored, added] in cases {
        let dir = tempfile::tempdir().unwrap();
        let files = NodeFiles::of(dir.path());
        let write_all = |folder: &Path, all: Files| {
            BTreeSet::from_iter(
                all.iter().map(|(end, bytes)| write(folder, &format!("{stem}{end}"), bytes)),
            )
        };
        write_all(&files.shares, own);
        let fetched = write_all(&files.arriving(Section::Shares), restored);
        assert!(files.finish_restore(&fetched, &examiner).unwrap());
        assert_eq!(names_in(&files.shares).unwrap().len(), own.len() + added.len());
        for (end, bytes) in own.iter().chain(added) {
            assert!(
                fs::read(files.shares.join(format!("{stem}{end}"))).unwrap() == *bytes,
                "{end}"
            );
        }
    }
}

#[test]
fn a_seats_other_share_follows_a_mended_one_to_the_next_generation() {
    let examiner = examiner();
    let (stem, [first, second]) = segment(&examiner.spec, 1);
    for other in [&second[..], &second[1..]] {
        let dir = tempfile::tempdir().unwrap();
        let files = NodeFiles::of(dir.path());
        write(&files.shares, &format!("{stem}0.share-2"), &first[1..]);
        write(&files.shares, &format!("{stem}0.share-6"), other);
        let fetched = write(&files.arriving(Section::Shares), &format!("{stem}0.share-2"), &first);
        assert!(files.finish_restore(&[fetched].into(), &examiner).unwrap());
        let read = |end| fs::read(files.shares.join(format!("{stem}{end}"))).unwrap();
        assert!(read("1.share-2") == first && read("1.share-6") == other);
    }
}

#[test]
fn a_share_is_known_by_its_bytes_even_if_a_row_is_damaged() {
    let examiner = examiner();
    let (stem, shares) = segment(&examiner.spec, 1);
    for (mut share, number) in shares.into_iter().zip([2, 6]) {
        share[0] ^= 1;
        let name = format!("{stem}0.share-{number}");
        assert_eq!(examiner.identify(&share), Some((Section::Shares, name)));
        assert_eq!(examiner.identify(&share[1..]), None);
    }
}

/// A file of the block log with three records of 20 bytes, and its name.
fn log_file(spec: &ChainSpec, number: u32) -> (String, Vec<u8>) {
    let name = SegmentName { number, salt: 0x0123_4567_89ab_cdef };
    let mut append = Append::new(name, 0);
    for body in ["one", "two", "six"] {
        append.push(Kind::Batch, body);
    }
    (
        hex::encode(name.to_bytes(spec.id())),
        [data_files::header(), append.into_parts().concat()].concat(),
    )
}

#[test]
fn a_slice_does_not_pass_for_its_block() {
    let (name, parent) = (SegmentName { number: 0, salt: 7 }, examiner().spec.genesis_header());
    let slice = Slice::of(child(&parent, 1), 3);
    for (compact, is_stored) in [(slice.compact(), false), (child(&parent, 1).compact(), true)] {
        let mut append = Append::new(name, 0);
        let contents = append.push(Kind::Contents, encode(&(compact, 0_u32)));
        let change = Change::Stored { contents, segments: vec![name] };
        let edit = Edit { height: Height(1), block: compact.header.hash(), change };
        append.push(Kind::Edit, encode(&edit));
        let found = Blocks::of(name, &append.into_parts().concat()).unwrap();
        assert_eq!(!found.stored.is_empty(), is_stored);
    }
}

fn without_record(file: &[u8], record: usize) -> Bytes {
    let mut file = file.to_vec();
    file[HEADER_BYTES as usize + 20 * record + 18] ^= 1;
    file.into()
}

#[test]
fn restored_files_wait_for_the_whole_restore_and_for_the_node_to_stop_and_lose_it_nothing() {
    let (dir, examiner) = (tempfile::tempdir().unwrap(), examiner());
    let files = NodeFiles::of(dir.path());
    let (folder, arriving) = (files.folder(Section::Blocks), files.arriving(Section::Blocks));
    let logs = [0, 1, 2].map(|number| log_file(&examiner.spec, number));
    let [(sound, sound_bytes), (damaged, damaged_bytes), (lost, lost_bytes)] = &logs;
    let mark = write(&files.data.join(UnusedKey::PARTITION), "01", b"");
    write(&folder, sound, sound_bytes);
    write(&folder, damaged, &without_record(damaged_bytes, 0));
    let fetched = [
        write(&arriving, sound, &without_record(sound_bytes, 1)),
        write(&arriving, damaged, &without_record(damaged_bytes, 2)),
        write(&arriving, lost, lost_bytes),
    ];
    files.note_key_has_run().unwrap();
    files.install(Path::new(".."), |_| false).unwrap();
    let running = tollway_host::os::lock_folder(&files.data).unwrap();
    assert!(!files.finish_restore(&fetched.into(), &examiner).unwrap());
    assert!(mark.exists() && !folder.join(lost).exists());
    running.unlock().unwrap();
    assert!(files.install_unless_running(&examiner).unwrap());
    for (name, whole) in &logs {
        assert_eq!(fs::read(folder.join(name)).unwrap(), *whole);
    }
    let set_aside = files.data.join(format!("set-aside/blocks-{damaged}-0"));
    assert_eq!(fs::read(set_aside).unwrap(), without_record(damaged_bytes, 0));
    assert!(!mark.exists() && !files.data.join(install::ARRIVED).exists());
}

#[test]
fn a_restored_share_waits_for_the_whole_restore_and_for_the_node_to_stop() {
    let (dir, examiner) = (tempfile::tempdir().unwrap(), examiner());
    let (files, (stem, [first, _])) = (NodeFiles::of(dir.path()), segment(&examiner.spec, 1));
    let name = format!("{stem}0.share-2");
    let fetched = write(&files.arriving(Section::Shares), &name, &first);
    let running = tollway_host::os::lock_folder(&files.data).unwrap();
    files.install(Path::new(".."), |_| false).unwrap();
    assert!(!files.finish_restore(&[fetched].into(), &examiner).unwrap());
    assert!(!files.install_unless_running(&examiner).unwrap());
    assert_eq!(files.names(Section::Shares).unwrap(), BTreeSet::new());
    running.unlock().unwrap();
    assert!(files.install_unless_running(&examiner).unwrap());
    assert!(fs::read(files.shares.join(name)).unwrap() == first);
}

#[test]
fn marks_and_drafts_of_shares_stay_out_of_a_backup() {
    let dir = tempfile::tempdir().unwrap();
    let files = NodeFiles::of(dir.path());
    let shares = ["0.share-2", "0.share-6", "1-among7.share-3"].map(|rest| share(1, 9, rest));
    let marks = ["0.agreed", "0.damaged", "1-among7.unfinished"].map(|rest| share(1, 9, rest));
    for name in shares.iter().chain(&marks) {
        assert!(ShareName::parse(name.as_bytes()).is_some(), "{name}");
        write(&files.shares, name, b"rows");
    }
    let path = files.shares.join(share(10, 19, "0.share-2"));
    let _draft = NewFile::begin(&path, Readers::Anyone).unwrap();
    write(&files.arriving(Section::Shares), &share(20, 29, "0.share-2"), b"rows");
    assert_eq!(files.names(Section::Shares).unwrap(), BTreeSet::from(shares));
}

#[test]
fn a_start_removes_what_an_unfinished_restore_left_only_from_a_full_disk() {
    let dir = tempfile::tempdir().unwrap();
    let files = NodeFiles::of(dir.path());
    let left = [Section::Blocks, Section::Shares].map(|it| write(&files.arriving(it), "00", b"x"));
    let after_start = |is_full: &dyn Fn(&Path) -> bool| {
        files.install(Path::new(".."), is_full).unwrap();
        left.each_ref().map(|file| file.exists())
    };
    assert_eq!(after_start(&|_| false), [true, true]);
    let restoring = fs::File::open(dir.path()).unwrap();
    restoring.lock().unwrap();
    assert_eq!(after_start(&|_| true), [true, true]);
    restoring.unlock().unwrap();
    assert_eq!(after_start(&|volume| volume == files.data), [false, true]);
    assert_eq!(after_start(&|_| true), [false, false]);
}

#[test]
fn headers_are_filled_slot_by_slot_across_windows_and_never_from_another_chain() {
    let examiner = examiner();
    let slots = examiner.slots();
    let file = |time, has: &dyn Fn(u64) -> bool| {
        let mut file = data_files::header();
        for height in 0..20_000 {
            let header = Header {
                height: Height(height),
                time: Timestamp(time),
                ..examiner.spec.genesis_header()
            };
            let slot = encode(&(&header, header.hash()));
            file.extend(if height > 0 && has(height) { slot } else { vec![0; slot.len()] });
        }
        file
    };
    let merge = |mut kept: Vec<u8>, offered: Vec<u8>| {
        let mut merger = Merger::new(slots);
        for window in slots.windows(kept.len() as u64) {
            let range = window.start as usize..window.end as usize;
            merger.fill(window.start, &mut kept[range.clone()], &offered[range])?;
        }
        Ok::<_, TwoChains>((kept, merger.contents()))
    };
    let (merged, contents) = merge(file(1, &|it| it % 2 == 0), file(1, &|it| it % 4 != 0)).unwrap();
    assert!(merged == file(1, &|_| true));
    assert_eq!(contents, slots.capacity(merged.len() as u64));
    assert_eq!(merge(merged, file(2, &|it| it >= 19_000)).err().unwrap().0, Height(19_000));
}

fn entries(files: &[(String, Contents)]) -> Vec<Entry<'_>> {
    files
        .iter()
        .map(|(name, contents)| Entry { name, contents: Some(contents), is_whole: true })
        .collect()
}

/// With headers that match every share.
fn inventory(files: &[(String, Contents)]) -> Inventory {
    let ends = files.iter().filter_map(|(name, _)| BlockId::ending_share(name));
    Inventory::of(entries(files), &ends.map(|last| (last, true)).collect())
}

fn share(first: u64, last: u64, rest: &str) -> String {
    format!("{first:012}-{last:012}-{}-{rest}", tollway_protocol::Hash::ZERO)
}

fn release<'a>(spec: &'a ChainSpec, node: PublicKey, present: &'a BTreeSet<String>) -> Release<'a> {
    let (first_height, kept_by_validators) = (Height(1), RangeSet::new());
    Release { spec, node, expiry: None, first_height, kept_by_validators, present }
}

#[test]
fn only_a_share_that_the_node_has_replaced_by_a_sound_one_is_spent() {
    let Examiner { spec, .. } = &examiner();
    let own = [
        (share(1, 1, "1.share-2"), Contents::Sound),
        (share(2, 2, "0-among7.share-3"), Contents::Sound),
        (share(3, 3, "1.share-2"), Contents::Unsound),
        (share(5, 5, "1.share-2"), Contents::Sound),
    ];
    let present = &own.iter().map(|(name, _)| name.clone()).collect();
    let kept_by_validators = RangeSet::from_iter(Some(1..5));
    let release = Release { kept_by_validators, ..release(spec, PublicKey([0; 32]), present) };
    for (first, rest, contents, expected) in [
        (1, "0.share-2", Contents::Sound, true),
        (1, "1.share-6", Contents::Sound, false),
        (1, "1.share-6", Contents::Unsound, true),
        (1, "1.share-3", Contents::Sound, false),
        (2, "0-among7.share-10", Contents::Sound, false),
        (2, "0-among7.share-10", Contents::Unsound, true),
        (2, "0.share-2", Contents::Sound, false),
        (3, "0.share-2", Contents::Sound, false),
        (4, "0.share-2", Contents::Sound, false),
        // No quorum has said that it keeps this one.
        (5, "1.share-6", Contents::Unsound, false),
    ] {
        let name = share(first, first, rest);
        let files = [&own[..], &[(name.clone(), contents)]].concat();
        let spent = inventory(&files).spent(Section::Shares, &entries(&files), &release);
        assert_eq!(spent, BTreeSet::from_iter(expected.then_some(name)), "{rest}");
    }
}

#[test]
fn a_file_of_blocks_is_spent_once_it_has_expired_and_the_backup_can_do_without_it() {
    let Examiner { spec, .. } = &examiner();
    let (follower, validator) = (PublicKey([0; 32]), spec.genesis().validators[0].identity);
    let (hour, top) = (Duration::from_secs(3600), 1_000_000);
    let blocks = |number: u32, heights: std::ops::Range<u64>, needs: &[u32]| {
        let (time, needs) = (Timestamp(heights.end * 1000), needs.iter().copied().collect());
        let blocks = Blocks {
            committed: vec![heights.clone()],
            stored: vec![heights],
            last: None,
            time,
            needs,
            layout: None,
            mark: None,
            slices: None,
        };
        (log_file(spec, number).0, Contents::Blocks(blocks))
    };
    let state = |height| {
        let carrier = BlockId { height: Height(height + 3), hash: tollway_protocol::Hash::ZERO };
        (String::new(), Contents::Snapshot { state: Height(height), carrier })
    };
    let headers = (String::new(), Contents::Headers(Vec::from_iter(Some(1..top))));
    let shared = (share(1, 1024, "0.share-0"), Contents::Sound);
    let whole = vec![headers.clone(), state(top - 9)];
    let with = |file| [whole.clone(), vec![file]].concat();
    let both =
        [with(shared.clone()), vec![(share(1, 1024, "0.share-4"), Contents::Sound)]].concat();
    for (case, node, retention, others, expected) in [
        ("expired", follower, Some(hour), whole.clone(), true),
        ("not kept by the validators", follower, Some(hour), whole.clone(), false),
        ("kept for ever", follower, None, whole.clone(), false),
        ("unexpired", follower, Some(1000 * hour), whole.clone(), false),
        ("above the last state", follower, Some(hour), vec![headers, state(50)], false),
        ("the only copy of its headers", follower, Some(hour), vec![state(top - 9)], false),
        ("has another's batches", follower, Some(hour), with(blocks(1, 100..top, &[0])), false),
        ("not in a share", validator, Some(hour), whole.clone(), false),
        ("in a share", validator, Some(hour), with(shared.clone()), true),
        (
            "in one share, and not kept by the validators",
            validator,
            Some(hour),
            with(shared),
            false,
        ),
        (
            "in both shares, and not kept by the validators",
            validator,
            Some(hour),
            both.clone(),
            true,
        ),
        ("in shares of another chain", validator, Some(hour), both.clone(), false),
        ("in shares with no header", validator, Some(hour), both, false),
    ] {
        let files = [others, vec![blocks(0, 1..100, &[]), blocks(2, top - 100..top, &[])]].concat();
        let first_kept = if case.ends_with("not kept by the validators") { 2 } else { 1 };
        let (kept_by_validators, present) =
            (RangeSet::from_iter(Some(first_kept..top)), BTreeSet::new());
        let expiry = retention.map(|period| Expiry::new(period, spec));
        let release = Release { expiry, kept_by_validators, ..release(spec, node, &present) };
        let last = BlockId::ending_share(&share(1, 1024, "0.share-0")).unwrap();
        let inventory = match case {
            "in shares of another chain" => Inventory::of(entries(&files), &[(last, false)].into()),
            "in shares with no header" => Inventory::of(entries(&files), &[].into()),
            _ => inventory(&files),
        };
        let spent = inventory.spent(Section::Blocks, &entries(&files), &release);
        assert_eq!(spent, BTreeSet::from_iter(expected.then(|| log_file(spec, 0).0)), "{case}");
    }
}

#[test]
fn a_joiner_must_have_the_shares_of_every_run_in_which_it_has_a_seat() {
    let keys = |numbers: &[u8]| numbers.iter().map(|&number| PublicKey([number; 32])).collect();
    let seating = Seating::first(keys(&[0, 1, 2, 3, 4]), 10)
        .after(keys(&[0, 1, 2, 3]), Height(111))
        .after(keys(&[0, 1, 2, 3, 5]), Height(211));
    let seated =
        |number| Vec::from_iter(inventory::seated_heights(&seating, &PublicKey([number; 32])));
    assert_eq!(seated(5), [1..101, 201..u64::MAX]);
    assert_eq!(seated(4), []);
}

/// Pruning removes whole files, so a block's commit may outlast its contents.
#[test]
fn a_share_stands_for_an_expired_block_of_which_only_the_commit_is_left() {
    let Examiner { spec, .. } = &examiner();
    let (validator, present, top) =
        (spec.genesis().validators[0].identity, BTreeSet::new(), 1_000_000);
    let blocks = Blocks {
        committed: Vec::from_iter(Some(46..top)),
        stored: Vec::from_iter(Some(47..top)),
        ..Blocks::default()
    };
    let files = [
        (log_file(spec, 1).0, Contents::Blocks(blocks)),
        (String::new(), Contents::Headers(Vec::from_iter(Some(1..top)))),
        (share(1, 1024, "0.share-0"), Contents::Sound),
    ];
    let hour = Some(Duration::from_secs(3600));
    for (retention, files, lost) in
        [(hour, &files[..], None), (hour, &files[..2], Some(1)), (None, &files[..], Some(46))]
    {
        let expiry = retention.map(|period| Expiry::new(period, spec));
        let release = Release { expiry, ..release(spec, validator, &present) };
        let loss = inventory(files).loss(&release);
        assert_eq!(loss, lost.map(|height| Loss::Block(Height(height))));
    }
    let expiry = hour.map(|period| Expiry::new(period, spec));
    let abandoned = [(BlockId::ending_share(&files[2].0).unwrap(), false)].into();
    let loss = Inventory::of(entries(&files), &abandoned)
        .loss(&Release { expiry, ..release(spec, validator, &present) });
    assert_eq!(loss, Some(Loss::Block(Height(1))));
}
