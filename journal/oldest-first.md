# Where the oldest fares of a backlog wait

**Problem.** Among 100 validators, of which 33 told `paid-flood,no-capacity,deny-holdings,no-votes`, the worst wait was 21.6 s with following. First in, first out would have given 3.4 s.
We supposed that honest gateways drained unevenly, and that the rules for queueing, lending and recalling had to be replaced. **That was wrong.** The oldest fares wait at the liars' gateways, and the client leaves them there.

**State.** The cause is traced here, with a first [trial](trials/oldest-first-trial.patch) of a cure. [measured-gateways.md](measured-gateways.md) has what the client does now.

## Method

[A patch](trials/fare-steps-trial.patch) makes clients and mempools print each step of a sample of the fares, and adds a script that sums them up, and three plans:

    TRACE_ONE_IN=4 tollway-rig simulate --seeds 1 --plan scripts/backlog-plans/thirty-one-with-liars.ron 2>steps
    scripts/where-fares-wait 21,22,23,24,25,26,27,28,29,30 steps

A fare counts as being where its client last sent it, until the time of the block that orders it. The figures, the worst waits included, are of the sample.

In the plans one client offers 92% of what the honest lanes' equal parts carry, for 27 s, and its fares live 25 s. Blocks hold 1,024 transfers. A third tell the lies above, and a cut-off validator stops the chain for 2 s.
No machine is slow, and a commit takes 60 ms. **So the simulation shows the disorder with no help from slow machines or full cores,** and among 31 it is as large as among 100. The simulated runs are of code without following.

## Stage by stage

Mean time at each stage, in ms, with seed 1.

| Stage | 10: all | 10: slowest 1% | 31: all | 31: slowest 1% | 10 with no liars: slowest 1% |
|---|---|---|---|---|---|
| In the client, mostly after a refusal | 69 | 515 | 158 | 292 | 645 |
| On its way to a gateway's answer | 9 | 5 | 27 | 24 | 550 |
| **In a liar's queue** | 295 | **5,461** | 460 | **9,803** | |
| **Forwarded by a liar, and perhaps recalled** | 70 | 460 | 158 | **2,627** | |
| In an honest queue | 520 | 0 | 663 | 61 | 1,316 |
| Forwarded by an honest gateway | 39 | 0 | 62 | 13 | 356 |
| In a lane, until the cut | 324 | 0 | 333 | 272 | 455 |
| From the cut to the certificate | 58 | 57 | 60 | 59 | 41 |
| Worst wait | | 8,164 | | 16,610 | 3,885 |
| The same if first in, first out | | 2,727 | | 3,148 | 2,571 |

A forwarded fare's time in the receiver's lane counts as forwarded. The last column has a partition of 2 s, and 93% of the whole capacity as its load.

**Real processes agree.** In `tollway-rig model busy-flood`, without following, the slowest 1% spent 11,115 ms in a liar's queue and 371 forwarded by it. They spent 123 in the client, 78 in honest queues and lanes, and 259 in the commit.
Only 8% of all fares were queued at a liar. With following only the client was traced: they spent 11,458 ms at liars, 651 in the client and 326 at honest gateways.

1. **Each of the slowest fares was queued at a liar,** though only one fare in seven or eight was. Among 31 they spent 95% of their wait there, or forwarded from there. Honest queues, lanes and cuts added under 0.4 s.
2. **The liar does nothing clever.** Its flood takes its lane, and its gateway is the honest code. That queues two equal parts, as if it had a lane. But it can only forward into the places that full lanes keep for validators without one,
   which come to one lane's worth for all of them. So the larger the network, the slower such a queue drains.
3. **Its oldest fares go round in a loop.** They are forwarded, find no place, are recalled 0.7 s later, and are forwarded again, since they are the oldest. Among 31 the slowest were forwarded 4.6 times each.
4. **The client excuses it for half of the fares' life.** In a full network a request is never late while its gateway certifies anything older at a tenth of the usual pace. The five slow fares that we read step by step left after 12.0 to 12.6 s.
   [That cost was known](bugs/bug-dripping-gateway.md), and was taken to need a liar that aims at it.
5. **A late fare may then go to another liar,** which counts as sound again after any certificate. The worst one did.

The report of the 100 fits this, though no fare was traced there. Its gateways held 160,000 fares, which is two equal parts at all 100, and not at 67. From second 20 to 30 they forwarded 1,800 a second and recalled half of that.
The slowest fares of seconds 14 to 30 all ended between seconds 32 and 37, just as the lanes had room again and forwarding leapt to 26,000 a second.

## The trial

Only the client can cure this, since a liar may accept whatever it likes.

- **By age.** In a full network a request waits its turn until most gateways are certifying fares that expire later than its own. That replaces two excuses: that its gateway is draining, and that the client's backlog has older fares.
  The test of a gateway's pace and its constant go too. The usual patience, of twice the median queue, then runs as before.
