//! The cuts that a lying leader makes of its node's honest one, and the blocks that it proposes.
//!
//! It proposes the block that a voter would derive if it skipped the one check that the lie is about.
//! So nothing but that check stands between the lie and the ledger.

use std::{sync::Arc, time::Duration};

use tollway_core::{
    chain::Stem,
    lanes::{Budget, Cut, CutKind, Lanes, Named, Reach, limits::OVERFULL_BUDGETS},
    voter::{earliest_time, majority},
};
use tollway_ledger::Reserve;
use tollway_node::Node;
use tollway_p2p::PeerId;
use tollway_protocol::{
    Batch, BatchHeader, Block, Hash, Header, SignedTransfer, Slice, Timestamp, limits::SLICES,
};

use super::{
    Liar, Lie, Part,
    lane::{self, last_chance},
    liar::is_victim,
};

const HOUR: Duration = Duration::from_secs(3600);
const MILLISECOND: Duration = Duration::from_millis(1);

/// How much smaller a voter may find the budget, as a part of it.
const BUDGET_DOUBT: f64 = 0.05;

/// Each pays the same for a minority's block, so more would only slow a network on one machine.
const MINORITY_MAX: usize = 2;

#[derive(Clone)]
pub struct Draft {
    liar: Arc<Liar>,
    node: Node,
    pub parent: Arc<Block>,
    stem: Stem,
    reserve: Reserve,
    pub cut: Cut,
    /// For each lane, the batches to name.
    runs: Vec<Vec<(BatchHeader, Arc<Batch>)>>,
    keeps: Keeps,
    false_root: Option<Hash>,
}

/// Which of the named transfers the proposed block holds.
#[derive(Clone, Copy)]
enum Keeps {
    Admitted,
    All,
    Nothing,
}

/// A proposal, and who gets it.
pub struct Showing {
    pub cut: Cut,
    pub header: Header,
    pub audience: Vec<PeerId>,
    /// Those of the audience that get the votes, and not the cut.
    pub left_to_follow: Vec<PeerId>,
}

impl Draft {
    /// `None` if the node has moved on since it made the cut.
    pub fn recall(liar: &Arc<Liar>, node: &Node, cut: Cut) -> Option<Self> {
        let chain = node.blocks();
        let stem = chain.stem(cut.parent)?;
        let (parent, reserve) = (stem.parent.clone(), chain.reserve_after(&stem)?);
        let Named(runs) =
            node.lanes().read(|lanes, _| lanes.named(&cut, stem.last().compact()))?.ok()?;
        let (liar, node) = (liar.clone(), node.clone());
        Some(Self {
            liar,
            node,
            parent,
            stem,
            reserve,
            cut,
            runs,
            keeps: Keeps::Admitted,
            false_root: None,
        })
    }

