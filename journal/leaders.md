# Long terms and one deadline

**Problem.** On 100 separate machines at 90,000/s, 33 slow leaders that also refused clients gave a p99 of 13.1 s, and only 72,000/s committed. Every validator led in turn, and nothing was held
against one. So a third of all views went to liars, and each took as long as the timeouts allowed. Shorter timeouts after a skipped view ([stalling-leaders.md](stalling-leaders.md)) did not help
against a liar that is never skipped.

## The trial

Terms were first tried roughly, on `4b02750` with a stand-in for the lanes: [leaders-trial.patch](trials/leaders-trial.patch). Each cell is one simulated run at a low rate, and gives the p99 from 10 s after the attack
and then the longest commit gap, in ms.

| 31 validators, 10 lying, three of them first to lead | Turns | Terms |
|---|---|---|
| Calm | 569; 510 | 567; 510 |
| Cut off | 582; 880 | 585; 1,610 |
| `stall` | 1,809; 1,860 | 568; 1,590 |
| `slow-quorum` | 5,846; 6,011 | 566; 1,620 |
| Just inside the bound | | 712; 510 |
| Healthy, with round trips of 150 ms | 1,181; 530 | 1,184; 520 |

The rival was to keep taking turns, and pass over the last f offenders. Among 16 it looked as good. Among 100, `slow-quorum` gave 4,527 ms with plain turns, 1,617 with that memory, and 589 with terms.
On 16 real processes, terms took it from 4,671 to 759.

| The trial without | What happened |
|---|---|
| A majority (f + 1 in its place) | Liars and one slow honest validator ended 9 terms |
| Repair | Liars framed honest leaders, and ended 28 terms |
| Strikes | 51 terms ended, and the p99 was 2.1 s |
| Proposing at once | Three liars made a gap of 3.2 s |

## Where the code departs from the design that followed the trial

[docs/leaders.md](../docs/design/leaders.md) has the rules as they are.

| The design had | The code has | Because |
|---|---|---|
| Only a leader that follows skipped views proposes at once. After its first commit, no work is older than the block that it inherited | Every new leader proposes at once | The second rule was needed only for a leader that had to wait out an interval with its predecessor's debts. The price is one short block in a thousand |
| Evict at once if no block is due, and otherwise after a grace | The grace is only for a leader that has sent a cut | That one test also covers a leader that is dead or stalls |
| The grace is for every leader | It is not for one that has yet to commit what it inherited | Three liars in a row made a gap of 2.6 s on the full network, so four would have passed 3 s. An honest leader that is cut off in this way has usually had its block notarized, and its successor commits that with a small one |
| Three times the sum of a round trip and a sync | Three round trips and seven syncs | With every sync slowed by 100 ms, a simulated commit took 700 ms longer. With three, evictions stopped only through strikes, and would have come back each minute |
| A wait for execution counts if one of the leader's last k blocks was overfull | It counts for the rest of the term | One number less to keep. An honest leader that loses the excuse loses at most its term |
| A cut goes on with any lane whose next batch fits | It stops a lane at one batch beyond any that did not fit | Otherwise an honest cut could be two batches unfair. Allowing for that in the judge would let a liar hold an honest lane below its load at rush hour |

**Blocks that are less than an interval apart** were [later forbidden again](bugs/bug-blocks-under-an-interval-apart.md). Two places leaned on the interval. The store guessed from it how many blocks in a gap were recent enough to keep. It now supposes that all are, until it
has an older header. The gateway's `next_min` turned out to decide only when to try a transfer again: "expired" is said only by a committed block's time, and "absent" only where no hole in
the history overlaps the transfer's life.

**Networks that are slow by themselves,** with 7 simulated validators, from a sudden change that lasts 35 s:

| Change | Terms ended | After the first 10 s | Longest time between blocks, ms |
|---|---|---|---|
| None, with round trips of 150 ms | 0 | 0 | 500 |
| Every sync takes 100 ms more | 3 | 0 | 830 |
| Every sync takes 250 ms more | 4 (6 with three syncs allowed) | 0 (1) | 3,535 |
| Every message takes 200 to 250 ms more | 2 | 0 | 828 |
| Every block takes 900 ms to execute, k = 3 or 1 | 0 | 0 | 930 |
| 400 ms, with k = 0 | 5 | 0 | 854 |

