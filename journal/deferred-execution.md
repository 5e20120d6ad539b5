# Does deferring execution pay?

**Question.** The reserve, the float and the throttle are the price of letting execution trail. What do
they buy over executing before each vote (`--k 0`, the same executor)?

**Method.** 16 validators of 8 cores in 5 sites, 1 Gbit/s, 12 million accounts, 500 ms blocks. The load
ramps up over 30 s. The figure is the rate committing in the last second sampled with a p99 under 1 s. One run
each. The burn was calibrated on these machines when idle.

| Burn | k = 0 | k = 1 | k = 2 | k = 3 | k = 5 |
|---|---|---|---|---|---|
| None | about 400,000/s | | | about 650,000/s | |
| 25 µs | 88,000/s | 160,000/s | 193,000/s | 180,000/s or more* | 196,000/s |
| 100 µs | 24,000/s | | | 59,000/s | |
| Float of the top-up service, in debits | 4,000 | 4,000 | 8,000 | 12,000 | 20,000 |

At commit `de37e0d`. *Held for 30 s at `a82546e`; its ramp was not completed. The two with no burn are from
`b5a76da` and are rough: their ramps were steep, blocks were up to 0.9 s apart, the p99 over each whole ramp
was 1.0 s, and their audits ran out of time. In the other runs blocks stayed 500 ms apart.
With the heavy burn, k = 3 gives **2.4 times** what k = 0 does.

**Why.** At k = 0 the leader executes and then the voters do, and the votes must fit in too: each execution
gets 190 ms of the 500. At k = 1 a block is executed once, between its votes and the next proposal: 380 ms.
From k = 2 the executors never stop. So nearly all of the gain is there by k = 2, and what a larger k buys
is slack. We use that slack at k = 3 to fill the executors to 98% and not 90%, and to ride out a slow block.

**What it costs.** A sender needs k blocks of its outflow as a float, and money received can be spent k
blocks later. For the top-up service, at 4,000 debits a block, that is 4,000 × k debits. Riders do not notice.

**Wrong guess.** We thought of k = 0 as only limiting the rate. It also lengthens every wait: its p99 is
already 800 ms at half its highest rate, where k = 3 gives 650 ms until it is nearly full.
