//! Some gateways and a leader, with a real chain and real signatures.

use std::{ops::Range, sync::Arc, time::Duration};

use tollway_protocol::{
    AccountId, Amount, Batch, Block, Code, Payee, Rules, SignedTransfer, Timestamp, Transfer,
    stream::Row,
};

use crate::{
    Caller,
    chain::{
        Update,
        tests::{Node, payment},
    },
    lanes::{limits::POOL_AGE_BLOCKS, mostly_refused},
    mempool::{Checked, Load, Mempool, Notice, Submission, limits::SIGNATURE_BATCH_MAX},
};

pub const BLOCK_MS: u64 = 500;
pub const STEPS_A_BLOCK: u64 = 10;

/// The payer holds 100, and every other account plenty.
pub const PAYER: u32 = 1;
pub const BANK: u32 = 2;
pub const ACCOUNTS: u32 = 20_000;

pub struct Network {
    pub node: Node,
    pub gateways: Vec<Mempool<()>>,
    pub now: Timestamp,
    pub budget: u64,
    pub window: u64,
    /// The batches that wait, oldest first, each with its lane.
    pub pool: Vec<(usize, Arc<Batch>)>,
    /// For each mostly refused batch: its lane, its length, and when the pool drops it.
    rejected: Vec<(usize, u64, u64)>,
    /// How many transfers the lanes have carried, and the rows of which gateways have given notice.
    pub spread: usize,
    pub ordered: Vec<Row>,
    pub released: Vec<Row>,
    /// Batches sent a second time.
    pub resent: usize,
}

