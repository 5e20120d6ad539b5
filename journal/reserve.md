# The reserve

**Problem.** A block is ordered before its parents are executed, yet nothing in it may fail to pay.
Every honest node has to reach the same verdict on any fork and after any restart, and the verdict is
on the voting path twice: once at the proposer, once at each voter.

**Decision.** The rule is one pure function of a transfer and four facts about its sender
(`crates/ledger/src/admission.rs`). A `Reserve` only gathers those facts, from an immutable state and
the immutable summaries of the ancestors. Deriving one from a base of the wrong height, or with an
ancestor missing, panics: a node that carried on would be voting by a private rule.

A block is judged in two passes. The first looks up balances and ids by position, so it spreads
evenly even when one sender fills the block. The second goes by sender and adds what came earlier in
the block. Duplicate outranks insufficient reserve, because the second invites a retry and the first
must not.

**Speed.** `cargo bench -p tollway-ledger`: 45,000 transfers, 12 million accounts, 5.4 million live
ids, two ancestors, one thread, on a 32-core virtual Xeon that was busy with other work.

| | A block | A transfer |
|---|---|---|
| All lookups for one transfer, then the next | 35 ms | 0.78 µs |
| One kind of lookup for 1,024 transfers, then the next kind | 17 ms | 0.39 µs |

Those two ran side by side, once. The second was later timed at 14 ms, and at 38 and 56 ms with the
machine oversubscribed (where the first took 69). On eight threads it was only ever timed
oversubscribed: 16 and 18 ms. An empty block takes under a microsecond.

The first version was expected to be fast enough. It was bound by cache misses, which could not
overlap while a lock was taken and released for every id. The price of the passes is a second way to
gather the same facts, since a gateway judges transfers singly. Both are held to one model.

**Evidence.** Random trees of blocks, for k from 0 to 8, are judged by the ledger and by a model that
replays from genesis, and every code must match. Five bugs were planted by hand: the window a block
long, a block short, an id freed a millisecond early, the last unit refused, and a block taken for its
own duplicate. The model test caught each.
