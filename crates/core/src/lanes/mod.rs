//! Gets every transfer to every node before the block that orders it is proposed.
//!
//! Each validator writes a *lane*: a numbered log of signed batches, which it sends to all. A leader
//! only says how far its block goes along each lane, and every node derives the block from that *cut*.
//!
//! | Rule | | In |
//! |---|---|---|
//! | Share | Give each lane an equal part of a block, which no liar's report can lower | `budget` |
//! | Send | Fill the lanes evenly, to little more than one block | `pace`, `writer` |
//! | Keep | Hold up to two windows of each lane, and check them in order, lanes taking turns | `log`, `checking`, `check` |
//! | Vouch | Verify a lane's signatures, unless enough others vouch for them | `vouching` |
//! | Return | While catching up, keep what gateways send, and fetch only the rest of each block | `log`, `copies` |
//! | Repair | Ask for what f + 1 hold, its gateway holds, or a cut names | `repair` |
//! | Ready | A batch is ready once a quorum holds it, at no more than an honest lane's pace | `frames`, `claims` |
//! | Cut | Take ready batches up to the budget, always from the lane that has had least | `cut`, `allotment`, `ahead` |
//! | Waste | Keep a lane of junk to its equal part of the cores | `junk` |
//! | Expire | Drop a lane back to its committed tip when its oldest batch has expired | `log`, `writer` |
//! | Close | Ignore a lane that is proved to have forked | `repair` |
//! | Owe | Time how long a leader leaves a batch that a quorum calls ready | `owed` |
//!
//! Windows and budgets count weight, whose unit is one plain transfer.
//!
//! Every bound is for one lane or one peer, so none can use up another's. Whether a block is valid
//! depends on none of these rules but expiry. Every `now` is read from a clock that never jumps.

mod ahead;
mod allotment;
mod budget;
mod check;
mod checking;
mod claims;
mod copies;
mod cut;
mod depths;
mod frames;
mod junk;
pub mod limits;
mod log;
mod message;
mod owed;
mod pace;
mod repair;
mod slicing;
#[cfg(test)]
mod tests;
mod vouching;
mod writer;

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rand::{SeedableRng, rngs::ChaCha8Rng};
use tollway_ledger::Verified;
use tollway_protocol::{
    Batch, Block, ChainSpec, CompactBlock, Epoch, ForkProof, Height, Prefix, Proposed, Timestamp,
    ValidatorIndex,
};

use self::{
    ahead::Ahead,
    checking::Round,
    claims::Claims,
    frames::{News, Told},
    junk::Junk,
    limits::*,
    log::{Log, Slot, Stage},
    owed::Expectation,
    repair::{Exchange, Sought},
    vouching::Duty,
};
pub use self::{
    budget::Budget,
    check::{Check, Checked, Checkers},
    copies::BatchCopy,
    cut::{Forgery, Named},
    depths::Depths,
    limits::LaneLimits,
    message::{
        Capacity, Claim, Cut, CutKind, Frame, LaneBatch, Reach, Repair, Room, Salt, ShortNumber,
        Stance, Vouch,
    },
    owed::Owed,
    pace::{Load, Queued},
    writer::{Ended, Writer},
};
use crate::{PeerId, Roster, adoption::Endorsement, term::Term};

pub struct Config {
    pub spec: Arc<ChainSpec>,
    /// Each of its validators has a lane.
    pub epoch: Arc<Epoch>,
    pub me: PeerId,
    pub roster: Roster,
    pub checkers: Checkers,
    /// For salts, and for choosing among peers. No peer may be able to guess it.
    pub seed: u64,
}

pub enum Event {
    /// The chain's tip has moved. `None` while this node is not current.
    Tip(Option<ChainTip>),
    /// The child of the newest block that this node holds is due after this long.
    BlockDue(Duration),
    /// A block of this time has been notarized, so long after that time.
    Notarized(Timestamp, Duration),
    /// A block of this time is final, though this node may have yet to commit it.
    Finalized(Timestamp),
    /// Whether this node is too slow to execute every block.
    Slow(bool),
    /// This validator has executed these blocks.
    Endorsed(Vec<Endorsement>),
    /// The size of block that this node can execute has changed.
    Budget(u32),
    /// Whether this node has yet to execute a block that tells its speed.
    BudgetIsGuess(bool),
    /// `None` if this node's lane cannot be written, or it is taking no more transfers.
    Queued(Option<Queued>),
    /// What this node thinks of the leader has changed.
    Stance(Stance),
    /// The next batch of this node's lane. Its gateway has checked the transfers.
    Written(LaneBatch, Arc<Batch>),
    Frame(PeerId, Frame),
    Repair(PeerId, Repair),
    Checked(Checked),
    /// Get what this leader's cut names before anything else, in place of any earlier cut.
    Seek {
        leader: ValidatorIndex,
        cut: Arc<Cut>,
        parent: Proposed,
    },
    /// [`Lanes::wake_at`] has come.
    Timer,
}

