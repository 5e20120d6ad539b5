# Tests that were changed

A test that is deleted or made easier to pass gets a row here, and someone who did not write the change checks it first. Add new rows at the end,
and bring a row's last column up to date when its test is put back.

The first rows come from a review of the code at 4b02750. None of those changes had been checked by a second person, and the review accepted none of them.
Each reason is the one that the history gives.

| Test | Old | New | Reason | Verdict and state |
|---|---|---|---|---|
| What the verdict on waiting prints (2dba592) | A wait, less 0.9 s for each lying gateway that was tried | A wait, less 2 s for each. `bury` printed 1.5 s where a rider had waited 10.0 s | The simulation began to use the real client, which takes longer to try another node | It hid the real wait. **Mended:** the whole wait is printed, beside the part that is judged |
| What that verdict bounds (2dba592) | 5 s, after excusing 0.9 s for each | 5 s, after excusing 2 s for each. `bury` fails with 0.9 s | The same | **Open.** When leaders are chosen anew, the whole wait must be within 5 s, with nothing excused and five liars in a row |
| Two attacks under that verdict (e8eb805, 4dc59f5) | `slow-quorum,slow-answers,bare-quorum,crumb-flood` and `scatter,crumb-flood,slow-answers` | The first with `slow-proposal` in place of `slow-answers`, and the second without `slow-answers` | None was given. [`slow-answers` was then causing gaps of over 5 s](waiting.md#what-it-found) | **Put back,** beside the changed ones. Both pass, [with these waits](#the-two-attacks) |
| The plans of 26 seeds that had failed (a7f8bda) | Each had to pass | Deleted, for five written plans | [Most no longer reached their bugs](simulation.md#plans-that-had-stopped-reaching-their-bugs) | They are still hard schedules, and one had just caught a new bug. **Put back** unchanged, in `crates/rig/tests/past-failures`. All pass |
| A burst at an idle gateway (cd1a6c3, 2e9efe9) | 1,600 transfers at step 8 of an interval's 10 all make the next block | 400 at step 9, and then 100 | A lane was made to ramp up, against [a flood at every gateway at once](fair-queue.md#attacks) | **Open.** 1,600 at step 8 must pass when the lanes are rebuilt |
| One idle gateway among 100 (aa6a626) | It takes 12,500 of a budget of 100,000 at once | Deleted | It went with the gateway that it tested | **Open.** It comes back when the lanes are rebuilt |
| Equal shares in `load::fairness` (d564b14) | Judged over the first 10 s, it had failed twice | Those 10 s are not judged | The client that begins first has the lanes to itself | **Back.** Shares are judged from the moment that the backlog has built up, and again later |
| Racing gateways, in `crates/rig/tests/load/waste.rs` | Blocks may leave out 1.5 transfers for each that they order | Unchanged | | So loose that a rise from 0 to 0.49 passed. **Bounded.** Beside a racer, a fare is in one of the next 3 blocks, and a bulk client keeps 80% of its half of full blocks |
| One address with many connections (aa6a626) | It holds under 2,000 places in the queue | It may hold 263,144, under another workload | The fair queue gives each new connection a share, and evicts nothing | **Open.** The old bound and workload come back, for one caller, when callers have credentials |

## The two attacks

Each was run with the seed that it first had, and with the one that it has now. A seed decides where the liars stand in the leaders' order.

| Lies | Seed | Longest commit gap, s | Longest wait, s | Less what is excused, s |
|---|---|---|---|---|
| `slow-quorum,slow-answers,bare-quorum,crumb-flood` | 5; 10 | 3.5; 3.6 | **6.8; 5.9** | 3.4; 3.7 |
| `scatter,crumb-flood,slow-answers` | 8; 11 | 1.6; 1.4 | 4.2; **6.1** | 1.6; 2.1 |
| `bury`, for comparison | 0 | 0.7 | **10.0** | 1.5 |

So they pass only because time at lying gateways is excused.

## Bugs that no test caught

The same review planted bugs by hand, and the tests of `core` and `ledger` missed these six. Each was planted again, and now fails one test.

| Bug | The test in `crates/core/src` that catches it |
|---|---|
| A voter skips the signature of the first sender that it has not checked. A leader could forge a payment from account 0, and 200 seeds missed that too | `voter`: `a_forgery_makes_a_block_invalid_whichever_account_it_is_from` |
| A voter takes a parent that is not notarized | `voter`: `a_parent_that_is_in_the_tree_is_waited_for_until_it_is_notarized` |
| The fence ignores a lost vote in the first open view | `sync/fence`: `a_journal_that_lacks_a_vote_in_the_first_open_view_is_old` |
| A journal never has a gap | `sync/fence`: `a_journal_has_a_gap_if_it_lacks_the_certificate_that_one_of_its_votes_needed` |
| A read's bound takes one answer too few | `sync/freshness.rs`: `a_reads_bound_is_the_lowest_height_that_a_whole_quorum_has_not_gone_beyond` |
| A debtor's turn is not halved | `mempool`: `an_address_in_debt_gets_half_as_much_of_the_lane_as_one_that_is_not` |
