//! The same search for the rule that holds after every start: the node's own `VoteGuard` and `HeldVotes`,
//! with no help from the fence.

mod network;
mod properties;

use self::{
    network::{Network, Weakening},
    properties::{GOES_ON, NO_CONFLICT},
};
use crate::{assert_broken, assert_sound, engine::Engine};

/// Four validators, of which one loses its disk once.
fn four(term_length: u64, views: u64) -> Network {
    let engine = Engine { views, term_length, blank_terms: 0 };
    Network { engine, faults: 1, liars: 0, losses: 1, seals: false, weakening: None }
}

fn seven(term_length: u64, views: u64) -> Network {
    Network { faults: 2, ..four(term_length, views) }
}

mod sound {
    use super::*;

    #[test]
    fn with_terms_of_one_two_and_three_views() {
        [four(1, 4), four(2, 5), four(3, 5)].into_iter().for_each(assert_sound);
    }

    #[test]
    fn when_a_sealed_vote_is_opened_after_its_sender_has_started_again() {
        assert_sound(Network { seals: true, ..four(2, 4) });
        assert_sound(Network { seals: true, losses: 2, ..four(2, 3) });
        assert_sound(Network { seals: true, liars: 1, ..seven(2, 3) });
    }

    #[test]
    fn when_disks_are_lost_in_turn() {
        assert_sound(Network { losses: 2, ..four(2, 4) });
        assert_sound(Network { losses: 3, ..four(1, 3) });
    }

    #[test]
    fn on_intact_disks_beside_f_liars() {
        assert_sound(Network { liars: 1, losses: 0, ..four(2, 6) });
        assert_sound(Network { liars: 2, losses: 0, ..seven(2, 5) });
    }

    #[test]
    fn when_disks_are_lost_in_turn_beside_a_liar_among_seven() {
        assert_sound(Network { liars: 1, losses: 2, ..seven(1, 3) });
        assert_sound(Network { liars: 1, losses: 2, ..seven(2, 3) });
    }

    #[test]
    fn when_two_disks_are_lost_at_once_among_seven() {
        assert_sound(Network { losses: 2, ..seven(2, 3) });
    }
}

mod broken {
    use super::{Weakening::*, *};

    fn assert_caught(property: &'static str, weakening: Weakening, network: Network) {
        assert_broken(property, Network { weakening: Some(weakening), ..network });
    }

    #[test]
    fn by_one_word_or_one_answer_fewer() {
        for weakening in [OneWordFewer, OneAnswerFewer] {
            assert_caught(NO_CONFLICT, weakening, four(2, 4));
            assert_caught(NO_CONFLICT, weakening, Network { liars: 1, ..seven(2, 3) });
        }
    }

    #[test]
    fn by_keeping_the_key_to_a_restarted_validators_sealed_votes() {
        assert_caught(NO_CONFLICT, KeysKept, Network { seals: true, ..four(2, 4) });
    }

    #[test]
    fn by_nullifying_below_the_bound() {
        assert_caught(NO_CONFLICT, NullifyNotBarred, four(2, 4));
    }

    #[test]
    fn by_one_quiet_term_fewer() {
        assert_caught(NO_CONFLICT, OneQuietTermFewer, four(2, 4));
    }

    #[test]
    fn by_voting_after_a_finalization_at_the_bound() {
        assert_caught(NO_CONFLICT, FreedByFinalizationAtBound, four(2, 4));
    }

    #[test]
    fn by_mixing_rounds_of_answers() {
        assert_caught(NO_CONFLICT, RoundsMixed, Network { losses: 3, ..seven(1, 2) });
    }

    #[test]
    fn by_a_second_loss_before_the_first_validator_may_vote() {
        assert_caught(NO_CONFLICT, SoundOnceAnswered, Network { losses: 2, ..four(2, 4) });
    }

    #[test]
    fn by_an_old_disk_beside_a_liar_among_four() {
        assert_caught(NO_CONFLICT, OneFaultTooMany, Network { liars: 1, ..four(2, 4) });
    }

    #[test]
    fn by_an_engine_that_votes_ahead() {
        assert_caught(NO_CONFLICT, VotingAhead, four(1, 4));
    }

    #[test]
    fn by_taking_a_liars_answer_because_it_came_first() {
        assert_caught(GOES_ON, FirstAnswersCount, Network { liars: 1, ..four(2, 4) });
    }

    #[test]
    fn by_answering_for_a_notarization_without_its_block() {
        assert_caught(GOES_ON, EnteredWithoutBlock, four(2, 4));
    }
}
