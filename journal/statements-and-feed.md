# The feed and account statements

**The feed keeps nothing.** Its cursor is a position in the ledger, and a page is cut from the block
at that position or refused. So it cannot skip, the cursor means the same on every node, and
validators store nothing more for it. The client checks the block's finality and that no position is
left out. It takes the transfers themselves on the node's word.

**Statements need an index**: two lines a transfer, to accounts that are mostly cold, so 180,000
inserts a second at random places at peak. That suits an LSM tree, and we took `fjall`, which is pure
Rust. A copy-on-write B-tree such as `redb` would rewrite a page for nearly every line, and RocksDB
would add a long C++ build. Neither was measured.

A block's lines and the range of blocks covered go into one tree in one atomic batch, unsynced.
After a crash the index resumes from what survived, and if it is damaged it is written again from
the blocks. A statement says which heights it covers, and never has a hole inside them.
[Gaps in history](gaps-in-history.md) says how the first version of that rule lost lines.

**Measured**, once each, with 12 million accounts, one validator and one follower, no burn, and a
release build. The 32-core machine was shared and badly overloaded (load average 150 to 220).

| | |
|---|---|
| Live, for 170 s at a mean of 31,500 transfers a second | Statements at most 10 blocks behind execution, one JSON reader of the feed at most 12, and neither growing |
| Writing the index afresh from 8.07 million transfers | 52 s, so 154,000 transfers a second, at 7.7 µs of the follower's CPU each |
| On disk | 98 to 145 bytes a transfer, with about 380 written |
| The follower's private memory, live | 1.3 GB at most |
| `tollway export` of the same ledger | 6.9 s |

**What failed.** The live run was to go on to 90,000 a second, but the validator could not get the
cores for it. So peak rests on the rebuild's rate, which has room to spare. That index was small,
and compaction costs more as one grows: hours at peak are untested.
