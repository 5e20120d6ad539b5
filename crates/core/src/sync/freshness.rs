//! How far the chain has got, from the answers of a quorum. No wall clock is trusted.
//!
//! One question is put to every validator, and the answers serve two ends. A client is answered only
//! after a round that began after its request did. The latest answers are the lease, which shows without
//! waiting that a node is cut off or far behind, or that it may [send transfers on](super::promise).

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Height, Rules, ValidatorIndex};

use super::limits::{LEASE_ROUNDS_A_PERIOD, QUORUM_TIMEOUT};

/// A validator's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// It has voted to finalize nothing above this.
    pub voted: Height,
    /// Its highest committed block.
    pub committed: Height,
    /// What its status says.
    pub is_voting: bool,
    /// Its count of failed terms, which sets the leader's bound.
    pub strikes: u16,
}

/// The height above which this validator has voted to finalize nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct VotedHeight {
    height: Height,
    is_known: bool,
    /// The latest view in which it may have voted to finalize.
    latest_view: u64,
    /// Whether that vote is for its committee's last block.
    has_voted_for_last: bool,
}

impl VotedHeight {
    /// What a validator answers once it has voted for its committee's last block. It cannot tell how far
    /// its successors have got, and any real height would prove old balances fresh for ever.
    pub const HANDED_OVER: Height = Height(1 << 62);

    /// Call it before a *finalize* vote in `view` can be signed.
    ///
    /// The last block has no children, so once it is finalized in a view, only its repeats are notarized in later
    /// ones. The view in a block's header would not do: a repeat keeps that of its first proposal, and a rival
    /// may have been notarized in between.
    pub fn note_vote(&mut self, view: u64, is_last: bool) {
        if view >= self.latest_view {
            (self.latest_view, self.has_voted_for_last) = (view, is_last);
        }
    }

    /// What it tells those who ask how far the chain has got.
    pub fn answer(self) -> Option<Height> {
        self.get().map(|height| if self.has_voted_for_last { Self::HANDED_OVER } else { height })
    }

    /// Call it before a *finalize* vote at `height` can be signed.
    pub fn raise(&mut self, height: Height) {
        self.height = self.height.max(height);
    }

    /// `height` must cover every *finalize* vote from before this start that is, or may yet be,
    /// part of a finalization.
    pub fn recover(&mut self, height: Height) {
        self.raise(height);
        self.is_known = true;
    }

    pub fn get(self) -> Option<Height> {
        self.is_known.then_some(self.height)
    }
}

/// The answers to one round of questions, as they bear on the reads that began before it.
///
/// A certificate at height h takes a quorum's *finalize* votes at h or above. Any other quorum
/// shares an honest validator with that one. So if a quorum says that it has voted to finalize
/// nothing above x, no block above x had a certificate when the round began.
#[derive(Clone, Debug)]
pub struct ReadRound {
    quorum: usize,
    faults: usize,
    /// Ascending.
    voted: Vec<Height>,
}

impl ReadRound {
    pub fn new(quorum: usize, faults: usize) -> Self {
        Self { quorum, faults, voted: Vec::new() }
    }

    /// At most once for each validator.
    pub fn record(&mut self, Progress { voted, .. }: Progress) {
        self.record_height(voted);
    }

    pub fn record_height(&mut self, voted: Height) {
        self.voted.insert(self.voted.partition_point(|&lower| lower < voted), voted);
        assert!(self.voted.len() <= self.quorum + self.faults, "a validator was counted twice");
    }

    /// The lowest height that a quorum has not gone beyond.
    pub fn bound(&self) -> Option<Height> {
        self.voted.get(self.quorum - 1).copied()
    }

    /// Whether some honest validator is within a block of the bound. Until then it may be a liar's,
    /// too high to ever serve, and more answers can only lower it. The one block is for honest
    /// validators asked just as a vote goes round.
    pub fn is_tight(&self) -> bool {
        let honest = || self.voted[self.voted.len() - 1 - self.faults];
        self.bound().is_some_and(|bound| bound <= honest().next())
    }
}

/// Whether a node is in touch with a quorum, and how far that quorum had lately committed.
///
/// An answer shows that messages get through both ways. It counts for one period from when the question
/// *left*, by the monotonic clock, so neither a late answer nor a pause can stretch it. The lease is
/// held while a quorum's answers count.
///
/// No block has to commit, so leaders that stall do not end it. The honest validators alone are a
/// quorum, so liars cannot end it either. It goes by committed heights, not by votes, because
/// leaders can make votes run ahead of every node's chain.
#[derive(Clone, Debug)]
pub struct Lease {
    quorum: usize,
    period: Duration,
    /// For each validator, when the latest question that it answered left, and its answer.
    latest: Vec<Option<(SystemTime, Progress)>>,
    /// The same for its last answer with a lower height, whose promise may still bind.
    earlier: Vec<Option<(SystemTime, Progress)>>,
}

