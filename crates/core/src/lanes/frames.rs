//! Sending and receiving frames.

use std::time::{Duration, SystemTime};

use rand::RngExt;
use tollway_protocol::{Block, LaneTip, ValidatorIndex};

use super::{
    Action, Capacity, Claim, Frame, Heard, Lane, LaneBatch, Lanes, Room, Salt, ShortNumber, Stance,
    claims::Mismatch,
    limits::{
        CROWDED_PART, FRAME_PAUSE_MAX, FRAME_RUSH, HEARTBEAT, REPAIR_TICK, TICK_MIN, heartbeat,
    },
    log::{Slot, Stage},
};
use crate::PeerId;

/// What this node last claimed of a lane, and when.
#[derive(Clone, Copy)]
pub(super) struct Told {
    held: LaneTip,
    ready: u64,
    at: SystemTime,
}

/// What makes a frame worth sending, beside a batch, claims and vouches: the kind of room that the sender
/// has, if any, and its stance.
pub(super) type News = (Room, Stance);

impl Lane {
    fn claim(&self, salt: Salt) -> Claim {
        let (held, ready) = (self.log.held(), ShortNumber::of(self.claims.ready()));
        Claim { held: ShortNumber::of(held.number), ready, tag: salt.tag(held.hash) }
    }
}

impl Lanes {
    pub(super) fn on_frame(&mut self, from: PeerId, frame: Frame, now: SystemTime) {
        let Frame { batch, capacity, stance, salt, claims, vouches, .. } = frame;
        let count = self.lanes.len();
        let fits = (claims.is_empty() || claims.len() == count)
            && vouches.len() <= count
            && vouches.iter().all(|vouch| usize::from(vouch.lane) < count);
        let Some(sender) = self.roster.index_of(from).filter(|_| fits) else {
            // After a handover it may be an honest node's, on a second chain where other validators took
            // over. That peer has to stay connected until the two have compared chains.
            if self.epoch.committee() == 0 {
                self.actions.push(Action::Disconnect(from, "a frame that fits no validator"));
            }
            return;
        };
        let before = self.heard.insert(sender, Heard { capacity, stance, at: now });
        if before.is_none_or(|before| before.stance != stance) {
            self.actions.push(Action::StanceChanged);
        }
        if let Some(batch) = batch.filter(|_| !self.lanes[sender.index()].is_closed_at(self.time)) {
            self.receive(sender, Slot::new(batch, from, now, Stage::Unchecked), now);
        }
        vouches.into_iter().for_each(|vouch| self.on_vouch(sender, vouch, now));
        let (mut mismatches, mut is_lacking) = (0, false);
        for ((id, lane), claim) in (0..).map(ValidatorIndex).zip(&mut self.lanes).zip(claims) {
            let Some(claim) = claim else { continue };
            let end = lane.log.end().number;
            is_lacking |= claim.held.near(end) > end;
            if let Err(Mismatch) = lane.claims.record(sender, claim, salt, &lane.log)
                && !lane.is_closed_at(self.time)
            {
                // One of them at random, so that many forks at once are all found.
                mismatches += 1;
                if self.rng.random_ratio(1, mismatches) {
                    self.exchanges[from.index()].disputed = Some(id);
                }
            }
        }
        if is_lacking || mismatches > 0 {
            self.repair_at.get_or_insert(now + REPAIR_TICK / 2);
        }
    }

    /// Without a batch it goes only if it has news, or as a heartbeat. A follower sends none.
    pub(super) fn send_frame(&mut self, batch: Option<LaneBatch>, now: SystemTime) {
        self.advance_ready(now);
        self.take_over_duties(now);
        self.frame_at = now + self.timed_frame_pause(now).unwrap_or_else(|| self.frame_pause(now));
        let load = self.load(now);
        let queued = self.queued.filter(|_| !load.is_closed);
        let room = queued.map_or(Room::Closed, |queued| load.offer(queued));
        let kind = match room {
            Room::Spare(_) => Room::Spare(1),
            Room::Turns(turns) => Room::Turns(turns.min(1)),
            Room::Closed => Room::Closed,
        };
        let news: News = (kind, self.stance);
        #[expect(clippy::disallowed_methods, reason = "it is safe to beat quicker too early")]
        let heartbeat = heartbeat(self.spec.newest_epoch().rules().slices() > 1);
        let is_told = |(told, at): &(News, SystemTime)| *told == news && now < *at + heartbeat;
        let vouches = self.take_vouches(now);
        let endorsements = std::mem::take(&mut self.endorsements);
        let salt = Salt(self.rng.random());
        let is_empty = batch.is_none() && vouches.is_empty() && endorsements.is_empty();
        let has_news = !(is_empty && self.last_frame.as_ref().is_some_and(is_told));
        // Claims that are early only because a block nears are not worth a message to everyone.
        let is_early = now < self.claimed_to_all_at + self.limits.report_pause();
        let sole_receiver =
            self.ahead.leader.filter(|_| is_early && !has_news && !self.claims_in_full);
        let mut claims = self.due_claims(salt, now);
        if !self.is_validator() || (claims.is_empty() && !has_news) {
            return;
        }
        if !claims.is_empty() {
            self.claimed_at = now;
            if sole_receiver.is_none() {
                self.note_claimed_to_all(&claims, now);
            }
        }
        if self.claims_in_full {
            claims = self.lanes.iter().map(|lane| Some(lane.claim(salt))).collect();
        }
        let capacity = Capacity { budget: self.own_budget, room, executed: self.executed };
        let frame =
            Frame { batch, capacity, stance: self.stance, salt, claims, vouches, endorsements };
        match sole_receiver {
            Some(leader) if leader == self.me => {}
            Some(leader) => self.actions.push(Action::SendFrame(leader, frame)),
            None => {
                self.actions.push(Action::Broadcast(frame));
                self.last_frame = Some((news, now));
            }
        }
    }

