# Tuning slices among 100

**The question.** Which changes to the leader's policy, the lanes and execution shorten the slowest waits with slices, each by itself? And with 33 killed or lying, where does each lane's room go, and what evicts a live leader?
Among four, slices already give about 150 ms. What they lose among 100 comes from the cost of 100 machines' votes and claims, and from the slowest of those machines. One machine holds about ten validators at the peak, so only the full network can say.

**The answer.** Slices take about 120 ms off the typical wait, and far less off the p99, which a slow leader decides. With a third out the slowest honest machine decides everything, as it does for 0.3.0.
[Making slices quick](../slices-speed.md), [two cores](../two-cores.md) and [lanes under lies](../lanes-under-lies.md) have the traces.

## Beside 0.3.0

100 validators of 8 cores with IFMA, 12 million accounts, and a burn of 12,950 rounds, about the median. One run each, the new code first, with every step logged. The median machine lost 0.4 to 1.1 cores, and the worst about 5.
The code is 5e21ba92 with [switches](../trials/slices-switches.patch). It left the burn to idle cores, except in the runs marked *, and its leader checked each batch at once. Both were taken out afterwards.
Of 45 audits, 42 were clean. Three gave no verdict within the script's 60 s: one in calm, and one under lies for each release.

Times are in ms. A phase has **half of the machines; 90%; the last,** from when its view was due. [The whole tables](slices-among-100.txt) are apart.

| | Calm | 30,000/s * | 33 killed | The slowest killed * | 33 lying | The slowest lying * |
|---|---|---|---|---|---|---|
| **p99 of the run** | **615** | **565** | **5,239** | **1,028** | **15,975** | **6,915** |
| The same for riders alone | 571 | 261 | 5,239 | 1,025 | 15,975 | 6,671 |
| **0.3.0's** | **684** | | **6,463** | | **101,055** | |
| Riders' p50; 0.3.0's | 285; 406 | 155 | 1,735; 1,481 | 426 | 12,959; 24,911 | 3,213 |
| Longest gap between whole blocks; 0.3.0's | 729; 597 | 520 | 3,166; 4,201 | 1,300 | 4,517; 5,682 | 3,768 |
| The last votes again, s; 0.3.0's | | | 19.2; 16.4 | 19.3 | | |
| Seconds of the rows below | 8 to 53 | 5 to 24 | 13 to 39 | 13 to 39 | 15 to 39 | 15 to 39 |
| A transfer: typical; mean of the slowest 1% | 273; 556 | 154; 275 | 2,114; 5,961 | 441; 754 | 13,561; 16,383 | 3,086; 5,587 |
| The limit for the same | 87; 118 | 87; 118 | 100; 131 | 100; 131 | 100; 131 | 100; 131 |
| Has the cut | 59; 77; 154 | 54; 69; 149 | 117; 135; 280 | 78; 85; 122 | 116; 140; 236 | 56; 64; 92 |
| Has sent its first vote | 95; 127; 185 | 65; 94; 161 | 164; 228; **516** | 108; 141; 200 | 160; 217; **464** | 104; 128; 251 |
| Has the notarization | 120; 137; 190 | 85; 102; 165 | 583; 591; 670 | 229; 235; 259 | 602; 617; 691 | 306; 315; 338 |
| **Has committed** | **162; 211; 527** | 116; 156; 465 | **804; 856; 1,049** | 332; 347; 459 | **962; 1,029; 1,243** | 422; 438; 541 |
| The limit for a commit | 42 | 42 | 55 | 55 | 55 | 55 |
| The median machine's cores: executing; checking batches; messages; idle | 2.3; 0.8; 0.9; 1.6 | 0.9; 0.4; 1.1; 2.7 | 2.4; 0.7; 0.5; 2.5 | 2.6; 0.9; 0.7; 2.1 | 3.2; 0.8; 0.5; 1.7 | 4.0; 0.9; 0.6; 1.3 |

