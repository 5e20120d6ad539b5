//! Every transfer with terms, under the account that it acts on. Each answer is worked out afresh from those.

use std::{collections::BTreeMap, ops::Range};

use foldhash::HashMap;
use tollway_protocol::{
    AccountId, Action, Amount, Height, Payee, Position, PublicKey, Timestamp, Transfer, Version,
};

use super::{
    mandates::{self, Given, MANDATES_MAX},
    reading::{Reading, controlled, first, mandate_in},
};

const HOLDS_MAX: usize = 16;
const DRAWN_HOLDS_MAX: usize = 4;
const COUNTERS: u128 = 128;
const COUNTERS_FROM_VERSION_7: u128 = 1024;
const WEEK_MS: u64 = 7 * 24 * 3_600_000;

/// A block that others are admitted against.
#[derive(Clone, Copy)]
pub struct Base {
    pub height: Height,
    pub time: Timestamp,
}

/// Every transfer with terms that has been admitted.
#[derive(Default)]
pub struct Deeds(HashMap<AccountId, Vec<Deed>>);

pub(super) struct Deed {
    pub position: Position,
    pub time: Timestamp,
    pub version: Version,
    pub signer: AccountId,
    pub amount: Amount,
    pub action: Action,
    /// Whether the slice that has it is over, though its block may not be.
    is_in_earlier_slice: bool,
}

/// Who may sign for an account after some block.
#[derive(Default)]
struct Standing {
    key: Option<PublicKey>,
    controller: Option<AccountId>,
    is_frozen: bool,
}

impl Deeds {
    /// `opened` is the number that the next account to be opened gets.
    pub fn add(
        &mut self,
        transfer: &Transfer,
        position: Position,
        (time, version): (Timestamp, Version),
        opened: AccountId,
    ) {
        let Payee::Terms(_) = transfer.to else { return };
        let reading @ Reading { signer, action, subject, amount, .. } = Reading::of(transfer);
        let account = if reading.opened_key().is_some() { opened } else { subject };
        let deeds = self.0.entry(account).or_default();
        deeds.push(Deed {
            position,
            time,
            version,
            signer,
            amount,
            action,
            is_in_earlier_slice: false,
        });
        // Within a block the draws come first, a new key after what the old one gave, and the controller last.
        deeds.sort_by_key(|deed| {
            let (is_draw, is_mandate) =
                (matches!(deed.action, Action::Draw { .. }), mandate_in(&deed.action).is_some());
            (deed.position.height, !is_draw, deed.signer != account, !is_mandate)
        });
    }

    /// Takes back what was added for this block.
    pub fn forget(&mut self, height: Height) {
        self.0.values_mut().for_each(|deeds| deeds.retain(|deed| deed.position.height != height));
    }

    pub fn end_slice(&mut self) {
        self.0.values_mut().flatten().for_each(|deed| deed.is_in_earlier_slice = true);
    }

    /// Whether there is any up to this block.
    pub fn has_begun(&self, height: Height) -> bool {
        self.0.values().filter_map(|deeds| deeds.first()).any(|deed| deed.position.height <= height)
    }

    pub fn held(&self, account: AccountId, base: Base) -> u128 {
        self.open_holds(account, base).map(|(hold, ..)| u128::from(hold.amount.0)).sum()
    }

    /// Whether it is frozen in the base, or by a block from there to `last`.
    pub fn is_frozen(&self, account: AccountId, base: Height, last: Height) -> bool {
        let freezes = |deed: &Deed| {
            matches!(deed.action, Action::Freeze { .. }) && deed.position.height <= last
        };
        self.standing(account, base).is_frozen || self.around(account, base).1.iter().any(freezes)
    }

