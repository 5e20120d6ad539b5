//! Seeded transfers of every kind among a few accounts, made to collide: captures at a hold's end, payments
//! beside freezes, taps that are presented again, keys that have just been replaced, and draws at a period's end.

use std::{collections::BTreeMap, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_protocol::{
    AccountId, Action, Amount, ChainSpec, HoldId, Leg, Legs, Mandate, Payee, Position, PublicKey,
    Reference, SecretKey, SignedTap, SignedTransfer, Tap, Timestamp, Transfer, TransferId, Version,
    test_seed::TestSeed,
};

use super::reading::mandate_in;
use crate::check::LedgerBlock;

/// How far back a hold, a tap or a transfer is picked from, for each account.
const RECENT: usize = 2;

pub struct Mischief {
    random: ChaCha8Rng,
    spec: Arc<ChainSpec>,
    accounts: Vec<AccountId>,
    cards: BTreeMap<AccountId, Card>,
    /// Those that accounts are opened with or given. They are few, so that an old key comes back.
    spare_keys: Vec<SecretKey>,
    next_account: AccountId,
    blocks_followed: usize,
    holds: Vec<(HoldId, Amount)>,
    taps: Vec<SignedTap>,
    /// Each payer and payee that has had one.
    mandates: Vec<(AccountId, AccountId)>,
    sent: Vec<SignedTransfer>,
}

/// As the last block that was followed leaves it, which may not count yet.
struct Card {
    first_key: SecretKey,
    key: Option<SecretKey>,
    controller: Option<AccountId>,
    counter: u64,
}

impl Mischief {
    pub fn new(
        seed: u64,
        spec: Arc<ChainSpec>,
        keys: TestSeed,
        accounts: impl Iterator<Item = u32>,
    ) -> Self {
        let accounts = Vec::from_iter(accounts.map(AccountId));
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            cards: accounts.iter().map(|&it| (it, Card::new(keys.account_key(it), None))).collect(),
            accounts,
            spare_keys: (1..4).map(|byte| SecretKey::from_seed([byte; 32])).collect(),
            next_account: AccountId(spec.genesis().state.accounts),
            spec,
            blocks_followed: 0,
            holds: Vec::new(),
            taps: Vec::new(),
            mandates: Vec::new(),
            sent: Vec::new(),
        }
    }

    /// Takes in the blocks that are new in `ledger`.
    pub fn follow(&mut self, ledger: &[LedgerBlock]) {
        for LedgerBlock { header, transfers } in &ledger[self.blocks_followed..] {
            for (index, signed) in (0..).zip(transfers) {
                self.note(&signed.transfer, Position { height: header.height, index });
            }
        }
        self.blocks_followed = ledger.len();
    }

    fn note(&mut self, transfer: &Transfer, position: Position) -> Option<()> {
        let spare = |key| self.spare_keys.iter().find(|spare| spare.public() == key).cloned();
        let action = transfer.to.terms().action;
        match action {
            Action::Open { owner, controller }
            | Action::OpenWithMandate { owner, controller, .. } => {
                let account = self.next_account;
                self.next_account.0 += 1;
                self.cards.insert(account, Card::new(spare(owner)?, controller));
                self.accounts.push(account);
                self.mandates.extend(mandate_in(&action).map(|mandate| (account, mandate.to)));
            }
            Action::Mandate { account, mandate } if !mandate.is_revocation() => {
                self.mandates.push((account, mandate.to));
            }
            Action::Hold { .. } | Action::Draw { .. } => {
                self.holds.push((HoldId::of(transfer, position)?, transfer.amount))
            }
            Action::ReplaceKey { account, owner } => {
                self.cards.get_mut(&account)?.key = spare(owner)
            }
            Action::SetController { account, controller } => {
                self.cards.get_mut(&account)?.controller = Some(controller);
            }
            Action::Freeze { account } => {
                self.cards.get_mut(&account)?.controller.get_or_insert(AccountId::FEE_COLLECTOR);
            }
            Action::Tap { card, counter, .. } => {
                let card = self.cards.get_mut(&card)?;
                card.counter = card.counter.max(counter);
            }
            _ => {}
        }
        Some(())
    }

    pub fn transfer(&mut self, now: Timestamp) -> SignedTransfer {
        let mut transfer = loop {
            if let Some(transfer) = self.unsigned(now) {
                break transfer;
            }
        };
        let (key, named) = self.key_of(transfer.signer());
        transfer.to = transfer.to.with_key(named);
        let signed = transfer.sign(&self.spec, &key);
        self.sent.push(signed);
        signed
    }

    fn unsigned(&mut self, now: Timestamp) -> Option<Transfer> {
        let (account, other, amount) = (self.account(), self.account(), self.amount());
        let (owner, interval) =
            (self.spare_key().public(), self.spec.genesis().rules.block_interval_ms);
        let controller = self.cards[&account].controller.filter(|it| self.cards.contains_key(it));
        let by =
            *self.pick(&[controller.unwrap_or(account), controller.unwrap_or(other), account])?;
        let control = |action: Action| (by, action.into(), Amount::ZERO);
        let has_mandates = self.spec.genesis().rules.version >= Version::MANDATES;
        let (from, to, amount): (_, Payee, _) = match self.roll(if has_mandates {
            160
        } else {
            100
        }) {
            0..14 => (account, Action::Pay { to: other }.into(), amount),
            14 => (account, Action::Open { owner, controller: Some(other) }.into(), amount),
            15..23 => {
                let legs = self.legs();
                (account, Action::Split { legs }.into(), legs.total()?)
            }
            23..43 => {
                let blocks = *self.pick(&[0, 2, 3, 4, 5, 6, 8, 1000])?;
                (
                    account,
                    Action::Hold { to: other, lasts_ms: (blocks * interval) as u32 }.into(),
                    amount,
                )
            }
            43..47 => {
                (self.accounts[1], Action::Hold { to: other, lasts_ms: u32::MAX }.into(), Amount(1))
            }
            47..63 => {
                let (hold, held) = self.recent(|it| &it.holds)?;
                let legs = if self.roll(4) == 0 { self.legs() } else { Legs::NONE };
                let whole = *self.pick(&[0, held.0 / 2, held.0, held.0 + 1])?;
                (
                    hold.payee,
                    hold.capture_for(legs),
                    if legs.is_empty() { Amount(whole) } else { legs.total()? },
                )
            }
            63 => (other, self.recent(|it| &it.holds)?.0.capture(), Amount(1)),
            64..66 => control(Action::Freeze { account }),
            66..73 => control(Action::Unfreeze { account }),
            73..75 => control(Action::ReplaceKey { account, owner }),
            75..78 => control(Action::SetController { account, controller: other }),
            78..80 => return Some(self.recent(|it| &it.sent)?.transfer.cancel(&self.spec)),
            80..85 => return self.recent(|it| &it.sent)?.decline(&self.spec),
            100..106 => control(Action::Mandate { account, mandate: self.mandate(other, now) }),
            106..112 => {
                let (account, payee) = self.recent(|it| &it.mandates)?;
                let controller = self.cards.get(&account)?.controller;
                let by =
                    controller.filter(|it| self.cards.contains_key(it) && self.random.random());
                let action = Action::Mandate { account, mandate: self.mandate(payee, now) };
                (by.unwrap_or(account), action.into(), Amount::ZERO)
            }
            112 => {
                let mandate = Some(self.mandate(other, now));
                (account, Action::open(owner, Some(account), mandate).into(), amount)
            }
            113..115 => (other, Action::draw(account).into(), amount),
            115.. => {
                let (payer, payee) = self.recent(|it| &it.mandates)?;
                let legs = if self.roll(6) == 0 { self.legs() } else { Legs::NONE };
                let lasts_ms = (self.pick(&[0, 0, 0, 0, 3, 5, 1000])? * interval) as u32;
                let amount = if legs.is_empty() { Amount(self.roll(25)) } else { legs.total()? };
                let action = Action::Draw { payer, legs, lasts_ms };
                self.cards.get(&payee).map(|_| (payee, action.into(), amount))?
            }
            roll => {
                let signed = match roll {
                    85..90 => self.recent(|it| &it.taps)?,
                    _ => self.tap(account, other, amount, now),
                };
                (signed.tap.to, signed.present(), signed.tap.amount)
            }
        };
        let is_tap = matches!(to.terms().action, Action::Tap { .. });
        let to = if is_tap { to } else { to.with_reference(self.reference()) };
        let fee_limit = Amount(self.spec.fee_limit(&to, amount).0 + self.roll(2));
        let expires_at = now.plus(self.spec.longest_lifetime() / 2);
        Some(Transfer {
            from,
            to,
            amount,
            fee_limit,
            id: TransferId(self.random.random()),
            expires_at,
        })
    }

    /// Its periods are so short that many end, some of them at a block's very time.
    fn mandate(&mut self, to: AccountId, now: Timestamp) -> Mandate {
        let interval = self.spec.genesis().rules.block_interval_ms;
        let cap = Amount([0, 10, 30, 30, 60, 200, u64::MAX][self.roll(7) as usize]);
        if cap == Amount::ZERO && self.roll(10) > 0 {
            return Mandate::revocation(to);
        }
        let blocks = [0, 1, 4, 4, 10, 10, 10, 1000, u64::MAX][self.roll(9) as usize];
        let moment = [None, None, None, Some(0), Some(now.0 + interval), Some(u64::MAX)];
        let resets_at = moment[self.roll(6) as usize].map(Timestamp);
        Mandate { to, cap, period_ms: blocks.saturating_mul(interval), resets_at }
    }

    fn tap(&mut self, card: AccountId, to: AccountId, amount: Amount, now: Timestamp) -> SignedTap {
        const WEEK_MS: u64 = 7 * 24 * 3_600_000;
        let steps = [1, 1, 1, 2, 3, 0, -1, -126, -127, -128, 127, 128, 129];
        let counter = self.cards[&card].counter;
        let counter = counter.saturating_add_signed(steps[self.roll(steps.len() as u64) as usize]);
        let valid_until =
            Timestamp(now.0 + [0, 2000, 60_000, WEEK_MS, WEEK_MS + 1][self.roll(5) as usize]);
        let ((secret, key), reference) = (self.key_of(card), self.reference());
        let signed = Tap { card, to, amount, counter, valid_until, key, reference }
            .sign(&self.spec, &secret);
        self.taps.push(signed);
        signed
    }

    /// A key to sign with, and what to name. The signature always holds, and the key is usually the right one.
    fn key_of(&mut self, account: AccountId) -> (SecretKey, Option<PublicKey>) {
        let (roll, spare) = (self.roll(20), self.spare_key());
        let Card { first_key, key, .. } = &self.cards[&account];
        let named = |key: &SecretKey| (key.clone(), Some(key.public()));
        match (roll, key) {
            (0, _) => named(&spare),
            (1, _) => named(first_key),
            (2, _) | (_, None) => (first_key.clone(), None),
            (_, Some(key)) => named(key),
        }
    }

    fn legs(&mut self) -> Legs {
        let count = [1, 2, 2, 3, 8][self.roll(5) as usize];
        let leg = |_| Leg { to: self.account(), amount: Amount(self.roll(20)) };
        Legs::new((0..count).map(leg)).expect("they are few enough")
    }

    fn reference(&mut self) -> Reference {
        let length = [0, 0, 5, 32][self.roll(4) as usize];
        Reference::new(vec![b'r'; length]).expect("it is short enough")
    }

    fn amount(&mut self) -> Amount {
        let most = [20, 20, 100, 400][self.roll(4) as usize];
        Amount(self.roll(most))
    }

    fn account(&mut self) -> AccountId {
        self.accounts[self.random.random_range(0..self.accounts.len())]
    }

    fn spare_key(&mut self) -> SecretKey {
        self.spare_keys[self.random.random_range(0..self.spare_keys.len())].clone()
    }

    fn recent<T: Copy>(&mut self, list: fn(&Self) -> &Vec<T>) -> Option<T> {
        let back = self.random.random_range(0..RECENT * self.accounts.len());
        list(self).iter().nth_back(back).copied()
    }

    fn pick<'a, T>(&mut self, choices: &'a [T]) -> Option<&'a T> {
        choices.get(self.random.random_range(0..choices.len()))
    }

    fn roll(&mut self, sides: u64) -> u64 {
        self.random.random_range(0..sides)
    }
}

impl Card {
    fn new(first_key: SecretKey, controller: Option<AccountId>) -> Self {
        Self { first_key, key: None, controller, counter: 0 }
    }
}
