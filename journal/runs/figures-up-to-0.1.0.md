# Measurements up to 0.1.0

The figures of the commits before the first release, against the targets of that time. [Performance](../../docs/performance.md) has the current ones.

T1 to T17 are the project's targets. **Most are not met,** and on 100 separate machines some attacks still take the p99 past a second.

Their conditions: 12 million accounts, 500 ms blocks, k = 3, a 25 µs burn, a signature on every transfer, and votes and blocks synced to disk.
The *peak* is 90,000 transfers a second for 60 s or more. Traffic is open loop and uneven, as [measuring.md](../../crates/rig/README.md) describes, and a p99 is the worse
of the riders' and the hot sender's. A wait includes the time lost at lying gateways. The *full network* is [100 validators](#100-validators) on separate machines.

## Where each target stands

Unless a figure names its commit, it is one run at `4b02750`, by someone who wrote none of the code.

| | Where | What | Target | Measured | |
|---|---|---|---|---|---|
| T1 | Full | p99 at the peak; at 30,000/s | 620 ms; 600 ms | 733 ms; about 710 ms | **missed** |
| T2 | Full | Highest rate held for 60 s with a p99 under 1 s | 200,000/s | Under 150,000/s. At most about 170,000/s commit | **missed** |
| T3 | Full | 33 fail at the peak, the next three leaders among them, and return 30 s later | p99 1 s over 120 s, and 750 ms from 3 s after the failure; no gap over 1.5 s | p99 1.4 s over 120 s, at `20e3bd5` | **missed** |
| T4 | Full | 33 lie together at the peak, in the way that hurts most | p99 1 s from 10 s after they begin; no gap over 3 s; no wait over 5 s | [Short runs](#under-attack) at `331b068`: slow leaders 666 ms, just in time 919 ms, floods 1,159 ms and a wait of 7.5 s | **missed** |
| T5 | Full | The last of 33 votes again, at the peak: after 30 s down; after a wiped disk or a divergence | 15 s; 30 s | After only 10 s down, 5 of 20 took over 41 s, at `20e3bd5` | **missed** |
| T6 | 16 machines or more | 270,000/s offered for 12 s | 90% of the highest rate commits; worst wait 1.3 times that of first in, first out; another client's p99 1 s | On the full network the worst wait is 12.1 s, or 1.45 times. [Met on 16](#overload) | **missed** on 100 |
| T7 | 16 machines or more | 60,000/s beside 120,000/s of junk | p99 within 50 ms of a run with no junk; no junk in a block | On one box, unsigned account openings raised the p99 to 5.7 s | **missed** |
| T8 | 16 machines or more | With a 100 µs burn, the highest rate at k = 3 over that at k = 0 | 2 times | 2.4 times, at `de37e0d` | met then |
| T9 | One box, 4 validators | p99 at the peak; highest rate with no burn | 650 ms; 400,000/s | 563 ms; held, on a processor with IFMA | met |
| T10 | The same | A validator's CPU for a transfer, with no burn, over one batched signature check | 2.5 times | 1.6 times, on a processor without IFMA | met there |
| T11 | The same | 30 minutes at the peak | Under 2 GB; memory, disk and p99 level | The p99 rose 7%, at `a53e1bd` | **not shown** |
| T12 | One box, 100 validators | 3,000/s | 500 ms blocks held; 400 MB each; committing 60 s after launch | p99 1,447 ms, where `20e3bd5` had 734 ms on another machine | **in doubt** |
| T13 | 8 cores, 4 validators | p99 with 50 ms blocks and no burn, at 30,000/s | 150 ms | 85 ms | met |
| T14 | 4 machines of 8 cores | Highest rate with no burn and a p99 under 1 s | 600,000/s | 400,000/s, at `20e3bd5` | **missed** |
| T15 | 250 machines of 8 cores | p99 with 1,000 validators and no burn, at the peak | 1 s | [Impossible on paper](#as-the-network-grows) | **missed** |
| T16 | 8 cores | Highest rate over TigerBeetle's on the same machine | 1.1 times | 0.8 times | **missed** |
| T17 | Full | The peak, from clients that know only five gateways | p99 750 ms | 715 ms over 20 s at `331b068`, with a burn of 22 µs | **not shown** for 60 s |

### The new lanes against the old

Most of the table above is of the old lanes, and not of [the new ones](../../docs/design/lanes.md). These runs had 16 validators of 8 cores in five sites, with their
delays and 1 Gbit/s each. Old and new took turns on the same machines, with 20 s of load unless it says otherwise. A p99 is the worst of five load machines.

| | Old, `b7ebfdc` | New, `2768800` | |
|---|---|---|---|
| p99 at 90,000/s, three runs each | 853, 809, 854 ms | 679, 696, 722 ms | Audited. Earlier on the same machines, one run each gave 670 and 663 ms |
| T7: p99 at 60,000/s, alone and beside 120,000/s of junk | | 708 and 776 ms | **Missed** by 18 ms. Audited, with no junk in a block. An earlier pair gave 650 and 703 ms. Copies raced through many gateways were not tried |
| p99 at 182,000/s | 980 ms | 1,185 ms, at `e6fbd08` | At 175,000/s an earlier build had 755 ms against 905 |
| T6: the other client's p99, two runs each | 954, 989 ms | 1,044, 1,117 ms, at `e6fbd08` | **Missed.** [The journal](../lanes.md#the-race-on-16-machines) has what was tried |

[Later runs](../forwarding.md#on-16-machines) missed T6 again, at 1,190 and 1,374 ms, and did not meet T7 with raced copies among the junk. In a model of T17, one gateway of 16 took 18,000/s with a p99 of 702 ms.

With 40 validators on one machine, a node uses [half as much CPU again](../lanes.md#attacked-among-100) at 2,000/s, for frames. So T12 is probably further off than it was.

### Under attack

The full network at the peak, at `4b02750`, with 33 validators telling the same lie together. One run each.

| The liars | p99 | |
|---|---|---|
| None | 733 ms | |
| Scatter their batches | 6.0 s | |
| Flood the honest validators | 10.0 s | The backlog grows, so a longer run would be worse |
| Lead as slowly as they can | 13.1 s | The backlog grows here too |

With the new lanes, [terms](../../docs/design/leaders.md) and the new client, at `331b068`. The first three leaders are among the liars. One audited run each, of 24 to 32 s where T4 asks for 70. The burn
came to 22 µs on the median machine, and not 25.

| The liars | p99 from second 10, ms | Longest commit gap, ms | Longest wait, ms |
|---|---|---|---|
| Lead slowly, and refuse clients | 666 | 1,932 | 3,783 |
| Stay just inside every limit, and lead throughout | 919 | 539 | 1,037 |
| Flood, deny what they hold, and cast no votes | **1,159** | 2,339 | **7,495** |

In the last, 26 liars got their own lanes closed, which weakens the attack. Scattering was not measured there, since its load failed to start. Before the changes to clients and forwarding
[it gave 3.9 s](../leaders.md#how-late-an-honest-leader-is).

The rest of this page is our own, earlier measurements. Each names its commit, and none is a verdict on today's code. They were made against
looser targets, and some are better than anything that has been measured since.

## 100 validators

Each on its own virtual machine of 8 cores (with IFMA), in 5 sites 10 to 30 ms apart, capped at 1 Gbit/s. One
load machine in each site sent to all 100. The network was tunnelled, which uses some of each machine's cores.
It was built three times, on different machines, and **every figure is one run**. The burn was set to 25 µs on the
median machine, and took 23 to 28 µs on the others. Only at `b5a76da` was it left at 28 µs.

| | What | Measured | Commit |
|---|---|---|---|
| T1 | p99 at 90,000/s | 696 ms (a) | `a53e1bd` |
| T1 | p99 at 30,000/s | 659 ms, over 45 s | `de37e0d` |
| T2 | p99 at 180,000/s, for 60 s | 869 ms (b) | `a53e1bd` |
| T3 | 33 fail, the leader among them: longest gap; p99 from 10 s later | 1.06 s; 1,049 ms (c) | `b5a76da` |
| T4 | p99 when 33 lie, each in another way, which is far from the worst | 1.2 s | `b5a76da` |
| T4 | p99 when all 33 stall | 2.0 to 4.6 s, but on one box at 1,000/s (d) | `466169b` |
| T5 | Voting again after 30 s down | 13 to 20 s | `b5a76da` |
| T5 | Voting again after a wiped disk | 17 to 22 s (e) | `b5a76da` |

(a) It was 681 ms at `de37e0d`, and 765 ms at `b5a76da` with the slower burn.
(b) In the minute straight after T1's, with 6.6 of 8 cores busy. No higher rate was tried. Both earlier networks
did worse, with 1,073 ms and with no more than 165,000/s committed, and so did the later one above.
[journal/runs/hundred-validators.md](hundred-validators.md) has the story.
(c) 17 were killed and 16 paused. Cutting 33 off was tried only on small machines at 30,000/s: a gap of 1.05 s.
(d) Four runs, with blocks limited so that the load was half the capacity, as the peak is. With one fixed leader timeout they gave
3.8 to 14.4 s. [journal/stalling-leaders.md](../stalling-leaders.md) has the command.
Five of 16 stalling, on separate machines of 2 cores at 22,500/s, gave 1.3 s at `dadd4b1`, but no more than two led in a row.
(e) With all 33 recovering at once. After a corrupted balance it was 8 to 13 s, on 16 validators.

Every certificate was verified. The ledger was also audited, and clean, for all but T1 at 30,000/s. The fault
checker, with its logs of votes, has run on 100 validators only on one box, and on at most 16 separate machines.

![The wait against the rate, at de37e0d](latency.svg)

That plot is of `de37e0d`. Here are the two minutes of T1 and T2 at `a53e1bd`:

![Rate, wait and lag at 90,000/s and then 180,000/s](rush-hour.svg)

33 of 100 fail at second 20, at 90,000/s, and come back at second 50. The lag is that of the furthest behind:

![Rate, wait and lag while 33 validators fail and recover](failure.svg)

To repeat these, run `tollway burn` on each machine, and make the network with `tollway init --validators 100 --hosts
... --burn-rounds` the median. Then follow "On many" in [measuring.md](../../crates/rig/README.md) with `--plan 60:90000,60:180000`,
and give `report` each minute with `--from-second` and `--until-second`. Liars are `tollway-rig node --lie mixed
--allies ...`. `tollway-rig plot latency` and `plot timeline` draw the reports.

### Where the wait goes

Means, in the run of T1 and T2.

| Stage | 90,000/s | 180,000/s | |
|---|---|---|---|
| Gateway: refusals and the signature | 1 ms | 3 ms | |
| Waiting for a block, and spreading meanwhile | 289 ms | 320 ms | Up to 500 ms, plus 40 to 70 for a batch to reach a quorum and the leader to hear |
| Building the block | 9 ms | 30 ms | |
| The proposal reaching a voter | 27 ms | 37 ms | |
| Judging it | 7 ms | 18 ms | |
| Waiting for this node's disk | 0 ms | 0.3 ms | Batches are written as they arrive |
| Two rounds of votes, with their syncs | 87 ms | 105 ms | The rest of the time from a block's time to its commit |
| Making and sending certificates | 2 ms | 3 ms | |
| To the gateway and back | 19 ms | 19 ms | The rest of the p50 |
| **The p50** | **441 ms** | **535 ms** | |

## 16 validators

Machines of the same size, in 4 or 5 sites. One run each, all audited.

| | What | Measured | Commit |
|---|---|---|---|
| T7 | 60,000/s beside 120,000/s of junk: p99; junk in a block | 667 ms over 20 s, with a burn of 30 µs; none | `a53e1bd` |
| T8 | With a 100 µs burn, the highest rate at k = 3 and at k = 0 | 59,000/s against 24,000/s: 2.4 times | `de37e0d` |

[journal/deferred-execution.md](../deferred-execution.md) has other values of k.

### Overload

T6 offers 270,000/s for 12 s, beside another client's 1,000/s. These runs had 16 machines of 8 cores, in one site with no added delay. The highest
rate that they held for 5 s with a p99 under 1 s was about 190,000/s in the first pair, and 183,000/s, on other machines, in the second.

| | Target | `9a7b284` | `89839a6` | |
|---|---|---|---|---|
| Committed a second | 90% of the highest rate | 185,000; 185,000 | 175,000; 183,000 | met |
| The worst wait, and with first in, first out | 1.3 times | 6.0 and 5.6 s; 6.1 and 5.7 s | 7.4 and 6.8 s; 6.5 and 6.1 s | met |
| The other client's p99 | 1 s | 953; 977 ms | 941; 997 ms | met, **with nothing to spare** |

Every row was certified. One of the four shards of one run was audited: balances and positions were right on all 16 nodes. The audit also listed 5,821 transfers that
it had not sent, which is about that shard's quarter of the other client's 22,669. To repeat it, start both loads at the same `--start-at`:

    tollway-rig load --dir D --out bulk-I --plan 3:90000,12:270000 --shard I/4
    tollway-rig load --dir D --out light --rate 1000 --seconds 22 --seed 2
    tollway-rig report bulk-*/record.json --from-second 5    # rate, worst_ms and fifo_worst_ms

## As the network grows

At 90,000/s, on separate machines. Four validators shared one site. From `a82546e` to `b5a76da`.

| Validators | p99 | The busiest one's cores | Sent by each | Private memory |
|---|---|---|---|---|
| 4 | 595 to 606 ms | 3.4 to 3.8 | 7.6 MB/s, on one box | 1.2 to 1.3 GB |
| 16 | 663 ms | 3.4 | 9.3 MB/s | 1.0 GB |
| 100 | 681 ms | 3.8 (now 3.5) | 10.2 MB/s | 1.2 GB |

**At 1,000 validators,** on paper, messages would break first. A lane cuts about ten batches a block whatever
it carries, so each validator would send and receive 20,000 messages a second, of four or five transfers
each. A block would have 10,000 entries, over its limit of 8,192, and its proposal would be 50 KB to each of
999 peers: 400 ms of the leader's link. Availability reports would bring it 160 MB a block. Fewer gateways than
validators, or naming a lane's batches by one hash, would have to come first. After that come the votes, 4,000
a second to each node.

## One box

Validators and load share one virtual machine of 32 cores. Signatures are most of the work, so the processor matters
more than anything else:

- **EPYC**: without AVX-512 IFMA. A batched signature takes 18 µs. It ran nothing else.
- **Xeon**: with IFMA. A batched signature takes 5.2 µs on a good day. It took 5 to 11 µs on the day of
  these runs, we suppose because its host was busy.

One figure for each run, at `a53e1bd` unless it says otherwise. To repeat one, `cargo build --release` and give the last column to
`target/release/tollway-rig bench`. Every run that ended had a clean audit.

| | Target | Measured | Then | Arguments |
|---|---|---|---|---|
| T9 | p99 650 ms at 90,000/s | EPYC: 582, 583, 587 ms. At `ac22586`, over 10 s: 577, 581, 584 ms | met | `--rate 90000 --seconds 60` |
| T9 | 400,000/s with no burn | Xeon: not held in four runs (a) | **missed** | `--burn-us 0 --rate 400000 --seconds 60` |
| T10 | CPU 2.5 times a signature's | Xeon, 90,000/s: 2.35 and 2.93 (b) | **not reliably** | `--burn-us 0 --rate 90000 --seconds 12` |
| T11 | 30 minutes level, under 2 GB | Xeon: at most 1.43 GB, or 1.93 GB with the shared file of keys. Disk level. The p99 rose 7% (c) | met but for that rise | `--rate 90000 --seconds 1800 --sign-ahead 6000000 --timeline --init-arg=--retention=3m` |
| T12 | 100 validators: 500 ms blocks, 400 MB, 60 s | EPYC: 40 blocks in each 20 s; 346, 350, 351 MB; 8.4, 5.0, 4.7 s (d) | met | `--validators 100 --rate 3000 --seconds 20` |
| T13 | p99 150 ms on 8 cores | EPYC: 86, 84, 87 ms | met | `--cores 8 --block-interval-ms 50 --burn-us 0 --rate 30000 --seconds 15` |

Run alternately with those of T9, the baseline `93b2e70` had p99s of 818, 806 and 805 ms, and used 66 to 68 µs of CPU a
transfer against 54 ([journal/runs/baseline.md](baseline.md)).

(a) Two runs of 60 s were stopped, one far behind and one with no report after 150 s. Two of 12 s committed 206,000/s and
291,000/s. A build from before [the changes to threads](../sharing-the-cores.md), run in turn with them, committed
295,000/s and 298,000/s. At `15098f5`, on a better day, 400,000/s held for 60 s in 2 runs of 5, with
p99s of 633 and 895 ms, and the EPYC held 240,000/s. At `ac22586` the EPYC held 230,000/s for 8 s with p99s of 645 to 650 ms,
and committed 222,000 to 255,000/s of 500,000. Past the limit the rate used to collapse, until
[budgets allowed for signatures](../throttle.md#signatures-count-too).

(b) The signature itself took 11 µs in both, so the ratios say little. At `15098f5` they were 2.85 to 3.03 at this rate, a
miss, and 2.05 to 2.23 at 400,000/s.

(c) All 161,963,523 transfers were certified and audited, and the p99 over the whole run was 689 ms. No block came for the
first 4.8 s of load, and the first 12 s had waits of up to 11 s. That was the tool starting late, which is [mended](../bugs/bugs.md).
The p99 rose in two steps, near minutes 12 and 22, and was level between them. We do not know why. The tool's own memory
grew to 12 GB meanwhile, since it keeps 40 bytes of each transfer for the audit.
Four validators on separate machines, at an earlier commit, had p99s of 595 to 606 ms in each 5 minutes of 30.

| Minutes | 0-3 | 3-6 | 6-9 | 9-12 | 12-15 | 15-18 | 18-21 | 21-24 | 24-27 | 27-30 |
|---|---|---|---|---|---|---|---|---|---|---|
| The median second's p99, ms | 596 | 598 | 597 | 599 | 610 | 612 | 610 | 626 | 647 | 639 |
| Private MB, validator 0, at the start | 1,139 | 1,345 | 1,322 | 1,319 | 1,314 | 1,327 | 1,313 | 1,304 | 1,308 | 1,329 |
| Its disk, MB | 187 | 2,071 | 2,104 | 2,139 | 2,250 | 2,081 | 2,115 | 2,150 | 2,286 | 2,095 |

(d) The p99 was 0.9 to 1.3 s, and 29 of the 32 cores were busy. Memory was not watched beyond 20 s.

The defences against [attacks](#attacks-old-lanes-and-new) came later. With them, at `0212366` on an EPYC whose host was busy in two runs of three, T9's p99 was 579, 597
and 759 ms, and T13's 89, 103 and 114 ms. In T12 an idle validator used a seventh more CPU, and
[that machine no longer kept up](../attacks.md#what-it-costs-in-calm), though a Xeon did. Rebuilding the node around pure state machines then
[left its speed as it was](../one-core.md#what-it-cost).

### Where a transfer's CPU goes

At `15098f5`, on the Xeon with no burn, from `perf record` on the validators, with samples sorted by symbol: 3 s of
one run at 400,000/s, and of three at 90,000/s. The floor is the bare parts timed alone, on another
processor with IFMA, before the system was built.

| | Floor, µs | 400,000/s, µs | share | 90,000/s, share |
|---|---|---|---|---|
| Signature, and finding its key | 4.6 | 7.0 | 64% | 50% |
| State tree, and all SHA-256 | 0.65 | 0.6 | 6% | 13% |
| Reserve and live ids | 0.15 | 0.5 | 4% | 4% |
| Kernel: sockets, disk, scheduling | | 0.9 | 8% | 11% |
| Copying and allocating | | 0.7 | 6% | 9% |
| Gateway and HTTP | | 0.2 | 2% | 2% |
| Decoding, encryption, block log | | 0.3 | 3% | 2% |
| All else | | 0.7 | 7% | 8% |
| **Whole** | **5.4** | **11.0** | | |

A low rate costs more for each transfer: batches of signatures are smaller, and fewer changes share a
path in the tree. [journal/runs/one-box.md](one-box.md) and
[journal/sharing-the-cores.md](../sharing-the-cores.md) have what was tried.

## Attacks, old lanes and new

**With the old lanes,** on 100 separate machines at 90,000 transfers a second, 33 liars raised the p99 from 0.73 s to 6.0 s with scattered batches, to 10.0 s with floods,
and to 13.1 s as slow leaders. In the last two the backlog grew. Those are [single runs](#under-attack) at `4b02750`. With the new lanes and leaders, short runs gave
0.67 s for slow leaders and 1.16 s for floods, which **still win.** So did scattering, when it was last measured.

The new lanes have been attacked [among 100 in simulation](../lanes.md#attacked-among-100), and with up to 40 validators on one machine. `forward-flood` together with `junk-flood` still [adds about 330 ms](../forwarding.md#holding-forwarders-to-the-offer), and `bury` can starve fares [on full cores after an outage](runs-up-to-0.1.0.md#a-failure-that-is-still-open).

The table is of 16 validators on one machine of 32 cores, with 20 ms round trips, 14,000 transfers a second and blocks half full. Five lie, and cast no votes. Three runs of 50 s each at `f50fc34`, all audited.

| Attack | p99 from second 10, ms | Longest commit gap, ms |
|---|---|---|
| Only casting no votes | 592 to 594 | 508 to 541 |
| `scatter` | 610 to 614 | 524 to 545 |
| `ambush` | 606 to 611 | 545 to 605 |
| `fork-lane` | 597 to 601 | 542 to 596 |
| `junk-flood,replay-flood,deny-holdings` | 606 to 611 | 510 to 517 |
| `bury,fill-pool,hoard` | 600 to 604 | 511 to 534 |

When that was measured, `bury` and `scatter` liars often got their own lanes closed, and were harmless from then on. They [no longer do](../bugs/bug-backlog-after-outage.md).

On the full network, `scatter,no-votes` had honest leaders evicted [six times in 22 s](../leaders.md#how-late-an-honest-leader-is). In a model of a client with three of its four gateways silent, the longest wait was 8.1 s.
