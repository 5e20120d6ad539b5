//! Who holds how much of one lane, and so how much of it is *ready* for a block.
//!
//! A batch is ready once this node and a quorum hold it. Even if f of those claims are lies, f + 1
//! honest validators can then supply it. Nothing is signed: a false claim costs only speed.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use super::{Claim, LaneLimits, Load, Salt, limits::CATCH_UP_FACTOR, log::Log, pace::Bucket};
use tollway_protocol::ValidatorIndex;

pub struct Claims {
    /// By validator. This node's own is never set.
    by_validator: Vec<Holding>,
    /// The number of the last ready batch.
    ready: u64,
    /// That of the last which this node, as leader, may cut though it is not ready.
    pub ahead: u64,
    /// That of the last of those which others hold widely enough to supply.
    pub spread: u64,
    pace: Bucket,
    /// Ascending: the numbers up to which a quorum has called batches ready, and since when.
    owed: VecDeque<(u64, SystemTime)>,
    /// None counts as owed from before this.
    restarted_at: SystemTime,
    /// How many times in a row owed batches were dropped, since the present leader last made up for that.
    pub lapses: u32,
    /// The weight of the owed batches that the last block left out.
    left_weight: u64,
    /// The weight of those that were last dropped, less what blocks have taken since.
    dropped_weight: u64,
}

/// What one validator holds of the lane, by the numbers of batches.
#[derive(Clone, Copy, Default)]
struct Holding {
    /// Its latest claim, of whatever version. Repair goes by this.
    claimed: u64,
    /// Its highest claims whose tags matched this node's version.
    held: u64,
    ready: u64,
    /// Claims whose tags cannot be compared until this node has their batches. The lowest is kept, since
    /// a node that is always a little behind would never reach the latest. So is that, which may be the last.
    uncompared: [Option<Uncompared>; 2],
}

#[derive(Clone, Copy)]
struct Uncompared {
    held: u64,
    ready: u64,
    salt: Salt,
    tag: [u8; 1],
}

/// The validator holds another version of the lane, or lies.
pub struct Mismatch;

impl Holding {
    fn compare(&mut self, log: &Log) -> Result<(), Mismatch> {
        let end = log.end().number;
        let reached =
            self.uncompared.each_mut().map(|kept| kept.take_if(|claim| claim.held <= end));
        let [lowest, latest] =
            reached.map(|claim| claim.map_or(Ok(()), |claim| self.count(claim, log)));
        lowest.and(latest)
    }

    fn count(&mut self, claim: Uncompared, log: &Log) -> Result<(), Mismatch> {
        match log.hash_at(claim.held) {
            Some(hash) if claim.salt.tag(hash) == claim.tag => {
                self.held = self.held.max(claim.held);
                self.ready = self.ready.max(claim.ready);
                Ok(())
            }
            Some(_) => Err(Mismatch),
            // It is below the committed tip.
            None => Ok(()),
        }
    }
}

impl Claims {
    pub fn new(limits: &LaneLimits) -> Self {
        Self {
            by_validator: vec![Holding::default(); limits.lanes as usize],
            ready: 0,
            ahead: 0,
            spread: 0,
            pace: Bucket::new(CATCH_UP_FACTOR * limits.rate(), limits.burst()),
            owed: VecDeque::new(),
            restarted_at: SystemTime::UNIX_EPOCH,
            lapses: 0,
            left_weight: 0,
            dropped_weight: 0,
        }
    }

    pub fn ready(&self) -> u64 {
        self.ready
    }

    pub fn record(
        &mut self,
        from: ValidatorIndex,
        claim: Claim,
        salt: Salt,
        log: &Log,
    ) -> Result<(), Mismatch> {
        let holding = &mut self.by_validator[from.index()];
        let known = log.committed().number;
        let (held, ready) = (claim.held.near(known), claim.ready.near(known));
        let earlier = holding.compare(log);
        holding.claimed = held;
        let latest = Uncompared { held, ready: ready.min(held), salt, tag: claim.tag };
        let lowest = holding.uncompared.into_iter().flatten().find(|kept| kept.held < held);
        holding.uncompared = [lowest, Some(latest)];
        holding.compare(log).and(earlier)
    }

    /// A leader has what its cut names, whether or not its frames have said so yet.
    pub fn presume(&mut self, leader: ValidatorIndex, held: u64) {
        let holding = &mut self.by_validator[leader.index()];
        holding.claimed = holding.claimed.max(held);
    }

    /// The log has dropped its batches above `number`, so nothing is known of those that replace them.
    pub fn forget_above(&mut self, number: u64) {
        self.ready = self.ready.min(number);
        if self.owed.back().is_some_and(|&(owed, _)| owed > number) {
            (self.lapses, self.dropped_weight) = (self.lapses + 1, self.left_weight);
        }
        self.owed.retain(|&(owed, _)| owed <= number);
        for holding in &mut self.by_validator {
            (holding.held, holding.ready) = (holding.held.min(number), holding.ready.min(number));
        }
    }

