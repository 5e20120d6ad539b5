# What the fixes after 0.4.0 cost the main job

`tollway-rig bench --rate 90000 --seconds 20`, with four validators on one quiet machine of 32 AMD EPYC cores. The two commits ran in turn, three times each. Every audit was clean.

| | 0.4.0 (c2234342), at version 6 | 9d79b6b0, at version 7 |
|---|---|---|
| p99, ms | 140, 123, 126 | 126, 126, 125 |
| Worst wait, ms | 183, 142, 154 | 153, 154, 160 |
| A node's CPU for a transfer, µs | 49.1, 46.9, 47.9 | 47.8, 47.2, 47.3 |
| A node's private memory, MB | 1,146, 1,164, 1,170 | 1,169, 1,172, 1,180 |

So together they cost nothing that these runs can show, but perhaps 10 MB. Four of them touch this path: [the bounds on peers' messages](../peer-messages.md), [the open slice in the reserve](../slices-in-order.md),
[the check of new keys](../bugs/bug-openings-stop-the-chain.md) and [signed refusals](../counting-refusals.md). None was timed alone, and none among 100.
