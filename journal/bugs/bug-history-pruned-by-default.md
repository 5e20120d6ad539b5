# By default, every block was gone after 12 minutes

Found by an outside reviewer. It broke P1 ("forever") and D6.

**How it showed.** A network made by `devnet` or the ceremony had no block older than 12 minutes: no position, receipt or feed. With a follower, whatever it
missed in a longer outage was pruned by every validator, and so was on no node.

**Cause.** `retention` was `12m` unless set, and pruning asked nobody.

**Fix.** The default is `forever`. With pruning on, a validator asks the followers that it lists before each pruning, and keeps everything from the first block that
none of them holds. A follower's own `retention` or `first_height` releases what is below it, or one that joined late would hold validators back for good. A validator also
fetches what f + 1 others keep for that reason, so wiping them in turn while the follower is down loses nothing. `tollway_history_held_blocks` and `PruningHeldBack` show it.

An independent tester broke the first version: a second follower with a `retention` released blocks that the absent one lacked, and then pruned them too. Now only a follower that
keeps everything releases a block for the others.

**Cost.**

- Disk: at 113 bytes a transfer, 30,000 a second are 293 GB a day on every node, where they were 2.4 GB in all. That is computed from the recorded size of a transfer.
- A start reads the catalogue of every file of blocks, and so takes longer as the history grows. Not measured. Memory would have grown too: see [the index](bug-index-grows.md).
- Speed: a node that never prunes writes no batch ahead of its block. [The block log](../block-log.md) has 18 ms against 4.4 ms to store a block of 45,500 transfers. The effect on a
  payment's wait was not measured.
- Two new requests between nodes, `Archive` and `HeldFrom`. A `node.toml` that says `12m` keeps that setting.

**Tests.** `no_node_prunes_unless_its_operator_turns_that_on`, `validators_keep_what_their_only_follower_misses_even_if_one_is_wiped`, and the tables in `core/sync/history.rs`.
