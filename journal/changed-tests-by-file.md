# The changed tests, file by file

Someone who wrote none of the code read the tests' differences from c475940 to 197c563 against [the list of changed tests](changed-tests.md), whose rows are quoted here by their first words.
No bound, timeout or seed had been eased without a row. Five other changes had none, and one row's reason was out of date.

## Files in which a bound changed

| File | Finding |
|---|---|
| `rig/tests/fence_model/main.rs` | Covered by both rows "The fence's model". Sound bounds only rose. Every old weakening is still tried |
| `rig/src/simulate/tests.rs` | Covered by "`the_second_of_two_stalling…`" (now at most 1.25 s) and "`a_stalling_leader_costs…`" (same latency and seeds; one stall a seed where there were three or more) |
| `rig/src/simulate/waiting.rs` | Covered by "The plans of the verdict on waiting", "`the_whole_wait_is_printed…`" and "How long the verdict on waiting runs". 5 s is unchanged |
| `rig/src/simulate/tally.rs` | Covered by "The simulation's seeds, and `early-loss.ron`". One path replaced, six added |
| `rig/src/simulate/client.rs` | Covered by "The simulation's verdict that a transfer which expires…". The removed constant was an excuse |
| `cli/tests/operating/payments.rs` | Covered by "`a_sponsored_account_pays…`" |
| `cli/tests/operating/gaps.rs` | Covered by "`gaps.rs`…" and "`a_follower_fetches_what_lies_below…`" |
| `cli/tests/operating/program.rs` | No easing. `fail` still demands exit code 1 |
| `cli/tests/operating/init.rs` | Covered by "`a_seed_and_the_burn_rounds…`" |
| `sdk/python/tests/test_liars.py` | Covered by the rows on refusals, `test_no_number_of…`, `test_what_a_full_network…`, balances, `test_a_bad_node…` and `nodes_that_say` |
| `rig/tests/load/expiry.rs` | Covered by "`a_sender_whose_transfers_expired…`" and "`expire_in_an_outage`". The test with the old timing exists |
| `client/tests/scripted/expiry.rs` | No easing. Old tests keep their deadline and span; only new ones have longer |
| `core/src/sync/fence/tests.rs` | Covered by "The fence's tests in `node` and `core`" |
| `node/src/sync/fence/tests.rs` | Covered by the same, and "`a_journal_that_this_engine_did_not_write…`" |
| `core/src/lanes/tests/repairing.rs` | Covered by "Four tests in `lanes/tests/repairing.rs`". 200 ms is kept |
| `core/src/lanes/tests/forks.rs` | One test covered by "`a_proof_that_is_about_to_lapse…`". The other had no row, and has one now |
| `.config/nextest.toml` | Covered by its two rows. No retry, timeout or default filter changed |
| `rig/tests/lies/main.rs` | Covered by "`a_validator_given_headers…`". The seven lies left to the simulation are all new |
| `rig/tests/lies/joint.rs` | No easing. Every bound is the same, with more checks |
| `node/src/store/tests/basics.rs` | Its row's reason was out of date, and is mended |
| `core/src/mempool/tests/forwarding.rs` | Covered by "`a_buried_transfer…`" |

## 61a8543..197c563

No easing. Test code is only added: a case in `payments.rs`, a test in `store/tests/loading.rs`, and a `known_bug_` test with its plan.

## Names

737 names at c475940, and 1,182 now. 22 went, and the journal names each, in full or by its beginning.
No surviving test of c475940 became ignored or expected to fail. `the_lease_is_held…` is only renamed.

Of tests both written and gone since c475940, the journal names all but three:
- `blocks_that_are_notarized…little_longer_than_none` is now `…an_interval_longer_than_none`. The row on `assert_held_up` covers it.
- `a_new_leaders_bound_runs_from_when_its_block_can_get_a_vote` is now `…when_its_first_cut_is_due`, with the same body.
- `a_slow_disk_counts_only_if_every_quorum_has_one` has a row now.

## Other files

In most of these, the parts that removed or changed lines were read, and not the added tests.

| Files | Finding |
|---|---|
| `cli/tests/operating/{ceremony,last_resort,node}.rs` | Covered by the rows on `join`, the replay, the configuration, the format, `files_that_do_not_belong…` and `a_node_that_cannot_write…` |
| `client/tests/scripted/{delivery,onset,reads,model,server}.rs` | Covered by the rows on bad signatures, `onset`, unknown accounts and the model behind `pacing` |
| `client/tests/scripted/{chain,vectors,pacing}.rs` | No easing |
| `core`: `chain/tests.rs`, `lanes/tests/cutting.rs` | Covered by "The times of cuts" and "`a_validator_offers_forwarders…`" |
| `core`: the other tests of lanes, mempool and voter | No easing |
| `node`: `store/tests/{damage,searches}.rs`, `tests/api`, `fuzz`, `testbed.rs` | No easing, but for format numbers, which have a row |
| Test modules inside source files | No easing, but for the deleted `endpoints.rs` and `timeouts.rs`, which have rows. The moved tests of `quota`, `conflict` and `p2p` keep their checks |
| `rig/tests/lies/{attack,trial}.rs` | Covered by "`Attack::until_told`", "Trials with leaders' lies" and "`ensure_no_honest_lane_was_closed`" |
| `rig/tests/load/{fairness,forwarding}.rs` | The first covered by "`a_backlog_from_bulk_clients…`". The second has no easing |
| `rig/tests/recovery/{keys,second_chain,history}.rs` | Covered by "`use_key`" and "`a_follower_knows_a_longer_chain…`" |
| `rig/tests/{check,simulation.rs,refusal.rs}`, `rig/src/{check,record,faults,local}` | No easing. The 120 s wait is unchanged |
| `rig/tests/plans`, `rig/planted`, `scripts/plant-bugs` | Covered. No old plan in `past-failures` changed |
| `rig/src/simulate/faults.rs` | Stricter, had no row, and has one now. The rest of `simulate` is covered by "`Plan::draw`" and the rows on seeds, twins and bulk clients |
| `rig/src/lies/floods.rs` | Garbage waves covered. `request-flood` had no row, and has one now |
| `rig/src/lies/{answers,bad_votes,clients,collusion,cuts,frames,leader,repairs,slow_snapshots}.rs`, `lane/` | Covered by the rows on timed lies, `hasty-time`, `bury` and `scatter`, and `false-freshness` |
| `sdk/python/tests/test_examples.py` | Had no row, and has one now |
| `sdk/python/tests/{test_network,test_vectors}.py`, `alerts.test.yml` | Covered, or stricter |

## Not checked

- `blackbox/`, which did not exist at c475940.
- `rig/src/lies/{deadlines,liar,lie,mod}.rs`, and the rig's code for benchmarks, traces, reports and load scripts.
- For tests written since c475940, changes of their own bodies were scanned commit by commit where the journal does not name them. Changes to their shared functions and constants were not.
