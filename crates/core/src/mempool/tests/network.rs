//! Some gateways and a leader, with a real ledger and real signatures.

use std::{ops::Range, sync::Arc, time::Duration};

use tollway_ledger::{LiveIds, Reserve, State, Summary};
use tollway_protocol::{
    AccountId, Amount, Batch, Block, ChainSpec, Code, CompactBlock, Entry, Genesis, Hash, Header,
    Payee, Rules, SecretKey, SignedTransfer, Timestamp, Transfer, TransferId, ValidatorSecret,
    limits::PROTOCOL_VERSION, stream::Row,
};

use crate::{
    Caller,
    chain::Tip,
    lanes::{limits::POOL_AGE_BLOCKS, mostly_refused},
    mempool::{Load, Mempool, Notice, Submission, limits::SIGNATURE_BATCH_MAX},
};

pub const BLOCK_MS: u64 = 500;
pub const STEPS_A_BLOCK: u64 = 10;

/// The payer holds 100, and every other account plenty.
pub const PAYER: u32 = 1;
pub const BANK: u32 = 2;
pub const ACCOUNTS: u32 = 20_000;

pub struct Network {
    pub spec: ChainSpec,
    pub gateways: Vec<Mempool<()>>,
    pub now: Timestamp,
    pub budget: u64,
    pub window: u64,
    /// The batches that wait, oldest first, each with its lane.
    pub pool: Vec<(usize, Arc<Batch>)>,
    /// For each mostly refused batch: its lane, its length, and when the pool drops it.
    spoiled: Vec<(usize, u64, u64)>,
    /// How many transfers the lanes have carried, and the rows of which gateways have given notice.
    pub spread: usize,
    pub ordered: Vec<Row>,
    pub released: Vec<Row>,
    key: SecretKey,
    last: Header,
    states: Vec<State>,
    summaries: Vec<Arc<Summary>>,
    live_ids: Arc<LiveIds>,
}

