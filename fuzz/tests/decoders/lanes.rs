//! What a peer says about the lanes, given to the machines that act on it.
//!
//! The sender is a validator, so whatever it could sign is signed again after the damage.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use tollway_core::{
    Caller, PeerId, Roster,
    chain::{self, Chain, Tip, ValidBlock},
    lanes::{
        Action, Capacity, ChainTip, Claim, Config, Cut, CutKind, Event, Frame, LaneBatch, Lanes,
        Offer, Reach, Repair, Room, Salt, ShortNumber, Vouch, limits::REPAIR_TICK,
    },
    mempool::{Mempool, Submission, limits::SIGNATURE_BATCH_MAX},
    voter::{Ballot, Need, Verdict, derive},
};
use tollway_fuzz::{decode_exactly, fuzz, is_one_in};
use tollway_host::testing::Samples;
use tollway_p2p::testing::ME;
use tollway_protocol::{
    Batch, BatchHeader, ForkProof, Header, Height, LaneTip, SecretKey, SignedBatchHeader,
    SignedTransfer, Timestamp, ValidatorIndex, ValidatorSecret, encode,
};

const LIAR: PeerId = PeerId(1);
const HONEST: PeerId = PeerId(2);
const SALT: Salt = Salt(7);
const TIME: Timestamp = Timestamp(1000);

/// What every input starts from: a chain at genesis, and the first batches of two lanes.
struct Start {
    samples: Samples,
    chain: Chain,
    tip: Arc<Tip>,
    liar: SecretKey,
    /// The liar's first two batches, another version of its first, and an honest lane's first.
    liars: [LaneBatch; 2],
    rival: LaneBatch,
    honest: LaneBatch,
}

fn roster() -> Roster {
    Roster::new((0..4).map(PeerId), 4)
}

fn lane_of(validator: PeerId) -> ValidatorIndex {
    roster().index_of(validator).unwrap()
}

fn identity(validator: PeerId) -> SecretKey {
    ValidatorSecret::from_seed([validator.0 as u8; 32]).identity
}

/// A batch of the sample block's transfer at `index`.
fn write(samples: &Samples, lane: PeerId, previous: LaneTip, index: usize) -> LaneBatch {
    let batch = Batch::new(&[*samples.block.transfers().nth(index).unwrap()]);
    let (key, birth, root) = (identity(lane), Timestamp(0), batch.digest());
    let header = BatchHeader { gateway: key.public(), previous, birth, length: 1, root };
    LaneBatch::new(header.sign(&samples.spec, &key), &batch)
}

/// A frame that claims the liar's lane as far as `held`, and nothing of the others.
fn frame(batch: Option<&LaneBatch>, held: LaneTip) -> Frame {
    let claim = |tip: LaneTip| {
        let number = ShortNumber::of(tip.number);
        Some(Claim { held: number, ready: number, tag: SALT.tag(tip.hash) })
    };
    let mut claims = vec![claim(LaneTip::default()); 4];
    claims[LIAR.index()] = claim(held);
    let capacity = Capacity { budget: 1000, room: Room::Spare(100), ..Capacity::default() };
    Frame {
        batch: batch.cloned(),
        capacity,
        stance: tollway_core::lanes::Stance::Content,
        salt: SALT,
        claims,
        endorsements: Vec::new(),
        vouches: vec![Vouch::new(LIAR.0, held)],
    }
}

/// Takes the first batch of the liar's lane, and of the honest one.
pub fn cut(samples: &Samples) -> Cut {
    let (carried, mut reaches) = (*samples.before.summary(), vec![Reach::default(); 4]);
    for (lane, index) in [(LIAR, 0), (HONEST, 2)] {
        let tip = write(samples, lane, LaneTip::default(), index).signed.header.tip();
        reaches[lane.index()] = Reach { batches: 1, tag: SALT.tag(tip.hash) };
    }
    Cut {
        view: 3,
        parent: genesis(samples).hash(),
        time: TIME,
        carried,
        salt: SALT,
        reaches,
        kind: CutKind::Close,
    }
}

fn genesis(samples: &Samples) -> Header {
    Header { carried: *samples.before.summary(), ..samples.spec.genesis_header() }
}

impl Start {
    fn new() -> Self {
        let samples = Samples::new();
        let mut chain = Chain::new(samples.spec.clone(), Arc::default());
        let genesis = ValidBlock::empty(genesis(&samples));
        chain.apply(chain::Event::Start(genesis, None, samples.before.clone()));
        let tip = chain.apply(chain::Event::CaughtUp(0)).unwrap().tip.unwrap();
        let first = |lane, index| write(&samples, lane, LaneTip::default(), index);
        let (rival, honest, first) = (first(LIAR, 1), first(HONEST, 2), first(LIAR, 0));
        let second = write(&samples, LIAR, first.signed.header.tip(), 1);
        Self { samples, chain, tip, liar: identity(LIAR), liars: [first, second], rival, honest }
    }

