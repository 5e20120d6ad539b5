//! How transfers leave a gateway's queues: by its own lane, or by another validator's.

use std::sync::Arc;

use foldhash::HashMap;
use tollway_protocol::{Batch, Block, Timestamp, ValidatorIndex};

use super::{
    BlockTimes,
    backlog::{Backlog, Class},
    forward::{Forwarded, Forwarder, Role},
    lane::{Batching, Fates, Lane, Outgoing, OwnBatch, Returned},
    limits::QUANTUM_TRANSFERS,
    pending::{Stage, key_of},
    review::Reviews,
};
use crate::{
    Source,
    chain::Tip,
    fair_queue::Flows,
    lanes::{Load, Offer, Queued, limits::TICK_MIN},
};

pub(super) struct Outlet {
    /// `None` on a follower, and on a validator until its lane is opened.
    pub lane: Option<Lane>,
    /// The room in that lane which has been on offer, and which guests have not used yet. An offer is
    /// kept even if clients want the room by the time that it is taken up.
    lent: u64,
    /// The same for followers. With only their turns among the clients, what they handed over as a flood
    /// began would take blocks to write, and their light clients would wait behind it.
    lent_to_followers: u64,
    /// Copies that any validator may cause in a block, as it does when it takes transfers back.
    /// From all validators together they come to one equal part.
    tolerated_copies: u64,
    forwarder: Forwarder,
    /// When to forward next, while there is more than the lane can take.
    forward_at: Option<Timestamp>,
    reviews: Reviews,
    pub forwarded: u64,
    pub recalled: u64,
}

impl Outlet {
    pub fn new(seed: u64) -> Self {
        Self {
            lane: None,
            lent: 0,
            lent_to_followers: 0,
            tolerated_copies: 0,
            forwarder: Forwarder::new(seed),
            forward_at: None,
            reviews: Reviews::default(),
            forwarded: 0,
            recalled: 0,
        }
    }

    /// Forgets all but its counts.
    pub fn reset(&mut self, seed: u64) {
        *self = Self { forwarded: self.forwarded, recalled: self.recalled, ..Self::new(seed) };
    }

    pub fn batch<R>(
        &mut self,
        backlog: &mut Backlog<R>,
        tip: &Tip,
        load: &Load,
        now: Timestamp,
    ) -> Option<Batching> {
        let lane = self.lane.as_mut()?;
        self.tolerated_copies = load.equal_part().div_ceil(load.limits.lanes);
        let [clients, guests] =
            [Class::Client, Class::Guest].map(|class| backlog.queue(class).size());
        let copied = backlog.queue(Class::Guest).source_size(Source::COPIERS);
        let held_by_copiers = lane.held_by(Source::COPIERS);
        let for_copiers =
            lane.places_for(Source::COPIERS, load.spare()).max(load.guaranteed(held_by_copiers));
        self.lent = self.lent.max(load.to_lend(clients));
        self.lent_to_followers = self.lent_to_followers.max(load.to_lend(clients));
        let guaranteed = load.guaranteed(lane.held_by(Source::GUESTS) + held_by_copiers);
        let may_go = (guests - copied + copied.min(for_copiers)).min(self.lent.max(guaranteed));
        let count = lane.due(clients + guests, clients + may_go, load, now);
        let for_guests = may_go.min(count.div_ceil(2).max(count.saturating_sub(clients)));
        let places = load.limits.transfers_written().saturating_sub(load.own);
        let (mut outgoing, times) = (Vec::new(), BlockTimes::at(tip, now));
        let followers = backlog.queue(Class::Client).source_size(Source::FORWARDERS);
        let for_followers = count.min(for_guests + followers.min(self.lent_to_followers));
        let rounds = [
            (Class::Guest, None, for_guests),
            (Class::Client, Some(Source::FORWARDERS), for_followers),
            (Class::Client, None, count),
        ];
        let mut taken = 0;
        for (class, only, until) in rounds {
            while taken < until {
                let may_hold = |source| {
                    let has_place = match source {
                        Source::COPIERS => lane.held_by(source) < held_by_copiers + for_copiers,
                        _ => lane.may_hold(source, places - taken),
                    };
                    has_place && only.is_none_or(|only| only == source)
                };
                let next =
                    backlog.dequeue((class, Flows::All), Stage::InLane, may_hold, tip, &times);
                let Some((serial, next)) = next else { break };
                lane.hold(next.caller.source());
                match next.caller.source() {
                    Source::GUESTS | Source::COPIERS => self.lent = self.lent.saturating_sub(1),
                    Source::FORWARDERS => {
                        self.lent_to_followers = self.lent_to_followers.saturating_sub(1);
                    }
                    _ => {}
                }
                taken += u64::from(next.signed.transfer.weight());
                outgoing.push((serial, next));
            }
        }
        lane.batch(in_order_of_sending(outgoing), load)
    }

