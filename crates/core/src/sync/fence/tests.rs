//! Validator 0 among validators 1, 2 and 3 and follower 4. A quorum is three.
//! A term has one view, except where a test says otherwise.

use super::{FenceAction::*, FenceEvent::*, *};
use crate::sync::{
    Kind::{self, *},
    SeenVotes,
};

fn vote(kind: Kind, view: u64) -> Signed {
    Signed { view, kind, is_certificate: false }
}

fn certificate(kind: Kind, view: u64) -> Signed {
    Signed { view, kind, is_certificate: true }
}

fn ours(signed: Signed) -> FenceEvent {
    Evidence { signed, is_ours: true }
}

fn theirs(kind: Kind, view: u64) -> FenceEvent {
    Evidence { signed: certificate(kind, view), is_ours: false }
}

/// Reports from a node that has its journal, one that has lost it, and one that is voting.
fn reports(peer: u16) -> [FenceEvent; 3] {
    [(false, false), (true, false), (false, true)].map(|(has_lost_votes, is_voting)| {
        Report(PeerId(peer), PeerStatus { has_lost_votes, is_voting })
    })
}

/// View 10 is finalized, and this validator has voted for everything since, up to view 12.
fn intact() -> Vec<Signed> {
    let votes = [vote(Notarize, 11), vote(Finalize, 11), vote(Notarize, 12)];
    [&votes[..], &[certificate(Finalize, 10), certificate(Notarize, 11)]].concat()
}

fn fence(journal: &[Signed]) -> Fence {
    fence_with(TermLength(1), journal)
}

fn fence_with(term_length: TermLength, journal: &[Signed]) -> Fence {
    let journal = VoteLog(journal.iter().copied().collect());
    Fence::new(3, 1, term_length, &[1, 2, 3, 4].map(PeerId), journal)
}

/// What the fence decides after `events`, and how many rounds end first.
fn run(fence: &mut Fence, events: &[FenceEvent]) -> Option<(FenceAction, usize)> {
    let events = [Tick].iter().chain(events).map(|&event| (event, 0));
    events.chain((1..100).map(|rounds| (Tick, rounds))).find_map(|(event, rounds)| {
        Some((fence.step(event).filter(|action| !matches!(action, Ask(_)))?, rounds))
    })
}

