//! The states of a network whose validators are put back on old disks, and never notice.
//!
//! Certificates form in any order. A validator enters a view only when a certificate or another's held
//! vote needs it to, since a higher answer would only forbid more. An old disk is as old as can be.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;
use stateright::{Model, Property};
use tollway_core::{
    sync::{HeldVotes, Kind, Signed, VoteGuard},
    term::TermLength,
};
use tollway_protocol::ValidatorIndex;

use super::properties;
use crate::{
    engine::{Certificates, Engine, vote},
    network::{distinct_sets, members},
};

#[derive(Clone, Copy, Debug)]
pub struct Network {
    pub engine: Engine,
    /// There are three times as many validators, and one more.
    pub faults: usize,
    pub liars: usize,
    /// How many times in all a validator is put back on an old disk, with at most f faulty at a time.
    pub losses: usize,
    /// Whether the tracked vote may leave sealed, and be opened only after its sender has started again.
    pub seals: bool,
    pub weakening: Option<Weakening>,
}

/// A part of the rule, or of what its proof assumes, that is taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    OneWordFewer,
    OneAnswerFewer,
    NullifyNotBarred,
    OneQuietTermFewer,
    FreedByFinalizationAtBound,
    /// A validator's answer in one round still counts in later ones.
    RoundsMixed,
    /// A validator stops counting among the f as soon as it has its answers.
    SoundOnceAnswered,
    OneFaultTooMany,
    /// The engine may vote to notarize in the view after the one that it is in.
    VotingAhead,
    /// A validator stops listening once q - 1 have answered.
    FirstAnswersCount,
    /// A validator says that it has entered the view after a notarization whose block it lacks.
    EnteredWithoutBlock,
    /// A validator keeps the key of one whose guard it answers.
    KeysKept,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Health {
    Sound,
    /// It counts among the f, and had entered this view before it lost its disk.
    Old(u64),
    /// It signs and says whatever does most harm.
    Lying,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Validator {
    pub health: Health,
    /// The view that it has entered, going by its disk.
    pub view: u64,
    /// A conflict takes one forgotten vote, so the search tracks one, chosen in every possible way.
    pub sent: Option<Signed>,
    /// From the loss of its disk for as long as it matters.
    pub guard: Option<VoteGuard>,
    /// With [`Weakening::RoundsMixed`], the lowest answer that the sender of that vote has had from it.
    pub answered: Option<u64>,
    /// It will reveal its share of that vote at some later time. So it cannot have answered the sender.
    pub reveals_later: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub formed: Certificates,
    pub validators: Vec<Validator>,
    pub losses: usize,
    /// The tracked vote is sent just before some disk is lost. To send it earlier would change nothing.
    pub has_just_sent: bool,
}

/// The checker knows a state by its hash, so this merges states that differ only in who is who.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let each = self.validators.iter().map(|it| FixedState::default().hash_one(it));
        (self.formed, self.losses, self.has_just_sent, each.fold(0, u64::wrapping_add))
            .hash(hasher);
    }
}

/// Sets of validators have a bit for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Certify {
        vote: Signed,
        signers: u8,
    },
    /// The validators in `words` have said that they are past the vote's view, or revealed their
    /// shares of it. Those that are also in `later` have yet to.
    Send {
        who: usize,
        vote: Signed,
        words: u8,
        later: u8,
    },
    LoseDisk(usize),
    /// One round of questions, which everyone answers who can.
    Ask(usize),
    /// It enters the first view in which it may notarize, and no longer counts among the f.
    Recover(usize),
}

