//! What an account has beside its balance and its first key. Most have nothing.

use tollway_protocol::{
    AccountId, Action, Amount, Height, Mandate, Position, PublicKey, Timestamp, Transfer, Version,
    limits::{BLOCK_TRANSFERS_MAX, INHERITED_HOLDS_MAX, MANDATES_MAX, TAP_WINDOW},
};

use crate::GivenMandate;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Profile {
    /// `None` while the account has its first key.
    pub key: Option<PublicKey>,
    /// The one before, unless that was the first. Its owner can still learn what became of its transfers.
    pub previous_key: Option<PublicKey>,
    pub controller: Option<AccountId>,
    pub is_frozen: bool,
    pub taps: Taps,
    /// The oldest first.
    pub holds: Vec<Hold>,
    /// By payee, ascending.
    pub mandates: Vec<GivenMandate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub position: Position,
    pub payee: AccountId,
    pub amount: Amount,
    pub until: Timestamp,
    /// It was open when the controller replaced the key, so it may be a thief's. Such holds come first.
    pub is_inherited: bool,
    pub origin: HoldOrigin,
}

/// The numbers are part of the state root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HoldOrigin {
    Payer = 0,
    /// It is part of what its payee's mandate has used, which gets back whatever is not captured.
    DrawnThisPeriod = 1,
    DrawnEarlier = 2,
}

/// Which of a card's latest counters are paid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Taps {
    pub highest: u64,
    /// Bit i is for `highest - i`.
    paid: u128,
}

impl Taps {
    /// A counter that has slid out of the window counts as used.
    pub(crate) fn is_used(&self, counter: u64) -> bool {
        let behind = self.highest.checked_sub(counter);
        behind.is_some_and(|behind| behind >= TAP_WINDOW || (self.paid >> behind) & 1 == 1)
    }

    /// Without a bound, a thief could use up a card's counters with one tap.
    pub(crate) fn is_within_reach(&self, counter: u64) -> bool {
        counter.saturating_sub(self.highest) <= TAP_WINDOW
    }

    fn mark(&mut self, counter: u64) {
        let shifted = |bits: u128, by: u64| if by < TAP_WINDOW { bits << by } else { 0 };
        let highest = self.highest.max(counter);
        self.paid = shifted(self.paid, highest - self.highest) | shifted(1, highest - counter);
        self.highest = highest;
    }
}

impl Profile {
    pub fn held(&self) -> Amount {
        self.holds.iter().map(|hold| hold.amount).fold(Amount::ZERO, Amount::saturating_add)
    }

    /// A hold from genesis keeps its position on the earlier network, so a later one may have that too. Below
    /// version 7 their payee may be the same as well, and the older is then captured first.
    pub(crate) fn place_of_hold(&self, position: Position, payee: AccountId) -> Option<usize> {
        self.holds.iter().position(|hold| (hold.position, hold.payee) == (position, payee))
    }

    /// How many holds count towards the limit.
    pub(crate) fn own_holds(&self) -> usize {
        self.holds.iter().filter(|hold| !hold.is_inherited).count()
    }

    /// Who controls the account once it is frozen. With nobody, its money would be lost.
    pub fn unfreezer(&self) -> AccountId {
        self.controller.unwrap_or(AccountId::FEE_COLLECTOR)
    }

    /// `None` if it was never given, or has ended.
    pub fn mandate(&self, payee: AccountId) -> Option<&GivenMandate> {
        self.mandates.iter().find(|mandate| mandate.payee == payee && mandate.is_live())
    }

    fn mandate_mut(&mut self, payee: AccountId) -> Option<&mut GivenMandate> {
        self.mandates.iter_mut().find(|mandate| mandate.payee == payee)
    }

    /// How many holds count towards this payee's own limit.
    pub(crate) fn drawn_holds(&self, payee: AccountId) -> usize {
        let is_drawn = |hold: &&Hold| hold.payee == payee && hold.origin != HoldOrigin::Payer;
        self.holds.iter().filter(is_drawn).filter(|hold| !hold.is_inherited).count()
    }

    /// Begins the periods, and ends the holds, that are due by `time`. A profile is stored only when
    /// a transfer changes it, so the result must not depend on the steps in which time has passed.
    pub(crate) fn pass_time(&mut self, time: Timestamp) {
        for mandate in &mut self.mandates {
            if mandate.pass_time(time) {
                leave_behind(&mut self.holds, mandate.payee);
            }
        }
        while let Some(over) = self.holds.iter().position(|hold| hold.until < time) {
            self.end_hold(over, Amount::ZERO);
        }
        self.forget_ended_mandates();
    }