impl Network {
    pub fn new(gateways: usize) -> Self {
        let (key, rules) = (SecretKey::from_seed([1; 32]), Rules::default());
        let mut balances = vec![Amount(1_000_000); ACCOUNTS as usize];
        balances[PAYER as usize] = Amount(100);
        let state = State::genesis(&balances, key.public().0.repeat(balances.len()).into());
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: "test".into(),
            rules,
            validators: vec![ValidatorSecret::from_seed([0; 32]).public()],
            account_keys: Hash::ZERO,
            supply: Amount(balances.iter().map(|balance| balance.0).sum()),
            state: *state.summary(),
        };
        let spec = ChainSpec::new(genesis).unwrap();
        let (now, pool, spoiled, spread, ordered, released, summaries, live_ids) =
            Default::default();
        let mut network = Self {
            gateways: (0..gateways).map(|_| Mempool::new(&rules, gateways, 2)).collect(),
            budget: 100_000,
            window: 100_000,
            last: spec.genesis_header(),
            states: vec![state],
            spec,
            key,
            now,
            pool,
            spoiled,
            spread,
            ordered,
            released,
            summaries,
            live_ids,
        };
        network.publish(None);
        network
    }

    /// Its worst-case debit is `debit`, and it lives for 100 blocks.
    pub fn payment(&self, from: u32, id: u32, debit: u64) -> SignedTransfer {
        self.sign(Transfer {
            from: AccountId(from),
            to: Payee::Account(AccountId(if from == BANK { PAYER } else { BANK })),
            amount: Amount(debit - 1),
            fee_limit: Amount(1),
            id: TransferId(u128::from(id).to_le_bytes()),
            expires_at: Timestamp(self.now.0 + 100 * BLOCK_MS),
        })
    }

    pub fn fares(&self, riders: Range<u32>) -> Vec<SignedTransfer> {
        riders.map(|rider| self.payment(rider, 0, 2)).collect()
    }

    pub fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.spec, &self.key)
    }

    pub fn load(&self, gateway: usize) -> Load {
        let lengths = self.pool.iter().map(|(lane, it)| (*lane, it.transfers().len() as u64));
        let own = lengths.clone().filter(|it| it.0 == gateway).map(|it| it.1).sum();
        let spoiled: u64 = self.spoiled.iter().filter(|it| it.0 == gateway).map(|it| it.1).sum();
        Load {
            budget: self.budget,
            own,
            others: lengths.map(|it| it.1).sum::<u64>() - own,
            window: self.window,
            window_free: self.window.saturating_sub(own + spoiled / 2),
            batching_delay: Duration::ZERO,
        }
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
                decided.extend(mempool.accept(check.run(&self.spec, self.now), &load, self.now));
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
    pub fn run(&mut self) -> Block {
        self.wait_for_block();
        self.lead()
    }

    /// Names the oldest batches that fit and are not mostly refused.
    pub fn lead(&mut self) -> Block {
        let (reserve, mut named) = (self.reserve(), Vec::<Arc<Batch>>::new());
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

    pub fn commit(&mut self, batches: Vec<Arc<Batch>>, censored: &[usize]) -> Block {
        let block = self.commit_unseen(batches, censored);
        self.publish(Some(&block));
        block
    }

    /// Leaves out whatever does not fit, and the transfers with the `censored` numbers.
    pub fn commit_unseen(&mut self, batches: Vec<Arc<Batch>>, censored: &[usize]) -> Block {
        let all = batches.iter().flat_map(|batch| batch.transfers()).map(|it| &it.transfer);
        let (numbers, terms): (Vec<_>, Vec<_>) =
            all.enumerate().filter(|(number, _)| !censored.contains(number)).unzip();
        let admission = self.reserve().admit(self.next_time(), &terms);
        let mut omitted: Vec<_> = admission.refused.iter().map(|it| numbers[it.0]).collect();
        omitted.extend(censored);
        let mut numbers = 0..;
        let entries = Entry::list(batches.iter().map(|batch| {
            let indexes = (0..batch.transfers().len() as u16).zip(&mut numbers);
            (&**batch, indexes.filter(|it| omitted.contains(&it.1)).map(|it| it.0).collect())
        }));
        self.last = Header {
            height: self.last.height.next(),
            time: self.next_time(),
            transfers: entries.iter().map(Entry::transfers).sum(),
            entries: entries.len() as u32,
            entries_root: Entry::tree(&entries).root(),
            ..self.last.clone()
        };
        let compact = CompactBlock { header: self.last.clone(), entries };
        let block = Block::new(compact, batches.clone()).unwrap();
        let ordered: Vec<_> = block.transfers().map(|signed| &signed.transfer).collect();
        self.states.push(self.states.last().unwrap().execute(self.spec.rules(), &ordered).unwrap());
        self.live_ids.commit(&admission.summary, self.last.time);
        self.summaries.push(Arc::new(admission.summary));

        let (reserve, time, height) = (self.reserve(), self.next_time(), self.last.height.0);
        self.spoiled.retain(|it| it.2 > height);
        self.pool.retain(|(_, batch)| batches.iter().all(|named| named.name() != batch.name()));
        let spoiled =
            self.pool.extract_if(.., |it| mostly_refused(&reserve, time, &it.1).is_some());
        let until = height + POOL_AGE_BLOCKS;
        self.spoiled.extend(spoiled.map(|(lane, it)| (lane, it.transfers().len() as u64, until)));
        block
    }

    pub fn publish(&mut self, block: Option<&Block>) {
        let tip = Arc::new(Tip {
            ordered: self.last.clone(),
            reserve: self.reserve(),
            executed: self.states[0].clone(),
            settled: None,
            recent: Vec::new(),
        });
        for mempool in &mut self.gateways {
            mempool.update(block, Some(tip.clone()), self.now, |notice| match notice {
                Notice::Ordered { transfers, .. } => {
                    self.ordered.extend(transfers.iter().map(|it| it.row))
                }
                Notice::Released { row, .. } => self.released.push(row),
            });
        }
    }

    fn next_time(&self) -> Timestamp {
        Timestamp(self.last.time.0 + BLOCK_MS)
    }

    fn reserve(&self) -> Reserve {
        let (rules, height) = (*self.spec.rules(), self.last.height.next());
        let base = self.states[rules.base_height(height).0 as usize].clone();
        let ancestors = self.summaries.iter().rev().take(rules.k as usize).cloned().collect();
        Reserve::new(rules, height, base, ancestors, self.live_ids.clone())
    }
}
