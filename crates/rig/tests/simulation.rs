//! Whole networks in simulation. `tollway-rig simulate --seeds N --log info` shows one seed's run.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use parking_lot::Mutex;
use tollway_protocol::{Rules, Version};
use tollway_rig::{
    lies::Lie,
    simulate::{ATTACKS, Attack, Outcome, Plan, Tally, simulate},
};

/// How many seeds each written plan is run with.
const PLAN_SEEDS: u64 = 4;

const FIRST_SEEDS: Range<u64> = 0..200;

/// The path and the text of each file in a folder of this crate.
fn files_in(folder: &str) -> Vec<(PathBuf, String)> {
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(folder)).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    paths.map(|path| (path.clone(), fs::read_to_string(path).unwrap())).collect()
}

/// The rare paths that a written plan says it reaches with every seed.
fn reached_by(plan: &str) -> impl Iterator<Item = &str> {
    plan.lines().filter_map(|line| line.strip_prefix("// reaches: "))
}

/// A path that few seeds reach would be missed by chance, so it has a written plan instead.
#[test]
fn the_first_seeds_keep_every_promise_and_reach_every_rare_path() {
    let liars_led = Mutex::new(Vec::new());
    let tally = simulate(FIRST_SEEDS.map(Plan::draw), None, |Outcome { seed, events, .. }| {
        if !Plan::draw(*seed).liars.is_empty() {
            liars_led.lock().push(events.contains_key("liar_led"));
        }
    });
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    let (led, never_led): (Vec<_>, Vec<_>) =
        liars_led.into_inner().into_iter().partition(|&led| led);
    assert!(led.len() > 3 * never_led.len(), "liars never led in {} seeds", never_led.len());
    let (plans, mut missed) = (files_in("tests/plans"), tally.missed_paths());
    missed.retain(|&path| !plans.iter().any(|(_, text)| reached_by(text).any(|it| it == path)));
    assert!(missed.is_empty(), "missed {missed:?}\n{tally}");
}

#[test]
fn most_of_the_first_seeds_run_the_newest_version_and_some_run_each_older_one() {
    let seeds_at = |version| FIRST_SEEDS.filter(|&it| Plan::draw(it).version == version).count();
    assert_eq!(seeds_at(Version::NEWEST), 160);
    for older in (Version::FIRST.0..Version::NEWEST.0).map(Version) {
        assert!(seeds_at(older) >= 3, "version {older} has {} seeds", seeds_at(older));
    }
}

#[test]
fn every_promise_is_kept_under_faults_and_lies_while_validators_come_and_go() {
    let handovers = Mutex::new(0);
    let tally = simulate((0..16).map(Plan::with_handovers), None, |Outcome { events, .. }| {
        *handovers.lock() += events.get("handed_over").unwrap_or(&0);
    });
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    assert!(handovers.into_inner() > 100);
}

/// Half are at version 3, where private networks of 0.2.0 stay until they are raised.
#[test]
fn no_second_signer_is_told_that_a_paid_id_expired_under_faults_and_lies() {
    let plans = (200..219).map(Plan::draw).map(|plan| {
        let lifetime_max_ms = plan.rules.lifetime_max_ms.min(8000);
        let rules = Rules { lifetime_max_ms, ..plan.rules };
        let version = if plan.seed % 2 == 0 { Version::NEWEST } else { Version::SALTED };
        Plan { version, rules, has_second_signers: true, ..plan }
    });
    let vacancies = Mutex::new(0);
    let tally = simulate(plans, None, |Outcome { events, .. }| {
        *vacancies.lock() += events.get("client_got_expiry").unwrap_or(&0);
    });
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    assert!(vacancies.into_inner() > 50);
}