impl Lease {
    pub fn new(rules: &Rules, quorum: usize, faults: usize) -> Self {
        let period = (rules.block_interval() * rules.k as u32).max(QUORUM_TIMEOUT);
        let latest = vec![None; quorum + faults];
        Self { quorum, period, earlier: latest.clone(), latest }
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    /// The longest time from one round of questions to the next.
    pub fn renewal_interval(&self, rules: &Rules) -> Duration {
        let (usual, term) = (self.period / LEASE_ROUNDS_A_PERIOD, super::promise::term(rules));
        // Or an idle gateway's promises would lapse, and its next fare could miss a slice for a round trip.
        if rules.slices() > 1 && !term.is_zero() { usual.min(term * 2 / 3) } else { usual }
    }

    pub fn record(&mut self, validator: ValidatorIndex, asked_at: SystemTime, answer: Progress) {
        let latest = &mut self.latest[validator.index()];
        if latest.is_none_or(|(earlier, _)| earlier < asked_at) {
            let last = latest.replace((asked_at, answer));
            if last.is_some_and(|(_, last)| last.voted < answer.voted) {
                // No promise binds a committee's successors.
                self.earlier[validator.index()] =
                    last.filter(|_| answer.voted < VotedHeight::HANDED_OVER);
            }
        }
    }

    /// The lowest height that a quorum had not gone beyond when last asked. A liar can raise it only
    /// while some honest validator's answer does not count. `None` if the lease is not held.
    pub fn quorum_height(&self, now: SystemTime) -> Option<Height> {
        self.heights(now).get(self.quorum - 1).copied()
    }

    /// A height that no certificate is above now, by a quorum's promises. It counts on 15/16 of each one's
    /// term, from when the question left, so it holds while the clocks' rates are within 6%.
    pub fn promised_bound(&self, rules: &Rules, now: SystemTime) -> Option<Height> {
        let term = super::promise::term(rules) * 15 / 16;
        let binding = self.earlier.iter().zip(&self.latest).filter_map(|(earlier, latest)| {
            earlier.iter().chain(latest).find(|(asked, _)| now < *asked + term)
        });
        let mut voted = Vec::from_iter(binding.map(|(_, answer)| answer.voted));
        voted.sort_unstable();
        voted
            .get(self.quorum - 1)
            .map(|voted| Height(voted.0.saturating_add(super::limits::PROMISED_BLOCKS)))
    }

    /// A height that some honest validator has committed.
    pub fn proven_height(&self, now: SystemTime) -> Height {
        let faults = self.latest.len() - self.quorum;
        self.heights(now).into_iter().nth_back(faults).unwrap_or_default()
    }

    /// How many validators have lately answered that they are voting.
    pub fn voters(&self, now: SystemTime) -> usize {
        self.answers(now).filter(|answer| answer.is_voting).count()
    }

    /// By validator: whether it has lately answered that it is voting.
    pub fn voting(&self, now: SystemTime) -> Vec<bool> {
        self.by_validator(now).map(|answer| answer.is_some_and(|it| it.is_voting)).collect()
    }

    /// By validator: whether it has lately answered at all.
    pub fn answering(&self, now: SystemTime) -> Vec<bool> {
        self.by_validator(now).map(|answer| answer.is_some()).collect()
    }

    /// Whether a quorum has answered questions of the last `span`, even too late for the lease.
    pub fn is_answered(&self, span: Duration, now: SystemTime) -> bool {
        let answered = self.latest.iter().flatten().filter(|(asked, _)| now < *asked + span);
        answered.count() >= self.quorum
    }

    /// The most strikes that a majority say that they have. Fewer could be the liars and one slow validator.
    pub fn shared_strikes(&self, now: SystemTime) -> u16 {
        let mut strikes = Vec::from_iter(self.by_validator(now).flatten().map(|it| it.strikes));
        strikes.sort_unstable();
        strikes.into_iter().nth_back(self.latest.len() / 2).unwrap_or(0)
    }

    /// The committed heights in the answers that count, ascending.
    fn heights(&self, now: SystemTime) -> Vec<Height> {
        let mut heights: Vec<_> = self.answers(now).map(|answer| answer.committed).collect();
        heights.sort_unstable();
        heights
    }

    fn answers(&self, now: SystemTime) -> impl Iterator<Item = Progress> {
        self.by_validator(now).flatten()
    }

    fn by_validator(&self, now: SystemTime) -> impl Iterator<Item = Option<Progress>> {
        let if_recent = move |(asked, answer)| (now < asked + self.period).then_some(answer);
        self.latest.iter().map(move |latest| latest.and_then(if_recent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTER: Progress =
        Progress { voted: Height(0), committed: Height(0), is_voting: true, strikes: 0 };

    #[test]
    fn strikes_are_shared_only_if_a_majority_has_them() {
        for (said, expected) in
            [(&[u16::MAX, 1, 2, 13][..], 2), (&[0, 11, 12, 12], 11), (&[12, 12], 0)]
        {
            let (mut lease, now) = (Lease::new(&Rules::default(), 3, 1), SystemTime::UNIX_EPOCH);
            for (validator, &strikes) in (0..).map(ValidatorIndex).zip(said) {
                lease.record(validator, now, Progress { strikes, ..VOTER });
            }
            assert_eq!(lease.shared_strikes(now), expected, "{said:?}");
        }
    }

    #[test]
    fn the_lease_is_held_while_a_quorum_has_answered_questions_of_the_last_period() {
        const HIGH: u64 = u64::MAX;
        // Each answer is a validator, when it was asked and its height. The time is 2,000.
        type Heard<'a> = &'a [(u16, u64, u64)];
        let cases: [(&str, Heard, Option<u64>); 9] = [
            ("just started", &[], None),
            ("one down", &[(0, 1900, 50), (1, 1900, 51), (2, 1900, 50)], Some(51)),
            ("one peer of three", &[(0, 1900, 50), (1, 1900, 50)], None),
            ("one peer, twice", &[(0, 1900, 50), (1, 1500, 50), (1, 1900, 50)], None),
            ("about to end", &[(0, 1900, 50), (1, 1900, 50), (2, 1001, 49)], Some(50)),
            ("ended", &[(0, 1900, 50), (1, 1900, 50), (2, 1000, 49)], None),
            ("overtaken", &[(0, 1900, 5), (1, 1900, 5), (2, 1900, 5), (2, 900, 4)], Some(5)),
            ("a high liar", &[(0, 1900, 5), (1, 1900, 5), (2, 1900, HIGH), (3, 1500, 4)], Some(5)),
            ("a low liar", &[(0, 1900, 1), (1, 1900, 0), (2, 1900, 50), (3, 1900, 50)], Some(50)),
        ];
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        for (case, heard, expected) in cases {
            let mut lease = Lease::new(&Rules { k: 0, ..Rules::default() }, 3, 1);
            for &(validator, ms, height) in heard {
                let answer = Progress { voted: Height(HIGH), committed: Height(height), ..VOTER };
                lease.record(ValidatorIndex(validator), at(ms), answer);
            }
            assert_eq!(lease.quorum_height(at(2000)), expected.map(Height), "{case}");
        }
        let period = |k| Lease::new(&Rules { k, ..Rules::default() }, 3, 1).period();
        assert_eq!([0, 3].map(period), [1000, 1500].map(Duration::from_millis));
    }

    #[test]
    fn a_promise_counts_until_it_ends_though_a_higher_answer_has_come() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let rules = Rules::default();
        let mut lease = Lease::new(&rules, 3, 1);
        for (ms, voted) in [(0, 50), (250, 50), (500, 51), (750, 51)] {
            for validator in (0..3).map(ValidatorIndex) {
                lease.record(validator, at(ms), Progress { voted: Height(voted), ..VOTER });
            }
        }
        let bounds = [950, 960, 1450, 1460].map(|ms| lease.promised_bound(&rules, at(ms)));
        assert_eq!(bounds, [Some(52), Some(53), Some(53), None].map(|bound| bound.map(Height)));
    }

    #[test]
    fn f_liars_cannot_make_a_validator_think_that_it_is_left_behind() {
        let (mut lease, now) = (Lease::new(&Rules::default(), 3, 1), SystemTime::UNIX_EPOCH);
        for (validator, height, proven) in [(0, u64::MAX, 0), (1, 7, 7), (2, 9, 9), (3, 8, 9)] {
            let answer = Progress { committed: Height(height), ..VOTER };
            lease.record(ValidatorIndex(validator), now, answer);
            assert_eq!(lease.proven_height(now), Height(proven));
        }
    }

    #[test]
    fn a_reads_bound_is_the_lowest_height_that_a_whole_quorum_has_not_gone_beyond() {
        const HIGH: u64 = u64::MAX;
        // The heights that validators say they have voted at, the bound, and whether it is tight.
        let cases: [(&str, &[u64], Option<u64>, bool); 7] = [
            ("no answer", &[], None, false),
            ("one short of a quorum", &[7, 7], None, false),
            ("a quorum", &[7, 7, 7], Some(7), true),
            ("a vote is going round", &[8, 7, 7], Some(8), true),
            ("a low liar and a straggler", &[9, 0, 3], Some(9), false),
            ("a high liar", &[7, HIGH, 7], Some(HIGH), false),
            ("a high liar, outvoted", &[7, HIGH, 7, 8], Some(8), true),
        ];
        for (case, heights, bound, is_tight) in cases {
            let mut round = ReadRound::new(3, 1);
            for &voted in heights {
                round.record(Progress { voted: Height(voted), ..VOTER });
            }
            assert_eq!((round.bound(), round.is_tight()), (bound.map(Height), is_tight), "{case}");
        }
    }

    #[test]
    fn the_voted_height_is_known_only_once_recovered_and_never_goes_down() {
        let mut voted = VotedHeight::default();
        voted.raise(Height(9));
        assert_eq!(voted.get(), None);
        voted.recover(Height(7));
        voted.raise(Height(8));
        assert_eq!(voted.get(), Some(Height(9)));
    }
}
