# Replay protection

**Problem.** There are no sequence numbers, so a node must know every `(from, id)` that is ordered and
unexpired: 5.4 million at 90,000 a second, more beyond. Gateways also ask where such a transfer is.
The set must not stall a block as it grows or expires, and commits change it while votes read it.

**Rejected without building.** A set for each expiry time, dropped whole, misses an id that is signed
again with another expiry. One large map stops for as long as it takes to copy itself.

**Decision.** A committed block's ids stay in the list that its summary already made, 28 bytes each,
where the place in the list is the position in the block. The list is dropped when its last id has
expired. Beside it is an index of 8 bytes an id, in 64 separately locked shards, under a secret hash.
The index only suggests places, and each is checked against the list, so stale entries are harmless
and a commit sweeps four shards. Shards get deliberately unequal shares, so that they do not all double
in the same commit.

**Races.** A reserve ignores committed ids from its lowest ancestor up, so a commit cannot make a block
its own duplicate, even on an abandoned fork. Expiry is the harder race: a commit can drop an id that
was live at the time being judged. Ids are therefore kept two seconds longer, and past that the
reserve answers `not_ready` instead of guessing.

**Measured.** One thread on a busy machine, 400 commits from empty, 60 s lifetimes, one run each. This
machine stalls by itself, so the worst figures are upper bounds.

| Transfers a block | Live ids | Commit: median, p99, worst | Resident memory |
|---|---|---|---|
| 45,000 | 5.6 million | 4, 12, 21 ms | 349 MB |
| 100,000 | 12.5 million | 9, 22, 39 ms | 753 MB |

The estimate had been 43 bytes an id, and it is about 61. The likely cause is that a table full of
tombstones doubles instead of rehashing in place once it is half full. That was not pursued. Memory
follows the lifetimes that clients choose, so shorter ones save it in proportion.
