//! The ledger as the documents describe it: one transfer after another, with every past balance kept.

use foldhash::HashMap;
use tollway_protocol::{
    AccountId, Amount, Hash, Header, Height, Position, PublicKey, Rules, SignedTransfer,
    StateSummary, Timestamp, Transfer, TransferId,
};

use super::{History, LedgerBlock, Progress, keys_root, tree::BalanceTree};
use crate::fares::{Base, Deeds, Reading};

pub struct Model<'a> {
    pub history: &'a History,
    pub rules: Rules,
    /// By height, from genesis.
    pub states: Vec<State>,
    /// The latest expiry under each sender and id.
    pub ids: HashMap<(AccountId, TransferId), Timestamp>,
    pub positions: HashMap<&'a SignedTransfer, Position>,
    pub deeds: Deeds,
    balances: Vec<Amount>,
    changes: HashMap<AccountId, Vec<Change>>,
    opened_keys: Vec<PublicKey>,
    tree: BalanceTree,
}

/// What the model knows after one block.
pub struct State {
    pub hash: Hash,
    pub time: Timestamp,
    pub accounts: u32,
    pub balances_root: Hash,
    pub salt: Option<Hash>,
    pub keys_root: Hash,
    pub openings: Vec<u32>,
}

/// What one block did to one account.
struct Change {
    height: Height,
    balance: Amount,
    reserved: u128,
}

impl<'a> Model<'a> {
    pub fn new(history: &'a History, genesis_hash: Hash) -> Self {
        let balances = history.first_balances.clone();
        let mut tree = BalanceTree::default();
        let genesis = State {
            hash: genesis_hash,
            time: Timestamp(0),
            accounts: balances.len() as u32,
            balances_root: tree.update(&balances, 0..balances.len()),
            salt: None,
            keys_root: keys_root(&[]),
            openings: Vec::new(),
        };
        Self {
            history,
            rules: history.genesis.rules,
            states: vec![genesis],
            ids: HashMap::default(),
            positions: HashMap::default(),
            deeds: Deeds::default(),
            balances,
            changes: HashMap::default(),
            opened_keys: Vec::new(),
            tree,
        }
    }

    pub fn top(&self) -> Height {
        Height(self.states.len() as u64 - 1)
    }

    pub fn state(&self, height: Height) -> Option<&State> {
        self.states.get(height.0 as usize)
    }

