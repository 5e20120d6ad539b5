# Tests that were changed

A test that is deleted or made easier to pass gets a row here, and someone who did not write the change checks it first. Add new rows at the end of their table,
and bring a row's last column up to date when its test is put back.

The first rows come from a review of the code at 4b02750. None of those changes had been checked by a second person, and the review accepted none of them.
Each reason is the one that the history gives.

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| What the verdict on waiting prints (2dba592) | A wait, less 0.9 s for each lying gateway that was tried | A wait, less 2 s for each. `bury` printed 1.5 s where a rider had waited 10.0 s | The simulation began to use the real client, which takes longer to try another node | It hid the real wait. **Mended:** the whole wait is printed, beside the part that is judged |
| What that verdict bounds (2dba592) | 5 s, after excusing 0.9 s for each | 5 s, after excusing 2 s for each. `bury` fails with 0.9 s | The same | **Back.** The whole wait must be within 5 s, nothing is excused, and the first five leaders lie. All 21 attacks passed at e5d080d. The longest wait was 3.6 s, and `bury`'s 2.5 s. [A run is short, though](#when-leaders-were-given-terms) |
| Two attacks under that verdict (e8eb805, 4dc59f5) | `slow-quorum,slow-answers,bare-quorum,crumb-flood` and `scatter,crumb-flood,slow-answers` | The first with `slow-proposal` in place of `slow-answers`, and the second without `slow-answers` | None was given. [`slow-answers` was then causing gaps of over 5 s](waiting.md#what-it-found) | **Put back,** beside the changed ones. Both pass, [with these waits](#the-two-attacks) |
| The plans of 26 seeds that had failed (a7f8bda) | Each had to pass | Deleted, for five written plans | [Most no longer reached their bugs](simulation.md#plans-that-had-stopped-reaching-their-bugs) | They are still hard schedules, and one had just caught a new bug. **Put back** unchanged, in `crates/rig/tests/past-failures`. All pass |
| A burst at an idle gateway (cd1a6c3, 2e9efe9) | 1,600 transfers at step 8 of an interval's 10 all make the next block | 400 at step 9, and then 100 | A lane was made to ramp up, against [a flood at every gateway at once](fair-queue.md#attacks) | **Put back.** 1,600 at steps 0 and 8, and 400 at step 9, all make the next block, and none is spread twice |
| One idle gateway among 100 (aa6a626) | It takes 12,500 of a budget of 100,000 at once | Deleted | It went with the gateway that it tested | **Put back,** on 100 gateways. With forwarding, all 12,500 are in lanes within 50 ms, and in the next block |
| Equal shares in `load::fairness` (d564b14) | Judged over the first 10 s, it had failed twice | Those 10 s are not judged | The client that begins first has the lanes to itself | **Back.** Shares are judged from the moment that the backlog has built up, and again later |
| Racing gateways, in `crates/rig/tests/load/waste.rs` | Blocks may leave out 1.5 transfers for each that they order | Unchanged then, but [see below](#accepted-in-part-or-rejected) | | So loose that a rise from 0 to 0.49 passed. **Bounded.** Beside a racer, a fare is in one of the next 3 blocks, and a bulk client keeps 80% of its half of full blocks |
| One address with many connections (aa6a626) | It holds under 2,000 places in the queue | It may hold 263,144, under another workload | The fair queue gives each new connection a share, and evicts nothing | **Open.** The old bound and workload come back, for one caller, when callers have credentials. In 0.2.0 those only decide who may read, and the queue still shares by address and connection |

## When the lanes were rebuilt

Every change to a test, verdict, plan or planted bug from 4b02750 to bd88a52 was checked by a second person, who wrote none of them and read the
differences themselves as well as the authors' lists. Only the mempool's tests were run for this check. T4 and T7 are [the targets](../docs/performance.md) for liars and for junk.

### Accepted in part, or rejected

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| Every trial in `rig/tests/lies` | Blocks leave out no more than they order, plus an allowance | `ensure_no_honest_lane_was_closed` | A block holds no refused transfer | The old check is obsolete. The new one is **rejected: it cannot fail,** since it looks for "closing a lane", which no node logs. **Closed.** On each honest node, `tollway_closed_lanes` must now be at most the number of liars that fork, and every line with "signed two things that conflict" must name a liar. It fails if the gauge is one too high, and if a validator that is named is left off the list of liars. The test of forks waits for those words, so they cannot go stale unseen |
| `only_a_leaders_first_proposal_of_a_view_counts…` | A stranger's proposal is ignored, and so is a leader's second | Nothing | The rule moved to the node's deriver | **Rejected.** A cut is not signed, so without this rule one liar could spoil every view. **Closed** by `only_the_first_cut_from_a_views_leader_counts`, which sends the deriver a stranger's cut, the leader's, and the leader's second. It fails without either half of the rule |
| `a_till_waits_only_a_few_blocks…`, second case | A fare that an attacker brought first is queued a second time, and still goes in the till's turn | The same steps, but the fare is never queued again | Copies no longer hold up their batch | **Rejected.** The code that serves a repeat after a retry remains, and has lost this test. **Closed** by two more cases, in which the fare's batch expires, with the same two blocks. One fails if a repeat is not served after a retry, and the other if it is served only once |
| `bury` under the verdict on waiting | The liars crowd honest batches out of reports | The same plan, but the lie now drops or buries what is forwarded | There are no reports | **Rejected.** The plan has no follower and too little load for a gateway to forward, so what is left of the lie is a flood of junk. **Closed.** The plan has a follower, which takes payments like any node, and the test demands that the follower took some back. A count over all nodes would not do: with 16 validators and no follower it is 38. The test on real nodes now counts only those taken back, not all that were queued again |
| `a_client_that_sends_only_copies…`, and `a_copy_puts_its_address_in_debt…` | 401 to 600 copies are spread in 48 blocks, and their address is in debt | 150 in every block, which is half of the lane, and nobody is blamed | [A lying lane can make a copy of anyone's transfer](forwarding.md), and the debt cost honest clients their shares | Ending the blame is **accepted.** The new number is about 14 times the old, and is a real loss that [the threats](../docs/design/threats.md) admit. **Open,** with the next row |
| `junk_and_copies_are_not_named_and_paying_batches_take_their_room`, and `a_long_spare_batch_of_junk_does_not_end_the_block` | Junk takes no room from paying transfers | Junk is in no block, but takes its part of the cut | A leader no longer judges what it names | **Not as strict.** What remains is a fair share, which keeps P6. Nothing shows T7. **Open.** With copies raced through every gateway from several addresses, at twice the honest rate, the honest p99 must stay within 50 ms of a run without them. `--junk-kinds copies,overspends` makes that load, and the run needs separate machines. In 0.2.0 junk still takes its part of the cut, so it cannot pass |
| Racing gateways, in `load/waste.rs` | Blocks store at most 1.5 left-out transfers for each ordered | Cuts name at most 3 refused for each ordered. With 1.5 it failed, at 1.9 to 2.7. Also, a fare is in one of the next 3 blocks, and a bulk client keeps 80% of its half | Blocks store none, and the review asked for a bound on the cost to honest clients | The two bounds on that cost are **accepted.** The 3 is **rejected as a defence:** four gateways allow no more, so it passes if every copy is spread. It shows only that none is spread twice. **Closed:** their names now say that, and not "take little space" |
| `batches_scattered_over_different_quorums…` | Blocks of the default size, and 5,000 batches of one transfer | Blocks of 4,000, and 200 longer batches. The load and the 5 s are the same | The lie now fills blocks, and 31 nodes on one machine cannot check them at the default size | **Accepted** for one machine. It does not show T4, since repair is hardest with large blocks. That takes a run on separate machines |

### Accepted

| Test | Old | New | Reason | Why it hides nothing |
|---|---|---|---|---|
| `a_flood_at_every_gateway…` | Exactly 500 in the lanes, then 600 | 500 to 525, then 600 to 630. The old numbers failed, at 560 and then 520 | The ramp is gone, and gateways see one another a step late | The code was mended first. Nothing is added while lanes drain, as before, and a till behind such a flood at 16 gateways still waits only two blocks. The ramp had cost the burst test above |
| `batches_that_no_block_names_hold_their_lane_back…` | For 3 blocks | For 8, and then all 800 are ordered | A lane is a log, so nothing can pass them | What is behind them waits 5 blocks longer, but they themselves go again after 8 blocks, not 18. Any honest leader names a ready lane |
| `a_transfer_that_expires_in_the_lane…` | It is waste for every life but one | It is not for three lives in eight | An expired batch gives its transfers back every 8 blocks | The rule is the same: what is in no lane when it expires is not charged. A client cannot make its gateway's batch expire |
| `eight_addresses_that_send…copies…` | A ninth of the window stays free | A ninth address gets that many ordered, in each of three waves | Refused batches no longer hold places | The same number, and now ordered, not merely free |
| `an_address_that_pays…`; `a_sender_whose_backlog_expired…`; `a_batch_that_no_block_names_goes_again…` | 64, 96, 112, 120; 0, 0, 8, 16, 16; after 18 blocks | 96, 144, 144, 128; 8, 16, 16, 16, 16; after 8 | A lane holds 1.5 windows, and a batch lives 8 blocks | Each is better for the client, and still exact |
| `a_lying_lane_that_holds_many_blocks…` | | No validator offers room | It keeps forwarding out of the count | The numbers are the same |
| The agreed budget | A row for a late report, and no floor | No such row. The slow validator stops at the floor | Frames come every 250 ms and count for 1 s | Only a second of silence counts as absence, and the floor limits what that costs |
| `a_batch_waits_for_no_more_of_another_lanes_burst…` | Lanes share checks by size | They take turns by batch | The checks were rewritten | A batch's length is bounded |
| `rule::check` in `ledger` | `admit` and `judge` give one code | They may differ for a weak key in a transfer that is refused anyway. The old assertion failed | A block does not spend time on that key | Both still refuse it, and no client sees `admit`'s code. A new row has a weak key that could be paid for |
| The voter's tests of an overdraft, a duplicate and a wrong header | The block is invalid | It gets no vote unless it holds just what the rule admits | Every voter derives the block | Stricter: leaving out what fits gets no vote either. Forgeries are tried in more places |
| `each_invalid_block_is_refused_for_its_own_reason…` | Eight reasons are logged | Six. Three lies share one, and none is awaited for `expired` | A bad transfer shows only as another hash, and an expired batch is never kept | Each lie must still be told and leave a clean record. The voter's tests and the planted `expired-batches-named` cover the causes |
| `tiny_batches_do_not_crowd_honest_ones_out_of_reports`; `a_lane_of_crumbs…` | 30,000 tiny batches; an event for a refused batch | A test of burying what is forwarded; 5,000 crumbs refused | There are no reports, and no such event | `crumb-flood` is still under the verdict on waiting with 31 validators, and a lane's bounds are tested in `core` |
| The verdict on a hot sender's omissions | No honest leader leaves out a debit that fits | Every block is what the checker's model derives | Blocks have no omissions | Stricter: it covers every sender and every leader |
| Planted `root-check-skipped`; `live-ids-forgotten` | Each is caught by seeds 0 to 47 | By a liar with a false root; by seeds 48 to 111, with a new guard also removed | The voter was rewritten, and the guard stopped the second bug earlier | The same verdicts, P5 and P1, must catch them. Do not count on seeds 0 to 47 for either |
| The fuzzer of compact blocks | Every index of any well-formed block can be located | Only the true entries fit the true header, and damaged ones do no harm | Totals and numbering are derived, never proposed | No leader can have a damaged list signed |
| A late `tollway begin` (92cbefd) | It fails | It says `chain_has_begun` | A third of the operators saw an error at every launch | A new test tells each state apart |
| A clock that is far ahead (3f68e39) | From 60 s | From 29.5 s | A clock 40 s fast refused everything, and was called ready | Stricter |

### Accepted as obsolete or mechanical

| What went | Its tests | What covers the purpose now |
|---|---|---|
| Omissions | Their encoding, allowance and vectors; positions and searches that skip them; empty frames; a censored transfer that goes again; a batch left out whole | A refused transfer has no certificate, and a block that leaves out what fits gets no vote |
| The leader's judging of batches | The other four tests of `proposer/fill.rs`; waste budgets; rejected, hoarded and mostly refused batches; batching debtors apart | `voter/tests/derivation.rs`, and the check of every simulated block |
| The pool | Shares, bans, relayed and fetched batches, selection, resending after three blocks; planted `scatter-unfixed` | `lanes/tests`, for bounds, forgeries, cuts and repair; planted `repair-refused` |
| Availability reports | Their timing, size, counting and fuzzer; planted `bury-unfixed` | The tests and fuzzers of frames and claims |
| Old names | Metrics, events, a channel in one past failure's plan, format and protocol versions, one verdict's wording, and "omitted" in tests of the mempool | The same assertions, under the new names |

### When checks were limited to half a window (e6fbd08, d6a6896)

A second person checked these by reading the code, and ran no test. W is a lane's window.

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| `a_lane_is_kept_up_to_its_own_bounds…`, `batches_that_come_out_of_order…` and `a_gateway_that_no_block_names…` | So many batches are checked | The same numbers are stored, checked or not | A node checks only W / 2 beyond what is ready, unless a cut names more | **Accepted.** They test what is stored, and a new test has the limit and the cut's exception. The unchanged tests of a lane written flat out, and of one released at once, show that an honest lane keeps its pace and that checks resume. The limit has a fault of its own, in the next row |
| `a_false_answer_in_an_honest_lane_costs_its_supplier…` | Every batch from repair is checked at once | The test is unchanged, but that now holds only within W / 2 of what is ready | The same | **A fault.** To a node that is over W / 2 behind in an honest lane, a liar can give W / 2 of true batches and then unsigned ones. Honest claims then match nothing, so nothing becomes ready and the false batches are not checked. Honest peers that send headers count as having failed. It lasts until a cut or a commit reaches them, and the vote then waits for repair. What came by repair is now always checked. `a_false_end_to_an_answer…` demands, with no cut, that the liar is disconnected and its batch dropped, and fails without that rule. **Closed:** the lane is now an honest one with four honest holders, and all of it must then become ready, as the reviewer also demanded |
| `checks_go_in_order…` | The usual window | One wide enough for all 20 batches to be checked | Nothing becomes ready in this test | **Accepted.** It tests the order of checks, and every assertion is the same |
| `frames_are_heartbeats…` | Gaps of at most 10 ms just before a block | 12 ms | The least tick went from 2 to 4 ms, and the test's news comes every 10 | **Accepted.** 12 is three ticks, with no slack. News goes up to 2 ms later among fewer than 50 validators, and no later among more |
| `a_node_that_is_not_current_or_has_committed_a_rival_abstains`, third case | It derives the block, and then abstains | It abstains without deriving | The block could not join the chain | The new case is **accepted,** and is stricter. But the voter still abstains after deriving, for a rival that commits meanwhile, and its tests no longer reach that. **Closed** by `a_node_that_commits_a_rival_while_it_derives_abstains` |
| `a_leader_that_stalls…` | A voter logs that a block is over its share of omissions. `smother` is among the lies | An honest node refuses 10,000 transfers. `smother` is among the invalid blocks | Blocks have no omissions | **Accepted.** A bloated cut is now valid, so the test shows that one was derived. The final verdict is the same, and `smother` must still be told |
| `floods_of_junk…` | 5,000 transfers are rejected | 5,000 are refused when a block is derived, and `forward-flood` is told too | The metric was replaced | **Accepted.** The count only shows that junk arrived. The verdict on the ledger is the same |
| `a_lane_of_forgeries_is_banned…` | A lane is banned | A forgery is found | There are no bans | **Accepted.** `a_forgery_blocks_only_its_own_lane…` in `core` shows the blocking |
| `batches_shown_to_a_bare_quorum_are_fetched…` | Batches are fetched 10 times | Repair is asked for 10 times | Repair replaces fetching | **Accepted.** A request is less than an answer, but every honest node must still execute 30 more blocks, and `core` tests the answers |
| `a_pool_full_of_liars_batches…` | | Renamed `lanes_full_of_liars_batches…` | There is no pool | **Accepted.** Its body is the same |
| `lanes_with_backlogs_share_equally…` (9a7647d) | Backlogged lanes share the allowance equally | Deleted | The rule gained nothing, and went | **Accepted** as obsolete. The older test of a lane's room keeps every row |
| `a_lane_of_forgeries_is_blocked_and_garbage_stops_no_node` (4e5726f) | One garbage message in 64 is on the lanes' channels | One wave in 200 is, about every 20 s | Such garbage kept the liar disconnected, which weakened its other floods | **Accepted in part.** The test never waits for such a wave, and nearly half of 15 s runs would have none. **Closed.** It is now every 200th wave, and the test waits until an honest node has disconnected the liar for one |

## When leaders were given terms

Every change to a test, verdict, plan, lie or planted bug since c475940 was checked by a second person, who wrote none of them and read the differences as well as the authors' lists.
A leader used to change with every view, and now stays for longer than any test lasts. So some tests became easier without being touched.

### Looser

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| Trials and joint attacks in `rig/tests/lies` with no leader's lie | Every validator led, so each attack met honest leaders | Unchanged, but the first leader stayed, and was a liar in up to a third of runs | Nobody chose this | **Rejected.** In such a run `favour-leader` showed its batches to one who never led, and `ambush` and `decoy` had no honest leader's cut to aim at. **Closed:** lying leaders are now paused until an honest one leads |
| `hasty-time` | Half an interval after the parent, which is invalid | Unchanged, but that is valid in a term's first view, and that is where an evicted liar's next lie comes | A new leader proposes at once | **Rejected.** The lie was counted as told when it was no lie. **Closed:** it is a millisecond before the earliest valid time, in any view |
| `the_second_of_two_stalling_leaders_is_given_less_time` | Two stallers in a row make gaps under 1.35 s | `a_leader_that_stalls_holds_the_chain_up…`: one gap, under 1.57 s, and both are replaced | Short timeouts are gone, and a staller leads once | One gap is **accepted.** The longer bound is **rejected,** since the gap is 1.11 s. **Put back** to 1.35 s |
| `a_proof_that_is_about_to_lapse…` | Three proofs, each dated a block later, close a lane once | The proofs are a millisecond apart, and two nodes must open the lane at the same block | The old rule let a liar close a lane at the leader alone | The new rule is **accepted.** The dates are **rejected:** a rule that allowed one closing for each block would have passed. **Put back** to a block apart |
| `a_leader_whose_blocks_would_take_too_long…`, which is new | A block of over ten floors is committed | Some proposal is refused. The largest block is only printed | Voters now abstain on such a block | **Accepted in part.** A refusal for any reason would do, and no size was judged. **Closed:** the refusal must be for its size, and no block may be over ten floors |
| `a_lone_trusted_node_cannot_keep_all_the_traffic` | With three of four gateways down, the fourth gets every request until the others are due a trial | That is not asserted. All four take turns | The better half are always in use, so that liars cannot become the only trusted ones | **Not as strict.** A client that can reach under half of its gateways sends most first attempts to the others, and loses a hedge's delay on each if they are silent. It was open until a test in `pacing` bounded the waits with three of four paused. **Closed** by `a_client_that_reaches_one_node_of_four…`: the longest is 8.1 s, and the bound 10 s |
| `onset`: a node that stops while all have queues | The request is hedged within 1 s | After twice the median of the stated queues, or half of the transfer's life | Guessing queues from drips of certificates left transfers to expire | **Not as strict.** In an overload a censor may hold a transfer for seconds longer. The only bound is the unchanged `a_censor_cannot_hide_behind_a_backlog`, at 12 s against 8 s with no censor. The other cases are as exact as before. **Open** until a case bounds how long a node that stops keeps a request. One was tried in 0.2.0, with a bound of 1 s and twice the stated queues. It held with queues of 0 and 200 ms. With 2 s the request was kept for 5.9 s, which was not traced |
| How long the verdict on waiting runs | One round of leaders, which was all that a liar could use | 34 s, where a liar that stays inside the deadline leads for 500 s | Nobody chose this | **Not as strict** for harm that builds up. Before 1d93ae6, `backdate` passed its test of 25 s, and in 240 s left half of the payments uncertified. It now keeps them for 240 s, with waits under 0.8 s. `lapse` and a test in `core` guard that fix. **Open** until a test runs the lies that keep their term for a whole term. `backdate,pad` and `lapse` now run for 240 s, which guards that fault. `just-in-time` and `bide` do not, so this stays open. In 0.2.0 each was run for over 500 s with two liars of seven: every verdict held, and the longest waits were 0.96 and 0.86 s. But neither liar kept its first term, so such a test needs better liars |
| `a_sender_whose_transfers_expired_in_an_outage_is_served_after_it` | Blocks of 500 ms, transfers that live 3 s, and an outage of 4 s, which is a batch's lifetime | Blocks of 1 s, transfers that live 4 s, and an outage of 5 s, inside a batch's 8 s. The assertions are the same | A new leader proposes at once. In half of the runs its block dropped the batch before a cut named it, and nobody is blamed for a dropped batch | **Accepted, as strict.** The sender must still be throttled and then served, in half as many blocks. The checker asked for a wait until the lane is open, and for a second test with the old timing and no throttle. Both were then added |

### As strict, or obsolete

| Test | Old | New | Reason | Why it hides nothing |
|---|---|---|---|---|
| The plans of the verdict on waiting | Two liars in a row, anywhere, from genesis | Five in a row, first, from 3 s on. Liars with no leader's lie stall. Nine more attacks | The review asked for it | Stricter. All twelve old attacks remain, and no honest leader may lose its term |
| `the_whole_wait_is_printed…`; `f_validators_lie…` | Both waits are printed; the longest row is as asked | Deleted; the row must also come first | Nothing is excused | The one wait that is printed is the one that is judged |
| `Plan::draw` | Liars and twins led in turn | Liars lead first in three seeds of four, and start late in half. More faults are aimed at the leader | Leaders no longer rotate | A test demands that liars lead, and both kinds of leader must be replaced. Twins are not placed, but had a term in 23 of their 27 seeds below 200. Open votes were excused a little more often, until that rule was narrowed (f55c74a) |
| Planted bugs | | One is new, and one has a renamed field | | The seven that seemed to depend most on who leads were run, and their own seeds still catch them: `too-many-twins`, `repair-refused`, `tags-alike`, `root-check-skipped`, `unchecked-batch-named`, `votes-not-synced` and `ancestors-by-height` |
| Trials with leaders' lies, and `blocks_shown_to_a_minority…` | Liars led in turn | Honest leaders are paused until a liar leads | A liar would wait 1,000 views | The counts and verdicts are the same, and the pauses are not excused |
| `stall`, `late`, `slow-proposal`, `slow-quorum`, `mixed` | Timed against the engine's timeouts. Two sent their cuts well after their proposals | Timed against the deadline. None holds its cut back for long | A leader with no cut gets no grace | Their costs now have lower bounds too, so a blunt lie fails. Only the simulation's delays now make a voter wait long for a cut |
| `assert_held_up`, which is new | At least two allowances for each liar | One for each, and one more | Only the first of a row has grace | It shows only that a lie is strong. The upper bounds fell with it |
| `a_stalling_leader_costs_distant_honest_ones_no_turn` | Each gap skips one view | The liar is replaced, and no honest leader is | Views jump by terms | The same network and seeds. Terms before the first commit are not judged, and nor were views |
| `a_few_views_are_shortened…` | Short timeouts | Deleted | They are gone | `leaders/tests.rs` has the deadline, and `simulate/slowness.rs` the networks that suddenly slow |
| `a_complaint_lapses…`, which is new | After a commit that is 3 s late | After one that is just late | Lateness adds up | It is still exactly 2 s, and another test has the adding up |
| `lies_that_get_round_the_deadline…`, which is new | Waits and honest leaders' terms were not judged | The same plans under every verdict | The faults were fixed | Stricter |
| `a_missing_block_is_taken_for_older…` | 1, 3, 4, 7, 11, 12, 13 | 1, 1, 4, 4, 4, 12, 13 | For a while blocks did not need to be an interval apart. They do again (81287af), but every block of a gap still counts as recent, by choice | The values are exact, and err towards keeping and fetching more, so they hide no loss. Three are lower than they need be. A later check rejected the old reason and the test's comment, which had become untrue. Both are mended as it asked |
| The times of cuts in `chain/tests.rs` | From `Turn` | The parent's and an interval | View 1 starts a term | The times are the same. The voter's test of a block that is 1 ms early is unchanged |
| The fence's tests in `node` and `core` | Views below 100, and one to a leader | 5,000 views later, or with terms of one view. New tables have terms of 1,000 | The first two terms are blank | Every case and assertion remains |
| The fence's model | `by_a_floor_of_c_plus_one` had one view to a term. The rule for terms was the model's own | It has three. Tests were merged and renamed, and they weaken the node's `Floor` | With one view, c + 1 is excluded anyway | Every weakening must still give a counterexample. The sound networks are larger, and have two more properties |
| The tests of `endpoints.rs`, but for the one above | A doubling pause before a trial. An older request's proof restores nobody. A third may be avoided | A penalty for each spoiled request, which no proof lifts. Half may be avoided | A liar that seldom fails must pay each time | Obsolete. `pacing` is unchanged, and bounds how soon a third are left and taken back. `liars.rs` bounds what they are sent |
| The model behind `pacing` | | Its gateways state their queues | Real ones do | No assertion changed, and `Plead` lies about its queue |
| Four tests in `lanes/tests/repairing.rs`; garbage on the lanes' channels | | Shared set-up; the rows above that are now closed | | The same assertions, and more in `a_false_end_to_an_answer…` |
| `a_buried_transfer_is_in_the_block_after…` | 350 ms to be ready | 250 ms | The constant was replaced | Stricter: more steps are owed the earlier block |

## The two attacks

Each was run with the seed that it first had, and with the one that it has now. A seed decides where the liars stand in the leaders' order.
These runs were on the old lanes.

| Lies | Seed | Longest commit gap, s | Longest wait, s | Less what is excused, s |
|---|---|---|---|---|
| `slow-quorum,slow-answers,bare-quorum,crumb-flood` | 5; 10 | 3.5; 3.6 | **6.8; 5.9** | 3.4; 3.7 |
| `scatter,crumb-flood,slow-answers` | 8; 11 | 1.6; 1.4 | 4.2; **6.1** | 1.6; 2.1 |
| `bury`, for comparison | 0 | 0.7 | **10.0** | 1.5 |

So they passed only because time at lying gateways was excused. With terms, five liars in a row and no excuses, the three wait 3.4, 2.5 and 2.5 s.

## Bugs that no test caught

The same review planted bugs by hand, and the tests of `core` and `ledger` missed these six. Each was planted again, and now fails one test.

| Bug | The test in `crates/core/src` that catches it |
|---|---|
| A voter skips the signature of the first sender that it has not checked. A leader could forge a payment from account 0, and 200 seeds missed that too | `voter`: `a_forgery_makes_a_cut_invalid_whichever_account_it_is_from_and_wherever_it_is`, since the lanes were rebuilt |
| A voter takes a parent that is not notarized | `voter`: `a_parent_that_is_in_the_tree_is_waited_for_until_it_is_notarized` |
| The fence ignores a lost vote in the first open view | `sync/fence`: `a_journal_that_lacks_a_vote_in_the_first_open_view_is_old` |
| A journal never has a gap | `sync/fence`: `a_journal_has_a_gap_if_it_lacks_the_certificate_that_one_of_its_votes_needed` |
| A read's bound takes one answer too few | `sync/freshness.rs`: `a_reads_bound_is_the_lowest_height_that_a_whole_quorum_has_not_gone_beyond` |
| A debtor's turn is not halved | `mempool`: `an_address_in_debt_gets_half_as_much_of_the_lane_as_one_that_is_not` |

## When the known bugs were fixed

Each change to a test, verdict, plan, lie, planted bug, alert's test or check from outside was checked by a second person, who wrote none of them and read the differences.
Almost no test was run for this. "Which is new" marks a test that was written with one of these fixes and changed afterwards.

### Rejected, or accepted only in part

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| `a_backlog_from_bulk_clients_does_not_crowd_out_single_fares` | Began to count shares as soon as the clients had backlogs | First waits until each has been served twice more. The bound, the load and the spans are the same | It counted what the first client had put in empty lanes [before the others offered anything](bugs/bug-client-avoids-an-honest-gateway.md) | **Rejected.** Leaving out what was already in the lanes is fair, but each of the two waits may last 120 s, and ends only when the worst-served client is served. So a client that is starved as the overload begins is waited for and never judged, and 8 s of starvation was the bug. The fares begin later too. A start that is not judged was refused once before, in the first table. It was open until the wait is a fixed two or three blocks, whoever is served in them, and the fares begin when they did. **Mended:** the fares begin as soon as the backlog has built up, and shares are counted from three blocks later, whoever is served in them. It passed 8 runs of 8, on 9 or 12 cores, and the least share was 96% of an equal one |
| Python: `test_the_rows_sent_at_once_follow_how_fast_they_arrive`, which is new | A round trip of 10 ms, a slow link first, and at most 1 s of rows | Also 0.6 and 1.1 s, a fast link first, and at most 1 s and three round trips | It missed a fault on long round trips | **Rejected.** The long round trips are a gain, but the case that went now fails. On a link that takes 300 rows a second from the start, the client keeps sending 1,024 at once, where the old bound was 300, since it takes the upload's time for distance. **Mended:** the client takes distance only from requests of a few rows. The slow link comes first again, with the old bound at 10 ms |
| `assert_held_up` in `simulate/tests/leaders.rs`, for `slow-proposal`, `postpone` and `slow-quorum` | Two liars hold the chain up for under 1.82 s | Under 2.42 s. They take about 2.0 s. For `stall` it falls to 1.42 s | Blocks are an interval apart again (A1), so each liar that leaves a block costs that interval | **Accepted in part.** The old 1.82 s cannot be kept together with A1, [the cost is recorded](bugs/bug-blocks-under-an-interval-apart.md), and the 5 s of the verdict on waiting did not move. The new range is **rejected.** It is 0.95 to 2.42 s around 2.0 s, so a further delay of 0.4 s passes, and so does a lie that has lost half of its harm. Only `postpone`'s time is on record, and `stall` was already held to 1.35 s. It was open until each lie has a range of its own, within about 0.15 s of what it takes. The runs are deterministic. **Mended:** each lie must be within 0.14 s of what it takes: 1.11 s for `stall`, 1.924 s for `slow-proposal`, and 1.96 s for `postpone` and `slow-quorum` |
| `a_peer_whose_height_is_pruned_here_is_shown_the_last_landmark_below_it` | Asked about heights 9, 49 and 899 | 8, 48 and 898 | Its made-up blocks do not name their parents, and a neighbouring landmark now rightly conflicts with such a block | **Accepted in part,** though another checker accepted it whole. The made-up blocks were wrong, but the test stepped round them. It has lost the heights just below a landmark, so an answer that is one too high passes, and so does a halt on a true neighbour. It was open until its blocks name their parents and it asks about 9, 49 and 899 again. **Mended:** its blocks form a true chain, and it asks about 9, 49 and 899 again. It compares whole headers, and the node must not halt |
| `a_wiped_validator_votes_before_its_history_is_back_if_the_chain_needs_it`, which is new | The validator must log that the chain stands still | Only if it still lacks 100 blocks when the second validator crashes | On a crowded machine its history could be back first, and the line never came | **Rejected.** The race was real, but a run that misses the scene now passes without trying the rule, and says nothing. It was open until it wipes the validator again when too few are missing, fails after a few misses, and always demands the line. **Mended:** if under 100 blocks are missing, it lets the chain grow and wipes the validator again, and five misses fail. It always demands the line, logged since the last wipe |
| `a_validator_lured_into_a_slow_snapshot…`, which is new | Every node had snapshots, and the victim was deaf until it was lured | Only the liar has them. The victim is healed while a request times out, up to ten times | A node now fetches no snapshot without a quorum | **Accepted in part.** The ten attempts set the scene, and do not repeat the check. But each wait allows 120 s, about what the bug took, so a victim that stopped the chain for 100 s would pass. It was open until the recovery is bounded at some seconds. **Mended:** within 30 s of its healing, the victim must have caught up and the chain must have gone six blocks further. That took 6 to 8 s in five runs |
| `a_lone_follower_proves_whether_a_payment…`, which is new | `resolve --through` a height. Beyond the blocks that the node has, it "cannot tell" | `resolve --in-export`, with the same three answers, and a second chain in place of the missing blocks | A height does not say which chain is meant | **Accepted in part,** though another checker accepted it whole. The second chain is stricter. No case now asks a node of the right chain that lacks some of the blocks, where "not in blocks" could have a payment made twice. **Mended:** it now asks a validator that was stopped before the payment |

### Accepted as they are

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| `a_seed_and_the_burn_rounds_decide_every_byte` | 13 files | 21 files | `init` leaves a mark and a label for each validator | **Accepted.** Only the count changed, and the comparison of bytes now covers the new files too |
| `a_node_that_cannot_write_exits_with_a_failure_and_says_why` | Made `data` | Uses the one that `init` made | The same | **Accepted.** Only a `create_dir` that would now fail went. The fault and the assertions are the same |
| The simulation's seeds, and `early-loss.ron` | Machines began on empty disks. Faults waited for first votes, and the plan had to reach `loss_refused_before_a_first_vote` | They begin with the mark, some late. No fault waits, the loss is carried out, and the plan has to reach `loss_before_a_first_vote` | The rule hid a bug | **Accepted.** It is stricter, and late starts are drawn after the other draws. No seed now launches on empty disks, as a real key with no mark still does |
| `gaps.rs`, the follower that is exported twice; `found` in `last_resort.rs` | Both exports went to one folder. `join` had no list of accounts | Each has its own folder. `join` is given the list | `export` no longer replaces an archive, and `join` demands a list. No assertion changed | **Accepted.** Both exports must still hold 120 transfers, and `join` only gained `--accounts` |
| `a_follower_fetches_what_lies_below_blocks_that_no_node_has` | Validators pruned while both followers were down | A third follower runs until they have pruned, and is then killed. Every check is kept | Validators now prune nothing that no follower holds | **Accepted.** The spare is killed before the other two start, so the gap is still on no running node. Three checks were added |
| `a_follower_knows_a_longer_chain_that_has_pruned_every_height_they_share` | The same, with its one follower down | A second follower is wiped with the validators, and killed once they have pruned. Every check is kept | The same | **Accepted.** The spare is killed before the old follower returns, so no running node has a shared height |
| `plans/dropped-snapshots.ron` | Four validators, and the only follower was wiped while they pruned | Seven validators and no follower. Validator 4 is wiped, with the same liar, times and path to reach. The old plan must still pass, in `past-failures/` | Validators no longer prune while their only follower recovers, so the old plan could not reach its path | **Accepted.** It must reach the same path, and the old plan is kept. No plan now has a *follower* fetch a snapshot during pruning, which can still happen with two |
| `a_mistake_in_the_configuration_is_reported_by_name` | Replaced `"12m"` with `"soon"` | Replaces `"forever"` | The default changed | **Accepted.** The same mistake and the same message |
| `HistoryMissing` in `alerts.test.yml` | A wiped validator raised no alert | It must raise one | The old case pinned the bug | **Accepted.** It is stricter, and the short gap that must raise nothing is kept |
| `a_log_of_another_version_or_network_is_refused_and_left_alone`, `a_data_folder_of_the_format_before_lanes_is_refused_under_a_new_genesis` | The messages named formats 4 and 3 | They name 5 and 4 | The format changed | **Accepted.** Only the numbers changed |
| The tests in `rpc/statements/index.rs` | `write(lines, covered)` | `write(height, lines, covered)`, with the same checks | Each write leaves a mark for its block | **Accepted.** One more argument, and the same checks |
| `a_bad_signature_takes_the_word_of_more_nodes_than_can_lie`, Python's `test_a_refusal_takes_more_nodes_than_can_lie` and `test_what_cannot_be_paid_ends_in_a_certain_no`, and the replay in `last_resort.rs` | f + 1 listed nodes made a bad signature `Refused` | It is `Unknown` with that reason, whatever their number | They pinned [a bug](bugs/bug-refused-but-paid.md) | **Accepted.** They pinned an outcome that could pay twice. The new ones demand the reason, and that a liar under many names cannot keep a certificate back. Python's forged row moved to `test_bytes_of_another_network…`, and a low fee limit took its place |
| `a_sponsored_account_pays_with_its_own_key…` | `pay` with the wrong key exits with 3 | With 4, and the same reason | The same | **Accepted.** Only the exit code changed |
| The simulation's verdict that a transfer which expires in the calm gets an outcome | A forgery had to end as `Refused` | It has to end as `Unknown` with `bad_signature` as the reason. Only bytes that are truly forged may | The same | **Accepted.** It takes both that reason and the rig's own check of the signature, and the bytes must still be in no block |
| `test_a_balance_is_what_is_proved_and_no_older_than_asked` | One honest node behind three bad ones | f + 1 honest nodes behind the same three | [A balance needs f + 1 answers](bugs/bug-stale-balance-called-verified.md) | **Accepted.** The three bad nodes and every assertion stay. That one honest node is no longer enough is a real cost, and is documented |
| `a_journal_that_this_engine_did_not_write_counts_as_empty` | Another validator's journal counted as empty | That case is `another_validators_journal_stops_the_node_and_stays_as_it_is`. The others must also be found set aside | It pinned the deletion of another node's journal | **Accepted.** The two remaining cases keep their check and gain one. The third moved to a stricter test |
| `a_conflict_met_just_before_a_snapshot_is_remembered_after_a_restart` | Called `may_skip_to` | Calls `tie_own_blocks`, and expects `Halted` | The comparison with peers moved there, before the fetch | **Accepted.** The same set-up and checks, and `Halted` is more exact than `false` |
| Python: `test_what_a_full_network_refused_is_sent_again_oldest_first` | Eight single calls are eight requests, and are sent again in order of expiry | Eight calls of 1,024 are refused, and every row is then sent in order of expiry, one request at a time | Calls now share requests | **Accepted.** It checks the order of every row. It replaces `Uplink.room` and `FULL_FOR`, so order with the real window is checked only for a first request |
| Python: `test_a_bad_node_neither_stops_a_payment…`, `test_no_number_of_unsigned_refusals…` and `test_payments_get_past_a_paused_validator` | Concurrent calls, so that each began at another node | Calls one after another, which take the nodes in turn | Concurrent calls would share one request, and might not meet the bad node | **Accepted.** Calls in turn do meet the bad node. `test_no_number_of…` makes 2 calls where it made 5, and the second always passes all four liars |
| `empty_blocks_that_are_committed_do_not_save_their_leader` | 6 rides a block | 60, with the same seed and bounds | Its lower bound shows that the lie does harm, and needs a ride within about 0.1 s of the last honest cut. With 6 that was chance, and the round of questions for submissions moved it: the longest wait was 684 ms. It is now 1,103 ms, and the upper bound is harder to keep | **Accepted.** Only the rides change. Its upper bound was raised later: see `assert_held_up` above |
| The planted bug `lease-long` | The lease lasts three periods | And submissions skip their round of questions | With that round, a long lease admits nothing | **Accepted.** A long lease alone now has no planted bug, though `/v1/ready` still rests on the lease |
| `QuorumAtRisk` in `alerts.test.yml` | By `tollway_validators_heard` | By `tollway_validators_voting` | The alert changed | **Accepted.** The values and expectations are the same |
| `a_validator_offers_forwarders_the_room_that_its_queue_leaves_or_else_their_next_turns` | With 2,000 queued by followers, the offer is 0 | It is 200 | That row pinned [a bug](bugs/bug-forwarder-ignores-offers.md) | **Accepted.** It is still an exact value, and `a_forwarder_that_ignores_offers…` checks the new rule |
| `a_validator_given_headers_without_finalizations_fetches_them` | Wiped the validator without end, until it asked the liar | Fails after 40 wipes | It could hang | **Accepted.** Every wipe has the same check, a pass still needs the liar to have been asked, and the last verdict is the same. The cap only turns a hang into a failure. Its odds assume that the three peers are asked alike, which nothing shows |
| `only_a_keys_first_join_of_a_network_says_that_it_has_not_voted` | A kept key was marked on a new genesis | Replaced by `join_notes_that_a_key_has_not_voted_only_if_it_is_new_or_the_operator_says_so`: that takes `--first-time`, and three ways to a false mark are refused | The list of networks could be fooled | **Accepted.** The case that changed sides was the unsafe one, and the key that joins again is still refused a mark. The warning is checked too. Only a unit test of the fence now has a second network. The original folder of a key whose copy has joined is left to a `known_bug` test |
| `blackbox/check.py`, R4 | Votes conflict only within a view | Also, no *finalize* after a *nullify* in the same term | Leaders have terms | **Accepted.** It only adds a verdict |
| `blackbox/suite.py`, `late` and `late-betrayed` | The liar also stalled | It tells `false-testimony`, or `false-balances` | With terms, a stalling leader and a validator yet to start are two faults of four, so the chain never began and `late` tested nothing | **Accepted.** The loads and verdicts are the same, and `late-betrayed` failed with these lies before the fix for late starters |
| `a_block_is_an_interval_after_its_parent_unless_its_leader_is_new` | A term's first block may be 1 ms after its parent | `a_terms_first_block_is_an_interval_after_its_parent_like_any_other` | It pinned the bug | **Accepted.** It is stricter: it tries a ballot on both sides of the limit, and every simulated block is now held to the interval too |
| `expire_in_an_outage`, for two tests in `load/expiry.rs` | Paused three validators, and then had the fourth accept 500 transfers | Has them accepted just after a block, and pauses the three before the next is due. If it was too late for that, it sets the scene again | It relied on a node admitting transfers with no quorum, which was a bug. The outage and every check are the same | **Accepted.** Only the scene is tried again, by the clock and before any check, and ten misses fail. All 500 must still be accepted, no block is due before the pause, and the outage is as long. As before, only the first of the two tests shows that they expired |
| `a_validator_that_finds_another_chains_snapshot_in_its_folder_halts` | Had to be halted by its second answer. It took the snapshots after 50 blocks | Waits for the halt, with every other node down. It takes them once one is whole | Nothing orders that check before the API's start, so it could fail by chance | **Accepted.** It is alone, so only its own files can halt it, and it must still keep its blocks |
| `blackbox/run.py`, the `proxy` run | The nodes knew nothing of the proxy | It is listed in `api.proxies` | That setting is the fix. The load and the verdicts are the same | **Accepted.** Only the setting is added. Behind a proxy that is not listed, clients still share one share. That run is **back,** as `unlisted-proxy` |
| The lies `bury` and `scatter`, and their tests in `lies/joint.rs` | A batch that replaced an expired one had any date | It is dated as an honest one is. The lanes must stay open, and in joint attacks no payment may expire | Two dates in one place got the lane closed, which ended the lie | **Accepted.** The lies last longer, and the limits are the same |
| The leaders' lies that are timed against the deadline | A new leader's bound ran from its term's start | From when its first cut is due | The nodes' rule changed | **Accepted.** The liars use the time that the rule now gives them |
| The simulation's bulk clients | Their fares were never owed a place | They are, where the network carries their rate | Expired fares hid starvation | **Accepted.** Stricter |
| The fence's model | Every validator voted from the start | Some may start late, and one that is asking or fenced may restart | Late starters | **Accepted.** It only adds states |
| `a_block_is_kept_until_a_follower_holds_it…`, which is new | The validator's own blocks had a hole, and one follower held 30 to 35 | They have none, and it holds 21 to 35 | The rule changed | **Accepted.** The new rule keeps more |
| `stray_names_do_not_cost_a_validator_its_vote_journal`, which is new | A stray file must be found in `strays/` | That is not asserted | Strays are passed over, and the folder went | **Accepted.** Nothing in it now checks that a stray file is left alone |
| `each_greedy_source_gets_half…`; `Overloaded` in `alerts.test.yml` | | Moved to `quota/tests.rs`; a new summary, and one more case | Quotas and the alert were rebuilt | **Accepted.** The checks are the same. The first one's holders cannot be closed, unlike real connections, which the test after it has |
| `a_step_forward_is_believed_once_it_has_lasted…`, which is new | A large step is doubted for 300 s | For 10 s, and the small step is 5 s, not 10 | A corrected clock held payments up for minutes | **Accepted.** Both edges are still exact. It is the protection that shrank, and a `known_bug` test shows what a block dated ahead then does |
| `fork_and_prune` in `second_chain.rs`, which is new | The new branch could be behind in views | It is stalled until it is ahead | A branch that is behind gives itself away | **Accepted.** It is the harder case, and the checks are the same |
| Three new tests in `last_resort.rs` and `durability.rs` that export at an early height | The default interval between snapshots | An hour | No state is kept below the newest snapshot, so they could fail by chance | **Accepted.** No assertion depends on it |
| `the_backlog_goes_on_at_once…` and `a_read_over_a_slow_link…`, which are new; the tests of the fence, the API, the store and the fuzzers | | The first moved to `hedging.rs`. New names, fields and set-up | Functions and messages changed | **Accepted.** The same numbers and assertions |
| `Attack::until_told`, for `blocks_shown_to_a_minority_do_not_fill_their_disks` and the test of overfull blocks | Paused each honest leader as soon as it led, so that nothing committed for minutes | Lets each commit one block first | Validators now wait longer for leaders while nothing commits, [for slow disks](bugs/bug-slow-disks-outlast-every-view.md). Deposing then took 2.8 s and not 1.75, and the first test ran out of time in two runs of two. Its limits, its 20 lies and its bound are the same | **Accepted.** The lies, the bound and the time limits are unchanged, and the old scene had two faults of four. The overfull test's 5 s no longer faces pauses back to back. |
| `ensure_no_honest_lane_was_closed`, in trials with floods | No lane may be closed unless the lie is `fork-lane` | A flooding liar's own may be. In every trial, each closed lane must now have a logged proof, and each proof must name a liar | `a_lane_of_forgeries…` failed once. The saved proof showed two of the liar's own batches in one place, born 250 ms apart, which those floods sign at every block | **Accepted.** The test was wrong, and an honest lane's closure still fails it. |
| `a_leader_whose_blocks_would_take_too_long_to_execute_loses_its_term` | The last eviction of the run is the liar's | The first term to end after the refused block is the liar's | It failed twice on later evictions of honest leaders, once at a load average of 160 | **Rejected, and put back.** It was weaker. In the other run the machine's clock had jumped by 16.6 s just before those evictions |
| The joint lies, in `.config/nextest.toml` | Each reserved 6 cores | 10 | They have up to 52 nodes | The checker notes that this changes what runs beside them. No limit, load or check changed |
| `LocalNetwork::depose_unless`, in every test of a lying leader | Paused whoever the first liar said was leading | Also waits until a quorum says so | It could [make f + 1 faults](bugs/bug-test-pauses-a-second-validator.md) | Accepted. A skipped pause can time a test out, but not pass it |
| `.config/nextest.toml` | Tests ran in the order of their names. The joint lies reserved 10 cores, those of overload 12 and the simulations 16 | Simulations and models run first, and reserve 12. The six largest joint lies run alone, and those of overload reserve 16 | [They had fewer cores than they need](bugs/bug-large-networks-share-the-cores.md) | Accepted. No bound, filter or retry changed |
| `known_bug_a_validator_knows_a_pruned_fork_though_no_peer_remembers_its_beginning` | The peers lost `landmarks`, and the node had to halt | `a_validator_joins_no_pruned_fork_though…`: they lose `headers`. It must not join or give a balance, and must halt once one peer has them back | [Fixed](bugs/bug-returning-node-joins-another-chain.md). With no header anywhere, nothing can prove a conflict, so the node waits | Accepted by two checkers. It still forbids joining and balances, and demands the halt once a peer has the headers |
| `a_node_leaves_its_blocks_for_a_snapshot_only_once_a_quorum_has_compared_chains`, `a_peer_whose_height_is_pruned_here_is_shown_the_last_landmark_below_it`, `a_block_that_is_later_than_a_higher_landmark_is_answered_with_it_and_halts_the_node` | Tested landmarks, and a quorum's word | `…only_if_hashes_lead_from_it_to_them`, `blocks_from_before_a_choice_are_tied…` and `a_peers_block_is_compared_with_the_header_that_outlives_this_nodes_own` | Both were replaced by a proof, and one row pinned the bug | Accepted by two checkers. The mechanism is gone, and the old case of a pruned height was the bug |
| `a_conflict_met_just_before_a_snapshot_is_remembered_after_a_restart` | Peers' answers showed the conflict | The snapshot's proof does | The function that it called is gone. The checks are the same | Accepted by two checkers. The checks after the restart are the same |
| `known_bug_the_folder_that_keygen_made_vouches_for_nothing_once_a_copy_has_joined` | `join` must leave no mark | `…once_a_copy_has_run`: the node must find the mark false. `a_key_that_is_marked_as_unused_a_second_time_never_signs_twice` checks the votes | No offline command can know. [The other validators do](bugs/bug-late-starter-stops-the-chain.md) | Accepted by two checkers. This one checks only a log line, but the simulation checks the votes |
| The simulation's twins | Both started with the mark alone | Both also have the same debut | Otherwise the second would be found out, and would equivocate less | Accepted by two checkers. The twins are as harmful as they were |
| `keep_loading`, in `blackbox/nemesis.py` | Each later spell of load was started 3 s before its first row | 12 s before. The rows' times are the same | On slow cores up to half of the spells were not ready in time, and did not run | Accepted. Only when the process starts changed |
| `known_bug_the_engine_keeps_every_view_for_as_long_as_nothing_commits` | Expected to fail: no file at all is added to the vote journal from 200 s to 400 s | `the_vote_journal_levels_off_while_nothing_commits…`: at most 55, 40, 25 and 16 in four such spans, where there were 112 in each, and payments go on within 20 s of a return. A table bounds a century at 1,000 terms | Terms cannot stop altogether, [or the chain might never go on](bugs/bug-uncommitted-blocks-pile-up.md) | Accepted by two checkers as a true record. One notes that the limits look fitted to one seed, and that the journal still grows, slowly |
| The `steady` runs of `blackbox/` | The seed picked the liars | They are the first leaders | An independent tester saw that they led at most 1 block of over 400, and wrote this change | Accepted. As many liars, and no check changed |
| `a_return_brings_a_round_of_usual_terms_and_a_finalization_ends_the_rest`, which is new | Jumped from term to term with the clock standing still | Goes through every term, in the usual time. The same results are demanded | Terms that are only run through no longer count | Accepted. Only the helper changed |

## Found without a row

Someone who wrote none of the code [compared the tests with c475940 file by file](changed-tests-by-file.md), and found these.

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| Python: `test_top_ups_outspend_the_opening_balance…` (8a7dcd92, f346fe1e) | Ran the example as it is | Runs it with every balance saying that nothing can be spent | The example trusted one node's word for that figure | Accepted. The load and every assertion are the same, and the example no longer reads the figure. This test no longer has a run without the lie |
| `a_closed_lane_is_not_kept_cut_or_counted_until_it_opens_again` (632bf1ba) | The lane opens 7,200 intervals after the block at which it closed | It opens 7,200 intervals after time zero | A lane now opens at a round time, the same at every node | Accepted. Both sides of the edge are still exact. A closing now lasts 3,600 to 7,200 intervals, which the row on `a_proof_that_is_about_to_lapse…` does not say. Both tests use a proof from early in its period, so neither has the shortest closing |
| The lie `request-flood` (0f6fe3ce) | Asked for the newest block and its batches by hash | Gives no height for the block, and height 1 for its batches | Requests gained a height, by which old blocks are found | Accepted. The newest block is found by its hash, so the same answers are owed. The flood has none of the new kinds of request, such as those for ancestors and signed heights |
| `a_slow_disk_counts_only_if_every_quorum_has_one`, which is new, now `…every_quorum_of_voters_has_one` (ea63bb70) | A validator with no figure was silent | It answers, and is not voting | The rule counts only voters | Accepted. The cases and the expected values are the same. This table no longer has a silent validator |
| The simulation's excuse for open votes (f55c74ab) | Given after any old or damaged disk among other faults | Only if the journal differs and the validator did not notice | The wider excuse could hide bugs | Accepted as stricter |

## Names that went

So that each can be searched for. The verdicts are those of the rows under [terms](#when-leaders-were-given-terms), which describe these tests by group. Nobody has checked them again one by one.

| Gone or renamed | Its row |
|---|---|
| `a_faulty_node_gets_only_trials_until_it_proves_something_new`, `no_more_than_a_third_are_avoided_for_being_slow_and_they_are_the_worst`, `nodes_are_still_tried_when_all_are_down`, `the_pause_before_a_trial_grows_with_how_long_a_node_fails_and_not_how_often`, `a_request_is_left_with_a_node_that_works_through_it_no_slower_than_the_others` | They went when the Rust client's choice of gateways was rewritten. See the rows on `endpoints.rs` and `onset` |
| `by_fewer_blank_views`, `with_terms_by_a_floor_in_a_terms_first_view`, `with_terms_by_an_engine_that_finalizes_in_a_nullified_term`, `with_terms_by_one_blank_term`, `with_terms_by_the_present_check_for_gaps_in_the_journal` | Merged and renamed. See the row on the fence's model |
| `f_validators_lie_and_their_longest_row_is_the_one_asked_for` | See the row that has `f_validators_lie…` |
| `the_lease_is_held_while_a_quorum_has_answered_questions_of_the_last_term` | It now ends in `period`, since a term is a leader's. It had no row |

Three larger searches of the fence's model came with terms, and are ignored like the 11 before them because they take minutes: `with_terms_of_four_views`, `with_terms_on_an_old_disk_that_restarts_twice`
and `with_terms_when_two_validators_are_wiped_in_turn`. They are not tests of open bugs. All 14 have passed since the model gained late starters, with the same numbers of states as before: none of them has a late starter.

## When the clients' last wrong answers were fixed

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| `an_account_is_unknown_only_on_the_word_of_more_nodes_than_can_lie`, now `an_account_is_unknown_only_by_a_state_that_is_proved_fresh` | One honest node and two silent ones gave no verdict | One node that plays back an old state and two silent ones give none | One honest node now brings a quorum's signatures | Accepted. One honest node may now rightly give the verdict |
| `test_a_balance_is_what_is_proved_and_no_older_than_asked`, `test_an_account_is_unknown_by_a_proved_state…`, and the scripted nodes in Rust | f + 1 nodes proved account 0 | One node gives a proof of freshness. The assertions are the same | [The clients ask for that now](bugs/bug-stale-balance-called-verified.md) | Accepted. The assertions are the same |
| Every `join` in `crates/cli/tests/operating`, and the two in `blackbox/commands.py` | Most gave no cards | Each gives the validators' cards. Nothing else changed | [`join` needs them](bugs/bug-genesis-takes-an-account.md) | Accepted. Only cards were added |
| `test_no_number_of_unsigned_refusals_makes_it_safe_to_sign_again` | One delivery of 2 s had to end as `Unknown` with the code | The delivery is repeated while it ends with no refusal heard. Any other outcome fails as before | It failed once on a machine with a load of 400, most likely because no answer came in 2 s. The message was not kept | Accepted narrowly. It is a retry for a failure whose cause is a guess. It cannot hide a false "safe to sign again", but could hide a reason that is sometimes lost |
| `known_bug_a_turn_is_not_kept_by_a_request_that_is_waiting_for_its_connection`, now without its prefix | Expected to fail. An unpolled request waited in `Turns::take`, and another had to get the turn at once | It waits in `Turns::finish`, and another gets the turn within a simulated second | Requests can no longer take a turn themselves, so `take` is gone. The other tests of turns call `take_for` | Accepted by two checkers. A kept turn would never come free |
| Python: `test_the_rows_sent_at_once_follow_how_fast_they_arrive` | The window settles at 1/3 to 1 s of the link, and three round trips | At 3 to 6 s, whatever the round trip | It pinned the old window's aim. [The new one](bugs/bug-python-slow-uplink.md) aims at 5 s of a node's 10, and `test_links.py` checks that fares are paid | Accepted. It is still bounded on both sides, and under a node's 10 s |
| Python: `test_a_backlog_does_not_all_go_on_a_link_that_has_yet_to_carry_anything` | Exactly the oldest 1,024 rows leave | Some leave, at most 256, and they are the oldest | The first window is narrower, and is cut into unequal requests | Accepted. Fewer rows may leave, and they must still be the oldest |
| Python: `test_calls_share_requests_once_all_are_in_use` | The scripted nodes never gave a verdict | They accept each request at once, as real ones do. The assertion is the same | Without verdicts the narrower first window holds the calls back | Accepted. The assertion is the same |
| Python: the model in `test_uplink.py`, and `nodes_that_say` in `test_liars.py` | The first used the old window's methods. The second raised if a client hung up before it had sent a request | The new methods, with the same cases and bounds. The server closes such a connection | The second failed `test_an_old_balance_is_no_answer_even_if_only_the_liar_answers` by chance on a busy machine | Accepted. No assertion changed |
| `slow_leaders_starve_no_client_of_a_half_full_network`, now `slow_leaders_starve_no_client_whose_rate_the_network_carries` | 512 transfers a block under `slow-quorum` | 820. The other lies, the lives and the verdicts are the same | At 512 it [passed without the fix](bugs/bug-slow-leaders-starve-fares.md) | Accepted. One rate went up, and nothing else changed |
| `known_bug_a_backlog_that_one_gateway_took_outlives_the_newer_fares_of_the_others`, now `no_gateway_takes_a_backlog_that_would_expire_there_while_the_others_order_newer_fares` | One gateway had to accept all 800 old fares, and none might expire | What it refuses as `overloaded` is offered to the next gateway, after that one's flood. None may expire, and all 800 must be ordered. The lives and the floods are the same | [The fix](bugs/bug-older-fares-wait.md) is that the gateway does not accept what it may be unable to carry. Without it none is refused, and the test fails as before | **Rejected at first:** the dropped check guarded a client with one gateway, whose fares then expired on real nodes. Accepted by a second checker once that was fixed, with `an_idle_network_orders_the_whole_backlog_of_a_client_that_knows_one_gateway` |
| `a_choice_keeps_the_history_that_only_the_other_chains_follower_has`, which is new | Paid as soon as the chain went on | Waits for the lanes to open first. For a while the payment was left out | Its transfers live 3 s, and lanes are shut for 4 s after a restart | Leaving it out was rejected. Accepted as it now stands |
| `a_slow_disk_is_believed_once_honest_leaders_fail…`, which is new | After a quick finalization the belief is 5 ms | 2 ms, and two more cases | The rule changed | Accepted |
| `known_bug_payments_stop_while_a_liar_withholds_its_votes_and_an_honest_disk_is_very_slow`, which is new | Expected to fail | Split. It must pass for a liar that casts no votes, and is expected to fail for one that never finalizes | Half was fixed | Accepted. The same scene and bounds |
| `a_dead_leader_is_soon_complained_of_though_the_last_syncs_were_very_slow`, which is new | Demanded a complaint | As `…soon_evicted…` it also demands the eviction | It passed while real nodes still waited | Accepted |
| `known_bug_a_validator_that_is_not_heard_says_that_it_votes`, `known_bug_payments_stop_while_every_sync_takes_a_second` and `known_bug_a_connection_is_charged_only_for_what_its_table_can_keep` | Expected to fail | Renamed, and must pass | Fixed | Accepted. The bodies are the same or stricter |
| `use_key`, in the two tests of damaged keys | One transfer reached the validator in a peer's batch | 20 do, one after another | [The validator need not check any one](bugs/bug-test-expects-a-key-to-be-used.md) | Accepted. The assertions are the same. A node that noticed only some of the batches that it checks could now pass, and the failure becomes unlikely, not impossible |
| `known_bug_a_choice_keeps_the_shared_history…` | Expected to fail: block 1 is served after 150 more blocks | Renamed. It waits for the gap to begin above the shared blocks, stops their holder, and compares every hash | Fixed. A count of blocks is a speed | Accepted. It demands every shared hash with their holder stopped, where it demanded block 1. |
| `damaged_first_balances_stop_only_a_node_without_a_snapshot…` and `known_bug_a_node_with_damaged_first_balances…` | The first demanded that a node without a snapshot ends | One test, in which both nodes come to vote, and the log has the advice | The first pinned the bug | Accepted. The dropped demand was the bug, and the advice is still demanded. |
| `files_that_do_not_belong_to_genesis_are_refused` | Two kinds of wrong `accounts.balances` end the node | Moved to `first_balances_that_do_not_belong_to_genesis_are_not_used…`: four nodes say so, do not vote, and begin once the file is right | It pinned the bug | Accepted. Both kinds of damage moved unchanged, and wrong balances must still never be used. |
| `known_bug_a_node_whose_block_log_is_all_overwritten_starts` | Expected to fail: alone, it answers | Renamed. Among its peers it votes and has block 1 again, also with all of `data` overwritten | Fixed | Accepted. It demands more, of two kinds of damage. |
| `known_bug_a_round_that_brings_nothing…` and `known_bug_a_liar_that_gives_one_header…` | Expected to fail | Renamed, with the same bounds. The second's chatter moved to the testbed | Fixed | Accepted. The bounds are the same. |
| `test_known_bug_under_lasting_overload_the_client_gets_a_fair_share`, and its file `test_share.py` | Real nodes. Expected to fail, not strictly, and skipped on a slow machine | `test_under_lasting_overload_the_client_gets_a_fair_share`, against a model of full gateways in virtual time. The same 80%, in seven cases, and it must pass | [It could fail nothing](bugs/bug-python-share-under-overload.md), and on real nodes the share moves with the machine's load | Accepted. The old test could fail nothing, and the new one keeps 80% and fails on the old code. No test now runs it on real nodes. |
| `test_known_bug_a_backlog_is_paid_though_every_request_takes_seconds_to_connect` and `test_known_bug_a_liar_that_refuses_rows_unread_does_not_take_a_slow_link` | Expected to fail. The model of the link closed an idle connection after 5 s | Renamed, and must pass. The model closes one when the client's transport is told to | Fixed. The 5 s were the transport's default, which the fix changes | Accepted. The bodies are the same, and both fail on the old code. |
| `test_what_a_full_network_refused_is_sent_again_oldest_first_one_request_at_a_time` | | Also sets `PORTION_INTERVALS` to 600 | A full node now gets its next request after a time even if the last is unanswered, which a stalled machine could reach | Accepted, but not as strict: one request at a time now holds only with the clock off, since the fix gives that rule up. No test asserts the order with the real setting. |
| `known_bug_a_validator_whose_disk_hangs…` | Expected to fail. One hang of an hour, to be shown within 50 s | Renamed, and must pass. Eight hangs of 30 s, each to be shown within 15 s, and then a payment | [Fixed](bugs/bug-hung-disk-says-voting.md). The hang has to end for the recovery to be checked | Accepted. The limit fell from 50 s to 15 s, and it demands more. It hangs the whole disk only. |
| `known_bug_payments_stop_while_a_liar_never_finalizes…` | Expected to fail | Renamed, and must pass. The body is the same | [Fixed, but for a first pause](bugs/bug-slow-disks-outlast-every-view.md), which has a new such test | Accepted. Only the name and `should_panic` changed. Its first pause has a `known_bug_` test of its own. |
| `validators_that_restart_just_as_a_repeated_block_commits_go_on` | The outage lasted 30 s | It lasts until 32 blocks are uncommitted, and 30 s more | Leaders no longer run ahead, so 30 s might not have led to a repeat | Accepted. It adds a wait, and keeps every check. |
| The rig's `false-freshness` liar | Every signed height had a bad signature | One in four has. The rest are false and validly signed | [It tested little](bugs/bug-liar-delays-proofs-of-freshness.md) | Accepted. Bad signatures remain, and three signed lies are added. |
| `Scene::submit`, in the simulated tests of slow validators | A fare that was ordered between two tries was `duplicate` for good, and counted as unpaid | Its certificate is then looked up | `payments_go_on_while_every_quorum_has_a_very_slow_disk` failed once other random numbers were drawn, with its fare ordered after 3 s. Seed 9 did so before. Seeds, deadlines and the demand for a certificate are the same | Accepted. A duplicate counts only if its look-up gives a certificate. |
| `known_bug_a_backlog_crosses_a_link_that_is_too_slow_for_the_least_window` | Expected to fail, at 140 rows a second | Renamed, and must pass. Also at 110 and 180, and with a silent node | Fixed | Accepted as stricter, by two checkers. One rejected the reason: on real nodes it is not fixed. So the bug is open again, with a new `known_bug_` test. |
| `test_known_bug_two_liars_that_refuse_rows_unread_do_not_take_the_slowest_link`, which is new | Expected to fail | Renamed, and must pass | It passes, as do 60 other seeds, since a small network's idle connections are closed after 5 s again | Accepted. Only the name and the mark changed. |
| `a_label_that_cannot_be_read_is_written_again`, `a_journal_that_cannot_be_read_is_kept_aside_whole_and_no_mark_vouches_for_the_next` | Passed | Two `known_bug_` tests, for the label and the journal | [Their fix was undone](bugs/bug-unreadable-journal-stops-every-start.md) | Accepted. Both went with the code that they tested. The `known_bug_` test of the journal is weaker, since it fails reads below the process. |
| `known_bug_an_export_notices_that_the_log_has_been_cut_back…` | Expected to fail: some later commit is known | Renamed. It also deletes the files, and demands the certified height and `leaves_out_transfers` | [Fixed](bugs/bug-export-hides-a-damaged-last-block.md) | Accepted as stricter. |
| `a_validator_holds_nothing_for_a_follower_on_account…` | | Its follower also serves headers | [Validators now ask for them](bugs/bug-other-chains-follower-releases-blocks.md) | Accepted. The cases and the expected values are the same. |
| The planted bug `stallers-asked-again` | Forgot who had stalled | Also turns off the preference for quick peers | That preference covers for the first fault | Noted by a checker: it no longer shows that the first alone is caught. |
| `no_lane_is_checked_much_deeper_than_the_next_two_blocks_can_take_it` | Tested a new rule | Deleted | [The rule was undone](bugs/bug-backlog-after-outage.md) | Accepted. The lanes are exactly as before it, and the bug has its `known_bug_` test. |
| `the_highest_header_is_found_below_a_damaged_end` and `headers_that_cannot_be_read_still_show_how_far_the_chain_went` | The highest sound header, or the length if none can be read | `the_file_shows_how_far_the_chain_went_though_its_end_is_damaged` | The export goes by the length, and reads nothing | Accepted. The new answer is the safer one. The second test would still pass, and keeping it would have been better. |
| `a_validator_that_does_not_vote_for_another_reason_hides_no_slow_disk` | That validator says 20 ms more than the voters, up to 120 | It says 20 ms | [Such a validator now says 0](bugs/bug-liar-sets-the-bound.md) | Rejected at first, since one that had diverged or lagged in execution still gave its figure. That was mended, and a second checker accepted it by reading. No test has those two cases. |
| `blackbox/`: the start of a run with load | The first load had 2 to 3 s to get ready, and faults began at 5 s | It has 11 to 12 s, as later ones do, and faults begin at 14 s | It missed its start in every check, so that runs had no load. Faults still begin 2 to 3 s into it | Accepted. Only the timing changes, and in a trial the faults began 2.6 s into the load. |
| `known_bug_a_backlog_crosses_a_link_of_an_eighth_of_a_megabit…` | Expected to fail, with 18 s of fares at 140 rows a second | That case must pass. `…of_a_seventh_of_a_megabit…` is expected to fail, with 20 s at 160 | [Holding back small retries](bugs/bug-rust-client-jams-after-an-outage.md) cured that case in the model, but not the bug on real nodes | Accepted, by reading. The old case is unchanged. At 0.14 Mbit/s real nodes still missed 26% of a backlog, so the passing test claims more than is true outside the model. |
| `the_recipe_for_mending_files_from_a_backup_cuts_none_short…` | Ran a script of the guide | Deleted | [The script was unsafe, and is gone](bugs/bug-restore-mends-nothing.md) | Accepted. It only ran the guide's script, which is gone. No test covers mending from a backup from end to end. |
| `blackbox/check.py`: a status of `unknown` or `pending` | Looked the transfer up by its bytes | By its sender, id and expiry, as the request does | It could not judge reports about miscopied transfers, and so missed a doctored record | Accepted, as stricter. |
| The helper `statement` in `crates/cli/tests/operating/history.rs` | Every page claims the blocks from 1 to the height | The pages' claims join up over those blocks | [A page claims only its own blocks](bugs/bug-statement-pages-claim-missing-lines.md) | Accepted. The first must still start at block 1, and the last reach the height. |
| `commits_that_a_slow_node_publishes_together_outlive_a_power_cut` | Cut the power once the store was two blocks ahead of a published one | The store must also have been that far at the block published before. The assertions and seeds are the same | After a change of schedule it cut between two groups, and asked for the header of a block that was not yet published | Accepted, as at least as strict. It caught five planted faults in the group's sync, with every seed with which the old one did. |
| `filled` in `blackbox/nemesis.py` | Read the claim of account 0's newest line | Reads that of an account with no lines | The same | Accepted. Its one page claims the whole run, and is refused at a hole. |
| `known_bug_light_clients_are_served_promptly_under_overload_with_k_0` | Expected to fail | Must pass, without its prefix. Its plan moved to `past-failures` | [The bug is fixed in most seeds](bugs/bug-light-clients-wait-with-k-0.md) | Accepted. The plan, the 24 seeds and the bound are the same. The margin is thin, so a change of schedule may tip one over. |

## Since 0.1.0

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| `scripts/test-api` | A random seed. A request that breaks the schema must get one of schemathesis's usual refusals | The seed that failed, fixed. A POST may also get 413 | The node rightly refuses a body over 4 MB as `oversized` before it counts the transfers. With seed 134585301150383973669353471460958739958 the old check failed on 0.1.0 | Accepted. 413 is the documented answer, and is still a refusal. The seed is the one that failed. Other seeds are now tried only by hand |
| `light_clients_are_served_promptly_under_overload_with_k_0` | 24 seeds, every verdict | The same plan, seeds and bounds, but a light fare offered in the flood's first two blocks is not timed | That wait is an open bug, which shows in one seed of 200, so one harmless change of schedule in nine failed this test. The fixed bug has two forced scenes | **Rejected.** No test bounds a wait in those two blocks any more: ten blocks in every seed would pass. The old form passed on all 24 seeds at 9c8bf32 |
| `light_clients_are_served_promptly_under_overload_with_k_0`, second form | 24 seeds, every verdict | The same, but in one seed at most, a light fare offered in the flood's first two blocks may wait up to four blocks | The same. These are the bounds that the rejection asked for | Accepted, though not as strict as in 0.1.0. The allowance is the size of the open bug, and goes when that is fixed |
| `known_bug_no_light_client_loses_a_block_as_a_flood_begins_with_k_0` | Seed 124 must fail | With 150 riders a block in place of 6, one of up to 144 seeds must fail, and only at the flood's beginning | Any change of schedule hid the bug from that seed | Accepted. It must still fail, and for that verdict alone |
| `known_bug_every_validator_votes_in_time_for_some_block_of_50_ms_beside_a_liar` | One of seeds 1, 5 and 7 must fail | One of up to 240 must | The same | Accepted. The plan and the failure are the same, and a fix must now pass 240 seeds |
| Every test in `recovery/second_chain.rs` that wipes or restores, two in `operating/last_resort.rs`, and `no_restart_begins_a_real_network_again` | Removed `data` | Also remove `progress` | [With their notes](restored-backups.md), validators make no second chain, which these tests need. Their assertions are the same | Accepted. They test the loss that they tested before, and new tests keep the notes |
| The test of saved proofs in `crates/cli/tests/operating/misbehaviour.rs`, and `halts` and the test of the abandoned chain in `crates/rig/tests/recovery/second_chain.rs` | A line is in the log once its metric shows | They wait for the line | [Lines are written by a thread of their own](log-and-signals.md) | Accepted. Each still fails without its line |
| That test of saved proofs, `an_accusation_that_does_not_hold_is_neither_saved_nor_counted`, and the simulation's tally of events | An event's series is there, or is not | Its count is above zero, or is zero | [Three counters start at zero](assumptions.md#the-rest) | Accepted. A count of zero means what an absent series meant |
| `Diverged` and `ForgedBatch` in `alerts.test.yml` | A series that first appears at 1 fires | The node also has the uptime of one that has just started. Failed scrapes and restarts are added | The same | Accepted. A first value of 1 can now only follow a start, since another test demands that these counters begin at zero |
| `nodes_are_dealt_over_the_hosts_with_ports_that_count_up` | A node at a name listens on `0.0.0.0` | On `[::]` | [A name may have only an IPv6 address](names.md) | Accepted. It is as exact |
| The mock transports of `test_liars.py` and `test_links.py` | Replace `httpx.AsyncHTTPTransport` | Replace `connections.transport` | The client makes its transport there | Accepted. No assertion changed |
| `only_a_transfer_that_expired_unordered_is_declared_absent` | An expired transfer with the id of a paid one got an absence | It gets the paid one's certificate, and its forgery gets neither. The other row's assertions are the same | [That absence invited a second payment](paying-twice.md) | Accepted as stricter. It verifies the certificate. No row of it now has two transfers under one absence, which the black-box check has |
| `known_bug_a_wiped_validator_wants_unarchived_blocks_from_those_that_keep_all`, `known_bug_a_validator_does_not_fetch_again_what_a_longer_retention_keeps` and `validators_keep_what_their_only_follower_misses_even_if_one_is_wiped` | What pruning validators keep and fetch for a follower | `no_setting_and_no_series_of_wipes_loses_a_block`, on real processes | [No validator prunes](validators-keep-history.md) | Accepted. The new test loses the follower's disk and every validator's, and demands block 1 of each |
| `a_validator_holds_nothing_for_a_follower_on_account_of_blocks_that_it_lacks_itself`, `a_wiped_validator_wants_the_unarchived_blocks_that_others_have_not_yet_expired`, `a_follower_that_falls_silent_has_no_validator_fetch_what_it_held`, `a_follower_of_another_chain_releases_no_block`, `a_follower_that_has_pruned_its_way_past_this_chain_releases_no_block`, `a_block_is_kept_until_a_follower_holds_it_or_all_do_without_it` and `liars_alone_make_no_validator_fetch_old_blocks` | When a follower lets a validator prune | Deleted | The same. Their code is gone | Accepted as obsolete. So is the case of `PruningHeldBack` in `alerts.test.yml` |
| `validators_with_full_disks_hand_their_blocks_to_the_follower_and_then_go_on`, `validators_with_full_disks_hand_their_blocks_to_a_follower_from_an_old_backup`, `validators_with_full_disks_hand_their_blocks_to_a_new_follower` and `a_validator_that_waits_on_a_full_disk_goes_on_once_the_disk_is_grown` | A full validator serves its follower until it can prune | Deleted. `a_follower_that_starts_on_a_full_disk_waits_for_no_peer` covers what is left | The same | Accepted as obsolete. No test now has a validator wait on a full disk and then go on |
| Every test that gives `init` a `--retention`, and `gaps` in `blackbox/` | Validators run as `tollway node` | They run as `tollway-rig node`, which still prunes, and waits for no follower. The assertions are the same | They need peers that lack old blocks | Accepted. Only nodes with a `retention` change program. `lone-follower` in `blackbox/` gives one to `tollway node` |
| `no_restart_begins_a_real_network_again` | After each of two losses, the validators wait for `begin` | Both losses with the notes kept, where they wait for their operators and `begin` is refused, and both again without the notes, as before | [A key that has run is refused](refused-handshakes.md) | Accepted as stricter |
| `known_bug_a_journal_that_cannot_be_read_counts_as_empty` and `known_bug_a_logs_label_that_cannot_be_read_is_written_again_from_its_copy` | Expected to fail | Must pass, without the prefix. The journal must also be there afterwards, and the label sound. The stand-in disk stops failing a file once it is removed | [Fixed](bugs/bug-unreadable-journal-stops-every-start.md) | Accepted as stricter. `bad_sectors.rs` fails the reads under a real process too |
| `known_bug_a_label_that_cannot_be_read_is_written_again` | Expected to fail. The folder had only the unreadable label | Must pass, without the prefix, in a folder that has the label's copy. With no copy the node must still refuse | Without a copy, nothing says that the folder is not another node's | Accepted. The old case would have let a node take another's folder. Every start writes the copy |
| `a_seed_and_the_burn_rounds_decide_every_byte` | Four files for each node | Five | `data/owner-copy` is new | Accepted. It is as exact |
| `mistakes_are_named`, for the funding file | A negative balance is reported with `line: 2` | With ``line 2: `balance` ``, in the message with its causes | The reader of CSV files is new | Accepted as stricter. The program prints those causes |
| `blackbox/`: a transfer whose id is taken | Was sent until f + 1 validators called it expired | Ends once its holder is proved, and may never be called expired. Twins are still sent until they expire | [The nodes now prove the holder](paying-twice.md) | Accepted as stricter. The holder's certificate is checked against the ledger, an absence beside a holder now fails, and every other kind of transfer is still judged for starving |
| `blackbox/`: a wiped or old disk | Only `data` went | `progress` goes with it, two times in three. The cases that need an unnoticed loss always take it | [The note is new](restored-backups.md) | Accepted. Each scripted case with a validator's old disk loses the note, as it in effect did before. Only `chaos` leaves that to the seed, and a case with the note kept is added |
| `rot` in `blackbox/` | Read every block and transfer after each fault, one request at a time | Does so after each fault in `blocks`, four at a time. After another fault it reads what is new. Every node is still read in full at the end | Each sweep made the next longer, until the run timed out | Accepted, though it reads less. What it no longer reads again comes from files that the fault did not touch, and a lasting loss of them fails the next full sweep. A wrong answer about an old block that lasts only from such a fault to the next is left to the random readers |
| `--spoil` in `blackbox/check.py` | Halved the shares of callers 0 and 3 | Halves that of the judged caller whose share was least | `proxy` has callers 5 and 6, so nothing was doctored | Accepted. It tests the checker, not the node, and the doctored run must still fail P6 |
| `a_validator_800_ms_away_returns…`, `a_validator_on_a_thin_link_returns…`, `with_short_blocks_a_validator_80_ms_away…`, `large_blocks_are_fetched_over_a_thin_link` | `known_bug_`, expected to fail | Must pass. The last names its 24 requests as a number | [Fixed](one-fetcher.md). The constant that gave the 24 is gone | Accepted. Only the names and the marks changed |
| `a_node_that_is_200_full_blocks_of_a_heavy_burn_behind_looks_for_a_snapshot`, and `a_snapshot_is_wanted_only_if_it_can_exist…` | The first was `known_bug_`. Neither gave a burn | The first must pass, and gives the 400 us that its comment named. It also checks that light blocks are replayed. The second gives no burn | [The choice goes by time](fresh-states.md), which it cannot know without the burn | Accepted. The case is the same, and a new one bounds it from the other side |
| `liars_that_answer_just_in_time_do_not_set_the_pace_of_fetching_history`, the test of slow liars in `sync/lineage/tests.rs`, and the lie `slow-answers` | Delays and bounds in terms of `HISTORY_HEDGE_DELAY` | The same 700, 800 and 3,200 ms, as numbers | The constant is gone | Accepted, since the numbers are the same. But they were just inside the old timeout, and are not aimed at the new one. Slow and fickle liars meet that only in the model in `core/sync/fetch/tests.rs` |
| The lie `lure`, in `a_validator_lured_into_a_slow_snapshot…` | Refuses two chunks, and then serves slowly | Serves slowly from the first | The refusals used up a peer's credits, which are gone. The victim now has two slow chunks on their way, not one | Accepted. The snapshot takes half as long, which is still twice the limit, and the test also fails if the victim ever fetches it |
| `with_k_0_a_node_whose_disk_stalls_before_it_publishes_a_block_admits_nothing` | Slows the disk at once | First waits until no commit is unpublished | A new schedule began the scene during a quick sync. The block was then published in time, and the fare rightly admitted | Accepted. It adds a wait before the fault, and keeps every check |
| The planted bugs `stallers-asked-again`, `ancestors-by-height` and `live-ids-forgotten` | Patched the old fetch and commit | The same faults in the new code. The first also never asks a second peer before the timeout | The code moved. A random choice of peers is no longer the only defence | Accepted, by reading. The first now plants three faults at once, so it does not show that each alone is caught |
| `operators_who_share_no_secret_run_a_network_that_certifies_a_payment` and the others in `operating/ceremony.rs` that read a balance, and the new network's balance in `operating/last_resort.rs` | Read it with no token, and with a proof | Read it as the account's owner, on the word of f + 1 validators. A waiting node must still answer that owner 503 | A real network is now private. A new test reads a proved balance there with a credential | Accepted. The amounts and the 503 are the same |
| `known_bug_a_validator_on_an_old_disk_never_signs_twice_though_nobody_heard_its_votes` | Expected to fail | Must pass, without its prefix. Its body is the same | [The bug is fixed](vote-guard.md) | Accepted. `old-disk` in `blackbox/` also shows the double vote on real processes before the fix, and none after |
| `a_mark_counts_once_a_quorum_has_shown_no_other_debut_of_its_key`, `a_node_keeps_each_validators_first_debut_through_a_restart_and_copies_those_that_it_lacks`, `a_folder_that_is_given_a_peers_debuts_does_not_pass_for_the_first` | Tested the debut | Deleted | The debut is gone. `a_key_that_is_marked_as_unused_a_second_time_never_signs_twice` still tests what it was for, unchanged | Accepted as obsolete |
| `a_journal_that_lost_its_last_file_is_noticed_though_no_peer_heard_that_vote` | Tested `data/last-vote` | Deleted | That copy is gone. Such a journal is an old disk, which `simulate::tests::old_disk` covers | Accepted. It tested that the loss is noticed, and safety no longer rests on that |
| `a_validator_sees_for_itself_that_its_journal_has_lost_its_end` | The log must say that the copy of the last vote showed the loss | Now `a_validator_whose_journal_has_lost_its_end_finds_that_out_and_votes_again`: the log must say that it is fenced | The same | Accepted. It must still find out, and then be able to complete a quorum |
| `a_witness_shows_each_asker_its_own_latest_signatures` | A report has the asker's latest votes | Now `a_witness_shows_each_asker_the_latest_certificate_that_it_signed`: it has none | Single votes are no longer kept | Accepted as obsolete, for single votes |
| `stray_names_do_not_cost_a_validator_its_vote_journal`, `the_first_vote_ends_the_mark_of_an_unused_key` | A stray name in `data/last-vote`. Called `keep_last_vote` | One in `data/sync-probe`. Calls `drop_mark_after` | They follow the code that took over | Accepted as mechanical |
| The simulation's seeds | Excused double votes after some unnoticed losses | Excuse none, and a quarter of those with room draw unheard votes and an old disk. Liars that withhold votes also withhold their word, and `false-testimony` lies about its view | [The bug is fixed](vote-guard.md) | Accepted as stricter |
| `the_folder_that_keygen_made_vouches_for_nothing_once_a_copy_has_run` | The log must have the debut's warning | The quorum needs the copy for one payment, and the log must then say that the original is fenced | The debut is gone, and a certificate with the copy's vote shows the same | Accepted, though a copy that is in no kept certificate now goes unnoticed. The vote guard covers that, as for any old disk |
| `known_bug_every_validator_votes_in_time_for_some_block_of_50_ms_beside_a_liar` | A plan of eleven faults, twelve seeds at a time | The same network and liar with one restart, four seeds at a time | With the vote guard the old plan no longer showed the bug. The new one does in six seeds of ten | Accepted. The failure is the same, with fewer faults |
| The planted bug `silent-peer-awaited` | Caught by the plan `dropped-snapshots` | Caught by `a_fetch_does_not_wait_for_the_offers_of_a_peer_that_is_down` | An offered state is now [held for 10 s](fresh-states.md), so the wait no longer fails that plan. The plan still runs | Accepted, by reading. The fault is the same, and that test fails if the fetch waits for the silent peer |
| `exported_accounts_verify_against_genesis_and_changed_ones_do_not`, and the helper `export` | Took the balance to be the end of a row | Take the second column | An export now has a third column, `account` | Accepted. It still changes the last balance |
| `a_column_of_numbers_decides_whose_money_each_row_is` | A column `note` of 2, 0 and 1 is passed over | It is refused, in a new test | It could be the accounts' numbers under another name | Accepted as stricter |
| `known_bug_every_validator_votes_in_time_for_some_block_of_50_ms_beside_a_liar` | Expected to fail | Twelve seeds must pass, without its prefix | [The bug is fixed](bugs/bug-never-in-time-to-vote.md). Half of those seeds showed it | Accepted. The plan is the same. Which change cured it is not known, so the bug may only be rarer |
| `a_row_is_not_called_refused_because_the_nodes_were_unready_or_full`, which is new | A row that is always refused as `not_ready` or `overloaded` is `unknown` | `…were_not_ready`: only the first is | It contradicted `a_row_whose_repeat_got_no_answer_is_not_called_refused`, which is unchanged, and what 0.1.0 documents | Accepted, by reading. The older test and `refused:overloaded` are as in 0.1.0, and the fault that was seen, with `not_ready`, is still covered. A liar that says `overloaded` and has the row ordered later [still gets a false `refused`](bugs/bug-load-calls-an-ordered-row-refused.md) |
| `a_cut_that_no_block_can_be_derived_from_is_invalid` | The sender of its 1,025 fares could not pay them all | It can | [Only admitted transfers count](capacity-for-voters.md) towards the largest block | Accepted. The limit is still tested to the transfer |
| `known_bug_blocks_go_on_while_only_new_files_are_very_slow` | Expected to fail | Must pass, without its prefix | [The bug is fixed](vote-journal.md) | Accepted. Only the name and the mark changed |
| `the_vote_journal_levels_off_while_nothing_commits_and_a_return_ends_the_wait_at_once` | Counted the journal's files | Counts the views in its newest copy, with the same limits | There are always two files | Accepted. A file was a view, and the four limits are the same |
| `a_validator_whose_journal_has_lost_its_end_finds_that_out_and_votes_again` | Removed the last four views' files | Puts back `data/votes` as it was 15 payments earlier | Removing files would now remove the whole journal | Accepted. It must still be fenced and then vote. More views are lost than the four, so the smallest loss is left to `simulate::tests::old_disk` |
| `test_each_fare_is_charged_once_across_crashes` | Timed its kills by a fare's saved bytes | Times them by a fare's saved order, and looks up its first attempt | `fares.py` [pays by order](orders.md), and saves no bytes. The kills, the stale transfer and the assertions are the same | Accepted as mechanical |
| `known_bug_payments_pause_as_a_liar_that_never_finalizes_first_meets_a_very_slow_disk` | Expected to fail | Must pass, without its prefix | [A slow validator no longer syncs its way through failed terms](time-to-commit.md) | Accepted. Only the name and the mark changed. It still allows a pause of a minute |
| `a_wiped_validator_says_that_it_votes_only_once_its_history_is_back` and `a_wiped_validator_votes_before_its_history_is_back_if_the_chain_needs_it` | Voting waits for history, unless the chain stands still | `a_wiped_validator_votes_before_its_history_is_back_and_no_disk_is_spare_until_it_is` | `spare` now says when a disk may go, and voting does not | Accepted, as a change of behaviour that the changelog gives. The new test bounds `spare` from both sides. It no longer has the chain depend on a validator that lacks history: `handover` in `blackbox/` kills f others as soon as a wiped one votes |
| `gaps_take_turns_and_each_is_tried_where_peers_offer_it_and_then_whole`, `false_offers_in_an_old_gap_cost_a_newer_one_a_bounded_number_of_fetches` | Pinned the plan of a round of filling | Deleted. `a_gap_is_cut_at_every_claim_so_that_a_false_one_spoils_no_true_one` is new | There is no plan any more | The first is obsolete. Deleting the second is **rejected,** since its bound went with it. A gap had 3 tries a round, and gaps took turns. Then every stretch was tried, each liar could claim 512 runs, and what liars claimed went before a gap that one follower held. **Closed:** the bound and the test are back, below |
| `a_liar_that_offers_every_gap…`, `a_round_that_brings_nothing…` | Also asserted that the round was `Empty`, and the second timed the survey too | The same time limits. The second polls before its clock starts | Rounds have no verdict, and the poll is another task | Accepted. The first still times the poll, and filling no longer waits for one |
| `every_documented_read_but_the_public_ones_refuses_a_stranger_and_says_so` | Listed the public paths | `/v1/epochs` is one more | A till has no token, and must learn the fees. It shows headers, as `/v1/freshness` does, and no account | Accepted. Headers were public already, and access.md lists the epochs |
| `no_setting_and_no_series_of_wipes_loses_a_block` | A validator logs that its `retention` has no effect, and each wipe waits for block 1 | No such line. Each wipe waits for `spare`, and block 1 must be there by then | Validators obey a `retention` again, once a quorum has sealed the blocks | Accepted as stricter: it now asserts what it used to wait for. Its chain is too short to be sealed, so shares rest on `recovery/shares.rs` and on `sealed` in `blackbox/` |
| `known_bug_payments_go_on_while_a_liar_never_notarizes_and_an_honest_disk_is_very_slow`, `known_bug_a_leader_that_takes_one_batch_before_each_third_expiry_is_seen_to_pass_a_lane_over` | Expected to fail | Must pass, without their prefix | [The bugs are fixed](one-backoff.md) | Accepted. Only the names and the marks changed |
| `a_slow_disk_is_believed_once_honest_leaders_fail_and_until_a_finalization_is_quick`, `a_term_with_only_a_few_slow_finalizations_has_failed`, `timeouts_grow_only_while_terms_end_without_a_commit_and_shrink_after_quick_commits`, `a_slow_disk_counts_only_if_every_quorum_of_voters_has_one`, `a_validator_that_does_not_vote_for_another_reason_hides_no_slow_disk`, `a_liar_that_leaves_an_honest_validator_behind_does_not_set_the_quorums_sync` | Tables for the timing of disks | Deleted. `core/leaders/backoff.rs` has tables, and `strikes_are_shared_only_if_a_majority_has_them` is new | Their code is gone. The simulated scenes of slow disks are unchanged | Accepted as obsolete. The scenes in `slow_validators.rs` lost only their marks, and liars now lie about their strikes |
| `a_quorums_slow_disks_raise_the_bound_and_the_timeouts_but_excuse_no_silence`, `batches_that_keep_expiring_count_only_against_their_own_leader_and_on_slow_disks`, `a_dead_leader_is_soon_evicted_though_the_last_syncs_were_very_slow` | Set a sync time. The last allowed 2.5 s to complain and 5 s to evict | `late_terms_raise_the_bound…`, `…and_under_a_long_bound` and `…however_long_the_bound…` use strikes. The last allows 2.7 s for both | Only strikes raise the bound | Accepted, with a cost. The first had a silent leader reported after 474 ms on any disks, and now allows 2.6 s once terms have failed. The last allows 0.2 s more to complain, and asks for the eviction at once |
| `the_grace_does_not_grow_with_the_bound`, `a_vote_to_end_the_term_keeps_its_complaint_alive_until_the_view_commits_after_all`, and `BOUND_MS` in their file | Raised the bound by a sync time. It was 224 ms | Raise it by strikes. It is 210 ms | The same | Accepted. The assertions are the same, and the bound is lower |
| `known_bug_a_lane_of_junk_starves_no_client_whose_rate_the_network_carries` | Expected to fail | Must pass, without its prefix | [Budgets count what is admitted](capacity-for-voters.md) | Accepted. Only the name and the mark changed |
| `refused_transfers_count_towards_a_blocks_size` | A cut may name the largest block's size | Half as much again | The same. `a_block_admits_no_more_than_the_largest_size` keeps the old bound for what is admitted | Accepted, as a changed rule. Both bounds are tested to the transfer. A lying leader can make each node judge half as much junk again |
| `a_validator_offers_forwarders_the_room_that_its_queue_leaves_or_else_their_next_turns` | Two of four validators ran | All four run, with the same figures | Lanes that are not heard [no longer share the budget](capacity-for-voters.md) | Accepted. The rooms are the same |
| `known_bug_a_backlog_is_paid_through_the_only_one_of_three_known_nodes_that_answers`, `known_bug_unfunded_fares_do_not_keep_a_backlog_from_crossing_a_slow_link`, `known_bug_a_backlog_crosses_a_link_of_a_seventh_of_a_megabit_though_its_first_request_left_whole`, `known_bug_a_hot_senders_new_fares_do_not_pass_its_backlog_at_gateways_that_lag` | Expected to fail | Must pass, without their prefix | [Fixed](client-windows.md) | Accepted. Only the names and the marks changed |
| `known_bug_uploads_to_silent_nodes_hold_up_no_backlog_on_a_link_that_is_seen_to_be_fast` | Expected the shared window to fail | `nodes_that_stay_silent_after_an_outage_hold_up_no_backlog`, of the whole client | That window is gone | Accepted as stricter. In the same 5 s, beside the same 300 fares a second, the backlog must be paid and not only begun |
| `new_fares_share_a_request_for_a_tick_only_while_the_nodes_are_full_or_slow_to_answer` | No node answered, and small requests passed the backlog | `new_fares_share_a_request_for_a_tick_only_while_the_nodes_are_full_and_wait_while_none_answers`. Nodes acknowledge, and the sizes are the same. Behind full windows nothing leaves | New fares no longer pass a backlog that waits for the link | Accepted, as a change of behaviour. The sizes for full nodes are the same. While no node answers, new fares now wait behind the backlog, which is C6's order |
| The simulation's saboteur, and that of `tollway-rig faults` | Took the next disk once the last victim had voted. The second also waited for its history | With shares and a retention, the first also waits until it has no gaps. The second also goes on at `spare` | Found in review. History is now judged in those seeds | Accepted. Those seeds must now show every block on every validator, and the others keep the quicker wipes |
| The planted bugs `lease-long`, `newest-first`, `credits-counted`, `follower-sends-frames`, `one-flow` and `shares-by-connection` | Patched the old code | The same faults in the new code. `newest-first` also drops each sender's order | Found in review. The code moved | Accepted, by reading only |
| The lies that flood | Sent 4,096 transfers over and over | Sign each one anew. Forgers also vouch for their allies' batches | Found in review. A copy no longer costs a check | Accepted as stricter |
| `lone-follower` in `blackbox/` | Each wipe waited for `voting` and no gaps | It also waits for `spare` | Found in review. It follows the manual | Accepted. It would miss a `spare` that comes too soon, so `sealed` waits for `spare` and `voting` alone |
| A lost or old disk in `blackbox/` | Took `data/` and `progress/` | Takes `shares/` too | Shares are outside `data/`, and would have outlived every wipe | Accepted as stricter, by a second reader. `shares/` goes whenever `progress/` does, and no draw changed |
| `false_offers_in_an_old_gap_cost_a_newer_one_a_bounded_number_of_fetches`, restored in `core/history` | 33 liars of 16 runs. The newer gap's true run came second, of 6 fetches | 33 liars of 512 runs. It comes fourth, of at most 9, which all run at once. A true claim in the old gap must be tried too | The bound is back. Parts no longer overlap, so three claims make up to seven | Accepted. The liars claim 32 times as much, and the true run still starts in the first wave |
| `sealed` and `sealed-liar` in `blackbox/`, which are new | Ended by asking each node in turn for each block, and one had to have it | Leave that to the last reads, in which every node must have it | With eight nodes on two cores that search outlasted the run. The second now has four cores | As strict. A second reader agrees about the search, and notes that more cores are an easier condition |
| `known_bug_a_node_that_catches_up_during_the_round_accepts_no_overdraft` | Expected to fail | Must pass, without its prefix | The bug is fixed | Accepted. Only the name and the mark changed |
| The lie `oversized` | Named one transfer more than a cut may | Has one more admitted than a block may hold | Found in review. The two limits now differ | Accepted. The limit on what is named is left to `refused_transfers_count_towards_a_blocks_size` |
| Three tables in `core/leaders/backoff.rs` | With f = 33, 43 late terms gave a bound of 6.8 s | 67 do | Found in review. [Up to f late terms may be liars'](one-backoff.md) | Accepted, as a changed rule. Among 100, slow disks cost 24 more failed terms before the bound grows |
| The lies `scatter`, `ambush,no-votes`, `bare-quorum,no-votes` and `overfill` | In one seed each, the first three had 22, 34 and 21 batches repaired | 5, 7 and 2. `overfill` commits 27% less | Validators that do not vote now lose their lanes. Why `overfill` loses one was not traced | Accepted, on the author's figures, which were not run again. Lanes are no longer suspended. In the same seed the first three now have 22, 36 and 23 repaired, where 0.1.0 has 22, 30 and 25. `overfill` commits 167 for each lying cut, as 0.1.0 does 164. `overfill-slightly` and `half-paid-flood` are new, and aim at the present rules |
| `known_bug_calls_with_a_short_timeout_come_to_learn_that_an_order_has_expired` | Expected to fail | Must pass, without its prefix | The bug is fixed | Accepted. Only the name and the mark changed |
| `an_id_is_free_again_a_millisecond_after_its_expiry`, `an_id_may_be_used_again_only_once_it_has_expired`, the ledger's model and `known_bug_a_copy_that_outlives…` | An id was free once its transfer had expired | Renamed. It is free only for an expiry over one longest lifetime later | [The rule changed](paying-twice.md#a-copy-that-outlives-the-holder) | Accepted as stricter. Both sides of the new boundary are tested to the millisecond |
| The tests in `core/attendance`; `a_majority_takes_away_the_lanes_of_at_most_f_validators_and_the_worst_first`, `a_lane_becomes_ready_for_one_more_block_and_then_not_until_its_validator_votes_again`, `a_validator_that_most_find_unreliable_stops_writing_its_lane`, `a_silent_lane_is_repaired_only_once_an_honest_validator_holds_it`, `the_budget_of_a_validator_that_does_not_vote_relieves_no_slower_one`, `false_arrears_suspend_a_lane_only_if_they_complete_a_majority`; the lie `false-arrears`; the test of the alert `LaneSuspended` | Tested suspension | Deleted. `no_report_of_liars_lowers_the_equal_parts_or_raises_the_surplus_past_the_honest_median` is new | [No lane is suspended any more](bugs/bug-liars-vote-to-a-few.md), and frames have no arrears to lie about | Accepted as obsolete. What they tested is deleted |
| `known_bug_liars_that_vote_to_only_a_third_keep_their_lanes_and_relieve_nobody`, `known_bug_liars_that_each_vote_to_a_few_keep_their_lanes_and_load_the_slow`, `known_bug_liars_that_vote_to_only_a_third_cost_prompt_validators_their_lanes` | The first two demanded that liars either speed commits up or have nothing ordered. The third, that prompt validators keep their lanes | `liars_that_vote_to_a_few_cost_no_honest_lane_its_part`, with the same delays and `no-capacity` too: every honest lane is open and has its part | The third is fixed. **The demand of the first two is given up,** since liars can meet any test of attendance and then desert. A paying liar is a customer | Accepted for the third. **Rejected** for the first two as a fix: liars can still load a validator that commits wait for. The new test bounds no wait, so it is not as strict. Adoption eases that, and no test puts the two together. **Put back:** the first two are `known_bug_` tests again, with the same lies, delays and demand |
| `a_paid_flood_is_ordered_only_from_the_liars_that_cast_every_kind_of_vote`, `a_deserter_keeps_its_lane_until_it_falls_silent`, `early_votes_cost_slower_validators_their_lanes`, `reports_of_no_capacity_count_only_while_an_honest_validator_is_late`, `late_votes_keep_a_lane_and_add_less_than_the_grace_to_each_of_three_steps`, `a_validator_whose_votes_are_late_serves_its_clients_through_other_lanes_until_they_are_not` | Counted suspended lanes | Renamed. The same lies and delays must cost no honest lane anything, and `desert` is shown by the delay of commits. The tests of `skip-votes` and `forged-votes` no longer count suspensions | The same | Accepted, as a changed rule. The delays and the bound of 38 to 75 ms are the same. Liars that never vote now have their flood ordered |
| `no_liar_can_make_an_honest_leaders_block_look_too_large` | With one high report, the largest honest block is the floor | n / (n - f) floors | An honest leader's equal parts can now rest on one honest report and f boasts | Accepted, as a changed rule. A lying leader may now send a third more among four before it is blamed |
| `a_liar_can_neither_lower_nor_raise_the_budget_but_a_slow_validator_that_is_needed_lowers_it` | Its four figures were of the size that lanes share equally | The same figures are of the size that bounds a surplus | A slow validator no longer lowers the equal parts, which have a test of their own | Accepted. The four figures are the same |
| `known_bug_junk_that_no_cut_can_reach_before_it_expires_is_not_verified` | Expected to fail | Must pass, without its prefix | That cause is fixed | Accepted. Only the name and the mark changed. The issue on full cores is still open, and now has no test |
| `beyond_two_seconds_it_takes_over_f_late_terms_to_quadruple_the_bound`, `a_long_bound_halves_each_minute`, `a_bound_that_fell_too_low_is_restored_at_once_and_kept_twice_as_long` | Pinned the second rate of growth, and how a long bound fell and was restored | Deleted. Five tests in `leaders/backoff.rs` bound the time to fit a slow view, a row of liars, the ceilings, and the time lost to trying a lower bound | Those rules are gone. A row of 33 liars now costs more: [one-backoff.md](one-backoff.md#one-factor) | Accepted, as a changed rule. The two rates are back, and the new tests bound times where the old pinned counts. The 107 s that 33 liars in a row get are pinned |
| The checker's rule that `burn` changes only with a block that has work, and `the_burn_changes_only_with_a_block_that_has_work` | Held for every block | A block with no work may change it too if it can be the first of version 2, or once any transfer has had terms. The checker's stories are of version 1 | From version 2 that field also [covers the accounts' profiles](fares.md). A block with work must still change it | Accepted in part. Once any transfer has had terms it excuses every empty block, though only one in which a hold ends can change the field. Runs with no terms are judged as before |
| `operators_appoint_their_keys_and_then_change_the_fee_by_passing_a_file_round` | `--remove 3` is refused as impossible | `--remove 4` is refused, as no validator | Validators can now be removed | Accepted. A removal that is impossible is still refused |
| The checker's rules on a block's time, its lanes, admissions and convergence | Went by the validators of genesis | Go by each height's. A committee's first block must be empty, and only later than its parent. A leaver need not vote again | [Handovers](handovers.md). Nothing changes for a run that has none | Accepted. With no handover each rule is as it was, and an exempt block must be empty |
| Python's `test_links.py`, for payments: all of `test_a_backlog_…`, `test_…liar(s)_that_refuse(s)_rows_unread_…`, `test_a_steady_flow_is_paid`, `test_fares_that_cannot_be_paid_…`, `test_false_refusals_…`, `test_a_long_resolve_…`, `test_a_resolve_is_answered_…`, `test_under_lasting_overload_…`, `test_a_bad_node_does_not_cost_…`, `test_a_flood_from_…`, and the four `test_known_bug_` among them | Python's scheduler, with a connection and 300 bytes for each request | `far_links.rs` in the client's tests, by the same names, with the same cases and bounds. The known bugs must pass. A node has one connection, and a request costs 100 bytes | [The scheduler is deleted](one-engine.md), and the Rust client speaks HTTP/2. With the old model of connections it failed at 0.1 to 0.5 Mbit/s, which was not tried again after the fixes | Accepted in part. Every case and bound was compared, and is the same. But the link is easier, so these do not show that the four bugs are fixed over HTTP/1.1, which the client falls back to. The old model should be run on the new code |
| `test_a_fare_is_paid_after_a_router_has_forgotten_the_idle_connections` | In that model | `an_idle_connection_is_pinged_and_dropped_if_a_router_has_forgotten_it`, on a real socket. It pays no fare | The same | **Rejected** as a replacement. The old test had a fare paid within its life among up to 100 nodes, even just after the router forgot. The new one pays none and bounds no time. **Put back** in `scripted/router.rs`, on real sockets: among 4, 31 and 100 nodes, after 0 and 6 s, a fare must be paid within its life |
| `test_known_bug_copies_do_not_crowd_out_a_page_that_is_arriving`, `test_a_slow_page_arrives_from_a_lone_node`, `test_known_bug_liars_that_trickle_time_out_no_page`, `test_liars_that_trickle_time_out_no_short_read`, `test_liars_that_trickle_seldom_time_out_a_page`, `test_a_page_gets_more_time_for_as_long_as_it_is_arriving` | Python's reader, with random orders of nodes | The two tests in `reader/race.rs`, with every liar first, and `a_page_may_take_longer_to_arrive_than_a_node_has_to_begin_its_answer` | The same | Accepted. The same 30 s hold with every liar first. It now tests the rule and not the reader, and no longer that a page which stops arriving is given up |
| All three in `test_uplink.py`, `test_a_backlog_does_not_all_go_on_a_link_that_has_yet_to_carry_anything`, `test_the_rows_sent_at_once_follow_how_fast_they_arrive` | Python's window | Deleted. See `a_backlog_that_the_link_can_carry_is_paid`, and `uplink.rs` | The same | Accepted. The same three pasts are cases of `a_backlog_that_the_link_can_carry_is_paid` |
| `test_riders_without_funds_hold_up_no_other_fare`, `test_calls_share_requests_once_all_are_in_use`, `test_what_a_full_network_refused_is_sent_again_oldest_first_one_request_at_a_time`, `test_silent_nodes_side_by_side_are_passed_in_any_list`, `test_the_wait_for_a_node_grows_only_once_more_than_f_were_slow`, `test_what_has_expired_waits_for_what_can_still_be_paid`, `test_what_is_about_to_expire_waits_for_what_a_node_would_accept` | Python's scheduler | Deleted. In order: `a_transfer_short_of_reserve_waits_for_funds_…`, `new_fares_share_a_request_for_a_tick_…`, `a_backlog_drains_oldest_first_…`, `a_client_with_no_history_is_served_…`, `a_stalled_chain_does_not_multiply_the_traffic`, `a_slow_link_carries_new_fares_again_after_an_outage_…`, `under_lasting_overload_the_client_gets_a_fair_share` | The same | Accepted for the first six, whose code is deleted. The test named for the last does not assert that a fare which is about to expire goes after others |
| `test_a_retry_waits_as_long_as_it_was_asked_to` | No node was asked before the hint had passed | Deleted. See `a_retry_waits_as_long_as_it_was_asked_to` | In the Rust client a hint speaks for its node alone, and another is asked sooner | Accepted. With every node refusing, the Rust test keeps the 900 ms |
| `test_a_read_that_is_arriving_is_not_copied_every_interval` | At most 3 requests in all | `test_a_read_that_is_arriving_has_few_copies_at_once`: at most 3 at once. There are 5 in all | Trickling liars are passed only by asking more nodes | Accepted, as a changed rule. It is weaker, and `copies_do_not_crowd_out_a_page_that_is_arriving` bounds what the copies cost |
| Five tests of names in `test_connections.py`, and `test_the_systems_authorities_are_trusted_unless_the_environment_names_others` | Python's resolver and roots | The five tests of `tollway-names`, `commands_work_through_slow_look_ups_…`, and `test_a_certificate_is_named_unless_the_environment_trusts_it` | That code is deleted | Accepted. Each has its counterpart, by name |
| `test_a_balance_is_what_is_proved_and_no_older_than_asked`, `test_an_account_is_unknown_by_a_proved_state_and_not_on_the_word_of_nodes`, `test_threads_may_share_a_spec` | Patched Python's nonce or cache | `a_balance_is_found_past_nodes_that_lie_…`, `an_account_is_unknown_only_by_a_state_that_is_proved_fresh`, `test_threads_share_a_client` | The same | Accepted, by name. The code that they patched is deleted |
| In `test_vectors.py` the tests of signatures, freshness, lanes, streams (two) and attestations, `test_a_damaged_stream_proves_no_other_outcome`, freshness in `test_a_damaged_proof_fails_or_proves_the_same`, and the attestation in `test_one_validator_is_not_believed_…` | Python's own verifiers | Deleted. See `the_published_vectors_are_current`, `every_kind_of_false_certificate_is_caught`, and the fuzz tests `streams_of_events` and `attestations`. `blackbox/wire.py` is the independent reader of the vectors | The same | Rejected as it stood: `wire.py` read none of those vectors but the stream, and CI did not run it. **Put back** as `blackbox/vectors.py`, which CI runs. Damage to a certificate is now tested apart from its stream |
| `test_a_boundary_needs_its_operators_and_the_epoch_before` | Also edited a boundary's approvals | `test_a_boundary_needs_the_epoch_before`. For approvals see `a_change_needs_a_quorum_of_distinct_approvals_of_its_every_byte` | The same | Accepted. `test_no_damaged_boundary_is_accepted` also damages approvals |
| `test_no_damaged_boundary_is_accepted`, `test_a_page_that_skips_repeats_or_stands_still_is_rejected`, `test_a_paid_transfer_is_found_at_a_node_that_takes_no_submissions`, `test_an_expiry_is_learned_through_a_balancer_of_connections`, `test_replicas_pay_once_…` | Patched or called Python's internals | The same checks through the public calls. A damaged boundary goes to a spec that lacks that epoch. The balancer's nodes refuse an expired submission, as real ones do. Scripted nodes that give an absence also prove freshness. Clocks are set by a preloaded library | The same | Accepted. The assertions are the same. The balancer's nodes also show the client another port, as real ones behind a proxy do |
| `replicas_pay_once_though_…` in `operating::orders` | Each hoarded copy was the payment, or expired | Or it is a `Duplicate` whose holder is the payment | [Expired attempts are now signed together](bugs/bug-orders-start-over.md), later ones too. The balance is checked as before | Accepted. The holder must be at the payment's own position |
| `known_bug_no_light_client_loses_a_block_as_a_flood_begins_with_k_0` and `known_bug_no_light_client_loses_a_block_as_a_backlog_follows_an_outage` | Searched up to 144 and 240 seeds, twelve at a time, until one failed | Without their prefixes, the first 12 and 24 must pass. `light_clients_are_served_promptly_under_overload_with_k_0` no longer allows one failure | Both are fixed, and each cause has a unit test. All the seeds would take over half an hour of a core. The first 48 and 120 passed once | Accepted, since the plans and bounds are the same. Twelve seeds would miss the first bug about one time in four, so its guard is the unit test. The last 96 and 120 seeds were never run on the fix |
| The lie `paid-flood` | Kept two windows in its lane | Keeps six equal parts, if that is less | More would expire, and the lane would then be held to its equal part, which is a weaker attack | Accepted. The attack must still have 200 ordered from each liar in four blocks |
| `known_bug_a_stranger_who_knows_the_opening…`, `the_root_of_the_largest_profile_is_pinned` | Expected to fail; an unreleased root | Must pass, on version 3; pinned again | [The salt](bugs/bug-roots-can-be-guessed.md) changed the hidden part's encoding | Accepted. `blackbox/privacy.py` makes the same guess, and fails. On versions 1 and 2 the guess still works |
| The simulation's seeds with handovers | Failed under overload | Draw no overload, and do not judge terms | Found in review. [A light client waited up to 4 blocks](handovers.md) | **Rejected.** A workload that failed was taken out. [The cause](bugs/bug-several-followers-under-overload.md) now has two `known_bug_` tests, but no seed has both a handover and overload. **Put back:** they draw overload, and terms are judged for each committee. Five seeds that have both must pass, with 219 and 299 among them |
| `tollway-rig load` | Stopped offering fares while it awaited proof of a refusal | Goes on offering them | Found in review. [`handover` failed P6](outside-checks.md#the-run-at-043eaac) | Accepted. P6 is owed to a fare that is offered, and the check, its faults and its bounds are the same |
| Every liar | There were no sealed votes | Always sends false shares with them | Found in review | Accepted as a new attack. No liar reveals true shares to only some, so that rests on `fence_model` alone |
| `tollway-rig model` | Took 40% or 28% of a slow validator's core | 42% or 30%, and two harder scenes | Found in review | Accepted as stricter |
| The simulation's usual seeds, and three planted bugs | One protocol version, and no slow burn | A fifth have version 3, and a quarter a slow burn. The patches follow the code | Found in review | Accepted as stricter |
| `test_signing_gives_the_same_bytes`, and three tests of reads in `test_load.py` | Compared a submission's bytes. Called Python's internals | Does not. Read a statement | Found in review | Accepted. The reads' bounds are the same, and `blackbox/vectors.py` compares the submission |
| `sealed` and `sealed-liar` in `blackbox/` | Waited 45 s for whole blocks to go | 73 s | Nodes now keep three lifetimes of blocks, so the run said that it had tested no shares | Accepted by a model that did not write it. The wait is three lifetimes and a second, which is what D17 lets a node keep. It bounds no promise, and the run still fails unless every validator has dropped whole blocks |
| `journeys` and `committees` in `blackbox/`, which are new | Demanded an outcome for a payment by a key that the account never had | Send it to every node, and it must not be ordered | [It is a forgery](outside-checks.md#new-kinds-and-committees) | **Accepted in part,** by a model that did not write it. A forgery is owed no outcome, and a tap by the card's replaced key is still owed one. But the thief's payment is excused in every round, also when the thief's key had been set and it is no forgery |
| `late_terms_raise_the_bound_and_the_timeouts_but_excuse_no_silence`, `steps_are_skipped_only_after_two_terms_in_a_row_were_slow_to_end`, `liars_late_terms_do_not_add_up_to_a_long_bound_while_honest_leaders_are_quick` | Bounds of 4,784 and 38,272 ms; 43 strikes; exactly nine strikes at the end | 4,784 and 37,800 ms; the first bound over 6.8 s; never over nine, with time passing | The steps beyond the ninth are of another size | Accepted. The first bound is the old one, and the second is lower |
| `the_bound_comes_to_fit_a_slow_view_within_eight_such_views`, `among_a_hundred_ten_liars_in_a_row_get_three_seconds_and_all_of_them_minutes`, `only_late_terms_raise_the_bound_beyond_a_few_seconds` | Among 100: views of 8 and 25 s; rows get 3 and 147 s; a ceiling of 2.8 s | Views of 1 and 2 s, with 8 s as a `known_bug_`; 7 and 107 s, renamed; 2.6 s | The slow first steps failed among 100, and were withdrawn | Accepted. These tests were never released, and a case that fails is kept as a known bug, with its row |
| `a_node_rests_only_if_it_is_slow_and_others_are_not` | A node rested at 700 ms against others' 600, and always waited 500 ms for a write set | It rests at 950 against 600 and not at 520 against 450, and waits as long as executing would take | [Both rules were replaced](adoption.md#what-the-full-network-corrected) | Accepted, as a changed rule that was never released. Cases on both sides remain |

## Since 0.2.0

Every change since ef43ed04 was read by someone who wrote none of them. Nothing was run for this check.

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| `only_sound_shares_are_copied_and_only_those_that_the_node_has_replaced_are_spent` | Marks, and shares marked damaged or unfinished, are not copied. Six cases of what is spent | `only_a_share_that_the_node_has_replaced_by_a_sound_one_is_spent` has the six cases and a seventh. The first half is gone | [A backup goes by a share's content](bugs/bug-backup-takes-damage.md), and not by its marks | **Accepted in part.** The second half is stricter, and a mark of damage can be false. But marks and drafts must still stay out of a backup, and no test checks that now. **Closed** by `marks_and_drafts_of_shares_stay_out_of_a_backup` |
| `restored_files_wait_for_the_whole_restore_and_for_the_node_to_stop_and_replace_nothing` | Restored blocks and shares wait until the node stops, and replace no file | `…_and_lose_it_nothing`, on real blocks. A sound file stays, and a damaged one is mended and set aside. Shares have a test of their own, with no node running | A restore must mend a damaged file | **Accepted in part.** The old rule kept damage, and the new checks of content are stricter. But no test now checks that a restored share waits until the node stops. **Closed** by `a_restored_share_waits_for_the_whole_restore_and_for_the_node_to_stop` |
| `a_stranger_who_signs_with_a_key_of_its_own_learns_nothing_of_an_account` | Six live guesses, three of them declines, get `unknown_account` from `/v1/certificates` | All six are `pending`, with no certificate. Two more, with a paid id and a free one, get `unknown_account` on expiry | [Such a transfer may yet be paid](bugs/bug-live-transfer-called-unknown-account.md) | **Accepted in part.** The old answer was wrong, and right and wrong guesses still look alike. But the last answer to a decline is no longer checked. Declines should be among those that expire. **Closed:** two declines are among them |
| `a_small_file_on_a_bad_sector_is_done_without` | The file reads as empty, and is removed | It reads as empty, and stays | [A failed read is no proof of damage](bugs/bug-headers-deleted-after-failed-reads.md) | Accepted. The old test demanded the bug. Both callers remove the file when they have a new one to write |
| `a_file_saved_another_way_has_the_same_orders` | A space before the id is ignored | The space is before the payee | [A trimmed id was paid twice](bugs/bug-batch-respells-an-id.md) | Accepted. The old test demanded the bug. `an_id_is_taken_as_written_or_refused` demands that the old id is refused |
| `known_bug_the_chain_goes_on_soon_after_a_spell_of_slow_links` | Expected to fail | Must pass, without its prefix | [Fixed](bugs/bug-long-bound-after-slow-links.md) | Accepted. The plan, seed and bounds are the same. The seed no longer reaches the bug, so the guard is `strikes_do_not_multiply_a_long_round_trip` |
| `known_bug_a_private_node_finds_a_payment_whose_key_was_replaced_twice_since` | Expected to fail | Must pass, without its prefix | [Fixed](bugs/bug-look-ups-after-key-changes.md) | Accepted. The body is the same |
| `a_payee_can_change_no_byte_of_the_tap_that_it_collects_or_the_fare_that_it_declines` | Called `knows_signers` | Calls `remembers_key` for each signer | That function is gone | Accepted. The condition is the same |
| `f_liars_hold_up_no_commit_and_no_payment_for_five_seconds`, in `.config/nextest.toml` | Reserved 12 cores | Reserves 6 | Most of its attacks end early | Accepted. It goes by a simulated clock, and its plans, seeds and bounds are the same. It starts as many threads as before, so tests beside it have less room |
| The planted bugs `credits-counted` and `newest-first` | Patched the old lines | Patch the new ones | The code moved | Accepted. The faults, seeds and verdicts are the same |
| `a_file_reads_the_same_however_it_was_saved`, `what_could_be_misread_is_refused_with_its_cause_and_line`, `rows_beyond_the_search_for_the_header_are_all_read` | In `csv_file.rs`. The first two had 12 and 17 cases | In `csv_file/tests.rs`, with 19 and 27 | [Files were misread](bugs/bug-csv-is-misread.md) | Accepted as stricter. Every old case remains |
| `a_follower_says_that_it_has_a_gap_until_another_follower_fills_it`, `a_validator_whose_labels_and_journal_cannot_be_read_comes_back_by_itself` | Six reads get `not_ready`. The validator comes back | So does a seventh, with no expiry. Both files of the journal must also be kept | Each guards a fix | Accepted as stricter |
| `a_throttled_senders_pauses_grow_to_a_bound`, `a_forgery_does_not_learn_that_its_sender_is_throttled`, `a_run_that_stalls_while_it_saves_its_claim_gets_none_once_its_twin_has_finished` | Charged an account. Made a claim of one file | Charge `Signers::alone` of it. Makes a claim with one copy | The types changed | Accepted. The checks are the same |
| `no_client_is_made_unless_both_keys_are_given` | In `backup/store.rs` | In `backup/bucket.rs` | It moved with its code | Accepted. The body is the same |
| The simulation's `Machine`, `unpack` in `released.rs`, and other code that tests share | A node's first height was 1. One function unpacked an archive | A test may set that height, and it is 1 otherwise. Two functions do. Some private items are open to other tests | New tests need them | Accepted. No old test runs differently |
| `scripts/test` | Ended with the check of installing | Then runs `scripts/test-known-bugs` | Open bugs have scripts that must fail | Accepted as stricter |

## With protocol version 4 and data format 5

Every change since 6f2c083a was read by a model that wrote none of them. Nothing was run for this check.

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| The rig's clients: the simulation's, the recorded riders, the load, the rush, and the traffic of `recovery` and `fairness` | The default client | A sole signer, which stops at f + 1 absences | [The default now waits for a vacancy](bugs/bug-second-signer-told-expired.md) | **Accepted in part.** They ask what they asked before, within the same bounds. But that is no longer the default. No simulation, lie of the rig, planted bug or check in `blackbox/` has a vacancy, so nothing judges one while nodes fail. **Closed for the simulation** by `no_second_signer_is_told_that_a_paid_id_expired_under_faults_and_lies`, with lifetimes of 8 s at most. The runs on real processes still have no vacancy |
| `a_client_is_told_when_its_lifetime_was_too_short`, and the scripted tests that drive a `Submitter` | There was one question | They name `Question::Absence` | The same | **Accepted in part.** Their checks are the same. But those in `scripted/expiry.rs`, on whose word ends a transfer, do not run for a vacancy |
| The scripted server, and the nodes of `test_liars.py` | Signed absences | Sign what they are asked for. The server waits until a vacancy is due | The same | Accepted. The checks are the same, and reach the new default |
| Three tests in `test_examples.py`, with a saved transfer that has expired | It expired 1 s ago | 61 s ago | The same. `Expired` comes a lifetime later | **Accepted in part.** The checks are the same. But the old input was sound, and only slower. None of the three now has `fares.py` restart while a vacancy is not yet due |
| `test_replicas_pay_once_despite_kills_wrong_clocks_and_a_hoarder` | Every unpaid copy is `Expired` | One within a lifetime of the payment must be a `Duplicate` that names it | The same | Accepted. The old test demanded the bug, and each copy still has one right answer |
| Every test whose network comes from `init` or `genesis` | Began at version 2, or at 3 if private | Begins at 4 | [The default changed](bugs/bug-keys-root-names-new-accounts.md) | Accepted. They follow the default. Most simulations, and `journeys`, stay at version 2 |
| A simulation with `is_salted`, which is every fifth seed | Version 3 | Version 4 | The same | **Accepted in part.** The faults and verdicts are the same. But no simulation now runs version 3, where private networks of 0.2.0 stay until they are raised. `journeys` still has it under faults. **Closed:** nine of the 19 seeds of `no_second_signer_is_told_…` run version 3 |
| `journeys` in `blackbox/`, and `a_validator_that_has_left_and_is_gone_does_not_hold_back_a_new_version` | Began at version 2 by default | Ask for version 2 | The same | Accepted. They run as before |
| The rig's model, deeds and audit, and the ledger in `blackbox/` | Knew versions 1 to 3 | From version 4, `keys_root` is salted and inherited holds do not count. In the rig, a first key that is put back need not be named | [Version 4's rules](bugs/bug-thiefs-holds-outlast-a-new-key.md) | Accepted. Earlier versions are judged as before. Neither checker bounds the inherited holds. A test of the ledger does |
| `a_stranded_followers_last_payment_can_be_spent_on_a_new_network_and_is_not_made_twice` | The new genesis has the proof's root of balances | It has that root without its salt | New networks are salted | Accepted. The bare root is checked against the proved state |
| `a_command_that_is_typed_again_pays_anew_only_if_it_had_finished` | Read the balance from one payment's block on | From the later of the two blocks on | [The test read too early](bugs/bug-test-reads-a-balance-too-early.md) | Accepted. The sum is the same, and exact |
| `a_label_that_cannot_be_read_is_written_again` | With no copy, the claim fails | It succeeds, and writes the label | [That stopped every start](bugs/bug-unreadable-label-without-a-copy.md) | Accepted. The old test demanded the bug. A copy that names another node must still refuse it |
| `a_file_reads_the_same_however_it_was_saved` | Read two files with small numbers after the amounts, and one that ends in an amount with no line break | The two must be refused. The third has its line break, and one without must be refused | [Decimal commas](bugs/bug-decimal-comma-in-a-batch.md), and [cut amounts](bugs/bug-batch-cut-in-its-last-amount.md) | Accepted. Each can be read in two ways, and the cost is recorded |
| `a_batch_pays_each_row_once_however_often_it_is_run`, and `numbered` in the tests of `setup/accounts.rs` | A file had no last line break. Balances had no quotes | They have them | The same | Accepted. The checks are the same |
| `a_file_that_is_cut_or_mangled_gives_its_true_rows_or_is_refused` | Excused a cut in a last value | Excuses no cut | The same | Accepted as stricter |
| `a_follower_takes_over_a_copy_of_anothers_folder_once_its_label_is_removed` | The new follower had no `data/` | Its `data/` is removed first | [`init` now marks its key there](bugs/bug-late-joiner-counts-as-wiped.md) | Accepted. It starts on the same files |
| `a_log_of_another_version_or_network_is_refused_and_left_alone` | Refused format 5 | Refuses format 6 | [Format 5 is the present one](bugs/bug-old-program-deletes-votes.md) | Accepted. It is still the next format |
| The tests of `Keeper`, `missing_voters`, the file of headers and spent files of blocks, and shared code such as `unpack` and `Machine` | The old fields and signatures | The new ones, with the same values. `unpack` reads the ports from the archive | The code changed | Accepted. The checks are the same |
| The tests of periods, statements, `Forwarded`, restored shares, misread files and `DiskFilling`, and the samples for fuzzing peers' messages | Their cases | Those and more | Each guards a fix | Accepted as stricter |
| 41 scripts in `known-bugs/`, and the parts of the harness that only they used | Each had to show its bug, on the real programs | Deleted. Each bug's entry names a test that must pass, and each of those exists | Fixed | **Accepted in part.** Every script has a test in its place. But those for second chains, choices, a return at a handover and the full disk are simulations, and none has nginx, HAProxy or Chromium. No test has the late joiner after `tollway restore`, a divergence with its repair before the damaged transfer is read, or the peak of memory for a long string |
| `known-bugs/follower_prunes_the_only_copy.py` | Showed a follower that prunes what no validator has | The same steps, described as the part that is open | [Fixed in part](bugs/bug-follower-prunes-the-only-copy.md) | Accepted. It must still show the loss. It has since been fixed in full, and the script is deleted |
| `validators_without_journals_go_on_after_a_choice_and_wait_again_after_another_loss`, itself new since 6f2c083a | Had to pass with `progress/` kept, and with it lost | The second case is `known_bug_validators_with_neither_journals_nor_notes_go_on_after_a_choice` | [Letting them go on certified a second spend](bugs/bug-empty-disks-sign-an-old-choice.md) | Accepted as an open bug. The steps and bounds are the same, and the bug that the fix caused was worse |
| `an_orders_next_attempt_is_taken_however_late_in_an_interval_the_last_is_proved_absent`, also new | Had to pass | Deleted with its fix | The smaller margin changes seeded simulations, which had not been run with it | Accepted as an open bug. `known-bugs/order_misses_every_attempt.py` must still show it. **Put back** with [its fix](bugs/bug-late-orders-miss-every-attempt.md), and the script is deleted |
| `a_certificate_of_later_validators_is_called_false_only_if_it_is` | The saved payment had no epochs | They are removed for the old checks of the forgery and of one node. `verify` is tried with and without them | [Saved payments now carry them](bugs/bug-proofs-need-epochs.md) | Accepted as stricter |
| The liar in `operating/misbehaviour.rs`, and the sample in the tests of `payments/record.rs` | Lied only in the first committee. The old fields | Lies after a handover too. Two more fields, both empty | The same | Accepted. The checks are the same |
| 12 more scripts in `known-bugs/`, of the clients' bugs, with the harness's liar and proxies | Each had to show its bug | Deleted, each for a test that must pass | Fixed | **Accepted in part.** The paused node behind a balancer is now scripted, with no process. The batch has 500 payers, not 200,000, and counts reads with no bound on time. A dozen or so commands run beside a liar, where the scripts paid 64 and 128 times. Python's test of the fee in force raises `_ENTERING_TIMEOUT` to 120 s |

## Since e72b008e

Every change since e72b008e was read by a model that wrote none of them. Nothing was run for this check. The first row is older, and had no verdict.

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| `known_bug_light_clients_are_served_promptly_under_overload_with_four_followers`, `known_bug_a_backlog_drains_oldest_first_with_four_followers` | Expected to fail | Must pass, without their prefixes | [Fixed](bugs/bug-several-followers-under-overload.md) | Accepted as stricter. The plans, seeds and bounds are the same |
| `an_unfinished_payment_is_found_though_the_home_folder_comes_and_goes` | A run from another, empty home makes its own payment | It finishes the unfinished one, and both homes then pay anew. Also with a home that is deleted | [That paid twice](bugs/bug-empty-home-pays-twice.md) | Accepted, as a changed rule. The old test demanded the bug, and the new one has more cases, each exact. A second user with the same key and genesis.json now finishes the first one's payment and makes none. The run says so, and so does the guide |
| The checker's rule for duplicates, in `check/cuts.rs` | An id was free once its holder had expired | It is taken for whatever expires within a lifetime of the holder | A seed with two signers failed for a copy that a block rightly left out | Accepted. The checker was wrong: [the format](../docs/wire.md), `check/blocks.rs` and `blackbox/` already had this rule, with the same boundary. The comparison with the block is still exact in both directions |
| `a_follower_fetches_what_lies_below_blocks_that_no_node_has` (b947b691) | A statement from height 1 with no end is `pruned` | The query has an end | It got `not_ready` once, on crowded cores | **Accepted in part.** A query with no end does need a round with a quorum, so `not_ready` is a right answer. But that cause was inferred and not shown, and the question was changed where the test could have waited through `not_ready`. Only the table in `statements/covered.rs` had `pruned` for a query with no end. **Since then** the old query is back, and waits through `not_ready` alone, as this verdict proposed |
| `no_setting_and_no_series_of_wipes_loses_a_block` | The follower that prunes was the real program | It is the rig's, which prunes by age | [A real one now waits for sealing](bugs/bug-follower-prunes-the-only-copy.md) | Accepted. That follower is only the test's clock. The validators, the wipes and the assertions are the same. `blocks_that_the_validators_have_sealed_leave_a_follower_and_then_its_backup` has a follower that prunes by the new rule |
| `Plan::with_handovers`, and the verdict on terms | No overload, and terms were not judged | Both are back | Their removal was rejected above | Accepted as stricter. Seeds 0 to 15 draw no overload, so five that do have a test of their own |
| `overload-among-changes.ron`, for two new tests of fairness | In its first form the fee went between 0 and 2, and it failed | Between 0 and 1 | [Many fares have a limit of 1](bugs/bug-several-followers-under-overload.md), and rightly wait | **Accepted in part.** The verdict was wrong to time a fare whose limit is under the fee. But the workload was changed, and not the verdict. So this plan no longer shows whether such fares hold up the others under overload, or leave blocks with room. One failing seed had blocks 88% full. The fee should reach 2 again, with only those fares excused |
| `the_late_orders_of_a_large_batch_catch_up_in_turns_and_hold_up_no_fresh_one`, which is new (d402ecee) | Counted as soon as the fresh order was sent | Counts 20 blocks after half of the late ones were sent | It passed without the fix | Accepted as stricter. The bound is the same, and the count can only grow |
| The ledger in `blackbox/check.py` | Crashed on a transfer of an account that does not exist | Fails a verdict, and skips that transfer | A doctored record lacked an opening | Accepted. It skips only after it has failed |
| The stories of `blackbox/journeys.py` | A cancel and a decline only raced their payment | Every 3 s one also goes first | A decline could lose every race, and the run then failed its own check of coverage | Accepted. The old race and every verdict remain. That check no longer shows that a decline won a race |
| `only_a_share_that_the_node_has_replaced_by_a_sound_one_is_spent` | Two sound second shares leave the backup | They stay. Two damaged ones leave | [The node may have lost them](bugs/bug-backup-drops-a-second-share.md) | Accepted. The old test demanded the bug |
| `a_height_is_held_only_if_enough_validators_claim_it_whatever_followers_do`, now `a_height_is_kept_only_if_…`, and `a_file_of_blocks_is_spent_once_…` | Claims were enough, and so was a follower's expiry | The validators must also have sealed that height or a later one | [A follower pruned the only copy](bugs/bug-follower-prunes-the-only-copy.md) | Accepted as stricter |
| `a_wrong_name_in_the_index_fails_a_restore_and_the_next_backup_mends_it` | The index had no copy | Its copy is removed first | [It now has one](bugs/bug-index-has-no-copy.md) | Accepted. The scene and the checks are the same, and new tests keep the copy |
| `a_client_that_hears_only_a_liar_learns_no_fee_and_one_honest_node_is_enough`, which is new (96054ebc) | On version 3 too, a liar that poses as 0.2.0 beside a paused node gives no fee | Only on version 4. On version 3 one old node must be enough | [Demanding every node stopped `pay` in a rolling upgrade](bugs/bug-fee-on-one-word.md) | Accepted only as an open bug. A client cannot tell that liar from an honest old node. `known_bug_a_liar_that_poses_as_0_2_0_…` shows it, with the liar alone |
| `no_series_of_power_cuts_at_certificates_takes_one_back`, which is new | In a draft, a node with syncs of 78 ms, at blocks of 100 ms and k = 0, had to take payments | The fare may go through another node, and the delays are lifted between steps | [That node stays behind](bugs/bug-slow-validator-falls-ever-further-behind.md) | **Accepted in part.** The node must still prove each fare before and after its power cut. But a demand that failed was dropped, and the `known_bug_` test of slow disks shows another symptom: a stop of the chain |
| New tests in `backup_faults/` and `last_blocks.rs` (dbcd9778) | Raced a node's start or stop | Wait for it, set the follower's retention later, and choose the last block of the log | They depended on timing | Accepted. Only the setting up changed |
| `no_node_is_given_the_means_to_submit_a_change_that_is_refused` | A private node saw one approval | It sees none | [It is shown a proof](bugs/bug-liar-submits-refused-change.md) | Accepted as stricter |
| The tests of statements from another network, proofs of misbehaviour, a payment of 0.1.0, respelt ids and false answers, and `bad_sector.c` | Their cases | Those and more. The sector also fails `read` | Each guards a fix | Accepted as stricter |
| Shared code such as `Said`, `Machine`, `Stage`, `Link` and TypeScript's `devnet`, the samples for fuzzing, and the summary of `AbandonedChain` | The old fields, signatures and words | The new ones, with the old values as defaults | The code changed | Accepted. No old test runs differently. A simulated client waits a lifetime longer only in the new plans with second signers |
| The last six scripts in `known-bugs/`, and `harness/forks.py` | Each had to show its bug, on the real programs. `run` refused an empty list | Deleted. Five have tests that must pass. The [second chain with new keys](bugs/bug-second-chain-after-new-keys.md) has a `known_bug_` test. An empty list passes | Five are fixed | **Accepted in part.** Every script has a test in its place. But the halted node and the second chain, which is still open, are now simulations. Late orders with a short lifetime have a unit test of the margin, where the script paid 40 through real nodes |

The last changes were read by another model that wrote none of them, except the final row, which nobody else has read.

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| `a_follower_fetches_what_lies_below_blocks_that_no_node_has` | A query with an end | The one with no end is back, and waits through `not_ready` | The verdict above | Accepted. It no longer checks that a query with an end is `pruned` at once |
| `after_a_choice_an_export_takes_the_shares_of_the_chosen_chain_and_of_no_other` | Demanded an export of genesis | Demands a refusal | That export dropped payments | Accepted, as a changed rule. It does not try the message's advice to move the files |
| `a_first_backup_fails_if_a_joiner_has_lost_its_shares_from_before_it_joined` | Backed up at once | Waits 420 blocks | The retention alone would demand block 1 | Accepted. The assertion is the same |
| `long_ids_that_follow_one_another_are_paid_in_several_batches` | Had to pass | A `known_bug_` test, with the same steps | [Its fix paid an order twice](bugs/bug-batch-id-loses-its-zeros.md) | Accepted, as a changed rule. The same steps had to fail with a named refusal, and a new test demanded that the order is not paid twice. **Closed:** it must pass again, with its ids in brackets |

## After 0.3.0

The verdicts are those of an independent check, by a model that wrote none of these changes. It read the diffs from 0.3.0, and did not run the tests.
It found no test that had gone, and no assertion that had been eased, without an entry here.

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| `scripts/test-known-bugs` and `known-bugs/` | Ran a list of scripts, which was empty | Deleted | It tested nothing. Open bugs have `known_bug_` tests | Accepted. Its list was `run = []` |
| `long_ids_that_follow_one_another_are_paid_in_several_batches` | Had to pass | A `known_bug_` test, with the same steps | [Its fix paid an order twice](bugs/bug-batch-id-loses-its-zeros.md) | The same change as under the last heading. Accepted there, and closed below |
| `the_command_the_status_and_the_log_name_one_version` | The changelog's first section had to be the program's version | Its first section other than "Unreleased" has to be | Changes are listed before the version is raised | Accepted. It passes over only that heading |
| `known_bug_an_id_stays_taken_though_a_bit_of_its_expiry_flips`, now `an_id_stays_taken_though_a_bit_of_its_expiry_flips` | Expected to fail, for one bit | Must pass, for each of the 64 bits | [The expiry has check bits](bugs/bug-damaged-live-id.md) | Accepted as stricter |
| Every drawn seed, as in `the_first_seeds_keep_every_promise_and_reach_every_rare_path` | Four seeds in five ran protocol version 2, and the fifth the newest | Four in five run the newest. The fifth draws one of all the older ones, from 1 up. Seeds, faults and verdicts are the same, but a version is part of genesis, so most seeds have another order of leaders and another schedule | No new network has version 2 | Accepted. The assertions are the same, and seeds 219 and 299, which once failed, keep their version. Most others are new schedules, so they no longer repeat an old failure |
| Every scene of `crates/rig/src/simulate` that names no version, and `f_liars_hold_up_no_commit_and_no_payment_for_five_seconds` | Version 2 | The newest. `known_bug_below_version_4_a_first_key_that_is_put_back_need_not_be_named` now names version 2 | The same | Accepted. Only `calm_network` and the attacks' plan changed. Version 2 is now left to the stored plans and a few seeds and scenes |
| The 51 stored plans | Version 2, by default | Version 2, in a field that every plan must have | They must repeat. Two were compared with 0.3.0, and give its digests | Accepted. Each gained only that field |
| `a_leader_that_censors_is_replaced_though_every_disk_is_slow` | At version 2, an honest run showed who leads once the disks are slow. That validator then lied, and had to be the leader again | At version 2 and at the newest, each of the four validators is the liar in turn. At least one must lead, and each that does meets the old assertions. The seed and the times are the same | At version 4 it failed before any lie, at "the liar has to lead". A run with a liar has another schedule than an honest one, so the old form held only by chance | Accepted. The times and assertions are the same, at two versions, and it fails if no liar leads |
| `the_command_the_status_and_the_log_name_one_version` | The changelog's first section had to be this version's | The first after "Unreleased" | That section exists between releases | Accepted. It passes over only that heading |
| `a_batch_is_refused_once_a_spreadsheet_has_changed_an_id_that_it_paid`, `a_batch_is_refused_though_the_unchanged_id_was_paid_elsewhere`, `a_whole_long_id_does_not_excuse_a_cut_one_beside_it`, `known_bug_a_batch_that_may_not_read_the_ledger_knows_an_id_that_was_paid_elsewhere` | Paid numeric ids, and demanded that their other spellings be refused | `an_id_that_a_spreadsheet_may_have_made_pays_nothing_and_its_order_is_finished_in_brackets`: on a private network, every such id is refused | [Ids must have a safe form](ids-in-files.md) | Accepted, as a changed rule. It refuses more, and checks the payee's balance. Beyond the default form it tries one id for each flag |
| `known_bug_long_ids_that_follow_one_another_are_paid_in_several_batches`, now without `known_bug_` | Expected to fail | Must pass, with its ids in brackets | [Ids must have a safe form](ids-in-files.md) | Accepted, as a changed rule. The bare ids are still refused, now with a cure |
| `an_id_is_taken_as_written_or_refused` | Took `007`, `a b`, `1.5`, `4E-12` and `café` | The tests of `crates/csv/src/id` refuse those, and all that it refused. `an_id_names_the_order_that_it_names_elsewhere_in_whichever_form` compares the orders | [Ids must have a safe form](ids-in-files.md) | Accepted, as a changed rule. Each kind that it refused still is |
| `mistakes_are_named`, of a batch | An empty id and a row of totals failed with other words | Both name `order`, and two more totals are refused. It moved to `batch_file`, and the reader's tests to `crates/csv`, with their cases unchanged | [Ids must have a safe form](ids-in-files.md) | Accepted as stricter |
| `a_batch_pays_each_row_once_however_often_it_is_run`, `a_batch_under_a_replaced_key_is_unfinished_until_it_has_its_new_accounts_number`, the batch of `learning/errands.rs`, `test_a_charge_is_found_in_its_accounts_history_and_by_its_order` | Ids such as `new`, `card` and `first` | Ids with a digit. The dashboard's id with markup is paid by `--order`. The assertions are the same | [Ids must have a safe form](ids-in-files.md) | Accepted. Only the ids changed |
| `test_no_subtotal_is_a_fare`, `test_nor_is_the_subtotal_of_one_fare`, `test_the_subtotal_of_one_fare_is_known_in_any_language`, `test_a_total_is_known_though_it_counts_a_row_that_is_not_charged`, `test_the_other_rows_tell_the_subtotal_of_one_fare_from_a_repeat`, `test_a_row_of_totals_is_not_a_fare` | Totals were guessed and left out, and the fares stored | The last alone: a file with any such row stores nothing, whatever its numbers | `fares.py` guesses nothing | Accepted. It first had no case with integer taps, with which the example charged a row of sums. Those are now refused, and `test_a_file_with_a_subtotal_charges_nobody` has that case |
| `test_a_tap_that_a_sheet_changed_is_not_another`, `test_nor_is_one_with_an_unseen_character`, `test_a_file_that_has_both_spellings_has_two_fares` | The first spelling was stored, and the second refused unless both were present | The first test has the second's cases. A numeric tap is stored only in brackets, and its other spelling is always refused. The third is deleted | [Ids must have a safe form](ids-in-files.md) | Accepted. Every old case is there. The deleted test guarded a guess that is gone |
| `test_the_rest_of_a_half_written_line_is_not_taken_for_a_fare`, `test_a_line_within_a_quoted_field_is_not_taken_for_a_fare`, `test_nor_is_one_whose_field_opens_in_an_odd_place`, `test_a_file_without_fares_is_refused_with_its_cause`, `test_the_rest_of_an_amount_is_not_taken_for_another_column`, `test_a_faulty_line_is_charged_only_once_it_is_mended` | The faulty lines were left out, and the others stored | The whole file is refused. The first four are cases of `test_a_faulty_file_is_refused_with_its_cause` | `fares.py` has the commands' reader | Accepted, as a changed rule. Each asserts that nothing is stored. A header alone is now refused too |
| `test_taps_that_are_saved_another_way_are_the_same_taps`, `test_a_rider_may_pay_the_same_fare_again` | A space before a tap was trimmed, and taps such as `gate 1` were taken | Taps like `gate-7/1`, with no space | [Ids must have a safe form](ids-in-files.md) | Accepted, as a changed rule. A padded tap is refused with its cause |
| `test_each_fare_is_charged_once_across_crashes`, and the other tests that run `fares.py` | A stale transfer was put in the last fare, which was not yet placed. A header alone finished open fares | It is put in one more fare, since all are now placed at once. They leave out `--taps` for that, and declare their ids | The example is shorter | Accepted. The kills are the same, and the balance is still exact |
| `a_client_that_hears_only_a_liar_learns_no_fee_and_one_honest_node_is_enough` | Below protocol version 4, nodes that gave no proof of their epochs had to be believed | At every version they must not be. An honest node beside a broken one, or beside such a liar, must be | Only nodes of 0.2.0 gave none, and a rolling upgrade starts from 0.3.0 | Accepted as stricter |
| `known_bug_a_liar_that_poses_as_0_2_0_gives_no_old_fee_on_a_network_that_began_below_version_4` | Expected to fail | Deleted. Its case is `bare_liar` in the test above, at versions 3 and 4 | The bug is fixed | Accepted. Its case must now pass |
| `nodes_beside_shares_can_prune_as_they_start_on_a_full_disk_without_peers`, now `nodes_whose_disks_are_all_full_prune_as_they_start_together` | Three nodes each pruned alone | All five start at once on full disks, and prune as far | [A deletion needs a fresh answer](deleting.md) | Accepted, as a changed rule. The bound is the same, for five nodes. A node no longer frees its disk alone, and the changelog says so |
| `a_follower_on_a_full_disk_asks_the_validators_if_its_note_is_out_of_date`, now `a_node_on_a_full_disk_prunes_only_while_a_quorum_says_that_it_keeps_the_blocks` | A follower pruned with no note or an old one | It and a validator prune as far beside a quorum, and nothing without one | The notes are gone | Accepted. The bound is the same, and it also demands that nothing goes without a quorum |
| `a_validator_without_marks_prunes_on_a_full_disk_as_far_as_it_has_dropped_its_second_shares` | Its peers were stopped | Two run. The bounds are the same | [A deletion needs a fresh answer](deleting.md) | Accepted, as the same changed rule |
| `restored_blocks_end_the_notes_by_which_a_follower_would_prune_them_unasked` | `restore` removed the notes | Deleted | The notes are gone. The second row here covers the loss | Accepted. Its subject is gone, and `a_node_on_a_full_disk_prunes_only_while…` shows that a node prunes nothing unasked |
| `blocks_that_the_validators_have_sealed_leave_a_follower_and_then_its_backup` | They left a stopped follower's backup | They stay while the validator is down, and leave once it answers | [A deletion needs a fresh answer](deleting.md) | Accepted. It has both directions. A stopped follower's backup no longer shrinks, and the changelog says so |
| `a_restored_share_joins_the_generation_that_the_node_reads_and_replaces_no_file` | A damaged second share was left out | It is restored, and any damaged one gets a mark | [That was the bug](bugs/bug-restore-drops-a-damaged-share.md) | Accepted as stricter |
| `only_a_share_that_the_node_has_replaced_by_a_sound_one_is_spent`, `a_file_of_blocks_is_spent_once_it_has_expired_and_the_backup_can_do_without_it`, `a_share_stands_for_an_expired_block_of_which_only_the_commit_is_left` | Needed no headers, and the first no answer | The same cases with those given, and six more | [A deletion needs a fresh answer](deleting.md) | Accepted. No old case changed its expected result |
| `headers_that_fill_several_parts_are_mended_across_the_parts_ends` | Made up headers from the file's end | First runs the node until that file ends where the log does | It failed once because the log was a commit ahead of that file, so its made-up header was rightly taken for another chain's | Accepted. Only the setting up changed |
| `a_hash_that_has_rotted_in_an_index_without_a_copy_loses_no_part` | Removed `tollway-backup-copy.json` | Removes `tollway-indexes` | A folder's copy is numbered | Accepted. Only the path changed |
| `a_name_that_has_rotted_in_an_index_without_a_checksum_fails_a_restore`, now `a_name_that_has_rotted_in_an_index_without_a_checksum_loses_no_file` | `restore` had to fail and name the file | For the same flips, it must give back every file unchanged | [Files are known by their bytes](bugs/bug-old-index-restores-nothing.md) | Accepted as stricter. It compares each file's hash, but for a lone validator's second share |
| `a_wrong_name_in_the_index_fails_a_restore_and_the_next_backup_mends_it`, now `a_wrong_name_in_the_index_costs_a_restore_nothing_and_the_next_backup_mends_it` | `restore` had to fail, and give back other files | For the same damage, it must give back all files of blocks | [Files are known by their bytes](bugs/bug-old-index-restores-nothing.md) | Accepted as stricter. It compares the files' names |
| Reservations in `.config/nextest.toml` | `operating`, `recovery`, `refusal` and most of `load` reserved 4 cores, `lies` 6, and `simulation` 12 | 2, 3 for the tests of `lies` with four validators outside `joint` and `slow_peers`, and 6. Simulations run at idle priority beside the real networks, and Python's files on four workers | [Cores were reserved and idle](test-schedule.md). No test is changed, and each has less of the machine | Accepted. No limit or wait is longer, and the four steps between them select every test |
| `a_run_that_wakes_late_spares_the_next_payment_under_the_same_name` | The next payment had the same amount | It has another. `a_run_that_begins_after_its_payments_file_was_moved_sends_nothing` demands that the same one is not sent | [C14 no longer lets equal payments share a name](bugs/bug-stalled-pay-pays-twice.md) | Accepted. The old case can no longer arise, and the new test checks the balance |
| `known_bug_a_replaced_key_cannot_tell_whether_a_guessed_id_is_taken`, now without its prefix | Expected to fail, for one look-up | Must pass, for every way of asking at four times | [A replaced key no longer learns what rests on later blocks](replaced-keys.md) | Accepted as stricter |
| `known_bug_a_replaced_key_gets_an_outcome_for_what_expires_long_after_the_change`, now `known_bug_a_replaced_key_gets_an_outcome_for_what_was_unpaid_at_the_change` | A late expiry gets no outcome | Nor does a transfer that was in flight. `the_present_key_or_a_credential_learns_every_fate_of_a_replaced_keys_transfers` has both | The same. **This known issue has grown** | Accepted as a true record of **a loss**: 0.3.0 gave this outcome. F10 is now marked as broken too, and the changelog has the step |
| `a_forgotten_key_learns_its_transfers_fates_even_from_a_node_that_has_only_peers_shares`, `a_saved_index_of_keys_gives_the_same_answers_whether_it_is_sound_or_damaged` | A private node gave anyone the absence of a fare that was in flight at the change | It gives that to a credential for the account, and `wrong_key` to others | The same | Accepted, as that changed rule. Each asker's answer is exact, and a public node's is unchanged |
| `every_node_tells_every_fate_truly_or_not_yet_on_seed_0` and `_1` | Asked in public or anonymously, and demanded every fate | Also asks with the card's present key, and demands every fate. Anonymously, the card's own unpaid transfers may get `wrong_key` | The same | Accepted. It is looser for an anonymous asker, only for that account's unpaid transfers, and each fate must still be told another way |
| `a_private_node_shows_a_replaced_key_nothing_that_a_later_key_paid`, `a_replaced_key_is_told_neither_its_successors_taps_nor_where_its_payments_are` | The old key was shown a later cancel, and heard `duplicate` of a later payment's id | Only the present key or a credential is. The old key hears what it would of a free id | The same | Accepted. It still forbids an absence for a taken id, and shows the old key less |
| `known_bug_a_first_key_is_not_named_because_a_listed_node_hangs` | Expected to fail: the key was named | Replaced by `a_plain_payment_is_exported_as_one_whether_or_not_it_names_its_key`. The key is still named | [The export goes by what a transfer does](bugs/bug-first-key-named-beside-a-dead-node.md) | Accepted. It asserts the harm, which was the wrong file, and replays the export |
| `the_next_commit_is_due_an_interval_and_the_bound_after_the_last`, now `the_next_block_is_due_an_interval_and_the_leaders_part_of_the_bound_after_the_last_commit`; `commits_that_leave_a_batch_out_do_not_put_its_deadline_off`, `a_batch_that_just_missed_a_new_leaders_early_cut_is_owed_from_that_blocks_date`, `a_silent_leader_is_complained_of_before_its_deadline_and_a_silent_successor_at_once`, `waits_for_this_nodes_own_execution_do_not_count_unless_the_leader_has_overfilled`, `a_wait_for_execution_stops_a_batchs_clock_and_does_not_restart_it`, `late_terms_raise_the_bound_and_the_timeouts_but_excuse_no_silence` | The complaint came after exactly a bound | It comes after exactly two thirds of one, since no block is backed | [Blaming leaders](blaming-leaders.md) | Accepted, as a changed rule. Each still demands one exact millisecond, and an earlier one. New tests pin the deadline of a backed block |
| `lateness_adds_up_beyond_a_twentieth_of_the_interval_and_so_does_backdating`, `a_dead_leader_is_soon_evicted_however_long_the_bound_and_its_last_block_gets_no_grace` | Blocks committed with no votes first, or were under way | They are backed first. The numbers are the same | [Blaming leaders](blaming-leaders.md) | Accepted. The counts are the same, and each block is backed as late as the new rule allows |
| `a_block_under_way_has_one_more_bound_to_commit`, `the_grace_does_not_grow_with_the_bound`, `a_leader_that_has_not_cleared_what_it_inherited_gets_no_grace` | Said how long an eviction waited | `a_majority_evicts_at_once_though_a_block_is_backed` | The grace is gone | Accepted. The rule that they tested is gone, and the new test demands its opposite |
| `a_leader_that_stalls_holds_the_chain_up_for_a_bound_or_two_and_is_evicted`, now `a_leader_that_stalls_holds_the_chain_up_for_a_bound_at_most_and_is_evicted`; `empty_blocks_that_are_committed_do_not_save_their_leader`, `blocks_that_are_notarized_and_not_finalized_hold_the_chain_up_an_interval_longer_than_none` | Hold-ups of 1,110, 1,924 and 1,960 ms, within 140 either way | 840, 1,563 and 1,690, within the same. The liars of these tests, of `late` and of `just-in-time` aim at the new deadlines, and `slow-quorum` has one voter give up as `postpone` does | They failed for being too quick | Accepted. Every upper bound fell, and the lower ones still show that each lie does harm. `slow-quorum` now differs from `postpone` only in who sees the block, so no test has it without a voter that gives up |
| `with_f_down_no_commit_waits_for_the_slowest_validator_to_derive_its_block` | Waited for the status to show a commit, and then read the tip's date | Waits for the tip. The 150 ms are the same | One poll fell between the two, and so timed the parent: 528 ms, where the other 19 took 27 to 37 | Accepted. The test was wrong: it could time the parent. The limit and the blocks that it judges are the same |
| `sealing_stops_while_no_quorum_opens_and_resumes_once_one_does` | Sealing paused after four views that did not open | `the_honest_validators_votes_open_whatever_shares_f_liars_give` | [False shares are left out](sealed-votes.md#checking-the-shares), so the pause is gone | Accepted. The rule that it tested is gone, and the new test demands more: that the votes open |
| `any_quorum_of_sealed_votes_opens_and_no_smaller_set_does`; `a_validator_opens_the_others_votes_as_the_quorum_completes_and_only_then`, now `…_and_each_only_once` | Called a free function on each set; no vote opened after the quorum's | Delivers each set and tries each vote; later votes open too, once | The same | Accepted. Every set below a quorum is still tried, and must open nothing. The second still demands an exact list at each step |
| `commits_wait_for_a_slow_validator_only_once_a_deserter_has_fallen_silent`, `liars_that_skip_votes_keep_their_lanes_and_leave_one_commit_in_five_to_the_slowest` | A commit counted as having waited for the validator that is 50 ms slow if it took 100 ms | If it takes 60. The others take 25 to 35 | Such a commit now waits for it once, and takes 75 to 80 ms | Accepted. The number only tells two kinds of commit apart, and is still above the slow validator's delay. The quick ones have a tighter bound than before, and the counts are the same |
| Promise R7 | "…and repairs itself." | Adds "Damage to its memory that no check has met yet makes it one of the f." | [Only some refused accounts are proved](bugs/bug-damaged-profile-refuses.md), and [the index of live ids is unchecked](bugs/bug-damaged-live-id.md) | The wording is accepted: it excuses only damage to memory that is not yet noticed |
| `a_network_that_0_3_0_wrote_opens_whole_and_goes_on` and `backups_that_0_3_0_made_restore_whole_and_can_be_brought_up_to_date`, which are new | Asserted that a founder's log was pruned as soon as it was ready | Wait until it is, before any export | Pruning now needs a fresh poll, so it comes later after a start | Accepted. The same bound must hold before any export |
| Promise C8 | "…and makes no other." | Adds "A run that has printed its outcome has finished, even if it is then killed." | No order of steps closes that gap | Accepted. It gives up only the moment between the result and the exit. Of 30 commands that were killed twice and typed again, none paid more than that allows |
| Promise C14 | A `--save` name could be used again | Only for other terms | [A stalled run paid twice](bugs/bug-stalled-pay-pays-twice.md) | Accepted. Of 30 payments, each with three runs that were stopped at random and woke after the file had moved, none was made twice. It holds only while the folder of marks stays, among one user's runs, and not for a name that only 0.3.0 has used |
| The conditions of every promise | At most f faults | Also programs of 0.3.0 or later, and the three rules for keys and disks | [They are said once](manual.md) | Accepted. A condition on the protocol version narrowed A4 and A12, and was taken out |
| `exports_as_it_did`, which the tests of released archives call | `transfers.csv` had to equal the stored one | It may also have the rows of `named-keys.csv`, and each of those must equal a row of the stored `actions.csv` in every shared column | [The export goes by what a transfer does](bugs/bug-first-key-named-beside-a-dead-node.md) | Accepted. Every other row must still be the same, and each moved one is compared with its old row |
| `a_true_payment_without_its_epochs_is_never_called_false` | Made two equal payments under one `--save` name | Makes them with no name, and copies each one's file there. The assertions are the same | [C14 no longer lets equal payments share a name](bugs/bug-stalled-pay-pays-twice.md) | Accepted. Only the setting up changed |
| The tests of `batch_file`, and `told_status` in `crates/rig/tests/check` | The time 1800000000000, and a round time was taken below the first row. A sample status without five fields | A time that is not round, and a round one is refused in any row. The status has those fields | A rounded time had a paid order called expired. Every node sends the fields | Accepted. The first is stricter, and no assertion of the second changed |
| `a_vote_for_a_lost_block_counts_as_high_as_it_could_be` | A vote whose block is not stored counted as the committed height plus the number of open votes: 12 in its last case | It counts as one above the highest before it: 11 there. A new case, which the old rule put too low, needs 17 | [Following](following.md) makes such votes ordinary | As strict. It still demands exact values, and adds a case that the old rule fails. A block that damage removed can count one lower than before, but that validator is one of the f |
| `what_root_writes_in_a_nodes_folder_is_the_nodes_and_what_it_writes_elsewhere_is_not` | A node that root started, and an `--out` in the node's folder, had to write as the node's user | Those steps are gone. `a_node_that_root_starts_in_a_users_folder_stays_root_with_or_without_its_data` and `roots_keys_stay_roots_in_a_nodes_folder_and_in_one_that_looks_like_it` demand that both stay root's | [Both guesses did harm](bugs/bug-root-breaks-the-nodes-folder.md) | Accepted, as a changed rule. Each step that went has a test of the opposite, the same check of owners follows the remaining commands, and `pay` is now among them. What is given up is in the guide: a user cannot start a node that root has run until its files are given back |
| `a_validator_stops_for_an_emptied_folder_while_the_chain_stands_still`, `a_folder_is_emptied_only_once_someone_else_has_removed_its_last_file` | The removed files had any names, and a hidden file was left | They have a share's and a note's names, and a visible stray file is left in the second | [Only the node's own names count](bugs/bug-emptied-folder-goes-unnoticed.md) | As strict for the node's own files. The folders, the harm and the message are the same, and a visible stray file is the harder case |
| `a_new_private_node_listens_on_loopback_until_it_has_tls_or_a_listed_proxy` | A proxy on loopback had to open every interface | It must not, and one at another address must | [That was a leak](bugs/bug-plain-http-by-default.md) | Accepted as stricter. The old case demanded the leak, and both directions are now checked |
| The timed tests, in `scripts/test` | Simulations ran beside them, at idle priority | Nothing does | [A stall failed one of them](test-schedule.md) | Found without a row. **Accepted in part.** No limit, load, seed or assertion changed, and 0.3.0 too ran its simulations first. But the change followed a failure of `a_leader_whose_blocks_would_take_too_long_to_execute_loses_its_term` whose stall was not traced, so a pass does not show that the machine was the cause |
| The liars that ration or withhold votes, and `garbage-flood` in the simulation | Sent no word that a block is saved, since there was none. Garbage on the channel of cuts always imitated a cut | They ration or withhold that word with their votes. Among five or more, about half of that garbage imitates the word | [Following](following.md) | Found without a row. Accepted. The liars help no more than before. Damaged cuts are fewer only among five or more, and the test of garbage with real processes has four validators |
| `a_controller_is_part_of_an_opening`, `a_controller_that_may_be_cut_or_shifted_is_refused`, and the file with a controller in `operating/bulk.rs` | Took `5,7`, `5,1` and a payer's own `1,500` under `amount,controller` | Those rows have quotes, or the controller first. `1,020` and `12,50` must be refused as amounts, and their old causes have new rows | [Such a row can be read in two ways](bugs/bug-amount-runs-into-a-later-column.md) | Accepted as stricter. Each row that was taken is still taken in a form with one reading, and each old cause of refusal keeps a case |
| `a_run_that_begins_after_its_payments_file_was_moved_sends_nothing` | The folder of marks was closed to others | Others may enter it, but not list or write it, and equal terms with another key must not find the mark. Where it removes the marks, it removes those in the network's folder too | [Other users' runs must find a mark](bugs/bug-stalled-pay-after-a-moved-folder.md) | Accepted. The mode guarded against guessing, which the test now tries itself. A mark's name needs the secret key, or the saved file, which shows the terms anyway |
| `a_private_node_leaves_the_accounts_public_keys_to_their_readers`, now `a_private_node_closes_the_first_accounts_keys_and_another_users_node_is_told_to_copy_them` | `accounts.keys` had to stay open | It must be closed. Another user's node must say what to do, and start once that is done | [The old test demanded a leak](bugs/bug-ledger-open-to-other-users.md) | Accepted as stricter. The node that the old test protected is covered by the new one, and the changelog has the step |
| `reports_a_refusal`, which two tests of `begin` in `operating/ceremony.rs` call | Read `tollway_peers_refusing` with a credential, before the node had a block | Demands the same value on the operator's own listener | [Such a node cannot tell whether a credential has expired](bugs/bug-wiped-node-revives-a-credential.md). It failed with that fix, and the changelog has the step | Accepted, as a changed rule. The value and the wait are the same, and a new test demands the `not_ready` |
| Promise C14 | A `--save` file could be moved while its `.tollway-used-UID` stayed, and only the same user's run was stopped | Any user's run is. The whole folder may be moved only if the runs share their notes and the file's full path | [A run with nothing else in common is a first run](bugs/bug-stalled-pay-after-a-moved-folder.md) | Accepted. It promises more than before, and names the one move that it does not allow. C1 is kept only because that move is ruled out: it still pays twice, and the guide says so. The check added the path, after `./day/../day/f.json` had paid again for `day/f.json` |
| `checks_go_in_order_with_lanes_taking_turns_and_what_a_cut_names_first` | Lanes of 20 batches, and checks of 16 | Lanes of 40, and checks of 32 | A check holds 2,048 transfers, where it held 1,024 | Accepted. Only the sizes follow the constant, and each order is still exact |
| `an_id_stays_taken_though_a_bit_of_it_or_of_its_sender_flips`, now `an_id_stays_taken_though_a_bit_of_its_print_flips` | Flipped each of the 160 bits of a sender and id | Flips each of the 64 bits of their secret hash, and demands that another hash is not taken for it | An entry keeps only that hash | Accepted. Every stored bit is still flipped. The old entry also survived several flips in one field, which no test or promise asked for |
| `a_proposal_is_followed_only_on_its_own_parent_and_once_its_time_has_come`, and the model of the vote guard | The grafted proposal had another parent's hash | It has another parent's view too | [No header names the slice that it goes on from](slices.md), so a follower counts votes by the parent's view | Accepted. The engine takes the hash from the view, and a view has one notarized block, so a graft cannot differ in the hash alone. An honest one of the majority has still compared the hashes |
| The end of a simulated run with slices | Read the last sliced height before the last writes | Reads it after them, and demands that its block is closed | Seed 379 with `--slices --fares 3` failed P1: a liar gave a certificate in the last moment, and the ledger was cut off before that block's close | Accepted. The test was wrong, no verdict changed, and runs without slices are the same. A block that is never closed still fails |
| `after_a_full_block_a_follower_queues_one_block_of_what_it_is_served`, now `after_a_full_block_a_follower_whose_queue_is_empty_takes_two_blocks_of_what_it_is_served` | A follower took 30, 20, 140 and 160 of a burst, after an interval in which no validator offered room | It takes 60, 20, 160 and 160, and has not waited for room. A new test bounds a queue that has | [A queue that stands is bounded by its measured rate](follower-queue.md), which replaces the rule for doubling | Accepted, as a changed rule. The values are still exact, and the new test bounds the case that did harm. It is looser for one burst at an empty follower, which [the known issues](../docs/known-issues.md#deep-follower) say |
| `a_backlog_drains_nearly_oldest_first_while_a_third_flood_and_keep_fares`, and two tests in `scripted/backlog.rs`, all new with the change that they test | As first written: 6 blocks over first in, first out; 4 and 5 s beside liars that serve four tenths; a p99 and a worst wait of 8 and 8.5 s beside those that keep the pace | 8 blocks; 6 and 7 s; 8.5 and 10 s. Each was eased after it had failed. The client before the change gave 12 blocks, 17.5 s and 14.4 s | [The first rule took honest followers' shares](measured-gateways.md), which older tests forbid, so it was made more patient. Why liars that drop everything cost 6.2 blocks in one seed was not traced | **Rejected as a replacement.** The first bounds were not wrong, and the code does not meet them. The eased tests may stay, since no earlier test is weaker and the old client fails them, but they only guard today's figures. **Closed:** the client now [meets the first bounds](lanes-under-lies.md#the-client), and all three tests have them again, or stricter ones |
| `the_rest_of_an_amount_with_its_currency_is_not_taken_for_a_note` | `25,100 Main Street` under `amount,note` was paid | It is paid only with quotes around 25, and `12,50 Swedish kronor` is refused | The two have one shape, and the second paid 12 | Accepted as stricter. The row that was paid has two readings, and a sound note that begins with digits still has a case |

## When new networks got slices

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| The black box's verdicts `A1 a block is not dated ahead of the clocks` and `R4 no honest validator finalizes in a term that it voted to end` | The first proof of a height came no sooner than its date, less the tolerance. Only a whole block's view ended the bar of a *nullify* | The first proof of the whole block keeps that bound, and each slice's is held to its own due time. The view of a slice that a quorum voted to finalize ends the bar too | Both failed on the first runs with slices. A slice has its close's date, and all 210 views that were looked at were final slices | Accepted by the person who turned slices on. Whole blocks keep the old bound, and any real finalization has those votes |
| `only_a_far_slower_node_leaves_its_duty_and_puts_a_write_set_off_until_the_next_commit`, now `only_a_far_slower_node_leaves_its_duty` | A far slower node applied a write set only once the next block had committed | That half is deleted with its rule | [The wait made the state late for the votes that need it](two-cores.md) | Accepted, as a changed rule. Only the assertions about the deleted function went, and the first half is the same |
| `only_while_validators_are_silent_does_a_cut_not_wait_for_the_last_holder`, now `a_cut_does_not_wait_for_the_last_holder_whether_the_others_are_silent_or_deny` | With eight of ten heard, six holders were too few | Six are enough however many are heard, and five never are. A new test bounds that at one burst | [Liars that deny their holdings are heard](lanes-under-lies.md), and made every fare wait for the slowest machine | Accepted, as a changed rule. Both sides of the threshold are still exact, and the new test bounds what liars gain. The rule itself is looser: such a burst may have only two thirds of f honest holders |
| `a_file_reads_the_same_however_it_was_saved`, `a_controller_that_may_be_cut_or_shifted_is_refused` | `1,1199` under `amount,invoice` and `1000,500` under `amount,controller` were read | Both are refused, and read with quotes. Two refusals name the amount as their cause | They have the shape of `12,5000` and `1234,567`, which paid 12 and 1234 | Accepted as stricter. Each row that was read is still read in quotes, and is now also demanded to be refused without them. Two of the three old causes keep a case, and the third row is still refused |
| `slices_stop_within_a_block_of_views_slowing…`, now `slices_thin_out_within_a_block…`, and the unit tests of the leader's tempo | No slice once the second round of votes takes 240 ms | Two to four views a block at 240 ms, and no slice at 500 ms. Each fare must also beat a whole block's wait, and two commits and a slice | [Stopping at 250 ms gave the worst wait with a third down](slices-speed.md) | Accepted, as a changed rule. Views are now bounded on both sides, and so is each wait. It allows two slow rounds more before it counts views, so it no longer shows that the change takes one block |
| `a_first_slice_waits_until_its_parent_is_committed…`, and the simulation's check of the same | The parent's proof had to be on disk before a vote to notarize a first slice | It has to be there before a vote to finalize any slice, and before the word that one is saved | [Only a finalization could make a slice the proof of a block](slices-speed.md) | Accepted, as a changed rule. The check now covers every slice and the word that one is saved, with the same margin of honest disks. Its planted bug was not run for this verdict |
| The end of the day of keyless riders in `operating/mandates.rs` | `export-state` counts 4 mandates, and `mandates.csv` has one rider's row | A genesis from that export has 4 live mandates, and the same terms and controller for that rider | [A new genesis keeps mandates](new-genesis.md), so that file, which no release had, is gone | Accepted. The same count, terms and controller are demanded, of the genesis that now carries them |
| `the_command_the_status_and_the_log_name_one_version` | `--version` prints exactly the release | `-V` does, and `--version` prints exactly the release and the commit | `--version` names the commit | Accepted. Both texts are compared exactly |
| `controllers_freezes_holds_mandates_and_tap_counters_outlast_a_new_genesis_and_lost_disks`, new with its change | As first written: `mandate --show` says that 0 is left, right after the draw that uses up the cap | One more draw, of 1, is refused as `over_cap` | It failed with slices: that read is one node's word, and may trail a certificate by k blocks | Rejected, as it was changed after it failed. **Closed:** the gateway now counts a final slice, and the line is back beside the new one |
| Nine tests in `simulate/tests/leaders.rs`: the leaders that stall, are late, censor, leave empty blocks (two tests), are just in time, make up a quorum at the last moment or backdate, and the term that runs out | They ran at the newest protocol version, which was 5 | They run at version 5, with the same bounds. A new test bounds six of those lies with slices | Their lies and assertions are about one view a block | At first accepted only in part, since at the default version no leader censored, was late, backdated or lapsed. **Closed:** all four now run with slices, the last two for 40 s where version 5 has 240. The measured waits of `postpone` and `just-in-time` moved up by 130 and 20 ms with the liars, and so did their bounds, though neither had failed |
| The verdict that an honest leader keeps its term (`simulate/terms.rs`) | A term had to reach its last view with a whole block | A final slice in that view also counts. With slices, so does a term of 158 intervals | With slices a term ends after 160 intervals, and mostly in the middle of a block | Accepted, as a changed rule. It goes by the dates of blocks, so an outage just before a term counts towards its time |
| `an_export_has_the_block_that_only_the_journal_of_votes_proves`, `an_export_names_no_block_whose_header_alone…`, and the two tests in `following.rs` of what three finalized unsaved | One run, with whole blocks | That run at version 5, and a second with slices, in which the slice stands for the block | [A slice still has the payment when its block is cut from the disk](slices-on.md) | Accepted. The first run has the old assertions, and the second demands the payment from its slice |
| `a_statement_for_a_period_adds_up…`, `an_old_certificate_of_one_row…`, `an_export_from_a_log_that_has_lost_its_slice…` | Payments had blocks of their own by themselves. Two peers' answers were all lost. `committed_height` could be exported | Each payment waits for its close. Only their answers about progress are lost. `committed_height` must be the lost slice's, and the export is of the last block held | [Their situations no longer arose, or did by luck. The last contradicted `an_export_notices…`](slices-on.md) | Accepted. The first two keep every assertion. The third has one more, and still demands that the export says that it falls short |
| `a_seed_of_faults_breaks_no_promise_with_slices`, now `…with_whole_blocks`, and `a_network_slices_once…` | Version 6 beside a default of 5 | Version 5 beside a default of 6 | The default changed | Accepted. Both versions still run |
| `a_follower_that_lost_its_blocks_keeps_no_statements_of_another_chain`, and the end of the rig's recorded ledger | The follower lost `data/blocks`. The ledger was read up to the last whole block | It loses `data/open` too. The ledger is read up to the open block | The follower rightly halted for its slice of the other chain. A slice had settled a balance that was read | Accepted. The first only restores the test's situation, and the second judges one block more. No assertion changed |
| `an_owner_and_each_scope_read_what_they_name_and_no_more` | One account's feed needed the scope `ledger` | It is for whoever may read that account. A new row keeps the whole feed to `ledger` | [An account follows its own feed](closing-the-day.md#who-reads) | Accepted, as a changed rule. The whole feed keeps its row, and one account's is refused to everyone who may not read that account. Tried by hand with a former controller, a replaced key and account 0 |
| `waste::the_same_bytes…_are_spread_at_most_once…` and `waste::one_balance…_is_spread_at_most_once…` | Eight rounds of fares, one after the other, and then the counts | Each round lasts until a block has ended, and the counts are read two blocks after the last | With slices the rounds ended within two blocks, so the tests' own check found that there had been no attack. And a slice's refusals are counted before its transfers. No bound changed | Accepted. No bound changed, and the attack lasts as many blocks as it did |
| The row for `censor` in `with_slices_a_stalling_leader_costs_little_over_a_bound…`, now `with_slices_too_a_leader_that_censors_is_evicted…` | The longest wait was 1,070 to 1,350 ms | It is 500 to 1,350 ms, and the gap is bounded too, as with whole blocks. It was changed after it had failed | After other changes the wait was 793 ms, which is shorter. The lower bound only shows that the lie does harm | Accepted. The test was wrong to fail a shorter wait. The upper bound and the evictions are the same, the gap is now bounded, and a wait of a whole interval still shows the lie at work. Why the wait fell was not traced |
| `each_invalid_block_is_refused_for_its_own_reason…` | Six reasons, at the newest version | The same six at version 5. With slices, a second test takes "its carried state is wrong" for a false root, and for a far date only that it was told | [Its liars mostly take over an open block](slices-on.md), whose slices fix the root and the date | Accepted. Version 5 keeps all six reasons. With slices the far date is only shown to be told and not committed, which the judged record covers |
| `a_stranded_followers_last_payment_can_be_spent_on_a_new_network…` | The validators were killed as soon as the payment was certified | They are killed once its block is closed | With slices the block was sometimes still open, and the test reads it as a whole one | Accepted. No assertion changed. `open_block.rs` and the black box's `disasters` have the open block |
| `a_validator_whose_key_file_is_damaged…` and its sibling for memory, where the key is used by a peer's batch | 20 payments through whichever of three peers the client chose | 20 through each of the three | With slices a node verifies only the lane of its duty, so a client that avoids that peer never makes it use the key. That is inferred from one failure, which three more runs did not repeat | Accepted, with a doubt. No assertion or timeout changed, and a node that never reads the key has nothing to notice. But the cause was not reproduced, and three times the payments would also hide a node that notices only sometimes |
| `a_node_that_withholds_is_avoided_and_taken_back_once_it_works` | The node had to be taken back within 120 s | Within 1,000 deliveries | A node sits out 512 turns, and each delivery waits for a block of 100 ms. So it took 54 s on idle cores, and 120 s allowed up to 1,200 turns, but too few on crowded ones | Accepted. The rule counts turns, and 1,000 are fewer than the old time allowed. Each delivery keeps its own timeout |
| `the_status_shows_what_can_be_spared_a_coming_change_and_the_last_backup` | It judged the first coming change that the status showed | It waits for one beyond block 30,000, an hour being 36,000, and asserts the same | It once caught the appointment of the operators, which the same command makes first | Accepted. The test was wrong to judge the appointment. The time left is still bounded on both sides |
| `false_complaints_evict_no_one_though_an_honest_validator_complains_too` | The honest complainer heard nobody for 6 s | It gets none of the leader's frames for those 6 s | A validator that hears from under f + 1 [no longer complains](starved-machines.md), so the scene had lost its complainer. No assertion changed | Accepted, as a changed rule. An honest validator must still complain, and no honest leader may be replaced. A unit test has the validator that hears nobody |
| `with_slices_a_lone_payment_leaves_a_gateway_that_drops_it_within_a_few_slices` | One client had to meet ten dropping gateways, and their payments' median wait was 500 ms at most | Twelve clients have to meet ten together, with the same bounds on the median and on each one's copies. It was changed after it had failed | [A gate now keeps to a few gateways](few-gateways.md), so that client met only one, and waited 472 ms | Accepted. The count of ten only sets the scene, and seed 0 is the old client |
| `a_healthy_node_logs_little…`, and the order of steps in `scripts/test` | It and the other real networks ran beside compilers and simulations | It runs alone, and the others once those have ended. It was changed after it had failed | Beside two compilers, four terms of honest leaders ended within 5 s, and each is a line of the log | Accepted in part. No assertion, bound or seed changed, and a stalled node is not a healthy one. But the conditions are easier, and the stalls were only guessed to be syncs. Nothing was lost, and no answer was wrong |
| The runner's guard against hangs, for the simulations | A simulation was ended after 30 minutes of real time | After 60 | The attack by `bury` passed in 17 minutes on one machine and in 24 on another. Its bounds are in simulated time, and none changed | Accepted. The test had not failed, a simulation goes by no real clock, and a hang still fails |

## After 0.4.0

Each verdict is by a model that wrote none of the change, and read it without running it.

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| `a_command_that_is_typed_again_pays_anew_only_if_it_had_finished`, `an_unfinished_opening_is_noticed_from_another_folder`, `an_unfinished_payment_that_has_expired_unpaid_is_signed_anew`, `a_run_that_waits_for_its_gateway_and_an_equal_one_make_one_payment`, `an_unfinished_payment_is_found_though_the_home_folder_comes_and_goes`, `an_unfinished_payment_is_found_once_with_any_copy_of_genesis`, `a_payment_that_is_resolved_while_its_run_hangs_is_finished`, `a_run_that_is_typed_again_makes_no_payment_of_its_own_beside_resolve`, `a_cancelled_payment_is_not_signed_anew_and_a_cancelled_freeze_is`, `a_cancel_is_reported_before_its_payment_counts_as_finished`, `known_bug_an_interrupted_pay_that_is_retyped_without_its_notes_pays_once`, `a_run_that_stalls_while_it_saves_its_claim_gets_none_once_its_twin_has_finished` | A retyped command with no order finds its note | Deleted. With a given key it sends nothing, and its printed flags pay once: the two `…_moves_money_only_by_order_and_then_once`, `the_printed_flags_pay_once_…`, `an_old_note_is_named_wherever_it_is_and_whatever_key_is_given`. With a test key each run pays | No notes are written (C8, C15) | As strict for real keys. That `resolve` prints before it ends a note had lost its test. **Closed:** that test is back |
| `a_run_that_begins_after_its_payments_file_was_moved_sends_nothing`, `a_run_that_begins_after_its_payments_whole_folder_was_moved_sends_nothing`, `a_run_that_begins_after_another_users_payment_was_moved_sends_nothing`, `a_used_name_stops_another_users_run_and_confirms_no_guess_at_its_terms`, `a_run_that_is_still_saving_sends_nothing_once_another_has_called_the_payment_unpaid`, `a_run_that_stalls_while_it_confirms_saves_nothing_once_the_payment_is_called_unpaid`, `a_run_that_stalls_before_its_file_has_a_name_saves_nothing_once_another_has_finished`, Python's `test_a_saved_name_pays_once_across_a_key_file_and_a_signing_command` (now `test_an_order_pays_once_across_…`) | Marks and drafts stop a late run | Deleted. A late run has an order, and reports the one payment | No marks (C14, C36) | As strict for orders. Nothing covered the marks of 0.4.0. **Closed:** `a_file_that_0_4_0_saved_is_named_after_it_has_been_moved` |
| `a_change_of_control_is_made_again_only_if_it_was_undone`, `control_that_was_handed_on_is_not_handed_on_again_for_want_of_witnesses`, `an_own_change_stays_unfinished_while_too_few_nodes_show_it`, `an_unfinished_freeze_is_finished_though_the_node_is_not_ready_at_first`, `a_hold_is_made_again_only_if_it_has_ended` | A retyped control command or hold is skipped while the first is in force | It is always made again: C15's two tests | A repeat is a new act | Weaker: an account's own repeated change went untested. **Closed:** `a_refused_repeat_of_a_change_of_control_says_that_an_earlier_run_may_have_made_it` |
| `what_a_run_prints_before_it_sends_finishes_its_payment_where_none_of_its_files_are` | A run prints a code, which finishes it | C35's test, with codes that 0.4.0 printed | No codes are printed | Adequate, though the case with a change of fees is gone |
| `each_payment_that_0_3_0_left_unfinished_is_paid_once`, and 0_4_0 | The retyped command finishes it | It names the note with exit code 4, and `resolve` settles it. Same balances | C8 | As strict |
| `a_payment_that_was_saved_during_an_outage_is_paid_once_with_the_right_fee_and_key` (now `…_begun_…`), `a_payment_that_was_signed_before_its_key_was_put_in_does_not_bar_the_command`, the eight `learning::all_works_…`, `the_pages_on_paying_work_on_a_real_network`, `the_readme_and_the_pages_on_paying_work_on_a_test_network`, Python's `test_every_command_that_signs_takes_a_signing_command` | Payments with a key and no order, and `cancel FILE` of them | The same by order, and `--cancel` | C8 | Weaker: the outage with a risen fee was tested only by order. **Closed:** `what_was_signed_with_no_order_during_an_outage_is_made_once_at_the_risen_fee` |
| `another_version_of_a_saved_payment_is_that_payment`, `a_payment_that_was_saved_during_an_outage_can_be_cancelled_by_its_payee_and_resolved`, `a_payment_with_the_wrong_key_is_proved_unpaid_once_it_has_expired`, `a_payment_from_an_account_that_does_not_exist_is_proved_unpaid`, `a_payment_that_was_in_flight_at_a_change_of_key_is_resolved_by_the_present_key_or_a_credential`, `a_plain_payment_is_exported_as_one_whether_or_not_it_names_its_key` | The command makes the file or transfer with a given key | The test, the library or a test key makes it. The same is demanded of it | The command no longer can | Nearly as strict. The test of a wrong key lost its first check for exit code 4, and that of an unknown account gained a timeout of two minutes. The first check is back |
| `a_sponsored_account_pays_with_its_own_key_and_no_more_than_it_has`, `controllers_freezes_holds_mandates_and_tap_counters_outlast_a_new_genesis_and_lost_disks`, the tests through `opens_whole_and_goes_on` | Exit code 3 after 15 s, with the reason | By order: 8 with the same reason, or in the first 3 by `--or-cancel`, with no reason | An order stays open for ten minutes | Slightly weaker. The sponsored test dropped the reason, which the new test of an empty account covers |
| Python's `test_a_faulty_signing_command_is_named_and_nothing_is_paid` | Exit code 1 from `pay` with no order | From `freeze` | C8 | As strict |
| `blackbox/commands.py`, C8 | A retyped `pay` pays once (never reached) | A key with no order exits with 2 and pays nothing. With the printed flags, a run that is killed while the validators are stopped, and retyped twice without its files, pays once | C8 | Stricter |
| `a_debit_counts_against_its_sender_exactly_once_wherever_it_is`, `a_transfer_that_a_block_refuses_is_parked_and_held_against_its_sender` | Pending debits of 0 | `spendable` of exactly 40, and 20 | `Mempool::debits` became `spendable` | As strict: exact values still expose a debit that is counted twice |
| The rig's checker, `check/spendable.rs` | `spendable` is at least the whole blocks' reserve less what is pending | With slices, less also the next block's taps and draws on it, and 0 if that block freezes it. The upper bound is the same | `spendable` now counts the open block | **Accepted only in part.** It is looser than needed: the lower bound excuses the whole next block, and the upper bound never demands that a slice counts |
| The rig's checker, `fares/deeds.rs` | A cut leaves out nothing that fits | The same, with version 7's rule | New rule | As strict. It learns slices' boundaries only from the cuts, and lacks version 7's rule on holds' names |
| `a_new_hold_in_the_position_of_a_carried_one_takes_nothing_from_it` | The same payee's hold is admitted at the newest version | That case runs at version 6 | Version 7 refuses it, which the new test demands | As strict, with the new test |
| `what_slices_admit_is_admitted_when_it_is_judged_as_one_block` | 500 seeds at version 6 | 1,000, half at 6 and half at 7 | New version | Slightly weaker at version 6, which lost the odd seeds. **Closed:** all 500 now run at both versions |
| `ceremony.rs`, the default `protocol_version` | 6 | 7 | New version | As strict. Tests at the default version moved from 6 to 7 with it, and the black box's upgrade still rises only to 6 |
| `the_pages_on_monitoring_backup_and_disasters_work_on_a_real_network` | The lone node serves the credential | The same, after the manual's new step, `outage_holders` | A slow clock revived a credential | As strict for the new rule |
| `backup_faults::a_backup_waits_for_a_busy_server_and_needs_no_authorities_for_plain_http`, `backup_faults::providers::{a_backup_waits_for_a_gateway_that_restarts, a_backup_goes_to_the_server_that_the_variable_for_s3_names, a_server_that_wants_the_bucket_in_its_host_name_takes_a_backup, keys_that_may_not_list_are_told_what_they_lack}` | A backup of a node that had never run | The same, of a node that has run | A node with no blocks is refused | As strict: the assertions are unchanged |
| `backup::a_restored_validator_has_no_old_votes_and_signs_nothing_until_the_others_go_on` | A restored `data` has only blocks, epochs, headers and snapshots | It may also have `open` and `last-backup` | Backups have the slice's proof, and the test's failed backup is noted. Neither is a vote | As strict: the list is still closed, and excludes votes |
| `open_block::a_payment_in_an_open_block_outlasts_a_restore_is_exported_and_is_proved_to_be` | `--in-export` with proof.json | With for-clients.json | That is the manual's file. Other tests still give proof.json | As strict: other tests still give `proof.json` |
| `tests::long_answers_to_routine_questions_are_charged_and_countless_parts_are_not_decoded` (p2p) | Four overlong answers are delivered, and the fifth is not | None is delivered; the peer stays connected for four, and is cut off at the fifth | Delivering them was the bug | Stricter: no long answer is delivered, and both sides of the limit are tried |
| `inbound::tests::a_peer_that_floods_a_stalled_engine_takes_no_other_peers_places` | The honest peer's message is read, last | It is read third, behind one of each flooder | Peers are read in turns | Stricter: the count and that nobody is blocked remain |
| Two assertions on `open_votes` in node `sync::fence::tests` | The block | The block and the vote's view | Its return type | Stricter, though neither covers a repeated block |
| `known_bug_the_status_of_a_follower_that_hears_nobody_does_not_say_how_far_behind_it_is`, now without `known_bug_` | That it fails | The same body passes | Fixed | It is no longer expected to fail, so it needs no verdict |
| `a_payment_that_is_made_never_ends_as_failed` | Two runs with no order raced for one `--save` file | It has an order | C8 | Weaker, since that code remains for test keys. **Closed:** `two_runs_with_no_order_that_race_for_one_file_make_one_transfer` |
| The checker's verdict on conflicting votes | The f of genesis, and plain votes | Each committee's f, each validator's own finalizations, and sealed votes | [It blamed an honest validator](bugs/bug-checker-takes-f-from-genesis.md) | Stricter, but after a committee grows, where the old check was unsound. The new part trusts a node's own word, and excuses one that is starting |
| The black box's `partitions`, `open-block`, `lone-follower` and `combined` | The recorder shared the nodes' cores | It has one more of its own | It starved, and the runs failed on time | Limits, seeds and workloads are unchanged. It is slightly easier, since nodes no longer compete with the recorder |
| The manual's budget of words | 41,000 for all pages | 33,400, without the promises and the known issues | No budget may be a reason to leave out a promise or a bug | As strict for the counted pages. The two lists are now unbounded |
| `a_refused_repeat_of_a_change_of_control_says_that_an_earlier_run_may_have_made_it`, `a_stolen_key_can_neither_spend_nor_read_nor_get_the_account_on_the_next_network` | A change of control that is not made exits with 3 | It exits with 4 and the same reason, and `resolve` then exits with 3 | [An earlier run may have made it](bugs/bug-retyped-new-key-is-called-refused.md) | Accepted, as a changed rule. The reason and the final no are both still demanded, and the first test has three more commands |
| `a_liar_under_several_names_or_alone_turns_no_rider_away_and_cancels_no_order`, now `a_liar_under_several_names_turns_no_rider_away_and_alone_cancels_no_order_away_from_a_gate` | No decline or cancel at a gate from one node under one name or four | Under four names only. Under one name, only away from a gate | Such a gate opened for every blocked card | **Eased.** A liar that is a gate's only address can now decline a rider, and have `or_cancel` cancel a funded order. C27 is marked as broken for that |
| `a_client_of_one_node_hears_its_decline_and_cancels_on_a_proved_balance` | `Unknown` with the refusal at a gate | `Declined` | The same | As strict for the new rule. It no longer checks that a gate's `Unknown` carries a lone node's refusal |
| `known_bug_below_version_7_a_liar_that_signs_nothing_counts_once_under_two_names`, replaced by `a_liar_that_signs_nothing_under_two_names_declines_nothing_beside_a_slow_node` | Failed: a liar's two names alone declined | No decline while a third address is listed | With nothing else listed it still declines, and now at version 7 too: two followers look the same | A sound new test, but no replacement. **Closed:** the expected failure is back, as `known_bug_a_liar_that_signs_nothing_counts_once_under_two_names` |
| `one_node_is_never_counted_twice_once_every_validator_signs`, `until_then_an_address_without_signatures_counts_as_one_node`, now `one_node_is_never_counted_twice_while_a_listed_address_could_contradict_it`, `an_address_without_signatures_counts_as_one_node_once_the_refusal_is_unopposed` | The rules on each side of version 7 | The one rule that replaces them | The switch is gone | As strict for the new rule, and wider. They no longer check that unsigned words stay under a cancel's f + 1 |
| Python `test_a_read_that_is_arriving_has_few_copies_at_once`, `test_reads_that_are_given_up_at_any_moment_leave_no_socket_open`, `test_a_node_that_answers_just_in_time_does_not_keep_every_read`, `test_a_series_of_reads_waits_at_a_silent_node_only_once` | Those properties, of `statement` | The same numbers, of `mandate` | `statement` now asks every node, so it has lost all but the second | **Accepted only in part.** As strict for `mandate`, but that `statement` leaves no socket open is now untested |
| `any_node_proves_a_transfer_of_an_open_block_to_a_look_up_or_a_second_submission` | A second submission got the certificate | It gets `duplicate`, and a look-up at that node gets the certificate. It was changed after it had failed | [A node answers in an open block as after its close](bugs/bug-open-block-answers-differ.md) | As strict, given the rule. A plain HTTP caller needs a second request for the proof |
| `a_validator_that_hears_from_under_f_plus_one_blames_nobody_until_it_hears_again` | It called a dead leader silent within 40 ms of hearing others again | It does so after exactly one heartbeat. It was changed after it had failed | [A live leader may take that long to be heard](bugs/bug-complaint-just-after-deafness.md) | Accepted. The old bound was wrong, and the new one is exact. It checks only the heartbeat without slices |
| The black box: `read_votes`, and `disasters` | It read five kinds of record, and asked a lone node with any credential | It passes over the new record of a known finalization, and lists its credentials in `outage_holders` | It follows a changed format, and the recipe's new step | No verdict or bound changed. Nobody else has checked it |
| The rig's check of P4 for admissions, in `lies` and `faults` | An admission was judged by the node's next status, unless heights fell or a second passed | The same, unless the run killed the node between the admission and that status. It was changed after it had failed | That status is of another process | Accepted. The old check was wrong, and a new test shows that a kill before, after or of another node excuses nothing. Admissions in the last moment before a kill are now judged only for lost links |
| The black box: `read_votes`, and `disasters` | It read five kinds of record, and asked a lone node with any credential | It passes over the record of a known finalization, and lists its credentials in `outage_holders` | A changed format, and the recipe's new step | Accepted. The new record is no vote, any other kind still fails the run, and the step is the manual's |
| The black box's `lone-follower` | Five nodes on one core | Five nodes on two. It was changed after it had failed | It ran out of time, and left 9 deliveries without an outcome | Accepted in part. The time limit was too short, since 0.4.0 missed it too, but a longer limit on one core would have been as strict. No run now has wipes on a full core, the last search covers half the blocks, and one run of each build cannot show that the 9 unknown outcomes are no regression |
| `pay_after_a_restart`, in the client's `router` tests | One round of reads had to connect to every node | It reads until all are connected, for up to 120 s. It was changed after it had failed | A read timed out on crowded cores | Accepted. Only the set-up changed, and the restart still meets a connection to every node |
| `a_validator_writes_no_statement_beside_a_follower_that_is_behind_or_lacks_the_period` | Exit code 5 and `Disputed`, whether the follower differs or lacks the period | 5 only if it differs, and otherwise 4 and `Unconfirmed`, with two more cases | A doubt is 4 | Accepted. Each case has one exact code, and none takes the liar's lines |
| `a_validator_writes_no_statement_while_the_unnamed_follower_is_down`, `doctor_tells_a_validator_from_another_program_at_its_address` | Expected to fail | They pass. The first lists five addresses, waits 3 s and covers the commands | Fixed | Accepted. The first repeats until the doubt is named, but fails at once on any try that takes the liar's page. Its old list of two addresses is no longer tried |
| `a_statement_is_read_beside_a_dead_validator_and_a_follower_that_refuses` | Expected to fail | It passes, and reads with `--follower` too | `--dir` now names a test network's followers | Accepted in part. The same command passes only because a test network's folder names the follower. With genesis alone it still needs `--follower`, which is an upgrade step and no cure |
| `test_a_hold_is_shown_as_no_payment_and_with_what_has_become_of_it` | Expected to fail: two pages were alike | The exact words for a draw, both holds, a capture and a lapse | Fixed | Accepted. It is stricter |
| TypeScript: "a mandate's times that no number holds are signed, read and proved exactly" | The rounded period | The exact one, and its receipt | Fixed | Accepted. It is stricter |
| `test_a_payment_is_found_by_transfer_block_and_account`, `test_a_charge_is_found_in_its_accounts_history_and_by_its_order` | A clicked link's first answer had to fit | They ask again until one fits | The page now makes a read that a busy node may refuse | Accepted in part. A refusal is a fair reason to ask again, but they pass over any first answer, a false denial too. The new test of first answers covers orders and references, and no link |
| `statements_must_cover_the_time_away_…` | Five cases | The same, and a sixth | A new argument | Accepted. Nothing was eased |
| `certificates_go_to_all_of_a_small_committee_and_round_the_ring_of_a_large_one` | The receivers of every certificate | The same sets, for the ring alone | In a large committee a certificate goes first to a few | Accepted. The behaviour was meant to change, and two new tests give the few and the overdue ring exactly |
| `a_sync_that_hangs_is_seen_whoever_asked_for_it` | Its disk hung in `sync` | It hangs in `write_durably` too | The log now syncs a short record by that call | Accepted. The assertions are the same |
| `no_slice_follows_a_full_block`, now `full_blocks_have_slices_and_are_shared_fairly` | One view for each block after a full one | At least four, with the same verdicts on the overload | Full blocks keep their slices | Accepted. The behaviour was meant to change, and new tests cover a flood, a censor and the lasting overload |
| `a_slice_takes_a_lane_past_its_equal_part_only_while_the_block_has_room_for_all_that_waits` | Four exact cuts, by eighths of the budget | Eight exact cuts: all that fits, or else equal parts | The policy changed | Accepted. It is as exact, with more cases. It no longer demands that slices leave room for the close, which the new policy gives up |
| `known_bug_a_tap_can_be_collected_whatever_its_card_signs_afterwards`, now `a_tap_is_collected_once_though_a_thousand_later_ones_came_first` | Tap 1 after 128 and 256, expected to fail | 1,024 taps in a mixed order, each paid once | Version 7 remembers 1,024 counters | Accepted. It covers the old case. The bound has only moved, so the old name is back on a test that is expected to fail after nine taps, 128 counters apart, and another shows the old fault below version 7 |
| `an_account_that_its_payee_has_emptied_revokes_for_nothing_and_only_once` | The usual revocation at version 5, expected to fail | Its form with a fee limit of 0, at version 7 | A fee must follow from the bytes | Accepted. A process test runs the plain command, and this one adds that no grant, controller or repeat is free |
| `a_controllers_new_key_ends_the_mandates_that_its_old_one_gave_and_no_others` | At version 5, expected to fail | At version 7, with more cases | A new rule of blocks | Accepted in part. It is stricter at version 7, but it asserts that a mandate given before the raise outlasts the key, so the old fault stays for those |
| `a_payment_in_an_export_from_shares_is_found_in_the_folder_that_it_was_made_from` | Exit code 0 from the running node, expected to fail | 0, 3 and 4 from its stopped folder, with `--old-node` | The cure is a new option | Accepted in part. It is strict for the option, but a client that can only ask the running node still gets 4, and no test shows that now |
| `a_tap_that_was_not_collected_outlasts_a_new_genesis_and_none_is_paid_twice`, `a_file_of_two_parts_is_restored_without_the_index`, `a_validator_prunes_above_blocks_that_are_gone_for_good`, `a_choice_of_the_block_before_a_committees_last_lets_the_chain_go_on`, `a_leader_keeps_its_term_where_every_validator_stalls_now_and_then` | Expected to fail | The same bodies pass, three with more checks. The third waits for its file to go | Fixed | Accepted. Pruning has no promised moment, and that test now also checks that the unsealed blocks stay |
| The rig's model of fares, and the black box's `profiles.py` and `mandates.py` | 127 counters below the highest, a fee for everything, and lasting mandates | Version 7's rules, at that version only | New rules | Accepted. Earlier versions are judged as before, and a fee limit of 0 is excused only for an account's own revocation |
| Every simulation that hands over at version 7 | A notice of 1 to k blocks | k + 1 | Version 7 refuses a shorter one | Accepted. Plans below version 7 keep the short notice, and a new test shows the refusal |
| `a_validator_that_was_stalled_takes_as_long_again_or_a_bound_before_it_complains` | Exact times after stalls of 50 and 5,000 ms | Exact times after 60 and 5,000 ms, with 80 and 798 ms more for a late block | A stall now raises the bound | Accepted. The behaviour was meant to change and the times are exact. A slow leader stays up to 0.8 s longer, and the stall of 50 ms is no longer tried |
| `a_validator_that_hears_no_quorum_blames_nobody_until_it_does` | Silence 250 ms after hearing f + 1 again, and a late block within a span | 290 ms after hearing a quorum, and an exact time | Deafness and stalls share one rule | Accepted. The behaviour was meant to change, and all three cases are exact |
| `a_batch_that_just_missed_a_new_leaders_early_cut_is_owed_from_that_blocks_date`, now `a_terms_first_block_must_take_what_was_owed_well_before_its_cut_unless_the_chain_has_stood_still` | A batch owed 10 ms before the first cut had its own deadline | Only one owed over 140 ms before it has | A rule of dates replaces the excuse | Accepted. The behaviour was meant to change, and both sides of the bound are tested. A leader may pass over a batch for about one block more |
| `a_wait_for_execution_stops_a_batchs_clock_and_does_not_restart_it`, `a_block_that_has_begun_gets_a_bound_more_for_its_close_but_none_for_a_batch_that_is_left_out` | A batch that no block, or only slices, had left out had a deadline | Only one that a whole block has left out has | The same rule | Accepted. The overdue batch's times are unchanged, and a block that never closes is still blamed at an exact time |
| `admit`, in the ledger's `slices` tests, the planted bugs `credits-counted` and `slice-debits-forgotten`, and three calls in the tests of history and the store | A list of slices' summaries, and pruning from the bottom | One joined summary, and a range of heights | The interfaces changed | Accepted. The cases and the planted faults are the same, and `admit` has one more assertion |
| `a_payment_in_an_open_block_outlasts_a_restore_…`, `root_restores_to_a_new_volume_only_once_that_is_the_nodes`, and the dashboard's list of bad look-ups | Their steps | The same, and more | New cases | Accepted. Nothing was removed |
| The load tool's `gap_ms`, `longest_gap_ms` and `fifo_worst_ms` | From each block's first certificate | From every certificate that reaches further into the ledger | A block's later slices were counted as a pause | Accepted. The old measure was wrong, and a new test shows that a late certificate hides no pause. The figures are up to a block lower, so they cannot be compared with earlier ones |
| `the_largest_committees_sealed_vote_fits_a_message`, and the simulator's reading of sealed votes | A vote of 128 bytes, read whole | 48 bytes more, under the same limit. The simulator reads the vote and passes over what follows | From version 7 a sealed vote has its signature's second coordinate | Accepted. The first is stricter, and every opened vote is still judged. The simulator passes over extra bytes at every version, so it does not show that none is sent below 7, where 0.4.0 would disconnect the sender |
| `a_block_that_its_descendant_commits_is_published_only_once_that_proof_is_durable` | Slow disks alone had to make more than 5 blocks commit by a descendant. | The same, and votes to finalize are also lost for 1 s in every 6. | By its author's account, slow disks now make few terms fail, so it saw too few such blocks. | Accepted. The seeds, the slow disks, the check that every published proof is durable and the demand for more than 5 such blocks are unchanged. It only adds a fault, which brings the situation about on purpose. |
| `a_follower_on_a_nearly_full_disk_writes_its_statements_afresh_and_marks_no_line`, replaced by `a_follower_on_a_nearly_full_disk_keeps_its_statements_through_a_sweep_that_fits` and `a_sweep_needs_room_for_the_lines_that_it_deletes_and_no_others` | With 20 of 200 MB free, a follower had to remove its statements and then give one again. | On the same disk it must keep them. A unit test checks the count of the room that a sweep needs. | The old test demanded a wipe for a tiny sweep that fitted, which was the bug. | Accepted in part. The reversal is right, but the replacement is less strict: no test now makes a follower remove its statements and recover when a sweep does not fit, and the unit test takes the unmeasured 128 bytes a key on trust. That case needs a test, and the new one should show that a sweep ran, since it takes any failed read for that. |
| `an_account_that_its_payee_has_emptied_revokes_with_or_without_an_order` | Two emptied accounts revoked, one directly and one by an order. | A third also revokes, by an order with a deadline. | With a deadline, a revocation that went through was called declined. | Accepted. Both old cases and every check remain, and the new case must pass the same checks. The fix is in the client. |
