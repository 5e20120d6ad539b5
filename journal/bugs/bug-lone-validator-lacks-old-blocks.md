# A validator that ran alone could not settle a payment older than its retention

**How it showed.** After a new genesis, one old node is kept running to say which payments were made. A validator that had
pruned could read no old block, since its own shares are fewer than f + 1, and `resolve --in-export` exited with 4.

**Cause.** A node read other seats' shares only from their running validators. Running f + 1 of those is unsafe: with f
liars they could restart the old chain.

**Fix.** A validator also reads any other seat's files that are in its `shares` folder, and `tollway restore` puts them
there from other validators' backups. No fix can do with less data than f + 1 shares.

**Test.** `a_node_whose_peers_have_nothing_reads_copies_of_other_validators_shares`.
By hand, among seven real validators, `resolve --in-export` exited with 4, and with 0 once two others' backups were restored.
