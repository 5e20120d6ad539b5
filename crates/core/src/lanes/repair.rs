//! Getting the batches that others hold and this node lacks, and finding out that a lane has forked.
//!
//! Each peer has at most one request to answer, so one that stalls holds up only that request. An
//! answer has to follow on from what this node has, so a false one leaves nothing behind.
//!
//! A node that is short of cores or link seems to lack much, and asking for it would make it shorter still. So
//! it asks for nothing that is here already, and asks less often as answers get slower or bring nothing.

use std::time::{Duration, SystemTime};

use rand::RngExt;
use tollway_protocol::{
    ChainSpec, ForkProof, LaneTip, SignedBatchHeader, Timestamp, ValidatorIndex,
};

use super::{
    Action, Lane, LaneBatch, LaneLimits, Lanes, Repair, Salt,
    limits::{CATCH_UP_FACTOR, CLOSED_INTERVALS, REPAIR_TICK, REQUEST_LOST},
    log::{Slot, Stage},
    pace::Bucket,
};
use crate::{PeerId, voter::majority};

/// This node's dealings with one other.
pub(super) struct Exchange {
    /// The request that the peer has not answered yet.
    asked: Option<Asked>,
    /// When it last answered, and how long that had taken.
    answered: Option<(SystemTime, Duration)>,
    /// When an answer of the peer's was last of no use. Those that failed longest ago are asked first.
    pub failed_at: SystemTime,
    /// A lane of which its tag differed from ours, and when it may next be asked about such a one.
    pub disputed: Option<ValidatorIndex>,
    dispute_at: SystemTime,
    /// Its share of this node's link.
    share: Bucket,
    served_at: SystemTime,
}

#[derive(Clone, Copy)]
struct Asked {
    lane: ValidatorIndex,
    /// How much of the lane the peer then claimed.
    claimed: u64,
    at: SystemTime,
}

/// The last batch that the current cut names in a lane.
#[derive(Clone, Copy)]
pub(super) struct Sought {
    pub number: u64,
    pub salt: Salt,
    pub tag: [u8; 6],
    /// The last batch that was ready here when the cut came, or that enough others held.
    pub ready: u64,
    /// Where what the leader has supplied begins, while this node lacks that batch.
    pub base: Option<LaneTip>,
}

impl Exchange {
    pub fn new(limits: &LaneLimits, now: SystemTime) -> Self {
        Self {
            asked: None,
            answered: None,
            failed_at: now,
            disputed: None,
            dispute_at: now,
            share: Bucket::new(CATCH_UP_FACTOR * limits.rate(), limits.transfers_kept()),
            served_at: now,
        }
    }

    fn is_free(&self, now: SystemTime) -> bool {
        self.asked.is_none_or(|asked| now >= asked.at + REQUEST_LOST)
    }

    /// How long the peer has taken to answer, or has left a request open, if it was asked within `memory`.
    fn delay(&self, memory: Duration, now: SystemTime) -> Duration {
        let open =
            self.asked.map(|asked| (asked.at, now.duration_since(asked.at).unwrap_or_default()));
        let recent = open.into_iter().chain(self.answered).filter(|&(at, _)| now < at + memory);
        recent.map(|(_, delay)| delay).max().unwrap_or_default()
    }
}

impl Sought {
    fn is(&self, tip: LaneTip) -> bool {
        tip.number == self.number && self.salt.tag(tip.hash) == self.tag
    }
}

impl Lane {
    /// The batch that the cut names, unless it is here. If the leader has supplied the end of the lane,
    /// which others may lack, it is the batch before that.
    pub(super) fn unfound(&self) -> Option<Sought> {
        let Self { log, sought, .. } = self;
        let sought = sought.map(|sought| match sought.base {
            Some(base) => Sought { number: base.number, tag: sought.salt.tag(base.hash), ..sought },
            None => sought,
        });
        sought.filter(|&sought @ Sought { number, .. }| {
            number > log.committed().number
                && !log
                    .hash_once_committed(number)
                    .is_some_and(|hash| sought.is(LaneTip { number, hash }))
        })
    }

    /// The batches to look for holders of: the last that the cut names, and then the next.
    fn needs(&self) -> impl Iterator<Item = u64> {
        let next = self.log.end().number + 1;
        let is_overdue = next <= self.overdue && self.log.has_room();
        self.unfound().map(|sought| sought.number).into_iter().chain(is_overdue.then_some(next))
    }

