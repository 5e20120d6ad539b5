# Tests that hid bugs, and reviewers' leads

Before the bugs were fixed, outside reviewers listed the tests that showed less than they seemed to, the promises that had been narrowed, and leads that they had no time for.
This is what became of each. *Earlier* means that it went with the fix of a bug. Making the tests strict showed no new bug in the node, and one lead was a bug in the Python client.

## Tests

| It did not show | Now |
|---|---|
| The simulation held faults back until everyone had voted | Mended earlier, with [late starters](bugs/bug-late-starter-stops-the-chain.md) |
| The fence's model had no late starter | Mended earlier. It still misses a report from a validator that has lost votes, which matters only beyond f. The fence's table has that case |
| The simulation excused the open votes of any old or damaged disk, if another fault overlapped | **Narrowed** to a journal that was changed, and whose owner did not notice. In seeds 0 to 199, 22 losses are now judged in full, and 25 excused. The 398 seeds from 200 to 1,199 that have such a disk passed with no excuse at all, though it applied 131 times. What is left is [a known issue](bugs/bug-old-disk-signs-twice.md) with its own test |
| The verdict on waiting excused time at lying gateways | Mended earlier: it bounds the whole wait, with five liars in a row |
| P6 was judged only after 10 s of calm | **Added** `no_funded_fare_expires_while_one_validator_of_four_is_faulty`, which judges every fare during nine lasting faults. Every trial of lies demands that P6 was judged. `a_seed_of_faults…` still does not, since its calm depends on the machine. Seeds 11019 and 9966 need full real cores, and stay [outside the tests](runs/runs-up-to-0.1.0.md#a-failure-that-is-still-open) |
| One address may hold half of the queue | Left. That is the promise (S1), and the test shows that others keep their room and turns |
| A client that sends only copies may have half of a lane | Left. It is that client's fair share, and the test is exact |
| Junk takes no room from paying transfers | Left. That was a target of speed, [which is missed](../docs/performance.md). P6 beside raced copies is tested in `load/waste.rs` |
| `a_false_end_to_an_answer…`; the wave of garbage; the bound of 3 on racing gateways | Closed earlier: see [changed-tests.md](changed-tests.md) |
| Scattered batches are tested with small blocks | Left. Large ones need separate machines, and the README says that this was not measured |
| The tests of `fill-pool` and `slow-snapshots` were never seen to fail | Each defence was taken out, and a deterministic test failed: `a_lying_lane_that_holds_many_blocks…`, and the **new** `slow_liars_that_offer_a_snapshot_first…`. The tests on real nodes were not run so |
| `bury` and `scatter` got their own lanes closed | [Mended earlier](bugs/bug-backlog-after-outage.md) |
| Most plans of past failures no longer reach their bugs | Left, as hard schedules. The written plans must reach theirs. Seed 8217's reports are gone, and its lie, `deny-holdings`, is under the verdict on waiting |
| The fuzzers used one seed, and missed two planted bugs | The seed stays, so that tests repeat. The node's 29 passed with another. One of those bugs went with omissions, and the other has a case in `protocol/tests/protocol/blocks.rs` |
| HTTP, JSON and Python were not fuzzed | The first two were added earlier. **Added** `test_fuzz.py`. With 5,000 inputs a sample and another seed it found nothing |
| The checker did not compute `keys_root` or `burn` | It **now** computes the first, and checks which blocks change the second, which is all that the wire specification says |
| It exempted a client's balance from P4 | Every recording **now** has the Rust client prove balances through all nodes, liars too. They must be true and within k blocks |
| It did not demand that reads are answered | In the end each honest node must **now** give a balance and a page of the feed |
| The larger searches of the fence are ignored | Left, since they take an hour. All 14 passed after late starters were added |
| Retries that a liar dropped had no test | **Added** `a_retry_that_a_liar_drops…`, which fails without the fix |
| Nor had unknown senders' raising the pace of checks | **Added** `a_batch_whose_signatures_could_not_be_checked…` |
| Nor had the load tool's late start, or [what the lanes' review left](lanes-review.md#what-is-left) | A choice that framed gateways [is fixed](bugs/bug-gateways-framed-after-a-choice.md). The rest cost only time, and are left |
| Never tried | Tests now have the Python client with a paused validator, liars and slow links, `fares.py` across crashes, and backups. The simulation tears writes. **Still not tried:** a choice of chains in the simulation or the model, which real processes do test |

## Promises that had been narrowed

| The narrowing | Now |
|---|---|
| P6 only if the network can carry the rate | Gone from [the promises](../docs/promises.md), which ask that only of the client's own rate, and now from the page on testing |
| Transfers that outlive a backlog expire | Gone. Where they still do, the README has a known issue |
| Faults wait for everyone's first vote | Gone from the simulation, and now from its description |
| A wiped validator is one of the f until it holds a certificate | The promises say "until it has caught up", which is the same from the first block on. Before it, [a second lost disk is a second fault](vote-fence.md#the-model-check) |
| The verdict on waiting did not bound the whole wait | It does |

The documents were also read against the known issues. A few sentences in the pages on recovery, threats, leaders and integrating claimed more, and now name their exceptions.

## Leads

| Lead | Outcome |
|---|---|
| A flipped bit in `accounts.balances` prevents a start | [A bug, fixed](bugs/bug-damaged-first-balances-stop-every-start.md) |
| Validators that wait for `begin` never notice a later follower | [Fixed earlier](bugs/bug-late-follower-is-not-heard.md) |
| A timeout counted as agreement before a skip to a snapshot | [Fixed earlier](bugs/bug-returning-node-joins-another-chain.md): it takes a proof |
| A program that was patched to execute wrongly gave false unsettled balances until its root was compared | No bug. Nothing can know sooner, and that node is one of the f. Its proved balances stay true |
| `ExecutionLagging` did not fire while execution throttled blocks | The alert is right, and its description was not. Small blocks keep the slack, and refusals then raise `Overloaded`. `execution_trails_by_nearly_k_blocks…` shows both sides of its threshold |
| `join` listened on IPv4 for an IPv6 card | Fixed earlier, and tested in `operating/ceremony.rs` |
| A follower with no `retention` line pruned | [Fixed earlier](bugs/bug-history-pruned-by-default.md) |
| Clients' power cuts | No bug, from reading. `pay` syncs its file and folder before it sends, `fares.py` commits with `synchronous = EXTRA`, and `every_command_syncs…` tests the first |
| Clients over TLS | No bug. By hand, `pay` and the Python client paid through four HTTPS nodes. With an untrusted certificate neither did, and neither called the payment failed |
| Threads that share Python's `ChainSpec` | [A bug, fixed](bugs/bug-python-threads-share-a-spec.md) |
| `fares.py` stalls with a wrong clock | No false answer. By hand, with six errors from -1 h to +1 h, no fare was charged twice. Beyond half a lifetime it leaves the fare open and exits with 1. A fare dated an hour ahead stays open for that hour, as it must, since it can still be ordered. [Integrating](../docs/use/integrating.md#choosing-a-lifetime) now says so |
