# What the fixes of 0.2.0 cost

**Problem.** Several fixes touch the main path, and none had been timed at the peak: the finalize vote is held back, a write to a peer carries one message into a kernel queue of 64 KB,
and a validator marks its last vote in `progress/`.

**Result.** On a calm network they cost one message delay, and no CPU. Returns are faster in the model. A collapse under `scatter` may be worse, and one return was not timed.

0.1.0 is `b5fae94`. The builds ran in turn, three times each, on 32 cores of an AMD EPYC without IFMA. Every run is here, in order.

## At the peak

    tollway-rig bench --rate 90000 --seconds 30 [--round-trip-ms 20]

| | 0.1.0 | `aa122b7` | 0.1.0, 20 ms | `aa122b7`, 20 ms |
|---|---|---|---|---|
| Riders' p50, ms | 354; 344; 345 | 345; 345; 346 | 421; 421; 423 | 435; 436; 433 |
| p99, ms | 603; 587; 588 | 588; 589; 591 | 665; 666; 665 | 680; 680; 676 |
| Longest wait, ms | 673; 619; 621 | 621; 620; 623 | 690; 701; 693 | 709; 705; 701 |
| From a block's time to its commit, ms | 62; 54; 54 | 53; 55; 56 | 87; 87; 87 | 98; 99; 97 |
| Longest commit gap, ms | 520; 520; 523 | 522; 525; 523 | 526; 531; 523 | 535; 651; 596 |
| Rate | 91,422; 90,003; 89,963 | 89,993; 89,977; 89,980 | 89,957; 89,914; 90,001 | 89,942; 89,988; 89,982 |
| CPU for a transfer, µs | 57.0; 56.1; 56.1 | 55.9; 55.8; 55.5 | 56.2; 55.7; 55.5 | 55.4; 56.0; 54.7 |

T9 used to give 615 to 638 ms for 0.1.0, from other runs. The lower figure is no gain of the code.

All 12 audits were clean. Each replayed the balances of 2,699,602 transfers and compared four nodes. Nothing expired, and the load was never the bottleneck.

A message takes about 11 ms here. The commit is 11 ms later, and the p99 11 to 15 ms, which is what the held-back vote should cost. So the changes were not timed one by one.
We do not know why two runs had a longer gap. The rig's delay is not a real link's, so the small kernel queue is still untried on a long one.

## With a third failing

`tollway-rig model SCENARIO -- --seed N` at `581492a`, with seeds 1, 2 and 3, a steal of 28%, and `--seconds 80` for `wipe`. The figures of 0.1.0 are [the earlier ones](small-model.md), from another machine of the kind,
so these were **not** run in turn. Two other networks ran at once, on cores of their own. All nine audits were clean, and each compared ten nodes.

| | Figure | Target | 0.1.0 | `581492a` |
|---|---|---|---|---|
| `crash` | The slowest executes a calm block in, ms | | 901; 577; 508 | 484; 541; 585 |
| | p99 while they are down, s | | 13.4; 3.1; 2.2 | 2.5; 2.9; 2.5 |
| | p99 over 120 s, s | 1 | 13.3; 2.4; 2.1 | 1.8; 2.8; 2.3 |
| | p99 from 3 s after the failure, s | 0.75 | 13.3; 2.5; 2.1 | 1.8; 2.8; 2.3 |
| | Longest commit gap, s | 1.5 | 3.1; 1.4; 1.0 | 1.14; 1.52; 1.09 |
| | The last votes again after, s | 15 | 21.3; 23.4; 23.0 | 15.3; 18.0; 13.3 |
| | The median one, s | | 12.1; 13.9; 14.2 | 9.0; 9.9; 8.6 |
| `wipe` | The last votes again after, s | 30 | 29.4; 27.2; 27.4 | 15.3; 18.5; 17.2 |
| | The median one, s | | 18.3; 17.7; 17.6 | 11.2; 10.8; 11.3 |
| `scatter` | p99 from second 10, s | 1 | 106; 82; 75 | 86; 87; 78 |
| | Committed, of the load | | 50%; 57%; 62% | 57%; 57%; 61% |
| | Longest commit gap, s | 3 | 2.4; 2.4; 2.2 | 2.5; 2.5; 2.2 |
| | Longest wait, s | 5 | 112; 103; 83 | 100; 104; 89 |
| | Fares that expired, thousands | 0 | 324; 248; 199 | 249; 258; 221 |

The script that came before the model ran both builds in turn. It has the same ten validators, a steal of 40%, which is too harsh without IFMA, 37 s of 11,873/s, and no audit.

| | Figure | 0.1.0 | `581492a` |
|---|---|---|---|
| Three killed, two slow | p99, s | 5.8; 7.0; 6.4 | 4.7; 7.9; 8.1 |
| | Rate | 11,284; 10,678; 10,815 | 11,049; 10,405; 10,630 |
| `scatter,no-votes`, one slow | p99, s | 23.2; 24.1; 24.0 | 23.2; **41.2; 38.9** |
| | Rate | 5,764; 6,141; 6,215 | 6,334; 5,546; 5,904 |
| | Fares that expired | 141; 129; 200 | 0; **14,707; 9,068** |
| | Honest leaders evicted | 6; 4; 5 | 6; 7; 7 |

Two of the three attacks went worse. The p99 leaps once waits pass a fare's 25 s of life, and 0.1.0 is just under that, so a small loss would show like this. The host kept the cores waiting for 26 s
during the second round of `581492a`, but for only 3 s during the third, and under 2 s in all the others. The model's `scatter` shows no loss. It is not settled.

## What failed

We also ran the case of [a return at half of capacity](../fresh-states.md) beside these: four validators on a core each, 12 million accounts, 8,900/s, and one killed at block 245 for 30 s. **No run ended within the time that we gave it**,
which was 255 s for 0.1.0 and 200 s for `581492a`, and the script prints only at its end. If blocks kept their pace, the victim restarted at about 160 s, and then had not voted after 95 s and 40 s.
That entry has 4.7 s. The chain may just have been slow, with the other cores busy, but we did not record its height. Run it again, alone and with no limit, before trusting either figure.

Run once more at `14abd7d`, with no limit, on a machine with IFMA and five cores of its own, the victim voted after 4.5 s. Why the runs without IFMA did not end is still not known.