impl Model for Network {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let sound = Validator {
            health: Health::Sound,
            view: 1,
            sent: None,
            guard: None,
            answered: None,
            reveals_later: false,
        };
        let mut validators = vec![sound.clone(); self.size() - self.liars];
        validators.resize(self.size(), Validator { health: Health::Lying, view: 0, ..sound });
        vec![State { formed: Certificates::default(), validators, losses: 0, has_just_sent: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.losses(state, steps);
        if state.has_just_sent {
            return;
        }
        let sets = distinct_sets(&state.validators);
        let liars =
            state.validators.iter().enumerate().filter(|(_, it)| it.health == Health::Lying);
        let liars = liars.take(self.quorum()).fold(0, |set, (who, _)| set | 1 << who);
        let quorums = sets
            .iter()
            .filter(|&set| set.count_ones() as usize == self.quorum() && set & liars == liars);
        for vote in self.castable(state).filter(|&it| self.engine.may_form(it, state.formed)) {
            steps.extend(quorums.clone().map(|&signers| Step::Certify { vote, signers }));
        }
        let has_sender = state.validators.iter().any(|it| it.sent.is_some());
        for (who, me) in state.validators.iter().enumerate() {
            match me.health {
                Health::Old(_) => steps.extend([Step::Ask(who), Step::Recover(who)]),
                Health::Sound if !has_sender && self.may_lose(state) => {
                    self.votes(state, who, &sets, steps)
                }
                Health::Sound | Health::Lying => {}
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = State { has_just_sent: matches!(step, Step::Send { .. }), ..last.clone() };
        match step {
            Step::Certify { vote, signers } => {
                members(signers).for_each(|who| self.cast(&mut state.validators[who], vote));
                state.formed.add(vote.view, vote.kind);
            }
            Step::Send { who, vote, words, later } => {
                if vote.kind == Kind::Finalize && !self.is_released(last, vote, words) {
                    return None;
                }
                members(words & !later)
                    .for_each(|other| self.cast(&mut state.validators[other], vote));
                members(later).for_each(|other| state.validators[other].reveals_later = true);
                let me = &mut state.validators[who];
                self.cast(me, vote);
                (me.sent, me.guard) = (Some(vote), None);
            }
            Step::LoseDisk(who) => {
                let entered_view = self.open_views(last).last()?;
                let me = &mut state.validators[who];
                (me.health, me.view) = (Health::Old(entered_view), 1);
                me.guard = Some(self.new_guard(me.view));
                state.losses += 1;
            }
            Step::Ask(who) => self.ask(&mut state, who),
            Step::Recover(who) => {
                let me = &mut state.validators[who];
                (me.health, me.view) = (Health::Sound, self.recovery_view(last, me)?);
                if me.sent.is_none() {
                    me.guard = None;
                }
            }
        }
        // Once no answer can lower a bound, only the tracked vote's sender matters.
        let has_bound = |guard: VoteGuard| guard.may_sign(Kind::Nullify, u64::MAX);
        if state.losses == self.losses
            && self.losses > 0
            && state.validators.iter().all(|it| it.guard.is_none_or(has_bound))
        {
            for other in state.validators.iter_mut().filter(|it| it.sent.is_none()) {
                (other.health, other.guard, other.view) = (Health::Lying, None, u64::MAX);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::of(self)
    }
}

/// Which steps are possible.
impl Network {
    fn may_lose(&self, state: &State) -> bool {
        let faulty = state.validators.iter().filter(|it| it.health != Health::Sound).count();
        let faults = self.faults + usize::from(self.is(Weakening::OneFaultTooMany));
        state.losses < self.losses && faulty < faults
    }

    /// One of them has to be of the disk with the tracked vote.
    fn losses(&self, state: &State, steps: &mut Vec<Step>) {
        let is_forgotten =
            state.validators.iter().any(|it| it.sent.is_some() && it.guard.is_some());
        let may_be_anyones = is_forgotten || state.losses + 1 < self.losses;
        for (who, me) in state.validators.iter().enumerate().filter(|_| self.may_lose(state)) {
            if me.health == Health::Sound && (may_be_anyones || me.sent.is_some()) {
                steps.push(Step::LoseDisk(who));
            }
        }
    }

    /// Sets that are one short may give their word too: it is for the node's own code to say what is enough.
    fn votes(&self, state: &State, who: usize, sets: &[u8], steps: &mut Vec<Step>) {
        let sizes = self.quorum() - 2..self.quorum();
        let others = sets
            .iter()
            .filter(|&set| set >> who & 1 == 0 && sizes.contains(&(set.count_ones() as usize)));
        for vote in self.castable(state) {
            steps.push(Step::Send { who, vote, words: 0, later: 0 });
            if vote.kind == Kind::Finalize {
                for &words in others.clone() {
                    let may_be_later = if self.seals { words } else { 0 };
                    let subsets = (0..=may_be_later).filter(|later| later & !words == 0);
                    steps.extend(subsets.map(|later| Step::Send { who, vote, words, later }));
                }
            }
        }
    }
}

/// What the steps do.
impl Network {
    /// A vote that may date from before the loss of a disk does not show on that disk.
    fn cast(&self, validator: &mut Validator, vote: Signed) {
        let entered_view = match vote.kind {
            Kind::Finalize => vote.view + 1,
            Kind::Notarize if self.is(Weakening::VotingAhead) => vote.view - 1,
            Kind::Notarize | Kind::Nullify => vote.view,
        };
        let shows = match validator.health {
            Health::Sound => true,
            Health::Old(before) => entered_view > before,
            Health::Lying => false,
        };
        if shows {
            validator.view = validator.view.max(entered_view);
        }
    }

    fn is_released(&self, state: &State, vote: Signed, words: u8) -> bool {
        let mut held =
            HeldVotes::new(self.quorum() - usize::from(self.is(Weakening::OneWordFewer)));
        held.hold(vote.view, ());
        members(words)
            .for_each(|other| held.note_entered(ValidatorIndex(other as u16), vote.view + 1));
        self.finalized_views(state).for_each(|view| held.note_finalized(view));
        held.release().is_some()
    }

    fn ask(&self, state: &mut State, who: usize) {
        let mixes = self.is(Weakening::RoundsMixed) && state.validators[who].sent.is_some();
        let replaces_keys = !self.is(Weakening::KeysKept) && state.validators[who].sent.is_some();
        let mut answers = Vec::new();
        for (_, other) in state.validators.iter_mut().enumerate().filter(|&(it, _)| it != who) {
            if replaces_keys && other.reveals_later && other.health != Health::Lying {
                continue;
            }
            if mixes {
                other.answered = Some(other.view.min(other.answered.unwrap_or(u64::MAX)));
            }
            answers.push(other.answered.filter(|_| mixes).unwrap_or(other.view));
        }
        state.validators[who].guard.iter_mut().for_each(|guard| guard.note_answers(&answers));
    }

    pub fn recovery_view(&self, state: &State, me: &Validator) -> Option<u64> {
        let guard = me.guard?;
        if self.is(Weakening::SoundOnceAnswered) {
            return guard.may_sign(Kind::Nullify, u64::MAX).then_some(me.view);
        }
        self.open_views(state).filter(|&view| view >= me.view).find(|&view| {
            let mut known = self.finalized_views(state);
            known.any(|finalized| self.may_sign(guard, finalized, vote(view, Kind::Notarize)))
        })
    }

    /// Whether the guard allows the vote, if the last finalization that it knows is of `finalized_view`.
    pub fn may_sign(&self, mut guard: VoteGuard, finalized_view: u64, vote: Signed) -> bool {
        let Signed { kind, view, .. } = vote;
        let is_let_through = match (self.weakening, kind) {
            (Some(Weakening::NullifyNotBarred), Kind::Nullify) => guard.may_sign(kind, u64::MAX),
            (Some(Weakening::OneQuietTermFewer), Kind::Notarize | Kind::Finalize) => {
                guard.may_sign(kind, view + self.engine.term_length)
            }
            (Some(Weakening::FreedByFinalizationAtBound), Kind::Notarize | Kind::Finalize) => {
                guard.may_sign(Kind::Nullify, finalized_view) && finalized_view < view
            }
            _ => false,
        };
        guard.note_finalized(finalized_view);
        is_let_through || guard.may_sign(kind, view)
    }

    pub fn new_guard(&self, own_view: u64) -> VoteGuard {
        let quorum = self.quorum() - usize::from(self.is(Weakening::OneAnswerFewer));
        VoteGuard::new(quorum, TermLength(self.engine.term_length), own_view)
    }

    /// The votes for which an engine could have the certificate that it needs.
    pub fn castable(&self, state: &State) -> impl Iterator<Item = Signed> {
        let has_basis = |vote| self.engine.basis(vote, state.formed).is_some();
        let is_ahead = move |it: Signed| {
            self.is(Weakening::VotingAhead)
                && it.kind == Kind::Notarize
                && has_basis(vote(it.view - 1, it.kind))
        };
        self.engine.votes().filter(move |&it| has_basis(it) || is_ahead(it))
    }

    /// The views that a validator could enter, ascending.
    fn open_views(&self, state: &State) -> impl Iterator<Item = u64> {
        let views = 1..=self.engine.views + self.engine.term_length;
        views.filter(|&view| self.engine.basis(vote(view, Kind::Nullify), state.formed).is_some())
    }

    /// Genesis counts as the finalization of view 0.
    pub fn finalized_views(&self, state: &State) -> impl Iterator<Item = u64> {
        (0..=self.engine.views).filter(|&view| view == 0 || state.formed.has(view, Kind::Finalize))
    }

    fn size(&self) -> usize {
        3 * self.faults + 1
    }

    pub fn quorum(&self) -> usize {
        self.size() - self.faults
    }

    pub fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }
}