    /// A proof made of one of `headers` and this node's batch in the same place.
    fn find_fork(&self, spec: &ChainSpec, headers: &[SignedBatchHeader]) -> Option<ForkProof> {
        let pair = |theirs: &SignedBatchHeader| {
            let ours = self.log.slot(theirs.header.previous.number.checked_add(1)?)?.batch.signed;
            (ours.header != theirs.header).then_some(ForkProof([ours, *theirs]))
        };
        headers.iter().find_map(pair).filter(|proof| proof.verify(spec).is_ok())
    }
}

impl Lanes {
    /// How long a batch has to arrive unasked, and a holder to answer before another is asked.
    ///
    /// It is a [`REPAIR_TICK`] unless a majority of validators have lately taken longer. Liars are too few to set it.
    fn repair_pause(&self, now: SystemTime) -> Duration {
        let memory = self.epoch.rules().batch_lifetime();
        let delay = |peer: PeerId| self.exchanges[peer.index()].delay(memory, now);
        let mut delays = Vec::from_iter(self.roster.validators().map(delay));
        let index = delays.len() - majority(delays.len());
        (*delays.select_nth_unstable(index).1).clamp(REPAIR_TICK, REQUEST_LOST)
    }

    /// Runs after each [pause](Self::repair_pause) while anyone claims what this node lacks.
    pub(super) fn repair_tick(&mut self, now: SystemTime) {
        self.request_missing(now);
        self.ask_leader(now);
        let awaiting = self.lanes.iter().filter_map(|lane| lane.log.awaited_birth()).count();
        let (is_behind, mut is_lacking) = (awaiting > self.epoch.faults(), false);
        for (gateway, lane) in (0..).map(ValidatorIndex).zip(&mut self.lanes) {
            // A dead gateway's last claim stands for ever, though its batches have long expired.
            let is_up = self.heard.get(&gateway).is_some_and(|heard| heard.is_recent(now));
            // No answer could be taken until that block is committed here. But a liar may have made it up, so it
            // has to be notarized, or awaited by so many lanes that one is honest.
            let awaits_block = lane
                .log
                .awaited_birth()
                .is_some_and(|birth| is_behind || birth <= self.notarized.time);
            lane.overdue = if lane.is_closed_at(self.time) || awaits_block {
                0
            } else {
                lane.claims.worth_repairing(is_up.then_some(gateway), self.epoch.faults() + 1)
            };
            if lane.needs().next().is_some() {
                is_lacking = true;
            } else {
                (lane.ask_at, lane.unanswered) = (now, 0);
            }
        }
        for peer in self.roster.validators() {
            let exchange = &mut self.exchanges[peer.index()];
            if exchange.is_free(now)
                && now >= exchange.dispute_at
                && let Some(lane) = exchange.disputed.take()
            {
                exchange.dispute_at = now + REQUEST_LOST;
                self.request(peer, lane, now);
            }
        }
        self.repair_at = is_lacking.then(|| now + self.repair_pause(now));
    }

    /// Asks one more holder for each lane that is short: first those that the cut names, and then
    /// those that were asked for longest ago.
    ///
    /// For the cut it asks twice as many each time, and so does a leader for what it may soon owe. Liars
    /// can see to it that they are asked first, and f of them would otherwise cost f ticks. For anything else
    /// it waits twice as long each time.
    pub(super) fn request_missing(&mut self, now: SystemTime) {
        let is_due = |(_, lane): &(_, &Lane)| now >= lane.ask_at && lane.needs().next().is_some();
        let due = (0..).map(ValidatorIndex).zip(&self.lanes).filter(is_due);
        let mut due =
            Vec::from_iter(due.map(|(id, lane)| (lane.unfound().is_none(), lane.ask_at, id)));
        due.sort_unstable();
        let pause = self.repair_pause(now);
        for (_, _, id) in due {
            let lane = &self.lanes[id.index()];
            let (holders, pause) = if lane.unfound().is_some() || self.is_leading {
                (1 + lane.unanswered, pause)
            } else {
                (1, pause.saturating_mul(2_u32.saturating_pow(lane.unanswered)).min(REQUEST_LOST))
            };
            for _ in 0..holders {
                let Some(holder) = self.pick_holder(id, now) else { break };
                let lane = &mut self.lanes[id.index()];
                (lane.ask_at, lane.unanswered) = (now + pause, lane.unanswered + 1);
                self.request(holder, id, now);
            }
        }
        let unfound = self.lanes.iter().filter(|lane| lane.unfound().is_some());
        self.seek_at = unfound.map(|lane| lane.ask_at).filter(|&at| at > now).min();
    }

