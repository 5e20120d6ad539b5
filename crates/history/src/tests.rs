//! The format, a shelf that loses power, and a reader among liars. Whole networks are in the simulation.

mod folder;
mod pages;

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_runtime::{Runner, Supervisor, deterministic};
use futures::FutureExt;
use tollway_core::history::{
    Claim, Code, SEGMENT_HEIGHTS, Seating,
    format::{
        Coder, Head, Manifest, PIECE_BYTES, Pieces, Probe, Stripe, StripeChecker, Vouched,
        decode_rows,
    },
};
use tollway_fuzz::{decode_exactly, fuzz};
use tollway_host::{
    Host, Workers,
    disk::{Cache, Disk, partition},
    testing::{Fuse, Testbed},
};
use tollway_p2p::{
    PeerId, Request, Response,
    testing::{ScriptedPeers, ancestors_in},
};
use tollway_protocol::{
    AccountId, Amount, Batch, Block, ChainSpec, Hash, Header, Height, Payee, Position, Signature,
    SignedTransfer, Timestamp, Transfer, TransferId, encode, merkle::Tree,
};
use tollway_store::{
    Search,
    testing::{commit_to, store_with},
};

use super::{Keeper, Reader, Shelf, Shelves, shelf::Name};
use crate::{limits, lineage::Lineage, old_blocks::OldBlocks, testing::no_shelves};

/// The blocks in the segment. The chain goes on for as many again.
const SEALED: usize = 8;
const BLOCK_MS: u64 = 1000;

fn transfer(height: u64, serial: u64) -> Transfer {
    Transfer {
        from: AccountId(serial as u32 % 7),
        to: Payee::Account(AccountId(8)),
        amount: Amount(serial),
        fee_limit: Amount(1),
        id: TransferId((u128::from(height) << 64 | u128::from(serial)).to_le_bytes()),
        expires_at: Timestamp(height * BLOCK_MS + 500),
    }
}

/// From block 1. Block h of the segment has h % 4 batches of 100 transfers, and later blocks are empty.
fn chain(spec: &ChainSpec) -> Vec<Arc<Block>> {
    let mut parent = spec.genesis_header();
    let next = |height: u64| {
        let sign = |serial| {
            let transfer = transfer(height, serial);
            SignedTransfer { transfer, signature: Signature([serial as u8; 64]) }
        };
        let batch =
            |number: u64| Batch::new(&Vec::from_iter((0..100).map(|it| sign(100 * number + it))));
        let count = if height <= SEALED as u64 { height % 4 } else { 0 };
        let batches = (0..count).map(|number| (0, Arc::new(batch(number)))).collect();
        let time = Timestamp(height * BLOCK_MS);
        let block = Block::seal(&parent, height, time, parent.carried, batches, Vec::new());
        parent = block.header().clone();
        Arc::new(block)
    };
    (1..=2 * SEALED as u64).map(next).collect()
}

fn headers(blocks: &[Arc<Block>]) -> Vec<Header> {
    blocks.iter().map(|block| block.header().clone()).collect()
}

fn spec_of(validators: u8) -> Arc<ChainSpec> {
    let mut spec = None;
    Testbed::run(validators, 3, async |bed| spec = Some(bed.spec));
    spec.unwrap()
}

fn code_of(spec: &ChainSpec) -> Code {
    Code::among(spec.genesis().validators.len())
}

/// A validator's shelves, and the only one among them.
#[derive(Clone)]
struct Own(Arc<Shelves>, Arc<Shelf>);

impl std::ops::Deref for Own {
    type Target = Arc<Shelf>;

    fn deref(&self) -> &Arc<Shelf> {
        &self.1
    }
}

async fn open(host: &Host, spec: &Arc<ChainSpec>, disk: Box<dyn Disk>) -> Own {
    open_as(0, host, spec, disk).await
}

