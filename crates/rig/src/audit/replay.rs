//! The ledger's arithmetic done again, the plain way, sharing no code with the validators'.

use tollway_protocol::{AccountId, ChainSpec, Height, Payee, Position, Rules, Timestamp, Transfer};

use super::{
    Findings, Wrong,
    ledger::{Block, Entry, Ledger, OPENED},
};
use crate::fares::{Base, Deeds, Reading};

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
    base: Base,
    /// How many accounts the admitted transfers make.
    numbered: u32,
    /// `None` until a transfer has terms.
    deeds: Option<Deeds>,
}

/// Checks each transfer against the reserve, and the last balances. The ledger starts at block 1.
pub fn check(ledger: &Ledger, spec: &ChainSpec, opening: &[u64]) -> Findings {
    let mut findings = Findings::default();
    let account = |&balance: &u64| Account { balance: balance.into(), reserved: 0 };
    let mut books = Books {
        spec,
        accounts: opening.iter().map(account).collect(),
        base: Base { height: Height::GENESIS, time: Timestamp(0) },
        numbered: opening.len() as u32,
        deeds: None,
    };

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
        let mut with_terms = Vec::new();
        for (index, entry) in (0..).zip(&block.transfers) {
            let terms = entry.terms;
            if let Some(transfer) = block.with_terms.get(&index) {
                let reading = Reading::of(transfer);
                with_terms.push((reading.turn(), index, AccountId(self.numbered)));
                self.numbered += u32::from(reading.opened_key().is_some());
                continue;
            }
            self.numbered += u32::from(terms.to == OPENED);
            let example = || format!("block {height}, index {index}: {terms:?}");
            let exists = |account: AccountId| account.index() < self.accounts.len();
            let debit = match terms.to {
                OPENED if terms.fee_limit < rules.opening_fee => None,
                OPENED => terms.amount.0.checked_add(terms.fee_limit.0),
                payee => terms.worst_case_debit(rules.fee).filter(|_| exists(payee)),
            };
            let (Some(debit), true) = (debit, exists(terms.from) && !self.is_blocked(entry)) else {
                findings.add(Wrong::Invalid, example);
                return false;
            };
            if !self.reserve(terms.from, debit.into()) {
                findings.add(Wrong::OverReserve, example);
            }
        }
        with_terms.sort_unstable();
        for (_, index, opened) in with_terms {
            let transfer = &block.with_terms[&index];
            let (reading, deeds) = (Reading::of(transfer), self.deeds.get_or_insert_default());
            let fee = if reading.opened_key().is_some() { rules.opening_fee } else { rules.fee };
            // The audit checks no signatures, and has no first keys.
            let flaw = reading.flaw().or_else(|| {
                deeds.flaw(rules.version, &reading, self.base, block.time, |_, _| true)
            });
            let example = || format!("block {height}, index {index} ({flaw:?}): {transfer:?}");
            let all_exist = reading.accounts().all(|account| account.index() < self.accounts.len());
            let is_free =
                transfer.fee_limit.0 == 0 && deeds.waives_fee(rules.version, &reading, self.base);
            if flaw.is_some() || (transfer.fee_limit < fee && !is_free) || !all_exist {
                findings.add(Wrong::Invalid, example);
                return false;
            }
            deeds.add(transfer, Position { height, index }, (block.time, rules.version), opened);
            for (account, amount) in reading.reserved {
                if !self.reserve(account, amount) {
                    findings.add(Wrong::OverReserve, example);
                }
            }
        }
        true
    }

    /// Whether the account had so much left.
    fn reserve(&mut self, account: AccountId, debit: u128) -> bool {
        let held = self.deeds.as_ref().map_or(0, |deeds| deeds.held(account, self.base));
        let account = &mut self.accounts[account.index()];
        account.reserved += debit as i128;
        account.reserved + held as i128 <= account.balance
    }

    /// Whether a plain transfer's sender is frozen, or no longer has its first key.
    fn is_blocked(&self, &Entry { id, terms }: &Entry) -> bool {
        self.deeds.as_ref().is_some_and(|deeds| {
            let (from, to, expires_at) = (terms.from, Payee::Account(terms.to), self.base.time);
            let transfer = Transfer {
                from,
                to,
                amount: terms.amount,
                fee_limit: terms.fee_limit,
                id,
                expires_at,
            };
            deeds
                .flaw(
                    self.spec.version_at(self.base.height),
                    &Reading::of(&transfer),
                    self.base,
                    expires_at,
                    |_, _| true,
                )
                .is_some()
        })
    }

    fn settle_terms(&mut self, transfer: &Transfer, rules: &Rules) {
        let reading = Reading::of(transfer);
        let fee = if reading.opened_key().is_some() { rules.opening_fee } else { rules.fee };
        // Only a revocation is ordered with a lower limit.
        let fee = fee.min(transfer.fee_limit);
        let credits = reading.credits.iter().map(|&(to, amount)| (reading.payer, to, amount));
        for (from, to, amount) in
            credits.chain([(reading.signer, Some(AccountId::FEE_COLLECTOR), fee)])
        {
            self.accounts[from.index()].balance -= i128::from(amount.0);
            match to {
                Some(to) => self.accounts[to.index()].balance += i128::from(amount.0),
                None => self.accounts.push(Account { balance: amount.0.into(), reserved: 0 }),
            }
        }
        for (account, amount) in reading.reserved {
            self.accounts[account.index()].reserved -= amount as i128;
        }
    }

    fn settle(&mut self, (height, block): (Height, &Block)) {
        let rules = self.spec.epoch_at(height).rules();
        self.base = Base { height, time: block.time };
        for (index, entry) in (0..).zip(&block.transfers) {
            if let Some(transfer) = block.with_terms.get(&index) {
                self.settle_terms(transfer, rules);
                continue;
            }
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