    /// Those with nothing used go at once, and the others when live ones need their room. Within a block
    /// this must come after all changes, or their order would matter.
    pub(crate) fn forget_ended_mandates(&mut self) {
        self.mandates.retain(|mandate| mandate.is_live() || mandate.used > Amount::ZERO);
        while self.mandates.len() > MANDATES_MAX
            && let Some(ended) = self.mandates.iter().position(|mandate| !mandate.is_live())
        {
            leave_behind(&mut self.holds, self.mandates.remove(ended).payee);
        }
    }

    fn end_hold(&mut self, at: usize, captured: Amount) {
        let hold = self.holds.remove(at);
        if hold.origin == HoldOrigin::DrawnThisPeriod
            && let Some(mandate) = self.mandate_mut(hold.payee)
        {
            mandate.used.0 = mandate.used.0.saturating_sub(hold.amount.0 - captured.0);
        }
    }

    fn give(&mut self, mandate: &Mandate, time: Timestamp, is_by_key: bool) {
        let place = self.mandates.binary_search_by_key(&mandate.to, |given| given.payee);
        let given = |earlier| GivenMandate::new(mandate, earlier, time, is_by_key);
        match place {
            Ok(at) if mandate.is_revocation() => self.mandates[at].end(),
            Ok(at) => self.mandates[at] = given(Some(&self.mandates[at])),
            Err(_) if mandate.is_revocation() => {}
            Err(at) => self.mandates.insert(at, given(None)),
        }
    }

    /// The account whose profile a transfer changes.
    pub(crate) fn changed_by(transfer: &Transfer, opened: Option<AccountId>) -> Option<AccountId> {
        match transfer.action()? {
            Action::Open { controller, .. } => controller.and(opened),
            Action::OpenWithMandate { .. } => opened,
            Action::Hold { .. }
            | Action::Capture { .. }
            | Action::Tap { .. }
            | Action::Draw { .. } => Some(transfer.payer()),
            other => other.controlled(),
        }
    }

    /// Makes that change. `None` if it is a capture or a draw that admission rules out.
    pub(crate) fn apply(
        &mut self,
        transfer: &Transfer,
        position: Position,
        time: Timestamp,
        version: Version,
    ) -> Option<()> {
        let amount = transfer.amount;
        let new_hold = |payee, lasts_ms: u32, origin| {
            let until = Timestamp(time.0.saturating_add(lasts_ms.into()));
            Hold { position, payee, amount, until, is_inherited: false, origin }
        };
        match *transfer.action()? {
            Action::Open { controller, .. } => self.controller = controller,
            Action::OpenWithMandate { controller, ref mandate, .. } => {
                self.controller = controller;
                self.give(mandate, time, false);
            }
            Action::Mandate { account, ref mandate } => {
                self.give(mandate, time, transfer.from == account);
            }
            Action::Draw { lasts_ms, .. } => {
                let mandate = self.mandate_mut(transfer.from)?;
                mandate.used = mandate.used.checked_add(amount).filter(|&it| it <= mandate.cap)?;
                if lasts_ms > 0 {
                    self.holds.push(new_hold(transfer.from, lasts_ms, HoldOrigin::DrawnThisPeriod));
                }
            }
            Action::Hold { to, lasts_ms } => {
                self.holds.push(new_hold(to, lasts_ms, HoldOrigin::Payer));
            }
            Action::Capture { hold, .. } => {
                let at = self.place_of_hold(hold, transfer.from)?;
                if self.holds[at].amount < amount {
                    return None;
                }
                self.end_hold(at, amount);
            }
            Action::Tap { counter, .. } => self.taps.mark(counter),
            Action::Freeze { .. } => {
                (self.is_frozen, self.controller) = (true, Some(self.unfreezer()));
            }
            Action::Unfreeze { .. } => self.is_frozen = false,
            Action::ReplaceKey { account, owner } => {
                (self.is_frozen, self.previous_key) = (false, self.key.replace(owner));
                self.mandates.iter_mut().filter(|it| it.is_by_key).for_each(GivenMandate::end);
                // A thief can replace the key too, and would use up the room for inherited holds.
                if version >= Version::GUARDED_KEYS && transfer.from != account {
                    let oldest = self.holds.iter_mut().take(INHERITED_HOLDS_MAX);
                    oldest.for_each(|hold| hold.is_inherited = true);
                }
            }
            Action::SetController { controller, .. } => self.controller = Some(controller),
            Action::Pay { .. } | Action::Split { .. } | Action::Cancel | Action::Decline { .. } => {
            }
        }
        Some(())
    }
}

/// Makes the payee's drawn holds return nothing to its mandate.
fn leave_behind(holds: &mut [Hold], payee: AccountId) {
    for hold in holds.iter_mut().filter(|hold| hold.payee == payee) {
        if hold.origin == HoldOrigin::DrawnThisPeriod {
            hold.origin = HoldOrigin::DrawnEarlier;
        }
    }
}

