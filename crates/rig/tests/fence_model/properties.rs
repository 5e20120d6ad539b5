//! What must always hold, and what must be reachable for that to mean anything.

use stateright::Property;

use crate::{
    network::{Network, State},
    validator::{Disk, Stage, Validator},
};

pub const NO_CONFLICT: &str = "no conflicting votes, except on an old disk that nobody exposed";
pub const INTACT_IS_FREE: &str = "a validator with an intact disk is never fenced";

pub fn of(network: &Network) -> Vec<Property<Network>> {
    let mut all = vec![
        Property::always(NO_CONFLICT, |_, state: &State| {
            state.conflict.is_none_or(|disk| disk == Disk::Old)
        }),
        Property::always(INTACT_IS_FREE, |_, state| {
            !on(state, Disk::Intact).any(|me| matches!(me.stage, Stage::Fenced(1..)))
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
    if network.tracked_votes > 1 {
        all.extend([
            Property::sometimes("an old disk is exposed and votes again", |network, state| {
                on(state, Disk::OldAndShown).any(|me| is_back(network, state, me))
            }),
            Property::sometimes(
                "an old disk that nobody exposed signs twice",
                |_, state: &State| state.conflict == Some(Disk::Old),
            ),
        ]);
    }
    if network.restarters > 1 {
        all.push(Property::sometimes("a second validator is wiped and fenced", |_, state| {
            on(state, Disk::Wiped).count() > 1
                && on(state, Disk::Wiped).any(|me| matches!(me.stage, Stage::Fenced(1..)))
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
