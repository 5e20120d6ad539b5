# Seams for epochs, new kinds of transaction and coded history

Five assumptions ran through the code at b5fae94: the rules never change, nor does the committee, a peer's number is its place in genesis,
every transaction is a transfer, and old blocks are in the block log. A review counted 86 calls of `rules()` in 52 files, 97 uses of the committee in 44, and
`PeerId` in 40. Work on any one assumption would have collided with work on all the others. So each got a seam first, with no change to behaviour or to any byte on disk or wire.

## Import circles

`core/lanes` took `Term` and one limit from `core/leaders`, which took `Owed` and `Stance` from the lanes. Terms are now `core/term.rs`, and only the leaders import the lanes.

In the store, records, segments and fingerprints imported one another, and most files imported the module that declared them. Segments' names, the index's edits
and the shared `Log` each got a file, and searches got an owner, `Finder`. The files' imports now have no circle.

**The store stays a module.** `Store` has 37 public methods, which do not fit on a screen. It also needs `Host`, `Disk`,
`Turns` and `Watch`, so one new crate would have meant two. Try again once coded history has removed the questions about gaps and pruning.

**The gateway reads old blocks through `OldBlocks`,** whose five methods go by height. Holds, hashes and pages are behind it. Serving peers still reads the log itself, since
shares will have requests of their own. So does `Retention::search`, which decides from the log's gaps whether an absence is final: coded history has to replace that rule, not implement it.

## Epochs

`ChainSpec` keeps what never changes, which includes k and the batch lifetime. An `Epoch` has the rules and the validators.

The first guess was that every caller has a height. Many do not, and a made-up one would have hidden them. They say what they mean instead:

| The caller means | It writes |
|---|---|
| One block | `spec.epoch_at(height)` |
| The next block to be committed | `chain.epoch()` or `node.epoch()` |
| The validators whose answers it is counting | `peers.epoch()` |
| The engine, its journal or its fence | `spec.epoch_at(ENGINE_START)` |
| Any block that could hold a transfer | `spec.longest_lifetime()` |
| A client, which follows no chain | `spec.newest_epoch()`. Clippy bans it in `core` and `node` |

With one epoch, no test can tell a right height from a wrong one. These choices were only read. For a second epoch:

- Delete `ENGINE_START`, and the compiler lists the 39 places that assume one engine.
- `Peers`, the lanes, the lease and the mempool's lane are made once, for the epoch of genesis. They have to be made again at a boundary.
- Absences, surveys and proofs of forks name no height, and are checked against the newest epoch.

**Views stay bare numbers.** Replacing them with pairs of epoch and view was the plan. But a header's view will count on across epochs, since headers cannot change, so a bare view
stays right everywhere but at the engine. `Epoch::round` makes the engine's round. The way back, `view().get()`, is still written out wherever a finalization or vote is read.

## Peers and validators

A `ValidatorIndex` is a place in an epoch, and a `PeerId` is one node's own number for a connection. A `Roster` translates. Real nodes still number the two alike, so the types alone
would prove little, as both have `.index()`. The lanes' tests therefore put two followers ahead of the validators. The fence, the mempool's tests and the rig still take one number for the other.

## Effects and weight

`effects()` returns an array, so nothing is allocated. The fee's limit is part of the debit: as an effect of its own, it would have added a third change for execution to sort.

A lane is charged for a batch before that is decoded, so the signed header has to state the weight. Its `length` now means that, which is the same number today.
Still counted in transactions are the gateway's queues, the batches that it takes from them, and catching up's estimates from headers. `Reserve::admit` shards by signer, so an effect cannot yet take from another account.

`benches/block.rs`, with 45,000 transfers on one thread of a crowded machine. Run alternately, the same program took from 16 to 23 ms to admit, which could hide anything.
So both versions ran at once on one core, and shared its noise. The times are about doubled, and only their ratio counts.

| | Against the code before, in each pair of runs |
|---|---|
| Admit, first version | +3.9%, +1.6%, +0.6%, +2.5%, +2.6%, +0.9%, +2.0%, -0.4%, +4.3% |
| Admit, iterating by reference | +0.7%, -0.3%, +1.8%, but its functions had the same sizes as the first version's |
| Admit, with `#[inline]` on `decide` | +2.6%, -0.1%, -2.1% |
| Execute, the same | +0.3%, +0.8%, -0.3% |

The wrong guess was that moving the array cost the 2%. The symbol table showed the cause: `decide` was no longer inlined.
