//! Submissions that wait for their signatures to be checked, in batches that span requests.
//!
//! A batch is whatever arrived while the last was being checked. Only at a busy gateway, and while no
//! block is near, does it wait for more.
//! One forgery fails a whole batch, so each submission from a source in debt is checked alone.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use tollway_ledger::{DamagedKey, Funds, State};
use tollway_protocol::{Amount, ChainSpec, Code, SignedTransfer, Timestamp, stream::Row};

use super::{
    BlockTimes,
    gathering::Gathering,
    limits::{QUEUED_TRANSFERS_MAX, SIGNATURE_BATCH_MAX, UNVERIFIED_TRANSFERS_MAX},
    waste::Waste,
};
use crate::{
    Caller, Limit,
    access::Privacy,
    chain::Tip,
    fair_queue::{FairQueue, Flow},
    lanes::{Checkers, limits::CHECK_APART_TRANSFERS},
};

/// At most [`SIGNATURE_BATCH_MAX`] rows of one request. Each moves from `undecided` to the verdict.
pub struct Submission<R> {
    pub submitter: R,
    pub verdict: Verdict,
    pub caller: Caller,
    /// Whether its submitter may hear of a sender before the signature is checked.
    pub privacy: Privacy,
    /// When it reached the mempool, if another node forwarded it.
    pub(super) handed_at: Option<Timestamp>,
    pub(super) undecided: Vec<Candidate>,
}

pub(super) struct Candidate {
    pub row: Row,
    pub signed: SignedTransfer,
    /// Its worst-case debit, once it is checked.
    pub debit: Amount,
    /// What the reserve last said of it alone.
    pub funds: Result<Funds, Code>,
    /// A refusal that may be given only if the row proves to be signed.
    withheld: Option<Code>,
}

/// The rows that it does not list were accepted.
#[derive(Default)]
pub struct Verdict {
    pub refused: Vec<(Row, Code)>,
    /// The same bytes are already pending for an earlier submission.
    pub repeated: Vec<(Row, SignedTransfer)>,
    /// Why rows were refused as overloaded.
    pub limit: Option<Limit>,
    /// The states whose balances the reserve went by. A balance found too low may be damaged.
    pub bases: Vec<State>,
    /// If a key is damaged, no row was accepted.
    pub damage: Option<DamagedKey>,
    /// What the caller is told of its queue.
    pub queue_wait: Duration,
}

impl Verdict {
    pub(super) fn repeat(&mut self, row: Row, signed: SignedTransfer, outcome: Result<(), Code>) {
        match outcome {
            Ok(()) => self.repeated.push((row, signed)),
            Err(code) => self.refuse(row, code),
        }
    }

    pub(super) fn refuse(&mut self, row: Row, code: Code) {
        self.refused.push((row, code));
        if code == Code::Overloaded {
            self.limit.get_or_insert(Limit::QueueShare);
        }
    }
}

impl<R> Submission<R> {
    pub fn new(caller: Caller, submitter: R, first_row: Row, rows: &[SignedTransfer]) -> Self {
        assert!((1..=SIGNATURE_BATCH_MAX).contains(&rows.len()), "a request is split in parts");
        let candidate = |(row, &signed)| Candidate {
            row,
            signed,
            debit: Amount::ZERO,
            funds: Err(Code::NotReady),
            withheld: None,
        };
        let undecided = (first_row..).zip(rows).map(candidate).collect();
        let (verdict, privacy) = (Verdict::default(), Privacy::Public);
        Self { submitter, verdict, caller, privacy, handed_at: None, undecided }
    }

    pub fn refuse_all(&mut self, limit: Limit) {
        self.verdict.limit = Some(limit);
        self.sift(|_| Err(Code::Overloaded));
    }

    /// Refuses the undecided rows that fail `test`.
    fn sift(&mut self, mut test: impl FnMut(&mut Candidate) -> Result<(), Code>) {
        self.undecided.retain_mut(|candidate| {
            test(candidate).map_err(|code| self.verdict.refuse(candidate.row, code)).is_ok()
        });
    }

