# Making slices quick among 100

**Problem.** [As first built](slices.md#among-100), slices gave a p50 of 295 ms and a p99 of 543 among 100 at 90,000 a second. The goal is 120 and 200.

## A policy that measures nothing

The leader used to go by its last three commits. Above 125 ms it stopped overlapping views, and above 250 it cut no slices. The network sat at 145, so the gap before each close was 192 ms.

Now it cuts each slice once that is due and the last is notarized, until the block's time. At most two views are open. So no gap is longer than a view's first round, and slow views thin the slices out by themselves.
The close may come up to that much after its date, which moves no date. One condition is left: the newest final view must be under an interval old. Past that, slices gain nothing and hold up the closes.

**Wrong guess.** The first condition was that the view two before be final. With a second round of 500 ms that still cut a useless slice in every other block, and a fare expired beside a disk of 2 s and a liar that never finalizes.

## The parent's proof is for the second vote

A block's first slice got no vote until its parent was committed, so the gap after each close was a whole commit. That rule keeps a slice from being the only proof of a block, and only a finalization could make it so.
Now a slice is *saved* once it and its parent's proof are on disk. The vote to finalize waits for that, or for a majority's word of it, as it does for a block. The margin of lost disks is the same.

| Way | The longest wait, where a first round takes N and a commit C | |
|---|---|---|
| The leader waits for the commit | 2 C | As first built |
| It cuts early, and voters wait to notarize | 2 C less about 18 ms | The leader's own vote has to wait too, and the others wait for that |
| **Voters wait to finalize** | N + C | Built |
| They leave the view, and refuse only the signature | N + C | The engine would ask for it again after a restart, with no check |

**What it costs.** A validator now stays in a notarized view until it has the parent's finalization, which the engine sends only once. So after half an interval it asks its peers. Whoever has left that view has the proof, or has heard a majority that do.
If no honest validator has it, none has left, and they end the term. So a close that no quorum finalizes costs a term, where it used to be committed by the next block.

## A lane may pass its equal part

A slice took no lane past its equal part, 750 transfers among 100. But clients prefer the quickest gateways, and a busier lane then waited for the close.
Slice j now takes a lane further while the block stays within j eighths of the budget. All slices together leave an eighth for the close, which serves the lanes that have had least.

So the first full block of a flood may be unfair to a lane that fills late in it. No slice follows a full block, so the next is fair. Voters excuse that one block, or they would evict an honest leader.
A lying leader gains one interval against a lane, and only by filling a block after one that was not full.

## Each change's own gain, among 100

One build changed its rules by the wall clock, every 6 s of one run, so all rows had the same machines and leader. [The switches and their script](trials/slices-switches.patch) are kept.
These machines had no IFMA, and 3 million accounts. At 90,000 a second they were full ([below](#without-ifma-the-cores-are-full)), so this run offered 55,000. The median machine lost 0.2 to 0.3 cores, and the worst 5.

The waits are the gateways' own, from a request's arrival to its certificate. The clients' were about 15 ms longer at the median, and 50 at the p99. Each row has 4.5 s, which is about 65 views, so a p99 is good to about 20 ms. The leader's log was lost.

| | p50 | p99 | Views a block | Cut to commit, median machine | Async threads waiting for a core, s a second |
|---|---|---|---|---|---|
| The old policy, imitated | 230 | 381 | 3.7 | 105 | 1.3 |
| The new policy, and lanes past their parts | 203 | 287 | 6.3 | 104 | 1.7 |
| **And the first slice early. The rows below add to this one** | 209 | 296 | 6.7 | 111 | 1.8 |
| Two cores kept free of execution | 203 | 298 | 6.7 | 106 | 1.8 |
| And of checks, with a slice derived on two threads | 201 | 289 | 7.1 | 104 | 1.9 |
| All of execution in the idle class | 188 | 291 | 7.4 | 96 | 1.6 |
| And checks at niceness 5, with no delay before executing | 189 | 277 | 7.4 | 94 | 1.4 |
| Async and deriving threads at niceness −15 | 195 | 297 | 7.4 | 98 | 1.5 |
| No words and no plain votes beside the sealed ones | 188 | 268 | 7.4 | 93 | 1.6 |
| Four times as far ahead of readiness, and a leader that checks at once | 195 | 287 | 6.9 | 103 | 1.8 |
| The idle class, −15, no words and the last row together | 175 | | | 89 | 1.2 |

- **The early first slice gained nothing that these rows can show.** The longest tenth of the gaps fell from 110 to 87 ms, but the added views slowed each commit by 7. So the cost of a view had to fall first.
- **Keeping cores free was a wrong guess.** A thread that wakes is put at once on a core that runs only the idle class, and that is what helps.
- The last row's term ended, so it has no p99.

### What was built from that

**Sealed votes alone.** Each validator sent every other five messages a view: its first vote, its word that it had saved, its word that it had moved on, and its second vote both sealed and plain.
Among 33 or more, the third now goes only when a finalization is overdue, and the plain vote only after it. That costs 200 to 400 ms in a view whose sealed votes do not open, as when a validator that the quorum needs has just restarted.

**The burn left to idle cores, which was taken out again.** All of execution cannot be in the idle class, since [it starves](sharing-the-cores.md) beside any busy program. But [threads of that class](idle-cores.md) already help with the burn.
[So the ordinary threads waited](trials/burn-on-idle-cores.patch) while those kept a pace that ends by the next block's date. At 90,000 a second they soon fell behind, and [it gained nothing](#the-second-run).
Burning as slices arrive is not possible, since each burn's seed needs the block before.

**The leader checks at once.** A batch was cut 80 ms after it was written, at the median, and needed 45 to 50 to be cut at all. The trip is 12 to 16 of that, and the leader's check about 20.
The leader rushed only near a slice's due time, though most cuts were late, and in checks of full size. [A trial](trials/prompt-checks.patch) checks each batch as it comes, on all free threads.
**That was taken out again.** With it, seed 219 of `simulate --handovers` gave one bulk client 0.73 of its share, where 0.8 is the least, and without it the seed passes. But the seed also passed with it on an earlier base.
It only drew another schedule. [The cause was in the gateways' queues](bugs/bug-copies-cost-turns.md), and is still open.

**A busy term runs out by itself.** One of 987 views ended at its 80 s. The next leader closed the open block early, and fares waited 430 ms for its first slice. So a term that has used half of its views now goes on.

### Without IFMA the cores are full

At 90,000 a second every validator verified every signature, which took 2.5 cores. Only 0.6 were idle, budgets fell to about 45,000, and so every other block counted as full and had no slices. The p50 was 426 and the p99 867, and no switch helped.
A slice now waits for its vouches where verifying everything is that dear.

### With 33 killed

One run, on the same machines. One load machine missed its start, so it offered 72,000 a second. The waits are again the gateways'.

| | p50 | p99 | Views a block | Cut to commit |
|---|---|---|---|---|
| Whole blocks, from before the kill until second 24 | 436 | 750 | 1 | 127 |
| Slices, after that, with the return of the 33 | 296 | 665 | 4.5 | 155 |

So slices no longer make a failure worse. Single seconds had a p99 of 385 to 620.

## The second run

Other machines, with IFMA and 12 million accounts, at 90,000 a second. They were crowded: the median lost 0.7 cores, and the slowest tenth 3.6 or more. The audits were clean.
**The whole run had a p50 of 266 and a p99 of 642, so the goal is missed by far.** That includes the switches, and two leaders that were both among the slowest tenth. 0.3.0 had 406 and 684 on the same machines. The old policy was not run there.

The waits here are the clients', of every fiftieth row. Each is split by the leader's and the gateways' logs. All rows but the last have one leader, which lost ever fewer cores as the run went on. **That moved the wait more than any switch.**

| From second | Switch | Cores that the leader lost | p50 | p99 | Views a block | Trip to the leader | Its check | Until the cut | Cut to commit |
|---|---|---|---|---|---|---|---|---|---|
| 15 | | 3.4 | 309 | 551 | 4.1 | 41 | 31 | 73 | 136 |
| 25 | | 3.3 | 274 | 436 | 4.7 | 34 | 23 | 61 | 125 |
| 35 | | 2.8 | 255 | 413 | 5.3 | 31 | 19 | 56 | 118 |
| 45 | | 2.5 | 254 | 412 | 5.6 | 28 | 17 | 52 | 121 |
| 54 | Ordinary threads burn from the start, **as now** | 1.8 | **241** | **378** | 6.2 | 23 | 13 | 50 | 116 |
| 61 | Words and plain votes again | 1.5 | 250 | 467 | 5.9 | 24 | 10 | 53 | 125 |
| 68 | Slices wait for their vouches | 1.2 | 243 | 411 | **7.8** | 22 | 46 | 34 | **102** |
| 75 | Frames timed a tick sooner | 1.0 | 242 | 401 | 6.7 | 21 | 11 | 51 | 119 |
| 82 | | 0.9 | 223 | 362 | 6.4 | 20 | 7 | 49 | 111 |
| 89 | Another leader. Checks at niceness 5, and no delay before executing | 3.8 | 412 | 755 | 3.1 | 65 | 53 | 99 | 155 |

The stages are means. Another 22 to 28 ms went in the client and on its links, and 13 to 21 at the gateway. The last leader was evicted after 13 s.

- **Sealed votes alone** gained about 8 ms of a commit here, and 18 in the first run.
- **Leaving the burn to idle cores** gained nothing, and execution took 400 to 420 ms against 381.
- **The leader's prompt checks were not measured alone.** Their control fell in a slow leader's last seconds.
- **Waiting for vouches** frees the leader of 0.9 cores and the voters of their wait for batches, so nearly every slice was on time. It adds as much before the cut as it saves after it.

**With 33 killed there were almost no slices,** and the p99 was 5.2 s, against 6.5 for 0.3.0. The median machine cast its first vote within 80 ms and the last after 370 to 600, so commits took longer than an interval. [That is the slow machines' path](two-cores.md).
In most blocks the finalization came 25 to 130 ms after the last second vote, and in a few over 300. No run had plain votes for comparison, so sealed votes alone are not cleared of those few.

## Checked

`slice-before-its-parents-proof` is caught by the check in its new place. With the fetch switched off, `validators_that_a_quorum_needs_fetch…` fails. 64 drawn schedules passed, on two builds.
No drawn schedule has 33 validators, so sealed votes go alone only in their own test and among 100. The checker of votes sees plain ones only.

## What stands in the way

| | The measurement | What to try |
|---|---|---|
| A slow leader | Losing 3.4 cores in place of 0.9 adds 85 ms to the p50 and 190 to the p99. About one term in ten has such a leader. It was already adopting, so its work is checks and messages | A leader that is far slower than the rest gives its term up. Or all wait for vouches, which was never run beside a slow leader |
| A view's first round is longer than a spacing | 72 ms to the notarization, and 80 between cuts. So frames miss the times that they are aimed at | Cut a slice before the last is notarized, and derive ahead. Summarize a close after its vote |
| A commit is 110 ms, where the trips are 35 | Each round takes 26 to 30 ms for a trip of 11. Async threads run for 1.0 cores and wait 1.4 s a second for one | Fewer messages still: the word that a slice is saved, and certificates round the ring. A transport with fewer tasks a message |
| Readiness | With a quick leader 14% of transfers, and a third of the slowest, missed a cut because their lane was over 71 transfers ahead | Sharing that room among lanes would let liars triple what a leader must supply, so it was not built |
| The client's first seconds | A p99 of about 900 ms for 5 s | It is the first second alone, and [partly mended](few-gateways.md) |

With the stages of the best row, a transfer that just misses a cut waits about 260 ms. So 200 needs a shorter commit, and no policy gives that.

**Not measured.** What slices cost the highest rate, and bursts of tens of milliseconds: the machine was never quiet once the build was ready.
