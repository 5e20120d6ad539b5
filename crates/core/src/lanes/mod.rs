//! Gets every transfer to every node before the block that orders it is proposed.
//!
//! Each gateway has a *lane*: the batches that it sends to all. A node queues them for their
//! signatures to be checked (`arrivals`), keeps them (`pool`) and tells the next leader which it
//! has (`reports`). The leader picks among those that a quorum has, and its proposal only names
//! them (`proposals`).
//!
//! Every time here is read from a clock that never jumps.

mod arrivals;
pub mod limits;
mod pool;
mod proposals;
mod reports;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use foldhash::HashSet;
use tollway_ledger::{Draft, Reserve};
use tollway_protocol::{Batch, Block, Code, CompactBlock, Hash, Height, Rules, Timestamp, decode};

use self::{
    arrivals::Arrivals,
    proposals::Proposals,
    reports::{Reported, Reports},
};
pub use self::{
    limits::LaneLimits,
    pool::{Candidates, Pool, Pooled},
    proposals::Proposal,
    reports::{AvailabilityReport, HalfDigest, half_digest},
};
use crate::PeerId;

pub struct Config {
    pub rules: Rules,
    pub me: PeerId,
    /// Every validator, in the order in which they lead from view 0 on.
    pub leaders: Vec<PeerId>,
    pub quorum: usize,
    /// How many lanes there are: one for each node, since a follower has a gateway too.
    pub lanes: usize,
    /// How many [`Action::Check`]s may be under way at once.
    pub checks_max: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// Decode these batches and check their signatures, and then call [`Dissemination::on_checked`].
    Check(Vec<(PeerId, Bytes)>),
    /// Send `leader` an [`AvailabilityReport`].
    Report { leader: PeerId, view: u64, batches: Vec<HalfDigest> },
}

/// The result of an [`Action::Check`].
#[derive(Default)]
pub struct Checked {
    /// The action's own list.
    pub batches: Vec<(PeerId, Bytes)>,
    pub sound: Vec<(PeerId, Pooled)>,
    /// Lanes that sent a forged or malformed batch, which an honest gateway never does.
    pub offenders: Vec<PeerId>,
}

/// One node's side of every lane. Call [`Self::poll`] whenever [`Self::wake_at`] has come.
pub struct Dissemination {
    config: Config,
    view: u64,
    next_block_at: SystemTime,
    arrivals: Arrivals,
    checks: usize,
    /// When the batches in `arrivals` stop waiting for others to be checked with.
    check_at: SystemTime,
    banned_until: BTreeMap<PeerId, SystemTime>,
    pool: Pool,
    proposals: Proposals,
    /// What the others have told this node.
    reports: Reports,
    /// What this node has told the leader of `view`, once it has begun to.
    reported: Option<Reported>,
    /// The earliest time for the next report.
    report_at: SystemTime,
    /// When the next leader may next be sent a report to fall back on.
    fallback_at: SystemTime,
}

impl Dissemination {
    pub fn new(config: Config, now: SystemTime) -> Self {
        let validators = config.leaders.len();
        assert!(
            config.me.index() < config.lanes && validators <= config.lanes,
            "a lane is missing"
        );
        Self {
            view: 0,
            next_block_at: now,
            arrivals: Arrivals::new(LaneLimits::new(validators)),
            checks: 0,
            check_at: now,
            banned_until: BTreeMap::new(),
            pool: Pool::new(validators),
            proposals: Proposals::default(),
            reports: Reports::default(),
            reported: None,
            report_at: now,
            fallback_at: now,
            config,
        }
    }

    /// Charges a batch to its lane before any work is done on it. Returns whether it was taken.
    pub fn on_batch(&mut self, lane: PeerId, batch: Bytes, now: SystemTime) -> bool {
        let cost = self.arrivals.cost_of(lane) + self.pool.cost_of(lane);
        let is_banned = self.banned_until.get(&lane).is_some_and(|&until| now < until);
        if cost >= self.pool.limits().share || is_banned {
            return false;
        }
        if self.arrivals.queued() == 0 {
            // Signatures are cheaper by the thousand. Timers tell no less than a millisecond.
            let delay = self.batching_delay(limits::BATCH_RUSH, now) / limits::CHECK_DELAY_DIVISOR;
            self.check_at = now + Duration::from_millis(delay.as_millis() as u64);
        }
        self.arrivals.push(lane, batch);
        true
    }