- **The calm figures are of the first 40 s,** which is as long as 0.3.0 ran. All 104 s, with the switches, had 642. The releases had different leaders, and ours had lost 3 cores or more.
- **Two runs put the 24 machines that had lost most among the 33.** They show what the slow machines cost, and do not meet the target's conditions. With those killed, the p99 from second 13 to 40 was 719.
- **Under lies 0.3.0 collapsed.** A million fares expired, and its load tool was a limit. The new code lost none, but its 16 s is worse than the 9.1 s of the code before it on other machines. No run has both on the same ones.
- **Transfers that were sent singly had twice the riders' p99 at 30,000 a second,** and the same at the peak. That was not traced.
- **The first five seconds have a p99 of 700 to 1,000 in every run at the peak,** with either release.
- **Slices cost 8 µs a transfer,** 59 against 51, and the reported budget fell from about 83,000 a block to 54,000. The highest rate was not measured.

## Without IFMA

An earlier set had AMD machines, 3 million accounts and no control. The code was 613b6122 with the new policy, before large committees waited for vouches. One machine was dead.
At the peak the cores were full: a p50 of 426, a p99 of 867, and 66 µs a transfer. **The present code has not run on such machines, and may be slower than 0.3.0 there.**

## On one box without IFMA

Four validators and the load on 32 cores, a million accounts, 8 s, three runs in turn. Each cell has the p99s in ms, and then the µs of CPU a transfer.

| | 0.3.0 | Slices as first turned on, f3bdee8c | Slices that wait for their vouch, d6fbb4ea |
|---|---|---|---|
| 90,000/s with the burn | 559, 554, 550; 45.2, 44.7, 43.7 | 158, 141, 158; 59.8, 57.1, 58.5 | **134, 136, 136;** 46.6, 46.1, 45.5 |
| 250,000/s with none | 612, 648, 607; 18.1, 18.4, 17.8 | 870, 3,581, 977; 27.9, 32.8, 26.5 | **216, 204, 245;** 19.9, 18.7, 20.9 |
| 350,000/s with none | 1,032, 9,839, 872; 18.7, 26.2, 20.2 | | 1,577, 846, 512; 21.2, 19.2, 19.3 |

The middle column is from another hour, beside its own control. The load tool was a limit in the runs of 1,032, 1,577, 3,581 and 9,839.

aa461265 was then timed in the same way, with 12 million accounts and 15 s at the peak. Every audit was clean.

| | 0.3.0 | aa461265 |
|---|---|---|
| 90,000/s with the burn | 564, 551, 550; 46.9, 45.3, 44.6 | 134, 127, **268;** 48.0, 46.0, 46.7 |
| 250,000/s with none | 623, 612, 609; 17.9, 17.5, 16.8 | 190, 167, 158; 18.6, 17.6, 17.1 |

The run of 268 had a gap of 746 ms between blocks, which was not traced.

## The runs that were lost

Most of the first set's time gave nothing, through the script and not the product.

- Making 12 million keys takes a minute on those processors, and the script allowed 50 s. So the first run had one load machine of five. The second set made the network once, before any clock was set.
- In the run with 33 killed one load machine missed its start, and the run under lies was given up before its end.
- The leaders' logs were too large to be fetched with the others, and were deleted before that was noticed.

## What stands in the way

| Of | | The measurement |
|---|---|---|
| 200 ms in calm | A slow leader, and a view that takes longer than a slice's spacing | The cut arrives 59 ms after it is due, and the commit 103 later. Messages take a core even at 30,000 a second |
| 500 ms with a third down | A machine that has lost half of its cores, and goes on executing and verifying | Its first vote comes 350 ms after the median's. Without the slowest, the p99 is 719 |
| 1 s under lies | The same, and then the backlog of the onset, which full blocks barely drain | A gap of 4 s. Without the slowest, 150,000 a second are ordered and the p99 stays over 4 s |
| 200,000/s | Slices' own cost | A budget of 54,000 a block while they run |