Those had an allowance of 150 ms.

## How late an honest leader is

The full network at 90,000/s, for 22 s each, with an allowance of 150 ms and so a bound of about 230. This was before the changes to clients and forwarding. The burn was not calibrated on those
machines. The slowest had a budget of 47,000, which is barely the load. *Lateness* is how far past the interval the oldest owed work was committed. Its figures are the upper edges of a histogram's
buckets, and half of its samples are of empty blocks. The p99 is of one of five load machines, since the others' records were lost.

| | Lateness: 90th and 99th percentile, ms | Honest leaders evicted | p99 of each second, ms |
|---|---|---|---|
| Calm | 124; the launch | 0 | 718 to 828 |
| Five gateways | 124; the launch | 0 | 743 to 937 |
| 33 flood, deny their holdings and cast no votes | 271; 775 | 2 | 2,775, then 892 to 1,078 |
| 33 scatter and cast no votes | 596; 775 | 6 | 910 to 5,067 |
| 33 are slow leaders, three of them first | 161 | 0 | 2,651, then 704 to 795 |

The audit of the scatter run listed the liars' own payments as unaccounted for, since the load had not been told of them. The others were clean.

**No allowance covers the scatter and also keeps a liar that is just in time under a second.** That needs a bound of at most about 350 ms. With 33 silent, every commit waits for the slowest of the 67 on each of its steps,
and those machines' cores were full. We tried 200 ms, which would cover nine commits in ten under the floods. But `just-in-time` then had a p99 of 991 to 995 ms among 16 validators whose calm p99 is 600,
since a gateway can add its own part. So the allowance is 150 ms, and the rest is left to strikes and to making the slow steps faster.

## Where the time goes

Sixteen machines with round trips of 20 ms, at 90,000/s, with five liars. Each figure is the median over loaded blocks of when the last honest validator got there, in ms from the block's time.

| | Has the cut | Has derived | Sees it notarized | Has saved | Has committed | p99 |
|---|---|---|---|---|---|---|
| Calm | 16 | 34 | 50 | 66 | 94 | 637 |
| Calm, **votes at niceness -12** | 16 | 28 | 48 | 62 | 85 | 629 |
| Floods, two runs | 14, 16 | 57, 78 | 100, 127 | 114, 140 | 163, 190 | 964, 884 |
| Floods, **votes at niceness -12** | 13, 15 | 54, 52 | 105, 92 | 119, 106 | 166, 142 | 882, 838 |
| Floods, signatures at 6 and execution at 15 | 29 | 66 | 127 | 143 | 183 | 880 |
| Scatter | 17 | 91 | 145 | 168 | 216 | 886 |
| Scatter, **votes at niceness -12** | 23 | 92 | 132 | 152 | 192 | 1,287 |

No one step dominates: all stretch when signatures and execution fill the cores. Raising the votes' priority gains a little, and was worse in one pair of four, in which both runs evicted four times. It needs a privilege, and on a
shared machine it would starve the neighbours. So a node does not ask for it, but keeps for its votes whatever it is started with.

## On one machine, against turns

Three alternating runs each of `c475940` and `042b33f`, whose allowance was 200 ms, on 32 quiet cores. All were audited. With terms the first three leaders are liars, and the p99 is from second 10 of 18.

| | Turns: p99, ms | Terms: p99, ms | Turns: longest gap, ms | Terms: longest gap, ms | Honest leaders evicted |
|---|---|---|---|---|---|
| 5 of 16 are slow leaders and refuse clients | 5,983; 2,945; 5,519 | 610; 598; 597 | 3,053 to 4,538 | 1,450 to 1,541 | 0 |
| 5 of 16 flood, and cast no votes | 716; 725; 714 | 815; 717; 750 | 523 to 638 | 1,498 to 1,845 | 0 |
| 4 validators, 270,000/s for 6 s | 6,595; 6,643; 7,019 | 6,827; 6,707; 8,087 | 572 to 672 | 553 to 704 | 0 |
| 4 validators on 2 cores, 5,000/s | 553; 544; 547 | 544; 547; 551 | 517 to 522 | 519 to 531 | 0 |