/// What the lanes need of the chain's tip.
pub struct ChainTip {
    /// The last committed block, and how long ago its time was.
    pub block: Arc<Block>,
    pub age: Duration,
    /// The last committed block that is executed, and how many accounts there are after it.
    pub executed: Height,
    pub accounts: u32,
}

#[derive(Debug)]
pub enum Action {
    /// To every node.
    Broadcast(Frame),
    SendFrame(PeerId, Frame),
    Send(PeerId, Repair),
    /// Run it on another thread, and bring back [`Event::Checked`].
    Check(Check),
    /// This validator's lane has forked. Save the proof, and send it to every node.
    Closed(ValidatorIndex, Box<ForkProof>),
    /// Another validator has changed its stance.
    StanceChanged,
    /// The peer has sent something that no honest node would.
    Disconnect(PeerId, &'static str),
}

/// One node's side of every lane.
pub struct Lanes {
    spec: Arc<ChainSpec>,
    epoch: Arc<Epoch>,
    limits: LaneLimits,
    roster: Roster,
    me: PeerId,
    /// `None` on a follower.
    own_lane: Option<ValidatorIndex>,
    rng: ChaCha8Rng,
    /// By validator.
    lanes: Vec<Lane>,
    /// By node.
    exchanges: Vec<Exchange>,
    /// What each other validator last said of itself.
    heard: BTreeMap<ValidatorIndex, Heard>,
    /// For the next frame.
    endorsements: Vec<Endorsement>,
    actions: Vec<Action>,

    is_current: bool,
    /// Whether the last cut was this node's own.
    is_leading: bool,
    /// The last committed block's time, and when that was by this node's clock.
    time: Timestamp,
    began_at: SystemTime,
    notarized: Notarized,
    next_block_at: SystemTime,
    executed: Height,
    accounts: u32,
    own_budget: u32,
    is_budget_a_guess: bool,
    is_slow: bool,
    /// Whether frames are kept few, to spare the cores.
    is_crowded: bool,
    /// Whether verifying all of the last block would have taken too much of the cores.
    is_verifying_costly: bool,
    /// Whether the last block had a full check of signatures for each lane and slice.
    fills_checks: bool,
    queued: Option<Queued>,
    stance: Stance,
    expectation: Expectation,
    ahead: Ahead,
    slicing: slicing::Slicing,
    /// A batch's lifetime after the last block that refused a lane's worth of junk.
    junk_until: Timestamp,

    checks_free: usize,
    checkers: Checkers,
    /// The clock of the fair queue of checks, in transfers.
    check_turn: u64,
    verified: Arc<Verified>,
    /// When this node last sent vouches, and claims.
    vouched_at: SystemTime,
    claimed_at: SystemTime,
    claimed_to_all_at: SystemTime,
    claims_in_full: bool,
    /// The opening that has come since checks last caught up, in signatures, and when it stops waiting for more.
    unopened: u64,
    check_at: Option<SystemTime>,
    round: Option<Round>,
    /// Since when every check has left some work waiting.
    backlog_since: Option<SystemTime>,
    repair_at: Option<SystemTime>,
    /// When one more peer may be asked for what the cut names. That can be between two ticks of repair.
    seek_at: Option<SystemTime>,
    frame_at: SystemTime,
    advanced_at: SystemTime,
    /// What the last frame said, and when it went.
    last_frame: Option<(News, SystemTime)>,
}

#[derive(Clone, Copy)]
struct Heard {
    capacity: Capacity,
    stance: Stance,
    at: SystemTime,
}

impl Heard {
    fn is_recent(&self, now: SystemTime) -> bool {
        now < self.at + FRAME_MEMORY
    }
}

/// The newest notarized block.
struct Notarized {
    /// Its time, and when that was by this node's clock.
    time: Timestamp,
    began_at: SystemTime,
    /// How long after that it was notarized.
    delay: Duration,
}

struct Lane {
    log: Log,
    claims: Claims,
    told: Option<Told>,
    duty: Duty,
    /// When its next batch is due, by [`Lanes::check_turn`].
    check_turn: u64,
    /// Whether this node has ever found a forgery in it.
    has_forged: bool,
    /// A time of the chain, in the past unless the lane has forked.
    closed_until: Timestamp,
    junk: Junk,
    sought: Option<Sought>,
    /// The last batch that was worth asking for a tick ago, and so is not just on its way.
    overdue: u64,
    /// When one more peer may be asked.
    ask_at: SystemTime,
    /// How many peers have been asked for what it lacks, since an answer was last of use.
    unanswered: u32,
}

impl Lane {
    /// `time` is that of the last committed block.
    fn is_closed_at(&self, time: Timestamp) -> bool {
        time < self.closed_until
    }
}

/// A validator to which transfers can be forwarded.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub lane: ValidatorIndex,
    pub room: Room,
    /// The number of the last batch that this node has of that lane.
    pub end: u64,
}

