//! Holds `spendable` between the reserve, and the reserve less all that may have been pending.

use foldhash::{HashMap, HashSet};
use tollway_protocol::{AccountId, Height};

use super::{Diary, Findings, Heard, Moment, Promise::Spendable, Sent, model::Model};
use crate::fares::Reading;

/// A transfer that a node may have been holding room for.
struct PendingDebit<'a> {
    sent: &'a Sent,
    ordered_in: Option<Height>,
}

pub fn check(model: &Model, diary: &Diary, findings: &mut Findings) {
    let (debits, strangers) = (debits(model, diary), strangers(model, diary));
    for exchange in diary.exchanges.iter().filter(|it| model.history.binds(it.node)) {
        let Heard::Balance { account, height, spendable, .. } = exchange.heard else { continue };
        let debits = debits.get(&account).map_or(&[][..], Vec::as_slice);
        let bounds_after = |last: Height| {
            if model.deeds.is_frozen(account, model.base(last.next()), last) {
                return 0..=0;
            }
            let reserve = model.available(account, model.base(last.next()), last);
            // Slices of the next block may have frozen it, or have drawn from it.
            let open = model.block(last.next()).filter(|_| model.rules.slices() > 1);
            if open.is_some()
                && model.deeds.is_frozen(account, model.base(last.next()), last.next())
            {
                return 0..=reserve;
            }
            let readings =
                open.iter().flat_map(|it| &it.transfers).map(|it| Reading::of(&it.transfer));
            let by_others = readings.filter(|reading| reading.signer != account);
            let taken = by_others.map(|reading| reading.reserved_of(account) as i128);
            let pending = debits.iter().map(|debit| debit.held(model, last, exchange.ended));
            let least = if strangers.contains(&account) {
                0
            } else {
                reserve - pending.chain(taken).sum::<i128>()
            };
            least..=reserve
        };
        // The answer does not say which block the node had last ordered.
        let lasts = height.0..=height.plus(model.rules.k).min(model.top()).0;
        let bounds: Vec<_> = lasts.map(Height).map(bounds_after).collect();
        let is_right = bounds.iter().any(|bounds| bounds.contains(&spendable.0.into()));
        findings.require(Spendable, is_right, || {
            format!("{}: {:?}, which is in none of {bounds:?}", exchange.whence(), exchange.heard)
        });
    }
}

impl PendingDebit<'_> {
    /// The most that it can have taken by `moment`, at a node whose latest block was `last`.
    fn held(&self, model: &Model, last: Height, moment: Moment) -> i128 {
        let transfer = &self.sent.signed.transfer;
        let is_open = self.sent.at <= moment
            && self.ordered_in.is_none_or(|height| height > last)
            && model.state(last).is_some_and(|state| state.time <= transfer.expires_at);
        let reading = Reading::of(transfer);
        if is_open { reading.reserved_of(reading.signer) as i128 } else { 0 }
    }
}

fn debits<'a>(model: &Model, diary: &'a Diary) -> HashMap<AccountId, Vec<PendingDebit<'a>>> {
    let mut debits = HashMap::<_, Vec<_>>::default();
    for sent in &diary.sent {
        let ordered_in = model.positions.get(&sent.signed).map(|position| position.height);
        debits
            .entry(Reading::of(&sent.signed.transfer).signer)
            .or_default()
            .push(PendingDebit { sent, ordered_in });
    }
    debits
}

/// The accounts that others spend from too, so that the diary cannot tell what they had pending.
fn strangers(model: &Model, diary: &Diary) -> HashSet<AccountId> {
    let own: HashSet<_> = diary.sent.iter().map(|sent| &sent.signed).collect();
    let sent = model.history.diaries.iter().flat_map(|diary| &diary.sent).map(|sent| &sent.signed);
    let known = model.positions.keys().copied().chain(sent);
    known
        .filter(|signed| !own.contains(signed))
        .map(|signed| Reading::of(&signed.transfer).signer)
        .collect()
}
