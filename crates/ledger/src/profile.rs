//! What an account has beside its balance and its first key. Most have nothing.

mod encoding;

use tollway_protocol::{
    AccountId, Action, Amount, Height, Mandate, Position, PublicKey, Timestamp, Transfer, Version,
    limits::{INHERITED_HOLDS_MAX, MANDATES_MAX},
};

use crate::{GivenMandate, Taps, mandate::ControllersKey};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Profile {
    /// `None` while the account has its first key.
    pub key: Option<PublicKey>,
    /// The one before, unless that was the first. Its owner can still learn what became of its transfers.
    pub previous_key: Option<PublicKey>,
    /// How often its key has been replaced, from version 7.
    pub key_number: u64,
    pub controller: Option<AccountId>,
    pub is_frozen: bool,
    pub taps: Taps,
    /// The oldest first.
    pub holds: Vec<Hold>,
    /// By payee, ascending.
    pub mandates: Vec<GivenMandate>,
    /// The heights and payees in the names of holds from an earlier network, until this chain is past them.
    pub carried_names: Vec<(Height, AccountId)>,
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

impl Profile {
    pub fn held(&self) -> Amount {
        self.holds.iter().map(|hold| hold.amount).fold(Amount::ZERO, Amount::saturating_add)
    }

    /// A hold from genesis keeps its position on the earlier network, so a later one may have that too. Below
    /// version 7 their payee may be the same as well, and the older is then captured first.
    pub(crate) fn place_of_hold(&self, position: Position, payee: AccountId) -> Option<usize> {
        self.holds.iter().position(|hold| (hold.position, hold.payee) == (position, payee))
    }

    /// Whether a new hold for `payee` at this height could get the name of one from an earlier network.
    pub(crate) fn has_name(&self, height: Height, payee: AccountId) -> bool {
        self.names().any(|name| name == (height, payee))
    }

    /// Keeps the names that a block above `height` could give again, whether or not their holds end.
    pub(crate) fn keep_names_above(&mut self, height: Height) {
        let mut names = Vec::from_iter(self.names().filter(|&(named, _)| named > height));
        names.sort_unstable();
        names.dedup();
        self.carried_names = names;
    }

    fn names(&self) -> impl Iterator<Item = (Height, AccountId)> {
        let open = self.holds.iter().map(|hold| (hold.position.height, hold.payee));
        open.chain(self.carried_names.iter().copied())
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

    /// A controller's new key changes no other profile, so its old key's mandates end as they are read.
    pub(crate) fn end_mandates_of_old_keys(&mut self, key_number: impl Fn(AccountId) -> u64) {
        for mandate in &mut self.mandates {
            if mandate.controllers_key.is_some_and(|key| key.number != key_number(key.controller)) {
                mandate.end();
            }
        }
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

    fn give(
        &mut self,
        mandate: &Mandate,
        time: Timestamp,
        is_by_key: bool,
        controllers_key: Option<ControllersKey>,
    ) {
        let place = self.mandates.binary_search_by_key(&mandate.to, |given| given.payee);
        let given = |earlier| GivenMandate {
            controllers_key,
            ..GivenMandate::new(mandate, earlier, time, is_by_key)
        };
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

    /// Makes that change. `None` if it is a capture or a draw that admission rules out. `key_number` gives that of
    /// any account before this block.
    pub(crate) fn apply(
        &mut self,
        transfer: &Transfer,
        position: Position,
        time: Timestamp,
        version: Version,
        key_number: impl Fn(AccountId) -> u64,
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
                self.give(mandate, time, false, None);
            }
            Action::Mandate { account, ref mandate } => {
                let (signer, is_by_key) = (transfer.from, transfer.from == account);
                let controllers_key = (!is_by_key && version >= Version::IN_ORDER)
                    .then(|| ControllersKey { controller: signer, number: key_number(signer) });
                self.give(mandate, time, is_by_key, controllers_key);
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
            Action::Tap { counter, .. } => self.taps.mark(counter, version),
            Action::Freeze { .. } => {
                (self.is_frozen, self.controller) = (true, Some(self.unfreezer()));
            }
            Action::Unfreeze { .. } => self.is_frozen = false,
            Action::ReplaceKey { account, owner } => {
                (self.is_frozen, self.previous_key) = (false, self.key.replace(owner));
                self.mandates.iter_mut().filter(|it| it.is_by_key).for_each(GivenMandate::end);
                if version >= Version::IN_ORDER {
                    self.key_number += 1;
                }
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
