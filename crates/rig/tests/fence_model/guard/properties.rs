//! What must always hold of the guard, and what must be reachable for that to mean anything.

use stateright::Property;
use tollway_core::sync::{Kind, Signed, VoteGuard};

use super::network::{Health, Network, State, Validator, Weakening};
use crate::{
    engine::vote,
    network::{distinct_sets, members},
};

pub const NO_CONFLICT: &str = "no validator may sign against a vote that it has forgotten";
const CATCHES_UP: &str = "a validator that may notarize again is as far as it ever was";
pub const GOES_ON: &str = "any sound quorum can end its term and then vote, whoever restarts";

pub fn of(network: &Network) -> Vec<Property<Network>> {
    let mut all = vec![
        Property::always(NO_CONFLICT, |network, state: &State| {
            !state.validators.iter().any(|me| may_conflict(network, state, me))
        }),
        Property::always(CATCHES_UP, |network: &Network, state: &State| {
            state.validators.iter().all(|me| match me.health {
                Health::Old(before) => {
                    network.recovery_view(state, me).is_none_or(|it| it >= before)
                }
                Health::Sound | Health::Lying => true,
            })
        }),
        Property::always(GOES_ON, every_quorum_goes_on),
    ];
    if network.losses == 0 || network.liars == network.faults {
        return all;
    }
    all.extend([
        Property::sometimes("it votes again after forgetting a finalize", |_, state| {
            recovered(state).any(|(forgotten, _)| forgotten.kind == Kind::Finalize)
        }),
        Property::sometimes("it votes again with no finalization", |network: &Network, state| {
            recovered(state).next().is_some() && network.finalized_views(state).eq([0])
        }),
    ]);
    if network.engine.term_length > 2 {
        all.push(Property::sometimes(
            "it votes again in the term of a nullify that it forgot",
            |network: &Network, state| {
                recovered(state).any(|(forgotten, view)| {
                    network.engine.is_conflict(forgotten, vote(view, Kind::Finalize))
                })
            },
        ));
    }
    if network.losses > 1 {
        all.push(Property::sometimes("every loss happens", |network: &Network, state: &State| {
            state.losses == network.losses && recovered(state).next().is_some()
        }));
    }
    all
}

/// The forgotten vote and the view of a validator that no longer counts among the f.
fn recovered(state: &State) -> impl Iterator<Item = (Signed, u64)> {
    let back =
        state.validators.iter().filter(|it| it.health == Health::Sound && it.guard.is_some());
    back.filter_map(|it| Some((it.sent?, it.view)))
}

/// A finalization at or above a *nullify* releases its signer for the rest of the term.
fn may_conflict(network: &Network, state: &State, me: &Validator) -> bool {
    let (Some(forgotten), Some(guard)) = (me.sent, me.guard) else { return false };
    network.castable(state).filter(|&it| network.engine.is_conflict(forgotten, it)).any(|vote| {
        let mut known = network.finalized_views(state);
        known.any(|finalized_view| {
            let is_released = forgotten.kind == Kind::Nullify && finalized_view >= forgotten.view;
            !is_released && network.may_sign(guard, finalized_view, vote)
        })
    })
}

/// The liars answer too high, and any other validator outside the quorum has stopped for good. The engine
/// brings the quorum into the highest view that one of them has entered. A validator that has not
/// restarted is barred from nothing there, so it is enough to ask this of each one that does restart.
fn every_quorum_goes_on(network: &Network, state: &State) -> bool {
    let validators = &state.validators;
    let is_sound_quorum = |&set: &u8| {
        set.count_ones() as usize == network.quorum()
            && members(set).all(|it| validators[it].health == Health::Sound)
    };
    distinct_sets(validators).into_iter().filter(is_sound_quorum).all(|quorum| {
        let view = members(quorum).map(|it| validators[it].view).max().unwrap_or(1);
        let free_view = network.engine.term_start(view) + 2 * network.engine.term_length;
        members(quorum).all(|who| {
            let guard = guard_after_restart(network, state, who, quorum);
            guard.may_sign(Kind::Nullify, view) && guard.may_sign(Kind::Notarize, free_view)
        })
    })
}

fn guard_after_restart(network: &Network, state: &State, who: usize, quorum: u8) -> VoteGuard {
    let answer = |other: usize| {
        let view = state.validators[other].view;
        let is_notarized = view <= network.engine.views && state.formed.has(view, Kind::Notarize);
        if is_notarized && network.is(Weakening::EnteredWithoutBlock) { view + 1 } else { view }
    };
    let mut answers = vec![u64::MAX; network.liars];
    answers.extend(members(quorum).filter(|&other| other != who).map(answer));
    if network.is(Weakening::FirstAnswersCount) {
        answers.truncate(network.quorum() - 1);
    }
    let mut guard = network.new_guard(state.validators[who].view);
    guard.note_answers(&answers);
    guard
}
