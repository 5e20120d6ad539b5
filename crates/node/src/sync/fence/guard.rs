//! Asks the other validators which view they have entered, for the [`VoteGuard`].

use futures::{StreamExt, stream::FuturesUnordered};
use tollway_core::{
    sync::{VoteGuard, limits::FENCE_ROUND},
    term::TermLength,
};
use tollway_host::{Host, Watch};
use tollway_p2p::{Peers, Request, Response};

use super::Witness;
use crate::limits;

/// Returns at once, with a guard that allows nothing until enough validators have answered.
pub fn start_guard(host: &Host, peers: &Peers, witness: &Witness) -> Watch<VoteGuard> {
    let guard =
        VoteGuard::new(witness.spec.sitting().quorum(), TermLength::NODE, witness.entered_view());
    let guard = Watch::new(guard);
    host.spawn("guard", ask_in_rounds(host.clone(), peers.clone(), witness.clone(), guard.clone()));
    guard
}

/// Rounds overlap, so that a validator that never answers delays no later one.
async fn ask_in_rounds(host: Host, peers: Peers, witness: Witness, guard: Watch<VoteGuard>) {
    while guard.get().wants_answers(witness.entered_view()) {
        host.spawn("guard_round", ask_once(peers.clone(), guard.clone()));
        host.sleep(FENCE_ROUND).await;
    }
}

async fn ask_once(peers: Peers, guard: Watch<VoteGuard>) {
    let others = peers.validators().filter(|&peer| peer != peers.me());
    let ask = |peer| peers.ask(peer, Request::EnteredView, limits::FETCH_TIMEOUT);
    let mut answers: FuturesUnordered<_> = others.map(ask).collect();
    let mut entered_views = Vec::new();
    while let Some(answer) = answers.next().await {
        if let Some(Response::EnteredView(view)) = answer {
            entered_views.push(view);
            guard.update(|guard| guard.note_answers(&entered_views));
        }
    }
}