impl Network {
    pub fn new(gateways: usize) -> Self {
        let (rules, mut balances) = (Rules::default(), vec![Amount(1_000_000); ACCOUNTS as usize]);
        balances[PAYER as usize] = Amount(100);
        let mut network = Self {
            node: Node::with_balances(rules.k, &balances),
            gateways: (0..gateways).map(|_| Mempool::new(&rules, gateways, 2)).collect(),
            now: Timestamp(0),
            budget: 100_000,
            window: 100_000,
            pool: Vec::new(),
            rejected: Vec::new(),
            spread: 0,
            ordered: Vec::new(),
            released: Vec::new(),
            resent: 0,
        };
        network.publish();
        network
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

    /// The same terms, but expiring at the time of block `height`.
    pub fn expiring(&self, signed: SignedTransfer, height: u64) -> SignedTransfer {
        self.node.sign(Transfer { expires_at: Timestamp(height * BLOCK_MS), ..signed.transfer })
    }

    pub fn load(&self, gateway: usize) -> Load {
        let lengths = self.pool.iter().map(|(lane, it)| (*lane, it.transfers().len() as u64));
        let own = lengths.clone().filter(|it| it.0 == gateway).map(|it| it.1).sum();
        let rejected: u64 = self.rejected.iter().filter(|it| it.0 == gateway).map(|it| it.1).sum();
        Load {
            budget: self.budget,
            own,
            others: lengths.map(|it| it.1).sum::<u64>() - own,
            window: self.window,
            window_free: self.window.saturating_sub(own + rejected / 2),
            batching_delay: Duration::ZERO,
        }
    }

    /// To the first gateway. Gives the submission back if that decides all of it.
    pub fn submit(&mut self, caller: Caller, rows: &[SignedTransfer]) -> Option<Submission<()>> {
        let load = self.load(0);
        self.gateways[0].submit(Submission::new(caller, (), 0, rows), &load, self.now)
    }

    /// Runs the first gateway's next check.
    pub fn check(&mut self) -> Option<Checked<()>> {
        Some(self.gateways[0].next_check()?.run(&self.node.spec, self.now))
    }

    pub fn accept(&mut self, checked: Option<Checked<()>>) -> Vec<Submission<()>> {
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
        let (load, mempool) = (self.load(gateway), &mut self.gateways[gateway]);
        let mut decided = Vec::new();
        for (row, part) in (0..).step_by(SIGNATURE_BATCH_MAX).zip(rows.chunks(SIGNATURE_BATCH_MAX))
        {
            decided.extend(mempool.submit(Submission::new(caller, (), row, part), &load, self.now));
            while let Some(check) = mempool.next_check() {
                decided.extend(mempool.accept(
                    check.run(&self.node.spec, self.now),
                    &load,
                    self.now,
                ));
            }
        }
        let mut refused: Vec<_> = decided.into_iter().flat_map(|it| it.verdict.refused).collect();
        refused.sort_unstable();
        refused
    }

    /// Lets a part of an interval pass. The gateways do not see each other's newest batches.
    pub fn step(&mut self) {
        self.now.0 += BLOCK_MS / STEPS_A_BLOCK;
        let loads: Vec<_> = (0..self.gateways.len()).map(|gateway| self.load(gateway)).collect();
        for (lane, (mempool, load)) in self.gateways.iter_mut().zip(loads).enumerate() {
            let Some(batches) = mempool.cut(&load, self.now).map(|cut| cut.run()) else { continue };
            self.spread += batches.iter().map(|own| own.batch.transfers().len()).sum::<usize>();
            self.pool.extend(batches.iter().map(|own| (lane, own.batch.clone())));
            mempool.sent(batches, self.now);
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

    /// Names the oldest batches that fit and are not mostly refused.
    pub fn lead(&mut self) -> Arc<Block> {
        let (reserve, mut named) = (self.node.reserve(), Vec::<Arc<Batch>>::new());
        for (_, batch) in &self.pool {
            let all = named.iter().chain([batch]).flat_map(|batch| batch.transfers());
            let all: Vec<_> = all.map(|signed| &signed.transfer).collect();
            if all.len() as u64 > self.budget {
                break;
            }
            let (first, refused) = (
                all.len() - batch.transfers().len(),
                reserve.admit(self.next_time(), &all).refused,
            );
            if 2 * refused.iter().filter(|it| it.0 >= first).count() <= batch.transfers().len() {
                named.push(batch.clone());
            }
        }
        self.commit(named, &[])
    }

    /// An interval, and then a block of these transfers from some other lane, and of nothing else.
    pub fn run_elsewhere(&mut self, transfers: &[SignedTransfer]) {
        self.wait_for_block();
        self.commit(transfers.chunks(1024).map(|it| Arc::new(Batch::new(it))).collect(), &[]);
    }

    /// Leaves out whatever does not fit, and the transfers with the `censored` numbers.
    pub fn commit(&mut self, batches: Vec<Arc<Batch>>, censored: &[usize]) -> Arc<Block> {
        let all = batches.iter().flat_map(|batch| batch.transfers()).map(|it| &it.transfer);
        let (numbers, unsigned): (Vec<_>, Vec<_>) =
            all.enumerate().filter(|(number, _)| !censored.contains(number)).unzip();
        let admission = self.node.reserve().admit(self.next_time(), &unsigned);
        let mut omitted: Vec<_> = admission.refused.iter().map(|it| numbers[it.0]).collect();
        omitted.extend(censored);
        let mut numbers = 0..;
        let parts = batches.iter().map(|batch| {
            let indexes = (0..batch.transfers().len() as u16).zip(&mut numbers);
            (batch.clone(), indexes.filter(|it| omitted.contains(&it.1)).map(|it| it.0).collect())
        });
        let height = self.node.reserve().height().0;
        let valid = self.node.child_naming(self.node.top(), height, parts.collect());
        self.node.finalize(&valid);
        self.node.execute_all();
        self.publish();

        let (reserve, time) = (self.node.reserve(), self.next_time());
        self.rejected.retain(|it| it.2 > height);
        self.pool.retain(|(_, batch)| batches.iter().all(|named| named.digest() != batch.digest()));
        let rejected =
            self.pool.extract_if(.., |it| mostly_refused(&reserve, time, &it.1).is_some());
        let until = height + POOL_AGE_BLOCKS;
        self.rejected.extend(rejected.map(|(lane, it)| (lane, it.transfers().len() as u64, until)));
        valid.block
    }

    fn publish(&mut self) {
        for Update { commit, tip, .. } in self.node.updates.drain(..) {
            let block = commit.as_ref().map(|commit| &*commit.block);
            for mempool in &mut self.gateways {
                mempool.update(block, tip.clone(), self.now, |notice| match notice {
                    Notice::Ordered { transfers, .. } => {
                        self.ordered.extend(transfers.iter().map(|it| it.row))
                    }
                    Notice::Released { row, .. } => self.released.push(row),
                    Notice::Resend(_) => self.resent += 1,
                });
            }
        }
    }

    fn next_time(&self) -> Timestamp {
        Timestamp(self.node.chain.ordered().unwrap().time.0 + BLOCK_MS)
    }
}