/// Changing the machine.
impl Lanes {
    pub fn new(
        Config { spec, epoch, me, roster, checkers, seed }: Config,
        now: SystemTime,
    ) -> Self {
        let limits = LaneLimits::new(epoch.rules(), epoch.validators().len());
        let lane = |_| Lane {
            log: Log::new(*epoch.rules(), limits),
            claims: Claims::new(&limits),
            told: None,
            duty: Duty::new(),
            check_turn: 0,
            has_forged: false,
            closed_until: Timestamp(0),
            junk: Junk::default(),
            sought: None,
            overdue: 0,
            ask_at: now,
            unanswered: 0,
        };
        Self {
            lanes: (0..limits.lanes).map(lane).collect(),
            exchanges: (0..roster.nodes()).map(|_| Exchange::new(&limits, now)).collect(),
            spec,
            epoch,
            limits,
            own_lane: roster.index_of(me),
            roster,
            me,
            rng: ChaCha8Rng::seed_from_u64(seed),
            heard: BTreeMap::new(),
            endorsements: Vec::new(),
            actions: Vec::new(),
            is_current: false,
            is_leading: false,
            time: Timestamp(0),
            began_at: now,
            notarized: Notarized { time: Timestamp(0), began_at: now, delay: Duration::ZERO },
            next_block_at: now,
            executed: Height::GENESIS,
            accounts: 0,
            own_budget: 0,
            is_budget_a_guess: false,
            is_slow: false,
            is_crowded: false,
            is_verifying_costly: false,
            fills_checks: false,
            queued: None,
            stance: Stance::Absent,
            expectation: Expectation::new(now),
            ahead: Ahead::new(now),
            slicing: Default::default(),
            junk_until: Timestamp(0),
            checks_free: checkers.threads,
            checkers,
            verified: Arc::default(),
            vouched_at: now,
            claimed_at: now - limits.report_pause(),
            claimed_to_all_at: now - limits.report_pause(),
            claims_in_full: false,
            check_turn: 0,
            unopened: 0,
            round: None,
            backlog_since: None,
            check_at: None,
            repair_at: None,
            seek_at: None,
            frame_at: now,
            advanced_at: now,
            last_frame: None,
        }
    }

