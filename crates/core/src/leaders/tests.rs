use tollway_protocol::{Height, ValidatorIndex};

use super::{
    Grievance::{NoCommit, NoSlice, Overdue, Silent},
    limits::{ALLOWANCE, STRIKE_LASTS},
    *,
};
use crate::lanes::{Owed, limits::FRAME_PAUSE_MAX};

const VALIDATORS: usize = 10;
const MAJORITY: usize = 6;
const INTERVAL_MS: u64 = 500;
const BOUND_MS: u64 = ALLOWANCE.as_millis() as u64 + 3 * 20;
/// The leader's part of that.
const PART_MS: u64 = BOUND_MS * 2 / 3;
/// Of the bound, by the ninth strike.
const GROWTH_SHORT: f64 = 11.390625;
const LANE: ValidatorIndex = ValidatorIndex(7);

fn at(ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1000) + Duration::from_millis(ms)
}

/// A validator that is woken only when it asks to be, or when a test changes what it sees.
struct Validator {
    watchdog: Watchdog,
    facts: Facts,
    is_leader_up: bool,
    ms: u64,
    decision: Decision,
}

impl Validator {
    /// It is in the middle of term 3, and has committed a block at time 0.
    fn new(k: u64) -> Self {
        let (view, rules) = (Term(3).first_view() + 10, Rules { k, ..Rules::default() });
        let facts = Facts {
            change_omitted_in: None,
            view,
            committed_view: view - 1,
            committed_height: Height(10),
            committed_age: Duration::ZERO,
            committed_ahead: Duration::ZERO,
            first_block_wait: Duration::ZERO,
            owed: Owed { since: at(0), lane: None, overfilled_in: Term(0), passed_over: None },
            leader_heard_at: Some(at(0)),
            successors_heard_at: [Some(at(1 << 30)); _],
            quorum_heard_at: Some(at(1 << 30)),
            complaints: 0,
            is_block_backed: false,
            has_proposal: false,
            holds_block: true,
            lags: false,
            may_slice: false,
            final_slice: None,
            slice_owed_since: None,
            awaits_execution: false,
            round_trip: Duration::from_millis(20),
            vote_sync: Duration::ZERO,
            votes_heard: VotesHeard::default(),
            shared_strikes: 0,
        };
        let mut watchdog = Watchdog::new(&rules, VALIDATORS, view, at(0) - Duration::from_secs(5));
        let decision = watchdog.review(&facts, at(0));
        Self { watchdog, facts, is_leader_up: true, ms: 0, decision }
    }

    fn see(&mut self, change: impl FnOnce(&mut Facts)) {
        change(&mut self.facts);
        self.review(at(self.ms));
    }

    fn review(&mut self, now: SystemTime) {
        if self.is_leader_up {
            self.facts.leader_heard_at = Some(now);
        }
        self.decision = self.watchdog.review(&self.facts, now);
    }

    /// Runs until `ms`, or until `stop` holds, and returns the time if it did.
    fn run(&mut self, ms: u64, stop: impl Fn(Decision) -> bool) -> Option<u64> {
        while !stop(self.decision) && self.ms < ms {
            self.ms += 1;
            if self.decision.review_at <= at(self.ms) {
                self.review(self.decision.review_at);
            }
        }
        stop(self.decision).then_some(self.ms)
    }

    fn wait(&mut self, ms: u64) {
        self.run(ms, |_| false);
    }

    fn complains_at(&mut self) -> Option<(u64, Grievance)> {
        let ms = self.run(self.ms + 10_000, |decision| decision.stance != Stance::Content)?;
        assert_eq!(self.decision.stance, Stance::Complaining(Term::of(self.facts.view)));
        Some((ms, self.watchdog.tenure.complaint?.0))
    }

    /// A block that leaves nothing owed.
    fn commit(&mut self) {
        self.commit_leaving(at(self.ms), None);
    }

    fn commit_leaving(&mut self, since: SystemTime, lane: Option<ValidatorIndex>) {
        self.see(|facts| {
            (facts.committed_view, facts.view) = (facts.view, facts.view + 1);
            facts.committed_height = facts.committed_height.next();
            (facts.owed.since, facts.owed.lane) = (since, lane);
            facts.is_block_backed = false;
        });
    }

    fn back(&mut self) {
        self.see(|facts| facts.is_block_backed = true);
    }