    /// Moves `ready` towards what this node and so many `others` hold, as far as batch `last`.
    ///
    /// It moves only a little faster than an honest lane can grow. Otherwise liars could show a whole
    /// block's worth to half of the honest validators, and complete its quorum just before the cut.
    pub fn advance(&mut self, log: &Log, others: usize, last: u64, load: &Load, elapsed: Duration) {
        self.pace.set_pace(CATCH_UP_FACTOR * load.rate(), load.limits.burst());
        self.pace.refill_over(elapsed);
        self.ready = self.ready.max(log.committed().number);
        let last = last.min(log.held().number);
        if self.ready >= last {
            return;
        }
        for holding in &mut self.by_validator {
            // That validator's next claim will show a mismatch again.
            let _ = holding.compare(log);
        }
        let target = self.held_by(others).min(last);
        let waiting = log.between(self.ready, target);
        self.ready += waiting.take_while(|slot| self.pace.take(slot.batch.weight())).count() as u64;
    }

    /// Starts the clock of the batches that this node and so many `others` have newly called ready.
    /// No leader owes one that may hold a forgery.
    pub fn note_owed(&mut self, log: &Log, others: usize, now: SystemTime) {
        let committed = log.committed().number;
        self.owed.retain(|&(number, _)| number > committed);
        let last = self.owed.back().map_or(committed, |&(number, _)| number);
        let ready = self.ready.min(log.checked().number);
        if ready > last {
            let owed = self.reached_by(others, |holding| holding.ready).min(ready);
            self.owed.extend((owed > last).then_some((owed, now)));
        }
    }

    /// When the clock of the oldest owed batch numbered above `after` last started.
    pub fn owed_since(&self, after: u64) -> Option<SystemTime> {
        self.first_owed_at(after).map(|at| at.max(self.restarted_at))
    }

    /// When that batch became owed.
    pub fn first_owed_at(&self, after: u64) -> Option<SystemTime> {
        let open = self.owed.iter().find(|&&(number, _)| number > after);
        open.map(|&(_, since)| since)
    }

    /// A block has taken this `weight`, up to batch `number`. It takes as much as was last dropped to clear
    /// the lapses, or a leader could ration the lane with one batch now and then.
    pub fn note_taken(&mut self, log: &Log, number: u64, weight: u64) {
        self.dropped_weight = self.dropped_weight.saturating_sub(weight);
        if weight > 0 && self.dropped_weight == 0 {
            self.lapses = 0;
        }
        let owed = self.owed.back().map_or(number, |&(owed, _)| owed.max(number));
        self.left_weight = log.between(number, owed).map(|slot| slot.batch.weight()).sum();
    }

    pub fn restart_clock(&mut self, now: SystemTime) {
        self.restarted_at = now;
    }

    /// The last batch that this node may put in a cut: it is checked here, and ready here or for so many
    /// `others` that one of them is honest, or only a little ahead.
    pub fn cuttable(&self, log: &Log, others: usize) -> u64 {
        self.called_ready(others).max(self.ahead).min(log.checked().number)
    }

    /// The last batch that this node calls ready, or so many `others` that one of them is honest.
    pub fn called_ready(&self, others: usize) -> u64 {
        self.reached_by(others, |holding| holding.ready).max(self.ready)
    }

    /// The last batch that so many `others` hold.
    pub fn held_by(&self, others: usize) -> u64 {
        self.reached_by(others, |holding| holding.held)
    }

    /// The last batch worth asking for: its `gateway` claims it, or so many `others` that one is honest.
    pub fn worth_repairing(&self, gateway: Option<ValidatorIndex>, others: usize) -> u64 {
        let written = gateway.map_or(0, |gateway| self.claimed_by(gateway));
        self.reached_by(others, |holding| holding.claimed).max(written)
    }

    pub fn claimed_by(&self, validator: ValidatorIndex) -> u64 {
        self.by_validator[validator.index()].claimed
    }

    /// The validators that claim the batch with this number.
    pub fn holders(&self, number: u64) -> impl Iterator<Item = ValidatorIndex> {
        let holdings = (0..).map(ValidatorIndex).zip(&self.by_validator);
        holdings.filter(move |(_, holding)| holding.claimed >= number).map(|(peer, _)| peer)
    }

    /// The highest number that so many validators have reached.
    fn reached_by(&self, validators: usize, number: impl Fn(&Holding) -> u64) -> u64 {
        let mut numbers: Vec<u64> = self.by_validator.iter().map(number).collect();
        if validators == 0 {
            return u64::MAX;
        }
        let index = numbers.len() - validators;
        *numbers.select_nth_unstable(index).1
    }
}
