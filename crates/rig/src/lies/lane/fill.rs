//! Lies that keep the liar's lane full: what each puts there, how fast, and who is shown it.
//!
//! A lane can serve only one of them at a time. So allies deal them out, and pass them round.

use std::{sync::Arc, time::Duration};

use tollway_core::lanes::{Lanes, Load, Repair};
use tollway_host::Priority;
use tollway_node::Node;
use tollway_p2p::{Channel, PeerId, To};
use tollway_protocol::{AccountId, Batch, SignedTransfer, Transfer, encode};

use super::{Stage, last_chance, write};
use crate::lies::{Liar, Lie, Part, frames, stock::Stock};

const TICK: Duration = Duration::from_millis(20);

/// The most batches in one tick. The transport would drop many more.
const BATCHES_A_TICK_MAX: u64 = 64;

/// How many batch lifetimes a liar keeps to one of its lies.
const TURN_LIFETIMES: u32 = 2;

/// How many equal parts even full blocks take from a lane well within a batch's lifetime.
const PAID_BACKLOG_PARTS: u64 = 6;

/// How many senders a flood has, at most.
const STOCK_TRANSFERS: u32 = 4096;

pub struct Filler {
    pub(super) liar: Arc<Liar>,
    pub(super) node: Node,
    junk: Stock,
    openings: Stock,
    /// How many transfers its pace allows now.
    credit: f64,
    /// How many ambushes it has laid.
    pub(super) ambushes: usize,
}

/// How one lie uses the lane.
struct Filling {
    /// The most transfers that it writes in a block interval, and that it leaves uncommitted.
    pace: u64,
    backlog: u64,
    batch_length: u64,
    /// Whether what the next block leaves expires, so that the room can be filled and checked again.
    is_short_lived: bool,
    audience: Vec<PeerId>,
}

impl Filler {
    pub fn start(liar: &Arc<Liar>, node: &Node) {
        let lies = Vec::from_iter(liar.lies.planned.iter().copied().filter(|lie| lie.fills_lane()));
        let size = STOCK_TRANSFERS.min(liar.flood_rate).max(1) as usize;
        let filler = Self {
            liar: liar.clone(),
            node: node.clone(),
            junk: Stock::new(liar, size, Liar::unpayable),
            openings: Stock::new(liar, size, |liar| liar.sign(liar.own_opening())),
            credit: 0.0,
            ambushes: 0,
        };
        if !lies.is_empty() {
            liar.host.spawn("fill_lane", filler.run(lies));
        }
    }

    async fn run(mut self, lies: Vec<Lie>) {
        let liar = self.liar.clone();
        let lifetime = liar.spec.batch_lifetime();
        // What it signed before a restart has to expire, as an honest gateway's does.
        let first = self.node.tip.find(|tip| Some(tip.as_ref()?.whole.time)).await;
        let opens_at = first.plus(lifetime);
        self.node.tip.until(|tip| tip.as_ref().is_some_and(|it| it.whole.time >= opens_at)).await;
        liar.lies.have_begun.until(|&have_begun| have_begun).await;
        // The gateway may have been signing a batch when it lost the lane.
        liar.host.sleep(TICK).await;
        loop {
            let pause = liar.host.sleep(TICK);
            let turn = liar.lane.lock().time().0 / (lifetime * TURN_LIFETIMES).as_millis() as u64;
            match lies[(turn as usize + liar.rank()) % lies.len()] {
                lie if lie.part() != Part::Flood && !liar.has_seen_load.get() => {}
                lie @ (Lie::Ambush | Lie::ForkLane) => self.ambush(lie).await,
                // Under an honest leader it would only be a customer.
                Lie::Overfill | Lie::OverfillSlightly if !liar.has_term(liar.term()) => {}
                lie @ (Lie::Decoy | Lie::Blindside) => self.decoy(lie).await,
                Lie::Leech => self.leech().await,
                lie => self.fill(lie).await,
            }
            pause.await;
        }
    }