    /// `payments` are the liar's own, for the lies that need many valid transfers. The slow lies
    /// have the block voted for at `last_moment`.
    pub fn falsify(
        mut self,
        lie: Lie,
        payments: &[SignedTransfer],
        last_moment: Timestamp,
    ) -> Vec<Showing> {
        let (liar, time) = (self.liar.clone(), self.cut.time);
        let (rules, birth) = (liar.epoch().rules(), last_chance(&liar, self.parent.header().time));
        let mut audience = [liar.honest.as_slice(), &liar.allies].concat();
        // Voters wait until their clocks allow this date, and the next leader waits until it has come.
        let ahead = time.max(last_moment.plus(rules.clock_tolerance()));
        match lie {
            Lie::Stall | Lie::JustInTime | Lie::LeaveOut | Lie::LeaveOutForGood => {}
            Lie::Equivocate => return self.double(),
            Lie::Late => self.redate(ahead),
            Lie::SlowProposal | Lie::Postpone => self.empty(ahead),
            Lie::SlowQuorum => {
                self.empty(ahead);
                audience =
                    liar.some_honest(liar.roll(liar.honest.len()), liar.honest_in_a_quorum());
            }
            Lie::BareMajority => {
                let needed = majority(liar.epoch().validators().len()).saturating_sub(liar.liars());
                let (shown, rest) = liar.honest.split_at(needed);
                let holders = [shown, &liar.allies].concat();
                self.add(&[liar.sign(liar.own_payment())], birth, &holders);
                return vec![Showing { left_to_follow: rest.to_vec(), ..self.show(audience) }];
            }
            Lie::Overfill => self.fill(rules.block_transfers_max),
            Lie::OverfillSlightly => {
                let budget = self.node.lanes().read(Lanes::budget).shared as f64;
                let most = (budget * (OVERFULL_BUDGETS - BUDGET_DOUBT)) as u32;
                self.fill(most.min(rules.block_transfers_max));
            }
            Lie::Backdate | Lie::Lapse | Lie::Bide => {
                let (parent, now) = (self.parent.header(), liar.host.now());
                if lie == Lie::Lapse && now >= parent.time.plus(rules.batch_lifetime()) {
                    self.empty(now);
                } else {
                    self.redate(earliest_time(rules, parent));
                    self.fill(rules.block_transfers_floor.min(rules.block_transfers_max));
                }
            }
            Lie::MinorityBlock => {
                let count = liar.honest_in_a_quorum().saturating_sub(1).min(MINORITY_MAX);
                audience = liar.some_honest(0, count);
                self.add(&payments[..self.room().min(payments.len())], birth, &audience);
            }
            Lie::Censor => {
                for run in &mut self.runs {
                    let is_wanted = |batch: &Batch| !batch.transfers().iter().any(is_victim);
                    run.truncate(run.iter().take_while(|(_, batch)| is_wanted(batch)).count());
                }
            }
            Lie::Smother => self.keeps = Keeps::Nothing,
            Lie::Withhold => self.add(&[liar.unpayable()], birth, &[]),
            Lie::Unpayable => {
                self.add(&[liar.unpayable()], birth, &audience);
                self.keeps = Keeps::All;
            }
            Lie::Repeated => {
                self.add(&[self.repeat()], birth, &audience);
                self.keeps = Keeps::All;
            }
            Lie::Expired => {
                self.add(&[liar.sign(liar.own_payment())], birth.minus(MILLISECOND), &audience)
            }
            Lie::Forged => self.add(&[liar.forgery(liar.unpayable().signature)], birth, &audience),
            Lie::Oversized => {
                let admitted: u64 = self.body().iter().map(|(_, batch)| batch.weight()).sum();
                let room = u64::from(rules.block_transfers_max).saturating_sub(admitted) as usize;
                self.add(&payments[..(room + 1).min(payments.len())], birth, &audience)
            }
            Lie::Bloated => self.add(&vec![liar.unpayable(); self.room()], birth, &audience),
            Lie::FalseRoot => self.false_root = Some(Hash(liar.noise())),
            Lie::PastTime => self.cut.time = time.minus(HOUR),
            Lie::FutureTime => self.cut.time = time.plus(HOUR),
            Lie::HastyTime => {
                let earliest = earliest_time(rules, self.parent.header());
                self.cut.time = earliest.minus(MILLISECOND);
            }
            _ if lie.part() == Part::Slices => return vec![self.falsify_slice(lie, audience)],
            _ => unreachable!("{lie} is not a leader's lie"),
        }
        vec![self.show(audience)]
    }

    /// Where the lie does not apply, the cut stays honest.
    fn falsify_slice(mut self, lie: Lie, mut audience: Vec<PeerId>) -> Showing {
        let (liar, last) = (self.liar.clone(), self.stem.last().header().slice());
        let rules = *self.reserve.rules();
        match (lie, last, self.cut.slice()) {
            (Lie::RewriteSlice, Some(_), _) => {
                (self.stem.open, self.cut.parent) = (None, self.parent.hash());
                self.empty(self.cut.time);
            }
            (Lie::RedateSlice, Some(_), _) => self.cut.time = self.cut.time.plus(MILLISECOND),
            (Lie::WithholdSlice, _, Some(_)) => {
                audience =
                    liar.some_honest(liar.roll(liar.honest.len()), liar.honest_in_a_quorum());
            }
            (Lie::NeverClose, _, None) => self.cut.kind = CutKind::Slice(SLICES - 1),
            (Lie::PostdateSlice, None, _) if rules.slices() > 1 => {
                let ahead =
                    rules.clock_tolerance() + rules.block_interval() - rules.slice_spacing();
                self.empty(self.cut.time.max(liar.host.now().plus(ahead)));
                self.cut.kind = CutKind::Slice(1);
            }
            (Lie::CloseEarly, Some(_), _) => self.cut.kind = CutKind::Close,
            _ => return self.show(audience),
        }
        liar.count(lie);
        self.show(audience)
    }

    fn empty(&mut self, time: Timestamp) {
        self.runs.iter_mut().for_each(Vec::clear);
        self.redate(time);
    }

    /// A block's first slice has fixed its time.
    fn redate(&mut self, time: Timestamp) {
        if self.stem.open.is_none() {
            self.cut.time = time;
        }
    }

    /// Cuts as an honest leader would if the budget were `most`. Since that is fair to every
    /// lane, only the time that it takes can count against the liar.
    fn fill(&mut self, most: u32) {
        let last = self.stem.last();
        let named = self.node.lanes().update(|lanes, now| {
            let reaches = lanes.choose(&self.stem, Budget::of(most.into()), self.cut.salt, now);
            lanes.named(&Cut { reaches, ..self.cut.clone() }, last.compact())
        });
        if let Some(Ok(Named(runs))) = named {
            self.runs = runs;
        }
    }

