//! A chain with no forks, driven as a node would drive it, and short ways to write transfers.

use std::sync::Arc;

use tollway_ledger::{GenesisKeys, LiveIds, Reserve, State, Summary};
use tollway_protocol::{
    AccountId, Amount, Code, Height, Payee, PublicKey, Rules, SecretKey, Timestamp, Transfer,
    TransferId,
};

/// The time of every block, where time does not matter.
pub const NOW: Timestamp = Timestamp(100_000);

pub struct Chain {
    pub rules: Rules,
    /// By height.
    pub states: Vec<State>,
    /// By height.
    pub summaries: Vec<Arc<Summary>>,
    pub live: Arc<LiveIds>,
}

impl Chain {
    pub fn new(k: u64, balances: &[u64]) -> Self {
        let rules = Rules { k, ..Rules::default() };
        let summaries = vec![Arc::new(Summary::of(Height::GENESIS, &[]))];
        Self { rules, states: vec![genesis(balances)], summaries, live: Arc::default() }
    }

    /// For the next block, with every block so far as an ancestor.
    pub fn reserve(&self) -> Reserve {
        self.reserve_from(&self.summaries)
    }

    pub fn reserve_from(&self, ancestors: &[Arc<Summary>]) -> Reserve {
        let height = Height(self.states.len() as u64);
        let base = self.states[self.rules.base_height(height).0 as usize].clone();
        Reserve::new(self.rules, height, base, ancestors.to_vec(), self.live.clone())
    }

    /// Adds and executes a block of what is admitted, and returns what is refused.
    pub fn propose_at(&mut self, time: Timestamp, offered: &[Transfer]) -> Vec<(usize, Code)> {
        let admission = self.reserve().admit(time, &refs(offered));
        let kept = without(offered, &admission.refused);
        self.states.push(self.tip().execute(&self.rules, time, &refs(&kept)).unwrap());
        self.summaries.push(Arc::new(admission.summary));
        admission.refused
    }

    pub fn propose(&mut self, offered: &[Transfer]) -> Vec<(usize, Code)> {
        self.propose_at(NOW, offered)
    }

    /// Adds a block, all of which must be admitted.
    pub fn push(&mut self, transfers: &[Transfer]) {
        assert_eq!(self.propose(transfers), []);
    }

    pub fn tip(&self) -> &State {
        self.states.last().unwrap()
    }

    pub fn available(&self, account: u32) -> Option<u64> {
        self.reserve().available(AccountId(account)).map(|amount| amount.0)
    }
}

pub fn genesis(balances: &[u64]) -> State {
    let amounts: Vec<Amount> = balances.iter().copied().map(Amount).collect();
    State::genesis(&amounts, genesis_keys(balances.len()))
}

/// Different for each account. The ledger never looks inside a genesis key.
pub fn genesis_keys(accounts: usize) -> GenesisKeys {
    let keys = (0..accounts as u32).flat_map(|account| [account.to_le_bytes(); 8]).flatten();
    keys.collect::<Vec<u8>>().into()
}

pub fn balances(state: &State) -> Vec<u64> {
    (0..state.accounts()).map(|account| state.balance(AccountId(account)).unwrap().0).collect()
}

pub fn key(number: u32) -> PublicKey {
    SecretKey::from_seed([number.to_le_bytes(); 8].as_flattened().try_into().unwrap()).public()
}

pub fn id(number: u64) -> TransferId {
    TransferId(u128::from(number).to_le_bytes())
}

/// A payment with a fresh id and a fee limit equal to the fee.
pub fn pay(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer {
        from: AccountId(from),
        to: Payee::Account(AccountId(to)),
        amount: Amount(amount),
        fee_limit: Rules::default().fee,
        id: TransferId::random(),
        expires_at: Timestamp(NOW.0 + 1000),
    }
}

pub fn open(sponsor: u32, key: PublicKey, amount: u64) -> Transfer {
    let fee_limit = Rules::default().opening_fee;
    Transfer { to: Payee::New(key), fee_limit, ..pay(sponsor, 0, amount) }
}

pub fn refs(transfers: &[Transfer]) -> Vec<&Transfer> {
    transfers.iter().collect()
}

pub fn without(offered: &[Transfer], refused: &[(usize, Code)]) -> Vec<Transfer> {
    let is_kept = |index: &usize| refused.binary_search_by_key(index, |(at, _)| *at).is_err();
    (0..offered.len()).filter(is_kept).map(|index| offered[index]).collect()
}