    pub fn write<R>(&mut self, backlog: &mut Backlog<R>, batches: &mut Vec<OwnBatch>) {
        let lane = self.lane.as_mut().expect("only a lane makes batches");
        for Outgoing { signed, .. } in lane.write(batches) {
            backlog.requeue(key_of(&signed), Stage::InLane);
        }
    }

    pub fn forward<R>(
        &mut self,
        backlog: &mut Backlog<R>,
        tip: &Tip,
        load: &Load,
        now: Timestamp,
        offers: impl FnOnce() -> Vec<Offer>,
    ) -> Vec<(ValidatorIndex, Forwarded)> {
        let kept = self.lane.as_ref().and_then(|lane| lane.room_in_time(load));
        let queue = backlog.queue(Class::Client);
        let mut excess = queue.size().saturating_sub(kept.unwrap_or(0));
        excess = excess.min(queue.size() - queue.source_size(Source::FORWARDERS));
        // No frame brings a new offer sooner.
        let next_tick = now.plus(TICK_MIN);
        let is_waiting = self.forward_at.take().filter(|&at| now < at && at <= next_tick);
        if excess == 0 || is_waiting.is_some() {
            self.forward_at = is_waiting;
            if excess == 0 {
                backlog.drain.note(0, false, load.limits.interval, now);
            }
            return Vec::new();
        }
        self.forward_at = Some(next_tick);
        // Several forwarders can take up one offer, so the lane is the surer way for a light client.
        let (role, flows) = match (&self.lane, kept) {
            (Some(_), Some(_)) => (Role::Validator, Flows::Backlogged),
            (Some(_), None) => (Role::ValidatorWithoutLane, Flows::All),
            (None, _) => (Role::Follower, Flows::All),
        };
        let (mut handed, times) = (Vec::new(), BlockTimes::at(tip, now));
        let forwarded_before = self.forwarded;
        for (offer, room) in self.forwarder.rank(offers(), role, load, now) {
            let count = excess.min(room);
            excess -= count;
            let is_direct = |source| source != Source::FORWARDERS;
            let mut weight = 0;
            let next = |_| {
                if weight >= count {
                    return None;
                }
                let next = backlog.dequeue(
                    (Class::Client, flows),
                    Stage::Forwarded,
                    is_direct,
                    tip,
                    &times,
                )?;
                weight += u64::from(next.1.signed.transfer.weight());
                Some(next)
            };
            let outgoing = in_order_of_sending((0..count).map_while(next).collect());
            if outgoing.is_empty() {
                break;
            }
            self.forwarded += outgoing.len() as u64;
            let forwarded = set_light_apart(backlog, &outgoing);
            self.forwarder.hand(offer, &forwarded, now);
            handed.push((offer.lane, forwarded));
        }
        let forwarded = self.forwarded - forwarded_before;
        let is_blocked = excess > 0 && backlog.queue(Class::Client).size() > 0;
        backlog.drain.note(forwarded, is_blocked, load.limits.interval, now);
        handed
    }

    pub fn recall<R>(
        &mut self,
        backlog: &mut Backlog<R>,
        tip: &Tip,
        load: &Load,
        now: Timestamp,
        ready_batches: impl Fn(ValidatorIndex, u64) -> Vec<Arc<Batch>>,
    ) {
        let Some(overdue) = self.reviews.hold(tip.whole.time, load, now) else { return };
        backlog.overdue = overdue;
        for key in self.forwarder.review(|at| overdue.covers(at, now), ready_batches) {
            backlog.requeue(key, Stage::Forwarded);
            self.recalled += 1;
        }
    }

