//! The ledger's arithmetic done again, the plain way, sharing no code with the validators'.

use tollway_protocol::{AccountId, ChainSpec, Height};

use super::{
    Findings, Wrong,
    ledger::{Block, Ledger, OPENED},
};

/// Wide and signed, so that a wrong ledger shows as a wrong number and never as a wrap.
#[derive(Clone, Copy)]
struct Account {
    /// After the base block.
    balance: i128,
    /// Worst-case debits in the blocks above the base.
    reserved: i128,
}

struct Books<'a> {
    spec: &'a ChainSpec,
    accounts: Vec<Account>,
}

/// Checks each transfer against the reserve, and the last balances. The ledger starts at block 1.
pub fn check(ledger: &Ledger, spec: &ChainSpec, opening: &[u64]) -> Findings {
    let mut findings = Findings::default();
    let account = |&balance: &u64| Account { balance: balance.into(), reserved: 0 };
    let mut books = Books { spec, accounts: opening.iter().map(account).collect() };

    let mut unsettled = ledger.by_height();
    for (height, block) in ledger.by_height() {
        if height.0 > spec.k().max(1) {
            books.settle(unsettled.next().expect("the base is an earlier block"));
        }
        if !books.admit(height, block, &mut findings) {
            return findings;
        }
    }
    unsettled.for_each(|block| books.settle(block));

    for number in 0..books.accounts.len().max(ledger.balances.len()) {
        let replayed = books.accounts.get(number).map(|account| account.balance);
        let reported = ledger.balances.get(number).map(|&balance| balance.into());
        if replayed != reported {
            let example = || format!("account {number} has {reported:?}, not {replayed:?}");
            findings.add(Wrong::Balance, example);
        }
    }
    findings
}

impl Books<'_> {
    /// Whether every transfer was valid, so that the replay can go on.
    fn admit(&mut self, height: Height, block: &Block, findings: &mut Findings) -> bool {
        let rules = self.spec.epoch_at(height).rules();
        for (index, entry) in block.transfers.iter().enumerate() {
            let terms = entry.terms;
            let example = || format!("block {height}, index {index}: {terms:?}");
            let exists = |account: AccountId| account.index() < self.accounts.len();
            let debit = match terms.to {
                OPENED if terms.fee_limit < rules.opening_fee => None,
                OPENED => terms.amount.0.checked_add(terms.fee_limit.0),
                payee => terms.worst_case_debit(rules.fee).filter(|_| exists(payee)),
            };
            let (Some(debit), true) = (debit, exists(terms.from)) else {
                findings.add(Wrong::Invalid, example);
                return false;
            };
            let sender = &mut self.accounts[terms.from.index()];
            sender.reserved += i128::from(debit);
            if sender.reserved > sender.balance {
                findings.add(Wrong::OverReserve, example);
            }
        }
        true
    }

    fn settle(&mut self, (height, block): (Height, &Block)) {
        let rules = self.spec.epoch_at(height).rules();
        for entry in &block.transfers {
            let terms = entry.terms;
            let amount = i128::from(terms.amount.0);
            let fee = if terms.to == OPENED {
                self.accounts.push(Account { balance: amount, reserved: 0 });
                i128::from(rules.opening_fee.0)
            } else {
                self.accounts[terms.to.index()].balance += amount;
                i128::from(rules.fee.0)
            };
            let sender = &mut self.accounts[terms.from.index()];
            sender.reserved -= amount + i128::from(terms.fee_limit.0);
            sender.balance -= amount + fee;
            self.accounts[AccountId::FEE_COLLECTOR.index()].balance += fee;
        }
    }
}
