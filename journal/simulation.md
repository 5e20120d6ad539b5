# The simulation

Faults on real processes take a minute a run and never repeat. The windows that matter in a node, such as
the one between a write and its sync, last a millisecond. So the real node and gateway also run on
Commonware's deterministic runtime, with the same checker judging what they say.

## What is simulated, and by whose code

| Part | Choice | Why not the other |
|---|---|---|
| Tasks and time | The deterministic runtime | |
| Disks | Ours, one a machine | The runtime's storage loses power only for the whole run. It cannot crash one node, or put its disk back old |
| Network | Ours, behind a `Link` | Dropping one kind of vote needs a look inside messages, and twins need two machines under one key. The simulated p2p was not tried |
| Pauses and crashes | A gate around each task's poll | An abort takes effect later. The gate stops a process between two of its own statements |

The node needed no change to run there, and repeated exactly the first time: the rule that it takes time,
tasks and dice only from `Host` had held. Each seed runs in a rayon pool of one thread.

A crash can wait for a bad moment: the nth change to the disk, or just after a vote leaves.

## Cost

We expected BLS to dominate, so three seeds in four have 4 validators, and faults last 20 to 50 block
intervals. Seeds 0 to 199 took 255 core-seconds in the `dev` profile, or 1.3 each. With the machine
heavily overloaded, 40 earlier seeds took 1.9 each. Signatures are real, since a stand-in would have
needed a hook in the shipped program.

## What went wrong in the simulation itself

`bugs.md` has the node's bugs. These seeds failed for other reasons.

- **The budget forgot a validator that has never voted** (723, 1165, 1351, 2417, 2656, 3203). Its journal
  is empty, so if it starts after the chain has, it must act as if wiped. With f others wiped or lying, the
  chain then waits for ever. `docs/recovery.md` counts it among the f, and now the budget does too. The
  limit is real: we see no way to tell such a validator from a wiped one.
- **A client spent a transfer's whole life waiting at two twins** (3730), and the checker called it starved.
  Clients then tried another node every 0.9 s, until the real client replaced them.
- **Statuses 200 ms apart fell in different lives of one node** (3239 and four more), which made it seem to
  have admitted while behind. A status is now taken just before and just after each submission, which
  makes the check sharper too.
- **A validator's status was noted only as it voted** (14540). One whose first vote was still being synced
  when it was told of damage seemed never to have been voting. The status is now watched throughout.
- **Blocks were pruned before the observer had copied them** (4317). They had committed 28 s after their
  time, and retention goes by a block's time. The observer now looks every 10 ms.

## The real client

Payers used to imitate retries, so the client's heuristics had only wall-clock tests. They now drive its retry machine. What it concludes is
recorded as nobody's word, which the checker holds to be true whoever lies. A client knows one machine of each pair of twins, as it would
have one address for that validator.

We first timed a wait from when the client got the transfer. Three of the ten attacks then passed 5 s, by up to 1.1 s, mostly for time spent at
lying gateways. The verdict keeps its old meaning, from the first offer to an honest node, and a client that stays at a liar for over four
blocks is charged the excess.

One attack still gave 5.04 s, and had given 4.82 s with the imitation: the test had been passing by luck. After a `slow-quorum` liar, an honest
leader's block was sometimes empty, and between liars that joined two waits into one. By reading, validators that were not shown the liar's block
enter the next view only once they have fetched it, and report too late. The report that the next leader falls back on was sent only at the
start of a view, when no batch had waited yet. It is now sent whenever one has waited an interval.

## Overload

Genesis allows no block smaller than 1,024, so a run has 15,000 to 60,000 transfers and costs about 4 core-seconds. A heavy nominal burn would
have made smaller blocks, but also batches of a few transfers, unlike any real overload. It was not tried.

The bounds were chosen before any run. Order is judged for each client against its own places, dealt out oldest first. Against one queue
for everyone, a factor of 1.3 would pass even newest-first once the backlog is five times as long as the burst.

| Runs without faults | Light client's worst wait, in blocks | Part of an equal share | Worst wait over first in, first out |
|---|---|---|---|
| The new client with the old gateway, 7 seeds | 3.9 to 4.9 | 0.36 to 2.49 | At most 1.2 blocks |
| With the first fair queue, 14 seeds | 1.6 to 3.4 | 0.97 to 1.01 | At most 1.6 blocks |

Among 9 validators a lane carries 114 transfers a block, and a light client waited 3.9 blocks after it was accepted. A new flow waits for a
round of turns at each level of the queue, and turns were 16 transfers. That plan failed with 2 seeds of 4, and with none once turns were 4.
Five more seeds still gave 3.4 to 4.0 blocks. They gave 1.4 to 1.6 once gateways went by the last block
and took free room in steps.

On real nodes, `fairness.rs` now asks that each bulk client get 80% of an equal share. Measured from when the backlog had built up, that failed
in both runs, on a crowded machine: 13, 2,021, 16 and 16 transfers, and then 755, 643, 1,757 and 759. That window took in the time when the first
client to start had the lanes to itself. In a third run it gave 3,720, 3,738, 3,825 and 5,168, and the next 8,000 transfers, which are what
is now judged, went 2,138, 2,138, 2,131 and 2,138.

## Plans that had stopped reaching their bugs

The plans of 26 failed seeds were kept as regressions. We undid each of the node's five fixes, and ran its plans with 16 seeds each.

| Bug | Plans | Failed with their own seed, as the test ran them | With any of 16 | Written plan, of 16 |
|---|---|---|---|---|
| Halt after a power cut | 7 | 0 | 2 | 16 |
| Admitting while behind, with k = 0 | 2 | 2 | 2 | 16 |
| Snapshots dropped during a survey | 1 | 0 | 0 | 16 |
| Catching up past a peer that stalls | 2 | 0 | 0 | 16 |
| Liars who report first and deny holding anything | 1 | 0 | 0 | None found |

Four written plans replace them, each with a planted bug. After other changes one had stopped catching its bug, which the script reported, and it
was given shorter blocks. **The fifth fix is not shown by any simulation.** Four plans made for it did no worse
without it, perhaps because the later fallback reports cover the same case.

The other 13 plans were of the simulation's own mistakes. One written plan covers the five of the fault budget, by a rare path. The eight of slow
clients and observers are gone with nothing in their place: those clients no longer exist, and a slow observer raises false alarms, which show.

Deleting the 26 was a mistake, and [they are back](changed-tests.md). A plan that no longer reaches its own bug can still catch another.

The tests made by hand in `tests.rs` and `lost_disks.rs` also passed with six other sets of seeds, so they do not hold by luck.

## Wrong guesses

- That random faults would reach a snapshot fetched during pruning often enough. It was 14 seeds of 660,
  since pruning starts 24 s in at the earliest. A late wipe is now added to the runs that last that long.
  Under 2% of seeds reach it, so 200 could miss it by chance, and a written plan now forces it.
- That a failing seed would stay a regression. With the fix for the halt after a power cut taken out
  again, only one of six such seeds still failed, and none of the first 200: other changes had moved their
  schedules. Writing the seeds' plans out did not help either, as the section above shows.
- That the count of transfers at their sender's limit would be enough to show a reserve that is too strict.
  On paper, one that keeps the debits a block too long but takes the credits on time still adds to that
  count. The simulation sees what blocks leave out, so it checks that an honest leader omits nothing that fits.