    /// Whether it says nothing against the leader until `ms`.
    fn is_content_until(&mut self, ms: u64) -> bool {
        self.run(ms, |decision| decision.stance != Stance::Content).is_none()
    }

    fn skip_term(&mut self) {
        self.see(|facts| {
            (facts.view, facts.complaints) = (Term::of(facts.view).next().first_view(), 0)
        });
    }

    fn evict(&mut self) {
        self.see(|facts| facts.complaints = MAJORITY);
        self.skip_term();
    }

    fn bound_ms(&self) -> u64 {
        self.watchdog.bound(&self.facts, at(self.ms)).as_millis() as u64
    }

    fn causes(&self) -> Vec<(u64, Cause)> {
        self.watchdog.endings().map(|ending| (ending.term.0, ending.cause)).collect()
    }
}

#[test]
fn with_slices_a_leader_that_cuts_none_is_replaced_after_eighty_seconds_and_not_blamed() {
    for (may_slice, expected) in [(false, None), (true, Some(150))] {
        let mut validator = Validator::new(3);
        validator.see(|facts| facts.may_slice = may_slice);
        // It entered the term ten blocks before time 0.
        let complains_after = (1..400).find(|block| {
            assert!(validator.is_content_until(block * INTERVAL_MS));
            validator.commit();
            validator.decision.stance != Stance::Content
        });
        assert_eq!(complains_after, expected);
        validator.evict();
        assert_eq!(validator.causes().is_empty(), may_slice);
        assert_eq!(validator.watchdog.strikes(at(validator.ms)) == 0, may_slice);
    }
}

#[test]
fn the_next_block_is_due_an_interval_and_the_leaders_part_of_the_bound_after_the_last_commit() {
    assert_eq!(Validator::new(3).complains_at(), Some((INTERVAL_MS + PART_MS, NoCommit)));
    assert_eq!(Validator::new(0).complains_at(), Some((2 * INTERVAL_MS + PART_MS, NoCommit)));
}

#[test]
fn a_block_that_is_backed_in_time_has_the_whole_bound_and_seconds_more_if_nobody_complains() {
    let short_bound_ms = (BOUND_MS as f64 * GROWTH_SHORT).ceil() as u64;
    for (backed_after, complaints, allowed) in
        [(PART_MS - 1, 0, short_bound_ms), (PART_MS - 1, 1, BOUND_MS), (PART_MS, 0, PART_MS)]
    {
        let mut validator = Validator::new(3);
        validator.wait(INTERVAL_MS + backed_after);
        validator.see(|facts| (facts.is_block_backed, facts.complaints) = (true, complaints));
        assert_eq!(validator.complains_at(), Some((INTERVAL_MS + allowed, NoCommit)));
    }
}

#[test]
fn there_is_no_patience_once_another_complains_or_this_node_nullifies_or_lacks_the_block() {
    let changes: [fn(&mut Facts); 3] = [
        |facts| facts.complaints = 1,
        |facts| facts.is_block_backed = false,
        |facts| facts.holds_block = false,
    ];
    for change in changes {
        let mut validator = Validator::new(3);
        validator.back();
        assert!(validator.is_content_until(1500));
        validator.see(change);
        assert_eq!(validator.complains_at(), Some((1500, NoCommit)));
    }
}

/// Each batch just misses a cut, and so waits for two commits.
#[test]
fn a_leader_keeps_its_term_while_every_commit_takes_a_second_after_its_block_is_backed() {
    let mut validator = Validator::new(3);
    for _ in 0..100 {
        let cut_ms = validator.ms;
        assert!(validator.is_content_until(cut_ms + 40));
        validator.back();
        assert!(validator.is_content_until(cut_ms + 1040));
        validator.facts.committed_age = Duration::from_millis(1040);
        validator.commit_leaving(at(cut_ms), Some(LANE));
    }
}

#[test]
fn slow_commits_do_not_hide_a_batch_that_is_left_out_of_them_all() {
    let mut validator = Validator::new(3);
    let is_forgiven = |block: &u64| {
        validator.see(|facts| {
            (facts.committed_view, facts.view) = (facts.view, facts.view + 1);
            facts.committed_height = facts.committed_height.next();
            (facts.owed.lane, facts.is_block_backed) = (Some(LANE), true);
        });
        validator.is_content_until(block * 1000)
    };
    let blocks = (1..100).take_while(is_forgiven).count() as u64;
    assert_eq!(blocks, (INTERVAL_MS + PART_MS).div_ceil(BOUND_MS - PART_MS));
    assert_eq!(validator.complains_at().map(|(_, grievance)| grievance), Some(Overdue(LANE)));
}