    pub fn on_checked(&mut self, Checked { batches, sound, offenders }: Checked, now: SystemTime) {
        self.checks = self.checks.checked_sub(1).expect("a check was under way");
        self.arrivals.release(&batches);
        for lane in offenders {
            self.banned_until.insert(lane, now + limits::LANE_BAN);
            self.arrivals.clear(lane);
        }
        sound.into_iter().for_each(|(lane, pooled)| self.pool.insert(lane, pooled, now));
        self.proposals.expand(&self.pool);
    }

    /// A batch of this node's gateway, which has checked its signatures.
    pub fn on_own_batch(&mut self, batch: Arc<Batch>, now: SystemTime) {
        self.pool.insert(self.config.me, Pooled { batch, checked_below: u32::MAX }, now);
    }

    /// Batches that were fetched for a proposal. If its view fails, the next need not fetch them.
    pub fn on_fetched(&mut self, batches: &[Arc<Batch>]) {
        let work_max = self.config.rules.block_transfers_max.into();
        batches.iter().for_each(|batch| self.pool.keep_fetched(batch.clone(), work_max));
        self.proposals.expand(&self.pool);
    }

    /// Looks at one proposal for each view, so that no leader's flood can delay another's.
    pub fn on_proposal(&mut self, from: PeerId, bytes: &[u8]) {
        if let Some(view) = Proposal::view_of(bytes)
            && self.is_near(view)
            && from == self.leader(view)
        {
            self.proposals.insert(view, bytes, &self.config.rules);
            self.proposals.expand(&self.pool);
        }
    }

    /// A validator's reports count only in views near this node's own turn. That bounds the work
    /// which a liar can put in the way of the others' reports.
    pub fn on_report(&mut self, from: PeerId, bytes: &[u8]) {
        if self.is_validator(from)
            && let Ok(report) = decode::<AvailabilityReport>(bytes)
            && self.is_near(report.view)
            && [report.view, report.view + 1]
                .map(|view| self.leader(view))
                .contains(&self.config.me)
        {
            self.reports.add(from, report);
        }
    }

    /// Consensus has reached `view`.
    pub fn on_view(&mut self, view: u64, now: SystemTime) {
        if view > self.view {
            (self.view, self.reported) = (view, None);
            self.report_at = now + self.next_block_in(now).saturating_sub(limits::REPORT_LEAD);
            self.fallback_at = self.report_at;
            self.proposals.forget_below(view.saturating_sub(limits::POOL_AGE_BLOCKS));
        }
    }

    /// The child of the newest block that this node holds is due after `delay`.
    pub fn on_block_due(&mut self, delay: Duration, now: SystemTime) {
        self.next_block_at = now + delay.min(self.config.rules.block_interval());
    }

    pub fn on_commit(&mut self, block: &Block) {
        self.pool.commit(block);
    }

    /// Keeps a batch out of this node's blocks. Returns in how many lanes it waited.
    pub fn reject(&mut self, digest: Hash) -> usize {
        self.pool.reject(digest)
    }

    /// The batches for [`mostly_refused`] to judge, after the commit of a block made at `time`.
    pub fn take_passed_over(&mut self, time: SystemTime) -> Vec<Arc<Batch>> {
        self.pool.take_passed_over(time, self.config.me)
    }

    /// When [`Self::poll`] next has something to do, unless an event comes first.
    pub fn wake_at(&self) -> Option<SystemTime> {
        [self.next_check(), self.next_report(), self.next_fallback()].into_iter().flatten().min()
    }

