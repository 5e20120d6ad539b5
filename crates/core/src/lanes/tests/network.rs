//! Real machines and writers, a millisecond at a time, with a real chain and real signatures.
//! The validators that do not run send only what a test has them send.

use tollway_protocol::{Amount, Rules, SignedTransfer, Version};

use super::*;
use crate::{chain::tests::Node, voter::derive};

pub const WINDOW: u64 = 640;
pub const LONGEST: usize = 64;
pub const BATCHES_KEPT: u64 = 40;
pub const DELAY_MS: u64 = 5;

/// Peers numbered ahead of the validators, so that taking a peer's number for a lane's fails.
const FOLLOWERS_FIRST: usize = 2;

/// How many blocks may name a batch.
pub const LIFETIME_BLOCKS: usize = 8;

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "most are frames")]
pub enum Message {
    Frame(Frame),
    Repair(Repair),
}

pub struct Peer {
    pub machine: Lanes,
    pub writer: Writer<()>,
    /// The height of the last block that it has seen committed.
    pub height: usize,
    /// How many it has verified.
    pub signatures: usize,
}

/// The delay of a message from one node to another, or `None` if it is lost.
type Route = Box<dyn FnMut(usize, usize, &Message) -> Option<u64>>;

/// What a validator that does not run answers to a request for what follows a tip, and how late.
type Lie = Box<dyn FnMut(u16, LaneTip) -> Option<(Repair, u64)>>;

pub struct Network {
    pub node: Node,
    pub limits: LaneLimits,
    /// The first validators, which run.
    pub peers: Vec<Peer>,
    /// By height.
    pub blocks: Vec<Arc<Block>>,
    pub ms: u64,
    pub route: Route,
    pub lie: Lie,
    /// With `Some`, checks wait here.
    pub held_checks: Option<Vec<Check>>,
    /// All that the machines have done, each starting with who did it and to whom.
    pub repairs: Vec<(usize, usize, Repair)>,
    pub disconnects: Vec<(usize, usize)>,
    pub closings: Vec<(usize, usize)>,
    pub frames: Vec<(usize, u64, Frame)>,
    /// By time of arrival, then of sending.
    wire: BTreeMap<(u64, u64), (usize, usize, Message)>,
    /// By validator and lane: what those that do not run claim to hold, and to call ready.
    claims: BTreeMap<(usize, usize), (LaneTip, u64)>,
    /// Makes each seed, salt and id differ from the last.
    serial: u64,
}

impl Network {
    pub fn new(validators: usize, running: usize) -> Self {
        Self::seeded(validators, running, 0)
    }

    pub fn seeded(validators: usize, running: usize, seed: u32) -> Self {
        Self::with_floor(validators, running, seed, 100)
    }

    pub fn with_floor(validators: usize, running: usize, seed: u32, floor: u32) -> Self {
        let rules = Rules { block_transfers_floor: floor, ..Rules::default() };
        Self::with_rules(validators, running, seed, rules)
    }

    /// The lanes expect slices, though only whole blocks are committed here.
    pub fn with_slices(validators: usize) -> Self {
        let rules = Rules { version: Version::SLICES, ..Rules::default() };
        Self::with_rules(validators, validators, 0, rules)
    }

    /// It starts once the lanes have opened.
    pub fn with_rules(validators: usize, running: usize, seed: u32, rules: Rules) -> Self {
        let rules = Rules {
            lanes_transfers_max: WINDOW as u32 * validators as u32,
            block_batches_max: BATCHES_KEPT as u32 * validators as u32,
            ..rules
        };
        let node = Node::among(validators, rules, &[Amount(1 << 40); 3]);
        let mut network = Self {
            limits: LaneLimits::new(&rules, validators),
            peers: Vec::new(),
            blocks: vec![node.block(node.top())],
            node,
            ms: 0,
            route: Box::new(|_, _, _| Some(DELAY_MS)),
            lie: Box::new(|_, _| None),
            held_checks: None,
            repairs: Vec::new(),
            disconnects: Vec::new(),
            closings: Vec::new(),
            frames: Vec::new(),
            wire: BTreeMap::new(),
            claims: BTreeMap::new(),
            serial: u64::from(seed) << 32,
        };
        network.peers = (0..running).map(|me| network.start(me, 0)).collect();
        network.show_all();
        network.pass_blocks(LIFETIME_BLOCKS);
        network
    }