async fn open_as(seat: usize, host: &Host, spec: &Arc<ChainSpec>, disk: Box<dyn Disk>) -> Own {
    let seating = Seating::of(spec, spec.epoch_at(Height::GENESIS), SEGMENT_HEIGHTS);
    let identity = spec.genesis().validators[seat].identity;
    let shelves = Shelves::open(host, spec, Some(disk), seating, identity).await;
    Own(shelves.clone(), shelves.due_at(Height(1)).unwrap())
}

/// A segment with every share in memory, each with its tree and its path.
struct Coded {
    manifest: Manifest,
    shares: BTreeMap<usize, (Bytes, Tree, Vec<Hash>)>,
}

impl Coded {
    /// A liar may code other `blocks` than those of the `headers`.
    fn new(spec: &ChainSpec, headers: &[Header], blocks: &[Arc<Block>]) -> Self {
        let (mut manifests, mut shares) = (Vec::new(), BTreeMap::new());
        for validator in 0..spec.genesis().validators.len() {
            let mut coder = Coder::new(spec, headers, code_of(spec), validator);
            // Each takes the blocks in steps of its own.
            let steps = blocks.chunks(1 + validator % SEALED);
            let mut parts =
                Vec::from_iter(steps.map(|step| coder.add(step.iter().map(|it| &**it))));
            let (last, manifest, proofs) = coder.finish();
            parts.push(last);
            for (which, proof) in proofs.into_iter().enumerate() {
                let bytes = parts.iter().flat_map(|part| part[which].iter().copied()).collect();
                let number = manifest.code.shares_of(validator)[which];
                shares.insert(number, (bytes, Tree::new(proof.leaves), proof.path));
            }
            manifests.push(manifest);
        }
        manifests.dedup();
        assert_eq!(manifests.len(), 1, "validators disagree");
        Self { manifest: manifests.remove(0), shares }
    }

    fn honest(spec: &ChainSpec) -> Self {
        let blocks = &chain(spec)[..SEALED];
        Self::new(spec, &headers(blocks), blocks)
    }

    fn pieces(&self, share: usize, first: usize, count: usize) -> Pieces {
        let (bytes, tree, path) = &self.shares[&share];
        let bytes = bytes.slice(first * PIECE_BYTES..(first + count) * PIECE_BYTES);
        Pieces { bytes, siblings: tree.prove(first..first + count), path: path.clone() }
    }

    fn answer(&self, request: &Request) -> Response {
        match *request {
            Request::Holdings => {
                let Manifest { code, segment, .. } = self.manifest;
                let shares = vec![(code, segment.first, segment.last)];
                Response::Holdings(Claim { blocks: Vec::new(), shares })
            }
            Request::ManifestHash(..) => {
                Response::ManifestHash(Vouched { hash: self.manifest.hash(), is_due: true })
            }
            Request::Manifest(..) => Response::Manifest(self.manifest.clone()),
            Request::Pieces { share, first_row, count, .. } => {
                Response::Pieces(self.pieces(share.into(), first_row as usize, count.into()))
            }
            _ => Response::Nothing,
        }
    }
}

/// If this fails, new shares no longer fit those on validators' disks. The blocks depend on no genesis.
#[test]
fn segments_are_coded_as_in_every_earlier_release() {
    let coded = |validators| {
        let spec = spec_of(validators);
        let blank = vec![0; encode(&spec.genesis_header()).len()];
        let mut parent: Header = tollway_protocol::decode(&blank).unwrap();
        let again = |block: &Arc<Block>| {
            let batches = block.batches().iter().map(|batch| (0, batch.clone())).collect();
            let Header { view, time, .. } = *block.header();
            let block =
                Block::seal(&parent, view, time, parent.carried, batches, vec![Default::default()]);
            parent = block.header().clone();
            Arc::new(block)
        };
        let blocks = Vec::from_iter(chain(&spec)[..SEALED].iter().map(again));
        let mut coder = Coder::new(&spec, &headers(&blocks), code_of(&spec), 0);
        coder.add(blocks.iter().map(|block| &**block));
        Manifest { network: Hash::ZERO, ..coder.finish().1 }.hash().to_string()
    };
    let pinned = [
        "ada765010a62ca5998863577ddc67ed6f0cae372c468ceb81a6d67f536c6970c",
        "f6ce6e7c6f4c486f3ba1815e0094c8c9c6208e9a35deae084369602423854f0d",
        "3a13e607ab423ab02d446dda6d69ac91986f4e52ebf332f9771d48689043f947",
        "56a0839460876c0ed48be3b22b10a0442a33336249d8a90ebc2b756661999b57",
    ];
    assert_eq!([1, 4, 16, 100].map(coded), pinned);
}

