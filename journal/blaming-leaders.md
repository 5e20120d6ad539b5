# Blaming a leader only for what it controls

**Problem.** A leader was judged by its commit. With f validators out, a commit needs the slowest of the rest. On 100 machines that cost honest leaders their terms, and left a gap of 2.4 s long after the failure.
And each bad leader got a whole commit's time, the first of a row twice. Three in a row left gaps of 2 to 3.5 s.

## The two goals pull against each other

A lying leader can show its block to all but two honest validators while its allies withhold their votes. To everyone else that is just what an honest leader beside a slow voter looks like.
So any time that is granted for a slow voter is granted to each liar in a row, and to one that stays for its whole term. Judging by a majority's votes does not change that, since the liar has them.

One thing does differ. A validator that is left out knows it, and a slow one has no reason to complain. So these are the rules, with no new message, constant or protocol version:

| Rule | |
|---|---|
| **Backing** | The leader has two thirds of the bound to get a majority's votes for a block that this validator accepts. A new leader has all of it |
| **No grace** | A majority's complaints evict at once. The grace, and its three exceptions, are deleted |
| **Patience** | A backed block's commit may take until the engine's timeout, while nobody complains and this validator holds the block. That time does not count against the next block. Otherwise it has the rest of the bound, as before |
| **Stalls** | A validator that wakes late takes as long again, or a bound, before it complains |
| **Silence** | A heartbeat and two thirds of the bound, where it was all of it |
| **No strike** for a leader that was never heard in its term | Dead leaders raised the bound until the rest of their row no longer seemed silent |

That is four rules deleted and four added, so it is no simpler than before.

## As it was merged

A first trial gave a new leader only two thirds of the bound too, and paused its time while a voter fetched the last leader's block. That cost an honest successor its term, [as told below](#what-failed-and-wrong-guesses).
A new leader now has the whole bound, and the pause is gone. Each liar after the first gains 70 ms by that. These are the scenes of the next section, on the merged code, with each seed's gap in ms:

| Scene | Before | First trial | Merged | Honest evictions before; merged |
|---|---|---|---|---|
| Three `stall` | 1,550 | 1,120 | 1,260, 1,270 | 0; 0 |
| Three `leave-out-for-good` | 1,550 | 1,340 | 1,290, 1,290 | 0; 0 |
| Three `postpone` | 2,680 | 2,250 | 2,390, 2,400 | 0; 0 |
| `bare-majority,slow-answers,no-votes` | 1,400, 1,210, 1,200 | 1,280 | 1,240, 1,290, 1,180 | 0; 0, with the seed that had failed |
| Ten cast no votes, and one voter's syncs take 200 ms | | | 890, 900 | ; 0 |
| The same, but it stalls three times for 600 ms | | | 1,070, 1,100 | ; 0 |
| Those stalls, with `false-complaints` | 1,000 | 1,050 | 920, 1,050 | 2 a seed; **3 a seed** |

In the third seed of `bare-majority` the first liar still led after 4 s, where the old rules had evicted all three. Over 22 s both did. The p99 was 900 under `just-in-time`, and 830 under `leave-out`.