The burst was slower with terms in all three pairs, by 1 to 15%. The host was busiest in the worst. We have not looked into it.

## What the first attacker won

Someone who had not written any of it read the code, and won five times in half an hour.

| Lie | What it did | The fix |
|---|---|---|
| `backdate` | Committed every 740 ms, but dated its blocks 500 ms apart. After some minutes every expiry was too far ahead, half of all payments failed, and it kept its term | A commit counts as made no later than a bound after its date |
| `lapse` | Made up 4 s of that lag in one empty block. Every batch expired, so nothing was owed. The p99 was 1.57 s | The same |
| `backdate,pad` | Made full, fair blocks that were a third junk and 760 ms apart. The backlog grew, and the p99 was 21 s | Lateness adds up |
| `stale-fork` | Closed its lane at the leader alone, with a proof that had lapsed by the time it was passed on. Five honest leaders in a row were evicted, and the next liar had a bound of seconds | A closing ends at a round time that follows from the proof |
| `blindside` | Kept one batch from the leader, and had liars asked for it first. One honest leader was evicted in seven tries | A leader doubles its requests, as a voter does |

Starting each clock at the block's date would have stopped the first two, but not the third: a liar can date its blocks as late as it makes them.

`overfill` won too. Its leader was evicted as designed, but a block of ten budgets had been committed by then, and payments waited 9 s for it to be executed. Voters now abstain on such a block.
They go by the largest budget that more than f report, which liars cannot lower. By their own idea of the budget, liars could have had one of them abstain on an honest block, and so end its term.

## The full network again

At `331b068`, with the new client and forwarding, the first attacker's fixes, and votes at niceness -12. [The figures](runs/figures-up-to-0.1.0.md#under-attack) are of short runs with a burn a tenth too light,
so they cannot be set against the first visit's one for one. Slow leaders and a leader just in time were inside the target, and five gateways took the whole peak at 715 ms.

**Floods still miss it.** Five terms ended in the first 5 s, which doubled the bound. The backlog from those seconds took until second 12 to drain, and after that each second's p99 was 772 to 1,032 ms.

The load of the scatter run failed to start, which left a clue. That network was idle, its leader and 32 others cast no votes, and a commit still took 151 ms on average, where an idle one with every vote takes about 60.
So full cores are not all that makes withheld votes dear. We have not found the rest.

## Wrong guesses

- We thought of the deadline as a bound on each wait, and forgot that a leader also sets the chain's pace and its clock.
- We expected repair to be what makes an honest leader late under `scatter`. Waiting for batches took a voter 2 ms on average. It was the cores.
- We took a commit to need three syncs, one for each message. The engine also syncs each certificate before it acts on it.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The rules

1. **Terms.** A leader serves a *term* of 1,000 views, which is a little over eight minutes. Terms go round the
   validators in an order fixed by genesis. `tollway-rig leaders` prints it.
2. **Owed work.** A batch is *owed* from when a quorum has called it ready until it is committed, expires or its lane is
   closed. More than f of that quorum are honest and told the leader too, so it could have cut the batch. Each commit
   also makes the next one owed, which covers an idle chain. Once the bound is half a batch's lifetime, a batch can
   expire before its deadline. A lane is then also overdue once its owed batches have expired three times under one
   leader, unless blocks in between took as many transfers as had just expired.
3. **The deadline.** The oldest owed work must be committed within one block interval and the *bound*. What strikes
   have added to the bound counts in place of the interval, if it is more. A new leader has
   at least one bound from when its first cut is due. Lateness adds up: a commit counts as made no later than an
   interval and a twentieth after its leader's last (or a bound, if that is longer), and no later than a bound after its
   block's date.
4. **Full blocks.** No leader can do better than a full block that is fair. So a full block resets a lane's deadline, if
   no other lane got more than a batch beyond that lane. *Full* is within a batch of the floor, or of the least budget
   that this validator has reported since the last commit, if that is less.
