//! Holds each answer, taken alone, against the ledger.

use foldhash::HashMap;
use tollway_protocol::{ChainSpec, Code, Hash, Height, Position, SignedTransfer};

use super::{
    Diary, Exchange, Findings, Heard, Progress,
    Promise::{self, Certainty, Conservation, Convergence, Fresh, Roots, Saved, Truth},
    contents_hash,
    model::Model,
};
use crate::fares;

pub struct Answers<'a> {
    model: &'a Model<'a>,
    spec: &'a ChainSpec,
    findings: &'a mut Findings,
    /// The first root heard for each block, where no committed block carries one yet.
    roots: HashMap<Height, Hash>,
    contents: HashMap<Height, Hash>,
}

impl<'a> Answers<'a> {
    pub fn new(model: &'a Model<'a>, spec: &'a ChainSpec, findings: &'a mut Findings) -> Self {
        Self { model, spec, findings, roots: HashMap::default(), contents: HashMap::default() }
    }

    pub fn check(&mut self, diary: &Diary, exchange: &Exchange) {
        let model = self.model;
        if !model.history.binds(exchange.node) && !matches!(exchange.heard, Heard::Certified(_)) {
            return;
        }
        match exchange.heard {
            Heard::Certified(ref certified) => {
                for &(ticket, position) in certified {
                    let signed = diary.signed(ticket);
                    let actual = self.find(signed);
                    self.require(exchange, Saved, actual == Some(position), || {
                        format!("certified at {position:?}, but is at {actual:?}: {signed:?}")
                    });
                }
            }
            Heard::Refused { ticket, code, is_certain, retry_after_ms } => {
                self.refusal(exchange, diary.signed(ticket), code, is_certain);
                if matches!(code, Code::Overloaded | Code::NotReady | Code::Unconfirmed) {
                    let has_hint = retry_after_ms.is_some_and(|wait_ms| wait_ms > 0);
                    self.require(exchange, Fresh, has_hint, || {
                        format!("{code:?} with no retry hint")
                    });
                }
            }
            Heard::Absent(ref tickets) => {
                tickets.iter().for_each(|&ticket| self.absence(exchange, diary.signed(ticket)));
            }
            Heard::Vacant(ref tickets) => {
                tickets.iter().for_each(|&ticket| self.vacancy(exchange, diary.signed(ticket)));
            }
            Heard::Balance { account, balance, height, is_settled, .. } => {
                let actual = model.balance(account, height);
                let is_true = actual == Some(balance)
                    && (!is_settled
                        || height.plus(model.rules.k) <= model.top()
                        || height == Height::GENESIS);
                self.require(exchange, Truth, is_true, || {
                    format!(
                        "{:?}, but replaying to block {} gives {actual:?}",
                        exchange.heard,
                        model.top()
                    )
                });
            }
            Heard::ProvedBalance { account, balance, height } => {
                let actual = model.balance(account, height);
                self.require(exchange, Truth, actual == Some(balance), || {
                    format!("{:?}, but replaying gives {actual:?}", exchange.heard)
                });
            }
            Heard::Withholds(ref what) => {
                self.require(exchange, Convergence, false, || format!("it never gave {what}"))
            }
            Heard::Report { ticket, height, progress } => {
                self.report(exchange, diary.signed(ticket), height, progress);
            }
            Heard::Block { height, hash, state_root, contents } => {
                self.block(exchange, height, hash, contents);
                state_root.into_iter().for_each(|root| self.root(exchange, height, root));
            }
            Heard::State { summary, balances_root } => {
                let actual = model.state(summary.height).map(|state| state.balances_root);
                self.require(exchange, Conservation, actual == Some(balances_root), || {
                    format!("its balances after block {} are not the ledger's", summary.height)
                });
                let is_right =
                    model.agrees_with(&summary) || summary == model.history.genesis.state;
                self.require(exchange, Roots, is_right, || {
                    format!("replaying does not give {summary:?}")
                });
                self.root(exchange, summary.height, summary.root());
            }
            Heard::Lacks(height) => {
                self.require(exchange, Saved, false, || format!("it lacks block {height}"))
            }
            Heard::Nonsense(ref what) => self.require(exchange, Truth, false, || what.clone()),
            Heard::Stopped(ref why) => {
                self.require(exchange, Convergence, false, || format!("it stopped: {why}"))
            }
            Heard::Accepted(_)
            | Heard::Status { .. }
            | Heard::NoBlock(_)
            | Heard::Pending(_)
            | Heard::Declined(_)
            | Heard::Killed
            | Heard::Feed(_)
            | Heard::Statement(_) => {}
        }
    }