    /// A node that holds the first batch of each of the two lanes.
    fn node(&self) -> Node<'_> {
        let (spec, now) = (self.samples.spec.clone(), SystemTime::UNIX_EPOCH);
        let lanes = Lanes::new(
            Config {
                epoch: self.samples.spec.epoch_at(Height::GENESIS).clone(),
                spec,
                me: ME,
                roster: roster(),
                checkers: Default::default(),
                seed: 0,
            },
            now,
        );
        let mut node = Node { start: self, lanes, now, asked: Vec::new() };
        let Tip { block, executed, .. } = &*self.tip;
        let (executed, accounts) = (executed.height(), executed.accounts());
        let tip = ChainTip { block: block.clone(), age: Duration::ZERO, executed, accounts };
        node.apply(Event::Tip(Some(tip)));
        for (lane, batch) in [(LIAR, &self.liars[0]), (HONEST, &self.honest)] {
            node.apply(Event::Frame(lane, frame(Some(batch), LaneTip::default())));
        }
        node
    }

    fn sign_header(&self, signed: &mut SignedBatchHeader) {
        *signed = signed.header.sign(&self.samples.spec, &self.liar);
    }

    fn sign_batch(&self, batch: &mut LaneBatch) {
        if let Ok(decoded) = Batch::decode(batch.transfers.clone()) {
            batch.signed.header.root = decoded.digest();
        }
        self.sign_header(&mut batch.signed);
    }

    fn is_genuine(&self, signed: &SignedTransfer) -> bool {
        self.samples.block.transfers().any(|genuine| genuine == signed)
    }
}

struct Node<'a> {
    start: &'a Start,
    lanes: Lanes,
    now: SystemTime,
    /// The peers that it has asked for batches.
    asked: Vec<PeerId>,
}

impl Node<'_> {
    /// Runs the checks that the event leads to. Only the liar may be blamed for anything.
    fn apply(&mut self, event: Event) {
        let Samples { spec, before, .. } = &self.start.samples;
        let mut actions = VecDeque::from(self.lanes.apply(event, self.now));
        while let Some(action) = actions.pop_front() {
            match action {
                Action::Check(check) => {
                    let checked = Event::Checked(check.run(spec, before));
                    actions.extend(self.lanes.apply(checked, self.now));
                }
                Action::Closed(lane, proof) => {
                    assert_eq!((lane, proof.verify(spec)), (ValidatorIndex(LIAR.0), Ok(LIAR.0)));
                }
                Action::Disconnect(peer, _) => assert_eq!(peer, LIAR),
                Action::Send(peer, Repair::Request { .. }) => self.asked.push(peer),
                Action::Send(..)
                | Action::Broadcast(_)
                | Action::SendFrame(..)
                | Action::StanceChanged => {}
            }
        }
        assert!(self.lanes.wake_at().is_some_and(|at| at > self.now), "the timer would spin");
    }

    /// Long enough to check what has come, and to ask for what has not.
    fn wait(&mut self) {
        for _ in 0..3 {
            self.now += REPAIR_TICK;
            self.apply(Event::Timer);
        }
    }

    /// Checks that it holds no forgery, has kept the honest lane, and can still lead. Returns whether
    /// the liar has got a second batch in, or its lane closed.
    fn settle(&mut self) -> bool {
        self.wait();
        let Self { start, lanes, now, .. } = self;
        for batch in lanes.batches() {
            assert!(batch.transfers().iter().all(|signed| start.is_genuine(signed)));
        }
        assert!(lanes.batches().any(|batch| *batch.bytes() == start.honest.transfers));
        let stem = start.tip.block.clone().into();
        let reaches = lanes.choose(&stem, lanes.budget(*now), SALT, *now);
        assert!(reaches.iter().all(|reach| reach.batches == 0), "one liar made a batch ready");
        assert!(lanes.offers(*now).iter().any(|offer| offer.lane == lane_of(HONEST)));
        lanes.batches().count() > 2 || lanes.closed().count() > 0
    }
}

#[test]
fn frames() {
    let start = Start::new();
    let second = &start.liars[1];
    fuzz("frames", &[encode(&frame(Some(second), second.signed.header.tip()))], |bytes| {
        let Some(mut frame) = decode_exactly::<Frame>(bytes) else { return false };
        if !is_one_in(4, bytes) {
            frame.batch.iter_mut().for_each(|batch| start.sign_batch(batch));
        }
        let mut node = start.node();
        node.apply(Event::Frame(LIAR, frame));
        node.settle()
    });
}