    pub fn poll(&mut self, now: SystemTime) -> Vec<Action> {
        let mut actions = Vec::new();
        while self.next_check().is_some_and(|at| at <= now) {
            self.checks += 1;
            actions
                .push(Action::Check(self.arrivals.take(limits::CHECK_TOGETHER_TRANSFERS as u64)));
        }
        if self.next_fallback().is_some_and(|at| at <= now) {
            actions.extend(self.report(self.leader(self.view + 1), &mut Reported::default()));
            self.fallback_at = now + self.config.rules.block_interval();
        }
        if self.next_report().is_some_and(|at| at <= now) {
            let mut reported = self.reported.take().unwrap_or_default();
            if !self.proposals.has(self.view) {
                actions.extend(self.report(self.leader(self.view), &mut reported));
            }
            self.reported = Some(reported);
            self.report_at = now + self.batching_delay(limits::REPORT_RUSH, now);
        }
        actions
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    pub fn proposal(&self, hash: Hash) -> Option<&CompactBlock> {
        self.proposals.get(hash)
    }

    /// How many other validators have reported in `view`.
    pub fn reporters(&self, view: u64) -> usize {
        self.reports.reporters(view)
    }

    /// Whether a quorum has reported every batch that it has had the time to.
    pub fn is_fully_reported(&self, now: SystemTime) -> bool {
        self.pool.waiting_since(now - limits::REPORT_LEAD).all(|digest| self.is_available(digest))
    }

    /// The size of block that a quorum of this node and the `others` can execute.
    pub fn budget(&self, view: u64, others: &[PeerId], own: u32) -> u32 {
        let budget = self.reports.budget(view, others, own, self.config.quorum);
        budget.min(self.config.rules.block_transfers_max)
    }

    /// Batches that a quorum has and no ancestor has `named`, for a block of `room` transfers.
    pub fn candidates(&self, room: u64, named: &HashSet<Hash>) -> Candidates {
        let is_eligible = |digest| !named.contains(&digest) && self.is_available(digest);
        self.pool.select(room, self.config.rules.block_batches_max as usize, is_eligible)
    }

    /// How far a validator said it had executed, when this node last led.
    pub fn executed_by(&self, validator: PeerId) -> Option<Height> {
        self.reports.executed_by(validator)
    }

    pub fn next_block_in(&self, now: SystemTime) -> Duration {
        self.next_block_at.duration_since(now).unwrap_or_default()
    }

    /// How long to gather before sending. Only what is sent just before a block has to be quick:
    /// within `rush` of it this is one tick, and until then most of the time to spare. Once the
    /// block is due, frequent messages would only get in the votes' way.
    pub fn batching_delay(&self, rush: Duration, now: SystemTime) -> Duration {
        let tick = limits::TICK_A_VALIDATOR * self.config.leaders.len() as u32;
        tick.clamp(limits::TICK_MIN, limits::TICK_MAX)
            + match self.next_block_in(now) {
                Duration::ZERO => self.config.rules.block_interval() / limits::OVERDUE_DIVISOR,
                left => left.saturating_sub(rush) * 2 / 3,
            }
    }

    fn next_check(&self) -> Option<SystemTime> {
        let queued = self.arrivals.queued();
        let is_full = queued >= limits::CHECK_TOGETHER_TRANSFERS as u64;
        let at = if is_full { SystemTime::UNIX_EPOCH } else { self.check_at };
        (queued > 0 && self.checks < self.config.checks_max).then_some(at)
    }

    /// A validator reports its whole pool shortly before the block is due, and then what arrives,
    /// until it has the proposal.
    fn next_report(&self) -> Option<SystemTime> {
        let is_awaited = self.leader(self.view) != self.config.me && !self.proposals.has(self.view);
        let has_news = self.reported.as_ref().is_none_or(|it| is_awaited && it.lacks(&self.pool));
        (has_news && self.is_validator(self.config.me)).then_some(self.report_at)
    }

    /// A view's reports can come after its proposal: on a slow network, or if the last leader showed
    /// its block to few. So while batches are kept waiting, the next leader gets one to fall back on.
    fn next_fallback(&self) -> Option<SystemTime> {
        let overdue_at = self.pool.oldest_arrival()? + self.config.rules.block_interval();
        self.is_validator(self.config.me).then_some(overdue_at.max(self.fallback_at))
    }

    fn report(&self, leader: PeerId, reported: &mut Reported) -> Option<Action> {
        let mut batches = || reported.advance(&self.pool, self.config.lanes);
        (leader != self.config.me).then(|| Action::Report {
            leader,
            view: self.view,
            batches: batches(),
        })
    }

    fn is_available(&self, digest: Hash) -> bool {
        self.reports.holders(digest) + 1 >= self.config.quorum
    }

    fn leader(&self, view: u64) -> PeerId {
        self.config.leaders[(view % self.config.leaders.len() as u64) as usize]
    }

    fn is_validator(&self, peer: PeerId) -> bool {
        peer.index() < self.config.leaders.len()
    }

    fn is_near(&self, view: u64) -> bool {
        view.abs_diff(self.view) <= limits::VIEWS_AWAY_MAX
    }
}

/// The transfers of `batch` that a block of this `time` would refuse, by ascending index, if they
/// are more than half of it. Leaders cannot be relied on to name such a batch.
///
/// The batch is judged alone. So nodes agree with no message, and no batch can condemn another.
pub fn mostly_refused(
    reserve: &Reserve,
    time: Timestamp,
    batch: &Batch,
) -> Option<Vec<(usize, Code)>> {
    let transfers: Vec<_> = batch.transfers().iter().map(|signed| &signed.transfer).collect();
    let mut refused = Draft::new(reserve, time).preview(&transfers);
    refused.retain(|&(_, code)| code != Code::NotReady);
    (2 * refused.len() > transfers.len()).then_some(refused)
}