    pub fn apply(&mut self, event: Event, now: SystemTime) -> Vec<Action> {
        match event {
            Event::Tip(Some(tip)) => self.follow(tip, now),
            Event::Tip(None) => self.is_current = false,
            Event::BlockDue(delay) => self.next_block_at = now + delay.min(self.limits.interval),
            Event::Notarized(time, delay) => {
                let began_at = now.checked_sub(delay).unwrap_or(now);
                self.notarized = Notarized { time, began_at, delay };
            }
            Event::Finalized(time) => self.take_batches_born_until(time, now),
            Event::Endorsed(endorsements) => self.endorsements.extend(endorsements),
            Event::Slow(is_slow) => self.is_slow = is_slow,
            Event::BudgetIsGuess(is_guess) => self.is_budget_a_guess = is_guess,
            Event::Budget(budget) => {
                self.own_budget = budget;
                self.expectation.note_budget(budget);
            }
            Event::Stance(stance) => (self.stance, self.frame_at) = (stance, now),
            Event::Queued(queued) => self.queued = queued,
            Event::Written(batch, checked) => {
                let lane = self.own_lane.expect("only a validator writes a lane");
                self.receive(
                    lane,
                    Slot::new(batch.clone(), self.me, now, Stage::Checked(checked)),
                    now,
                );
                self.send_frame(Some(batch), now);
            }
            Event::Frame(from, frame) if self.is_current => self.on_frame(from, frame, now),
            Event::Frame(from, Frame { batch: Some(batch), .. }) => {
                if let Some(lane) = self.roster.index_of(from) {
                    let slot = Slot::new(batch, from, now, Stage::Unchecked);
                    self.lanes[lane.index()].log.keep_while_recovering(slot);
                }
            }
            Event::Repair(from, message) => self.on_repair(from, message, now),
            Event::Checked(checked) => self.on_checked(checked, now),
            Event::Seek { leader, cut, parent } => self.seek(leader, &cut, &parent, now),
            Event::Frame(..) | Event::Timer => {}
        }
        if self.is_current {
            self.append_supplied(now);
            if self.repair_at.is_some_and(|at| at <= now) {
                self.repair_tick(now);
            } else if self.seek_at.is_some_and(|at| at <= now) {
                self.request_missing(now);
            }
            while self.next_check_at().is_some_and(|at| at <= now) {
                self.start_check(now);
            }
            if self.next_frame_at() <= now {
                self.send_frame(None, now);
            }
        }
        std::mem::take(&mut self.actions)
    }

    fn follow(&mut self, ChainTip { block, age, executed, accounts }: ChainTip, now: SystemTime) {
        let time = block.header().time;
        (self.is_current, self.executed, self.accounts) = (true, executed, accounts);
        if std::mem::replace(&mut self.time, time) != time {
            self.began_at = now.checked_sub(age).unwrap_or(now);
            self.settle(&block, now);
            self.note_crowding(&block, now);
            self.note_backlog(&block, now);
            self.review_duties(&block);
            self.ahead.note_commit(accounts, self.spec.k() as usize);
            for (number, lane) in self.lanes.iter_mut().enumerate() {
                let tip = block.compact().lane(number);
                if lane.log.commit(tip, time) {
                    lane.claims.forget_above(tip.number);
                }
            }
            // Nothing was asked for while it waited for this block.
            self.repair_at.get_or_insert(now);
        }
        // Batches may have been waiting for this block, or for an account that it opened.
        self.check_at = Some(now);
        self.ensure_round(now);
    }

    /// Gateways that have committed a block date their batches by it. If those waited for this node's own commit,
    /// a slow node would open, derive and sync one block after another, and could not keep up.
    fn take_batches_born_until(&mut self, time: Timestamp, now: SystemTime) {
        if self.is_current && time > self.time {
            self.lanes.iter_mut().for_each(|lane| lane.log.allow_births_until(time));
            self.check_at = Some(now);
            self.ensure_round(now);
        }
    }

    /// Takes a batch from its own gateway.
    fn receive(&mut self, lane: ValidatorIndex, slot: Slot, now: SystemTime) {
        if let Some(slot) = self.append(lane, slot, now) {
            self.lanes[lane.index()].log.keep_early(slot);
        }
    }

    fn seek(&mut self, leader: ValidatorIndex, cut: &Cut, parent: &Prefix, now: SystemTime) {
        self.note_cut(cut, parent, now);
        self.is_leading = Some(leader) == self.own_lane;
        self.ahead.note_cut(self.roster.peer_of(leader), now);
        for (index, (lane, reach)) in self.lanes.iter_mut().zip(&cut.reaches).enumerate() {
            let number = parent.compact().lane(index).number + u64::from(reach.batches);
            let sought = Sought {
                number,
                salt: cut.salt,
                tag: reach.tag,
                ready: lane.claims.ready().max(lane.claims.spread),
                base: None,
            };
            (lane.sought, lane.ask_at) = ((reach.batches > 0).then_some(sought), now);
            lane.unanswered = 0;
            lane.log.pin(&[]);
            lane.claims.presume(leader, number);
        }
        (self.check_at, self.repair_at) = (Some(now), Some(now));
    }
}