#[test]
fn a_slow_commit_is_excused_only_if_nobody_complains() {
    for (complaints, excused_ms) in [(0, 100), (1, 0)] {
        let mut validator = Validator::new(3);
        validator.see(|facts| (facts.is_block_backed, facts.complaints) = (true, complaints));
        validator.wait(BOUND_MS - PART_MS + 100);
        validator.commit_leaving(at(0), Some(LANE));
        let expected = INTERVAL_MS + PART_MS + excused_ms;
        assert_eq!(validator.complains_at(), Some((expected, Overdue(LANE))));
    }
}

/// A timer that was due at `due_ms` fires so much later.
fn stalled(is_leader_up: bool, due_ms: u64, stall_ms: u64) -> Validator {
    let mut validator = Validator::new(3);
    validator.is_leader_up = is_leader_up;
    validator.wait(due_ms - 1);
    validator.ms = due_ms + stall_ms;
    validator.see(|_| {});
    validator
}

#[test]
fn a_validator_that_was_stalled_takes_as_long_again_or_a_bound_before_it_complains() {
    let (silence_ms, block_ms) = (HEARTBEAT.as_millis() as u64 + PART_MS, INTERVAL_MS + PART_MS);
    // The stall also raises the bound, of which the leader has two thirds.
    for (stall_ms, catching_up_ms, raised_ms) in [(60, 60, 80), (5000, BOUND_MS, 798)] {
        let until_ms = stall_ms + catching_up_ms;
        let complaint = stalled(false, silence_ms, stall_ms).complains_at();
        assert_eq!(complaint, Some((silence_ms + until_ms, Silent)));
        let complaint = stalled(true, block_ms, stall_ms).complains_at();
        assert_eq!(complaint, Some((block_ms + until_ms + raised_ms, NoCommit)));
    }
}

#[test]
fn for_a_minute_a_leader_may_stall_for_twice_as_long_as_this_validator_has_up_to_about_a_second() {
    for (stall_ms, later_ms, allowed_ms) in [(150, 5000, 300), (150, 61_000, 0), (3000, 5000, 1197)]
    {
        let mut validator = stalled(true, HEARTBEAT.as_millis() as u64 + PART_MS, stall_ms);
        let silent_from = validator.ms + later_ms;
        while validator.ms < silent_from {
            validator.commit();
            assert!(validator.is_content_until(validator.ms + INTERVAL_MS));
        }
        assert!(validator.bound_ms().abs_diff(BOUND_MS + allowed_ms) <= 1);
        validator.commit();
        validator.back();
        validator.is_leader_up = false;
        let expected = silent_from + HEARTBEAT.as_millis() as u64 + PART_MS + allowed_ms;
        assert_eq!(validator.complains_at(), Some((expected, Silent)));
    }
}

#[test]
fn its_own_slow_syncs_raise_the_bound_unless_only_strikes_can_help_and_excuse_no_silence() {
    for (sync_ms, bound_ms) in [(10, BOUND_MS), (300, BOUND_MS + 1150), (400, BOUND_MS)] {
        let mut validator = Validator::new(3);
        validator.is_leader_up = false;
        validator.see(|facts| facts.vote_sync = Duration::from_millis(sync_ms));
        assert_eq!(validator.bound_ms(), bound_ms);
        let silence_ms = HEARTBEAT.as_millis() as u64 + PART_MS;
        assert_eq!(validator.complains_at(), Some((silence_ms, Silent)));
    }
}

#[test]
fn a_validator_that_hears_no_quorum_blames_nobody_until_it_does() {
    let frame_gap_ms = (HEARTBEAT + FRAME_PAUSE_MAX).as_millis() as u64;
    for (heard_at, is_leader_up) in [(Some(at(60)), true), (Some(at(60)), false), (None, false)] {
        let mut validator = Validator::new(3);
        validator.is_leader_up = false;
        validator.see(|facts| facts.quorum_heard_at = heard_at);
        assert!(validator.is_content_until(1500));
        validator.is_leader_up = is_leader_up;
        validator.see(|facts| facts.quorum_heard_at = Some(at(1 << 30)));
        let expected = match is_leader_up {
            true => (1500 - 60 + INTERVAL_MS + PART_MS, NoCommit),
            // A live leader's next frame would have come by then.
            false => (1500 + frame_gap_ms, Silent),
        };
        assert_eq!(validator.complains_at(), Some(expected));
    }
}