const FROZEN: u8 = 1;
const HAS_KEY: u8 = 2;
const HAS_PREVIOUS_KEY: u8 = 4;
const HAS_CONTROLLER: u8 = 8;
const HAS_TAPS: u8 = 16;
const HAS_INHERITED_HOLDS: u8 = 32;
/// Or holds that were drawn. The mandates and each hold's origin then follow the holds.
const HAS_MANDATES: u8 = 64;

/// A position is one number, of which these low bits are the index.
const INDEX_BITS: u32 = 20;
const _: () = assert!(BLOCK_TRANSFERS_MAX <= 1 << INDEX_BITS);

const TIME_BYTES: usize = 6;

/// The encoding is part of the state root. It is packed so that a profile with one hold fits one cell.
impl Profile {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(64);
        bytes.extend([if self.is_frozen { FROZEN } else { 0 }, self.holds.len() as u8]);
        let mut put = |flag: u8, field: &[u8]| {
            bytes[0] |= flag;
            bytes.extend_from_slice(field);
        };
        if let Some(key) = self.key {
            put(HAS_KEY, &key.0);
        }
        if let Some(key) = self.previous_key {
            put(HAS_PREVIOUS_KEY, &key.0);
        }
        if let Some(controller) = self.controller {
            put(HAS_CONTROLLER, &controller.0.to_le_bytes());
        }
        if self.taps != Taps::default() {
            put(HAS_TAPS, &self.taps.highest.to_le_bytes());
            put(HAS_TAPS, &self.taps.paid.to_le_bytes());
        }
        if let inherited @ 1.. = self.holds.len() - self.own_holds() {
            put(HAS_INHERITED_HOLDS, &[inherited as u8]);
        }
        for Hold { position, payee, amount, until, .. } in &self.holds {
            bytes.extend(
                (position.height.0 << INDEX_BITS | u64::from(position.index)).to_le_bytes(),
            );
            bytes.extend(payee.0.to_le_bytes());
            bytes.extend(amount.0.to_le_bytes());
            bytes.extend(&until.0.to_le_bytes()[..TIME_BYTES]);
        }
        if !self.mandates.is_empty() || self.holds.iter().any(|it| it.origin != HoldOrigin::Payer) {
            bytes[0] |= HAS_MANDATES;
            bytes.push(self.mandates.len() as u8);
            self.mandates.iter().for_each(|mandate| mandate.encode(&mut bytes));
            bytes.extend(self.holds.iter().map(|hold| hold.origin as u8));
        }
        bytes
    }

    /// Any bytes may follow.
    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let [flags, holds] = take(bytes)?;
        let mut profile = Self { is_frozen: flags & FROZEN != 0, ..Self::default() };
        if flags & HAS_KEY != 0 {
            profile.key = Some(PublicKey(take(bytes)?));
        }
        if flags & HAS_PREVIOUS_KEY != 0 {
            profile.previous_key = Some(PublicKey(take(bytes)?));
        }
        if flags & HAS_CONTROLLER != 0 {
            profile.controller = Some(AccountId(u32::from_le_bytes(take(bytes)?)));
        }
        if flags & HAS_TAPS != 0 {
            profile.taps.highest = u64::from_le_bytes(take(bytes)?);
            profile.taps.paid = u128::from_le_bytes(take(bytes)?);
        }
        let [inherited] = if flags & HAS_INHERITED_HOLDS != 0 { take(bytes)? } else { [0] };
        for number in 0..holds {
            let position = u64::from_le_bytes(take(bytes)?);
            let (height, index) = (Height(position >> INDEX_BITS), position % (1 << INDEX_BITS));
            let payee = AccountId(u32::from_le_bytes(take(bytes)?));
            let amount = Amount(u64::from_le_bytes(take(bytes)?));
            let mut until = [0; size_of::<u64>()];
            until[..TIME_BYTES].copy_from_slice(&take::<TIME_BYTES>(bytes)?);
            profile.holds.push(Hold {
                position: Position { height, index: index as u32 },
                payee,
                amount,
                until: Timestamp(u64::from_le_bytes(until)),
                is_inherited: number < inherited,
                origin: HoldOrigin::Payer,
            });
        }
        if flags & HAS_MANDATES != 0 {
            let [mandates] = take(bytes)?;
            profile.mandates.reserve_exact(mandates.into());
            for _ in 0..mandates {
                profile.mandates.push(GivenMandate::decode(bytes)?);
            }
            for hold in &mut profile.holds {
                hold.origin = match take(bytes)? {
                    [0] => HoldOrigin::Payer,
                    [1] => HoldOrigin::DrawnThisPeriod,
                    _ => HoldOrigin::DrawnEarlier,
                };
            }
        }
        Some(profile)
    }
}

fn take<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    bytes.split_off(..LENGTH)?.try_into().ok()
}
