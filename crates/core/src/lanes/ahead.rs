//! Cutting ahead of readiness.
//!
//! A batch is ready a frame and a hop after the leader has it, though voters nearly always have it just as
//! soon. So the leader also cuts the newest few transfers of each lane, and undertakes to supply them.
//! If that turns out to take much of its link, it goes back to cutting only what is ready.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::SystemTime,
};

use tollway_protocol::{SignedTransfer, ValidatorIndex};

use super::{
    Action, Lane, LaneBatch, Lanes, Repair,
    limits::{AHEAD_PAUSE_INTERVALS, ANSWER_TRANSFERS_MAX, FAULTS_A_SPARED_HOLDER, REPAIR_TICK},
    log::{Slot, Stage},
    repair::HEADER_TRANSFERS,
};
use crate::PeerId;

pub(super) struct Ahead {
    /// When this node may next cut ahead.
    allowed_at: SystemTime,
    /// How many transfers it has supplied of its last cut, and to whom.
    supplied: u64,
    askers: BTreeSet<PeerId>,
    /// The leader of the last cut.
    pub leader: Option<PeerId>,
    request: Request,
    /// What that leader has supplied, until this node has the batches before it.
    waiting: BTreeMap<ValidatorIndex, Vec<Slot>>,
    /// How many accounts this node knew at each of the last k + 1 commits.
    accounts: VecDeque<u32>,
}

/// A voter asks the leader once for each cut, if at all.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    Due(SystemTime),
    Sent,
    Over,
}

impl Ahead {
    pub fn new(now: SystemTime) -> Self {
        let (waiting, accounts) = (BTreeMap::new(), [0].into());
        Self {
            allowed_at: now,
            supplied: 0,
            askers: BTreeSet::new(),
            leader: None,
            request: Request::Over,
            waiting,
            accounts,
        }
    }

    /// What is still on its way gets a tick to arrive.
    pub fn note_cut(&mut self, leader: PeerId, now: SystemTime) {
        (self.supplied, self.leader) = (0, Some(leader));
        self.request = Request::Due(now + REPAIR_TICK);
        self.askers.clear();
        self.waiting.clear();
    }

    pub fn note_commit(&mut self, accounts: u32, k: usize) {
        self.accounts.push_back(accounts);
        self.accounts.drain(..self.accounts.len().saturating_sub(k + 1));
    }
}

impl Lanes {
    /// Marks how far past what is ready a cut may go now. What the leader would have to supply fits in one answer.
    ///
    /// While f validators are silent, or deny what they hold, readiness waits for the slowest of the rest. So a cut
    /// also takes what nearly a quorum holds, and leaves those holders to supply it. Over two thirds of f of them
    /// are honest. That is too few to start a repair, so it reaches only a little past what is ready.
    pub(super) fn look_ahead(&mut self, now: SystemTime) {
        let may_supply = self.is_leading && now >= self.ahead.allowed_at;
        // A newer sender would make voters wait until they had executed more than the block's base.
        let is_in_base =
            |signed: &SignedTransfer| signed.transfer.signer().0 < self.ahead.accounts[0];
        let is_known = |slot: &Slot| {
            slot.checked().is_some_and(|batch| batch.transfers().iter().all(is_in_base))
        };
        let heard =
            BTreeSet::from_iter(self.lately_heard(now).map(|(id, _)| id).chain(self.own_lane));
        let (faults, burst) = (self.epoch.faults(), self.limits.burst());
        let silent = (self.lanes.len() - heard.len()).min(faults);
        let spared = if self.is_leading { faults / FAULTS_A_SPARED_HOLDER } else { 0 };
        // Voters may have to repair a burst for each of f liars, however few of those are still heard.
        let room_if_heard = burst * faults as u64 / (faults - silent).max(1) as u64;
        // An older batch would have spread by now, if the others had it.
        let is_new = |slot: &Slot| now < slot.arrived_at + self.limits.vouch_patience();
        let can_supply = |slot: &Slot| may_supply && is_new(slot) && is_known(slot);
        let mut depths = Vec::with_capacity(self.lanes.len());
        for (id, Lane { log, claims, .. }) in (0..).map(ValidatorIndex).zip(&mut self.lanes) {
            let held =
                if spared > 0 { claims.held_by(self.epoch.quorum() - 1 - spared) } else { 0 };
            let room = if heard.contains(&id) { room_if_heard } else { burst };
            claims.spread = last_within(log.between(claims.ready(), held), room, is_known);
            let newest = log.between(claims.ready().max(claims.spread), log.checked().number);
            depths.push(newest.take_while(|slot| can_supply(slot)).map(length_in_answer).sum());
        }
        let room = room_ahead(depths, faults);
        for Lane { log, claims, .. } in &mut self.lanes {
            let newest = log.between(claims.ready().max(claims.spread), log.checked().number);
            claims.ahead = last_within(newest, room, can_supply).max(claims.spread);
        }
    }