/// `journal/bugs/bug-unheard-quorum-saves-a-censor.md`
#[test]
#[should_panic(expected = "the censor keeps its term")]
fn known_bug_a_censor_is_blamed_while_blocks_commit_though_a_quorums_frames_are_late() {
    let mut validator = Validator::new(3);
    validator.see(|facts| facts.quorum_heard_at = Some(at(0)));
    for block in 1..=10 {
        validator.wait(block * INTERVAL_MS);
        validator.commit_leaving(at(0), Some(LANE));
    }
    assert_ne!(validator.decision.stance, Stance::Content, "the censor keeps its term");
}

/// With f down, the quorum has the slowest machine in it.
#[test]
fn a_quorums_frames_that_are_a_little_late_keep_a_dead_leader_only_a_little_longer() {
    let mut validator = Validator::new(3);
    validator.is_leader_up = false;
    validator.facts.quorum_heard_at = Some(at(90));
    validator.wait(400);
    validator.facts.quorum_heard_at = Some(at(400));
    let (ms, grievance) = validator.complains_at().unwrap();
    assert!(grievance == Silent && (420..=440).contains(&ms), "{grievance:?} at {ms} ms");
}

#[test]
fn a_validator_whose_timers_are_always_late_still_complains() {
    let mut validator = Validator::new(3);
    for _ in 0..4 {
        validator.ms =
            30 + validator.decision.review_at.duration_since(at(0)).unwrap().as_millis() as u64;
        validator.see(|_| {});
    }
    assert_eq!(validator.decision.stance, Stance::Complaining(Term(3)));
}

#[test]
fn commits_that_leave_a_batch_out_do_not_put_its_deadline_off() {
    let mut validator = Validator::new(3);
    validator.wait(INTERVAL_MS);
    validator.commit();
    validator.see(|facts| (facts.owed.since, facts.owed.lane) = (at(100), Some(LANE)));
    assert_eq!(validator.complains_at(), Some((100 + INTERVAL_MS + PART_MS, Overdue(LANE))));
    validator.evict();
    assert_eq!(validator.watchdog.strikes(at(validator.ms)), 1);
}

/// How many of 100 blocks, so far apart and each dated so much further behind, draw no complaint. Each is
/// backed as late as leaves the rest of the bound for its commit.
fn blocks_until_complaint(spacing_ms: u64, backdating_ms: u64) -> u64 {
    let mut validator = Validator::new(3);
    let is_complaining = |decision: Decision| decision.stance != Stance::Content;
    let is_in_time = |&block: &u64| {
        validator.wait(block * spacing_ms - (BOUND_MS - PART_MS));
        validator.back();
        let complaint = validator.run(block * spacing_ms, is_complaining);
        validator.facts.committed_age = Duration::from_millis(block * backdating_ms);
        validator.commit();
        complaint.is_none()
    };
    (1..=100).take_while(is_in_time).count() as u64
}

#[test]
fn lateness_adds_up_beyond_a_twentieth_of_the_interval_and_so_does_backdating() {
    assert_eq!(blocks_until_complaint(525, 0), 100);
    assert_eq!(blocks_until_complaint(575, 0), 3);
    assert_eq!(blocks_until_complaint(700, 0), 1);
    assert_eq!(blocks_until_complaint(520, 20), (2 * BOUND_MS - 20).div_ceil(20));
}

#[test]
fn a_new_leader_has_one_bound_however_old_the_work() {
    let mut validator = Validator::new(3);
    validator.wait(3000);
    validator.skip_term();
    assert_eq!(validator.complains_at(), Some((3000 + BOUND_MS, NoCommit)));
}

#[test]
fn a_new_leaders_bound_runs_from_when_its_first_cut_is_due() {
    let mut validator = Validator::new(3);
    validator.wait(3000);
    validator.facts.first_block_wait = Duration::from_millis(400);
    validator.skip_term();
    validator.facts.first_block_wait = Duration::ZERO;
    assert_eq!(validator.complains_at(), Some((3400 + BOUND_MS, NoCommit)));
}

