//! The states of a network, and every step that an adversary may choose from each.
//!
//! Most votes leave no record: they are cast as their certificate is formed, which may be at any time
//! after its basis, and all that remains is the basis in each signer's report. A conflict takes only
//! two votes, so the search picks a few to *track*, in every possible way. Those go through the journal.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;
use stateright::{Model, Property};
use tollway_core::{
    sync::{Fence, FenceAction, FenceEvent, Floor, Kind, Signed},
    term::TermLength,
};

use crate::{
    engine::{Certificates, Engine, certificate, vote},
    properties,
    validator::{Disk, Stage, Validator, may_start, peer, run},
};

#[derive(Clone, Copy, Debug)]
pub struct Network {
    pub engine: Engine,
    /// There are three times as many validators, and one more.
    pub faults: usize,
    pub liars: usize,
    /// How many validators first start at any later time, on the disk that came with their key.
    pub latecomers: usize,
    /// How many validators may restart, on any disk, and how often each.
    pub restarters: usize,
    pub restarts: usize,
    /// For each of those. With one, a disk can only be intact or wiped. With two it can be old.
    pub tracked_votes: usize,
    pub weakening: Option<Weakening>,
}

/// A part of the rule, or of what its proof assumes, that is taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    FloorOneViewLower,
    OneReportFewer,
    /// The engine may vote to notarize in the view after the one that it is in.
    VotingAhead,
    OwnVotesIgnored,
    OldJournalKept,
    OneFaultTooMany,
    /// A validator first starts on an empty disk.
    UnusedKeyUnmarked,
    /// A wiped validator stops counting among the f when it votes, even if it holds no certificate.
    SoundWithoutCertificate,
    /// A fenced validator may start from the first view of the term after the highest certificate's.
    NoViewExcluded,
    /// It may do so if that certificate is a notarization.
    NoViewExcludedAfterNotarization,
    /// It may never start from a term's first view.
    EveryFirstViewExcluded,
    /// A view may be finalized although an earlier one of its term was nullified.
    FinalizationAfterNullification,
    /// A journal must hold a certificate for the view before each vote, even after a skipped term.
    GapCheckWithoutTerms,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub formed: Certificates,
    pub validators: Vec<Validator>,
    /// Nothing follows a conflict.
    pub conflict: Option<Conflict>,
}

/// A validator has signed two conflicting votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Conflict {
    pub disk: Disk,
    /// Whether they are a *nullify* and a *finalize* in a later view of its term.
    pub spans_views: bool,
}

/// The checker knows a state by its hash, so this merges states that differ only in who is who.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let each = self.validators.iter().map(|it| FixedState::default().hash_one(it));
        (self.formed, self.conflict, each.fold(0, u64::wrapping_add)).hash(hasher);
    }
}

/// Sets of validators have a bit for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Certify {
        vote: Signed,
        signers: u8,
    },
    Sign {
        who: usize,
        vote: Signed,
    },
    /// It comes back with this many entries of its journal.
    Restart {
        who: usize,
        kept: usize,
    },
    /// These validators report. `extra` is what anyone adds to the least that they must show.
    Ask {
        who: usize,
        reporters: u8,
        extra: Option<FenceEvent>,
    },
    Start {
        who: usize,
        finalized_view: u64,
    },
}