#[test]
fn any_f_plus_one_shares_decode_and_no_fewer() {
    for validators in [1, 4, 16] {
        let (coded, rule) = (Coded::honest(&spec_of(validators)), Code::among(validators.into()));
        let decode = |first: usize, step: usize, count: usize| {
            let numbers = (0..count).map(|it| (first + it * step) % rule.shares());
            decode_rows(rule, &numbers.map(|it| (it, coded.shares[&it].0.clone())).collect())
        };
        let plain = decode(0, 1, rule.needed()).unwrap();
        assert_eq!(plain.len(), coded.manifest.rows() * coded.manifest.row_bytes());
        for first in 0..rule.shares() {
            assert!(
                [1, 3, 5].iter().all(|&step| decode(first, step, rule.needed()).unwrap() == plain)
            );
            assert_eq!(decode(first, 1, rule.needed() - 1), None);
        }
    }
}

#[test]
fn stripes_give_the_shares_that_sealing_does_and_any_false_one_is_found_out() {
    let (spec, seat) = (spec_of(7), 2);
    let (code, blocks) = (code_of(&spec), vec![chain(&spec).remove(2); 60]);
    let mut coder = Coder::new(&spec, &headers(&blocks), code, seat);
    let begun = coder.add(blocks.iter().map(|block| &**block));
    let (ended, manifest, proofs) = coder.finish();
    let coded = Coded::new(&spec, &headers(&blocks), &blocks);
    let plain = decode_rows(code, &(4..7).map(|it| (it, coded.shares[&it].0.clone())).collect());
    let (plain, row) = (plain.unwrap(), manifest.row_bytes());
    assert_eq!(manifest.stripes().count(), 3);
    let remake = |spoil: fn(&mut Stripe)| {
        let (mut checker, mut second) = (StripeChecker::new(code, seat), Vec::new());
        for rows in manifest.stripes() {
            let mut stripe = Stripe::of(code, seat, &plain[rows.start * row..rows.end * row]);
            if rows.start == 0 {
                spoil(&mut stripe);
            }
            checker = checker.add(&stripe, rows.len())?;
            second.append(&mut stripe.pieces[1]);
        }
        Some((checker.finish(&manifest)?.map(|it| (it.leaves, it.path)), second))
    };
    let expected = (proofs.map(|it| (it.leaves, it.path)), [&begun[1][..], &ended[1]].concat());
    assert!(remake(|_| ()) == Some(expected));
    let lies: [fn(&mut Stripe); 5] = [
        |stripe| stripe.pieces[0][9] ^= 1,
        |stripe| stripe.pieces[1][9] ^= 1,
        |stripe| stripe.pieces[1].truncate(PIECE_BYTES),
        |stripe| stripe.roots[13] = Hash::ZERO,
        |stripe| stripe.roots.truncate(13),
    ];
    assert!(lies.into_iter().all(|lie| remake(lie).is_none()));
}