    /// It does its harm only if the liar reads its socket slowly.
    async fn leech(&mut self) {
        let (liar, load) = (self.liar.clone(), self.node.lanes().read(Lanes::load));
        let victims = liar.some_honest(0, liar.epoch().faults());
        if liar.lane.lock().batches.is_empty() {
            let junk = self.openings.take(load.limits.answer_length() as usize).await;
            let batches = self.batches(junk, load.limits.batch_length).await;
            let time = liar.lane.lock().time();
            write(&liar, &self.node, batches, time, &victims);
        }
        let request = Repair::Request { lane: liar.place().0, after: liar.lane.lock().committed };
        liar.wire.send(To::Some(victims), Channel::Gaps, encode(&request).into());
        liar.count(Lie::Leech);
        let refill = load.limits.answer_length() as f64 / load.limits.rate();
        liar.host.sleep(Duration::from_secs_f64(refill).saturating_sub(TICK)).await;
    }

    fn filling(&self, lie: Lie, load: &Load) -> Filling {
        let (liar, limits) = (&self.liar, load.limits);
        // The lane is full again early in each interval, in time for the next cut.
        let flood = Filling {
            pace: 4 * limits.transfers_kept(),
            backlog: limits.transfers_kept(),
            batch_length: limits.batch_length,
            is_short_lived: true,
            audience: frames::audience(liar),
        };
        match lie {
            Lie::CrumbFlood => Filling { batch_length: 1, ..flood },
            Lie::Pad => {
                let part = u64::from(liar.epoch().rules().block_transfers_floor) / limits.lanes;
                let backlog = (3 * (part + limits.batch_length)).min(flood.backlog);
                Filling { backlog, is_short_lived: false, ..flood }
            }
            // One batch that its leader does not cut is enough.
            Lie::StaleFork => Filling { pace: 2, backlog: 1, is_short_lived: false, ..flood },
            Lie::FillPool | Lie::Overfill => Filling { is_short_lived: false, ..flood },
            // More would expire in the lane, which would then get only its equal part.
            Lie::PaidFlood | Lie::HalfPaidFlood | Lie::OverfillSlightly => {
                let backlog = (PAID_BACKLOG_PARTS * load.equal_part()).min(flood.backlog);
                Filling { backlog, is_short_lived: false, ..flood }
            }
            // With one more honest holder, the others would ask for the batches and a cut would name them.
            Lie::Hoard => Filling { audience: liar.some_honest(0, liar.epoch().faults()), ..flood },
            // No faster than it can become ready, or forwarders would take their transfers back early.
            Lie::Bury => Filling { pace: limits.window, ..flood },
            Lie::Scatter => {
                let flood = Filling { audience: frames::bare_quorum(liar), ..flood };
                // No more than the next cut takes, so that it names the newest batches too.
                let part = match self.stage() {
                    Stage::Discredit => return flood,
                    Stage::OneLane if liar.rank() > 0 => 0,
                    Stage::OneLane | Stage::AllLanes => self.part_of_a_block(load),
                };
                Filling { pace: part, backlog: part, is_short_lived: false, ..flood }
            }
            _ => flood,
        }
    }

    fn stage(&self) -> Stage {
        Stage::at(&self.liar, self.liar.lane.lock().time())
    }

    /// The allies fill a block between them.
    pub(super) fn part_of_a_block(&self, load: &Load) -> u64 {
        load.budget.div_ceil(self.liar.liars() as u64).min(load.limits.window)
    }