/// Seeds 219 and 299 once failed: `journal/bugs/bug-several-followers-under-overload.md`.
#[test]
fn every_promise_is_kept_in_the_seeds_that_have_both_overload_and_joiners() {
    let plans = [19, 39, 59, 219, 299].map(Plan::with_handovers);
    assert!(plans.iter().all(|plan| plan.overload.is_some()));
    let tally = simulate(plans.into_iter(), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

/// Each plan sets up a situation that once went wrong. That it still does is shown by a rare path,
/// or by a planted bug that undoes the fix and that the plan has to catch.
#[test]
fn every_written_plan_passes_and_is_shown_to_reach_its_situation() {
    let (plans, patches) = (files_in("tests/plans"), files_in("planted"));
    assert!(!plans.is_empty());
    for (path, text) in plans {
        let name = path.file_name().unwrap().to_str().unwrap();
        let has_patch = patches.iter().any(|(_, it)| it.contains(&format!("tests/plans/{name}")));
        assert!(has_patch || reached_by(&text).next().is_some(), "{name} shows nothing");

        let plan = Plan::read(&path).unwrap();
        let runs = (0..PLAN_SEEDS).map(|seed| Plan { seed, ..plan.clone() });
        simulate(runs, None, |Outcome { seed, events, failures, .. }| {
            assert!(failures.is_empty(), "{name}, seed {seed}: {failures:#?}");
            for path in reached_by(&text) {
                assert!(events.contains_key(path), "{name}, seed {seed}: missed {path}");
            }
        });
    }
}

/// Each was drawn by a seed that once failed, and says why. It may no longer reach that situation,
/// but it is a hard schedule all the same. To add one, save what `--print-plans` prints for its seed.
#[test]
fn every_plan_that_once_failed_passes() {
    let files = files_in("tests/past-failures");
    assert!(!files.is_empty());
    let tally = simulate(files.iter().map(|(path, _)| Plan::read(path).unwrap()), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

fn light_clients_at_k_0() -> Plan {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/past-failures/light-clients-at-k0.ron");
    Plan::read(Path::new(path)).unwrap()
}

/// Every verdict must hold, except that a light client which came as the flood began may lose one block.
fn run_past_onset(plan: &Plan, seeds: Range<u64>) -> Tally {
    simulate(seeds.map(|seed| Plan { seed, ..plan.clone() }), None, |outcome| {
        let Outcome { seed, service, failures, .. } = outcome;
        let service = service.as_ref().expect("the run ended");
        assert!(*failures == service.failures(), "seed {seed} broke another verdict");
        assert!(service.after_onset().failures().is_empty(), "seed {seed} failed after the onset");
        assert!(service.light_wait <= Some(4.0), "seed {seed}: {service}");
    })
}

/// About a third of the seeds once failed: `journal/bugs/bug-light-clients-wait-with-k-0.md`.
#[test]
fn light_clients_are_served_promptly_under_overload_with_k_0() {
    let tally = run_past_onset(&light_clients_at_k_0(), 0..24);
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

/// So many riders pay at each moment of the flood's beginning that about one seed of ten once failed.
#[test]
fn no_light_client_loses_a_block_as_a_flood_begins_with_k_0() {
    let mut plan = light_clients_at_k_0();
    plan.workload.rides = 150;
    plan.overload.as_mut().unwrap().during = Duration::from_millis(3350)..Duration::from_secs(6);
    let tally = run_past_onset(&plan, 0..12);
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

/// About a quarter of the seeds once failed: `journal/bugs/bug-first-vote-while-not-voting.md`.
#[test]
fn a_validator_that_is_paused_as_it_joins_casts_no_vote_until_it_says_so() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/past-failures/paused-as-it-joins.ron");
    let plan = Plan::read(Path::new(path)).unwrap();
    let tally = simulate((0..12).map(|seed| Plan { seed, ..plan.clone() }), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

fn known_bug_plan(name: &str) -> Plan {
    let path = format!("{}/tests/known-bugs/{name}.ron", env!("CARGO_MANIFEST_DIR"));
    Plan::read(Path::new(&path)).unwrap()
}

fn run_known_bug(name: &str, seeds: impl Iterator<Item = u64> + Send) {
    let plan = known_bug_plan(name);
    let tally = simulate(seeds.map(|seed| Plan { seed, ..plan.clone() }), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

#[test]
fn the_chain_goes_on_within_a_minute_after_a_spell_of_slow_disks() {
    run_known_bug("long-bound-after-slow-disks", std::iter::once(9_400_972));
}

/// `journal/bugs/bug-long-bound-after-slow-links.md`
#[test]
fn the_chain_goes_on_soon_after_a_spell_of_slow_links() {
    run_known_bug("long-bound-after-slow-links", std::iter::once(7_601_286));
}

/// About a quarter of the seeds once failed: `journal/bugs/bug-late-vote-on-slow-disks.md`.
#[test]
fn no_vote_leaves_long_after_its_validator_says_that_it_is_behind() {
    run_known_bug("late-vote-on-slow-disks", 900_440..900_480);
}

/// Three of these seeds once failed: `journal/bugs/bug-light-clients-wait-after-an-outage.md`.
#[test]
fn no_light_client_loses_a_block_as_a_backlog_follows_an_outage() {
    run_known_bug("light-clients-after-an-outage", 7_302_950..7_302_974);
}

/// About half of the seeds once failed: `journal/bugs/bug-never-in-time-to-vote.md`.
#[test]
fn every_validator_votes_in_time_for_some_block_of_50_ms_beside_a_liar() {
    run_known_bug("never-in-time-to-vote", 0..12);
}

/// Most seeds once failed, in this and the next: `journal/bugs/bug-several-followers-under-overload.md`.
#[test]
fn light_clients_are_served_promptly_under_overload_with_four_followers() {
    run_known_bug("light-clients-among-followers", 0..4);
}

#[test]
fn a_backlog_drains_oldest_first_with_four_followers() {
    run_known_bug("backlog-among-followers", 0..8);
}

/// The liars' gateways queue as if they had lanes, or accept everything: `journal/oldest-first.md`.
#[test]
fn a_backlog_drains_nearly_oldest_first_while_a_third_flood_and_keep_fares() {
    let queuing = known_bug_plan("backlog-beside-liars");
    let mut dropping = queuing.clone();
    dropping.lies.push(Lie::DropAll);
    simulate([queuing, dropping].into_iter(), None, |Outcome { service, failures, .. }| {
        assert!(failures.is_empty(), "{failures:#?}");
        let backlog = service.as_ref().and_then(|service| service.backlog).expect("the run ended");
        assert!(backlog.worst_wait <= backlog.fifo_wait + 6.0, "{backlog:?}");
    });
}

/// Liars pay for all the room that they can get. The second lot make each cut wait for a repair, and the third
/// swallow what clients and forwarders give them.
#[test]
fn no_backlog_builds_beside_a_third_that_fill_their_lanes_and_deny_the_others() {
    let plans = [&[][..], &[Lie::BareSpread], &[Lie::FalseRoom, Lie::DropAll]].map(|more| {
        let mut plan = known_bug_plan("rush-hour-beside-liars");
        plan.lies.extend(more);
        plan
    });
    let plans = plans.into_iter().chain([known_bug_plan("rush-hour-beside-a-slow-holder")]);
    simulate(plans, None, |Outcome { service, failures, .. }| {
        assert!(failures.is_empty(), "{failures:#?}");
        let backlog = service.as_ref().and_then(|service| service.backlog).expect("the run ended");
        assert!(backlog.last_p99_wait <= 2.5 && backlog.worst_wait <= 8.0, "{backlog:?}");
    });
}

/// The same plan as in the next, but the riders send all of the load.
#[test]
fn no_fare_expires_in_an_outages_backlog_that_the_blocks_can_carry() {
    let mut plan = known_bug_plan("backlog-beside-a-hot-sender");
    let clients = &mut plan.overload.as_mut().unwrap().clients;
    let hot_sender = clients.remove(0);
    clients[0].rate += hot_sender.rate;
    let tally = simulate(std::iter::once(plan), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

#[test]
#[should_panic(expected = "P6 a funded sender is not starved")]
fn known_bug_no_fare_expires_in_an_outages_backlog_beside_a_hot_senders() {
    run_known_bug("backlog-beside-a-hot-sender", std::iter::once(0));
}

/// Every verdict must hold, and each run must have so many of this event.
fn run_among_changes(plan: &Plan, event: &str, least: u64) {
    simulate((0..4).map(|seed| Plan { seed, ..plan.clone() }), None, |outcome| {
        let Outcome { seed, events, failures, .. } = outcome;
        assert!(failures.is_empty(), "seed {seed}: {failures:#?}");
        assert!(events.get(event) >= Some(&least), "seed {seed}: {events:?}");
    });
}

#[test]
fn clients_are_served_fairly_under_overload_while_fees_rise_and_fall() {
    run_among_changes(&known_bug_plan("overload-among-changes"), "epoch_recorded", 20);
}

#[test]
fn clients_are_served_fairly_under_overload_while_validators_come_and_go() {
    let plan = Plan { joiners: 3, notice_max: Some(2), ..known_bug_plan("overload-among-changes") };
    run_among_changes(&plan, "handed_over", 3 * 8);
}

#[test]
fn f_liars_hold_up_no_commit_and_no_payment_for_five_seconds() {
    run_attacks(|lies| !lies.contains(&Lie::Bury));
}

/// It has more validators than the others and takes four times as long, so `scripts/test` gives it a core.
#[test]
fn f_liars_that_bury_forwarded_fares_hold_up_no_commit_and_no_payment_for_five_seconds() {
    run_attacks(|lies| lies.contains(&Lie::Bury));
}

/// Each liar's term is a strike, so the next one has a longer bound.
#[test]
#[should_panic(expected = "no commit gap or wait passes")]
fn known_bug_eight_liars_that_lead_in_a_row_hold_up_no_payment_for_five_seconds() {
    let (validators, liars_in_a_row) = (Some(25), Some(8));
    let plan = Attack { validators, liars_in_a_row, lies: vec![Lie::Postpone] }.plan(0);
    let tally = simulate(std::iter::once(plan), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

fn run_attacks(is_chosen: fn(&[Lie]) -> bool) {
    let seeds = (0..ATTACKS.len() as u64).filter(|&seed| is_chosen(ATTACKS[seed as usize]));
    let plans = seeds.map(|seed| Attack::default().plan(seed));
    let tally = simulate(plans, None, |outcome| {
        if let Some(waits) = outcome.waits {
            println!("{:?}: {waits}", ATTACKS[outcome.seed as usize]);
        }
        for lie in ATTACKS[outcome.seed as usize] {
            let was_told = outcome.events.contains_key(&format!("lie: {lie}"));
            assert!(was_told, "seed {}: no {lie}, and {:?}", outcome.seed, outcome.failures);
        }
        if ATTACKS[outcome.seed as usize].contains(&Lie::Bury) {
            let recalled = outcome.events.get("followers_transfer_recalled");
            assert!(recalled > Some(&0), "seed {}: the follower took nothing back", outcome.seed);
        }
    });
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

#[test]
fn a_seed_repeats_exactly_and_no_two_are_alike() {
    let digests = || {
        let digests = Mutex::new(Vec::new());
        simulate((0..12).map(Plan::draw), None, |outcome| {
            digests.lock().push((outcome.digest, outcome.seed))
        });
        let mut digests = digests.into_inner();
        digests.sort();
        digests
    };
    let first = digests();
    assert_eq!(first, digests());
    assert!(first.array_windows().all(|[one, next]| one.0 != next.0));
}

#[test]
fn a_plan_is_read_back_as_it_was_printed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for plan in (0..1000).map(Plan::draw) {
        fs::write(&file, plan.to_text()).unwrap();
        assert_eq!(format!("{:?}", Plan::read(file.path()).unwrap()), format!("{plan:?}"));
    }
}