#[test]
fn damaged_manifests_pieces_heads_and_names_do_no_harm() {
    let spec = spec_of(4);
    let (coded, block) = (Coded::honest(&spec), chain(&spec).remove(1));
    let pieces = coded.pieces(5, 3, 1);
    fuzz("manifests", &[encode(&coded.manifest)], |bytes| {
        let manifest =
            decode_exactly::<Manifest>(bytes).filter(|it| it.is_well_formed(&spec, code_of(&spec)));
        let Some(manifest) = manifest else { return false };
        let end = manifest.rows() * manifest.row_bytes();
        assert!(manifest.place_of(block.header()).is_none_or(|place| place.batches.end <= end));
        let probe = Probe::new(manifest.segment.hash, manifest.bucket_ends.len(), &transfer(1, 1));
        assert!(manifest.bucket(probe.bucket).end <= end);
        for position in
            probe.matches(bytes).into_iter().chain([700]).filter_map(|it| manifest.position_of(it))
        {
            assert!(manifest.segment.heights().contains(&position.height));
        }
        pieces.are_of(&manifest, 5, 3..4)
    });
    let valid = [encode(&pieces)];
    fuzz("pieces", &valid, |bytes| {
        let fits =
            decode_exactly::<Pieces>(bytes).is_some_and(|it| it.are_of(&coded.manifest, 5, 3..4));
        assert_eq!(fits, bytes == valid[0]);
        fits
    });
    assert!(!pieces.are_of(&coded.manifest, 4, 3..4) && !pieces.are_of(&coded.manifest, 5, 2..3));
    let batches = Bytes::from_iter(block.batches().iter().flat_map(|it| it.bytes().clone()));
    let valid = [encode(&Head::of(&block))];
    fuzz("heads", &valid, |bytes| {
        let head = Head::decode(bytes, block.header(), batches.len());
        let fits = head.and_then(|head| head.into_block(&batches)).is_some();
        assert_eq!(fits, bytes == valid[0]);
        fits
    });
    let name = format!("000000000001-000000000008-{}-0.share-3", Hash::ZERO);
    let recoded = name.replace('.', "-among7.");
    fuzz("names", &[name.into(), recoded.into()], |bytes| {
        Name::parse(bytes).inspect(|name| assert_eq!(name.to_string().as_bytes(), bytes)).is_some()
    });
}

/// Seals the segment unless it is held.
async fn seal(shelf: &Own, spec: &ChainSpec) {
    let blocks = &chain(spec)[..SEALED];
    let mut coder = Coder::new(spec, &headers(blocks), shelf.code, shelf.numbers[0]);
    let Some(mut draft) = shelf.begin(coder.segment()).await else { return };
    draft.append(coder.add(blocks.iter().map(|block| &**block))).await;
    let (pieces, manifest, proofs) = coder.finish();
    draft.append(pieces).await;
    assert!(draft.finish(manifest, proofs, Vec::new()).await);
}

async fn flip_a_bit(disk: &dyn Disk, suffix: &str, place: impl Fn(u64) -> u64) {
    let names = disk.names().await.unwrap();
    let name = names.iter().find(|name| name.ends_with(suffix.as_bytes())).unwrap();
    let (file, length) = disk.open(name).await.unwrap();
    let byte = file.read(place(length), 1, Cache::Keep).await.unwrap()[0];
    file.write_durably(place(length), vec![byte ^ 1].into()).await.unwrap();
}