/// An answer counts only if it was asked for, so the liar first claims a batch that it has not sent.
fn repair(start: &Start, bytes: &[u8]) -> Option<bool> {
    let mut message = decode_exactly::<Repair>(bytes)?;
    match &mut message {
        _ if is_one_in(4, bytes) => {}
        Repair::Request { .. } | Repair::Lacking(_) => {}
        Repair::Ahead(batches) => batches.iter_mut().for_each(|(_, batch)| start.sign_batch(batch)),
        Repair::Batches { batches, .. } => {
            batches.iter_mut().for_each(|batch| start.sign_batch(batch));
        }
        Repair::Headers { headers, .. } => {
            headers.iter_mut().for_each(|header| start.sign_header(header));
        }
        Repair::Fork(proof) => proof.0.iter_mut().for_each(|header| start.sign_header(header)),
    }
    let mut node = start.node();
    node.apply(Event::Frame(LIAR, frame(None, start.liars[1].signed.header.tip())));
    node.wait();
    assert_eq!(node.asked, [LIAR]);
    node.apply(Event::Repair(LIAR, message));
    Some(node.settle())
}

#[test]
fn requests_for_repair() {
    let start = Start::new();
    let tips = [LaneTip::default(), start.rival.signed.header.tip()];
    let valid = tips.map(|after| encode(&Repair::Request { lane: LIAR.0, after }));
    fuzz("requests for repair", &valid, |bytes| repair(&start, bytes).is_some());
}

#[test]
fn repairs_and_proofs_of_forks() {
    let start = Start::new();
    let valid = [
        Repair::Batches { lane: LIAR.0, batches: start.liars.to_vec() },
        Repair::Headers { lane: LIAR.0, headers: vec![start.rival.signed] },
        Repair::Fork(Box::new(ForkProof([start.liars[0].signed, start.rival.signed]))),
    ];
    let valid = valid.map(|message| encode(&message));
    fuzz("repairs", &valid, |bytes| repair(&start, bytes) == Some(true));
}

/// Goes as far as the block, which can hold only what the lanes did.
#[test]
fn cuts() {
    let start = Start::new();
    fuzz("cuts", &[encode(&cut(&start.samples))], |bytes| {
        let Some(cut) = decode_exactly::<Cut>(bytes).map(Arc::new) else { return false };
        let mut ballot = Ballot::new(cut.clone());
        loop {
            match ballot.verdict(&start.samples.spec, &start.chain) {
                Verdict::Wait(Need::Batches(parent)) => {
                    let mut node = start.node();
                    node.apply(Event::Seek {
                        leader: lane_of(LIAR),
                        cut: cut.clone(),
                        parent: parent.clone(),
                    });
                    node.settle();
                    let Some(named) = node.lanes.named(&cut, parent.compact()) else {
                        return false;
                    };
                    ballot.named = Some(named);
                }
                Verdict::Wait(Need::Derivation(reserve, stem, named)) => {
                    let body = derive(&reserve, &stem, cut.time, &named);
                    ballot.derived = Some(body.map(|body| body.seal(&cut)));
                }
                Verdict::Wait(Need::Insertion(valid)) => {
                    let block = valid.proposed();
                    assert!(block.transfers().all(|signed| start.is_genuine(signed)));
                    return block.header().transfers == 2;
                }
                _ => return false,
            }
        }
    });
}

#[test]
fn forwarded_transfers() {
    let start = Start::new();
    let Samples { spec, key, .. } = &start.samples;
    let load = start.node().lanes.load(SystemTime::UNIX_EPOCH);
    let sign = |signed: SignedTransfer| signed.transfer.sign(spec, key);
    let mut valid = start.samples.transfers();
    for signed in &mut valid {
        signed.transfer.expires_at = TIME.plus(Duration::from_secs(30));
        *signed = sign(*signed);
    }
    fuzz("forwarded transfers", &[encode(&valid)], |bytes| {
        let Some(mut transfers) = decode_exactly::<Vec<SignedTransfer>>(bytes) else {
            return false;
        };
        if is_one_in(2, bytes) {
            transfers = transfers.into_iter().map(sign).collect();
        }
        let mut mempool = Mempool::new(roster(), Default::default(), 0);
        mempool.update(None, Some(start.tip.clone()), TIME, |_| {});
        for part in transfers.chunks(SIGNATURE_BATCH_MAX) {
            mempool.submit(Submission::new(Caller::forwarder(LIAR), (), 0, part), &load, TIME);
        }
        while let Some(check) = mempool.next_check(TIME) {
            mempool.accept(check.run(spec, TIME), &load, TIME);
        }
        let held =
            transfers.iter().map(|signed| mempool.get(signed.transfer.from, signed.transfer.id));
        assert!(held.flatten().all(|signed| signed == sign(signed)), "a forgery is pending");
        let offers = || vec![Offer { lane: lane_of(HONEST), room: Room::Spare(100), end: 0 }];
        assert_eq!(mempool.forward(&load, TIME, offers), [], "it is forwarded a second time");
        mempool.counts().accepted == 2
    });
}
