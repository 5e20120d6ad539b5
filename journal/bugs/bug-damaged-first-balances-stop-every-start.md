# One flipped bit in `accounts.balances` stopped every start

Found by an outside reviewer. It broke R1.

**How it showed.** The node ended with "is not the file that genesis was made from", and no advice, though it had a snapshot and would never have read those balances.

**Cause.** The file was checked at every start.

**Fix.** A node with a snapshot warns, and starts. One without fetches a peer's (`Syncer::restart_from_peers`). Until some peer has one, its log and its `activity` say to copy the file from any operator.

**Cost.** A wrong file at a network's launch no longer ends the node with code 1. It waits, counts among the f, and raises `NotVoting`. On a quiet chain the first snapshot can be 32 times `snapshot_interval` away.

**Tests.** `damaged_first_balances_stop_no_node_and_one_without_a_snapshot_starts_from_a_peers`, which takes in `known_bug_a_node_with_damaged_first_balances_and_no_snapshot_starts_from_a_peers`,
and `first_balances_that_do_not_belong_to_genesis_are_not_used_and_the_node_says_so`.
