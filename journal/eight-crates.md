# The node as eight crates

**Problem.** `tollway-node` had 47,000 lines, eight jobs and 56 dependencies. Nothing kept consensus from importing HTTP, and a change
to the block log could be tested only after building all of it. [gateway-crate.md](gateway-crate.md) had declined a split because the
gateway's interface would be wide. It is wide, but the direction of the dependency is what matters.

**Choice.** `host`, `store`, `p2p`, `history`, `node`, `gateway`, `datadir` and `daemon`, each depending only on ones before it. `node`
now has 14,400 lines with its tests, and no HTTP library among its 32 dependencies. The split does not shorten a whole build.

| Edge in the way | Cut |
|---|---|
| Peers' messages name a segment's format | The format has no I/O, and moved to `core` |
| The history used the node's chain, fetcher and setup | It gets a watch of snapshots, a closure and a height |
| Backups and `export-state` read `node.toml` | Their callers pass `network` and `choice` |
| One namespace of limits | Each constant is in the lowest crate that uses it, and a crate's `limits` names those that it borrows |
| One testbed knew every layer | Each layer has a `testing` module, behind a feature |

**Options that were not taken.**

- *The fuzzer behind `host`'s `testing` feature.* It counts allocations with a global allocator. Features are unified across a workspace's
  tests, so that allocator would have been linked into the programs that the tests run. It is the crate `fuzz/`, which only tests use.
- *A copy of `clippy.toml` in each simulated crate.* Copies drift. They are links to the one in `host`.
- *A crate that re-exports the eight under the old paths.* Fewer lines would have changed, but imports would no longer show the layers.

**That nothing changed.** Seeds 1 to 4 of the simulation give the same digests as 0.3.0, and seeds 0 to 9 the same count of each event.
The same tests exist by name. Three tests of searches moved from `store` to `node`, since they need its rules of retention.
