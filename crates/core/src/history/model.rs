//! Visits every state of one segment's life, with [`Thresholds`] deciding each deletion.
//!
//! The f liars say that they hold everything, and hold nothing. At first only f + 1 honest validators
//! have the blocks. Any honest one may be slow for ever. An answer, once given, may be believed for ever,
//! which covers every delay. Losses are unlimited in number: only those unrepaired at once are bounded.
//! Honest validators are interchangeable, so a state is a sorted list of them.

use std::{collections::BTreeSet, iter::repeat_n};

use tollway_protocol::Hash;

use super::{Code, Thresholds, Verdict};

const TRUE: Hash = Hash::ZERO;
const MISCOMPUTED: Hash = Hash([1; 32]);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Validator {
    has_blocks: bool,
    /// Sound shares that are synced, and those only written.
    shares: usize,
    unsynced: usize,
    has_miscomputed: bool,
    has_answered: bool,
    /// It lost something, and has not made that good.
    has_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Losses {
    AtOnce(usize),
    WhileSpare,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    AnswersBeforeSync,
    IgnoresManifest,
    RebuildsOneShare,
    DropsWithoutOwnShares,
    CountsItselfTwice,
    SpareCountsSecondShares,
}

struct Model {
    validators: usize,
    code: Code,
    rule: Thresholds,
    losses: Losses,
    bug: Option<Bug>,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Safe,
    Lost,
    NeverFreesTheDisk,
}

impl Model {
    fn check(validators: usize, losses: Losses, bug: Option<Bug>) -> Outcome {
        Self::check_code(validators, Code::among(validators), losses, bug)
    }

    fn check_code(validators: usize, code: Code, losses: Losses, bug: Option<Bug>) -> Outcome {
        let model = Self { validators, code, rule: Thresholds::new(validators, code), losses, bug };
        let honest = code.seats().min(validators) - model.rule.faults();
        let mut start = vec![Validator::default(); honest];
        // As many honest holders as the promise needs. In the validators' own code, a commit ensures them.
        let needed = model.rule.losses() + code.needed().div_ceil(2);
        let slow = model.rule.faults().min(honest - needed);
        start[slow..].iter_mut().for_each(|it| it.has_blocks = true);
        let (mut seen, mut queue) = (BTreeSet::from([start.clone()]), vec![start]);
        let mut outcome = Outcome::Safe;
        while let Some(state) = queue.pop() {
            if !model.is_readable(&state) {
                return Outcome::Lost;
            }
            if !model.settles(state.clone()) {
                outcome = Outcome::NeverFreesTheDisk;
            }
            for who in (0..state.len()).filter(|&who| who == 0 || state[who] != state[who - 1]) {
                let work = model.work(&state, who, model.rule.faults());
                for changed in work.into_iter().chain(model.accidents(&state, who)) {
                    let mut next = state.clone();
                    next[who] = changed;
                    next.sort();
                    if seen.insert(next.clone()) {
                        queue.push(next);
                    }
                }
            }
        }
        outcome
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    /// Crashes before a sync and wrong computations make too many states in larger networks.
    fn is_fine_grained(&self) -> bool {
        self.validators <= 7
    }

    fn is_readable(&self, state: &[Validator]) -> bool {
        let shares: usize = state.iter().map(|it| it.shares.max(it.unsynced)).sum();
        shares >= self.code.needed() || state.iter().any(|it| it.has_blocks)
    }

    /// What one validator may do by itself, when so many liars agree with it.
    fn work(&self, state: &[Validator], who: usize, liars: usize) -> Vec<Validator> {
        let (me, mut steps) = (state[who], Vec::new());
        let is_odd = me.has_miscomputed && !self.has(Bug::IgnoresManifest);
        let own = if is_odd { MISCOMPUTED } else { TRUE };
        let is_asked = |other: &usize| *other != who || self.has(Bug::CountsItselfTwice);
        let honest = (0..state.len()).filter(is_asked).filter(|&it| state[it].has_answered);
        let verdict = self.rule.judge(own, honest.map(|_| TRUE).chain(repeat_n(own, liars)));
        let has_sealed = me.shares > 0 || (me.unsynced > 0 && self.has(Bug::AnswersBeforeSync));

        if me.unsynced > 0 {
            steps.push(Validator { shares: me.unsynced, unsynced: 0, has_lost: false, ..me });
        }
        if !me.has_answered && (has_sealed || (me.has_miscomputed && !is_odd)) {
            steps.push(Validator { has_answered: true, ..me });
        }
        if (me.shares == 0 || me.has_lost) && me.unsynced == 0 && self.is_readable(state) {
            let count = if self.has(Bug::RebuildsOneShare) && !me.has_blocks { 1 } else { 2 };
            steps.push(if self.is_fine_grained() {
                Validator { unsynced: count, has_miscomputed: false, ..me }
            } else {
                Validator { shares: count, has_answered: true, has_lost: false, ..me }
            });
        }
        // Rot is silent, so one that has answered may go on as if it still had its shares.
        let polls = has_sealed
            || me.has_miscomputed
            || (me.has_answered && me.has_lost)
            || self.has(Bug::DropsWithoutOwnShares);
        if me.has_blocks && polls && verdict >= Verdict::DropBlocks {
            steps.push(Validator { has_blocks: false, ..me });
        }
        let has_second = me.shares == 2 || (me.shares == 1 && me.has_lost);
        if has_second && verdict == Verdict::DropSecondShare {
            steps.push(Validator { shares: me.shares - 1, ..me });
        }
        steps
    }

    fn accidents(&self, state: &[Validator], who: usize) -> Vec<Validator> {
        let (me, mut steps) = (state[who], Vec::new());
        if !me.has_blocks && me.shares == 0 && state.iter().any(|it| it.has_blocks) {
            steps.push(Validator { has_blocks: true, has_lost: false, ..me });
        }
        if me.unsynced > 0 {
            steps.push(Validator { unsynced: 0, ..me });
        }
        if self.is_fine_grained() && me.has_blocks && me.shares + me.unsynced == 0 {
            steps.push(Validator { has_miscomputed: true, ..me });
        }
        let holders = state.iter().filter(|it| it.has_blocks || it.shares > 0).count();
        let shares = state.iter().map(|it| it.shares).sum();
        let counted = if self.has(Bug::SpareCountsSecondShares) { shares } else { holders };
        let may_lose = match self.losses {
            Losses::AtOnce(most) => {
                me.has_lost || state.iter().filter(|it| it.has_lost).count() < most
            }
            Losses::WhileSpare => self.rule.spare(counted + self.rule.faults()) >= 1,
        };
        let has_lost = self.losses != Losses::WhileSpare;
        if may_lose {
            steps.push(Validator { has_answered: me.has_answered, has_lost, ..Default::default() });
        }
        if may_lose && has_lost && me.shares > 0 {
            steps.push(Validator { shares: me.shares - 1, has_lost, ..me });
        }
        steps
    }

    /// Whether, with silent liars and no more faults, every validator comes to hold shares and no blocks.
    fn settles(&self, mut state: Vec<Validator>) -> bool {
        let step = |state: &[Validator]| {
            (0..state.len()).find_map(|who| Some((who, *self.work(state, who, 0).first()?)))
        };
        while let Some((who, changed)) = step(&state) {
            state[who] = changed;
        }
        state.iter().all(|it| !it.has_blocks && it.shares > 0)
    }
}

#[test]
fn a_segment_survives_f_liars_f_slow_validators_and_w_lost_disks_and_no_more() {
    for validators in 4..=13 {
        let most = Thresholds::among(validators).losses();
        assert_eq!(Model::check(validators, Losses::AtOnce(most), None), Outcome::Safe);
        if validators % 3 == 1 {
            assert_eq!(Model::check(validators, Losses::AtOnce(most + 1), None), Outcome::Lost);
        }
    }
}

#[test]
fn no_series_of_wipes_that_goes_by_spare_loses_a_segment() {
    for validators in [4, 7, 10] {
        assert_eq!(Model::check(validators, Losses::WhileSpare, None), Outcome::Safe);
    }
}

#[test]
fn each_weakening_of_the_rules_loses_a_segment() {
    for (bug, losses) in [
        (Bug::AnswersBeforeSync, Losses::AtOnce(1)),
        (Bug::IgnoresManifest, Losses::AtOnce(1)),
        (Bug::RebuildsOneShare, Losses::AtOnce(1)),
        (Bug::CountsItselfTwice, Losses::AtOnce(1)),
        (Bug::DropsWithoutOwnShares, Losses::WhileSpare),
        (Bug::SpareCountsSecondShares, Losses::WhileSpare),
    ] {
        assert_eq!(Model::check(4, losses, Some(bug)), Outcome::Lost, "{bug:?}");
    }
}

/// Its blocks may have to stay while the liars are silent, so the disk is not always freed.
#[test]
fn a_segment_survives_as_much_in_any_older_code_that_fits() {
    for (validators, seats) in [(4, 3), (4, 5), (5, 4), (5, 7), (6, 4), (8, 5), (9, 10), (10, 8)] {
        let code = Code::among(seats);
        let rule = Thresholds::new(validators, code);
        assert!(rule.fits(), "{rule:?}");
        for losses in [Losses::AtOnce(rule.losses()), Losses::WhileSpare] {
            assert_ne!(
                Model::check_code(validators, code, losses, None),
                Outcome::Lost,
                "{rule:?}"
            );
        }
    }
}
