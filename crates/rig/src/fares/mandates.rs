//! An account's mandates, worked out afresh from all that has been done to it.

use std::{collections::BTreeMap, ops::Range};

use tollway_protocol::{AccountId, Action, Amount, Height, Mandate, Timestamp};

use super::deeds::{Base, Deed};

pub(super) const MANDATES_MAX: usize = 32;

pub(super) struct Given<'a> {
    /// Zero once it has ended.
    pub cap: Amount,
    period_ms: i128,
    /// The moment at which period 0 begins.
    origin: i128,
    /// The number of the period that `draws` count in.
    period: i128,
    draws: Vec<&'a Deed>,
    is_by_key: bool,
    /// The grant, if a controller made it from version 7.
    pub by_controller: Option<&'a Deed>,
}

/// By payee, in the `base`, after the account's `deeds`, which are in the order of their effect.
pub(super) fn after(
    account: AccountId,
    deeds: &[Deed],
    base: Base,
    has_new_key: impl Fn(AccountId, Range<Height>) -> bool,
) -> BTreeMap<AccountId, Given<'_>> {
    let end_those_of_old_keys = |all: &mut BTreeMap<AccountId, Given>, before: Height| {
        let is_of_old_key = |grant: &Deed| has_new_key(grant.signer, grant.position.height..before);
        let ended = all.values_mut().filter(|given| given.by_controller.is_some_and(is_of_old_key));
        ended.for_each(|given| given.cap = Amount::ZERO);
    };
    let (mut all, mut done) = (BTreeMap::<AccountId, Given>::new(), 0);
    for block in deeds.chunk_by(|one, next| one.position.height == next.position.height) {
        let time = block[0].time;
        end_those_of_old_keys(&mut all, block[0].position.height);
        pass_time(&mut all, &deeds[..done], time);
        for deed in block {
            match deed.action {
                Action::Mandate { mandate, .. } | Action::OpenWithMandate { mandate, .. } => {
                    give(&mut all, mandate, deed, deed.signer == account);
                }
                Action::Draw { .. } => {
                    all.entry(deed.signer).and_modify(|given| given.draws.push(deed));
                }
                Action::ReplaceKey { .. } => {
                    let by_key = all.values_mut().filter(|given| given.is_by_key);
                    by_key.for_each(|given| given.cap = Amount::ZERO);
                }
                _ => {}
            }
        }
        done += block.len();
        pass_time(&mut all, &deeds[..done], time);
    }
    end_those_of_old_keys(&mut all, base.height.next());
    pass_time(&mut all, deeds, base.time);
    all
}

fn give<'a>(
    all: &mut BTreeMap<AccountId, Given<'a>>,
    mandate: Mandate,
    deed: &'a Deed,
    is_by_key: bool,
) {
    let (time, is_opening) = (deed.time, matches!(deed.action, Action::OpenWithMandate { .. }));
    let by_controller = Some(deed).filter(|_| deed.version.0 >= 7 && !is_by_key && !is_opening);
    let Mandate { to, cap, period_ms, resets_at } = mandate;
    if cap.0 == 0 {
        all.entry(to).and_modify(|given| given.cap = cap);
        return;
    }
    let (earlier, period_ms) = (all.remove(&to), i128::from(period_ms));
    let origin = match (resets_at, &earlier) {
        (Some(moment), _) => moment.0.into(),
        (None, Some(earlier)) if earlier.period_ms == period_ms => earlier.origin,
        (None, _) => time.0.into(),
    };
    let draws = earlier.map(|earlier| earlier.draws).unwrap_or_default();
    let mut given = Given { cap, period_ms, origin, period: 0, draws, is_by_key, by_controller };
    given.period = given.period_of(time);
    all.insert(to, given);
}

fn pass_time(all: &mut BTreeMap<AccountId, Given>, deeds: &[Deed], time: Timestamp) {
    for given in all.values_mut().filter(|given| given.period_of(time) != given.period) {
        (given.period, given.draws) = (given.period_of(time), Vec::new());
    }
    all.retain(|_, given| given.cap.0 > 0 || given.used(deeds, time) > 0);
    let ended = all.iter().filter(|(_, given)| given.cap.0 == 0).map(|(&payee, _)| payee);
    for payee in Vec::from_iter(ended.take(all.len().saturating_sub(MANDATES_MAX))) {
        all.remove(&payee);
    }
}

impl Given<'_> {
    fn period_of(&self, time: Timestamp) -> i128 {
        (i128::from(time.0) - self.origin).div_euclid(self.period_ms)
    }

    /// A hold counts in full while it is open, and afterwards for what was captured.
    pub fn used(&self, deeds: &[Deed], time: Timestamp) -> u128 {
        let counted = |draw: &&Deed| {
            let Some((_, until)) = draw.hold() else { return draw.amount };
            match deeds.iter().find(|deed| deed.captures(draw.position)) {
                Some(capture) => capture.amount,
                None if until < time => Amount::ZERO,
                None => draw.amount,
            }
        };
        self.draws.iter().map(|draw| u128::from(counted(draw).0)).sum()
    }
}