    fn pick_holder(&mut self, id: ValidatorIndex, now: SystemTime) -> Option<PeerId> {
        let Self { lanes, exchanges, rng, roster, me, .. } = self;
        let lane = &lanes[id.index()];
        lane.needs().find_map(|number| {
            let is_free = |peer: &PeerId| peer != me && exchanges[peer.index()].is_free(now);
            let free =
                lane.claims.holders(number).map(|holder| roster.peer_of(holder)).filter(is_free);
            free.min_by_key(|peer| (exchanges[peer.index()].failed_at, rng.random::<u32>()))
        })
    }

    fn request(&mut self, peer: PeerId, id: ValidatorIndex, now: SystemTime) {
        let (exchange, lane) = (&mut self.exchanges[peer.index()], &self.lanes[id.index()]);
        let holder = self.roster.index_of(peer).expect("only validators are asked");
        let asked = Asked { lane: id, claimed: lane.claims.claimed_by(holder), at: now };
        if exchange.asked.replace(asked).is_some() {
            exchange.failed_at = now;
        }
        self.actions
            .push(Action::Send(peer, Repair::Request { lane: id.0, after: lane.log.end() }));
    }

    pub(super) fn on_repair(&mut self, from: PeerId, message: Repair, now: SystemTime) {
        let lane = match message {
            Repair::Request { lane, after } => return self.serve(from, lane, after, now),
            Repair::Fork(proof) => return self.on_fork(from, *proof),
            Repair::Lacking(lanes) => return self.supply_ahead(from, &lanes, now),
            Repair::Ahead(batches) => return self.take_ahead(from, batches, now),
            Repair::Batches { lane, .. } | Repair::Headers { lane, .. } => ValidatorIndex(lane),
        };
        let exchange = &mut self.exchanges[from.index()];
        let asked = exchange.asked.take_if(|asked| asked.lane == lane);
        if let Some(asked) = asked {
            exchange.answered = Some((now, now.duration_since(asked.at).unwrap_or_default()));
        }
        let is_of_use = match (asked, message) {
            (Some(asked), Repair::Batches { batches, .. }) => {
                self.take_batches(from, asked, batches, now)
            }
            (Some(_), Repair::Headers { headers, .. }) => self.take_headers(lane, &headers, now),
            _ => return,
        };
        if is_of_use {
            let lane = &mut self.lanes[lane.index()];
            (lane.ask_at, lane.unanswered) = (now, 0);
        } else {
            self.exchanges[from.index()].failed_at = now;
        }
        // A vote is waiting. Anything else can wait for the next tick.
        if self.lanes.iter().any(|lane| lane.unfound().is_some()) {
            self.request_missing(now);
        }
    }

    fn serve(&mut self, peer: PeerId, lane: u16, after: LaneTip, now: SystemTime) {
        let Some(Lane { log, .. }) = self.lanes.get(usize::from(lane)) else { return };
        let Exchange { share, served_at, .. } = &mut self.exchanges[peer.index()];
        share.refill(now.duration_since(std::mem::replace(served_at, now)).unwrap_or_default());
        let answer = if log.passes_through(after) {
            let mut room = self.limits.answer_length();
            let fits = |slot: &&Slot| {
                let weight = slot.batch.weight();
                let fits = weight <= room && share.take(weight + HEADER_TRANSFERS);
                room = room.saturating_sub(weight + HEADER_TRANSFERS);
                fits
            };
            let slots = log.between(after.number, log.held().number).take_while(fits);
            Repair::Batches { lane, batches: slots.map(|slot| slot.batch.clone()).collect() }
        } else {
            let slots =
                log.between(0, log.held().number).take_while(|_| share.take(HEADER_TRANSFERS));
            Repair::Headers { lane, headers: slots.map(|slot| slot.batch.signed).collect() }
        };
        self.actions.push(Action::Send(peer, answer));
    }

