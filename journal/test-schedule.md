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