    /// Parks what this gateway's lane carried, and `block` shows to have failed. What the block
    /// ordered must have left the backlog.
    pub fn follow<R>(&mut self, backlog: &mut Backlog<R>, block: &Block) {
        let returned = self.lane.as_mut().map(|lane| lane.follow(block));
        let Returned { refused, dropped, guests } = returned.unwrap_or_default();
        for (validator, Fates { ordered, refused }) in guests {
            if refused > self.tolerated_copies && 2 * refused > ordered {
                backlog.waste.charge_copier(validator);
            }
        }
        // The others are copies. Anyone can get one ordered through another lane, so nobody is blamed.
        for Outgoing { signed, caller } in &refused {
            if backlog.pending.holds(signed) {
                backlog.waste.charge_signers(caller.source(), &signed.transfer);
            }
        }
        for Outgoing { signed, .. } in refused.iter().chain(&dropped) {
            if backlog.pending.holds(signed) {
                backlog.park(key_of(signed), Stage::InLane);
            }
        }
        let stage_of = |key| backlog.pending.get(key).map(|entry| entry.stage);
        self.forwarder.follow(|&key| stage_of(key) == Some(Stage::Forwarded));
    }

    pub fn queued_for_lane<R>(&self, backlog: &Backlog<R>, load: &Load) -> Option<Queued> {
        let clients = backlog.queue(Class::Client);
        // Copiers cannot take all of the spare room, so what they have queued must not hide it.
        let copied = backlog.queue(Class::Guest).source_size(Source::COPIERS);
        self.lane.as_ref().filter(|lane| lane.is_open(load)).map(|_| Queued {
            transfers: backlog.queued() - copied,
            forwarded: clients.source_size(Source::FORWARDERS),
            addresses: clients.sharing_with(Source::FORWARDERS),
            forwarders: clients.connections(Source::FORWARDERS),
        })
    }

    pub fn wake_at(&self, tip: &Tip, load: &Load, now: Timestamp) -> Option<Timestamp> {
        let lane = self.lane.as_ref().and_then(|lane| lane.wake_at(load, now));
        let review = (self.reviews.next_in(tip.whole.time, load))
            .filter(|_| self.forwarder.is_waiting())
            .map(|wait| now.plus(wait.max(TICK_MIN)));
        [lane, self.forward_at, review].into_iter().flatten().min()
    }
}

/// `outgoing` has just left the clients' queue.
fn set_light_apart<R>(backlog: &Backlog<R>, outgoing: &[Outgoing]) -> Forwarded {
    let flows = Vec::from_iter(
        outgoing.iter().map(|it| backlog.flow(it.caller, it.signed.transfer.signer())),
    );
    let mut counts = HashMap::<_, i64>::default();
    flows.iter().for_each(|&flow| *counts.entry(flow).or_default() += 1);
    let is_emptied = |flow| backlog.queue(Class::Client).first_expiry(flow).is_none();
    let mut forwarded = Forwarded::default();
    for (Outgoing { signed, .. }, flow) in outgoing.iter().zip(flows) {
        if counts[&flow] <= QUANTUM_TRANSFERS && is_emptied(flow) {
            forwarded.light.push(*signed);
        } else {
            forwarded.backlog.push(*signed);
        }
    }
    forwarded
}

/// A request's rows stay together, so that one proof covers them. But each signer's transfers fill its
/// places in order of expiry, since a block pays them in turn until the money runs out.
fn in_order_of_sending(outgoing: Vec<(u64, Outgoing)>) -> Vec<Outgoing> {
    let mut accepted = Vec::from_iter(&outgoing);
    accepted.sort_by_cached_key(|(serial, _)| *serial);
    let mut sent = accepted.clone();
    let transfer = |place: usize| &accepted[place].1.signed.transfer;
    let mut places = Vec::from_iter((0..sent.len()).map(|place| (transfer(place).signer(), place)));
    places.sort_unstable();
    for own in places.chunk_by(|one, other| one.0 == other.0).filter(|own| own.len() > 1) {
        let mut by_expiry = own.to_vec();
        by_expiry.sort_by_key(|&(_, place)| transfer(place).expires_at);
        for (&(_, place), (_, earliest)) in own.iter().zip(by_expiry) {
            sent[place] = accepted[earliest];
        }
    }
    sent.into_iter().map(|&(_, outgoing)| outgoing).collect()
}
