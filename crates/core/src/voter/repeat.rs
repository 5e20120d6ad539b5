//! Proposing a block again, so that a chain which cannot commit stops growing.
//!
//! Liars can have blocks notarized that never commit. A block commits only with a finalization in its own
//! view or a later one, so merely to stop voting at some length would halt the chain for good. Instead,
//! once [`UNCOMMITTED_MAX`] blocks are uncommitted, each new leader proposes the last of them again, as
//! its own parent. A finalization of that *repeat* names the same hash, and commits the whole run.
//!
//! The same goes for an epoch's last block, while the change that ends the epoch is uncommitted.

use super::{Doubt, Fault, Need, Proposal, Verdict};
use crate::{
    chain::{Chain, UNCOMMITTED_MAX},
    term::Term,
};

/// Once in a term. A repeat need not wait for a block interval, so views would otherwise race.
pub fn may_repeat_in(view: u64) -> bool {
    view == Term::of(view).first_view()
}

/// Whether to vote for a proposal of its own parent.
///
/// It does not ask whether the run is full here. The leader may have missed a finalization, and then this
/// is the only proposal that a quorum which needs it can vote for.
pub fn judge_repeat(chain: &Chain, Proposal { view, parent, .. }: Proposal) -> Verdict {
    if !chain.is_current() {
        return Verdict::Abstain(Doubt::Stale);
    }
    // A slice follows a committed block, so it can always be closed.
    if chain.slice(parent).is_some() {
        return Verdict::Invalid(Fault::Field("parent"));
    }
    let Some(entry) = chain.get(parent).filter(|it| it.is_notarized) else {
        return Verdict::Wait(Need::Parent);
    };
    let (header, mark) = (entry.header(), entry.valid.block.compact().mark());
    if !may_repeat_in(view) || (header.height.0 < UNCOMMITTED_MAX && mark.is_none()) {
        return Verdict::Invalid(Fault::Field("parent"));
    }
    match chain.state_at(parent, header.carried.height) {
        None => Verdict::Wait(Need::Execution),
        Some(state) if *state.summary() != header.carried => Verdict::Abstain(Doubt::Root),
        Some(_) => Verdict::Valid(parent),
    }
}
