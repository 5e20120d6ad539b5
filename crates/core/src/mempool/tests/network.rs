//! Some gateways and a leader, with a real chain, real lanes' writers and real signatures.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use foldhash::HashMap;
use tollway_protocol::{
    AccountId, Amount, Batch, BatchHeader, Block, Code, Hash, Height, Payee, Rules, SignedTransfer,
    Timestamp, Transfer, ValidatorIndex, Version, stream::Row,
};

use crate::{
    Caller, PeerId, Roster, Source,
    chain::{
        Update,
        tests::{Node, payment},
    },
    lanes::{Checkers, LaneLimits, Load, Named, Offer},
    mempool::{
        Checked, Forwarded, Mempool, Notice, OwnBatch, Submission, limits::SIGNATURE_BATCH_MAX,
    },
    voter::derive,
};

pub const CHECKERS: Checkers = Checkers { threads: 2, size: 2048 };
pub const BLOCK_MS: u64 = 500;
pub const STEPS_A_BLOCK: u64 = 10;
const STEP_MS: u64 = BLOCK_MS / STEPS_A_BLOCK;
const TICK_MS: u64 = 5;

/// How many blocks may name a batch. A test starts after so many, when the lanes have opened.
pub const LIFETIME_BLOCKS: u64 = 8;
pub const START: Height = Height(LIFETIME_BLOCKS);

/// The payer holds 100, and every other account plenty.
pub const PAYER: u32 = 1;
pub const BANK: u32 = 2;
pub const ACCOUNTS: u32 = 20_000;

type Run = Vec<(BatchHeader, Arc<Batch>)>;

pub struct Network {
    pub node: Node,
    /// The validators, and then a follower. A request's handle is its caller.
    pub gateways: Vec<Mempool<Caller>>,
    pub limits: LaneLimits,
    pub now: Timestamp,
    pub budget: u64,
    pub is_budget_a_guess: bool,
    /// By validator: the batches that wait.
    pub lanes: Vec<Run>,
    written_at: HashMap<Hash, Timestamp>,
    /// Validators that offer no room to forwarders.
    pub silent: Vec<usize>,
    /// Validators that ignore what is forwarded to them, and those whose lanes no block takes.
    pub dropping: Vec<usize>,
    pub burying: Vec<usize>,
    /// From whom and to whom each transfer has been forwarded.
    pub forwarded: Vec<(usize, usize)>,
    in_transit: Vec<(usize, ValidatorIndex, Forwarded)>,
    /// How many transfers the lanes have carried, and the rows of which clients have had notice.
    pub spread: usize,
    pub ordered: Vec<Row>,
    pub released: Vec<Row>,
}

impl Network {
    pub fn new(validators: usize) -> Self {
        Self::with_rules(validators, Rules::default())
    }

    pub fn with_window(validators: usize, window: u32) -> Self {
        let lanes_transfers_max = window * validators as u32;
        Self::with_rules(validators, Rules { lanes_transfers_max, ..Rules::default() })
    }

    pub fn with_fares() -> Self {
        Self::with_rules(1, Rules { version: Version::FARES, ..Rules::default() })
    }

    pub fn with_mandates() -> Self {
        Self::with_rules(1, Rules { version: Version::MANDATES, ..Rules::default() })
    }

    fn with_rules(validators: usize, rules: Rules) -> Self {
        let mut balances = vec![Amount(1_000_000); ACCOUNTS as usize];
        balances[PAYER as usize] = Amount(100);
        let mut network = Self {
            node: Node::among(validators, rules, &balances),
            gateways: (0..=validators)
                .map(|seed| Mempool::new(roster(validators), CHECKERS, seed as u64))
                .collect(),
            limits: LaneLimits::new(&rules, validators),
            now: Timestamp(START.0 * BLOCK_MS),
            budget: 100_000,
            is_budget_a_guess: false,
            lanes: vec![Vec::new(); validators],
            written_at: HashMap::default(),
            silent: Vec::new(),
            dropping: Vec::new(),
            burying: Vec::new(),
            forwarded: Vec::new(),
            in_transit: Vec::new(),
            spread: 0,
            ordered: Vec::new(),
            released: Vec::new(),
        };
        for (me, mempool) in (0..validators as u16).map(ValidatorIndex).zip(&mut network.gateways) {
            mempool.open_lane(network.node.spec.epoch_at(Height::GENESIS), me, 0);
        }
        network.publish();
        (0..START.0).for_each(|_| _ = network.commit_elsewhere(&[]));
        network
    }

