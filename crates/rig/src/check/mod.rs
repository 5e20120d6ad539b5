//! The checker: a [`History`] in, a verdict on each promise out.
//!
//! It is written from the promises and the wire format alone, and its model shares no code with the
//! ledger that nodes run. `crates/rig/README.md` lists what each verdict covers.

mod admissions;
mod answers;
mod blocks;
mod cuts;
mod expiries;
#[cfg(test)]
mod fares;
mod history;
mod model;
mod pages;
mod spendable;
mod timing;
mod tree;
mod verdict;
mod votes;

use tollway_protocol::{ChainSpec, GenesisError};

pub use self::{
    cuts::{Begun, SentBatches, check_cuts},
    history::{
        Act, Cut, Diary, Exchange, Heard, History, LedgerBlock, Moment, NodeNumber, Progress, Sent,
        Ticket, VoteLog, contents_hash, moment,
    },
    pages::{FeedPage, Line, StatementPage},
    tree::{balances_root, keys_root},
    verdict::{Findings, Promise, Verdict},
};

pub fn check(history: &History) -> Result<Findings, GenesisError> {
    let spec = ChainSpec::new(history.genesis.clone())?;
    let mut findings = Findings::new();
    let model = blocks::replay(history, &spec, &mut findings);
    let mut answers = answers::Answers::new(&model, &spec, &mut findings);
    for diary in &history.diaries {
        diary.exchanges.iter().for_each(|exchange| answers.check(diary, exchange));
    }
    for diary in &history.diaries {
        admissions::check(&model, diary, &mut findings);
        timing::check(&model, diary, &mut findings);
        expiries::check(&model, diary, &mut findings);
        spendable::check(&model, diary, &mut findings);
    }
    pages::check(&model, &mut findings);
    votes::check(&model, &mut findings);
    Ok(findings)
}
