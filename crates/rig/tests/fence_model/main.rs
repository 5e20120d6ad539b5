//! Searches every state of a small network for a validator that signs two conflicting votes across
//! a restart. `docs/design/vote-safety.md` has the rule and its proof, and says what the model leaves out.
//!
//! This file's searches are of the fence alone, which acts only on a loss that it has noticed. Those
//! in `guard` are of the rule that covers the rest, and those in `following` of what a certificate proves.
//!
//! `--no-capture` shows the size of each search, and the steps of each counterexample.

mod engine;
mod following;
mod guard;
mod network;
mod properties;
mod validator;

use std::{fmt::Debug, hash::Hash, time::Instant};

use stateright::{Checker, HasDiscoveries, Model};
use tollway_core::sync::BLANK_TERMS;

use crate::{
    engine::Engine,
    network::{Network, Weakening},
    properties::{BACK_IN_THREE, INTACT_IS_FREE, NO_CONFLICT, NULLIFY_BINDS},
};

/// Four validators, of which one restarts once, intact or wiped. A term has one view.
fn four(views: u64) -> Network {
    Network {
        engine: Engine { views, term_length: 1, blank_terms: BLANK_TERMS },
        faults: 1,
        liars: 0,
        latecomers: 0,
        restarters: 1,
        restarts: 1,
        tracked_votes: 1,
        weakening: None,
    }
}

/// The same with longer terms. With three views, a term has a first, a middle and a last.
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
fn assert_sound<M>(network: M)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        >,
    M: Copy + Debug + Send + Sync + 'static,
{
    let started = Instant::now();
    let checker = network.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let (states, depth) = (checker.unique_state_count(), checker.max_depth());
    println!("{network:?}: {states} states, depth {depth}, {:.1?}", started.elapsed());
    checker.assert_properties();
}