#[test]
fn a_power_cut_at_any_step_of_sealing_mending_or_deleting_leaves_what_was_promised() {
    let spec = spec_of(4);
    let segment = Coded::honest(&spec).manifest.segment;
    let parts = |context: deterministic::Context| {
        let workers = Workers::Simulated(Arc::new(|_| Duration::from_millis(1)));
        (Host::new(context.child("host"), workers), move || {
            partition(context.child("disk"), "shares")
        })
    };
    for is_mending in [false, true] {
        for changes in 0.. {
            let mut steps_done = 0;
            let (has_blown, disk) = deterministic::Runner::seeded(changes as u64)
                .start_and_recover(async |context| {
                    let (host, disk) = parts(context);
                    if is_mending {
                        seal(&open(&host, &spec, disk()).await, &spec).await;
                        flip_a_bit(&*disk(), "share-0", |_| 0).await;
                    }
                    let fuse = Fuse::new(host.clone(), changes);
                    let work = async {
                        let shelf = open(&host, &spec, fuse.guard(disk())).await;
                        assert!(shelf.pieces(segment, 0, 0..1).await.is_none());
                        seal(&shelf, &spec).await;
                        steps_done = 1;
                        shelf.note_agreed(segment).await;
                        steps_done = 2;
                        shelf.drop_second(segment).await;
                    };
                    fuse.blows_during(work).await
                });
            deterministic::Runner::from(disk).start(async |context| {
                let (host, disk) = parts(context);
                let shelf = open(&host, &spec, disk()).await;
                shelf.place(segment, segment.hash);
                let (is_claimed, is_agreed) =
                    (!shelf.held().is_empty(), !shelf.agreed_at(Height(1)).await.is_empty());
                let has_second = shelf.pieces(segment, 4, 0..1).await.is_some();
                let (is_sound, case) = (shelf.check(segment).await, (is_mending, changes));
                assert!(is_sound || (steps_done == 0 && !is_agreed), "it lost a share: {case:?}");
                assert!(is_sound || !is_claimed || is_mending, "it claims a torn share: {case:?}");
                let owes_second = (is_claimed || is_mending) && steps_done < 2;
                assert!(has_second || !owes_second, "it lost its second share: {case:?}");
                assert!(is_agreed || steps_done < 2, "{case:?}");
                seal(&shelf, &spec).await;
                assert!(shelf.check(segment).await, "{case:?}");
                assert!(disk().names().await.unwrap().len() <= 3, "files are left over: {case:?}");
            });
            if !has_blown {
                assert!(changes > 15);
                break;
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    Silent,
    Wiped,
    /// It has coded the same transfers in other blocks, as its allies have.
    Forges,
    /// It gives the true manifest, and the forged pieces.
    FalsePieces,
    /// It has gone on to a committee for which another code is due.
    Recodes,
}

/// Validator 0, whose log begins above the segment, 20 ms from its peers.
async fn reader(
    bed: &Testbed,
    shelf: Option<Own>,
    conduct: impl Fn(u16) -> Conduct + Send + Sync + 'static,
) -> Arc<Reader> {
    let (host, blocks) = (bed.host.clone(), chain(&bed.spec));
    let all = [vec![bed.spec.genesis_header()], headers(&blocks)].concat();
    let store = store_with(bed, &all[SEALED + 4..]).await;
    let shuffled = [&blocks[4..SEALED], &blocks[..4]].concat();
    let (honest, forged) =
        (Coded::honest(&bed.spec), Coded::new(&bed.spec, &all[1..=SEALED], &shuffled));
    let proof = (Height(SEALED as u64), bed.finality(all[SEALED].clone()).finalization);
    let peers = bed.peers(move |PeerId(peer), request| {
        let answer = match (conduct(peer), &request) {
            (Conduct::Silent, _) => return ready(None).boxed(),
            (_, Request::Ancestors { .. }) => ancestors_in(&all, &request),
            (Conduct::Wiped, _) => Some(Response::Nothing),
            (Conduct::Honest, Request::Finalizations { .. }) => {
                Some(Response::Finalizations(vec![proof.clone()]))
            }
            (_, &Request::Finalizations { first, .. }) => {
                Some(Response::Finalizations(vec![(first, proof.1.clone())]))
            }
            (Conduct::Recodes, Request::ManifestHash(..)) => {
                Some(Response::ManifestHash(Vouched {
                    hash: honest.manifest.hash(),
                    is_due: false,
                }))
            }
            (Conduct::Forges, _) | (Conduct::FalsePieces, Request::Pieces { .. }) => {
                Some(forged.answer(&request))
            }
            _ => Some(honest.answer(&request)),
        };
        host.sleep(Duration::from_millis(15)).map(|()| answer).boxed()
    });
    let disk = partition(bed.context(), "headers");
    let lineage = Lineage::start(&bed.host, &bed.spec, &peers, &store, disk).await;
    lineage.until_refilled().await;
    let shelves = match shelf {
        Some(Own(shelves, _)) => shelves,
        None => no_shelves(bed).await,
    };
    let reader = Reader::new(&bed.host, &bed.spec, &peers, &store, &lineage, shelves);
    reader.poll.ask(reader.claim()).await;
    reader
}

async fn reads_every_block(reader: &Arc<Reader>) {
    for expected in &chain(&reader.spec)[..SEALED] {
        let block = reader.block(expected.height()).await.unwrap();
        assert!(block.hash() == expected.hash() && block.transfers().eq(expected.transfers()));
        let finality = reader.finality(expected.height()).await.unwrap();
        assert_eq!(finality.verify(&reader.spec).unwrap(), expected.header());
    }
    let part = reader.part(Height(3), &[250]).await.unwrap();
    assert_eq!(part.batches, [(2, chain(&reader.spec)[2].batches()[2].bytes().clone())]);
}

const FOUND: Search = Search::Found(Position { height: Height(3), index: 250 });

#[test]
fn f_liars_change_no_answer_and_make_no_read_of_a_share_wait() {
    for lie in [Conduct::Silent, Conduct::Wiped, Conduct::Forges, Conduct::FalsePieces] {
        Testbed::run(16, 3, async |bed| {
            let reader =
                reader(&bed, None, move |peer| if peer <= 5 { lie } else { Conduct::Honest }).await;
            let began = bed.host.clock();
            let other_expiry = Transfer { expires_at: Timestamp(5000), ..transfer(3, 250) };
            let too_early = Transfer { expires_at: Timestamp(2999), ..transfer(3, 250) };
            let found =
                reader.find(&[transfer(3, 250), transfer(3, 300), other_expiry, too_early]).await;
            assert_eq!(found, [FOUND, Search::Absent, FOUND, Search::Absent]);
            let took = bed.host.since(began);
            assert!(took < Duration::from_millis(200), "four round trips took {took:?}");
            reads_every_block(&reader).await;
        });
    }
}

/// The worst case of the promise. The liars outnumber the holders, who still have their second shares.
#[test]
fn blocks_are_read_from_fewer_holders_than_there_are_liars_but_nothing_is_called_absent() {
    Testbed::run(16, 3, async |bed| {
        let conduct = |peer| match peer {
            ..=5 => Conduct::Forges,
            6..=8 => Conduct::Honest,
            _ => Conduct::Wiped,
        };
        let reader = reader(&bed, None, conduct).await;
        reads_every_block(&reader).await;
        assert_eq!(reader.find(&[transfer(3, 250), transfer(3, 300)]).await, [Search::Pruned; 2]);
    });
}

#[test]
fn a_node_whose_peers_have_nothing_reads_copies_of_other_validators_shares() {
    for (copied, expected) in [(1, [Search::Pruned; 2]), (2, [FOUND, Search::Absent])] {
        Testbed::run(7, 3, async |bed| {
            let disk = || partition(bed.context(), "shares");
            for seat in 0..=copied {
                let shelf = open_as(3 * seat, &bed.host, &bed.spec, disk()).await;
                seal(&shelf, &bed.spec).await;
                shelf.drop_second(shelf.held_at(Height(1)).await.unwrap()).await;
            }
            let shelf = open(&bed.host, &bed.spec, disk()).await;
            let reader = reader(&bed, Some(shelf.clone()), |_| Conduct::Wiped).await;
            let keeper = Keeper { reader: reader.clone(), shelves: shelf.0 };
            keeper.place(shelf.1).await;
            assert_eq!(reader.find(&[transfer(3, 250), transfer(3, 300)]).await, expected);
            assert_eq!(reader.block(Height(3)).await.is_some(), copied == 2);
        });
    }
}

#[test]
fn blocks_and_second_shares_go_only_on_enough_answers_with_the_same_manifest() {
    // Among seven: the honest peers, what the others do, and whether blocks and the second share may go.
    for (honest, others, expected) in [
        (3, Conduct::Forges, (false, false)),
        (3, Conduct::Recodes, (false, false)),
        (4, Conduct::Silent, (true, false)),
        (4, Conduct::Forges, (true, false)),
        (5, Conduct::Silent, (true, true)),
        (1, Conduct::Forges, (false, true)),
    ] {
        Testbed::run(7, 3, async |bed| {
            let disk = partition(bed.context(), "shares");
            let shelf = open(&bed.host, &bed.spec, disk).await;
            seal(&shelf, &bed.spec).await;
            let conduct = move |peer| if peer <= honest { Conduct::Honest } else { others };
            let reader = reader(&bed, Some(shelf.clone()), conduct).await;
            commit_to(&bed, &reader.store, chain(&bed.spec)[SEALED - 1].header()).await;
            let keeper = Keeper { reader, shelves: shelf.0.clone() };
            bed.host.timeout(Duration::from_secs(20), keeper.run(Height(1))).await;
            let may_prune = !shelf.agreed_at(Height(1)).await.is_empty();
            assert_eq!(
                (may_prune, shelf.next_with_second(Height(1)).await.is_none()),
                expected,
                "{honest}"
            );
            // In the last case a quorum has another manifest, so it is this one that is wrong.
            assert_eq!(shelf.held().is_empty(), honest == 1);
        });
    }
}

#[test]
fn scrubbing_finds_a_flipped_bit_in_any_part_of_either_share() {
    let places: [fn(u64) -> u64; 5] =
        [|_| 0, |end| end / 2, |end| end - 600, |end| end - 100, |end| end - 1];
    for (place, suffix) in places.into_iter().flat_map(|it| [(it, "share-0"), (it, "share-4")]) {
        Testbed::run(4, 3, async |bed| {
            let disk = || partition(bed.context(), "shares");
            let open = || open(&bed.host, &bed.spec, disk());
            seal(&open().await, &bed.spec).await;
            flip_a_bit(&*disk(), suffix, place).await;
            let shelf = open().await;
            let reader = reader(&bed, Some(shelf.clone()), |_| Conduct::Honest).await;
            let keeper = Keeper { reader: reader.clone(), shelves: shelf.0.clone() };
            keeper.clone().place(Arc::clone(&shelf)).await;
            assert!(!reader.claim().shares.is_empty());
            bed.host.timeout(limits::SCRUB_PAUSE_MAX, keeper.scrub(Arc::clone(&shelf))).await;
            assert_eq!(reader.claim().shares, []);
            assert!(
                reader
                    .answer(PeerId(1), Request::ManifestHash(Height(1), shelf.code))
                    .await
                    .is_none()
            );
            reads_every_block(&reader).await;
        });
    }
}

#[test]
fn a_share_of_another_chain_is_neither_claimed_nor_removed() {
    Testbed::run(4, 3, async |bed| {
        let disk = || partition(bed.context(), "shares");
        let other = bed.other_spec().spec;
        seal(&open(&bed.host, &other, disk()).await, &other).await;
        let shelf = open(&bed.host, &bed.spec, disk()).await;
        let reader = reader(&bed, Some(shelf.clone()), |_| Conduct::Honest).await;
        Keeper { reader: reader.clone(), shelves: shelf.0.clone() }.place(Arc::clone(&shelf)).await;
        assert_eq!(reader.claim().shares, []);
        seal(&shelf, &bed.spec).await;
        assert_eq!(reader.claim().shares, [(shelf.code, Height(1), Height(SEALED as u64))]);
        assert_eq!(disk().names().await.unwrap().len(), 4);
    });
}
