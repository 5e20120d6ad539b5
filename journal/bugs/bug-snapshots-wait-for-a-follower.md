# While a follower was down, validators skipped most snapshots, and so pruned little

Found by a failing test. It could break O4, and only where `snapshot_interval` is a few seconds or less.

**How it showed.** With one of two followers down, validators saved no snapshot for 1,250 blocks, where one was due every 32. They keep all blocks from the older snapshot on, so a test that waited for pruning gave up.

**Cause.** Saving and pruning shared one turn. Pruning waits for every follower's answer, and a snapshot that fell due meanwhile was skipped.

**Fix.** Each has its own turn.

**Cost.** None.

**Test.** `snapshots_are_saved_while_a_follower_is_down`.