    /// Writes one tick's batches.
    async fn fill(&mut self, lie: Lie) {
        let (liar, load) = (self.liar.clone(), self.node.lanes().read(Lanes::load));
        let Filling { pace, backlog, batch_length, is_short_lived, audience } =
            self.filling(lie, &load);
        let rate = (pace as f64 / load.limits.interval.as_secs_f64()).min(liar.flood_rate.into());
        self.credit = self.credit.fract() + rate * TICK.as_secs_f64();
        let (time, held, count) = {
            let mut lane = liar.lane.lock();
            let batches = load.limits.batches_kept.saturating_sub(lane.batches.len() as u64);
            let room = backlog.saturating_sub(lane.transfers());
            let count = room.min(batches.min(BATCHES_A_TICK_MAX) * batch_length);
            if !lane.is_clear(liar.host.clock()) {
                return;
            }
            (lane.time(), lane.transfers(), count.min(self.credit as u64) as usize)
        };
        if count == 0 {
            return;
        }
        let transfers = self.transfers(lie, count, held, &load).await;
        let batches = self.batches(transfers, batch_length).await;
        // A commit may have emptied the lane meanwhile.
        if liar.lane.lock().time() == time {
            let birth = if is_short_lived { last_chance(&liar, time) } else { time };
            let written = write(&liar, &self.node, batches, birth, &audience);
            // A leader's lie counts for each cut.
            written.iter().filter(|_| !lie.is_told_as_leader()).for_each(|_| liar.count(lie));
        }
    }

    /// So many transfers, to go behind those that the lane has `held`.
    pub(super) async fn transfers(
        &mut self,
        lie: Lie,
        count: usize,
        held: u64,
        load: &Load,
    ) -> Vec<SignedTransfer> {
        let liar = self.liar.clone();
        if matches!(lie, Lie::Overfill | Lie::OverfillSlightly | Lie::PaidFlood) {
            let pay = move || liar.sign_own((0..count).map(|_| liar.own_payment()));
            return self.liar.host.compute(Priority::Intake, pay).await;
        }
        let stock = if lie == Lie::Hoard { &mut self.openings } else { &mut self.junk };
        let mut transfers = stock.take(count).await;
        let mut replace = |first: Vec<SignedTransfer>| {
            transfers.iter_mut().zip(first).for_each(|(junk, signed)| *junk = signed);
        };
        match lie {
            Lie::ReplayFlood => replace(liar.memory.lock().copies(&liar, count)),
            // That far back in the lane, a full block leaves them out.
            Lie::Bury if held >= 2 * load.equal_part() => {
                replace(std::mem::take(&mut liar.memory.lock().forwarded));
            }
            // The lane waits for this account for ever. What follows still counts as on its way to a
            // block, so honest gateways keep to their equal parts.
            Lie::FillPool if held == 0 => {
                let transfer = Transfer { from: AccountId(u32::MAX), ..liar.payment() };
                transfers[0].transfer = transfer;
            }
            // Each fails the joint check of whatever honest batches it is checked with.
            Lie::ForgeryFlood => {
                let lasts = transfers.iter_mut().rev().step_by(load.limits.batch_length as usize);
                lasts.for_each(|signed| signed.transfer = liar.payment());
            }
            Lie::Scatter if self.stage() == Stage::Discredit => {}
            // One refusal is enough for a batch to be hashed and stored a second time.
            Lie::Scatter | Lie::Ambush | Lie::HalfPaidFlood => {
                let length =
                    if lie == Lie::HalfPaidFlood { 2 } else { load.limits.batch_length as usize };
                let pay = move || {
                    let mut payments = liar.sign_own((0..count).map(|_| liar.own_payment()));
                    for slot in (1..count).step_by(length) {
                        payments[slot] = transfers[slot];
                    }
                    payments
                };
                return self.liar.host.compute(Priority::Intake, pay).await;
            }
            _ => {}
        }
        transfers
    }

    pub(super) async fn batches(
        &self,
        transfers: Vec<SignedTransfer>,
        length: u64,
    ) -> Vec<Arc<Batch>> {
        let hash =
            move || transfers.chunks(length as usize).map(Batch::new).map(Arc::new).collect();
        self.liar.host.compute(Priority::Intake, hash).await
    }
}
