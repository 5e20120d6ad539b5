# Slicing full blocks

**Problem.** A block of seven eighths of the budget turned slices off for the next. Among 100 at 90,000 a second, surges by half so had a p99 of 620 to 690 ms.
Under a flood by 33 liars it was 961, although the median machine committed in 197. The switch was there because slices could give out a block's room before anyone knew that it would be short.

## What a slice may take

| Option | |
|---|---|
| Move the threshold to a batch under full | It helps surges, and no flood |
| No lane passes its equal part before the close | [Busy lanes waited](slices-speed.md#a-lane-may-pass-its-equal-part) in blocks that had room |
| Slice j gives out j eighths of the budget, least served first | Quickest under a flood with light honest load, below. But a deep lane takes what a quiet one has not used yet, so a lane that fills late gets less than its equal part of a full block. That weakens A49. [The patch](trials/slices-share-by-time.patch) is kept |
| Only lanes that a slice would empty pass their parts | Reasoned. Deep lanes would then get less than others in full blocks, and voters would take that for censorship |
| **All that waits if it fits, and otherwise equal parts only** | Chosen, in `core/lanes/allotment.rs` |

What waits *fits* if it leaves each lane its equal part of the time that remains. A lane may draw that early, so a clump does not wait. Under a flood nothing fits: liars get their parts in the first slice, and the rest at the close.
A block that has junk is now lengthened at its close even if it had slices, since full blocks used to have none.

**A trap.** Voters expect a slice while a lane under its part has a ready batch. If that batch would end past the part, and nothing else waited, a strict leader would cut nothing and be evicted. So a slice's first batch need only begin within its part.

## What voters excuse

They excused the first full block towards every lane. That is not enough once any block can have slices. Liars could let one lane take the room early in each block, and then flood another, which would get less and come overdue.
So a full block now restarts a lane's clock if the lane got no less than any other, as before, or if the oldest batch left in it became owed after the parent's date. Anything older was there for every slice, so an honest leader has given that lane no less than any other.
A censor gains one interval by it, as it did by filling every other block. The excuse no longer clears a lane's count of expired batches.

The parent's *commit* would be the wrong mark: the first slices are cut before it. Voters still demand no slice after a full block, since a leader of 0.4.0 cuts none, nor one in an overload.

**Beside 0.4.0,** seven real processes ran 25 s of a flood with quiet spells and surges, and 27 s of uneven load up to 1.5 times the capacity. A new leader among six old voters kept its term in both, and so did an old leader among six new ones.
Old voters lack the new excuse. So by our reasoning the two-lane attack above can evict a new leader until a majority is upgraded. No liar of the rig tells it.

## Measured

    tollway-rig bench --validators 16 --round-trip-ms 20 --accounts 1000000 --burn-us 0 --init-arg=--block-transfers-max=6000 --seconds 10 --from-second 3

A quiet box of 32 EPYC cores, three runs each in turn, with clean audits. The flood is `--liars 5 --lie paid-flood,no-capacity,deny-holdings,no-votes`.
The uneven load is 7,200 a second with three surges of a second, to 10,800 and 13,000, and a quiet spell. Each 40 ms of it has from a fifth to 2.2 times that rate.

| p99, ms | Before | Chosen | By eighths |
|---|---|---|---|
| 11,000 a second, which is 92% | 587, 616, 593 | 166, 188, 160 | |
| 6,000 and the flood | 587, 592, 590 | 261, 222, 233 | 172, 164, 173 |
| Uneven | 469, 177, 161 | 214, 153, 157 | 167, 165, 160 |

So keeping A49 whole costs about 60 ms there. Among 100 at the peak the two should be alike, since the liars' parts and the honest load already fill the block. The uneven load seldom filled a block, so it says little.
One of its runs with the chosen rule lost a term, and its log was not kept.

## An overload

Slices cost cores: a transfer took 71 to 83 µs at 11,000 a second, against 48 to 64 before. At such low rates that is nearly all the fixed cost of views and frames. It matters only where cores limit the rate, and there the wait is in the queues.
So a leader cuts whole blocks after three in a row that were nearly full and left two thirds of the gateways without room, unless the rules' largest block is the limit. A surge of a second is too short for that, and f liars are too few.

Twelve validators on the 32 cores, with the burn, were offered 80,000 a second for 12 s. Every audit was clean.

| Transfers a second | Slices always | With this rule | Version 5, which has none | Seconds that the host took from the cores |
|---|---|---|---|---|
| Third run | 63,537 | 68,780 | 69,114 | 0.3 |
| Second | 46,799 | 34,194 | 67,918 | 541 |
| First | 34,702 | 30,934 | 39,409 | 1,318 |

So in the one quiet run slices cost 8% of the highest rate, and with the rule 0.5%. **That is one run.** The other two had the rule doing worse, but the host starved them, and the load tool fell behind in four of their six cases. An honest leader lost its term in the second.
The cost of a view itself is the subject of [fewer-messages.md](fewer-messages.md).

## Among 100

Surges with clumps had a p99 of 317 ms, where an earlier run on other machines had 559. **The flood gained nothing: a p50 of 586 and a p99 of 1,064.** The leader's cuts show why.

| Cause | The measurement |
|---|---|
| Liars fill blocks to the floor, which is more than those machines execute | Budgets were 56,000 to 68,000, against a floor of 75,000. Execution lagged by three blocks, and voters waited 92 ms for a base 712 times. A notarization took 100 to 470 ms, which left 2.6 views a block |
| Busy lanes keep a queue | Each close left 5,000 to 17,000 honest transfers in 25 to 64 lanes, while the honest lanes together took about 45,700 of their 50,250 |
| Batches await their vouches | By our reading about 3,000 at each cut |

Three remedies were built, and none is in the product. The flood here is the one above at 7,400 a second, which is 90% of the honest parts.

| Remedy | Result |
|---|---|
| [A gateway forwards what its lane cannot take by the next frame](trials/forward-by-the-next-frame.patch), where it now keeps what fits by the close | The p99 went from 261, 274, 264 to 210, 245, 247. The simulations of overload pass. It came too late to be run with all the rest, and is the next thing to take |
| No wait for vouches merely because blocks are nearly full | Added to that: 233, 254, 211. At 11,000 a second, 158 against 159. Among 100 it would take about half a core under a flood, by estimate |
| [Lanes are filled only as far ahead as a cut needs](trials/shorter-head-start.patch) | Simulated among 10, the last p99 went from 1.2, 0.8 and 1.0 blocks to 0.6, 0.7 and 0.6. But in the fourth seed it went from 1.1 to 2.9, which fails `no_backlog_builds_beside_a_third…`. We suspect a slow leader, and did not trace it |
