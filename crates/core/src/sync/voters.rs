//! Whether enough validators could vote after a change. Only those that are known to be able are counted.

use std::collections::BTreeMap;

use tollway_protocol::{Edit, PublicKey};

use super::links::BrokenLinks;
use crate::history::Thresholds;

/// What a node answered when it was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// A validator that says that it is voting, or a follower that has caught up.
    Able,
    Unable,
    /// Its clock is too slow for it to vote.
    ClockBehind,
}

/// Why a validator is not counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    Silent,
    NotVoting,
    NotCaughtUp,
    ClockBehind,
    /// Peers drop its old address as soon as the change is recorded.
    Moving,
    /// It does not reach this other validator.
    Unlinked(PublicKey),
}

pub fn validators_after(sitting: &[PublicKey], edits: &[Edit]) -> Vec<PublicKey> {
    let mut validators = sitting.to_vec();
    for edit in edits {
        match edit {
            Edit::Join(joiner) => validators.push(joiner.keys.identity),
            Edit::Leave(identity) => validators.retain(|it| it != identity),
            _ => {}
        }
    }
    validators
}

/// How many more validators may stop with a quorum left in each of these committees, of which there must be one.
pub fn spare_voters(
    committees: impl IntoIterator<Item = Vec<PublicKey>>,
    is_able: impl Fn(&PublicKey) -> bool,
    links: &BrokenLinks,
) -> isize {
    let spare_in = |committee: Vec<PublicKey>| {
        let quorum = Thresholds::among(committee.len()).quorum();
        let able = Vec::from_iter(committee.into_iter().filter(&is_able));
        (able.len() - links.left_out(able).len()) as isize - quorum as isize
    };
    committees.into_iter().map(spare_in).min().expect("a committee sits")
}

/// Those for want of whom the chain would stop, during the change's notice or after it. Empty if it goes on.
pub fn missing_voters(
    sitting: &[PublicKey],
    edits: &[Edit],
    answers: &BTreeMap<PublicKey, Answer>,
    links: &BrokenLinks,
) -> Vec<(PublicKey, Absence)> {
    for committee in [&validators_after(sitting, edits)[..], sitting] {
        let absence = |validator: &PublicKey| {
            let moves = |edit: &Edit| matches!(edit, Edit::Address { identity, .. } if identity == validator);
            match answers.get(validator) {
                None => Some(Absence::Silent),
                // A sole validator needs nobody to call it.
                Some(_) if committee.len() > 1 && edits.iter().any(moves) => Some(Absence::Moving),
                Some(Answer::Able) => None,
                Some(_) if sitting.contains(validator) => Some(Absence::NotVoting),
                Some(Answer::Unable) => Some(Absence::NotCaughtUp),
                Some(Answer::ClockBehind) => Some(Absence::ClockBehind),
            }
        };
        let mut absent =
            Vec::from_iter(committee.iter().filter_map(|it| Some((*it, absence(it)?))));
        let unlinked = links.left_out(committee.iter().copied().filter(|it| absence(it).is_none()));
        absent.extend(unlinked.into_iter().map(|(voter, other)| (voter, Absence::Unlinked(other))));
        if absent.len() > Thresholds::among(committee.len()).faults() {
            return absent;
        }
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use super::{Absence::*, *};

    #[test]
    fn the_committee_that_can_spare_fewest_decides() {
        let keys = |numbers: std::ops::Range<u8>| numbers.map(|it| PublicKey([it; 32])).collect();
        for (committees, able, spare) in [
            (vec![0..4, 0..4], 4, 1),
            (vec![0..4, 0..3], 4, 0),
            (vec![0..3, 0..4], 4, 0),
            (vec![0..7, 0..6], 7, 1),
            (vec![0..4, 1..5], 5, 1),
            (vec![0..4, 1..5], 4, 0),
            (vec![0..4, 0..7], 4, -1),
        ] {
            let (all, links) = (committees.iter().cloned().map(keys), BrokenLinks::default());
            assert_eq!(spare_voters(all, |it| it.0[0] < able, &links), spare, "{committees:?}");
        }
    }

    #[test]
    fn a_change_needs_a_quorum_that_is_voting_and_stays_where_it_is() {
        let key = |number: u8| PublicKey([number; 32]);
        let leave = |number| Edit::Leave(key(number));
        let moved = |number| Edit::Address { identity: key(number), address: String::new() };
        // Each validator is voting, unable to, or silent.
        for (states, edits, expected) in [
            ("vvvv", vec![leave(0)], vec![]),
            ("vvvu", vec![leave(0)], vec![(3, NotVoting)]),
            ("vvvs", vec![leave(0)], vec![(3, Silent)]),
            ("vvvs", vec![leave(3)], vec![]),
            ("vvvv", vec![moved(0)], vec![]),
            ("vvvs", vec![moved(3)], vec![]),
            ("vvvs", vec![moved(0)], vec![(0, Moving), (3, Silent)]),
            ("vvvv", vec![moved(0), moved(1)], vec![(0, Moving), (1, Moving)]),
            ("vvvvs", vec![moved(0), leave(4)], vec![(0, Moving), (4, Silent)]),
            ("v", vec![moved(0)], vec![]),
        ] {
            let sitting = Vec::from_iter((0..states.len() as u8).map(key));
            let answers =
                sitting.iter().zip(states.chars()).filter_map(|(&key, state)| match state {
                    'v' => Some((key, Answer::Able)),
                    'u' => Some((key, Answer::Unable)),
                    _ => None,
                });
            let expected =
                Vec::from_iter(expected.into_iter().map(|(number, why)| (key(number), why)));
            assert_eq!(
                missing_voters(&sitting, &edits, &answers.collect(), &BrokenLinks::default()),
                expected,
                "{states}"
            );
        }
    }
}
