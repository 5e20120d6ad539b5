//! Searches every state of a small network for a validator that signs two conflicting votes across
//! a restart. `docs/recovery.md` has the rule and its proof, and says what the model leaves out.
//!
//! `--no-capture` shows the size of each search, and the steps of each counterexample.

mod engine;
mod network;
mod properties;
mod validator;

use std::time::Instant;

use stateright::{Checker, HasDiscoveries, Model};
use tollway_core::sync::BLANK_VIEWS;

use crate::{
    engine::Engine,
    network::{Network, Weakening},
    properties::{INTACT_IS_FREE, NO_CONFLICT},
};

/// Four validators, of which one restarts once, intact or wiped.
fn four(views: u64) -> Network {
    Network {
        engine: Engine { views, term_length: 1, blank_terms: BLANK_VIEWS },
        faults: 1,
        liars: 0,
        restarters: 1,
        restarts: 1,
        tracked_votes: 1,
        weakening: None,
    }
}

/// The rule for terms: two blank terms, and a floor that is not a term's first view.
fn with_terms(term_length: u64, views: u64) -> Network {
    let network = four(views);
    Network { engine: Engine { term_length, ..network.engine }, ..network }
}

fn with_blank_terms(blank_terms: u64, network: Network) -> Network {
    Network { engine: Engine { blank_terms, ..network.engine }, ..network }
}

fn weakened(weakening: Weakening, network: Network) -> Network {
    Network { weakening: Some(weakening), ..network }
}

/// Visits every state, so the result does not depend on how the threads share them.
fn assert_sound(network: Network) {
    let started = Instant::now();
    let checker = network.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let (states, depth) = (checker.unique_state_count(), checker.max_depth());
    println!("{network:?}: {states} states, depth {depth}, {:.1?}", started.elapsed());
    checker.assert_properties();
}

/// Finds a shortest run that breaks the property.
fn assert_broken(property: &'static str, network: Network) {
    let wanted = HasDiscoveries::AnyOf([property].into());
    let checker = network.checker().finish_when(wanted).spawn_bfs().join();
    for step in checker.assert_any_discovery(property).into_actions() {
        println!("{step:?}");
    }
}

mod sound {
    use super::*;

    #[test]
    fn on_a_wiped_disk() {
        assert_sound(four(5));
    }

    #[test]
    fn on_an_old_disk() {
        assert_sound(Network { tracked_votes: 2, ..four(4) });
    }

    #[test]
    fn on_an_old_disk_that_restarts_twice() {
        assert_sound(Network { tracked_votes: 2, restarts: 2, ..four(4) });
    }

    #[test]
    fn when_two_validators_are_wiped_in_turn() {
        assert_sound(Network { restarters: 2, ..four(4) });
    }

    #[test]
    fn on_an_intact_disk_beside_a_liar() {
        assert_sound(Network { liars: 1, ..four(5) });
    }

    #[test]
    fn on_a_wiped_disk_beside_a_liar_among_seven() {
        assert_sound(Network { faults: 2, liars: 1, ..four(4) });
    }

    #[test]
    fn with_terms_of_two_views() {
        assert_sound(with_terms(2, 8));
    }

    #[test]
    fn with_terms_of_three_views() {
        assert_sound(with_terms(3, 10));
    }
}

mod sound_at_larger_bounds {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn on_a_wiped_disk() {
        assert_sound(four(8));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn on_an_old_disk() {
        assert_sound(Network { tracked_votes: 2, ..four(6) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn on_an_old_disk_that_restarts_twice() {
        assert_sound(Network { tracked_votes: 2, restarts: 2, ..four(5) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn when_two_validators_are_wiped_in_turn() {
        assert_sound(Network { restarters: 2, ..four(5) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn on_a_wiped_disk_beside_a_liar_among_seven() {
        assert_sound(Network { faults: 2, liars: 1, ..four(6) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn on_an_old_disk_beside_a_liar_among_seven() {
        assert_sound(Network { faults: 2, liars: 1, tracked_votes: 2, ..four(5) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn on_two_wiped_disks_among_seven() {
        assert_sound(Network { faults: 2, restarters: 2, ..four(4) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn with_terms_of_two_views() {
        assert_sound(with_terms(2, 10));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn with_terms_of_three_views() {
        assert_sound(with_terms(3, 13));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn with_terms_on_an_old_disk() {
        assert_sound(Network { tracked_votes: 2, ..with_terms(2, 8) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn with_terms_beside_a_liar_among_seven() {
        assert_sound(Network { faults: 2, liars: 1, ..with_terms(2, 9) });
    }
}

mod broken {
    use super::{Weakening::*, *};

    #[test]
    fn by_a_floor_of_c_plus_one() {
        assert_broken(NO_CONFLICT, weakened(FloorOneViewLower, four(4)));
    }

    #[test]
    fn by_one_report_fewer() {
        assert_broken(NO_CONFLICT, weakened(OneReportFewer, four(4)));
    }

    #[test]
    fn by_fewer_blank_views() {
        for blank_views in 0..BLANK_VIEWS {
            assert_broken(NO_CONFLICT, with_blank_terms(blank_views, four(4)));
        }
    }

    #[test]
    fn by_an_engine_that_votes_ahead() {
        assert_broken(NO_CONFLICT, weakened(VotingAhead, four(4)));
    }

    #[test]
    fn by_ignoring_a_vote_that_the_journal_lacks() {
        let old = Network { tracked_votes: 2, ..four(4) };
        assert_broken(NO_CONFLICT, weakened(OwnVotesIgnored, old));
    }

    #[test]
    fn by_keeping_an_old_journal_through_a_second_restart() {
        let old = Network { tracked_votes: 2, restarts: 2, ..four(3) };
        assert_broken(NO_CONFLICT, weakened(OldJournalKept, old));
    }

    #[test]
    fn by_a_wiped_disk_beside_a_liar_among_four() {
        assert_broken(NO_CONFLICT, weakened(OneFaultTooMany, Network { liars: 1, ..four(4) }));
    }

    #[test]
    fn by_a_second_wipe_before_the_first_validator_holds_a_certificate() {
        let two = Network { restarters: 2, ..four(3) };
        assert_broken(NO_CONFLICT, weakened(SoundWithoutCertificate, two));
    }

    #[test]
    fn with_terms_by_a_floor_in_a_terms_first_view() {
        assert_broken(NO_CONFLICT, weakened(FloorAtTermStart, with_terms(2, 7)));
    }

    #[test]
    fn with_terms_by_one_blank_term() {
        assert_broken(NO_CONFLICT, with_blank_terms(1, with_terms(2, 7)));
    }

    #[test]
    fn with_terms_by_an_engine_that_finalizes_in_a_nullified_term() {
        assert_broken(NO_CONFLICT, weakened(FinalizationAfterNullification, with_terms(2, 7)));
    }

    #[test]
    fn with_terms_by_the_present_check_for_gaps_in_the_journal() {
        assert_broken(INTACT_IS_FREE, weakened(GapCheckWithTerms, with_terms(2, 7)));
    }
}
