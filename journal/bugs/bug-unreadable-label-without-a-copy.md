# An unreadable label with no copy stopped every start

Found by an independent tester. It broke R1 and R13.

**How it showed.** The node exited for a bad sector under the log's label or `data/owner`.

**Cause.** Only the copy could stand in for a label that was unreadable, though a damaged one needed none.

**Fix.** Both now count as damaged, so the log's records and the votes decide whose the folder is. A copy that names another network, version or node still stops it.

**Cost.** A follower's folder with neither can be taken by another node, as it could with a damaged label.

**Tests.** `labels_that_cannot_be_read_and_have_no_copies_stop_no_node`.