/// Finds a shortest run that breaks the property.
fn assert_broken<M>(property: &'static str, network: M)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        >,
    M: Send + Sync + 'static,
{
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
    fn for_a_latecomer_beside_a_liar() {
        assert_sound(Network { latecomers: 1, liars: 1, ..four(4) });
    }

    #[test]
    fn for_a_latecomer_beside_a_liar_and_a_wiped_disk_among_seven() {
        assert_sound(Network { faults: 2, latecomers: 1, liars: 1, ..four(4) });
    }

    /// It may be the one that is wiped, or be put back on the disk that it first had.
    #[test]
    fn for_a_latecomer_beside_a_lost_disk() {
        assert_sound(Network { latecomers: 1, tracked_votes: 2, ..four(4) });
    }

    #[test]
    fn with_terms_for_a_latecomer_beside_a_liar() {
        assert_sound(Network { latecomers: 1, liars: 1, ..with_terms(2, 7) });
    }

    #[test]
    fn with_terms_of_two_views() {
        assert_sound(with_terms(2, 9));
    }

    #[test]
    fn with_terms_of_three_views() {
        assert_sound(with_terms(3, 11));
    }

    #[test]
    fn with_terms_on_an_old_disk() {
        assert_sound(Network { tracked_votes: 2, ..with_terms(2, 7) });
    }

    #[test]
    fn with_terms_on_a_disk_that_is_wiped_twice() {
        assert_sound(Network { restarts: 2, ..with_terms(2, 8) });
    }

    #[test]
    fn with_terms_on_an_intact_disk_beside_a_liar() {
        assert_sound(Network { liars: 1, ..with_terms(2, 8) });
    }

    #[test]
    fn with_terms_on_a_wiped_disk_beside_a_liar_among_seven() {
        assert_sound(Network { faults: 2, liars: 1, ..with_terms(2, 7) });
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
    fn with_terms_of_four_views() {
        assert_sound(with_terms(4, 14));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn with_terms_on_an_old_disk_that_restarts_twice() {
        assert_sound(Network { tracked_votes: 2, restarts: 2, ..with_terms(2, 7) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn with_terms_when_two_validators_are_wiped_in_turn() {
        assert_sound(Network { restarters: 2, ..with_terms(2, 7) });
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
        assert_broken(NO_CONFLICT, weakened(FloorOneViewLower, with_terms(3, 9)));
    }

    #[test]
    fn by_a_floor_of_c_plus_one_after_a_lost_nullify() {
        assert_broken(NULLIFY_BINDS, weakened(FloorOneViewLower, with_terms(4, 12)));
    }

    #[test]
    fn by_starting_from_the_next_terms_first_view() {
        assert_broken(NO_CONFLICT, weakened(NoViewExcluded, with_terms(2, 7)));
    }

    #[test]
    fn by_starting_from_the_next_terms_first_view_after_a_lost_nullify() {
        assert_broken(NULLIFY_BINDS, weakened(NoViewExcluded, with_terms(3, 9)));
    }

    #[test]
    fn by_excluding_that_view_only_after_a_nullification() {
        assert_broken(NO_CONFLICT, weakened(NoViewExcludedAfterNotarization, with_terms(3, 11)));
    }

    #[test]
    fn by_excluding_every_first_view_when_terms_have_one_block() {
        assert_broken(BACK_IN_THREE, weakened(EveryFirstViewExcluded, with_terms(2, 9)));
    }

    #[test]
    fn by_a_latecomer_whose_key_has_no_mark() {
        for network in [four(4), with_terms(2, 6)] {
            let late = Network { latecomers: 1, liars: 1, ..network };
            assert_broken(INTACT_IS_FREE, weakened(UnusedKeyUnmarked, late));
        }
    }

    #[test]
    fn by_one_report_fewer() {
        for network in [four(4), with_terms(2, 6)] {
            assert_broken(NO_CONFLICT, weakened(OneReportFewer, network));
        }
    }

    #[test]
    fn by_fewer_blank_terms() {
        for blank_terms in 0..BLANK_TERMS {
            for network in [four(4), with_terms(2, 7)] {
                assert_broken(NO_CONFLICT, with_blank_terms(blank_terms, network));
            }
        }
    }

    #[test]
    fn by_an_engine_that_votes_ahead() {
        for network in [four(4), with_terms(2, 7)] {
            assert_broken(NO_CONFLICT, weakened(VotingAhead, network));
        }
    }

    #[test]
    fn by_an_engine_that_finalizes_in_a_nullified_term() {
        assert_broken(NO_CONFLICT, weakened(FinalizationAfterNullification, with_terms(2, 7)));
    }

    #[test]
    fn by_ignoring_a_vote_that_the_journal_lacks() {
        for (property, network) in [(NO_CONFLICT, four(4)), (NULLIFY_BINDS, with_terms(2, 6))] {
            let old = Network { tracked_votes: 2, ..network };
            assert_broken(property, weakened(OwnVotesIgnored, old));
        }
    }

    #[test]
    fn by_keeping_an_old_journal_through_a_second_restart() {
        for network in [four(3), with_terms(2, 5)] {
            let old = Network { tracked_votes: 2, restarts: 2, ..network };
            assert_broken(NO_CONFLICT, weakened(OldJournalKept, old));
        }
    }

    #[test]
    fn by_a_wiped_disk_beside_a_liar_among_four() {
        for network in [four(4), with_terms(2, 6)] {
            assert_broken(NO_CONFLICT, weakened(OneFaultTooMany, Network { liars: 1, ..network }));
        }
    }

    #[test]
    fn by_a_second_wipe_before_the_first_validator_holds_a_certificate() {
        for network in [four(3), with_terms(2, 5)] {
            let two = Network { restarters: 2, ..network };
            assert_broken(NO_CONFLICT, weakened(SoundWithoutCertificate, two));
        }
    }

    #[test]
    fn by_taking_a_skipped_term_for_a_gap_in_the_journal() {
        assert_broken(INTACT_IS_FREE, weakened(GapCheckWithoutTerms, with_terms(2, 7)));
    }
}
