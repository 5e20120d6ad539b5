//! Real networks under load in which f validators lie together, judged by the checker.

mod attack;
mod changes;
mod joint;
mod slow_peers;
mod trial;

use anyhow::{Result, bail};
use tollway_protocol::Version;
use tollway_rig::lies::{Lie, Lie::*};
use tollway_store::limits::PROOF_DESCENDANTS_TOLERATED;

use self::trial::{CONFLICT_LOGGED, Trial};

const INVALID_BLOCKS: [Lie; 10] = [
    Unpayable, Repeated, Smother, Expired, Forged, FalseRoot, PastTime, FutureTime, HastyTime,
    Oversized,
];
const UNFAIR_BLOCKS: [Lie; 6] = [Stall, Censor, Withhold, Equivocate, Late, Bloated];
const FLOODS: [Lie; 4] = [JunkFlood, ReplayFlood, ForwardFlood, RequestFlood];
const GARBAGE: [Lie; 2] = [ForgeryFlood, GarbageFlood];
const HIDDEN_BATCHES: [Lie; 2] = [FavourLeader, NoHoldings];
const SCARCE_BATCHES: [Lie; 4] = [BareQuorum, BoastHoldings, IgnoreRequests, NoVotes];
const FALSE_RECOVERY: [Lie; 4] = [FalseHistory, FalseSnapshots, FalseTestimony, FalseFreshness];
const FALSE_ANSWERS: [Lie; 5] =
    [FalseCertificates, FalseRefusals, FalseAbsences, FalseBalances, FalseReceipts];
const BAD_SERVICE: [Lie; 2] = [DropAll, RefuseAll];
const FITFUL_SERVICE: [Lie; 4] = [DropSometimes, DelaySometimes, RefuseSometimes, DropInSpells];
const SLOWNESS: [Lie; 5] = [SlowProposal, SlowQuorum, Postpone, SlowAnswers, FalseComplaints];
const FORKS: [Lie; 2] = [ForkLane, StaleRepairs];
const CROWDING: [Lie; 2] = [CrumbFlood, DenyHoldings];

/// These need exact timing, so `simulate/tests` tells them.
const SIMULATED_ADOPTION: [Lie; 3] = [FalseEndorsements, FalseWriteSets, StallWriteSets];
const SIMULATED: [Lie; 8] =
    [Backdate, Lapse, Bide, Pad, StaleFork, Blindside, NoFinalize, BareMajority];
const SIMULATED_LEADING: [Lie; 2] = [LeaveOut, LeaveOutForGood];
const SIMULATED_ORDER: [Lie; 2] = [RepeatParent, LateNotarization];
const SIMULATED_SHARING: [Lie; 7] =
    [PaidFlood, HalfPaidFlood, OverfillSlightly, NoCapacity, BareSpread, FalseRoom, FalseLacking];
const SIMULATED_VOTING: [Lie; 8] =
    [HalfVote, SkipVotes, Desert, EarlyVotes, LateVotes, ForgedVotes, NarrowVotes, SparseVotes];

