//! What must always hold, and what must be reachable for that to mean anything.

use stateright::Property;
use tollway_core::sync::Kind;

use crate::{
    engine::Engine,
    network::{Network, State},
    validator::{Disk, Stage, Validator},
};

pub const NO_CONFLICT: &str = "no conflicting votes, except on an old disk that nobody exposed";
pub const NULLIFY_BINDS: &str = "no lost nullify is followed by a finalize later in its term";
pub const BACK_IN_THREE: &str = "three finalizations above the reports let a fenced validator in";
pub const INTACT_IS_FREE: &str = "a validator with an intact disk is never fenced";

pub fn of(network: &Network) -> Vec<Property<Network>> {
    let mut all = vec![
        Property::always(NO_CONFLICT, |_, state: &State| {
            state.conflict.is_none_or(|conflict| conflict.disk == Disk::Old)
        }),
        Property::always(NULLIFY_BINDS, |_, state: &State| {
            state
                .conflict
                .is_none_or(|conflict| conflict.disk == Disk::Old || !conflict.spans_views)
        }),
        Property::always(BACK_IN_THREE, |network, state: &State| {
            state.validators.iter().all(|me| !is_kept_out(network, state, me))
        }),
        Property::always(INTACT_IS_FREE, |_, state| {
            !on(state, Disk::Intact).any(Validator::is_fenced)
        }),
        Property::sometimes("an intact validator votes again", |network, state| {
            on(state, Disk::Intact).any(|me| me.restarts > 0 && can_vote(network, state, me))
        }),
    ];
    if network.liars == network.faults {
        return all;
    }
    all.extend([
        Property::sometimes("a wiped validator votes again from genesis", |network, state| {
            on(state, Disk::Wiped)
                .any(|me| me.stage == Stage::Voting(0) && can_vote(network, state, me))
        }),
        Property::sometimes("a wiped validator votes again above a lost vote", |network, state| {
            on(state, Disk::Wiped).any(|me| is_back(network, state, me))
        }),
    ]);
    let Engine { views, term_length, blank_terms } = network.engine;
    let first_block = blank_terms * term_length + 1;
    if views > first_block + term_length {
        all.push(Property::sometimes(
            "a wiped validator starts from a term's first view, in which it lost a vote",
            |network, state| on(state, Disk::Wiped).any(|me| is_back_at_once(network, state, me)),
        ));
    }
    if term_length > 2 {
        all.push(Property::sometimes(
            "a wiped validator may finalize in a term in which it lost a nullify",
            |network, state| on(state, Disk::Wiped).any(|me| is_released(network, state, me)),
        ));
    }
    if network.tracked_votes > 1 {
        all.extend([
            Property::sometimes("an old disk is exposed and votes again", |network, state| {
                on(state, Disk::OldAndShown).any(|me| is_back(network, state, me))
            }),
            Property::sometimes(
                "an old disk that nobody exposed signs twice",
                |_, state: &State| {
                    state.conflict.is_some_and(|conflict| conflict.disk == Disk::Old)
                },
            ),
        ]);
    }
    if network.restarters > 1 {
        all.push(Property::sometimes("a second validator is wiped and fenced", |_, state| {
            on(state, Disk::Wiped).count() > 1 && on(state, Disk::Wiped).any(Validator::is_fenced)
        }));
    }
    all
}

fn on(state: &State, disk: Disk) -> impl Iterator<Item = &Validator> {
    state.validators.iter().filter(move |it| it.disk == disk)
}

fn can_vote(network: &Network, state: &State, me: &Validator) -> bool {
    network.castable(state, me).next().is_some()
}

fn is_back(network: &Network, state: &State, me: &Validator) -> bool {
    me.lost_votes().any(|vote| !network.engine.is_blank(vote.view)) && can_vote(network, state, me)
}

fn is_back_at_once(network: &Network, state: &State, me: &Validator) -> bool {
    let Stage::Voting(view) = me.stage else { return false };
    network.engine.is_term_start(view)
        && me.lost_votes().any(|vote| vote.view == view)
        && can_vote(network, state, me)
}

fn is_released(network: &Network, state: &State, me: &Validator) -> bool {
    let mut nullifies = me.lost_votes().filter(|vote| vote.kind == Kind::Nullify);
    nullifies.any(|&nullify| {
        network.castable(state, me).any(|vote| network.engine.is_conflict(nullify, vote))
    })
}

fn is_kept_out(network: &Network, state: &State, me: &Validator) -> bool {
    let Stage::Fenced(floor) = me.stage else { return false };
    let above = me.shown_view + 1..=network.engine.views;
    above.filter(|&view| state.formed.has(view, Kind::Finalize)).count() >= 3
        && network.start_views(state, me, floor).next().is_none()
}
