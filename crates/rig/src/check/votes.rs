//! What honest validators signed.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use tollway_core::term::TERM_VIEWS;
use tollway_protocol::{Hash, Header, Height};

use super::{
    Act, Findings, History, Moment, NodeNumber,
    Promise::{CaughtUp, Votes},
    VoteLog,
    model::Model,
    moment,
};
use crate::limits::VOTE_IN_FLIGHT_MAX;

/// The first vote of each kind that one validator signed in one view.
#[derive(Debug, Default)]
struct Ballot {
    notarized: Option<Hash>,
    finalized: Option<Hash>,
    has_nullified: bool,
}

type Ballots = HashMap<(NodeNumber, u64), Ballot>;

#[derive(Clone, Copy)]
enum VotingState {
    Starting,
    Voting,
    WithdrawnSince(Moment),
}

pub fn check(model: &Model, findings: &mut Findings) {
    let history = model.history;
    let seen =
        history.vote_logs.iter().flat_map(|log| &log.acts).filter_map(|(_, act)| match act {
            Act::Saw(header) => Some(&**header),
            _ => None,
        });
    let committed = history.ledger.iter().map(|block| &block.header);
    let headers = seen.chain(committed).map(|header| (header.hash(), header)).collect();
    let mut ballots = HashMap::default();
    for log in history.vote_logs.iter().filter(|log| history.binds(Some(log.validator))) {
        check_log(model, log, &headers, &mut ballots, findings);
    }
    check_terms(&ballots, history, findings);
}

/// The f of the committee whose view this is. Each committee's views begin with that of its first block.
fn faults_in(history: &History, view: u64) -> usize {
    let has_begun = |first: &Height| {
        history.ledger.get(first.0 as usize - 1).is_some_and(|block| block.header.view <= view)
    };
    let sitting = history.handovers.iter().rfind(|(first, _)| has_begun(first));
    (sitting.map_or(history.genesis.validators.len(), |(_, numbers)| numbers.len()) - 1) / 3
}

/// A nullification skips the rest of its term. So a validator that has voted to nullify a view may vote
/// to finalize a later view of that term only once a view from the first on has been finalized.
///
/// [`check_log`] goes by what each validator says that it knows. This needs nobody's word: a view was never
/// finalized if more than f validators were barred from voting for it.
fn check_terms(ballots: &Ballots, history: &History, findings: &mut Findings) {
    let mut by_view: BTreeMap<u64, BTreeMap<NodeNumber, &Ballot>> = BTreeMap::new();
    for (&(validator, view), ballot) in ballots {
        by_view.entry(view).or_default().insert(validator, ballot);
    }
    let (mut barred, mut barred_in) = (BTreeSet::new(), 0);
    for (view, ballots) in by_view {
        if term_of(view) != barred_in {
            (barred, barred_in) = (BTreeSet::new(), term_of(view));
        }
        for (validator, ballot) in ballots {
            if ballot.finalized.is_some() {
                findings.require(Votes, !barred.contains(&validator), || {
                    format!(
                        "validator {validator} signed to finalize view {view} after it signed to \
                         nullify an earlier view of that term, with no finalization between"
                    )
                });
            }
            if ballot.has_nullified {
                barred.insert(validator);
            }
        }
        if barred.len() <= faults_in(history, view) {
            barred.clear();
        }
    }
}

fn term_of(view: u64) -> u64 {
    view.div_ceil(TERM_VIEWS)
}

