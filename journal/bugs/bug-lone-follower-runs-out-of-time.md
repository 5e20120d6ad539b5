# The black box's `lone-follower` ran out of time, and left outcomes unknown

**Found by** the black box, on a test build: it reached its limit of 720 s, and 9 of 23,166 deliveries had no outcome after 90 s (C3).

**Cause.** Its five nodes shared one core, which they kept full. A search of old blocks yields to consensus, so after the wipes over half of all look-ups took longer than the 3 s that the recorder waits. Each of the nine
had at most one absence, and its look-ups at the other validators timed out or met one that was refilling. The run also reads every block from every node in turn, so a slow first pass lengthens the second.

| Programs, seed 8101, on a busy machine | Cores for the nodes | Took | Unknown outcomes |
|---|---|---|---|
| A test build, after 0.4.0 | 1 | Stopped at 720 s | 9 |
| 0.4.0 | 1 | Stopped at 720 s | 0 |
| A release build, after 0.4.0 | 1 | 690 s, all kept | 0 |
| The same | 2 | 188 s, all kept | 0 |

Each is one run. So it is no regression, and the unknown outcomes took the slow build too.

**Fix.** The nodes have two cores. `starved` is the run for a full core.

**Cost.** The run is shorter, so its last search covers 279 blocks, where it covered 545.

**Test.** `ONLY=lone-follower blackbox/check-promises target/release 8101`.