    /// Judges each undecided row alone, and decides none.
    pub(super) fn look_up_funds(&mut self, tip: &Tip, now: Timestamp) {
        let times = BlockTimes::at(tip, now);
        let transfers = Vec::from_iter(self.transfers().map(|signed| &signed.transfer));
        let all_funds =
            tip.reserve.preview_each(&transfers, |it| times.judging_time(it.expires_at));
        for (candidate, funds) in self.undecided.iter_mut().zip(all_funds) {
            candidate.funds = funds;
        }
        self.verdict.bases.push(tip.reserve.base().clone());
    }

    pub(super) fn transfers(&self) -> impl Iterator<Item = &SignedTransfer> + Clone {
        self.undecided.iter().map(|candidate| &candidate.signed)
    }
}

pub(super) struct Checks<R> {
    queue: FairQueue<Submission<R>>,
    checkers: Checkers,
    /// The checks under way for sources that are not in debt, and for those that are.
    running: [usize; 2],
    /// Each connection's transfers that are queued or being checked.
    unverified: HashMap<Caller, u64>,
    gathering: Gathering,
}

/// Work for one thread.
pub struct Check<R> {
    tip: Option<Arc<Tip>>,
    is_for_debtors: bool,
    /// Each with the number of rows that it came with.
    submissions: Vec<(u64, Submission<R>)>,
}

/// A [`Check`] that has been run. Its undecided rows are signed. Each fits the reserve alone, or
/// has a refusal that [`Checks::finish`] gives.
pub struct Checked<R>(Check<R>);

impl<R> Checks<R> {
    pub fn new(checkers: Checkers) -> Self {
        Self {
            queue: FairQueue::new(QUEUED_TRANSFERS_MAX),
            checkers,
            running: [0; 2],
            unverified: HashMap::default(),
            gathering: Gathering::default(),
        }
    }

    pub fn unverified(&self, caller: Caller) -> u64 {
        self.unverified.get(&caller).copied().unwrap_or(0)
    }

    /// Gives the submission back if none of its rows is left to check. No expiry has been validated
    /// yet, so a connection's submissions are checked in the order of arrival.
    pub fn push(
        &mut self,
        mut submission: Submission<R>,
        may_wait: Duration,
        now: Timestamp,
    ) -> Option<Submission<R>> {
        let (flow, size) = (Flow::new(submission.caller, None), submission.undecided.len() as u64);
        // Earlier connections keep their larger shares, so an address can exceed the depth. Its
        // shares then shrink in proportion, or they would add up until none of its clients got in.
        let held = self.queue.source_size(submission.caller.source()).max(UNVERIFIED_TRANSFERS_MAX);
        let depth = UNVERIFIED_TRANSFERS_MAX.pow(2) / held;
        if size > 0 && !self.queue.has_room(flow, Timestamp(0), size - 1, depth) {
            submission.refuse_all(Limit::SignatureChecks);
        }
        if submission.undecided.is_empty() {
            return Some(submission);
        }
        *self.unverified.entry(submission.caller).or_default() += size;
        self.gathering.add(size, may_wait, now);
        self.queue.push(flow, Timestamp(0), size, submission);
        None
    }

    /// When [`Self::start`] is next worth calling, if nothing else happens before.
    pub fn wake_at(&self, now: Timestamp) -> Option<Timestamp> {
        self.gathering.ends_after(now)
    }

    /// Small batches cost more for each signature, so a second core is taken only for a large one.
    pub fn start(
        &mut self,
        tip: &Option<Arc<Tip>>,
        waste: &Waste,
        now: Timestamp,
    ) -> Option<Check<R>> {
        let (queued, Checkers { threads, size: full }) = (self.queue.size(), self.checkers);
        let is_full = queued >= full;
        if !is_full && self.gathering.ends_after(now).is_some() {
            return None;
        }
        let size = if is_full || self.gathering.has_waited() {
            full as usize
        } else {
            SIGNATURE_BATCH_MAX
        };
        let is_worth_a_core = queued >= CHECK_APART_TRANSFERS;
        let has_core = |running, cores| running == 0 || (is_worth_a_core && running < cores);
        let mut may_start =
            [has_core(self.running[0], threads), has_core(self.running[1], threads / 2)];
        let (mut submissions, mut transfers, mut is_for_debtors) = (Vec::new(), 0, false);
        while transfers < size
            && let Some(submission) = self.queue.pop(|source| {
                waste.quantum(source) * i64::from(may_start[usize::from(waste.is_in_debt(source))])
            })
        {
            is_for_debtors = waste.is_in_debt(submission.caller.source());
            may_start = [!is_for_debtors, is_for_debtors];
            transfers += submission.undecided.len();
            submissions.push((submission.undecided.len() as u64, submission));
        }
        if self.queue.size() == 0 {
            self.gathering.end();
        }
        (transfers > 0).then(|| {
            self.running[usize::from(is_for_debtors)] += 1;
            Check { tip: tip.clone(), is_for_debtors, submissions }
        })
    }