/// Reading the machine.
impl Lanes {
    /// When [`Event::Timer`] is next needed, unless another event comes first.
    pub fn wake_at(&self) -> Option<SystemTime> {
        let times =
            [Some(self.next_frame_at()), self.next_check_at(), self.repair_at, self.seek_at];
        times.into_iter().flatten().min().filter(|_| self.is_current)
    }

    pub fn load(&self, now: SystemTime) -> Load {
        let is_open = |lane: &&Lane| !lane.is_closed_at(self.time);
        let all: u64 = self.lanes.iter().filter(is_open).map(|lane| lane.log.transfers()).sum();
        let lane = self.own_lane.map(|own| &self.lanes[own.index()]);
        let own = lane.filter(is_open).map_or(0, |lane| lane.log.transfers());
        let to_level = |lane: &Lane| lane.log.transfers().min(own + self.limits.batch_length);
        let all_to_level: u64 = self.lanes.iter().filter(is_open).map(to_level).sum();
        let elapsed = now.duration_since(self.began_at).unwrap_or_default();
        let Budget { shared, executable } = self.budget(now);
        Load {
            limits: self.limits,
            budget: shared,
            executable,
            sharers: self
                .sharers(now)
                .saturating_sub(self.junk_lanes())
                .max(self.epoch.quorum() as u64),
            is_budget_a_guess: self.is_budget_a_guess,
            own,
            others: all - own,
            rivals: all_to_level - own,
            time: self.time,
            intervals: elapsed.div_duration_f64(self.limits.interval),
            intervals_max: self.intervals_max(now),
            head_start: self.head_start(now),
            usual_wait: self.usual_wait(now),
            next_frame_in: self.frame_at.duration_since(now).unwrap_or_default(),
            gathering: self.gathering(now),
            is_crowded: self.is_crowded,
            is_wasteful: lane.is_some_and(|lane| lane.is_wasteful_at(self.time)),
            is_closed: lane.is_some_and(|lane| !is_open(&lane)),
        }
    }

    /// A notarized block makes room for another. A late block takes no more for being late, so the lanes
    /// fill no further once the next should have been notarized, going by how long the last took.
    fn intervals_max(&self, now: SystemTime) -> f64 {
        let Notarized { time, began_at, delay } = self.notarized;
        let intervals = |span: Duration| span.div_duration_f64(self.limits.interval);
        let until_next = 1.0 + intervals(delay).clamp(HEAD_START_INTERVALS, 1.0);
        if time <= self.time {
            return until_next;
        }
        1.0 + intervals(now.duration_since(began_at).unwrap_or_default()).min(until_next)
    }

    /// A cut takes only what is ready, so a lane has to be filled as far ahead as its batches take to become so,
    /// from the wait for their frame on. Liars can make that the slowest validator's time, by denying that they
    /// hold them. With less, a full block would give this lane less than its part, and the liars the rest.
    fn head_start(&self, now: SystemTime) -> f64 {
        let oldest_unready = self.own_lane.and_then(|own| {
            let Lane { log, claims, .. } = &self.lanes[own.index()];
            log.between(claims.ready(), u64::MAX).next()
        });
        let waited = oldest_unready.and_then(|slot| now.duration_since(slot.arrived_at).ok());
        let delay = waited.unwrap_or_default() + self.limits.frame_pause_max();
        delay.div_duration_f64(self.limits.interval).clamp(HEAD_START_INTERVALS, 1.0)
    }

    fn usual_wait(&self, now: SystemTime) -> Duration {
        let wait = |lane: &Lane| now.duration_since(lane.log.waiting_since()?).ok();
        let mut waits =
            Vec::from_iter(self.lanes.iter().map(|lane| wait(lane).unwrap_or_default()));
        *waits.select_nth_unstable((self.lanes.len() - 1) / 2).1
    }

    /// What the other validators whose lanes are open have lately offered.
    pub fn offers(&self, now: SystemTime) -> Vec<Offer> {
        let offer = |(id, Heard { capacity, .. }): (ValidatorIndex, Heard)| {
            let lane =
                Some(&self.lanes[id.index()]).filter(|lane| !lane.is_closed_at(self.time))?;
            Some(Offer { lane: id, room: capacity.room, end: lane.log.end().number })
        };
        self.lately_heard(now).filter_map(offer).collect()
    }