    /// A validator that remembers nothing.
    pub fn start(&mut self, me: usize, earlier_view: u64) -> Peer {
        let (spec, seed) = (self.node.spec.clone(), self.serial());
        let validators = spec.genesis().validators.len();
        let writer =
            Writer::new(spec.genesis().rules, self.limits, ValidatorIndex(me as u16), earlier_view);
        let config = Config {
            epoch: spec.epoch_at(Height::GENESIS).clone(),
            roster: Roster::new((0..validators).map(peer), validators + 1 + FOLLOWERS_FIRST),
            spec,
            me: peer(me),
            checkers: Default::default(),
            seed,
        };
        Peer { machine: Lanes::new(config, self.now()), writer, height: 0, signatures: 0 }
    }

    pub fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(1_000_000 + self.ms)
    }

    pub fn top(&self) -> Arc<Block> {
        self.blocks.last().unwrap().clone()
    }

    pub fn log(&self, node: usize, lane: usize) -> &Log {
        &self.peers[node].machine.lanes[lane].log
    }

    /// The number of the last batch that is opened, and of the last that is ready.
    pub fn held(&self, node: usize, lane: usize) -> u64 {
        self.log(node, lane).held().number
    }

    /// How many batches a node has without a gap, checked or not.
    pub fn kept(&self, node: usize, lane: usize) -> u64 {
        self.log(node, lane).end().number
    }

    pub fn ready(&self, node: usize, lane: usize) -> u64 {
        self.peers[node].machine.lanes[lane].claims.ready()
    }

    fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn fares(&mut self, count: usize) -> Vec<SignedTransfer> {
        let expires_at = self.top().header().time.plus(Duration::from_secs(30));
        let fare = |_| {
            let fare = payment(1, self.serial() as u32, 2).transfer;
            self.node.sign(Transfer { expires_at, ..fare })
        };
        (0..count).map(fare).collect()
    }

    /// Born at the last block.
    pub fn batch(&self, lane: usize, previous: LaneTip, transfers: &[SignedTransfer]) -> LaneBatch {
        self.node.batch(lane, previous, self.top().header().time, transfers)
    }

    /// So many new batches of this `length`, which follow on from the lane's committed tip.
    pub fn batches(&mut self, lane: usize, count: usize, length: usize) -> Vec<LaneBatch> {
        let mut previous = self.top().compact().lane(lane);
        Vec::from_iter((0..count).map(|_| {
            let fares = self.fares(length);
            let batch = self.batch(lane, previous, &fares);
            previous = tip(&batch);
            batch
        }))
    }

    /// A validator that runs writes one batch, if its writer lets it.
    pub fn write(&mut self, lane: usize, length: usize) -> Option<LaneBatch> {
        let (now, Peer { machine, writer, .. }) = (self.now(), &mut self.peers[lane]);
        writer
            .room(&machine.load(now), Timestamp(self.ms))
            .filter(|&room| room >= length as u64)?;
        let ((previous, birth), fares) = (writer.next_place()?, self.fares(length));
        let batch = self.node.batch(lane, previous, birth, &fares);
        self.peers[lane].writer.write(batch.signed.header, ()).unwrap();
        self.apply(lane, Event::Written(batch.clone(), Batch::new(&fares).into()));
        Some(batch)
    }

    /// From a validator that does not run.
    pub fn frame(&mut self, from: usize, batch: Option<LaneBatch>) -> Frame {
        let salt = Salt(self.serial());
        let claim = |lane| {
            let committed = self.top().compact().lane(lane);
            let (held, ready) = *self.claims.get(&(from, lane)).unwrap_or(&(committed, 0));
            let tag = salt.tag(held.hash);
            Claim { held: ShortNumber::of(held.number), ready: ShortNumber::of(ready), tag }
        };
        let claims = (0..self.limits.lanes as usize).map(claim).map(Some).collect();
        Frame {
            batch,
            capacity: Capacity::default(),
            stance: Stance::Content,
            salt,
            claims,
            endorsements: Vec::new(),
            vouches: Vec::new(),
        }
    }

    /// The batches arrive at once, each in a frame of their gateway's.
    pub fn send(&mut self, lane: usize, to: usize, batches: &[LaneBatch]) {
        for batch in batches {
            let frame = self.frame(lane, Some(batch.clone()));
            self.apply(to, Event::Frame(peer(lane), frame));
        }
    }

    /// Every validator that runs is told at once.
    pub fn claim(&mut self, from: usize, lane: usize, held: LaneTip, ready: u64) {
        self.claims.insert((from, lane), (held, ready));
        for to in 0..self.peers.len() {
            let frame = self.frame(from, None);
            self.apply(to, Event::Frame(peer(from), frame));
        }
    }

    pub fn apply(&mut self, me: usize, event: Event) {
        let now = self.now();
        for action in self.peers[me].machine.apply(event, now) {
            match action {
                Action::Broadcast(frame) => {
                    self.frames.push((me, self.ms, frame.clone()));
                    self.broadcast(me, Message::Frame(frame));
                }
                Action::SendFrame(to, frame) => self.post(me, number(to), Message::Frame(frame)),
                Action::Send(to, repair) => {
                    self.repairs.push((me, number(to), repair.clone()));
                    self.post(me, number(to), Message::Repair(repair));
                }
                Action::Check(check) => match &mut self.held_checks {
                    Some(checks) => checks.push(check),
                    None => self.check(me, check),
                },
                Action::Closed(lane, proof) => {
                    self.closings.push((me, lane.index()));
                    self.broadcast(me, Message::Repair(Repair::Fork(proof)));
                }
                Action::Disconnect(peer, _) => self.disconnects.push((me, number(peer))),
                Action::StanceChanged => {}
            }
        }
    }

    pub fn check(&mut self, me: usize, check: Check) {
        let checked = check.run(&self.node.spec, self.node.chain.executed().unwrap());
        self.peers[me].signatures += checked.signatures;
        self.apply(me, Event::Checked(checked));
    }

    fn broadcast(&mut self, from: usize, message: Message) {
        for to in (0..self.peers.len()).filter(|&to| to != from) {
            self.post(from, to, message.clone());
        }
    }

    pub fn post(&mut self, from: usize, to: usize, message: Message) {
        if let Some(delay) = (self.route)(from, to, &message) {
            let key = (self.ms + delay, self.serial());
            self.wire.insert(key, (from, to, message));
        }
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.ms += 1;
            while let Some(entry) = self.wire.first_entry().filter(|next| next.key().0 <= self.ms) {
                let (from, to, message) = entry.remove();
                self.deliver(from, to, message);
            }
            for me in 0..self.peers.len() {
                if self.peers[me].machine.wake_at().is_some_and(|at| at <= self.now()) {
                    self.apply(me, Event::Timer);
                }
            }
        }
    }

    fn deliver(&mut self, from: usize, to: usize, message: Message) {
        let sender = peer(from);
        match message {
            Message::Frame(frame) => self.apply(to, Event::Frame(sender, frame)),
            Message::Repair(repair) if to < self.peers.len() => {
                self.apply(to, Event::Repair(sender, repair))
            }
            Message::Repair(Repair::Request { lane, after }) => {
                if let Some((answer, delay)) = (self.lie)(lane, after) {
                    let key = (self.ms + delay, self.serial());
                    self.wire.insert(key, (to, from, Message::Repair(answer)));
                }
            }
            Message::Repair(_) => {}
        }
    }

    /// How many milliseconds pass until `is_done`, if it is within `most`.
    pub fn time_until(&mut self, most: u64, is_done: impl Fn(&Self) -> bool) -> Option<u64> {
        let start = self.ms;
        while !is_done(self) && self.ms < start + most {
            self.run(1);
        }
        is_done(self).then_some(self.ms - start)
    }

    /// A cut that goes as far as these tips, and no further in any other lane.
    pub fn cut_to(&self, tips: &[(usize, LaneTip)]) -> Arc<Cut> {
        let top = self.top();
        let mut all =
            Vec::from_iter((0..self.limits.lanes as usize).map(|lane| top.compact().lane(lane)));
        tips.iter().for_each(|&(lane, tip)| all[lane] = tip);
        self.node.cut(top.hash(), top.header().view + 2, &all, &[]).into()
    }

    pub fn choose(&mut self, leader: usize, budget: u64) -> Arc<Cut> {
        let (cut, top, now) = (self.cut_to(&[]), self.top(), self.now());
        let reaches =
            self.peers[leader].machine.choose(&top.into(), Budget::of(budget), cut.salt, now);
        Cut { reaches, ..Cut::clone(&cut) }.into()
    }

    pub fn seek(&mut self, me: usize, leader: usize, cut: &Arc<Cut>) {
        let (leader, cut) = (ValidatorIndex(leader as u16), cut.clone());
        self.apply(me, Event::Seek { leader, cut, parent: Proposed::Whole(self.top()) });
    }

    pub fn named(&self, me: usize, cut: &Cut) -> Option<Result<Named, Forgery>> {
        self.peers[me].machine.named(cut, self.top().compact())
    }

    /// Commits the block that a node derives from the cut, and shows it to nobody.
    pub fn commit(&mut self, me: usize, cut: &Cut) {
        let (named, top) = (self.named(me, cut).unwrap().unwrap(), self.top());
        let body = derive(&self.node.reserve(), &top.into(), cut.time, &named).unwrap();
        self.finalize(body.seal(cut).into_whole().unwrap());
    }

    pub fn finalize(&mut self, valid: ValidBlock) {
        self.node.finalize(&valid);
        self.node.execute_all();
        self.node.updates.clear();
        self.blocks.push(valid.block);
    }

    /// Shows everyone so many blocks that name nothing.
    pub fn pass_blocks(&mut self, count: usize) {
        for _ in 0..count {
            self.finalize(self.node.child(self.node.top(), self.top().header().view + 2, &[]));
            self.show_all();
        }
    }

    pub fn show(&mut self, me: usize, height: usize) {
        let (block, state) = (self.blocks[height].clone(), self.node.chain.executed().unwrap());
        self.peers[me].height = height;
        self.peers[me].writer.follow(block.compact());
        let (executed, accounts) = (block.height(), state.accounts());
        self.apply(me, Event::Budget(100_000));
        self.apply(
            me,
            Event::Tip(Some(ChainTip { block, age: Duration::ZERO, executed, accounts })),
        );
    }

    pub fn show_all(&mut self) {
        (0..self.peers.len()).for_each(|me| self.show(me, self.blocks.len() - 1));
    }

    /// Whom a node has asked, in order.
    pub fn asked_by(&self, me: usize) -> Vec<usize> {
        let sent = self.repairs.iter().filter(|(from, ..)| *from == me);
        let requests = sent.filter(|(.., repair)| matches!(repair, Repair::Request { .. }));
        requests.map(|&(_, to, _)| to).collect()
    }
}

/// What the machines call the node that the tests call `number`.
pub fn peer(number: usize) -> PeerId {
    PeerId((FOLLOWERS_FIRST + number) as u16)
}

fn number(peer: PeerId) -> usize {
    peer.index() - FOLLOWERS_FIRST
}

pub fn tip(batch: &LaneBatch) -> LaneTip {
    batch.signed.header.tip()
}

/// The same header, with a signature that is not its gateway's.
pub fn unsigned(mut batch: LaneBatch) -> LaneBatch {
    batch.signed.signature = Signature([1; 64]);
    batch
}