**Taking the pause out was wrong, and [another rule](#an-inherited-block-again) has since mended it.** The scenes above ended 4 s after the lies began. In a run of 20 s an honest successor lost its term, in one seed of two. Its block was backed in time and 30 of 31 validators had voted to finalize it.
The last honest one could not: it was still fetching the liar's block, and a term's first block is finalized unsaved only on a committed parent. Its complaint ended everyone's patience.
A patch brought the pause back, and had it last after the new leader's block is notarized. With it that seed passed, and so did six more of 16 s, 30 simulated tests and the unit tests. It is off with slices.
**It was not applied.** The scene is `bare` of `scripts/leader-scenes`, among 31 with seed 1 and a storm of 20 s.

**`bare-majority` keeps its term longer than it did.** Those left to follow are one short of a majority, and the rest complain only if a commit is late, which it now seldom is. In those six seeds, with the patch, 0 to 3 of the three liars had gone after 13 s.
Meanwhile the followers' gaps were 1.2 to 1.45 s and the p99 1.1 to 1.3 s, since they ask for the block one peer at a time, 80 ms apart, and the liars stall. Under the old rules all three went in both seeds of 17 s, with a p99 of 1.1 and 1.2 s.
Fetching as a cut's repair does, with twice as many peers each time, should shorten that.

## Results of the first trial

All are simulated: 31 validators, of which 10 are faulty, with round trips of 20 ms, a bound of 215 ms and a light load. Times are in ms. A few seeds were run for each, not many. A gap is the longest between two commits at any honest node, and is about 510 in calm.
Each cell has the median and the worst of so many seeds. "Before" is the program with switches, all at their old settings, and its liars aim at the old deadlines.

| Scene | Seeds | Gap before | After | Honest evictions before | After |
|---|---|---|---|---|---|
| Three dead leaders | 8 | 705; 1,030 | 630; 910 | 0 | 0 |
| Ten dead | 2 | 3,140; 3,320 | **935; 1,110** | 0 | 0 |
| Three `stall` | 3 | 1,550; 1,550 | 1,120; 1,130 | 0 | 0 |
| Three `leave-out-for-good` | 2 | 1,550; 1,550 | 1,340; 1,340 | 0 | 0 |
| Three `postpone` | 3 | 2,680; 2,680 | **2,250; 2,260** | 0 | 0 |
| Ten dead, and one voter's syncs take 200 ms | 3 | 880; 890 | 880; 890 | 15 | **0** |
| Ten dead, and one voter stalls three times for 600 ms | 3 | 1,100; 1,120 | 1,080; 1,080 | 9 | **0** |
| The same stalls, with `no-votes,false-complaints` | 3 | 1,000; 1,110 | 1,050; 1,100 | 6 | **9** |
| `bare-majority,slow-answers,no-votes` | 6 before, 7 after | 1,335; 1,410 | 1,280; 1,350 | 0 | **1** |

Liars that keep their terms gain nothing. The p99 under `just-in-time` went from 954 to 893, and under the new `leave-out` from 817 to 828. Syncs of 80 ms evicted nobody before or after.

- **Dead or stalling leaders in a row now cost under a second** beyond the usual interval. So do those that leave validators out.
- **Those that leave an empty block do not.** `postpone` spends a block's place, and the next block must be an interval later. See below.
- **One false complaint ends the patience,** so liars that also withhold their votes still have an honest leader evicted at each long stall.
- **A slow voter's gaps are no shorter.** The commit waits for it either way. The gain is the terms, and the strikes that a later liar would have had.

### Each rule by itself

| Scene | Before | Only this rule | Gap, or honest evictions |
|---|---|---|---|
| Three stall, 2 or 3 seeds | 1,550 | Backing | 1,340 |
| | | No grace | 1,340 |
| Three `postpone` | 2,680 | Backing | 2,470 |
| | | No grace | 2,470 |
| Ten dead, 2 seeds | 3,140 | No strike | 1,015 |
| | | All but that | 2,275 |
| Syncs of 200 ms, among 16, 3 seeds | 15 evictions | Backing; no grace | 15; 15 |
| | | Patience | **0** |
| Stalls of 600 ms, among 16, 3 seeds | 9 evictions | Backing; no grace; patience | 9; 8; 9 |
| | | All but stalls | 9 |

Patience is no use against stalls without the rule for them: the stalled validator's timer fires before it has read anything, and its complaint ends everyone's patience.

## Tried and not kept

[The switches](trials/blaming-leaders-switches.patch) apply to a204557d, and have these and `scripts/leader-scenes`, which made every figure here.

| Option | Result | Verdict |
|---|---|---|
| Patience whoever complains | Three `leave-out-for-good` left 4,080 where it is 1,340, and three `postpone` 6,080 where it is 2,250. One seed | No |
| A grace for a backed block | Three `leave-out-for-good` left 1,980, more than the 1,550 before. One seed | No |
| Heartbeats every 60 ms, and half a bound | Three dead: 540; 720, against 630; 910. Eight seeds | It is a real gain. But 0.3.0 beats every 250 ms, so an idle leader of that release would be evicted. It needs a protocol version, and quadruples idle frames unless only the next few leaders do it |
| A complaint covers silent successors | Ten dead: 835; 1,010, against 935; 1,110. That is one message's delay for each. Three dead, among 16: 10 to 20 ms | No. 0.3.0 counts a complaint only for the term that it names, so in a mixed quorum it would see no majority. The gain that this was meant for came from the strikes |
| A heartbeat and a third of the bound | Three dead, among 16: 540; 870, against 620; 910. Three seeds | No. A heartbeat may itself be 40 ms late, which leaves 30 |
| Half of the bound for backing | Three that send frames and no block, among 16: 1,020, against 1,120 | No. A loaded majority needs the time |
| A quorum's complaints for a late commit, with each validator excusing its own disk | Not built | A slow machine's own commits are late, so it would always be complaining |
| Patience until more than f complain | Not built | It would outlast false complaints. But a liar could then leave f honest validators out, and hold every commit for seconds |

## What failed, and wrong guesses

- **The chain has a commit a moment before the lanes do.** The block then stopped being backed while its work still seemed owed, and `just-in-time` and `leave-out` lost their terms by it. An honest leader could have too. The watchdog now goes by the commit that the lanes have settled.
- **A leader proposes its next block before the engine reports the new view.** For that moment nothing seemed backed, and the leader complained of itself. That ended the others' patience, and it was evicted in one seed of 12.
- **Followers were patient without the block.** `bare-majority` then kept its term among 31, where it had been evicted, with gaps of 1,250. So patience needs the block.
- **The tighter deadline then cost an honest successor its term,** in one seed of seven, under `bare-majority,slow-answers,no-votes`. We took it that the voters were fetching the liar's last block, and added the rule for inheritance. **That did not cure it.**
  The log suggests that the successor itself was fetching: it proposed 143 ms into its term, just as the others complained. So that rule has no measured gain, and could go.
- We expected silence to be what made a row of dead leaders slow. It was the strikes.
- We expected the scenes of slow disks to break, as they had for earlier tries. They passed unchanged, since the backoff is as it was.

**The risk.** Patience lasts only while no validator at all complains. Among 67 real machines one may nearly always be complaining, from a stall that its timers did not see. Then this is the old rule with no grace, and a
tighter deadline. The simulation has no cost for CPU, and cannot show that. It did not come true [among 100](slowest-machine.md#among-100-again): in 20 s at the peak no node complained, with 33 killed or with 33 flooding. Those liars made no false complaints.

## What would close the rest

Both are reasoned.

**False complaints.** Take the liar's lever away, and patience needs no condition. A validator that hears f + 1 votes for a block would ask a voter for the leader's signed vote and its cut, and so could not be left out.
A leader's *nullify*, or its second proposal, would have to draw a complaint and not a vote.

**Empty blocks.** Voters would give no vote to a term's first block that leaves out overdue work. And a new leader would repeat an uncommitted parent at once, which voters of 0.3.0 accept from height 32.
Each liar would then either commit payments or cost two thirds of a bound. The repeat alone would shorten the gaps between commits, and no payment's wait.

## An order that an attacker cannot know

It was worked out, and not built. Today genesis fixes the order of each committee. These are from 20,000 shuffles of 33 liars among 100:

| The attacker | The order | Its longest row |
|---|---|---|
| Picks its validators by their places | Fixed | 33 |
| Has whichever it could get | Fixed | 4, for ever. It is 6 or more in 6% of orders |
| Either | Drawn afresh for each round of 100 terms, which is 14 hours | 4 in a round. By waiting for the best: 6 in a week, 7 in a month and 9 in a year |

So it helps only against an attacker that can choose whom to corrupt, and there it cuts two minutes to a few seconds. Against any other it is a little worse. It does nothing for the targets, which give the attacker the next three leaders.
Nor does it stop one that floods each leader as its turn comes: only a secret leader would, and gateways and cuts rely on knowing it.

The cost is a seed on which all agree just when nothing commits. The engine's random elector needs threshold signatures, and so a shared key that is dealt again at each handover. Our certificates differ from node to node, so they are no seed.
A block's hash is the leader's to choose. The workable way is for each leader to sign its term's number, which has one valid BLS signature, and for a block to record the sum as an epoch's seed. That needs a protocol version,
an elector that follows epochs, and the seed in snapshots. A node that is behind would not know who leads. **We would not build it before the two above.**

## What the trial left open

- **`slow-quorum` had its blocks committed.** It had relied on the grace: those whom it left out had voted to evict by the time that its block was notarized. It now has one of them give the term up, as `postpone` does, and holds the chain up as long.
- One seed of three leaders that vanished, but whose gateways still took clients, failed the verdict that a transfer which expires in the calm gets an outcome. None of eight did before. No term ended near that time. It was not traced.
- Seven idle processes were rolled from 0.3.0 to the trial, one at a time. At each of the eight mixes the leader and the next were paused. Each time exactly two terms ended, and none in calm.
- The new tests of a slow disk and of stalls were seen to fail with the old rules. Those of crashed leaders and of `leave-out-for-good` pass with either.

**The patch for an inherited block fails the whole suite.** With it, `payments_pause_as_a_liar_that_never_finalizes_first_meets_a_very_slow_disk` ends with "the fare outlives the pause". That was not traced.

## With slices

The deadlines above were made for one view a block. These rules hold only at protocol version 6, which 0.3.0 cannot run.

| Rule | Why |
|---|---|
| What a final slice took is no longer owed, and a block that has begun gets a bound more for its close | The close waits for the last slice's notarization, which with a third down takes up to 250 ms. All of the block's work seemed overdue by then |
| Heartbeats come every 125 ms | A dead leader is noticed after 275 ms among 100, and not 400 |
| A complaint covers up to three silent successors | Each then costs a round of votes, and no round of complaints before it |
| With nothing under way, a slice must be proposed within two spacings and the bound | A leader that hangs, or cuts no slices, had 650 ms |

The last rule runs from the last commit at the earliest, and any accepted proposal meets it. So no voter's slowness counts in it, and false complaints do not shorten it.
It holds only for a lane that is short of its equal part, while the block and its parent are under seven eighths of the least budget that an honest leader can have.

Ten real validators shared four cores, at 500 transfers a second with round trips of 24 ms. One was stopped for 60% of the time, and the first three leaders were killed. These are three runs of each, in turn, with the median validator's longest time between two commits of a block or slice:

| | Gap, ms | Worst wait, ms |
|---|---|---|
| None of the last three rules | 634, 669, 721 | 746, 771, 852 |
| Only the cover | 622, 559, 699 | 767, 674, 802 |
| All but the cover | 522, 528, 520 | 613, 640, 612 |
| All | **514, 518, 512** | 649, 641, 677 |

So the cover gains 10 to 50 ms here, which is near the noise. It saves a hop through the slowest machine for each dead leader, so it should gain more among 100. The load tool's `gap_ms` is between whole blocks, and was 400 ms longer.

In the simulation, two liars of seven lead in a row. The worst wait is in ms, from one seed:

| Lie | Worst wait | Evicted |
|---|---|---|
| `stall` | **684;** 869 without the rule for slices | Both |
| `leave-out-for-good` | 929 | Both |
| `slow-proposal`, `postpone` | 1,255 | Both |
| `just-in-time`; `leave-out` | 594; 694 | Neither |

**The rule for slices does not bind a liar that adapts.** An empty slice meets it, and the work is then due as before, within an interval and the bound. Making the work itself due sooner would evict honest leaders: beside one false complaint,
a batch that just misses a cut waits a notarization and a commit, which took 400 to 1,000 ms among 100.

**What failed.**

- The rule at first went by what the open block had admitted. Junk fills a slice's budget and is not admitted, so a lane of junk had an honest leader evicted. It now goes by what the slices have named.
- It at first asked for a majority's votes within one spacing and the bound. When every sync suddenly took 250 ms, the first leader lost its term a view sooner, and two blocks were dated 4.2 s apart where a test allows 4.
  The time with no commit was much the same either way, 5.8 s against 5.6. Both are long because the bound learns of slow disks only by evictions. Adding a validator's own time for a sync to its bound should cure that, and was not tried.
- **Among 100, the honest successor of three liars was evicted at its second block.** It had closed the block that the first liar began, whose date was 1.6 s old, and the beat took that for backdating. A term's first block now counts as on time.
  No simulated scene had shown it, since there the next block committed within the new leader's bound. The gap at that onset was 1,574 ms, before the rule for slices: 660 for the first liar, 340 for each other, and 210 for the commit.
- On those machines blocks were nearly full, so no slice was owed. So a close is now due as well, once the rest of its slices have had their time.

**Left open.** A full block restarts only the clocks of lanes that got about as much as any other. If a slice gave one lane far more before an overload began, an honest leader can lose its term once. That is read from the code, and was not seen.

## An inherited block, again

A voter that lacks a block now stays patient if that block's parent is an earlier leader's, or if the view is already final. That stops no clock, as the rejected patch did, so the test that it had failed is unchanged, and the patch is deleted.
The price is that those whom `bare-majority` leaves to follow no longer complain of a late commit once it is final. Among 31 with whole blocks, in one seed, the first liar now kept its term with a p99 of 1,090 ms, where all three had gone with one of 1,030.
With slices it kept its term with a p99 of 546. Neither run with whole blocks evicted an honest leader, so the test of this is a scripted scene.

## Judging by dates

**Problem.** Honest leaders [were still evicted](bugs/bug-honest-leaders-evicted.md), and each earlier cure had been one more excuse. These rules replace the excuse for a first block's date and the separate one for deafness.

| Rule | Why it has this form |
|---|---|
| A batch's deadline counts once a committed block has left it out, though it was owed two thirds of a bound before the block's date | The deadline itself is the old one. So no leader goes sooner than before, and a censor goes at most one commit later |
| A block counts as dated no earlier than a bound before its commit | A leader chooses its date. By the date alone, a liar could have made payments wait about an interval and four bounds |
| No clock runs while a quorum's frames are overdue, nor for as long again, up to a heartbeat and 40 ms | With f down the slowest machine is in that quorum. A whole heartbeat for each short lapse would have kept dead leaders |
| The bound has twice the validator's worst stall of the last minute, up to about 1.2 s | A timer shows only the part of a stall after it was due. On a busy chain reviews come long before their timers, so stalls of under 200 ms are seldom seen, and cost nothing |
| It has four of the validator's last sync, less 50 ms, if that is under about 1.2 s. Silence does not | Quick disks change nothing, and no frame waits for a disk |

**What it gains.** Among 7 simulated validators whose every sync took 100 ms, a leader crashed. In three seeds 0.4.0 then evicted 10 live leaders, and with 160 ms it evicted 15. Now none goes.
At about 250 ms a view reaches the engine's timeout, and terms fail as before.

**What it costs.** These are mostly worked out, and no lie is adapted to them yet. A liar that keeps its term can have payments wait about one bound longer. Where most validators have stalled for 300 ms, a dead leader stays up to 600 ms longer for a minute.
A new committee's leader can wait a heartbeat for frames that were sent before it had its seat. A stalling leader's successor may have one bound more, if the first left a block open: in one simulated seed, two such liars made the worst wait 798 ms, where it was 688.

**What failed.** All were simulated, with one seed each.

- **Sparing every term's first block.** The second of two `postpone` liars then had its empty block committed, and kept its term for another. The worst wait went from 1.39 to 1.88 s. Only a first block after 2 s without one is spared now.
- **Allowing for syncs of any length,** in three forms. Up to a bound of 2.4 s, syncs of 400 ms had four terms fail at one bound, one of them by the engine's timeout. Added to what strikes allow, and to the patience and that timeout,
  it hid how slow terms were to end: with syncs of 3 s the backoff skipped no steps. With that mended, one slow disk of a second kept a term alive for three blocks, and seven more then failed, since the quick validators had learned nothing. So very slow disks are left to strikes.
- **The quorum rule alone.** At a handover with three of ten down and two slow to make files, the first leader still went. It had proposed before the last validator could hear it.
- **Having every leader wait until it has heard a quorum.** That put a new network's first block off by 80 ms, for nothing: a quorum has voted to end the two blank terms before it.
- **Our first test of that handover passed with the old rules.** It took the first term for the handover's own, since that term had always been lost.
