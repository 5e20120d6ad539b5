//! What one view's certificates prove when validators follow, and some still run a release that does not.
//!
//! The node's own `Support` says when a validator has heard enough. Each hears all that has been sent, which
//! lets it follow soonest. The liars vote for the block and say that they have saved it, from the start.

use stateright::{Model, Property};
use tollway_core::voter::{Proposal, Saved, Support};
use tollway_protocol::{Hash, Header, Height, StateSummary, Timestamp, ValidatorIndex};

use crate::{assert_broken, assert_sound};

const DERIVED: &str =
    "a notarized block was derived by more honest validators than may lose their disks";
const SURVIVES: &str = "a finalized block is on more honest disks than may be lost";

#[derive(Clone, Copy, Debug)]
struct Network {
    validators: usize,
    /// How many of the honest validators run 0.3.0, which neither follows nor says what it has saved.
    old: usize,
    weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakening {
    OneVoteFewer,
    OneDiskFewer,
    /// A validator saves a block before its own *notarize*, and votes to finalize whatever is notarized.
    FinalizingOnNotarization,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    is_old: bool,
    has_derived: bool,
    has_notarized: bool,
    has_saved: bool,
    has_finalized: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    DeriveAndNotarize,
    FollowToNotarize,
    Save,
    Finalize,
}

impl Model for Network {
    /// The honest validators, sorted, so that states which differ only in who is who are one.
    type State = Vec<Validator>;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Self::State> {
        let validator = |rank| Validator { is_old: rank < self.old, ..Validator::default() };
        vec![(0..self.quorum()).rev().map(validator).collect()]
    }

    fn actions(&self, honest: &Self::State, steps: &mut Vec<Self::Action>) {
        let (support, block) = (self.support(honest), header().hash());
        let is_notarized = self.is_certified(honest, |it| it.has_notarized);
        let is_stored =
            support.saved(VIEW, block).is_some() || self.is(Weakening::FinalizingOnNotarization);
        for (who, me) in honest.iter().enumerate() {
            let may_follow = !me.is_old
                && !me.has_notarized
                && support.has_votes(Proposal {
                    view: VIEW,
                    parent: Hash::ZERO,
                    block,
                    parent_view: 0,
                });
            let may_finalize = is_notarized && (me.has_saved || (is_stored && !me.is_old));
            let possible = [
                (Step::DeriveAndNotarize, !me.has_notarized),
                (Step::FollowToNotarize, may_follow),
                (Step::Save, me.has_derived || is_notarized),
                (Step::Finalize, may_finalize),
            ];
            steps.extend(possible.into_iter().filter(|it| it.1).map(|(step, _)| (who, step)));
        }
    }

    fn next_state(&self, last: &Self::State, (who, step): Self::Action) -> Option<Self::State> {
        let mut honest = last.clone();
        let me = &mut honest[who];
        match step {
            Step::DeriveAndNotarize => {
                (me.has_derived, me.has_notarized) = (true, true);
                me.has_saved |= self.is(Weakening::FinalizingOnNotarization) && !me.is_old;
            }
            Step::FollowToNotarize => me.has_notarized = true,
            Step::Save => me.has_saved = true,
            Step::Finalize => me.has_finalized = true,
        }
        honest.sort_unstable();
        Some(honest)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut all = vec![
            Property::always(DERIVED, |network: &Self, honest: &Self::State| {
                !network.is_certified(honest, |it| it.has_notarized)
                    || count(honest, |it| it.has_derived) > network.lost_disks()
            }),
            Property::always(SURVIVES, |network: &Self, honest: &Self::State| {
                !network.is_certified(honest, |it| it.has_finalized)
                    || count(honest, |it| it.has_saved) > network.lost_disks()
            }),
        ];
        if self.old == 0 {
            all.push(Property::sometimes(
                "the honest commit, though one has only signed",
                |_, honest: &Self::State| {
                    count(honest, |it| !it.has_notarized || !it.has_finalized) == 0
                        && count(honest, |it| !it.has_derived && !it.has_saved) > 0
                },
            ));
        }
        all
    }
}

const VIEW: u64 = 7;

impl Network {
    fn support(&self, honest: &[Validator]) -> Support {
        let says_saved = |it: &Validator| it.has_saved && !it.is_old;
        let with_liars = |honest, weakening| {
            let heard = honest + self.faults() + usize::from(self.is(weakening));
            (0..heard as u16).map(ValidatorIndex)
        };
        let (mut support, block) = (Support::new(self.validators, 0), header().hash());
        for voter in with_liars(count(honest, |it| it.has_notarized), Weakening::OneVoteFewer) {
            support.note_vote(voter, VIEW, (block, 0), VIEW);
        }
        for saver in with_liars(count(honest, says_saved), Weakening::OneDiskFewer) {
            support.note_saved(saver, Saved(header()), VIEW);
        }
        support
    }

    fn is_certified(&self, honest: &[Validator], has_voted: impl Fn(&Validator) -> bool) -> bool {
        count(honest, has_voted) + self.faults() >= self.quorum()
    }

    fn faults(&self) -> usize {
        (self.validators - 1) / 3
    }

    fn quorum(&self) -> usize {
        self.validators - self.faults()
    }

    /// As many as history survives, beside f liars.
    fn lost_disks(&self) -> usize {
        self.faults().div_ceil(2)
    }

    fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }
}

fn count(honest: &[Validator], holds: impl Fn(&Validator) -> bool) -> usize {
    honest.iter().filter(|it| holds(it)).count()
}

fn header() -> Header {
    let zero = Hash::ZERO;
    Header {
        height: Height(1),
        view: VIEW,
        parent: zero,
        time: Timestamp(0),
        transfers: 0,
        entries: 0,
        entries_root: zero,
        lanes: 0,
        lanes_root: zero,
        carried: StateSummary {
            height: Height::GENESIS,
            accounts: 0,
            balances_root: zero,
            keys_root: zero,
            openings: zero,
            burn: zero,
        },
    }
}

#[test]
fn sound_with_any_number_of_validators_on_the_old_release() {
    for validators in 5..=11 {
        let network = Network { validators, old: 0, weakening: None };
        (0..=network.quorum()).for_each(|old| assert_sound(Network { old, ..network }));
    }
}

#[test]
fn broken_by_one_vote_or_one_disk_fewer() {
    for validators in [7, 10] {
        let weakened = |weakening| Network { validators, old: 0, weakening: Some(weakening) };
        assert_broken(DERIVED, weakened(Weakening::OneVoteFewer));
        assert_broken(SURVIVES, weakened(Weakening::OneDiskFewer));
    }
}

/// So that rule would need a protocol version.
#[test]
fn broken_by_finalizing_on_a_notarization_only_beside_the_old_release() {
    let weakening = Some(Weakening::FinalizingOnNotarization);
    assert_sound(Network { validators: 10, old: 0, weakening });
    assert_broken(SURVIVES, Network { validators: 10, old: 1, weakening });
}