    fn refusal(
        &mut self,
        exchange: &Exchange,
        signed: &SignedTransfer,
        code: Code,
        is_certain: bool,
    ) {
        if is_certain {
            let actual = self.find(signed);
            self.require(exchange, Certainty, actual.is_none(), || {
                format!("refused for certain as {code:?}, but it is at {actual:?}: {signed:?}")
            });
        }
        if code == Code::BadSignature {
            let is_forged =
                fares::is_signed(self.spec, signed, |it| self.model.key(it)) == Some(false);
            self.require(exchange, Certainty, is_forged, || {
                format!("called forged, but it is not: {signed:?}")
            });
        }
        if code == Code::Duplicate {
            let has_twin = self.model.ids.contains_key(&(signed.transfer.from, signed.transfer.id));
            self.require(exchange, Truth, has_twin, || {
                format!("a duplicate of nothing: {signed:?}")
            });
        }
    }

    fn absence(&mut self, exchange: &Exchange, signed: &SignedTransfer) {
        let actual = self.find(signed);
        self.require(exchange, Certainty, actual.is_none(), || {
            format!("expired unordered, but it is at {actual:?}: {signed:?}")
        });
    }

    fn vacancy(&mut self, exchange: &Exchange, signed: &SignedTransfer) {
        let (ours, lifetime) = (&signed.transfer, self.model.rules.lifetime_max());
        let rival = self.model.positions.keys().map(|it| &it.transfer).find(|it| {
            (it.from, it.id) == (ours.from, ours.id) && ours.rivals(it.expires_at, lifetime)
        });
        self.require(exchange, Certainty, rival.is_none(), || {
            format!("called vacant, but {rival:?} is ordered: {signed:?}")
        });
    }

    fn report(
        &mut self,
        exchange: &Exchange,
        signed: &SignedTransfer,
        height: Height,
        said: Progress,
    ) {
        let actual = self.find(signed);
        let is_true = match actual {
            None => said == Progress::Unordered,
            Some(position) if said == self.model.receipt(&signed.transfer, position) => true,
            Some(position) if position.height <= height => false,
            Some(position) => said == Progress::Unordered || said == Progress::Ordered(position),
        };
        self.require(exchange, Truth, is_true, || {
            format!("{said:?} after block {height}, but it is at {actual:?}: {signed:?}")
        });
    }

    fn block(&mut self, exchange: &Exchange, height: Height, hash: Hash, contents: Option<Hash>) {
        let actual = self.model.state(height).map(|state| state.hash);
        self.require(exchange, Saved, actual == Some(hash), || {
            format!("its block {height} is {hash}, but the ledger's is {actual:?}")
        });
        if let Some((contents, block)) = contents.zip(self.model.block(height)) {
            let actual =
                *self.contents.entry(height).or_insert_with(|| contents_hash(&block.transfers));
            self.require(exchange, Saved, actual == contents, || {
                format!("its block {height} holds other transfers than the ledger's")
            });
        }
    }

    fn root(&mut self, exchange: &Exchange, height: Height, root: Hash) {
        let carried = self.model.carrier(height).map(|header| header.carried.root());
        let agreed = *self.roots.entry(height).or_insert(carried.unwrap_or(root));
        self.require(exchange, Roots, root == agreed, || {
            format!("its root after block {height} is {root}, and not {agreed}")
        });
    }

    fn find(&self, signed: &SignedTransfer) -> Option<Position> {
        self.model.positions.get(signed).copied()
    }

    fn require(
        &mut self,
        exchange: &Exchange,
        promise: Promise,
        holds: bool,
        or: impl FnOnce() -> String,
    ) {
        self.findings.require(promise, holds, || format!("{}: {}", exchange.whence(), or()));
    }
}

impl Exchange {
    /// Who was heard and when, to begin a counterexample with.
    pub(super) fn whence(&self) -> String {
        let who = self.node.map_or("the client".into(), |node| format!("node {node}"));
        format!("{who}, {:.3}-{:.3} s", self.began as f64 / 1e6, self.ended as f64 / 1e6)
    }
}