    /// The lane's batches numbered above `after` that even a full block would take now: they are ready,
    /// and begin within the lane's equal part.
    pub fn ready_batches(
        &self,
        lane: ValidatorIndex,
        after: u64,
        now: SystemTime,
    ) -> Vec<Arc<Batch>> {
        let Lane { log, claims, .. } = &self.lanes[lane.index()];
        let (part, mut ahead) = (self.load(now).equal_part(), 0);
        let fits = |slot: &&Slot| {
            let begins_within = ahead < part;
            ahead += slot.batch.weight();
            begins_within
        };
        let slots = log.between(0, claims.ready()).take_while(fits);
        slots.filter(|slot| slot.tip.number > after).filter_map(Slot::checked).cloned().collect()
    }

    /// Every batch that is checked and not yet committed.
    pub fn batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.lanes.iter().flat_map(|lane| lane.log.between(0, u64::MAX)).filter_map(Slot::checked)
    }

    /// The opened batches that a cut which goes on from `last` could name. `None` if they are so many that they
    /// would wait for several cuts.
    pub fn opened_after(&self, last: &CompactBlock, now: SystemTime) -> Option<Vec<Arc<Batch>>> {
        let (mut room, mut batches) = (self.budget(now).shared / 3, Vec::new());
        for (number, lane) in self.lanes.iter().enumerate() {
            for slot in lane.log.between(last.lane(number).number, lane.log.held().number) {
                room = room.checked_sub(slot.batch.weight())?;
                batches.extend(slot.stage.opened().cloned());
            }
        }
        Some(batches)
    }

    /// The validators whose lanes are closed.
    pub fn closed(&self) -> impl Iterator<Item = ValidatorIndex> {
        (0..)
            .map(ValidatorIndex)
            .zip(&self.lanes)
            .filter(|(_, lane)| lane.is_closed_at(self.time))
            .map(|(id, _)| id)
    }

    /// How far a validator last said that it had executed.
    pub fn executed_by(&self, validator: ValidatorIndex) -> Option<Height> {
        Some(self.heard.get(&validator)?.capacity.executed)
    }

    /// How many of the other voters that have lately been heard have executed `height`, and how many
    /// have not.
    pub fn voters_past(&self, height: Height, now: SystemTime) -> (usize, usize) {
        let voters = self.lately_heard(now).filter(|(_, heard)| heard.stance != Stance::Absent);
        let (past, short): (Vec<_>, Vec<_>) =
            voters.partition(|(_, heard)| heard.capacity.executed >= height);
        (past.len(), short.len())
    }

    /// When a validator last sent a frame, if it was then voting.
    pub fn voter_heard_at(&self, validator: ValidatorIndex, now: SystemTime) -> Option<SystemTime> {
        if Some(validator) == self.own_lane {
            return Some(now);
        }
        self.heard
            .get(&validator)
            .filter(|heard| heard.stance != Stance::Absent)
            .map(|heard| heard.at)
    }

    /// The latest time since which a quorum of voters, with this one, have each sent a frame, if so many ever have.
    pub fn quorum_heard_at(&self, now: SystemTime) -> Option<SystemTime> {
        let validators = (0..self.lanes.len() as u16).map(ValidatorIndex);
        let mut times = Vec::from_iter(validators.filter_map(|it| self.voter_heard_at(it, now)));
        times.sort_unstable();
        times.into_iter().nth_back(self.epoch.quorum() - 1)
    }

    /// How many other validators' complaints name one of these terms.
    pub fn complaints(&self, terms: RangeInclusive<Term>, now: SystemTime) -> usize {
        let is_named =
            |stance| matches!(stance, Stance::Complaining(term) if terms.contains(&term));
        self.lately_heard(now).filter(|(_, heard)| is_named(heard.stance)).count()
    }

    /// Other lanes are checked and made ready at the pace of the budget, or of this node's own if that is
    /// more. So what peers tell this node alone cannot make it slower than it is.
    fn load_to_receive(&self, now: SystemTime) -> Load {
        let load = self.load(now);
        Load { budget: load.budget.max(self.own_budget.into()), ..load }
    }

    fn lately_heard(&self, now: SystemTime) -> impl Iterator<Item = (ValidatorIndex, Heard)> {
        let heard = self.heard.iter().map(|(&validator, &heard)| (validator, heard));
        heard.filter(move |(_, heard)| heard.is_recent(now))
    }

    fn is_validator(&self) -> bool {
        self.own_lane.is_some()
    }
}