    /// Its lane opens again a lifetime later.
    pub fn restart(&mut self, validator: usize) {
        let mut mempool = Mempool::new(roster(self.lanes.len()), CHECKERS, 0);
        let view = self.node.block(self.node.top()).header().view;
        mempool.update(None, self.gateways[validator].tip.clone(), self.now, |_| {});
        mempool.open_lane(
            self.node.spec.epoch_at(Height::GENESIS),
            ValidatorIndex(validator as u16),
            view,
        );
        self.gateways[validator] = mempool;
    }

    pub fn follower(&self) -> usize {
        self.lanes.len()
    }

    /// Its worst-case debit is `debit`, and it lives for 100 blocks. The bank pays the payer.
    pub fn payment(&self, from: u32, id: u32, debit: u64) -> SignedTransfer {
        self.node.sign(Transfer {
            to: Payee::Account(AccountId(if from == BANK { PAYER } else { BANK })),
            expires_at: Timestamp(self.now.0 + 100 * BLOCK_MS),
            ..payment(from, id, debit).transfer
        })
    }

    pub fn fares(&self, riders: Range<u32>) -> Vec<SignedTransfer> {
        riders.map(|rider| self.payment(rider, 0, 2)).collect()
    }

    /// The same terms, but expiring so many `blocks` after the start.
    pub fn expiring(&self, signed: SignedTransfer, blocks: u64) -> SignedTransfer {
        let expires_at = Timestamp((START.0 + blocks) * BLOCK_MS);
        self.node.sign(Transfer { expires_at, ..signed.transfer })
    }

    pub fn load(&self, gateway: usize) -> Load {
        let all: u64 = self.lanes.iter().map(|run| length(run)).sum();
        let own = self.lanes.get(gateway).map_or(0, |run| length(run));
        self.load_beside(gateway, all - own)
    }

    /// Frames go at the end of each step.
    fn load_beside(&self, gateway: usize, others: u64) -> Load {
        let time = self.node.chain.ordered().unwrap().time;
        Load {
            limits: self.limits,
            budget: self.budget,
            executable: self.budget,
            sharers: self.limits.lanes,
            is_budget_a_guess: self.is_budget_a_guess,
            own: self.lanes.get(gateway).map_or(0, |run| length(run)),
            others,
            rivals: others,
            time,
            intervals: self.now.since(time).div_duration_f64(self.limits.interval),
            intervals_max: 1.25,
            head_start: 0.25,
            usual_wait: self.usual_wait(),
            next_frame_in: Duration::from_millis(self.now.0.next_multiple_of(STEP_MS) - self.now.0),
            gathering: Duration::ZERO,
            is_crowded: false,
            is_wasteful: false,
            is_closed: false,
        }
    }

    fn usual_wait(&self) -> Duration {
        let wait = |run: &Run| Some(self.now.since(*self.written_at.get(&run.first()?.0.root)?));
        let mut waits = Vec::from_iter(self.lanes.iter().map(|run| wait(run).unwrap_or_default()));
        *waits.select_nth_unstable((self.lanes.len() - 1) / 2).1
    }

    /// To the first gateway. Gives the submission back if that decides all of it.
    pub fn submit(
        &mut self,
        caller: Caller,
        rows: &[SignedTransfer],
    ) -> Option<Submission<Caller>> {
        let load = self.load(0);
        self.gateways[0].submit(Submission::new(caller, caller, 0, rows), &load, self.now)
    }

    /// Runs the first gateway's next check.
    pub fn check(&mut self) -> Option<Checked<Caller>> {
        Some(self.gateways[0].next_check(self.now)?.run(&self.node.spec, self.now))
    }