impl Model for Network {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut validators = vec![Validator::new(Stage::Voting(0)); self.size() - self.liars];
        for me in &mut validators[..self.latecomers] {
            if !self.is(Weakening::UnusedKeyUnmarked) {
                me.journal.push(Signed::GENESIS);
            }
            me.stage = self.asking(me);
        }
        validators.resize(self.size(), Validator::new(Stage::Lying));
        vec![State { formed: Certificates::default(), validators, conflict: None }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.conflict.is_some() {
            return;
        }
        let sets = distinct_sets(&state.validators);
        self.certificates(state, &sets, steps);
        for (who, validator) in state.validators.iter().enumerate() {
            let is_starting = matches!(validator.stage, Stage::Asking(_) | Stage::Fenced(_));
            if is_starting || self.is_restarter(state, validator) {
                self.restarts(state, who, steps);
                match validator.stage {
                    Stage::Asking(_) => self.reports(state, who, &sets, steps),
                    Stage::Fenced(floor) => {
                        let views = self.start_views(state, validator, floor);
                        steps.extend(
                            views.map(|finalized_view| Step::Start { who, finalized_view }),
                        );
                    }
                    _ => self.tracked_votes(state, who, steps),
                }
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::Certify { vote, signers } => {
                let basis = self.engine.basis(vote, state.formed)?;
                for who in
                    members(signers).filter(|&it| !last.validators[it].signed.contains(&vote))
                {
                    state.validators[who].hold(basis);
                }
                state.formed.add(vote.view, vote.kind);
            }
            Step::Sign { who, vote } => {
                let (basis, me) = (self.basis(vote, state.formed)?, &mut state.validators[who]);
                if me.contradicts(self.engine, me.signed.iter(), vote) {
                    let elsewhere = me.signed.iter().filter(|earlier| earlier.view != vote.view);
                    let spans_views = me.contradicts(self.engine, elsewhere, vote);
                    state.conflict = Some(Conflict { disk: me.disk, spans_views });
                }
                me.hold(basis);
                me.write(basis);
                me.write(vote);
                me.signed.push(vote);
            }
            Step::Restart { who, kept } => self.restart(&mut state.validators[who], kept),
            Step::Ask { who, reporters, extra } => self.ask(&mut state, who, reporters, extra)?,
            Step::Start { who, finalized_view } => {
                let (me, floor) =
                    (&mut state.validators[who], certificate(finalized_view, Kind::Finalize));
                (me.stage, me.shown_view) = (Stage::Voting(finalized_view), 0);
                me.hold(floor);
                me.write(floor);
            }
        }
        // Once nobody will ask again, states that differ only in their reports are the same.
        let restarts: usize = state.validators.iter().map(|it| it.restarts).sum();
        let is_asking = state.validators.iter().any(|it| matches!(it.stage, Stage::Asking(_)));
        if restarts == self.restarters * self.restarts && !is_asking {
            state.validators.iter_mut().for_each(|it| it.certified_view = 0);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::of(self)
    }
}

/// Which steps are possible.
impl Network {
    fn certificates(&self, state: &State, sets: &[u8], steps: &mut Vec<Step>) {
        let (engine, formed) = (self.engine, state.formed);
        // The engine's own safety, which holds while at most f validators sign conflicting votes.
        let is_excluded = |new: Signed| {
            let is_checked = |old: &Signed| {
                old.view == new.view || !self.is(Weakening::FinalizationAfterNullification)
            };
            let mut old = engine.votes().filter(|old| formed.has(old.view, old.kind));
            formed.has(new.view, new.kind)
                || old.any(|old| is_checked(&old) && engine.is_conflict(old, new))
        };
        for vote in
            engine.votes().filter(|&it| engine.basis(it, formed).is_some() && !is_excluded(it))
        {
            let signs = |who: usize| {
                let signer = &state.validators[who];
                signer.signed.contains(&vote) || signer.may_sign(engine, vote)
            };
            let quorums = sets.iter().filter(|set| set.count_ones() as usize == self.quorum());
            let quorums = quorums.filter(|&&set| members(set).all(signs));
            steps.extend(quorums.map(|&signers| Step::Certify { vote, signers }));
        }
    }

    /// A vote that completes a conflict is always tracked.
    fn tracked_votes(&self, state: &State, who: usize, steps: &mut Vec<Step>) {
        let me = &state.validators[who];
        let has_room = me.signed.len() < self.tracked_votes && me.restarts < self.restarts;
        let votes = self.castable(state, me).filter(|&vote| {
            (has_room && !me.journal.contains(&vote))
                || me.contradicts(self.engine, me.signed.iter(), vote)
        });
        steps.extend(votes.map(|vote| Step::Sign { who, vote }));
    }

    fn restarts(&self, state: &State, who: usize, steps: &mut Vec<Step>) {
        let me = &state.validators[who];
        if me.restarts == self.restarts || me.signed.is_empty() {
            return;
        }
        let faulty = state.validators.iter().filter(|it| self.is_faulty(it)).count();
        let may_lose = faulty - usize::from(self.is_faulty(me))
            < self.faults + usize::from(self.is(Weakening::OneFaultTooMany));
        for kept in 0..=me.journal.len() {
            let is_whole = kept > 0 && kept == me.journal.len();
            let last = me.journal[..kept].last();
            let is_old = last.is_some_and(|&it| !it.is_certificate || it == Signed::GENESIS);
            if is_whole || (may_lose && (kept == 0 || is_old)) {
                steps.push(Step::Restart { who, kept });
            }
        }
    }

    /// Sets that are one short may report too: it is for the fence to say what is enough.
    fn reports(&self, state: &State, who: usize, sets: &[u8], steps: &mut Vec<Step>) {
        let (me, formed) = (&state.validators[who], state.formed);
        let evidence = |signed, is_ours| Some(FenceEvent::Evidence { signed, is_ours });
        let mut extras = vec![None, Some(FenceEvent::MayBegin)];
        for &ours in &me.signed {
            extras.push(evidence(ours, true));
            if formed.has(ours.view, ours.kind) {
                extras.push(evidence(certificate(ours.view, ours.kind), true));
            }
        }
        let mut certified: Vec<_> =
            self.engine.votes().filter(|it| formed.has(it.view, it.kind)).collect();
        certified.dedup_by_key(|it| it.view);
        let sets = sets.iter().filter(|set| set.count_ones() as usize >= self.quorum() - 2);
        for &reporters in sets.filter(|&&set| members(set).all(|it| it != who)) {
            let least = members(reporters).map(|it| state.validators[it].certified_view).max();
            let higher = certified.iter().filter(|it| least.is_some_and(|least| it.view > least));
            let higher = higher.map(|it| evidence(certificate(it.view, it.kind), false));
            steps.extend(extras.iter().copied().chain(higher).map(|extra| Step::Ask {
                who,
                reporters,
                extra,
            }));
        }
    }

    /// The views of the finalizations that a fenced validator may start from. It may have heard of
    /// any earlier one first.
    pub fn start_views(
        &self,
        state: &State,
        me: &Validator,
        floor: Floor,
    ) -> impl Iterator<Item = u64> {
        let (formed, lowest) = (state.formed, me.vote_log().finalized_view());
        let is_excluded = move |view| {
            self.is(Weakening::EveryFirstViewExcluded)
                && floor != Floor::GENESIS
                && self.engine.is_term_start(view)
        };
        let finalized_up_to = move |highest| {
            (lowest..=highest)
                .filter(move |&view| view == 0 || formed.has(view, Kind::Finalize))
                .filter(move |&view| !is_excluded(view))
        };
        finalized_up_to(self.engine.views).filter(move |&view| {
            finalized_up_to(view).any(|heard_view| may_start(floor, heard_view, view))
        })
    }

    pub fn castable(&self, state: &State, me: &Validator) -> impl Iterator<Item = Signed> {
        let has_basis = |vote| self.basis(vote, state.formed).is_some();
        self.engine.votes().filter(move |&it| has_basis(it) && me.may_sign(self.engine, it))
    }

    fn basis(&self, of: Signed, formed: Certificates) -> Option<Signed> {
        let is_ahead = self.is(Weakening::VotingAhead) && of.kind == Kind::Notarize;
        let ahead = || self.engine.basis(vote(of.view - 1, of.kind), formed);
        self.engine.basis(of, formed).or_else(|| is_ahead.then(ahead)?)
    }

    /// The first validators to cast a tracked vote are the ones that may restart.
    fn is_restarter(&self, state: &State, me: &Validator) -> bool {
        let chosen = state.validators.iter().filter(|it| !it.signed.is_empty()).count();
        !me.signed.is_empty() || (chosen < self.restarters && me.stage != Stage::Lying)
    }

    /// Whether it counts among the f.
    fn is_faulty(&self, me: &Validator) -> bool {
        let has_certificate = me.certified_view > 0 || self.is(Weakening::SoundWithoutCertificate);
        match me.disk {
            Disk::Intact => me.stage == Stage::Lying,
            Disk::Wiped | Disk::OldAndShown => {
                !(matches!(me.stage, Stage::Voting(_)) && has_certificate)
            }
            Disk::Old => true,
        }
    }
}

/// What the steps do.
impl Network {
    fn restart(&self, me: &mut Validator, kept: usize) {
        if kept == 0 || kept < me.journal.len() {
            me.journal.truncate(kept);
            me.disk = if kept == 0 { Disk::Wiped } else { Disk::Old };
            let held = me.journal.iter().filter(|it| it.is_certificate);
            me.certified_view = held.map(|it| it.view).max().unwrap_or(0);
        } else if !self.is_faulty(me) {
            me.disk = Disk::Intact;
        }
        let term_length = TermLength(self.engine.term_length);
        let checked_length =
            if self.is(Weakening::GapCheckWithoutTerms) { TermLength(1) } else { term_length };
        if me.vote_log().has_gap(checked_length) {
            me.journal.clear();
        }
        (me.stage, me.shown_view) = (self.asking(me), 0);
        me.restarts += 1;
    }

    fn asking(&self, me: &Validator) -> Stage {
        let term_length = TermLength(self.engine.term_length);
        let fewer = usize::from(self.is(Weakening::OneReportFewer));
        let others: Vec<_> = (0..self.size() - 1).map(peer).collect();
        let (quorum, faults) = (self.quorum() - fewer, self.faults + fewer);
        Stage::Asking(Box::new(Fence::new(quorum, faults, term_length, &others, me.vote_log())))
    }

    fn ask(
        &self,
        state: &mut State,
        who: usize,
        reporters: u8,
        extra: Option<FenceEvent>,
    ) -> Option<()> {
        // Of a view's certificates, a notarization gives no hint that its term has ended.
        let formed = state.formed;
        let is_notarized = |view| formed.has(view, Kind::Notarize);
        let highest = |of: &Validator| {
            let kind = if is_notarized(of.certified_view) { Kind::Notarize } else { Kind::Nullify };
            FenceEvent::Evidence { signed: certificate(of.certified_view, kind), is_ours: false }
        };
        let mut events = vec![highest(&state.validators[who])];
        events.extend(extra.filter(|_| !self.is(Weakening::OwnVotesIgnored) || !is_ours(extra)));
        // Nor does it matter who reports, so they are numbered as they come.
        for (index, reporter) in members(reporters).map(|it| &state.validators[it]).enumerate() {
            events.extend([highest(reporter), FenceEvent::Report(peer(index), reporter.status())]);
        }

        let me = &mut state.validators[who];
        me.shown_view = events.iter().filter_map(certified_view).fold(me.shown_view, u64::max);
        if let Some(FenceEvent::Evidence { signed, is_ours: true }) = extra
            && me.disk == Disk::Old
            && !self.engine.is_blank(signed.view)
            && !me.journal.contains(&vote(signed.view, signed.kind))
            && signed.view > me.vote_log().finalized_view()
        {
            me.disk = Disk::OldAndShown;
        }
        let Stage::Asking(fence) = &mut me.stage else { return None };
        match run(fence, events.into_iter())? {
            FenceAction::Start { mut floor, is_journal_old } => {
                if is_journal_old && !self.is(Weakening::OldJournalKept) {
                    me.journal.clear();
                }
                match self.weakening {
                    Some(Weakening::FloorOneViewLower) => {
                        floor.lowest_view = floor.lowest_view.saturating_sub(1);
                    }
                    Some(Weakening::NoViewExcluded) => floor.excluded_view = None,
                    Some(Weakening::NoViewExcludedAfterNotarization)
                        if is_notarized(me.shown_view) =>
                    {
                        floor.excluded_view = None;
                    }
                    _ => {}
                }
                if floor == Floor::GENESIS {
                    me.shown_view = 0;
                }
                me.stage = Stage::Fenced(floor);
            }
            _ => drop(fence.step(FenceEvent::MayBegin)),
        }
        Some(())
    }

    fn size(&self) -> usize {
        3 * self.faults + 1
    }

    fn quorum(&self) -> usize {
        self.size() - self.faults
    }

    fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }
}

fn is_ours(event: Option<FenceEvent>) -> bool {
    matches!(event, Some(FenceEvent::Evidence { is_ours: true, .. }))
}

fn certified_view(event: &FenceEvent) -> Option<u64> {
    match event {
        FenceEvent::Evidence { signed, .. } if signed.is_certificate => Some(signed.view),
        _ => None,
    }
}

pub fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |index| set >> index & 1 == 1)
}

/// Every set of validators, except that of two in the same state the first is always taken first.
pub fn distinct_sets<V: PartialEq>(validators: &[V]) -> Vec<u8> {
    let mut sets = vec![0];
    for (index, validator) in validators.iter().enumerate() {
        let twin = validators[..index].iter().rposition(|it| it == validator);
        let open = sets.iter().filter(|&&set| twin.is_none_or(|twin| set >> twin & 1 == 1));
        sets.extend(open.map(|set| set | 1 << index).collect::<Vec<u8>>());
    }
    sets
}