    /// Only the leader is sure to have what it cut ahead, so it is asked for all lanes at once.
    pub(super) fn ask_leader(&mut self, now: SystemTime) {
        if let (Request::Due(at), Some(leader)) = (self.ahead.request, self.ahead.leader)
            && at <= now
        {
            let short = (0..).zip(&self.lanes).filter(|(_, lane)| lane.unfound().is_some());
            let lanes = Vec::from_iter(short.map(|(id, _)| id));
            self.ahead.request = Request::Over;
            if !lanes.is_empty() && leader != self.me {
                self.ahead.request = Request::Sent;
                self.actions.push(Action::Send(leader, Repair::Lacking(lanes)));
            }
        }
    }

    /// This is outside the peer's share of repair, which liars could have had it use up.
    pub(super) fn supply_ahead(&mut self, peer: PeerId, lanes: &[u16], now: SystemTime) {
        if !self.is_leading || !self.ahead.askers.insert(peer) {
            return;
        }
        let (mut batches, mut length) = (Vec::new(), 0);
        for &id in lanes.iter().take(self.lanes.len()) {
            let Some(Lane { log, sought: Some(sought), .. }) = self.lanes.get(usize::from(id))
            else {
                continue;
            };
            for slot in log.between(sought.ready, sought.number.min(log.held().number)) {
                let weight = length_in_answer(slot);
                if length + weight > ANSWER_TRANSFERS_MAX {
                    break;
                }
                length += weight;
                batches.push((id, slot.batch.clone()));
            }
        }
        self.ahead.supplied += length;
        if self.ahead.supplied > ANSWER_TRANSFERS_MAX {
            self.ahead.allowed_at = now + AHEAD_PAUSE_INTERVALS * self.limits.interval;
        }
        if !batches.is_empty() {
            self.actions.push(Action::Send(peer, Repair::Ahead(batches)));
        }
    }

    pub(super) fn take_ahead(
        &mut self,
        from: PeerId,
        batches: Vec<(u16, LaneBatch)>,
        now: SystemTime,
    ) {
        if (self.ahead.request, self.ahead.leader) != (Request::Sent, Some(from)) {
            return;
        }
        self.ahead.request = Request::Over;
        for (id, batch) in batches {
            if let Some(Lane { sought: Some(sought), .. }) = self.lanes.get_mut(usize::from(id)) {
                sought.base.get_or_insert(batch.signed.header.previous);
                let slot = Slot::new(batch, from, now, Stage::Unchecked);
                self.ahead.waiting.entry(ValidatorIndex(id)).or_default().push(slot);
            }
        }
    }

    /// Appends what the leader has supplied wherever the ready batches before it are here. It takes the
    /// place of any other version. What does not follow is dropped, since only a gateway may fill its lane's
    /// room for early batches.
    pub(super) fn append_supplied(&mut self, now: SystemTime) {
        let follows = |id: &ValidatorIndex, slots: &mut Vec<Slot>| {
            self.lanes[id.index()].log.passes_through(slots[0].batch.signed.header.previous)
        };
        for (id, slots) in Vec::from_iter(self.ahead.waiting.extract_if(.., follows)) {
            self.lanes[id.index()].sought.iter_mut().for_each(|sought| sought.base = None);
            self.take_headers(id, &Vec::from_iter(slots.iter().map(|slot| slot.batch.signed)), now);
            for slot in slots {
                if !self.lanes[id.index()].log.passes_through(slot.tip) {
                    self.append(id, slot, now);
                }
            }
        }
    }
}

/// How far a cut may go ahead in any one lane, where the lanes have so much that it could.
///
/// All of it fits in one answer, and what any f lanes get fits in their equal parts of one. So busy lanes get the room
/// that quiet ones leave, and liars can make the leader supply no more for it.
pub(super) fn room_ahead(mut depths: Vec<u64>, faults: usize) -> u64 {
    depths.sort_unstable();
    let (part, deepest) = (ANSWER_TRANSFERS_MAX / depths.len() as u64, depths.len() - faults);
    level(&depths, ANSWER_TRANSFERS_MAX).min(level(&depths[deepest..], part * faults as u64))
}

/// The most that each of `depths`, which ascend, may take of `room`.
fn level(depths: &[u64], mut room: u64) -> u64 {
    for (filled, &depth) in depths.iter().enumerate() {
        let each = room / (depths.len() - filled) as u64;
        if depth > each {
            return each;
        }
        room -= depth;
    }
    u64::MAX
}

fn length_in_answer(slot: &Slot) -> u64 {
    slot.batch.weight() + HEADER_TRANSFERS
}

/// The number of the last of `slots` within so many transfers, of which each `fits`. 0 if there is none.
fn last_within<'a>(
    slots: impl Iterator<Item = &'a Slot>,
    room: u64,
    fits: impl Fn(&Slot) -> bool,
) -> u64 {
    let mut length = 0;
    let is_within = |slot: &&Slot| {
        length += length_in_answer(slot);
        length <= room && fits(slot)
    };
    slots.take_while(is_within).last().map_or(0, |slot| slot.tip.number)
}
