//! A small history that keeps every promise, for tests to spoil.

use tollway_protocol::{
    AccountId, Amount, ChainSpec, Genesis, Hash, Header, Height, Payee, Position, PublicKey, Rules,
    SignedTransfer, StateSummary, Timestamp, Transfer, TransferId, ValidatorSecret, Version,
    limits::PROTOCOL_VERSION, test_seed::TestSeed,
};
use tollway_rig::check::{
    Act, Diary, Exchange, Findings, Heard, History, LedgerBlock, Moment, Promise, Sent, Ticket,
    VoteLog, balances_root, check, keys_root,
};

pub const SECOND: Moment = 1_000_000;
const SEED: TestSeed = TestSeed([7; 32]);
const ACCOUNTS: usize = 64;

/// Four validators, k = 3, a fee of 1, and 100 in each account. Block n is at n seconds.
pub struct Story {
    pub history: History,
    pub states: Vec<StateSummary>,
    spec: ChainSpec,
    balances: Vec<Amount>,
    opened_keys: Vec<PublicKey>,
    ids: u128,
}

impl Story {
    pub fn new() -> Self {
        Self::with_burn(0)
    }

    /// Its states' burns stay zero unless the test sets them.
    pub fn with_burn(burn_rounds: u64) -> Self {
        let balances = vec![Amount(100); ACCOUNTS];
        let state = summary(Height::GENESIS, &balances, &[]);
        let validator = |node| ValidatorSecret::from_seed(SEED.node_seed(node)).public();
        let genesis = Genesis {
            version: PROTOCOL_VERSION,
            name: "story".into(),
            rules: Rules {
                opening_fee: Amount(1),
                burn_us: burn_rounds,
                burn_rounds,
                version: Version::FIRST,
                ..Rules::default()
            },
            validators: (0..4).map(validator).collect(),
            account_keys: Hash::ZERO,
            supply: Amount(100 * ACCOUNTS as u64),
            state,
        };
        let mut history = History::new(genesis.clone(), SEED, balances.clone());
        history.diaries.push(Diary::default());
        let spec = ChainSpec::new(genesis).unwrap();
        Self { history, states: vec![state], spec, balances, opened_keys: Vec::new(), ids: 0 }
    }

    pub fn unsigned(&mut self, from: u32, to: u32, amount: u64, fee_limit: u64) -> Transfer {
        self.ids += 1;
        Transfer {
            from: AccountId(from),
            to: Payee::Account(AccountId(to)),
            amount: Amount(amount),
            fee_limit: Amount(fee_limit),
            id: TransferId(self.ids.to_le_bytes()),
            expires_at: Timestamp(20_000),
        }
    }

    pub fn sign(&self, unsigned: Transfer) -> SignedTransfer {
        unsigned.sign(&self.spec, &SEED.account_key(unsigned.from))
    }

    pub fn pay(&mut self, from: u32, to: u32, amount: u64, fee_limit: u64) -> SignedTransfer {
        let unsigned = self.unsigned(from, to, amount, fee_limit);
        self.sign(unsigned)
    }

    /// Commits a block, whatever it holds.
    pub fn block(&mut self, transfers: &[SignedTransfer]) -> &mut Self {
        let header = Header { transfers: transfers.len() as u32, ..self.next_header() };
        let mut openings = Vec::new();
        for (index, SignedTransfer { transfer, .. }) in (0..).zip(transfers) {
            let payer = &mut self.balances[transfer.from.index()];
            let Some(left) = payer.checked_sub(Amount(transfer.amount.0 + 1)) else { continue };
            *payer = left;
            self.balances[0].0 += 1;
            match transfer.to {
                Payee::Account(to) => self.balances[to.index()].0 += transfer.amount.0,
                Payee::Terms(_) => unreachable!("only plain transfers are sent"),
                Payee::New(key) => {
                    self.opened_keys.push(key);
                    openings.push(index);
                    self.balances.push(transfer.amount);
                }
            }
        }
        let (state, keys_root) =
            (summary(header.height, &self.balances, &openings), keys_root(&self.opened_keys));
        self.states.push(StateSummary { keys_root, ..state });
        self.history.ledger.push(LedgerBlock { header, transfers: transfers.to_vec() });
        self
    }

    pub fn empty_blocks(&mut self, count: usize) -> &mut Self {
        (0..count).fold(self, |story, _| story.block(&[]))
    }

    pub fn next_header(&self) -> Header {
        let last = self.history.ledger.last().map(|block| block.header.clone());
        let parent = last.unwrap_or_else(|| self.spec.genesis_header());
        let height = parent.height.next();
        Header {
            height,
            view: height.0,
            parent: parent.hash(),
            time: Timestamp(1000 * height.0),
            transfers: 0,
            carried: self.states[height.minus(3).0 as usize],
            ..parent
        }
    }

    pub fn diary(&mut self) -> &mut Diary {
        &mut self.history.diaries[0]
    }

    pub fn send(&mut self, signed: SignedTransfer) -> Ticket {
        self.diary().send(Sent { signed, at: 0, pursued_until: None })
    }

    pub fn hear(&mut self, node: u16, at: Moment, heard: Heard) -> &mut Self {
        self.diary().exchanges.push(Exchange { node: Some(node), began: at, ended: at + 1, heard });
        self
    }

    pub fn certify(&mut self, at: Moment, signed: SignedTransfer, height: u64, index: u32) {
        let ticket = self.send(signed);
        self.hear(0, at, Heard::Certified(vec![(ticket, position(height, index))]));
    }

    /// One life of validator 0, with an act each second.
    pub fn life(&mut self, acts: impl IntoIterator<Item = Act>) -> &mut Self {
        let acts = [Act::Started].into_iter().chain(acts);
        let acts = (0..).step_by(SECOND as usize).zip(acts).collect();
        self.history.vote_logs.push(VoteLog { validator: 0, acts });
        self
    }

    pub fn findings(&self) -> Findings {
        check(&self.history).unwrap()
    }

    #[track_caller]
    pub fn breaks(&self, promises: &[Promise]) {
        let findings = self.findings();
        assert_eq!(findings.broken(), promises, "{findings}");
        assert!(promises.iter().all(|it| !findings.verdict(*it).counterexamples.is_empty()));
    }
}

pub fn position(height: u64, index: u32) -> Position {
    Position { height: Height(height), index }
}

fn summary(height: Height, balances: &[Amount], openings: &[u32]) -> StateSummary {
    StateSummary {
        height,
        accounts: balances.len() as u32,
        balances_root: balances_root(balances),
        keys_root: Hash::ZERO,
        openings: StateSummary::hash_openings(openings),
        burn: Hash::ZERO,
    }
}