5. **Execution.** The deadlines pause while this validator has yet to execute what it needs for the next block. They do
   not pause for a leader that has made a block over both the floor and 1¼ budgets. A block gets no vote at all if it is
   over the floor and over 1¼ of the largest budget that more than f validators report, since no honest leader's is. Up to 1½
   floors, one validator's report is enough.
6. **The bound** is 150 ms and three round trips to a quorum. With k = 0 it is an interval more. With round trips of up
   to 30 ms it is about 230 ms.
7. **Complaints.** Past the deadline a validator says so in every frame, until 2 s after the deadline is met again. If
   it has voted to end the term, it goes on until that view commits after all. It also complains of a leader that has
   sent no frame as a voter for 250 ms and the bound, or about 2 s if that is less. So dead leaders in a row are
   passed over at once. A complaint is not signed, stored or passed on.
8. **Eviction.** While a majority is complaining, a validator votes to end the term. If the leader has sent a cut that
   is not committed yet, it first gives that up to one more bound, as the bound stood when the majority formed, unless
   the leader is silent or has yet to commit the work that it inherited.
9. **Failed terms raise the bound,** so a network that is slow for any reason soon stops evicting.
10. **A new leader's first cut is due 75 ms before its block can get a vote,** or at once if that is past. Like any
    other, that block is an interval after its parent, and may be dated ahead by the clocks' tolerance. Work that
    becomes owed between that cut and the block's date is owed from the date.
11. **On a slow chain the leader waits for batches.** If the last committed block is a batch's lifetime old (for a
    term's second block, its first), every batch would expire before a cut could name it. So within its own term the
    leader first lets the parent commit, and gateways write their batches again. After that commit it waits for at most
    half its bound.
12. **A leader does not run ahead.** After its first block, it builds on at most one that is not finalized. Otherwise
    liars that vote only to notarize could leave a slow validator, which every commit then needs, ever further behind.

### Why these

| Rule | Without it |
|---|---|
| A majority, not f + 1 | The liars and one slow honest validator could evict anyone |
| A complaint is not a vote, and a validator that is catching up or lacks the cut just waits | While f are silent, one honest vote to end a term stops every commit in it |
| A complaint lasts 2 s | A leader could be late for half of the validators at a time. If it lasted for ever, rare delays would add up to a majority |
| The deadline is for the commit, not the proposal | A leader could propose on time to all but one validator, while its allies withhold their votes |
| Lateness adds up | Full blocks could come an interval and a bound apart, or the chain's time fall behind until no transfer was admitted |
| No vote for a block far over the budget | Its leader would be evicted, but every transfer would wait for it to be executed |
| Deadlines pause for execution, and are not reset | A leader could censor for ever on a network that waits for execution in every interval |
| A new leader's wait for its block's time does not count | A liar could leave a block that is dated ahead, and have its honest successor evicted |

### What a liar can still do

- **Stay just inside the deadline** for its whole term. No wait is then longer than an interval, the bound, and the time
  that a batch takes to become owed.
- **Take a twentieth of the capacity,** by making every block that much late, and keep every block to the floor.
- **Make blocks a little larger than honest validators can execute,** if its allies boast and pay for them, until it is late.
- **Use up a bound** and a few round trips when its turn comes, or two bounds if it is the first of a row. If it leaves
  a block, its successor has to wait an interval too. Three in a row hold payments up for about 3 s, and
  all 33 of 100 for nearly two minutes.
- **Make an honest leader late,** if its allies withhold their votes and load the network. Every commit then waits for
  the slowest honest validator. Such evictions are cheap, but they are strikes, and a liar that leads afterwards has the
  longer bound for some minutes.
- **On slow disks,** use all of a bound that is seconds long, and let a lane's batches expire twice before it takes them.
  If it votes only to end terms, payments pause until the bound has grown to fit the slowest honest disk. That
  takes as long as three such views, or minutes among 100.

The journal has the measurements of terms and [the backoff](one-backoff.md), and Operating says how
to read evictions.
