# The consensus engine, and why its marshal is not used

**Problem.** We need ordering for 100 validators with a certificate that a client can check offline,
and we want to write no consensus, transport or cryptography. We also need to run the real node in a
deterministic simulation.

**Choice.** Commonware 2026.10.0, pinned: `simplex` with BLS multisignatures, authenticated `p2p`,
and its runtime. Its runtime has a deterministic twin, so the node that is simulated is the node that
ships. Multisignatures need no key ceremony, and show who signed. The alternative was Malachite, for
which we knew of no simulator. We did not build on it, so there are no figures of ours for it.

**What we left out.** The plan was to use `marshal` too, for storing, fetching and delivering blocks.
After reading its source we drove `simplex` directly. This was decided by reading, not by a race:

- With lanes, a block is a list of names, and the bytes are in batches. Those need their own fetching,
  storing and pruning whatever happens. Once that exists, the outline travels the same way for a few
  more lines, and marshal would be a second copy of each mechanism.
- Marshal writes each block twice. At rush hour that is 20 MB/s on disks that sync 140-300 MB/s.
- Its coded variant judges a block *after* notarizing it, and a passing "no" there halts the chain for
  good. Judging before *notarize*, with a *certify* step that only ever waits, has no such trap.
- Both data paths could then share everything but the way batches travel, which makes their contest
  (`data-path.md`) a fair one. The erasure code is still Commonware's.

The price is about 500 lines of our own (`ordering/commit.rs`, `spread/fetch.rs`, `recovery/serve.rs`),
in the part of a node where bugs are subtle. `bugs.md` lists the ones that were found there.

**What the engine leaves to us.** It has no block interval (a leader waits inside `propose`), and it
does not protect a lost vote journal. Not starting it until the node is caught up and past its fence
turned out simpler than stopping a running one from signing.