    /// Why a block of this time may not hold the transfer after those that have been added, its funds aside.
    /// `is_first_key` says whether a key is the one that an account began with.
    pub fn flaw(
        &self,
        version: Version,
        reading: &Reading,
        base: Base,
        time: Timestamp,
        is_first_key: impl Fn(AccountId, PublicKey) -> bool,
    ) -> Option<&'static str> {
        let Reading { signer, subject, amount, .. } = *reading;
        let lacks_key = |account, named: Option<PublicKey>| {
            let is_current = match self.standing(account, base.height).key {
                None => named.is_none_or(|named| is_first_key(account, named)),
                Some(key) if named.is_none() => version.0 >= 4 && is_first_key(account, key),
                replaced => named == replaced,
            };
            let mut recent = self.around(account, base.height).1.iter();
            !is_current || recent.any(|deed| matches!(deed.action, Action::ReplaceKey { .. }))
        };
        let is_frozen = |account| self.is_frozen(account, base.height, Height(u64::MAX));
        let recent = || self.around(subject, base.height).1.iter();
        let is_of_version_5 =
            matches!(reading.action, Action::Draw { .. }) || mandate_in(&reading.action).is_some();
        let has_all_holds = || {
            let new = recent().filter(|deed| deed.hold().is_some());
            self.counted_holds(subject, base, version).count() + new.count() >= HOLDS_MAX
        };
        let is_overruled = |deed: &Deed| {
            let is_same_matter = match (&reading.action, &deed.action) {
                (Action::Mandate { mandate: ours, .. }, Action::Mandate { mandate, .. }) => {
                    ours.to == mandate.to
                }
                (Action::Freeze { .. }, theirs) => controlled(theirs).is_some(),
                _ => false,
            };
            is_same_matter
                && deed.signer != subject
                && deed.time == time
                && deed.is_in_earlier_slice
        };
        let of_signer = first([
            (is_of_version_5 && version.0 < 5, "is of a kind that its version lacks"),
            (lacks_key(signer, reading.key), "is signed by a key that its account does not have"),
            (is_frozen(signer), "is signed by a frozen account"),
            (
                version.0 >= 7 && signer == subject && recent().any(is_overruled),
                "would be undone by an earlier slice",
            ),
        ]);
        of_signer.or_else(|| match reading.action {
            Action::Hold { .. } => first([(has_all_holds(), "is one hold too many")]),
            Action::Draw { lasts_ms, .. } => {
                let holds = self.counted_holds(subject, base, version).chain(recent());
                let drawn = holds.filter(|deed| deed.signer == signer && deed.hold().is_some());
                first([
                    (
                        self.left_to_draw(subject, signer, base, (time, version)) < amount.0.into(),
                        "draws what no mandate allows",
                    ),
                    (is_frozen(subject), "draws from a frozen account"),
                    (
                        lasts_ms > 0 && (has_all_holds() || drawn.count() >= DRAWN_HOLDS_MAX),
                        "is one hold too many",
                    ),
                ])
            }
            Action::Mandate { mandate, .. } => {
                let hands_on = |deed: &Deed| matches!(deed.action, Action::SetController { .. });
                let controller = self.standing(subject, base.height).controller;
                let controller = controller.filter(|_| !recent().any(hands_on));
                let is_again = recent().any(|deed| {
                    deed.signer == signer
                        && mandate_in(&deed.action).is_some_and(|it| it.to == mandate.to)
                });
                let mut live = self.mandates(subject, base);
                live.retain(|_, given| given.cap.0 > 0);
                let grants = recent().filter_map(|deed| mandate_in(&deed.action));
                let count = live.len() + grants.filter(|grant| grant.cap.0 > 0).count();
                let is_new = mandate.cap.0 > 0 && !live.contains_key(&mandate.to);
                first([
                    (signer != subject && controller != Some(signer), "is not the controller's"),
                    (is_again, "changes a mandate again too soon"),
                    (is_new && count >= MANDATES_MAX, "is one mandate too many"),
                ])
            }
            Action::Capture { hold: name, .. } => {
                let covers = |(hold, payee, until): (&Deed, _, _)| {
                    (hold.position, payee) == (name, signer)
                        && hold.amount >= amount
                        && until >= time
                };
                first([
                    (!self.open_holds(subject, base).any(covers), "captures what is not held"),
                    (recent().any(|deed| deed.captures(name)), "captures a hold again"),
                ])
            }
            Action::Tap { counter, valid_until, card_key, .. } => {
                let settled = || self.around(subject, base.height).0.iter();
                let highest = u128::from(settled().filter_map(Deed::counter).max().unwrap_or(0));
                let before_7 =
                    settled().filter(|deed| deed.version.0 < 7).filter_map(Deed::counter);
                let is_near = u128::from(counter) + COUNTERS > before_7.max().unwrap_or(0).into()
                    && u128::from(counter) + COUNTERS_FROM_VERSION_7 > highest
                    && u128::from(counter) <= highest + COUNTERS;
                first([
                    (
                        settled().chain(recent()).any(|deed| deed.counter() == Some(counter)),
                        "pays a tap again",
                    ),
                    (!is_near, "has a counter that is out of range"),
                    (
                        !(time.0..=time.0 + WEEK_MS).contains(&valid_until.0),
                        "has a tap that is not valid now",
                    ),
                    (
                        lacks_key(subject, card_key) || is_frozen(subject),
                        "has a tap of a blocked card",
                    ),
                ])
            }
            Action::Decline { sender_key, .. } => {
                first([(lacks_key(subject, sender_key), "quotes a stranger's signature")])
            }
            ref action => {
                controlled(action)?;
                let controller = self.standing(subject, base.height).controller;
                let may_owner = match action {
                    Action::Freeze { .. } => controller.is_some() || subject.0 != 0,
                    Action::ReplaceKey { .. } => true,
                    Action::SetController { .. } => controller.is_none(),
                    _ => false,
                };
                let is_allowed = controller == Some(signer) || (signer == subject && may_owner);
                let is_again = recent()
                    .any(|deed| deed.signer == signer && controlled(&deed.action).is_some());
                first([
                    (!is_allowed, "is not the controller's"),
                    (is_again, "changes an account again too soon"),
                ])
            }
        })
    }

    /// What `payee` may draw in a block of this `time`, after all that has been added. It is negative if a cap has been lowered.
    fn left_to_draw(
        &self,
        payer: AccountId,
        payee: AccountId,
        base: Base,
        (time, version): (Timestamp, Version),
    ) -> i128 {
        let (settled, recent) = self.around(payer, base.height);
        let mandates = self.mandates(payer, base);
        let Some(given) = mandates.get(&payee) else { return 0 };
        let is_grant = |deed: &Deed| mandate_in(&deed.action).is_some_and(|it| it.cap.0 > 0);
        let may_have_given = version.0 >= 7 && recent.iter().any(is_grant);
        let controller = self.standing(payer, base.height).controller.filter(|_| may_have_given);
        let mut givers = given.by_controller.map(|deed| deed.signer).into_iter().chain(controller);
        if givers.any(|giver| self.has_new_key(giver, base.height.next()..Height(u64::MAX))) {
            return 0;
        }
        let (mut cap, mut used) = (given.cap, given.used(settled, base.time));
        for deed in recent {
            match deed.action {
                Action::Draw { .. } if deed.signer == payee => used += u128::from(deed.amount.0),
                // A revocation may be judged before a draw that it does not stop.
                Action::Mandate { .. } if deed.time == time && !deed.is_in_earlier_slice => {}
                Action::Mandate { mandate, .. } if mandate.to == payee => {
                    cap = cap.min(mandate.cap)
                }
                Action::ReplaceKey { .. } => return 0,
                _ => {}
            }
        }
        i128::from(cap.0) - used as i128
    }

    /// Whether an own revocation may go without a fee.
    pub fn waives_fee(&self, version: Version, reading: &Reading, base: Base) -> bool {
        let Action::Mandate { account, mandate } = reading.action else { return false };
        let is_own_revocation = reading.signer == account && mandate.cap.0 == 0;
        let is_live =
            || self.mandates(account, base).get(&mandate.to).is_some_and(|it| it.cap.0 > 0);
        version.0 >= 7 && is_own_revocation && is_live()
    }

    fn mandates(&self, account: AccountId, base: Base) -> BTreeMap<AccountId, Given<'_>> {
        let has_new_key = |giver, blocks| self.has_new_key(giver, blocks);
        mandates::after(account, self.around(account, base.height).0, base, has_new_key)
    }

    fn has_new_key(&self, account: AccountId, blocks: Range<Height>) -> bool {
        let mut deeds = self.0.get(&account).into_iter().flatten();
        deeds.any(|deed| {
            matches!(deed.action, Action::ReplaceKey { .. })
                && blocks.contains(&deed.position.height)
        })
    }

    fn standing(&self, account: AccountId, height: Height) -> Standing {
        let mut standing = Standing::default();
        for deed in self.around(account, height).0 {
            match deed.action {
                Action::Open { controller, .. } | Action::OpenWithMandate { controller, .. } => {
                    standing.controller = controller
                }
                Action::SetController { controller, .. } => standing.controller = Some(controller),
                Action::Freeze { .. } => {
                    standing.is_frozen = true;
                    standing.controller.get_or_insert(AccountId(0));
                }
                Action::Unfreeze { .. } => standing.is_frozen = false,
                Action::ReplaceKey { owner, .. } => {
                    (standing.key, standing.is_frozen) = (Some(owner), false);
                }
                _ => {}
            }
        }
        standing
    }

    /// Each with its payee and its end.
    fn open_holds(
        &self,
        account: AccountId,
        base: Base,
    ) -> impl Iterator<Item = (&Deed, AccountId, Timestamp)> {
        let settled = self.around(account, base.height).0;
        settled.iter().filter_map(move |hold| {
            let (to, until) = hold.hold()?;
            let is_open =
                until >= base.time && !settled.iter().any(|deed| deed.captures(hold.position));
            is_open.then_some((hold, to, until))
        })
    }

    /// Those of the open holds that count towards the limit.
    fn counted_holds(
        &self,
        account: AccountId,
        base: Base,
        version: Version,
    ) -> impl Iterator<Item = &Deed> {
        let rescues = |deed: &&Deed| {
            matches!(deed.action, Action::ReplaceKey { .. }) && deed.signer != account
        };
        let rescue = self.around(account, base.height).0.iter().rfind(rescues);
        let rescued_at = rescue.filter(|_| version.0 >= 4).map(|deed| deed.position.height);
        let open = self.open_holds(account, base);
        open.map(|(hold, ..)| hold).filter(move |hold| Some(hold.position.height) > rescued_at)
    }

    /// An account's deeds up to block `height`, and those after it.
    fn around(&self, account: AccountId, height: Height) -> (&[Deed], &[Deed]) {
        let deeds = self.0.get(&account).map_or(&[][..], Vec::as_slice);
        deeds.split_at(deeds.partition_point(|deed| deed.position.height <= height))
    }
}

impl Deed {
    /// The payee and the end of the hold that it makes.
    pub fn hold(&self) -> Option<(AccountId, Timestamp)> {
        let (payee, lasts_ms) = match self.action {
            Action::Hold { to, lasts_ms } => (to, lasts_ms),
            Action::Draw { lasts_ms: lasts_ms @ 1.., .. } => (self.signer, lasts_ms),
            _ => return None,
        };
        Some((payee, Timestamp(self.time.0 + u64::from(lasts_ms))))
    }

    pub fn captures(&self, name: Position) -> bool {
        matches!(self.action, Action::Capture { hold, .. } if hold == name)
    }

    fn counter(&self) -> Option<u64> {
        if let Action::Tap { counter, .. } = self.action { Some(counter) } else { None }
    }
}
