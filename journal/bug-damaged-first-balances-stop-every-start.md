# One flipped bit in `accounts.balances` stopped every start

Found by an outside reviewer. It broke R1.

**How it showed.** The node ended with "is not the file that genesis was made from", and no advice, though it had a snapshot and would never have read those balances.

**Cause.** The file was checked at every start.

**Fix.** A node with a snapshot warns, and starts. One that must begin from genesis still ends, since it has no state to begin from, and says to copy the file from any operator.

**Cost.** A warning that is ignored becomes a stop later, if the node loses its snapshots.

**Open.** A node with no snapshot still ends, though its peers have one that it could start from. R1 allows that only for `accounts.keys`. No fix was tried.
`known_bug_a_node_with_damaged_first_balances_and_no_snapshot_starts_from_a_peers` is expected to fail.

**Tests.** `damaged_first_balances_stop_only_a_node_without_a_snapshot_which_says_what_to_do` in `crates/cli/tests/operating/data_folder.rs`.
