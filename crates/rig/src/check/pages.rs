//! Holds pages of the feed and of statements against those that the ledger gives.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tollway_protocol::{
    AccountId, Action, Amount, Code, Height, Payee, Position, SignedTransfer, Terms, Timestamp,
    Transfer,
    api::{self, Movement},
};

use super::{
    Findings, Heard, LedgerBlock, Progress,
    Promise::{Feed, Retention, Statements},
    model::Model,
};
use crate::fares::Reading;

/// What was asked of the feed, and what it gave.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    pub cursor: Position,
    pub limit: u32,
    pub entries: Vec<(SignedTransfer, Progress)>,
    pub next: Position,
}

/// What was asked of an account's statement, and what it gave.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StatementPage {
    pub account: AccountId,
    pub start: Option<Position>,
    pub newest_first: bool,
    pub limit: u32,
    pub first_height: Height,
    pub last_height: Height,
    pub lines: Vec<Line>,
    pub next: Option<Position>,
}

pub type Line = (Position, Timestamp, Movement);

pub fn check(model: &Model, findings: &mut Findings) {
    let exchanges = model.history.diaries.iter().flat_map(|diary| &diary.exchanges);
    let exchanges = exchanges.filter(|exchange| model.history.binds(exchange.node));
    let asked = exchanges.clone().filter_map(|exchange| match &exchange.heard {
        Heard::Statement(page) => Some(page.account),
        _ => None,
    });
    let statements = statements(model, asked);
    for exchange in exchanges {
        if exchange.node.is_some_and(|node| model.history.archives.contains(&node)) {
            let flaw = match &exchange.heard {
                Heard::Declined(code) | Heard::Refused { code, .. } => {
                    Some((*code == Code::Pruned).then(|| "it says that it has pruned".into()))
                }
                Heard::Statement(page) => Some(page.omission(&statements[&page.account])),
                _ => None,
            };
            if let Some(flaw) = flaw {
                findings.require(Retention, flaw.is_none(), || {
                    format!("{}: {}", exchange.whence(), flaw.unwrap_or_default())
                });
            }
        }
        let (promise, flaw) = match &exchange.heard {
            Heard::Feed(page) => (Feed, page.flaw(model)),
            Heard::Statement(page) => (Statements, page.flaw(model, &statements[&page.account])),
            _ => continue,
        };
        findings.require(promise, flaw.is_none(), || {
            format!("{}: {}", exchange.whence(), flaw.unwrap_or_default())
        });
    }
}

impl FeedPage {
    pub fn new(cursor: Position, limit: u32, page: &api::FeedPage) -> Self {
        let entry = |entry: &api::FeedEntry| (entry.transfer.into(), entry.receipt.into());
        Self { cursor, limit, entries: page.entries.iter().map(entry).collect(), next: page.next }
    }

    fn flaw(&self, model: &Model) -> Option<String> {
        let Self { cursor, limit, ref entries, next } = *self;
        let transfers = model.block(cursor.height).map_or(&[][..], |block| &block.transfers);
        let mut rest = (0..).zip(transfers).skip(cursor.index as usize);
        let entry = |(index, signed): (u32, &SignedTransfer)| {
            (*signed, model.receipt(&signed.transfer, Position { index, ..cursor }))
        };
        let due: Vec<_> = rest.by_ref().take(limit as usize).map(entry).collect();
        let due_next = match rest.next() {
            Some((index, _)) => Position { index, ..cursor },
            None => Position { height: cursor.height.next(), index: 0 },
        };
        let flaw = difference(entries, &due)
            .or((next != due_next).then(|| format!("goes on at {next:?}, not {due_next:?}")))
            .or((cursor.height > model.top()).then(|| "is of no block".into()))?;
        Some(format!("the feed's page at {cursor:?} {flaw}"))
    }
}

impl StatementPage {
    /// `query` has a limit, and both parts of a start or neither.
    pub fn new(query: api::StatementQuery, page: &api::Statement) -> Self {
        let api::Statement { account, first_height, last_height, next, .. } = *page;
        Self {
            account,
            start: query.height.zip(query.index).map(|(height, index)| Position { height, index }),
            newest_first: query.newest_first,
            limit: query.limit.unwrap_or(api::STATEMENT_LINES_MAX),
            first_height,
            last_height,
            lines: page.lines.iter().map(|it| (it.position, it.time_ms, it.movement)).collect(),
            next,
        }
    }

    fn flaw(&self, model: &Model, whole: &[Line]) -> Option<String> {
        let Self { account, start, first_height, last_height, next, .. } = *self;
        let mut due = self.lines_from(start, whole);
        let rest = due.split_off(due.len().min(self.limit as usize));
        let goes_on = next.map_or(rest.is_empty(), |_| self.lines_from(next, whole) == rest);
        let flaw = difference(&self.lines, &due)
            .or((!goes_on).then(|| format!("goes on at {next:?}, not with {:?}", rest.first())))
            .or((last_height > model.top()).then(|| "covers blocks that do not exist".into()))?;
        let blocks = format!("blocks {first_height} to {last_height}");
        Some(format!("account {account}'s statement of {blocks} from {start:?} {flaw}"))
    }

