# Speed after 0.4.0, among 100

**The question.** What do the changes since 0.4.0 gain together, beside that release on the same machines: in calm, in surges, with 33 killed or lying, at a handover with a third down, and near the highest rate? And where does the time go now?

**The answer.** A commit in calm fell from 115 ms to 76, and the p99 in surges from 496 to 287. With a third down or lying nothing clear was gained. No target for a wait among 100 is met.

## Method

100 validators of 8 cores with IFMA in five sites, 12 million accounts, and a burn of 12,700 rounds. The code is 46647c79, at protocol version 7. Each pair ran in turn on the same machines, the new code first, with its own load tool.
The two networks have different orders of leaders, and so different sets of 33. The median machine lost 0.2 to 0.6 cores to other tenants, and the worst about 5.
All 65 audits were clean. They replay five nodes' exports, and ran once the validators were gone, so they compared no live nodes. No fare expired.

The surges are four single seconds of 135,000 a second in 22, between 30,000 and 90,000. Each stretch of 40 to 160 ms has its rows pressed into its first 35 to 100%.

The same code passed 1,000 new seeds of the simulation, 31000 to 31999.

## Beside 0.4.0

Times are in ms. The pauses of 0.4.0 are left out, since its load tool can count 440 too many.

| | p50 | p99 | 0.4.0's p50 | 0.4.0's p99 | Target | Pause |
|---|---|---|---|---|---|---|
| Calm, 59 s | 170 | **286** | 209 | 336 | 200 | 153 |
| Its best, median and 95th-percentile second | | 230; 284; 327 | | 294; 328; 361 | | |
| Those sent singly; declines | 165; 120 | 281; **357** | 202; 121 | 328; 257 | 200 | |
| Calm, another run, seconds 2 to 10 | 152 | 233 | 199 | 301 | 200 | 81 |
| Clumps and surges | 177 | **287** | 198 | 496 | 250 | 156 |
| 130,000 a second, 14 s | 228 | **390** | 293 | 703 | | 96 |
| 33 killed, from 3 s later, for 12 s | 367 | 592 | 470 | 765 | 260 | 664 at the kill |
| Again, for 8 s | 498 | **987** | 563 | 898 | 260 | 722 |
| Again, for 7 s | 404 | 718 | | | 260 | 525 |
| 33 flood the blocks, from 10 s later | 662 | 1,142 | 756 | 1,227 | 400 | 1,547 at the onset |
| 33 tell `sparse-votes` alone, likewise | 273 | 513 | | | 400 | 1,517 |
| One validator leaves. Then another, with 31 down | | | | | | 355; **1,456** |

- **Declines got slower in the one run that timed them.** Their median is the same. A gateway that has yet to execute waits for a round before it judges, and [execution now ends later](../before-the-cut.md#the-burn-on-idle-cores). That is a guess.
- **No live leader was evicted** in the three kills or at the handovers. In two kills one gave its term up later. The second handover's pause was not traced.
- **With 33 killed, [an earlier set of machines](before-the-cut.md) gave 386 to 427.** The worst machine decides.

## Where the time goes

A phase has **half of the machines; 90%; the last,** from when its view was due. The limits are [worked out here](where-the-time-goes.md), and [the whole tables](speed-after-0.4.0.txt) are apart.

| | Calm | 0.4.0 | 33 killed | 0.4.0 | 33 flooding | 0.4.0 |
|---|---|---|---|---|---|---|
| **A transfer: p50; p99** | **152; 233** | 199; 301 | **498; 987** | 563; 898 | **662; 1,142** | 756; 1,227 |
| The limit | 87; 118 | | 100; 131 | | 100; 131 | |
| Views a block | 8 | 7.9 | 2.4 | 2 | 1.6 | 1 |
| Has the cut | 12; 18; 61 | 27; 40; 106 | 66; 74; 134 | 60; 73; 100 | 63; 70; 82 | 16; 24; 45 |
| Has sent its first vote | 23; 41; 78 | 47; 74; 125 | 89; 119; **215** | 90; 146; 233 | 106; 148; 185 | 49; 80; 133 |
| Has the notarization | 43; 51; 83 | 73; 84; 131 | 243; 253; 278 | 263; 271; 304 | 212; 217; 227 | 160; 169; 185 |
| Has the finalization | 68; 77; 111 | 105; 120; 161 | 355; 363; 399 | 359; 372; 403 | 265; 273; 286 | 243; 253; 283 |
| **Has committed** | **76; 90; 213** | 115; 140; 340 | 359; 373; 481 | 369; 393; 524 | 274; 294; 313 | 254; 265; 390 |
| The limit for a commit | 42 | | 55 | | 55 | |
| Has executed the block | 424; 516; 692 | 464; 591; 928 | 665; 772; 931 | 573; 707; 925 | **1,480;** 1,596; 1,654 | 621; 811; 1,150 |
| *On the quickest 90%:* checking and deriving; on disk | 8; 13 | 14; 15 | 13; 15 | 21; 15 | 30; 14 | 32; 16 |
| Waiting for the leader; for others' votes | 14; **40** | 34; 52 | 93; **246** | 97; 248 | 86; 149 | 21; 207 |
| *The median machine's cores:* executing; checking; messages; idle | 2.5; 1.0; 1.0; 1.7 | 2.5; 0.9; 1.0; 1.5 | 2.6; 1.0; 0.6; 2.0 | 2.5; 0.8; 0.6; 2.5 | 2.7; 0.9; 0.7; 1.1 | 4.1; 0.7; 0.5; 1.4 |
| Its link in use; its disk | 16%; 23% | 17%; 23% | 12%; 18% | 12%; 12% | 20%; 24% | 18%; 21% |
| Cores stolen from the machine that was most often last | 4.8 | 3.7 | 5.1 | 5.1 | 0.9 | 4.9 |

**The last were slower machines,** but for the new code under the flood. There execution ran two blocks behind, so votes waited for their base. By its cores, the median machine adopted many blocks. 0.4.0 kept up, with whole blocks.
We put that down to the cores that slices take, but leaving the burn to the idle class was not ruled out.

## What stands in the way

| Of | | The measurement |
|---|---|---|
| 200 ms in calm | A commit is now within twice its limit, and as much time passes before the cut. The tail is slow gateways and slow leaders | 15 ms in the client, 11 at the gateway, 17 to the leader, 10 in its checks, and up to 62 until the cut. One run of 12 s had a p99 of 211, and the next, with a slower leader, 256 |
| 250 ms in surges | The same, and a block of over three quarters of the budget makes slices wait for vouches | The slowest 2% spend 32 ms in the leader's checks and 49 at the gateway |
| 260 ms with a third down | Each round passes through a machine that has lost half of its cores, and the next cut waits for that | It takes 31 ms to hear the majority, 16 to sync, 33 to get the notarization and 17 to sync again. [No step can be left out](../fewer-messages.md) while votes are synced first |
| 400 ms under a flood | Liars may fill blocks to the floor, which is more than these machines execute beside slices | 75,000 a block against 56,000 to 68,000. [Busy honest lanes also keep a queue](../slicing-full-blocks.md) |
| Clients that know five gateways | Not worked on | |