    pub fn accept(&mut self, checked: Option<Checked<Caller>>) -> Vec<Submission<Caller>> {
        let load = self.load(0);
        self.gateways[0].accept(checked.unwrap(), &load, self.now)
    }

    /// Returns the refused rows.
    pub fn offer(
        &mut self,
        gateway: usize,
        caller: Caller,
        rows: &[SignedTransfer],
    ) -> Vec<(Row, Code)> {
        let (load, now, mempool) = (self.load(gateway), self.now, &mut self.gateways[gateway]);
        let mut decided = Vec::new();
        for (row, part) in (0..).step_by(SIGNATURE_BATCH_MAX).zip(rows.chunks(SIGNATURE_BATCH_MAX))
        {
            decided.extend(mempool.submit(Submission::new(caller, caller, row, part), &load, now));
            while let Some(check) = mempool.next_check(now) {
                decided.extend(mempool.accept(check.run(&self.node.spec, now), &load, now));
            }
        }
        let mut refused: Vec<_> = decided.into_iter().flat_map(|it| it.verdict.refused).collect();
        refused.sort_unstable();
        refused
    }

    /// Lets a part of an interval pass. Gateways see one another as they were when it began.
    pub fn step(&mut self) {
        let loads = Vec::from_iter((0..self.gateways.len()).map(|gateway| self.load(gateway)));
        let offers = Vec::from_iter((0..self.lanes.len()).filter_map(|lane| {
            let queued = self.gateways[lane].queued_for_lane(&loads[lane])?;
            let (room, end) = (loads[lane].offer(queued), self.end(lane));
            Some(Offer { lane: ValidatorIndex(lane as u16), room, end })
                .filter(|_| !self.silent.contains(&lane))
        }));
        for _ in 0..STEP_MS / TICK_MS {
            self.now.0 += TICK_MS;
            for (from, to, transfers) in std::mem::take(&mut self.in_transit) {
                if !self.dropping.contains(&to.index()) {
                    for (caller, rows) in transfers.by_caller(PeerId(from as u16)) {
                        self.offer(to.index(), caller, &rows);
                    }
                }
            }
            for (gateway, load) in loads.iter().enumerate() {
                self.tick(gateway, load.others, &offers);
            }
        }
    }

    fn tick(&mut self, gateway: usize, others: u64, offers: &[Offer]) {
        let (load, now) = (self.load_beside(gateway, others), self.now);
        let Self { gateways, lanes, node, .. } = self;
        gateways[gateway].recall(&load, now, |lane, after| {
            let later =
                lanes[lane.index()].iter().filter(|(header, _)| header.tip().number > after);
            later.map(|(_, batch)| batch.clone()).collect()
        });
        if let Some(batching) = gateways[gateway].batch(&load, now) {
            let batches = batching.run(&node.spec, &node.identities[gateway]);
            for OwnBatch { sent, batch, .. } in gateways[gateway].write(batches) {
                self.spread += batch.transfers().len();
                self.written_at.insert(sent.signed.header.root, now);
                lanes[gateway].push((sent.signed.header, batch));
            }
        }
        let of_others = || offers.iter().copied().filter(|offer| offer.lane.index() != gateway);
        for (to, transfers) in gateways[gateway].forward(&load, now, || of_others().collect()) {
            self.forwarded.extend(transfers.transfers().map(|_| (gateway, to.index())));
            self.in_transit.push((gateway, to, transfers));
        }
    }

    pub fn wait_for_block(&mut self) {
        (0..STEPS_A_BLOCK).for_each(|_| self.step());
    }

    /// An interval, and then an honest leader's block.
    pub fn run(&mut self) -> Arc<Block> {
        self.wait_for_block();
        self.lead()
    }