    pub fn block(&self, height: Height) -> Option<&'a LedgerBlock> {
        self.history.ledger.get((height.0 as usize).checked_sub(1)?)
    }

    /// The state that block `height` is admitted against.
    pub fn base(&self, height: Height) -> Height {
        height.minus(self.rules.k.max(1))
    }

    /// The fee and the opening fee in block `height`.
    fn fees(&self, height: Height) -> (Amount, Amount) {
        let epoch = self.history.fees.iter().rfind(|(first, ..)| *first <= height);
        epoch.map_or((self.rules.fee, self.rules.opening_fee), |&(_, fee, opening)| (fee, opening))
    }

    /// What an ordered transfer pays. Only a revocation is ordered with a limit below the price.
    pub fn fee(&self, transfer: &Transfer, height: Height) -> Amount {
        self.price(transfer, height).min(transfer.fee_limit)
    }

    fn price(&self, transfer: &Transfer, height: Height) -> Amount {
        match Reading::of(transfer).opened_key() {
            None => self.fees(height).0,
            Some(_) => self.fees(height).1,
        }
    }

    /// The one that the account began with.
    pub fn key(&self, account: AccountId) -> Option<PublicKey> {
        match account.index().checked_sub(self.history.first_balances.len()) {
            None => Some(self.history.seed.account_key(account).public()),
            Some(rank) => self.opened_keys.get(rank).copied(),
        }
    }

    pub fn supply(&self) -> u128 {
        self.balances.iter().map(|balance| u128::from(balance.0)).sum()
    }

    /// `None` unless the account exists after that block.
    pub fn balance(&self, account: AccountId, height: Height) -> Option<Amount> {
        if account.0 >= self.state(height)?.accounts {
            return None;
        }
        let first = self.history.first_balances.get(account.index()).copied();
        self.changes_around(account, height).0.last().map(|change| change.balance).or(first)
    }

    /// The balance after `base`, less what is held then, and the worst-case debits of the blocks from there to `last`.
    pub fn available(&self, account: AccountId, base: Height, last: Height) -> i128 {
        let later = self.changes_around(account, base).1.iter();
        let reserved: u128 = later.take_while(|c| c.height <= last).map(|c| c.reserved).sum();
        i128::from(self.balance(account, base).unwrap_or_default().0)
            - (reserved + self.deeds.held(account, self.timed(base))) as i128
    }

    fn timed(&self, height: Height) -> Base {
        Base { height, time: self.state(height).map(|state| state.time).unwrap_or_default() }
    }

    /// Makes a transfer of the next block count against those that are judged after it.
    pub fn note_admitted(&mut self, transfer: &Transfer, time: Timestamp) {
        let position = Position { height: self.top().next(), index: 0 };
        self.deeds.add(transfer, position, (time, self.rules.version), AccountId(u32::MAX));
    }

    /// Why block `height` may not hold the transfer, reserve, id and signature aside.
    pub fn flaw(
        &self,
        transfer: &Transfer,
        height: Height,
        time: Timestamp,
    ) -> Option<&'static str> {
        let exists = |account| self.balance(account, self.base(height)).is_some();
        let reading = Reading::of(transfer);
        let is_free = transfer.fee_limit == Amount::ZERO
            && self.deeds.waives_fee(self.rules.version, &reading, self.timed(self.base(height)));
        let is_short = |height| transfer.fee_limit < self.price(transfer, height) && !is_free;
        let flaws = [
            (is_short(height), "has a fee limit below the fee"),
            (is_short(Height::GENESIS), "has a fee limit below the first fee"),
            (transfer.expires_at < time, "has expired"),
            (transfer.expires_at.since(time) > self.rules.lifetime_max(), "expires too late"),
            (!reading.accounts().all(exists), "names an account that its base lacks"),
        ];
        let flaw = flaws.into_iter().find(|(is_so, _)| *is_so).map(|(_, flaw)| flaw);
        let (base, is_first_key) =
            (self.timed(self.base(height)), |account, key| self.key(account) == Some(key));
        reading
            .flaw()
            .or(flaw)
            .or_else(|| self.deeds.flaw(self.rules.version, &reading, base, time, is_first_key))
    }

    /// Executes the next block, and returns the indexes of the transfers that could not pay.
    ///
    /// Every debit comes before any credit, since a block's transfers may run in any order.
    pub fn execute(&mut self, block: &LedgerBlock) -> Vec<u32> {
        let (mut unpaid, mut openings, mut credits) = (Vec::new(), Vec::new(), Vec::new());
        let mut reserved = HashMap::<AccountId, u128>::default();
        let (existing, height) = (self.balances.len(), self.top().next());
        self.deeds.forget(height);
        for (index, SignedTransfer { transfer, .. }) in (0..).zip(&block.transfers) {
            let (reading, fee) = (Reading::of(transfer), self.fee(transfer, height));
            let Reading { signer, payer, .. } = reading;
            let paid: u128 = reading.credits.iter().map(|(_, amount)| u128::from(amount.0)).sum();
            let has =
                |account: AccountId, amount| u128::from(self.balances[account.index()].0) >= amount;
            let of_signer = u128::from(fee.0) + if signer == payer { paid } else { 0 };
            let all_exist = reading.accounts().all(|account| account.index() < existing);
            if !(all_exist && has(payer, paid) && has(signer, of_signer)) {
                unpaid.push(index);
                continue;
            }
            self.balances[payer.index()].0 -= paid as u64;
            self.balances[signer.index()].0 -= fee.0;
            for &(account, amount) in &reading.reserved {
                *reserved.entry(account).or_default() += amount;
            }
            let opened = AccountId(self.balances.len() as u32);
            if let Some(key) = reading.opened_key() {
                openings.push(index);
                self.opened_keys.push(key);
                self.balances.push(Amount::ZERO);
            }
            let when = (block.header.time, self.rules.version);
            self.deeds.add(transfer, Position { height, index }, when, opened);
            credits
                .extend(reading.credits.iter().map(|&(to, amount)| (to.unwrap_or(opened), amount)));
            credits.extend([(payer, Amount::ZERO), (AccountId::FEE_COLLECTOR, fee)]);
        }
        for (account, amount) in credits {
            let balance = &mut self.balances[account.index()];
            *balance = balance.saturating_add(amount);
            reserved.entry(account).or_default();
        }

        for (&account, &reserved) in &reserved {
            let change = Change { height, balance: self.balances[account.index()], reserved };
            self.changes.entry(account).or_default().push(change);
        }
        let keys_root = match openings.is_empty() {
            true => self.states[self.states.len() - 1].keys_root,
            false => keys_root(&self.opened_keys),
        };
        self.states.push(State {
            hash: block.header.hash(),
            time: block.header.time,
            accounts: self.balances.len() as u32,
            balances_root: self.tree.update(&self.balances, reserved.keys().map(|a| a.index())),
            salt: self.salt_after(block),
            keys_root,
            openings,
        });
        unpaid
    }

    /// For a network that has had its version since genesis.
    fn salt_after(&self, block: &LedgerBlock) -> Option<Hash> {
        let earlier = self.states[self.states.len() - 1].salt;
        if self.rules.version < tollway_protocol::Version::SALTED || block.transfers.is_empty() {
            return earlier;
        }
        let starts = block.transfers.iter().map(|signed| signed.signature.0.as_chunks().0[0]);
        let sum = starts.map(u128::from_le_bytes).fold(0, u128::wrapping_add);
        Some(Hash::tagged("tollway/salt", &(earlier.unwrap_or(Hash::ZERO), sum)))
    }

    /// Whether all of `summary` that the documents define is the model's.
    pub fn agrees_with(&self, summary: &StateSummary) -> bool {
        self.state(summary.height).is_some_and(|state| {
            let salted = |root, from_version| match state.salt {
                Some(salt) if self.rules.version.0 >= from_version => {
                    Hash::tagged("tollway/salted", &(root, salt))
                }
                _ => root,
            };
            (summary.accounts, summary.balances_root)
                == (state.accounts, salted(state.balances_root, 3))
                && summary.keys_root == salted(state.keys_root, 4)
                && summary.openings == self.hash_receipts(summary.height, &state.openings)
        })
    }

    fn hash_receipts(&self, height: Height, openings: &[u32]) -> Hash {
        match self.fees(height) {
            fees if fees == self.fees(Height::GENESIS) => StateSummary::hash_openings(openings),
            fees => Hash::tagged("tollway/receipts", &(fees, openings)),
        }
    }

    /// The committed header that carries the state after block `height`.
    pub fn carrier(&self, height: Height) -> Option<&'a Header> {
        self.block(height.plus(self.rules.k)).map(|block| &block.header)
    }

    /// What a report on the transfer at `position` says once it is executed.
    pub fn receipt(&self, transfer: &Transfer, position: Position) -> Progress {
        Progress::Executed {
            position,
            fee: self.fee(transfer, position.height),
            opened: self.opened(position),
        }
    }

    /// The account that the transfer at `position` opened.
    pub fn opened(&self, position: Position) -> Option<AccountId> {
        let before = self.states[position.height.0 as usize - 1].accounts;
        let rank = self.states[position.height.0 as usize].openings.binary_search(&position.index);
        rank.ok().map(|rank| AccountId(before + rank as u32))
    }

    /// An account's changes up to block `height`, and those after it.
    fn changes_around(&self, account: AccountId, height: Height) -> (&[Change], &[Change]) {
        let changes = self.changes.get(&account).map_or(&[][..], Vec::as_slice);
        changes.split_at(changes.partition_point(|change| change.height <= height))
    }
}