    /// Returns whether the answer gave as much as a holder that is honest would have: a full answer,
    /// or all that it claimed. Only new batches count, so a liar gains nothing by giving a little at a
    /// time, or by giving what this node has.
    fn take_batches(
        &mut self,
        from: PeerId,
        Asked { lane, claimed, .. }: Asked,
        batches: Vec<LaneBatch>,
        now: SystemTime,
    ) -> bool {
        let mut given = 0;
        for batch in batches {
            let slot = Slot::new(batch, from, now, Stage::Unchecked);
            let (tip, weight) = (slot.tip, slot.batch.weight());
            let log = &self.lanes[lane.index()].log;
            if log.passes_through(tip) {
                continue;
            }
            if self.append(lane, slot, now).is_some() {
                return false;
            }
            given += weight + HEADER_TRANSFERS;
        }
        let is_full = given + self.limits.batch_length > self.limits.answer_length();
        given > 0 && (is_full || self.lanes[lane.index()].log.end().number >= claimed)
    }

    /// Closes the lane if the headers show a fork, and changes to their version if the cut names it.
    /// Returns whether they did either.
    pub(super) fn take_headers(
        &mut self,
        id: ValidatorIndex,
        headers: &[SignedBatchHeader],
        now: SystemTime,
    ) -> bool {
        let lane = &self.lanes[id.index()];
        if headers.len() as u64 > self.limits.batches_kept {
            return false;
        }
        let gateway = self.epoch.validators()[id.index()].identity;
        let fork =
            if lane.is_closed_at(self.time) { None } else { lane.find_fork(&self.spec, headers) };
        // This node's own batch may be unchecked, and so name any gateway.
        let fork = fork.filter(|proof| proof.0[0].header.gateway == gateway);
        let version = lane.unfound().map_or(&[][..], |sought| leading_to(sought, headers));
        let version = lane.log.rival_part(version);
        // Each header names the one before, so the last signature covers them all.
        let is_genuine = version.last().is_some_and(|last| {
            last.header.gateway == gateway && SignedBatchHeader::are_signed(&self.spec, [last])
        });
        fork.inspect(|&proof| self.close(id, proof));
        if is_genuine {
            let Lane { log, claims, .. } = &mut self.lanes[id.index()];
            let end = log.end();
            log.pin(version);
            if !log.passes_through(end) {
                claims.forget_above(log.committed().number);
                // The log may have taken that version from the batches that came early.
                self.check_at = Some(now);
                return true;
            }
        }
        fork.is_some()
    }

    fn on_fork(&mut self, from: PeerId, proof: ForkProof) {
        // A proof may be true of a validator that has left or has yet to join. No honest node passes that on.
        let Some(lane) = self.epoch.index_of(&proof.0[0].header.gateway) else {
            return self.actions.push(Action::Disconnect(from, "a proof of a fork in no lane"));
        };
        if self.closed_until(&proof) <= self.lanes[lane.index()].closed_until.max(self.time) {
            return;
        }
        match proof.verify(&self.spec) {
            Ok(_) => self.close(lane, proof),
            Err(_) => self.actions.push(Action::Disconnect(from, "a false proof of a fork")),
        }
    }

    /// `proof` has been verified, and convicts `gateway`.
    fn close(&mut self, gateway: ValidatorIndex, proof: ForkProof) {
        let until = self.closed_until(&proof);
        let closed_until = &mut self.lanes[gateway.index()].closed_until;
        *closed_until = until.max(*closed_until);
        self.actions.push(Action::Closed(gateway, Box::new(proof)));
    }

    /// The end of the period after that of the fork.
    ///
    /// It is the same at every node, or a liar could close its lane for the leader alone, and have it
    /// evicted for leaving that lane out. It is round, so that all need pass on only one proof a period.
    fn closed_until(&self, proof: &ForkProof) -> Timestamp {
        let period_ms = (self.limits.interval * CLOSED_INTERVALS / 2).as_millis() as u64;
        Timestamp((proof.birth().min(self.time).0 / period_ms + 2) * period_ms)
    }
}

/// A signed header is about as long as this many transfers.
pub(super) const HEADER_TRANSFERS: u64 = 2;

/// The headers that end with the `sought` one, as far back as each names the one before.
fn leading_to(sought: Sought, headers: &[SignedBatchHeader]) -> &[SignedBatchHeader] {
    let is_last = |signed: &SignedBatchHeader| {
        signed.header.previous.number == sought.number - 1 && sought.is(signed.header.tip())
    };
    let Some(last) = headers.iter().position(is_last) else { return &[] };
    let is_broken =
        |[earlier, later]: &[SignedBatchHeader; 2]| later.header.previous != earlier.header.tip();
    let first = headers[..=last].array_windows().rposition(is_broken).map_or(0, |index| index + 1);
    &headers[first..=last]
}