fn check_log(
    model: &Model,
    &VoteLog { validator, ref acts }: &VoteLog,
    headers: &HashMap<Hash, &Header>,
    ballots: &mut Ballots,
    findings: &mut Findings,
) {
    let mut state = VotingState::Starting;
    // The highest view that it has voted to finalize in each term.
    let mut finalized: HashMap<u64, u64> = HashMap::default();
    // The highest that it has voted to nullify in each term, and the highest finalization that it has had.
    let (mut nullified, mut known) = (HashMap::<u64, u64>::default(), None);
    for &(at, ref act) in acts {
        let act = match *act {
            Act::Opened { view, block } => &Act::Finalize { view, block },
            _ => act,
        };
        let view = match *act {
            Act::KnowsFinalized { view } => {
                known = known.max(Some(view));
                continue;
            }
            Act::Notarize { view, .. } | Act::Nullify { view } | Act::Finalize { view, .. } => view,
            _ => {
                state = state.after(at, act);
                continue;
            }
        };
        let ballot = ballots.entry((validator, view)).or_default();
        // To send an old vote again vouches for nothing new.
        if let (&Act::Notarize { block, .. }, None) = (act, ballot.notarized) {
            findings.require(CaughtUp, state.allows_vouching(at), || {
                format!(
                    "validator {validator} notarized in view {view} while it said it was not voting"
                )
            });
            if let Some(is_right) = carries_the_right_state(model, headers, block) {
                findings.require(CaughtUp, is_right, || {
                    format!("validator {validator} vouched for a wrong root: {:?}", headers[&block])
                });
            }
        }
        let finalized_view = finalized.entry(term_of(view)).or_default();
        match act {
            Act::Finalize { .. } => {
                *finalized_view = view.max(*finalized_view);
                if let Some((&barred_by, known)) = nullified.get(&term_of(view)).zip(known) {
                    findings.require(Votes, view <= barred_by || barred_by <= known, || {
                        format!(
                            "validator {validator} signed {act:?} after it signed to nullify view \
                             {barred_by}, though the last finalization that it had was of view {known}"
                        )
                    });
                }
            }
            Act::Nullify { .. } if !ballot.has_nullified => {
                let highest = nullified.entry(term_of(view)).or_default();
                *highest = view.max(*highest);
                findings.require(Votes, *finalized_view <= view, || {
                    format!(
                        "validator {validator} signed {act:?} after it signed to finalize view \
                         {finalized_view} of that term"
                    )
                });
            }
            _ => {}
        }
        findings.require(Votes, ballot.cast(act), || {
            format!("validator {validator} signed {act:?}, and has {ballot:?} in that view")
        });
    }
}

/// `None` if the header was not seen, or the state that it should carry is not on the ledger's chain.
fn carries_the_right_state(
    model: &Model,
    headers: &HashMap<Hash, &Header>,
    block: Hash,
) -> Option<bool> {
    let header = headers.get(&block)?;
    let height = header.height.minus(model.rules.k);
    if header.carried.height != height {
        return Some(false);
    }
    let (mut ancestor, mut at) = (block, header.height);
    while model.state(at).is_none_or(|state| state.hash != ancestor) {
        (ancestor, at) = (headers.get(&ancestor).filter(|_| at > height)?.parent, at.minus(1));
    }
    Some(match model.carrier(height) {
        _ if header.carried == model.history.genesis.state => true,
        Some(carrier) => header.carried == carrier.carried && model.agrees_with(&header.carried),
        None => model.agrees_with(&header.carried),
    })
}

impl Ballot {
    /// Whether the vote agrees with those before it.
    fn cast(&mut self, vote: &Act) -> bool {
        match *vote {
            Act::Notarize { block, .. } => *self.notarized.get_or_insert(block) == block,
            Act::Finalize { block, .. } => {
                *self.finalized.get_or_insert(block) == block && !self.has_nullified
            }
            _ => {
                self.has_nullified = true;
                self.finalized.is_none()
            }
        }
    }
}

impl VotingState {
    fn after(self, at: Moment, act: &Act) -> Self {
        match (self, act) {
            (_, Act::Started) => Self::Starting,
            (_, Act::Voting(true)) => Self::Voting,
            (Self::Voting, Act::Voting(false)) => Self::WithdrawnSince(at),
            _ => self,
        }
    }

    fn allows_vouching(self, at: Moment) -> bool {
        match self {
            Self::Starting => false,
            Self::Voting => true,
            Self::WithdrawnSince(since) => at.saturating_sub(since) <= moment(VOTE_IN_FLIGHT_MAX),
        }
    }
}