/// A slow quorum can put the next cut off, and the leader cannot help that.
#[test]
fn a_batch_has_a_deadline_of_its_own_only_once_a_block_of_a_later_date_has_left_it_out() {
    // The block commits at 500. It counts as cut at its date, or a bound before its commit if that is later.
    for (age_ms, owed_ms, expected) in [
        (100, 259, (259 + INTERVAL_MS + PART_MS, Overdue(LANE))),
        (100, 260, (2 * INTERVAL_MS + PART_MS, NoCommit)),
        (300, 149, (149 + INTERVAL_MS + PART_MS, Overdue(LANE))),
        (300, 150, (200 + BOUND_MS + INTERVAL_MS + PART_MS, NoCommit)),
    ] {
        let mut validator = Validator::new(3);
        validator.wait(INTERVAL_MS);
        validator.facts.committed_age = Duration::from_millis(age_ms);
        validator.commit_leaving(at(owed_ms), Some(LANE));
        assert_eq!(validator.complains_at(), Some(expected));
    }
}

/// That block is cut before its date, and after an outage it may take nothing.
#[test]
fn a_terms_first_block_must_take_what_was_owed_well_before_its_cut_unless_the_chain_has_stood_still()
 {
    for (term_ms, owed_ms, is_left_out) in
        [(1000, 859, true), (1000, 860, false), (2000, 100, false)]
    {
        let mut validator = Validator::new(3);
        validator.wait(term_ms);
        validator.skip_term();
        validator.wait(term_ms + 100);
        validator.commit_leaving(at(owed_ms), Some(LANE));
        let expected = match is_left_out {
            true => (owed_ms + INTERVAL_MS + PART_MS, Overdue(LANE)),
            false => (term_ms + 100 + INTERVAL_MS + PART_MS, NoCommit),
        };
        assert_eq!(validator.complains_at(), Some(expected));
    }
}

#[test]
fn a_silent_leader_is_complained_of_before_its_deadline_and_a_silent_successor_at_once() {
    let mut validator = Validator::new(3);
    validator.is_leader_up = false;
    let silence_ms = HEARTBEAT.as_millis() as u64 + PART_MS;
    assert_eq!(validator.complains_at(), Some((silence_ms, Silent)));
    validator.facts.leader_heard_at = None;
    validator.skip_term();
    assert_eq!(validator.complains_at(), Some((silence_ms, Silent)));
}

#[test]
fn a_complaint_lapses_two_seconds_after_the_deadline_is_met_again() {
    let mut validator = Validator::new(3);
    for ms in [INTERVAL_MS + BOUND_MS + 10, 1000, 1500, 2000, 2500] {
        validator.wait(ms);
        validator.commit();
    }
    assert_eq!(
        validator.run(3000, |decision| decision.stance == Stance::Content),
        Some(INTERVAL_MS + BOUND_MS + 2010)
    );
}

#[test]
fn it_takes_a_majority_to_evict_and_this_node_counts_only_if_it_complains() {
    for (ms, others, evicts) in [
        (100, MAJORITY - 1, false),
        (100, MAJORITY, true),
        (1000, MAJORITY - 2, false),
        (1000, MAJORITY - 1, true),
    ] {
        let mut validator = Validator::new(3);
        validator.wait(ms);
        validator.see(|facts| facts.complaints = others);
        assert_eq!(validator.decision.evicts, evicts, "{others} others at {ms} ms");
    }
}

#[test]
fn an_eviction_counts_although_others_leave_the_term_first_and_so_stop_complaining() {
    let mut validator = Validator::new(3);
    validator.complains_at();
    validator.see(|facts| facts.complaints = MAJORITY - 1);
    validator.see(|facts| facts.complaints = 0);
    validator.skip_term();
    assert_eq!(validator.causes(), [(3, Cause::Evicted(Some(NoCommit)))]);
    assert_eq!(validator.watchdog.strikes(at(validator.ms)), 1);
}

#[test]
fn a_majority_evicts_at_once_though_a_block_is_backed() {
    let mut validator = Validator::new(3);
    validator.see(|facts| (facts.complaints, facts.is_block_backed) = (MAJORITY, true));
    assert!(validator.decision.evicts);
}