    /// The submissions, and the tip that they were judged by.
    pub fn finish(&mut self, Checked(check): Checked<R>) -> (Vec<Submission<R>>, Option<Arc<Tip>>) {
        self.running[usize::from(check.is_for_debtors)] -= 1;
        let release = |(size, mut submission): (u64, Submission<R>)| {
            submission.sift(|signed| signed.withheld.map_or(Ok(()), Err));
            match self.unverified(submission.caller) - size {
                0 => self.unverified.remove(&submission.caller),
                left => self.unverified.insert(submission.caller, left),
            };
            submission
        };
        (check.submissions.into_iter().map(release).collect(), check.tip)
    }
}

impl<R> Check<R> {
    /// The cheap refusals, and then the signatures. No row counts against another's sender here, or
    /// a forgery could take a real transfer's id or reserve.
    pub fn run(mut self, spec: &ChainSpec, now: Timestamp) -> Checked<R> {
        let Some(tip) = &self.tip else {
            self.submissions.iter_mut().for_each(|(_, it)| it.sift(|_| Err(Code::NotReady)));
            return Checked(self);
        };
        // The base is a committed state, so no fork can give a sender another key.
        let (keys, times) = (tip.reserve.base(), BlockTimes::at(tip, now));
        for (_, submission) in &mut self.submissions {
            submission.look_up_funds(tip, now);
            let privacy = submission.privacy;
            submission.sift(|Candidate { signed, debit, funds, withheld, .. }| {
                let transfer = &signed.transfer;
                match *funds {
                    Ok(funds) => *debit = funds.debit,
                    Err(code) if privacy.withholds(code) => *withheld = Some(code),
                    // The reserve may say this only of a transfer that it would otherwise admit.
                    Err(Code::NotReady) if privacy == Privacy::Private => {
                        *withheld = Some(Code::NotReady)
                    }
                    Err(code) => return Err(code),
                }
                match times.check_margin(transfer.expires_at) {
                    Err(code) if privacy == Privacy::Public => return Err(code),
                    // Ordered bytes are a duplicate until they expire. Any other row's refusal waits for
                    // its signature too, or a forgery would show which ids are taken.
                    Err(code) if *withheld != Some(Code::Duplicate) => *withheld = Some(code),
                    _ => {}
                }
                // This checks a new account's key, which is slow, so it comes last.
                transfer.worst_case_debit(tip.reserve.rules()).map(drop)
            });
        }

        let all = || self.submissions.iter().flat_map(|(_, submission)| submission.transfers());
        let is_shared = !self.is_for_debtors && self.submissions.len() > 1;
        if is_shared && keys.are_signed(spec, all()) == Ok(true) {
            return Checked(self);
        }
        for (_, submission) in &mut self.submissions {
            match check_each(spec, keys, submission.transfers()).map(Vec::into_iter) {
                Ok(mut signed) => submission.sift(|_| match signed.next() {
                    Some(true) => Ok(()),
                    _ => Err(Code::BadSignature),
                }),
                Err(damage) => {
                    submission.verdict.damage = Some(damage);
                    submission.sift(|_| Err(Code::NotReady));
                }
            }
        }
        Checked(self)
    }
}

/// Whether each transfer is signed. Halving a failed batch would find one forgery sooner, but many
/// far later.
pub fn check_each<'a>(
    spec: &ChainSpec,
    keys: &State,
    transfers: impl Iterator<Item = &'a SignedTransfer> + Clone,
) -> Result<Vec<bool>, DamagedKey> {
    let count = transfers.clone().count();
    if count > 1 && keys.are_signed(spec, transfers.clone())? {
        return Ok(vec![true; count]);
    }
    transfers.map(|signed| keys.are_signed(spec, [signed])).collect()
}