fn floor(fence: &mut Fence, events: &[FenceEvent]) -> Option<(u64, bool)> {
    match run(fence, &[&[MayBegin], events].concat())? {
        (Start { floor, is_journal_old }, _) => Some((floor.lowest_view, is_journal_old)),
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_empty_disk_signs_nothing_until_two_views_beyond_the_highest_certificate() {
    let [[sound1, lost1, _], [sound2, lost2, _], [sound4, lost4, _]] = [1, 2, 4].map(reports);
    let proof = ours(certificate(Finalize, 40));
    let cases: [(&str, &[FenceEvent], Option<u64>); 11] = [
        ("a new network with no quorum", &[lost1, lost1], None),
        ("a new network", &[lost1, lost2], Some(0)),
        ("a vote in a blank view", &[lost1, ours(vote(Nullify, 1)), sound2], Some(0)),
        ("a certificate for a blank view", &[theirs(Nullify, 1), sound1, sound2], Some(3)),
        (
            "the highest counts",
            &[theirs(Nullify, 41), sound1, theirs(Notarize, 40), sound2],
            Some(43),
        ),
        ("one reporter lost votes too", &[theirs(Notarize, 40), sound1, lost2], None),
        ("and then recovered", &[theirs(Notarize, 40), sound1, lost2, sound2], Some(42)),
        ("a follower proves a block", &[lost1, lost2, reports(3)[1], proof, lost4], None),
        ("a follower knows more", &[sound1, sound2, proof, lost4], Some(42)),
        ("a follower is no validator", &[lost1, sound4], None),
        ("a vote above every certificate", &[ours(vote(Nullify, 9)), sound1, sound2], Some(9)),
    ];
    for (case, events, expected) in cases {
        assert_eq!(floor(&mut fence(&[]), events), expected.map(|view| (view, false)), "{case}");
    }
}

#[test]
fn a_journal_is_kept_unless_it_lacks_a_signature_above_its_last_finalization() {
    for (shown, expected) in [
        (ours(vote(Notarize, 12)), (0, false)),
        (ours(certificate(Finalize, 11)), (0, false)),
        (ours(vote(Nullify, 10)), (0, false)),
        (theirs(Notarize, 90), (0, false)),
        (ours(vote(Nullify, 12)), (13, true)),
        (ours(vote(Finalize, 12)), (13, true)),
        (ours(certificate(Notarize, 30)), (32, true)),
    ] {
        let events = [ours(certificate(Notarize, 11)), reports(1)[0], reports(2)[0], shown];
        assert_eq!(floor(&mut fence(&intact()), &events), Some(expected), "{shown:?}");
    }
}

/// The engine may still sign in the view after the last finalization, so a vote lost there counts.
#[test]
fn a_journal_that_lacks_a_vote_in_the_first_open_view_is_old() {
    for kind in [Notarize, Nullify, Finalize] {
        let events = [theirs(Finalize, 10), ours(vote(kind, 11)), reports(1)[0], reports(2)[0]];
        let floor_with = |journal: &[Signed]| floor(&mut fence(journal), &events);
        assert_eq!(floor_with(&[certificate(Finalize, 10), vote(kind, 11)]), Some((0, false)));
        assert_eq!(floor_with(&[certificate(Finalize, 10)]), Some((12, true)), "{kind:?}");
    }
}

#[test]
fn a_journal_has_a_gap_if_it_lacks_the_certificate_that_one_of_its_votes_needed() {
    let cases: [(&str, &[Signed], bool); 9] = [
        ("no vote", &[], false),
        ("below the finalization", &[vote(Notarize, 5)], false),
        ("in the first open view", &[vote(Notarize, 11), vote(Nullify, 11)], false),
        ("after a skipped view", &[certificate(Nullify, 11), vote(Notarize, 12)], false),
        ("to notarize, with no way into the view", &[vote(Notarize, 12)], true),
        ("to nullify, with no way into the view", &[vote(Nullify, 12)], true),
        ("to finalize what is notarized", &[certificate(Notarize, 12), vote(Finalize, 12)], false),
        ("to finalize what is not", &[certificate(Notarize, 11), vote(Finalize, 12)], true),
        ("one of two", &[certificate(Nullify, 11), vote(Nullify, 12), vote(Nullify, 13)], true),
    ];
    for (case, signed, expected) in cases {
        let journal = signed.iter().copied().chain([certificate(Finalize, 10)]);
        assert_eq!(VoteLog(journal.collect()).has_gap(TermLength(1)), expected, "{case}");
    }
}

#[test]
fn in_long_terms_a_nullification_leads_only_into_the_next_terms_first_view() {
    for (basis, cast, expected) in [
        (certificate(Nullify, 5011), vote(Notarize, 6001), false),
        (certificate(Nullify, 6000), vote(Nullify, 6001), false),
        (certificate(Notarize, 6000), vote(Notarize, 6001), false),
        (certificate(Notarize, 5011), vote(Notarize, 5012), false),
        (certificate(Notarize, 5011), vote(Notarize, 6001), true),
        (certificate(Nullify, 5011), vote(Nullify, 5012), true),
        (certificate(Nullify, 5011), vote(Notarize, 6002), true),
        (certificate(Nullify, 5011), vote(Nullify, 7001), true),
        (certificate(Nullify, 5011), vote(Finalize, 6001), true),
    ] {
        let journal = VoteLog([certificate(Finalize, 5010), basis, cast].into());
        assert_eq!(journal.has_gap(TermLength(1000)), expected, "{basis:?}, {cast:?}");
    }
}

#[test]
fn in_long_terms_the_floor_excludes_the_next_terms_first_view_and_two_terms_are_blank() {
    let fenced = |lowest_view, view| Floor { lowest_view, excluded_view: Some(view) };
    let open = [certificate(Finalize, 5010), vote(Notarize, 5011)];
    let cases: [(&str, &[Signed], &[FenceEvent], Floor); 7] = [
        ("a vote in the second term", &[], &[ours(vote(Nullify, 1001))], Floor::GENESIS),
        ("a vote in the third", &[], &[ours(vote(Notarize, 2001))], fenced(2001, 1)),
        ("both blank terms are over", &[], &[theirs(Nullify, 1001)], fenced(1003, 2001)),
        ("a nullification", &[], &[theirs(Nullify, 5011)], fenced(5013, 6001)),
        ("a notarization may hide one", &[], &[theirs(Notarize, 5011)], fenced(5013, 6001)),
        ("an intact journal, terms behind", &open, &[theirs(Notarize, 9001)], Floor::GENESIS),
        (
            "a lost nullify, which barred finalizing later views of its term",
            &open,
            &[theirs(Notarize, 5014), ours(vote(Nullify, 5011))],
            fenced(5016, 6001),
        ),
    ];
    for (case, journal, shown, expected) in cases {
        let events = [&[MayBegin], shown, &[reports(1)[0], reports(2)[0]]].concat();
        let decided = run(&mut fence_with(TermLength(1000), journal), &events);
        assert!(matches!(decided, Some((Start { floor, .. }, _)) if floor == expected), "{case}");
    }
}

/// Its lost votes may rest on a certificate of view 6001, which it could not show to others.
#[test]
fn a_validator_reports_lost_votes_until_it_has_seen_a_finalization_that_its_floor_allows() {
    let cases: [(&[Signed], bool); 6] = [
        (&[], true),
        (&[certificate(Notarize, 5013)], true),
        (&[certificate(Finalize, 6001)], true),
        (&[certificate(Finalize, 6001), certificate(Finalize, 6002)], false),
        (&[certificate(Finalize, 5013)], false),
        (&[certificate(Finalize, 5013), certificate(Finalize, 6001)], false),
    ];
    for (certificates, expected) in cases {
        let mut seen = SeenVotes::new(4, Floor::above(5011, TermLength(1000)));
        certificates.iter().for_each(|&signed| seen.record(signed, 1..4, &()));
        assert_eq!(seen.has_lost_votes(), expected, "{certificates:?}");
    }
}

#[test]
fn silent_nodes_get_longer_while_the_chain_is_stopped() {
    let [
        [sound1, lost1, voting1],
        [sound2, lost2, voting2],
        [sound3, lost3, _],
        [sound4, lost4, _],
    ] = [1, 2, 3, 4].map(reports);
    let cases: [(&str, Vec<Signed>, &[FenceEvent], usize); 6] = [
        ("all report", intact(), &[sound1, sound2, sound3, sound4], 0),
        ("running, with a silent follower", intact(), &[voting1, voting2, sound3], 0),
        ("running, with a silent validator", intact(), &[voting1, voting2], 3),
        ("only f say that it runs", intact(), &[voting1, sound2, sound3], 11),
        ("a new network", vec![], &[lost1, lost2, lost3, lost4], 3),
        ("a new network, with a silent follower", vec![], &[lost1, lost2, lost3], 11),
    ];
    for (case, journal, events, rounds) in cases {
        assert_eq!(run(&mut fence(&journal), events), Some((AwaitBegin, rounds)), "{case}");
    }
}

#[test]
fn after_waiting_to_begin_everyone_is_asked_again_and_only_our_own_signature_raises_the_floor() {
    let sound = [1, 2].map(|peer| reports(peer)[0]);
    for (shown, expected) in [(theirs(Finalize, 3), 0), (ours(certificate(Finalize, 40)), 42)] {
        let mut fence = fence(&[]);
        assert!(matches!(run(&mut fence, &sound), Some((AwaitBegin, _))));
        assert_eq!(floor(&mut fence.clone(), &[]), None);
        assert_eq!(floor(&mut fence, &[sound[0], sound[1], shown]), Some((expected, false)));
    }
}
