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

`bugs.md` has the node's bugs. These seeds failed for other reasons, and stay among the regressions.

- **The budget forgot a validator that has never voted** (723, 1165, 1351, 2417, 2656, 3203). Its journal
  is empty, so if it starts after the chain has, it must act as if wiped. With f others wiped or lying, the
  chain then waits for ever. `docs/recovery.md` counts it among the f, and now the budget does too. The
  limit is real: we see no way to tell such a validator from a wiped one.
- **A client spent a transfer's whole life waiting at two twins** (3730), and the checker called it starved.
  Clients now try another node every 0.9 s.
- **Statuses 200 ms apart fell in different lives of one node** (3239 and four more), which made it seem to
  have admitted while behind. A status is now taken just before and just after each submission, which
  makes the check sharper too.
- **A validator's status was noted only as it voted** (14540). One whose first vote was still being synced
  when it was told of damage seemed never to have been voting. The status is now watched throughout.
- **Blocks were pruned before the observer had copied them** (4317). They had committed 28 s after their
  time, and retention goes by a block's time. The observer now looks every 10 ms.

## Wrong guesses

- That random faults would reach a snapshot fetched during pruning often enough. It was 14 seeds of 660,
  since pruning starts 24 s in at the earliest. A late wipe is now added to the runs that last that long.
  It is still the rarest path: 5 of the first 200 seeds.
- That a failing seed would stay a regression. With the fix for the halt after a power cut taken out
  again, only one of six such seeds still failed, and none of the first 200: other changes had moved their
  schedules. That bug and one more are now pinned by plans made by hand, which fail without their fixes.
- That the count of transfers at their sender's limit would be enough to show a reserve that is too strict.
  On paper, one that keeps the debits a block too long but takes the credits on time still adds to that
  count. The simulation sees what blocks leave out, so it checks that an honest leader omits nothing that fits.