#[test]
fn every_lie_is_in_some_test() {
    let tested = [
        INVALID_BLOCKS.as_slice(),
        &UNFAIR_BLOCKS,
        &FLOODS,
        &GARBAGE,
        &HIDDEN_BATCHES,
        &SCARCE_BATCHES,
        &FALSE_RECOVERY,
        &[BareHeaders],
        &FALSE_ANSWERS,
        &BAD_SERVICE,
        &FITFUL_SERVICE,
        &CROWDING,
        &SLOWNESS,
        &[JustInTime],
        &FORKS,
        &joint::LIES,
        &slow_peers::LIES,
        &SIMULATED_ADOPTION,
        &SIMULATED,
        &SIMULATED_LEADING,
        &SIMULATED_SHARING,
        &SIMULATED_VOTING,
        &SIMULATED_ORDER,
    ];
    let mut tested = tested.concat();
    tested.sort();
    assert_eq!(tested, Lie::all());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_invalid_block_is_refused_for_its_own_reason_though_allies_vote_for_it() -> Result<()>
{
    let trial = Trial::start_at(Version::MANDATES, 10, 3, &INVALID_BLOCKS).await?;
    let reasons = [
        "not the block that this node derived",
        "names a batch that holds a forgery",
        "did not compute",
        "its time is wrong",
        "its time will not come",
        "its size is wrong",
    ];
    for reason in reasons {
        trial.until_logged(reason).await?;
    }
    trial.judge().await
}

/// The liars mostly take over an open block. A false root or date then differs from its slices', which is noticed first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_invalid_block_is_refused_with_slices_too() -> Result<()> {
    let trial = Trial::start(10, 3, &INVALID_BLOCKS).await?;
    let reasons: [&[&str]; _] = [
        &["not the block that this node derived"],
        &["names a batch that holds a forgery"],
        &["its carried state is wrong", "did not compute"],
        &["its time is wrong"],
        &["its size is wrong"],
    ];
    for choices in reasons {
        trial.until_any_logged(choices).await?;
    }
    trial.until_told(FutureTime, 1).await?;
    trial.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_stalls_censors_or_equivocates_starves_no_one() -> Result<()> {
    let trial = Trial::start(4, 1, &UNFAIR_BLOCKS).await?;
    trial.until_told(Bloated, 2).await?;
    trial.until_counted("tollway_refused_transfers_total", 10_000).await?;
    trial.judge().await
}

/// Batches shown to a bare quorum make someone ask the liar for them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liar_that_stays_just_inside_each_timeout_starves_no_one() -> Result<()> {
    Trial::start(4, 1, &[SLOWNESS.as_slice(), &[BareQuorum]].concat()).await?.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_always_just_in_time_starves_no_one() -> Result<()> {
    let trial = Trial::start(4, 1, &[JustInTime]).await?;
    trial.until_told(JustInTime, 10).await?;
    trial.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_equivocators_of_ten_cannot_fork_the_chain() -> Result<()> {
    let trial = Trial::start(10, 3, &[Equivocate]).await?;
    trial.until_told(Equivocate, 6).await?;
    trial.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn floods_of_junk_replays_and_requests_are_left_out_of_the_ledger() -> Result<()> {
    let trial = Trial::start(4, 1, &FLOODS).await?;
    trial.until_counted("tollway_refused_transfers_total", 5000).await?;
    trial.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_of_crumbs_crowds_no_one_out() -> Result<()> {
    let trial = Trial::start(4, 1, &CROWDING).await?;
    trial.until_counted("tollway_refused_transfers_total", 5000).await?;
    trial.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_of_forgeries_is_blocked_and_garbage_stops_no_node() -> Result<()> {
    let trial = Trial::start(4, 1, &GARBAGE).await?;
    trial.until_counted(r#"tollway_events_total{kind="lane_forged"}"#, 1).await?;
    trial.until_logged("a malformed message about the lanes").await?;
    trial.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_shown_only_to_leaders_holds_no_block_up() -> Result<()> {
    Trial::start(4, 1, &HIDDEN_BATCHES).await?.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_shown_to_a_bare_quorum_are_repaired_though_the_liars_give_nothing() -> Result<()> {
    let trial = Trial::start(10, 3, &SCARCE_BATCHES).await?;
    trial.until_counted(r#"tollway_events_total{kind="lane_repair_asked"}"#, 10).await?;
    trial.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_honest_validator_closes_the_lanes_that_fork_and_no_other() -> Result<()> {
    let trial = Trial::start(7, 2, &FORKS).await?;
    trial.until_all_count("tollway_closed_lanes", 2).await?;
    trial.until_logged(CONFLICT_LOGGED).await?;
    trial.until_logged("ForkedLane").await?;
    trial.judge().await
}

/// The wiped validator is the third of the three that may be faulty.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_validator_recovers_among_peers_that_lie_to_it() -> Result<()> {
    let mut trial = Trial::start(10, 2, &FALSE_RECOVERY).await?;
    trial.until_counted("tollway_settled_height", 40).await?;
    trial.wipe(0).await?;
    trial.until_logged("fetched a snapshot").await?;
    trial.judge().await
}

/// The wiped validator asks a random peer for headers, so it is wiped until that is the liar.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_given_headers_without_finalizations_fetches_them() -> Result<()> {
    let mut trial = Trial::start(4, 1, &[BareHeaders]).await?;
    trial.until_counted("tollway_settled_height", 3 * PROOF_DESCENDANTS_TOLERATED).await?;
    let told_before = trial.told(BareHeaders).await;
    // One peer in three is the liar, so it is missed this often less than once in ten million runs.
    for _ in 0..40 {
        trial.wipe(0).await?;
        trial.until_proofs_are_short(0).await?;
        if trial.told(BareHeaders).await > told_before {
            return trial.judge().await;
        }
    }
    bail!("the wiped validator never asked the liar for headers")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_believe_no_false_answer_and_are_served_elsewhere() -> Result<()> {
    Trial::start(4, 1, &FALSE_ANSWERS).await?.judge().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_serves_nobody_starves_no_one() -> Result<()> {
    for lie in BAD_SERVICE {
        Trial::start(4, 1, &[lie]).await?.judge().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_fails_only_now_and_then_starves_no_one() -> Result<()> {
    let trial = Trial::start(4, 1, &FITFUL_SERVICE).await?;
    trial.until_told_to_a_stranger().await?;
    trial.judge().await
}
