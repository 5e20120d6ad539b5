# A node whose block log was all overwritten stopped at every start

Found by an independent tester. It broke R1 and R2.

**How it showed.** With every file in `data/blocks` zeroed in place, each start ended with "its files are of another network or data format". No data was lost that the peers lacked, and no answer was wrong.

**Cause.** With no label and no valid record, the store could not tell damage from another network's folder, which it must not change. `data/owner` cannot settle it, since it names a key, which may have
served on another network.

**Fix.** Each start leaves an empty file in `data/blocks-label`, named after the log's format and network. Overwriting files does not change their names, so a lost label is written again if that name is there.
The ruined files are left alone, and their blocks are fetched from peers. `data/first-block` was not used: it may be overwritten too, and a node that joined after a choice of chains has none.

**Cost.** One more file, which earlier programs ignore. A folder that was ruined before its first start with this program is still refused, with the advice to move it aside. The ruined files stay until the
operator removes them, since the node cannot tell them from another network's only copy. So an independent tester's disk, which was over half full, filled as the blocks came back, and the node
stopped for that at every start. The log and the runbook for `DiskFilling` now say to move those files away.

**Tests.** `a_node_whose_block_log_is_all_overwritten_starts`, once a `known_bug_` test, which also overwrites the whole of `data`, and `a_log_that_is_all_overwritten_is_opened_only_by_its_own_network_and_left_alone`.
