//! Who pays for work that earns no fee: forgeries, and transfers that are spread and cannot be paid.
//!
//! The source that brought them goes into debt, which its ordered transfers and time pay off. Honest
//! clients can share a source, so a debtor is slowed and never refused: its turns are half as long,
//! its transfers are checked apart from others', and all debtors together get half of the cores.
//!
//! A sender can also overspend through many gateways at once, from any number of addresses. Nobody
//! else can make it do so. So a sender that wastes more than it gets ordered is throttled.
//!
//! A tap or a decline bears two signatures, and either signer can make it fail. So its waste throttles only
//! what those two sign together, unless the one who pays its fee has spent that. Its source owes only one
//! ordered transfer for it, or one card's holder could keep a collector in debt. If it owed nothing, a collector
//! with cards of its own could waste at its full share. A draw's payer counts as its cosigner.
//!
//! A validator can hand the same transfers to every lane, so that one fee takes all spare room. It then
//! goes into debt too. A lying lane can make copies of anyone's transfers, so a *copier* is not shut out.

use foldhash::HashMap;
use tollway_protocol::{AccountId, Amount, Height, Transfer};

use super::limits::{
    DEBT_BLOCKS, DEBTORS_MAX, QUANTUM_TRANSFERS, THROTTLE_BLOCKS, THROTTLE_PAUSE_BLOCKS_MAX,
};
use crate::{PeerId, Source};

/// No result depends on the order in which these maps are visited.
#[derive(Default)]
pub struct Waste {
    debts: HashMap<Source, u64>,
    throttles: HashMap<Signers, Throttle>,
    /// The last block that was settled, and what has happened since.
    pub settled: Height,
    ordered: Vec<(Source, Signers)>,
    wasted: HashMap<Signers, u64>,
    /// By signer: the source of each of those that has a cosigner, and the sum of their fee limits.
    unearned_fees: HashMap<AccountId, (Vec<Source>, Amount)>,
}

/// Who a throttle applies to. A signer's own covers all that it signs, with a cosigner or without.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Signers {
    pub signer: AccountId,
    pub cosigner: Option<AccountId>,
}

impl Signers {
    pub fn of(transfer: &Transfer) -> Self {
        Self { signer: transfer.signer(), cosigner: transfer.consenter() }
    }

    pub fn alone(signer: AccountId) -> Self {
        Self { signer, cosigner: None }
    }
}

#[derive(Default)]
struct Throttle {
    /// The most transfers that the sender may have under way. It is never 0, so no sender starves.
    window: u64,
    paused_until: Height,
    /// Doubles with each block that wastes all of the sender's transfers.
    next_pause_blocks: u64,
}

impl Waste {
    pub fn is_in_debt(&self, source: Source) -> bool {
        self.debts.contains_key(&source)
    }

    pub fn is_copier(&self, validator: PeerId) -> bool {
        self.is_in_debt(Source::internal(validator.0.into()))
    }

    /// Notes a block that refused much of what the validator forwarded.
    pub fn charge_copier(&mut self, validator: PeerId) {
        self.debts.insert(Source::internal(validator.0.into()), DEBT_BLOCKS);
    }

    /// The length of the source's turn in a queue.
    pub fn quantum(&self, source: Source) -> i64 {
        QUANTUM_TRANSFERS >> u32::from(self.is_in_debt(source))
    }

    /// Whether a sender with so many transfers under way may add one.
    pub fn allows(&self, sender: Signers, under_way: u64) -> bool {
        let allows = |it: &Throttle| self.settled >= it.paused_until && under_way < it.window;
        self.throttles.get(&sender).is_none_or(allows)
    }

    pub fn throttled_senders(&self) -> usize {
        self.throttles.len()
    }

    /// Notes one wasted transfer, and its sender if that is to blame.
    pub fn charge(&mut self, source: Source, sender: Option<Signers>) {
        self.add_debt(source, DEBT_BLOCKS);
        sender.inspect(|&sender| *self.wasted.entry(sender).or_default() += 1);
    }