    /// Names batches up to the budget, always from the lane that has had least.
    pub fn lead(&mut self) -> Arc<Block> {
        let mut open = VecDeque::from_iter(0..self.lanes.len());
        open.rotate_left(self.node.reserve().height().0 as usize % self.lanes.len());
        open.retain(|lane| !self.burying.contains(lane));
        let (mut counts, mut total) = (vec![0; self.lanes.len()], 0);
        while let Some(&lane) =
            open.iter().min_by_key(|&&lane| length(&self.lanes[lane][..counts[lane]]))
        {
            match self.lanes[lane].get(counts[lane]).map(|(header, _)| u64::from(header.length)) {
                Some(next) if total + next <= self.budget => {
                    (total, counts[lane]) = (total + next, counts[lane] + 1)
                }
                _ => open.retain(|&other| other != lane),
            }
        }
        self.commit(&counts, &[])
    }

    /// An interval, and then a block of these transfers from some other lane, and of nothing else.
    pub fn run_elsewhere(&mut self, transfers: &[SignedTransfer]) {
        self.wait_for_block();
        self.commit_elsewhere(transfers);
    }

    pub fn commit_elsewhere(&mut self, transfers: &[SignedTransfer]) -> Arc<Block> {
        self.commit(&vec![0; self.lanes.len()], transfers)
    }

    /// An interval, and then a block of all that waits. Some other lane has `first`, and comes first.
    pub fn name_all(&mut self, first: &[SignedTransfer]) -> Arc<Block> {
        self.wait_for_block();
        self.commit(&Vec::from_iter(self.lanes.iter().map(Vec::len)), first)
    }

    /// Derives a block from so many batches of each lane, after `elsewhere` in a lane beyond them all.
    pub fn commit(&mut self, counts: &[usize], elsewhere: &[SignedTransfer]) -> Arc<Block> {
        let parent = self.node.block(self.node.top());
        let (height, birth) = (parent.height().next().0, parent.header().time);
        let named = self.lanes.iter_mut().zip(counts);
        let mut runs: Vec<Run> = named.map(|(run, &count)| run.drain(..count).collect()).collect();
        if !elsewhere.is_empty() {
            // A block starts from the lane whose number is its height, if there is one.
            let lane = runs.len().max(height as usize);
            let mut tip = parent.compact().lane(lane);
            runs.resize(lane, Vec::new());
            runs.push(Vec::from_iter(elsewhere.chunks(1024).map(|transfers| {
                let header = self.node.batch(0, tip, birth, transfers).signed.header;
                tip = header.tip();
                (header, Arc::new(Batch::new(transfers)))
            })));
        }
        let cut = self.node.cut(parent.hash(), height, &[], &[]);
        let body = derive(&self.node.reserve(), &parent.into(), cut.time, &Named(runs)).unwrap();
        let valid = body.seal(&cut).into_whole().unwrap();
        self.node.finalize(&valid);
        self.node.execute_all();
        self.publish();

        let rules = &self.node.spec.genesis().rules;
        for run in &mut self.lanes {
            if run.first().is_some_and(|(oldest, _)| !rules.is_batch_live(oldest.birth, cut.time)) {
                run.clear();
            }
        }
        valid.block
    }

    /// The number of a lane's last batch.
    fn end(&self, lane: usize) -> u64 {
        self.node.block(self.node.top()).compact().lane(lane).number + self.lanes[lane].len() as u64
    }

    fn publish(&mut self) {
        let is_client = |caller: Caller| caller.source() != Source::FORWARDERS;
        for Update { commit, tip, .. } in self.node.updates.drain(..) {
            let block = commit.as_ref().map(|commit| &*commit.block);
            for mempool in &mut self.gateways {
                mempool.update(block, tip.clone(), self.now, |notice| match notice {
                    Notice::Ordered { transfers, .. } => {
                        let of_clients = transfers.iter().filter(|one| is_client(one.submitter));
                        self.ordered.extend(of_clients.map(|one| one.row))
                    }
                    Notice::Released { submitter, row, .. } => {
                        self.released.extend(is_client(submitter).then_some(row))
                    }
                });
            }
        }
    }
}

fn length(run: &[(BatchHeader, Arc<Batch>)]) -> u64 {
    run.iter().map(|(header, _)| u64::from(header.length)).sum()
}

/// The validators, and then one follower.
fn roster(validators: usize) -> Roster {
    Roster::new((0..validators as u16).map(PeerId), validators + 1)
}
