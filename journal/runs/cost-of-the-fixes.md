# What the fixes since 0.2.0 cost

`tollway-rig bench --rate 90000 --seconds 15`, with four validators on one idle machine of 32 AMD EPYC cores. The two commits ran in turn, three times each. Every audit was clean.

| Commit | p99, ms | CPU for a transfer, µs | Longest gap between commits, ms |
|---|---|---|---|
| ef43ed04 | 567, 554, 551 | 47.3, 45.6, 44.7 | 517, 513, 510 |
| 513a1916 | 553, 552, 550 | 45.8, 45.0, 44.8 | 514, 510, 512 |

So together they cost plain payments nothing that these runs can show. No fix was timed by itself. Slow disks, private reads, taps and backups were not timed, and the costs in their bugs' files are reasoned.

The same for 60 s, near the end of the fixes. Every audit was clean, and no transfer expired.

| Commit | p99, ms | p50, ms | CPU for a transfer, µs |
|---|---|---|---|
| ef43ed04 | 556, 554, 553 | 310, 308, 307 | 46.9, 46.5, 46.3 |
| 688c3f15 | 551, 550, 550 | 307, 305, 307 | 46.3, 45.6, 46.1 |

These runs had no follower, so they do not time the statements' further keys.