    /// Notes one that somebody else may have made fail. One ordered transfer, or one block, pays for it.
    pub fn charge_lightly(&mut self, source: Source) {
        self.add_debt(source, 1);
    }

    fn add_debt(&mut self, source: Source, debt: u64) {
        if self.debts.len() < DEBTORS_MAX || source.is_named() || self.is_in_debt(source) {
            *self.debts.entry(source).or_default() += debt;
        }
    }

    /// Notes a transfer that was spread, and that its signers left unpaid.
    pub fn charge_signers(&mut self, source: Source, transfer: &Transfer) {
        let signers = Signers::of(transfer);
        if signers.cosigner.is_none() {
            return self.charge(source, Some(signers));
        }
        *self.wasted.entry(signers).or_default() += 1;
        self.charge_lightly(source);
        let (sources, fees) = self.unearned_fees.entry(signers.signer).or_default();
        sources.push(source);
        *fees = fees.saturating_add(transfer.needs().signer.amount);
    }

    /// Blames a signer alone for cosigned waste whose fees it no longer has `available`. Otherwise it could
    /// overspend for ever, with a new cosigner each time. Call it before [`Self::settle`].
    pub fn charge_spent_fees(&mut self, available: impl Fn(AccountId) -> Option<Amount>) {
        for (signer, (sources, fees)) in std::mem::take(&mut self.unearned_fees) {
            if available(signer) < Some(fees) {
                *self.wasted.entry(Signers::alone(signer)).or_default() += sources.len() as u64;
                sources.into_iter().for_each(|source| self.add_debt(source, DEBT_BLOCKS - 1));
            }
        }
    }

    /// Notes one ordered transfer.
    pub fn credit(&mut self, source: Source, sender: Signers) {
        self.ordered.push((source, sender));
    }

    /// Weighs the waste that block `height` showed against what it ordered.
    pub fn settle(&mut self, height: Height) {
        self.settled = height;
        let mut tallies: HashMap<_, _> = self.wasted.drain().map(|(it, n)| (it, (0, n))).collect();
        for (source, sender) in self.ordered.drain(..) {
            self.debts.entry(source).and_modify(|debt| *debt = debt.saturating_sub(1));
            let alone = sender.cosigner.map(|_| Signers::alone(sender.signer));
            for sender in [sender].into_iter().chain(alone) {
                if tallies.contains_key(&sender) || self.throttles.contains_key(&sender) {
                    tallies.entry(sender).or_default().0 += 1;
                }
            }
        }
        self.debts.retain(|_, debt| {
            *debt -= debt.div_ceil(DEBT_BLOCKS);
            *debt > 0
        });
        for (sender, (ordered, wasted)) in tallies {
            if wasted > ordered {
                self.throttles.entry(sender).or_default().tighten(height, ordered, wasted);
            } else if let Some(throttle) = self.throttles.get_mut(&sender) {
                throttle.window += ordered - wasted;
                throttle.next_pause_blocks = 0;
            }
        }
        self.throttles.retain(|_, it| height.above(it.paused_until) < THROTTLE_BLOCKS);
    }
}

impl Throttle {
    fn tighten(&mut self, height: Height, ordered: u64, wasted: u64) {
        self.window = (ordered + wasted).div_ceil(2);
        // What is wasted during a pause was sent before it. Otherwise one backlog, expiring over
        // several blocks, would earn an honest sender the longest pause.
        if height >= self.paused_until {
            let doubled = (2 * self.next_pause_blocks).clamp(1, THROTTLE_PAUSE_BLOCKS_MAX);
            let (pause, next) =
                if ordered == 0 { (self.next_pause_blocks, doubled) } else { (0, 0) };
            (self.paused_until, self.next_pause_blocks) = (height.plus(pause), next);
        }
    }
}