    /// Every node reads every validator's claims, so a large network sends them seldom. The pause between
    /// them shrinks as a block nears.
    ///
    /// A claim is repeated in case it was lost: soon if it is of an uncommitted batch, and otherwise rarely.
    fn due_claims(&self, salt: Salt, now: SystemTime) -> Vec<Option<Claim>> {
        let pause = match self.next_cut_in(self.claimed_at) {
            Duration::ZERO => self.limits.report_pause(),
            left => self.limits.report_pause().min(left / 3),
        };
        if now < self.claimed_at + pause && !self.claims_in_full {
            return Vec::new();
        }
        let lifetime = self.epoch.rules().batch_lifetime();
        let claims = Vec::from_iter(self.lanes.iter().map(|lane| {
            let (held, ready) = (lane.log.held(), lane.claims.ready());
            let repeat_after = if held == lane.log.committed() { lifetime } else { HEARTBEAT };
            let is_told = |told: Told| {
                (told.held, told.ready) == (held, ready) && now < told.at + repeat_after
            };
            if lane.told.is_some_and(is_told) { None } else { Some(lane.claim(salt)) }
        }));
        if claims.iter().all(Option::is_none) { Vec::new() } else { claims }
    }

    fn note_claimed_to_all(&mut self, claims: &[Option<Claim>], now: SystemTime) {
        self.claimed_to_all_at = now;
        for (lane, _) in self.lanes.iter_mut().zip(claims).filter(|(_, claim)| claim.is_some()) {
            lane.told = Some(Told { held: lane.log.held(), ready: lane.claims.ready(), at: now });
        }
    }

    /// Has every frame claim every lane, so that whoever alters frames has all the claims to work on. Only
    /// the test rig's liars need it. It costs what journal/claims.md says that naming changes saves.
    pub fn claim_in_full(&mut self) {
        self.claims_in_full = true;
    }

    pub(super) fn advance_ready(&mut self, now: SystemTime) {
        let others = self.epoch.quorum() - usize::from(self.is_validator());
        let elapsed = now.duration_since(std::mem::replace(&mut self.advanced_at, now));
        let (elapsed, load) = (elapsed.unwrap_or_default(), self.load_to_receive(now));
        for lane in self.lanes.iter_mut().filter(|lane| !lane.is_closed_at(self.time)) {
            let before = lane.claims.ready();
            lane.claims.advance(&lane.log, others, lane.reach(&load), &load, elapsed);
            lane.claims.note_owed(&lane.log, others, now);
            if lane.claims.ready() > before && lane.log.next_unchecked(self.accounts).is_some() {
                self.check_at.get_or_insert(now);
            }
        }
        self.look_ahead(now);
    }

    /// Only what is said just before a block has to be quick. Once the block is due, frequent frames
    /// would only get in the votes' way.
    pub(super) fn frame_pause(&self, now: SystemTime) -> Duration {
        let spare = match self.next_cut_in(now) {
            Duration::ZERO => self.limits.report_pause().max(self.limits.interval / 16),
            left => left.saturating_sub(FRAME_RUSH) * 2 / 3,
        };
        let pause = (self.limits.tick() + spare).min(self.limits.frame_pause_max());
        let is_spared = self.is_crowded && !self.is_leading && self.slice_spacing().is_none();
        if is_spared { pause.max(self.crowded_pause(now)) } else { pause }
    }

    /// In place of the rush, one frame goes just after the last vouches before the block are due.
    fn crowded_pause(&self, now: SystemTime) -> Duration {
        match self.next_cut_in(now).saturating_sub(self.limits.tick() * 3 / 2) {
            Duration::ZERO => self.limits.report_pause(),
            left => left.min(self.limits.report_pause()),
        }
    }

    /// Takes a block that has just been committed. Among 100 the rush is half of all frames, and gains a
    /// transfer some 50 ms. Where blocks are nearly full, the cores that it takes cost more than that.
    pub(super) fn note_crowding(&mut self, block: &Block, now: SystemTime) {
        let is_large = self.limits.report_pause() > 2 * self.limits.tick();
        let is_nearly_full =
            block.weight() as f64 > CROWDED_PART * self.budget(now).executable as f64;
        self.is_crowded = is_large && is_nearly_full;
    }

    /// What waits this long, and then as long again for a frame, is still sent before the frames' rush.
    pub(super) fn gathering(&self, now: SystemTime) -> Duration {
        if let Some(pause) = self.timed_frame_pause(now) {
            return pause.saturating_sub(TICK_MIN) / 2;
        }
        (self.next_cut_in(now).saturating_sub(FRAME_RUSH) / 2).min(2 * FRAME_PAUSE_MAX)
    }

    /// A gateway with transfers waiting is about to write a batch, and one frame serves for both.
    pub(super) fn next_frame_at(&self) -> SystemTime {
        let is_writing = self.queued.is_some_and(|queued| queued.transfers > 0);
        self.frame_at + if is_writing { TICK_MIN / 2 } else { Duration::ZERO }
    }
}