    /// A line below `first_height` that the page would have given, or led to, with all blocks kept.
    fn omission(&self, whole: &[Line]) -> Option<String> {
        let Self { account, start, first_height, .. } = *self;
        let unbounded = Self { first_height: Height(1), ..self.clone() };
        let due = unbounded.lines_from(start, whole);
        let mut due = due.iter().take(self.limit as usize + 1).map(|&(position, ..)| position);
        let left_out = due.find(|position| position.height < first_height)?;
        Some(format!("account {account}'s statement from {start:?} leaves out {left_out:?}"))
    }

    /// Every line that the page claims to cover, in its order, from `start` on.
    fn lines_from(&self, start: Option<Position>, whole: &[Line]) -> Vec<Line> {
        let is_due = |&&(position, ..): &&Line| {
            let has_started = |at| if self.newest_first { position <= at } else { position >= at };
            (self.first_height..=self.last_height).contains(&position.height)
                && start.is_none_or(has_started)
        };
        let lines = whole.iter().filter(is_due).copied();
        if self.newest_first { lines.rev().collect() } else { lines.collect() }
    }
}

/// The whole statement of each of `accounts`, oldest first.
fn statements(
    model: &Model,
    accounts: impl Iterator<Item = AccountId>,
) -> HashMap<AccountId, Vec<Line>> {
    let mut statements: HashMap<_, _> = accounts.map(|account| (account, Vec::new())).collect();
    for (height, LedgerBlock { header, transfers }) in (1..).map(Height).zip(&model.history.ledger)
    {
        let mut write = |account, index, movement| {
            if let Some(lines) = statements.get_mut(&account) {
                lines.push((Position { height, index }, header.time, movement));
            }
        };
        let mut fees = Amount::ZERO;
        for (index, SignedTransfer { transfer, .. }) in (0..).zip(transfers) {
            let (Transfer { from, id, amount, .. }, fee) = (*transfer, model.fee(transfer, height));
            let to = match transfer.to {
                Payee::Account(to) => Some(to),
                Payee::New(_) => model.opened(Position { height, index }),
                Payee::Terms(terms) => {
                    let opened = model.opened(Position { height, index }).unwrap_or(from);
                    for (account, movement) in lines_of_terms(transfer, &terms, fee, opened) {
                        write(account, index, movement);
                    }
                    fees = fees.saturating_add(fee);
                    continue;
                }
            };
            // An opening that could not pay has broken P2 already.
            let Some(to) = to else { continue };
            write(from, index, Movement::Debit { id, to, amount, fee });
            write(to, index, Movement::Credit { id, from, amount });
            fees = fees.saturating_add(fee);
        }
        if fees > Amount::ZERO {
            write(AccountId::FEE_COLLECTOR, header.transfers, Movement::Fees { amount: fees });
        }
    }
    statements
}

fn lines_of_terms(
    transfer: &Transfer,
    &Terms { reference, action, .. }: &Terms,
    fee: Amount,
    opened: AccountId,
) -> Vec<(AccountId, Movement)> {
    let Reading { signer, payer, subject, credits, .. } = Reading::of(transfer);
    let other = if let Action::Hold { to, .. } = action { to } else { subject };
    // What each account paid and received.
    let mut sums = BTreeMap::from([(signer, (0, 0)), (other, (0, 0))]);
    for &(payee, amount) in &credits {
        sums.entry(payer).or_default().0 += u128::from(amount.0);
        sums.entry(payee.unwrap_or(opened)).or_default().1 += u128::from(amount.0);
    }
    let line = |(account, (paid, received)): (AccountId, (u128, u128))| {
        let counterparty = match (credits.len(), account == payer) {
            (0, _) if signer == other => None,
            (0, _) => Some(if account == signer { other } else { signer }),
            (1, true) => Some(credits[0].0.unwrap_or(opened)),
            (_, true) => None,
            (_, false) => Some(payer),
        };
        let Transfer { from, id, .. } = *transfer;
        let (paid, received) = (Amount(paid as u64), Amount(received as u64));
        let (action, fee) = (action.kind(), if account == signer { fee } else { Amount::ZERO });
        (
            account,
            Movement::Terms { action, from, id, reference, counterparty, paid, received, fee },
        )
    };
    sums.into_iter().map(line).collect()
}

fn difference<T: PartialEq + std::fmt::Debug>(given: &[T], due: &[T]) -> Option<String> {
    let index = (0..given.len().max(due.len())).find(|&at| given.get(at) != due.get(at))?;
    Some(format!("has {:?} at index {index}, not {:?}", given.get(index), due.get(index)))
}