- **To a quick gateway.** In a full network a late fare goes first to a gateway that certifies at least at the median pace.

The client is 27 lines shorter. Each cell has a run for each seed, in seconds.

| | 10: p99 | 10: worst | 31: p99 | 31: worst | 31: mean |
|---|---|---|---|---|---|
| First in, first out | | 2.7; 2.7; 2.6 | | 3.1; 2.6 | |
| Today | 5.7; 5.9; 5.6 | 8.2; 8.4; 10.2 | 12.2; 8.9 | 16.6; 13.8 | 1.93; 1.52 |
| By age | 5.3; 5.4; 5.1 | 6.2; 6.9; 5.9 | 6.0; 5.4 | 8.5; 8.0 | 2.03; 1.66 |
| **Both, as in the patch** | 5.3; 5.4; 5.2 | **6.2; 5.8; 5.9** | **5.9; 5.5** | **6.8; 7.8** | 2.02; 1.67 |
| Both, with half the patience | | | 5.2; 5.3 | 6.5; 8.9 | 2.02; 1.69 |
| Both, with a quarter | | | 5.4 | 8.4 | 2.10 |

- **It costs the mean wait 5 to 14%.** Two fares in 100 now enter a lane twice, and those places come out of the 8% that drain the backlog.
- **Liars that also drop one request in twenty** gave a worst wait of 9.8 s among 10 today, and 5.8 s with the patch. No liar was written against the new rule. A third cannot set the median, but can pull it to the slowest quarter of the honest gateways.
- **With no liars,** "by age" changed nothing. The second rule took the worst wait from 3.9 to 4.2 s, in one run. So its gain is small and not certain, and it could be left out.
- The client's 140 scripted tests pass. The patch adds one, in which the worst wait is 5.5 s, against 10.1 s without it.

**On real processes,** in `model busy-flood` with following, only the load's client differed. Seeds 1 to 4 ran in pairs, in seconds, and every audit was clean.

| | p99 from second 10 | Worst wait | The same if first in, first out |
|---|---|---|---|
| Today | 7.5; 11.5; 13.4; 1.2 | 12.0; 14.1; 15.0; 3.4 | 2.7; 4.4; 4.1; 1.9 |
| With the patch | 1.6; 5.5; 6.6; 6.1 | 2.7; 10.3; 8.0; 7.6 | 1.6; 2.8; 2.9; 2.2 |

**These runs do not establish the gain.** In one run of each row no backlog lasted, and seed 4 was worse with the patch. In the others the p99 halved, but the backlogs were also shorter, so the worst wait was still 2.7 to 3.6 times that of
first in, first out, against 3.2 to 4.4. Other work was on the cores as the first run of "today" began.

**Not run with the patch:** the simulation's own suite and its `--overload` seeds, the rig's tests of load and lies, the Python and TypeScript tests, and 100 machines.

### Also tried

With seed 1, and with the worst wait among 10 and among 31.

| Change | Worst, s | Verdict |
|---|---|---|
| Only delete the excuse of draining | 5.4; 8.0 | As good as "by age", and smaller still. Not chosen, since that excuse keeps a deep honest queue from being copied. Its test was not run on this |
| Delete both excuses, and halve the patience | 6.2 | More copies, and no gain |
| By age, with half the patience | 4.6; 8.5 | It fails two scripted tests. Among 85 honest gateways it copies 546 fares that were only queued |
| By age, with a quarter; with none | 4.2; 5.0, both among 10 | Less patience stops helping, as copies fill the lanes |
| Avoid a gateway whose queue would take over twice the median's, by its pace | 8.7 alone among 10; 6.6 by age among 31 | It adds a rule. The liars' queues fill in the first second, while their pace still looks sound |
| By age, and keep a gateway's penalties in a full network | 7.5 among 31 | Liars got 8% of the fares where they got 17%, and the p99 did not move. It risks [an older bug](bugs/bug-client-avoids-an-honest-gateway.md) |
| By age, and a late certificate does not bring a gateway back | 8.0 among 31 | No gain |

## What is left

- **The worst wait is still about first in, first out plus 3 to 5 s:** the patience, and a second pass through a queue and a lane. A liar can always take a fare once, so T4's 4 s needs a shorter backlog too.
  The patience is twice the median queue, so queues of one block where they are two should halve it. That was not tried.
- **A gateway without a lane should queue by what it has drained,** as a follower does. That was not built. It would help an honest validator whose lane waits after a start.
  **It would also tame these liars, and that gain would be false,** since a real liar need not run that code. Keep a liar that accepts a full queue.
- **Order is not all.** In [a later run among 100](runs/following-among-100.md), first in, first out would itself have given 9 s.
- The loop of forwarding and recalling was not changed, nor were followers, hot senders and late orders traced.