#[test]
fn a_vote_to_end_the_term_keeps_its_complaint_alive_until_the_view_commits_after_all() {
    let mut validator = Validator::new(3);
    validator.complains_at();
    validator.see(|facts| facts.complaints = MAJORITY);
    assert!(validator.decision.evicts);
    validator.see(|facts| (facts.complaints, facts.shared_strikes) = (0, 17));
    assert_eq!(validator.run(10_000, |decision| decision.stance == Stance::Content), None);
    validator.commit();
    assert_eq!(validator.decision.stance, Stance::Content);
}

#[test]
fn waits_for_this_nodes_own_execution_do_not_count_unless_the_leader_has_overfilled() {
    for (overfilled_in, excused_ms) in [(Term(2), 900), (Term(3), 0)] {
        let mut validator = Validator::new(3);
        validator.facts.owed.overfilled_in = overfilled_in;
        let is_complaining = |decision: Decision| decision.stance != Stance::Content;
        for (ms, awaits_execution) in [(100, true), (200, false), (600, true), (1400, false)] {
            if validator.run(ms, is_complaining).is_none() {
                validator.see(|facts| facts.awaits_execution = awaits_execution);
            }
        }
        let expected = INTERVAL_MS + PART_MS + excused_ms;
        assert_eq!(validator.complains_at(), Some((expected, NoCommit)));
    }
}

/// Otherwise a leader could censor for ever on a network that waits for execution in every interval.
#[test]
fn a_wait_for_execution_stops_a_batchs_clock_and_does_not_restart_it() {
    let mut validator = Validator::new(1);
    for start in [0, 500, 1000] {
        validator.wait(start);
        validator.commit_leaving(at(0), Some(LANE));
        validator.see(|facts| facts.awaits_execution = true);
        validator.wait(start + 200);
        validator.see(|facts| facts.awaits_execution = false);
    }
    assert_eq!(validator.complains_at(), Some((INTERVAL_MS + PART_MS + 600, Overdue(LANE))));
}

#[test]
fn evictions_after_the_third_raise_the_bound_and_one_is_forgiven_each_minute() {
    let mut validator = Validator::new(3);
    let mut bounds = vec![validator.bound_ms()];
    for _ in 0..11 {
        validator.evict();
        bounds.push(validator.bound_ms());
    }
    let factors = [1.0, 1.0, 1.0, 1.0, 1.5, 2.25, 3.375, 5.0625, 7.59375, 11.390625];
    let expected = factors.map(|factor| (BOUND_MS as f64 * factor) as u64);
    assert_eq!((&bounds[..10], &bounds[10..]), (&expected[..], &[expected[9]; 2][..]));
    for minutes in 1..=9 {
        validator.ms += STRIKE_LASTS.as_millis() as u64;
        assert_eq!(validator.bound_ms(), expected[9 - minutes]);
    }
}

#[test]
fn of_a_row_of_dead_leaders_only_the_first_is_a_strike() {
    let mut validator = Validator::new(3);
    validator.is_leader_up = false;
    validator.complains_at();
    (0..10).for_each(|_| validator.evict());
    assert_eq!((validator.causes().len(), validator.watchdog.strikes(at(validator.ms))), (10, 1));
}

#[test]
fn operators_are_told_why_each_term_ended_early_and_only_an_eviction_is_a_strike() {
    let mut validator = Validator::new(3);
    validator.evict();
    validator.skip_term();
    validator.see(|facts| facts.view = Term(6).first_view() - 1);
    validator.commit();
    validator.complains_at();
    validator.evict();
    let expected =
        [(3, Cause::Evicted(None)), (4, Cause::Abandoned), (6, Cause::Evicted(Some(NoCommit)))];
    assert_eq!(validator.causes(), expected);
    assert_eq!(validator.watchdog.strikes(at(validator.ms)), 2);

    (0..20).for_each(|_| validator.skip_term());
    assert_eq!(validator.causes().len(), ENDINGS_KEPT);
}

#[test]
fn one_or_two_slow_samples_do_not_move_a_delay_and_three_do() {
    let mut delay = Delay::default();
    let medians = [10, 10, 10, 900, 900, 900].map(|ms| {
        delay.record(Duration::from_millis(ms));
        delay.median().as_millis()
    });
    assert_eq!(medians, [10, 10, 10, 10, 10, 900]);
}