    /// The allies and the larger half of the honest validators are just a quorum.
    fn double(self) -> Vec<Showing> {
        let mut twin = self.clone();
        twin.cut.time = twin.cut.time.plus(MILLISECOND);
        let mut honest = self.liar.honest.clone();
        honest.sort_by_cached_key(|_| self.liar.host.random());
        let smaller = honest.split_off(honest.len().div_ceil(2));
        vec![twin.show(honest), self.show(smaller)]
    }

    /// A transfer of the parent or of this cut. With none, it makes do with any that is refused.
    fn repeat(&self) -> SignedTransfer {
        let named = self.runs.iter().flatten().map(|(_, batch)| batch.transfers()[0]);
        let all = Vec::from_iter(self.parent.transfers().copied().take(1).chain(named.take(1)));
        if all.is_empty() { self.liar.unpayable() } else { all[self.liar.roll(all.len())] }
    }

    /// How many more transfers a valid cut may name.
    fn room(&self) -> usize {
        let named = self.runs.iter().flatten().map(|(_, batch)| batch.transfers().len());
        (self.liar.epoch().rules().block_transfers_max as usize).saturating_sub(named.sum())
    }

    /// Writes as many of `transfers` as nodes keep in the liar's lane, and names the whole lane.
    fn add(&mut self, transfers: &[SignedTransfer], birth: Timestamp, audience: &[PeerId]) {
        let Self { liar, node, stem, runs, .. } = self;
        let room = liar.limits.transfers_kept().saturating_sub(liar.lane.lock().transfers());
        let transfers = &transfers[..transfers.len().min(room as usize)];
        let batches = transfers.chunks(liar.limits.batch_length as usize).map(Batch::new);
        lane::write(liar, node, batches.map(Arc::new).collect(), birth, audience);
        let taken = stem.last().compact().lane(liar.place().index()).number;
        let lane = liar.lane.lock();
        let batches = lane.batches.iter().map(|(sent, batch)| (sent.signed.header, batch.clone()));
        runs[liar.place().index()] =
            batches.filter(|(header, _)| header.previous.number >= taken).collect();
    }

    fn show(mut self, audience: Vec<PeerId>) -> Showing {
        let mut tips = Vec::new();
        for (lane, run) in self.runs.iter().enumerate() {
            let tip =
                run.last().map_or(self.stem.last().compact().lane(lane), |(last, _)| last.tip());
            self.cut.reaches[lane] =
                Reach { batches: run.len() as u16, tag: self.cut.salt.tag(tip.hash) };
            tips.push(tip);
        }
        let (body, rules) = (self.body(), self.liar.epoch().rules());
        if rules.k == 0 {
            let signed = body.iter().flat_map(|(_, batch)| batch.transfers());
            let transfers = Vec::from_iter(signed.clone().map(|signed| &signed.transfer));
            if let Ok(after) = self.reserve.base().execute(rules, self.cut.time, &transfers) {
                self.cut.carried = *after.salted_by(rules.version, signed).summary();
            }
        }
        if let Some(root) = self.false_root {
            self.cut.carried.balances_root = root;
        }
        let Cut { view, time, carried, .. } = self.cut;
        let earlier = self.stem.batches().map(|(lane, batch)| (lane, batch.clone()));
        let body = earlier.chain(body).collect();
        let block = Block::seal(self.parent.header(), view, time, carried, body, tips);
        let header = match self.cut.slice() {
            Some(number) => Slice::of(block, number).header().clone(),
            None => block.header().clone(),
        };
        Showing { cut: self.cut, header, audience, left_to_follow: Vec::new() }
    }

    /// The block's batches, each with its lane, as [`tollway_core::voter::derive`] would order them.
    fn body(&self) -> Vec<(u16, Arc<Batch>)> {
        let (first, lanes) = (self.parent.height().next().0 as usize, self.runs.len());
        let of_lane = |lane: usize| self.runs[lane].iter().map(move |it| (lane as u16, &it.1));
        let named = Vec::from_iter((first..first + lanes).map(|at| at % lanes).flat_map(of_lane));
        let transfers = named.iter().flat_map(|(_, batch)| batch.transfers());
        let transfers = Vec::from_iter(transfers.map(|signed| &signed.transfer));
        let left_out: Vec<usize> = match self.keeps {
            Keeps::Admitted => {
                let refused = self.reserve.admit(self.cut.time, &transfers).refused;
                refused.into_iter().map(|(index, _)| index).collect()
            }
            Keeps::All => Vec::new(),
            Keeps::Nothing => return Vec::new(),
        };
        let (mut body, mut start) = (Vec::new(), 0);
        for (lane, batch) in named {
            let is_left_out = |slot: &usize| left_out.binary_search(&(start + slot)).is_ok();
            let slots = Vec::from_iter((0..batch.transfers().len()).filter(is_left_out));
            start += batch.transfers().len();
            let kept = if slots.is_empty() {
                Some(batch.clone())
            } else {
                batch.without(&slots).map(Arc::new)
            };
            body.extend(kept.map(|batch| (lane, batch)));
        }
        body
    }
}
