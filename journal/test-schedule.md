# The schedule of `scripts/test`

**Problem.** The whole took about 35 minutes on 32 cores, and most cores were reserved and idle. A network of `operating` or `recovery` reserved 4 cores and used 0.6.
The release build began only after the last Rust test. The first failure ended the run, so each run showed one.

**Chosen.** Four phases. Whatever reads no real clock runs under `SCHED_IDLE`, and so takes only cores that nothing else wants.

| Phase | At normal priority | On idle cores |
|---|---|---|
| 1 | The tests' build, and the checks of sources | Clippy, the release build, and the builds without a lock file |
| 2 | Unit tests, `operating`, `recovery`, Python on four workers, TypeScript, the API, the dashboard | Simulations, and what is left of the builds |
| 3 | `load`, `lies`, `bench` and `faults`, once all of that has ended | Nothing |
| 4 | The six networks of 31 nodes or more, one at a time | Nothing |

No test, limit or seed changed. Light networks now reserve 2 cores, and networks of four with a liar 3. Below 16 cores the steps run one after another:
there an idle step would starve until nextest took it for hung, and four builds at once might not fit in memory.

| Option | Why not |
|---|---|
| `nice -n 19` for the builds | A node's own executors run at niceness 5, and a thread that wakes does not always preempt a nice one. It always preempts an idle one |
| Builds beside the timed tests, at idle priority | Priority does not cover the disk, where a compiler's writes delay a validator's syncs |
| Simulations beside the timed tests, at idle priority | In the first whole run, an honest leader lost its term to one stall in `a_leader_whose_blocks_would_take_too_long_to_execute_loses_its_term`. Other builds shared that machine, and the stall was not traced. Those tests now have the machine to themselves |
| A fixed half of the cores for each kind | Nodes size their pools by the cores that they see, and each half would be idle for part of the run |

**Measured** from cold on 32 cores, with one more release build beside its first five minutes: 20:08. `--merge` and two cores were not timed.

| Step | Began | Took |
|---|---|---|
| The tests' build | 0:00 | 3:49 |
| Clippy; installing | 0:00 | 7:43; 9:57 |
| 1,611 tests; Python; the packages | 3:49 | 7:38; 3:19; 4:03 |
| 272 simulations | 3:49 | 9:22 |
| 68 timed tests | 13:11 | 4:15 |
| Six large networks | 17:26 | 2:42 |

`--merge` leaves out only the last row and the installing, so it will take about 16 minutes, and not the 12 that were hoped for.

**What went wrong on the way.**

- `not group(*)` selects nothing, since the tests of no group are in one called `@global`. The filter now names the three groups, so every test is in exactly one step.
- The Python and TypeScript tests chose ports at random from the range in which the Rust tests claim slots. That was safe only while they never ran together. They now claim slots in the same way.
- A shell without job control starts background commands with `SIGINT` ignored, and a function whose exit code is tested ignores `set -e`. So each step is a job, in a shell of its own.
- Nodes have process groups of their own, so ending a step's group leaves them. The run marks its processes in their environment, and ends those that are left.

## Later: no compiler beside a real network

**Problem.** On a cold, crowded machine two tests failed while clippy and the release build ran beside them. In one, four honest leaders of an idle network lost their terms in 5 s,
with bounds of 180 to 295 ms. Slow syncs are the likely cause, but that was not traced. The other was [a fault of the client](client-retries.md#an-avoided-node-may-be-the-only-one-that-takes-a-transfer).

**Chosen.** Phase 2 now starts only when every build and simulation has ended, but the one core of `bury`, and the disk has been synced. The test of a healthy node's log is unchanged, and runs alone.

| Step | Before: began, took | After: began, took |
|---|---|---|
| The tests' build | 0:01, 3:53 | 0:00, 2:46 |
| Simulations | 3:54, 12:01 | 2:46, 12:02 |
| `bury` | 3:54, 16:50 | 2:46, 24:00 |
| Tests of no group | 3:54, 8:41 | 14:49, 8:07 |
| Timed tests | 15:55, 4:27 | 22:56, 4:52 |
| The whole | 22:56, two failed | 30:28, all passed |

Each is one run, and they were on different machines. The second had its dependencies built, and other work beside its first phase. So this costs about 8 minutes, and **20 minutes for the whole and 12 for `--merge` are missed.**
`--merge` was not timed, and cannot end before `bury` does.

**No cheap gain in the simulation.** In the first 170 s of a debug run of `bury`, the largest function has 5.5% of the time. In eight drawn seeds the pairings' arithmetic has about a third, and nothing else over 8%.
A drawn seed costs about 5 core-seconds. `bury` among 19 validators took 81 and 82 core-seconds before and after this release's last changes, so its 24 minutes were probably the machine's.
That was near the 30 after which the runner ends a test, so the simulations now have 60.

**Tests on too few cores.** The tests of `operating`, the client, Python, TypeScript and 40 of `recovery` ran four to ten at a time on two to four cores, at load averages of 100 to 300.

| What failed | Why | State |
|---|---|---|
| Nearly, the client's `a_node_that_withholds…` | It takes 54 s of its 120 on idle cores, since it counted seconds where the client counts turns | [Replaced](changed-tests.md) |
| `the_late_orders_of_a_large_batch…`, twice | It needs 13 to 23 core-seconds within 120 s. On one core of a busy machine it passed in 30 s | Left |
| `a_payment_with_the_wrong_key_is_proved_unpaid…` | By its timing, the search ran out of its 15 s. That reads several hundred blocks one after another | Left |
| `no_setting_and_no_series_of_wipes_loses_a_block` | A starved validator took all of 120 s to fetch 580 blocks. Started again from those disks, it had every one | Left |
| The manual's commands of the rig, and one test of 0.3.0's archive | They were stopped after 15 minutes. The second waits for two others' port | Not traced |

Of 840 new seeds, one failed. In seed 100720 the rig asked its own copy of the ledger for a block that it had not copied yet. That was mended by reading, since the seed draws another run on later code.
