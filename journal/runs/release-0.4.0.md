# 0.4.0 among 100

**The question.** What are T1 to T5 on the final code, beside 0.3.0 on the same machines? And does a machine that has lost half of its cores now leave its work and its terms to the others?
One machine holds about ten validators at the peak, and cannot lose cores to other tenants, so only the full network can say.

**The answer.** Every wait is shorter than 0.3.0's, by 1.5 to 10 times at the p99, and no target of the full network is met. A return takes longer than it did.

## Method

3add8689 and 990c1a2b ran on the same 100 machines of 8 cores with IFMA, within 20 minutes. There were 12 million accounts, and a burn of 12,840 rounds, which was the median machine's 25 µs.
The median machine lost 0.3 to 0.6 cores to other tenants, the ninetieth 1.7 to 3.2, and the worst 3.3 to 5.7. Each row is one run, in this order, and none was left out. All 65 audits were clean, nothing expired, and the load tool was never the limit.
The 33 included the leader and the next two, as the nodes' status named them just before. Failures lasted from second 10 to 40, and lies began at second 5.

| Run | Seconds | p99 | From second 13 to 40 | From 15 | Riders' p50 | Worst | Gap between whole blocks | µs a transfer |
|---|---|---|---|---|---|---|---|---|
| Calm | 60 | **354** | 374 | 360 | 213 | 1,113 | 581 | 56.2 |
| 33 killed | 60 | 721 | **782** | 736 | 354 | 1,239 | 1,074 | 54.3 |
| 33 lying | 40 | 3,489 | 1,808 | **1,432** | 842 | 6,687 | 2,741 | 67.0 |
| 0.3.0, calm | 60 | 642 | 643 | 639 | 385 | 926 | 511 | 50.0 |
| 0.3.0, 33 killed | 60 | 2,034 | 1,208 | 1,170 | 644 | 2,827 | 2,319 | 49.6 |
| 150,000/s | 60 | 1,291 | 1,279 | 1,284 | 611 | 2,259 | 906 | 42.0 |
| 30,000/s | 25 | 275 | 236 | 235 | 145 | 664 | 518 | 100.3 |
| 0.3.0, 33 lying | 40 | 14,887 | 15,375 | 14,943 | 2,641 | 23,823 | 3,374 | 63.2 |
| 33 killed and wiped | 60 | 686 | **462** | 676 | 297 | 1,491 | 1,107 | 56.9 |
| 0.3.0, 150,000/s | 60 | 4,983 | 5,243 | 5,203 | 2,457 | 12,383 | 987 | 40.4 |
| 130,000/s | 60 | 717 | 718 | 712 | 298 | 1,269 | 932 | 44.5 |
| Five gateways | 25 | 696 | 807 | 833 | 279 | 1,125 | 563 | 37.9 |
| 0.1% of packets lost | 30 | 358 | 318 | 313 | 222 | 809 | 574 | 57.8 |

In calm the five sites' p99s were 336 to 385, and single seconds' 285 to 483. Transfers that were sent singly had 349, and declines 294. At 30,000 a second the riders had 218, and the 275 is of those sent singly.

| The 33 voted again after, s | The first | The median | The last | Over 10 |
|---|---|---|---|---|
| Killed | 7.9 | 9.1 | **21.9** | 11 |
| Killed, 0.3.0 | 7.7 | 8.4 | 13.5 | 5 |
| Wiped | 9.1 | 10.7 | 26.2 | 22 |

## What it shows, and does not

- **[The rule for starved machines](../starved-machines.md) acts on real steal.** In each run at the peak 32 to 48 machines called themselves starved at some time, and two leaders gave their terms up in one run. In calm they took their work back 82 times in all.
- **Its own gain is not known.** [The run before it](slices-among-100.md) had 615 ms, 5.2 s and 16 s, but 0.3.0 also did worse there: 684 ms, 6.5 s and a collapse. Against that control, calm went from 0.90 to 0.55, and a third down from 0.81 to 0.35.
- **The two runs with a third down differ by 320 ms,** though nothing differs between them until second 40 but two of the 33 and the other tenants. So one run says little, and 462 is no pass.
- **The last to return is slower than with 0.3.0,** in this pair and in the one before. It was not traced.
- **Five gateways cost 340 ms,** where the target allows 60. 0.3.0 was not run so.
- **Under lies the wait settles at 1.1 to 1.2 s** from second 20. Blocks are full, so there are no slices, and a commit takes 290 ms.
- In the two highest rates, whole blocks came 900 ms apart at times. That was not traced.

Not run: a slow machine made to lead, a lost site, a pause, a cut, a divergence, a liar that stays inside every limit, and machines without IFMA.

## On one box

Four validators and the load on a quiet AMD EPYC of 32 cores without IFMA, unless a row says otherwise. The releases ran in turn, each run with a new seed, and every audit was clean. A * marks a run that the load tool limited.

| `tollway-rig bench` | | 0.3.0 | 3add8689 |
|---|---|---|---|
| `--rate 90000 --seconds 30` | p99, ms | 559, 552, 555 | 128, 129, 129 |
| | µs a transfer | 47.1, 46.5, 46.1 | 48.1, 47.9, 48.7 |
| The same for 60 s, all signed ahead | p99, ms | 558, 555, 549 | 133, 127, 126 |
| The same for 140 s, while the load tool signs on 3.3 cores | p99, ms | 556, 556, 553 | 142, 151, 144 |
| | Memory, MB | 1,788, 1,747, 1,730 | 1,621, 1,626, 1,615 |
| `--burn-us 0 --rate 250000 --accounts 1000000 --seconds 10` | p99, ms | 622, 630, 613 | 187, 485, 331 |
| | µs a transfer | 18.0, 17.9, 17.6 | 18.8, 18.0, 18.2 |
| The same at 350,000 | p99, ms | 716, 689, 687 | 835, 553, 325 |
| | The worst wait, ms | 853, 807, 771 | **4,279,** 1,254, 421 |
| | µs a transfer | 17.5, 17.3, 18.3 | **19.9, 20.6, 20.6** |
| The same at 420,000 | p99, s | 6.2 *, 3.8 *, 6.2 * | 6.0 *, 5.8 *, 7.0 * |
| `--validators 100 --rate 3000 --seconds 15` | p99, s | 5.9 *, 3.4, 3.5 * | 2.7, 2.9 *, 2.6 |
| | Memory, MB | 470, 463, 467 | 459, 459, 460 |

So near the highest rate slices cost 18% more CPU, where the aim was under 5% of the rate.

An old transfer took 20.32 bytes of a validator's shares among 16, in one run of 150 s at 10,000 a second. The same run of 4a25cb70 gave 20.10.

## Beside TigerBeetle

Three rounds in turn on the same 8 cores, with IFMA, on an otherwise quiet machine. Both had a closed loop of 15 s, of which the first 3 were left out, and a million accounts. Every balance was checked. TigerBeetle was 52ad553, with three replicas and 8 clients.
Tollway had four validators, no burn, and `tollway-rig bulk` with 128 callers, or 64 for splits.

| Thousands of payments a second | | Median | Cores used |
|---|---|---|---|
| Single transfers | 308, 238, 235 | 238 | 7.2 |
| Splits of 8 | 1,484, 1,288, 991 | 1,288 | 7.2 to 7.5 |
| TigerBeetle | 289, 262, 318 | 289 | 2.4 to 2.8 |

Tollway's rate fell from round to round, and two of its six runs evicted a leader. Neither was traced. 0.3.0 was not run.