#[test]
fn liars_in_a_row_that_each_use_up_a_grace_and_an_interval_skip_no_steps() {
    let mut validator = Validator::new(3);
    validator.skip_term();
    for _ in 0..3 {
        validator.complains_at();
        validator.wait(validator.ms + BOUND_MS + INTERVAL_MS);
        let view = validator.facts.view;
        validator.facts.votes_heard.note(view, view, at(validator.ms));
        validator.evict();
    }
    assert_eq!(validator.bound_ms(), BOUND_MS);
}

#[test]
fn a_long_bound_that_no_majority_shares_yields_once_more_than_f_complain_while_blocks_commit() {
    let mut validator = Validator::new(3);
    validator.skip_term();
    for _ in 0..2 {
        validator.complains_at();
        validator.wait(validator.ms + 2000);
        let view = validator.facts.view;
        validator.facts.votes_heard.note(view, view, at(validator.ms));
        validator.evict();
    }
    let (long_ms, own) = (validator.bound_ms(), validator.watchdog.strikes(at(validator.ms)));
    assert!(long_ms > 7000);
    (validator.facts.complaints, validator.facts.shared_strikes) = (4, 2);
    assert_eq!(validator.bound_ms(), long_ms, "nothing has committed for two terms");
    validator.facts.committed_view = validator.facts.view - 1;
    for (complaints, shared, bound_ms) in
        [(4, 2, 2392), (3, 2, long_ms), (4, own, long_ms), (4, 0, long_ms)]
    {
        (validator.facts.complaints, validator.facts.shared_strikes) = (complaints, shared);
        assert_eq!(validator.bound_ms(), bound_ms);
    }
}

#[test]
fn late_terms_raise_the_bound_and_the_timeouts_but_excuse_no_silence() {
    let quick_ms = (PART_MS as f64 * GROWTH_SHORT).ceil() as u64;
    for (terms, has_late_votes, bound_ms, stretch) in
        [(3, true, BOUND_MS, 1), (11, true, 4784, 6), (20, true, 37_800, 39), (20, false, 2392, 3)]
    {
        let mut validator = Validator::new(3);
        for _ in 0..terms {
            validator.run(u64::MAX, |decision| decision.stance != Stance::Content);
            if has_late_votes {
                let view = validator.facts.view;
                validator.facts.votes_heard.note(view, view, at(validator.ms));
            }
            validator.evict();
        }
        let Validator { watchdog, facts, ms, .. } = &validator;
        assert_eq!(watchdog.stretch(Duration::from_secs(2), facts, at(*ms)), stretch);
        assert_eq!(validator.bound_ms(), bound_ms);
        let silent_at = validator.ms + 250 + if terms == 3 { PART_MS } else { quick_ms };
        validator.is_leader_up = false;
        validator.commit();
        let Validator { watchdog, facts, ms, .. } = &validator;
        assert_eq!(watchdog.stretch(Duration::from_secs(2), facts, at(*ms)), 1);
        assert_eq!(validator.complains_at(), Some((silent_at, Silent)));
    }
}

#[test]
fn batches_that_keep_expiring_count_only_against_their_own_leader_and_under_a_long_bound() {
    for (strikes, term, complains) in [(10, 3, true), (10, 2, false), (0, 3, false)] {
        let mut validator = Validator::new(3);
        validator.see(|facts| {
            facts.shared_strikes = strikes;
            facts.owed.passed_over = Some((LANE, Term(term)));
        });
        let is_complaining = validator.decision.stance == Stance::Complaining(Term(3));
        assert_eq!(is_complaining, complains, "{strikes} strikes, in term {term}");
        validator.evict();
        assert_eq!(validator.watchdog.strikes(at(0)) == 0, complains, "they are no strike");
    }
}

#[test]
fn a_dead_leader_is_soon_evicted_however_long_the_bound_and_its_last_block_gets_no_grace() {
    let mut validator = Validator::new(3);
    validator.is_leader_up = false;
    validator.see(|facts| {
        facts.shared_strikes = u32::MAX;
        (facts.complaints, facts.is_block_backed) = (MAJORITY - 1, true);
    });
    assert!(validator.run(2700, |decision| decision.stance != Stance::Content).is_some());
    assert!(validator.decision.evicts);
}

