# An outage on starved cores

**Problem.** With six networks on 20 cores, fault seed 9966 broke P6, and the rate after its 13 s outage was half of the rate before
([client-retries.md](client-retries.md#earlier-who-gets-a-place-after-an-outage)). These are two faults. The fall in the rate is reduced. P6 was left open here, for [a new queue](fair-queue.md).

**To repeat it,** put the five nodes on one core and the rig on others, and run

    tollway-rig faults --seed 9966 --burn-us 5 --init-arg=--block-transfers-max=11000 --rate 6000

In the `dev` profile that ordered 5,000 to 8,000 a second before the outage, and 3,000 to 4,600 after it. If the rig shares the starved cores
it also offers the wrong load: in one run 5,700 a second instead of 10,000, then 37,000 during the outage, and 200 after it.

All figures below are from builds with full optimization, on a machine whose other work changed a core's speed by half from run to run.

## Why the rate falls

**Wrong guesses.** The throttle: budgets do fall, but the core is never idle, so they only report that execution gets less of it. The clients'
retries: limiting them cut refusals from about 60,000 a second to 5,000, and with searches off that gained about 2%.

**The cause is the search for expired transfers,** again ([after-an-outage.md](after-an-outage.md)). A backlog expires, clients ask for proof
that it is in no block, the searches take CPU from ordering, and so more expires. With two validators paused for 16 s, at 8,000 a second, in two runs each:

| | Ordered for each second of CPU, before | After |
|---|---|---|
| As it was | 9,549; 8,448 | 3,943; 6,269 |
| Searches answer at once, without looking (an experiment, and wrong) | 9,285; 8,425 | 8,106; 8,484 |

The earlier fix had two gaps.

- It supposed that a search costs about the same for any number of transfers. The reads do. But each transfer was also copied and sorted once
  for each block of its lifetime, and all were put in a set for each block that held any: 143 MB allocated for 10,000 transfers and 50 blocks.
- It rested after a search for as long again, but for 100 ms at most, since a longer one was taken to be waiting for the disk. On a starved
  core up to half of the searches were longer, so they rested least when the core was busiest.

**Choice.** Nothing is copied for each block now, and a rest is four times the search, up to 1 s. A longer rest alone showed no gain, and
separate runs were too noisy to rank the rest. So three overloaded networks switched among the variants every 8 s, for 96 s of each in all:

| | Ordered for each second of CPU | In each network | Transfers declared absent, a second |
|---|---|---|---|
| As it was | 4,826 | 5,243; 5,031; 4,203 | 7,307 |
| No copies | 4,860 | 5,170; 4,552; 4,860 | 12,242 |
| **No copies, and the longer rest** | **5,500** | 5,874; 5,385; 5,242 | 10,171 |
| No search | 6,452 | 7,200; 5,778; 6,376 | 12,222 |

That wins back about 40% of the loss, while answering more. The order was fixed (no search, as it was, both, no copies), and each variant
inherited the questions that the one before it had left. That flatters the old code and wrongs "no copies". The price is that a client may wait up to
1 s longer for each answer of `expired` from a busy node. It was not measured at the peak rate.

**Not built.** The live ids could answer for a transfer that has only just expired, with no search. That would remove most of what is left, but a
mistake there tells someone to pay twice.

## Why P6 breaks

**Too little capacity.** A fare lives 20 s. If the network cannot order the backlog in what the outage leaves of that, some expire whatever the order.
The six networks were offered 10,000 a second and carried under 8,800 even before the outage.

**A full queue is a lottery.** At 4,500 a second, which one core can carry, P6 still broke in five runs of six, by 250 to 3,289 fares. The client logged
every try of each. In two of those runs, the 2,261 fares that expired had been refused as `overloaded` a median of 7 times in their last 10 s. In the one
that we read second by second, every fare offered after second 33 was ordered, while 253 from second 33 expired. The client does send its oldest first. But a gateway gives
a free place to whichever request arrives next, it does not remember whom it refused, and a refused fare stays away for half a second or more.

The cure is for a gateway to admit in order of age, which is a new design for its queue and not one more rule.

**Also seen.** Just after the outage, the validators that had stayed up held 19,000 to 28,000 unordered transfers, and the restarted ones under 4,000.
By reading, those batches were sent while the others were down, cannot be named without a quorum, and count against their gateways' room until they
are spoiled or dropped. They took about 8 s to go. We did not measure what that costs.