#[test]
fn with_slices_silence_is_noticed_sooner_and_a_complaint_covers_each_successor_once_it_is_silent() {
    for (may_slice, heartbeat_ms, terms) in [(true, 125, [3, 4, 5, 5]), (false, 250, [3; 4])] {
        let mut validator = Validator::new(3);
        validator.is_leader_up = false;
        validator.see(|facts| {
            facts.may_slice = may_slice;
            facts.successors_heard_at = [10, 20, 9000].map(|ms| Some(at(ms)));
        });
        let silent_ms = heartbeat_ms + PART_MS;
        assert_eq!(validator.complains_at(), Some((silent_ms, Silent)));
        let stances = [9, 10, 20, 1000].map(|later_ms| {
            validator.wait(silent_ms + later_ms);
            validator.decision.stance
        });
        assert_eq!(stances, terms.map(|term| Stance::Complaining(Term(term))));
    }
}

#[test]
fn a_silent_successor_draws_no_complaint_while_the_leader_does_its_work() {
    let mut validator = Validator::new(3);
    validator.see(|facts| (facts.may_slice, facts.successors_heard_at) = (true, [None; _]));
    assert!(validator.is_content_until(INTERVAL_MS));
}

#[test]
fn a_node_that_lags_is_patient_without_the_block() {
    let mut validator = Validator::new(3);
    validator.see(|facts| (facts.holds_block, facts.lags) = (false, true));
    validator.back();
    assert!(validator.is_content_until(1500));
    validator.see(|facts| facts.lags = false);
    assert_eq!(validator.complains_at(), Some((1500, NoCommit)));
}

#[test]
fn a_block_that_has_begun_gets_a_bound_more_for_its_close_but_none_for_a_batch_that_is_left_out() {
    for (owed_ms, lane, expected) in [
        (2 * INTERVAL_MS, None, (BOUND_MS + 2 * INTERVAL_MS + PART_MS, NoCommit)),
        (30, Some(LANE), (30 + INTERVAL_MS + PART_MS, Overdue(LANE))),
    ] {
        let mut validator = Validator::new(3);
        validator.wait(INTERVAL_MS);
        validator.commit();
        validator.see(|facts| {
            (facts.final_slice, facts.owed.since, facts.owed.lane) = (Some(7), at(owed_ms), lane);
            facts.has_proposal = true;
        });
        assert_eq!(validator.complains_at(), Some(expected));
    }
}

#[test]
fn while_blocks_have_room_a_slice_is_due_two_spacings_and_the_bound_after_its_work_or_the_last_commit()
 {
    let slice_ms = INTERVAL_MS / 4 + BOUND_MS;
    let cases: [(fn(&mut Facts), _); 5] = [
        (|_| {}, (40 + slice_ms, NoSlice)),
        (
            |facts| (facts.committed_view, facts.view) = (facts.view, facts.view + 1),
            (200 + slice_ms, NoSlice),
        ),
        (|facts| facts.has_proposal = true, (INTERVAL_MS + PART_MS, NoCommit)),
        (|facts| facts.slice_owed_since = None, (INTERVAL_MS + PART_MS, NoCommit)),
        (
            |facts| (facts.is_block_backed, facts.complaints) = (true, 1),
            (INTERVAL_MS + BOUND_MS, NoCommit),
        ),
    ];
    for (change, expected) in cases {
        let mut validator = Validator::new(3);
        validator.wait(40);
        validator.see(|facts| facts.slice_owed_since = Some(at(40)));
        validator.wait(200);
        validator.see(change);
        assert_eq!(validator.complains_at(), Some(expected));
    }
}

#[test]
fn a_close_is_due_once_the_rest_of_its_slices_have_had_their_time_though_no_slice_is_owed() {
    for (number, spacings) in [(4, 4), (6, 2), (7, 2)] {
        let mut validator = Validator::new(3);
        validator.see(|facts| facts.final_slice = Some(number));
        assert_eq!(
            validator.complains_at(),
            Some((INTERVAL_MS * spacings / 8 + BOUND_MS, NoSlice))
        );
    }
}

/// Among 100, that cost the honest successor of three liars its term.
#[test]
fn a_new_leader_is_not_blamed_for_the_old_date_of_a_block_that_it_only_closes() {
    let mut validator = Validator::new(3);
    validator.see(|facts| facts.may_slice = true);
    validator.wait(2000);
    validator.skip_term();
    validator.wait(2100);
    validator.facts.committed_age = Duration::from_secs(2);
    validator.commit();
    assert_eq!(validator.complains_at(), Some((2100 + INTERVAL_MS + PART_MS, NoCommit)));
}
