# A node that started as `restore` ended deleted the restored blocks

Found by the independent test of the operator's tools. `restore` exited with 0, and after a restart the node had only the shares.

**Cause.** The two volumes' folders are published one after the other. A start that had seen only the first removed both.

**Fix.** A start removes only a folder that it has installed, and by way of a name that no new restore writes to.

**Test.** `blocks_that_arrive_while_a_start_takes_the_shares_wait_for_the_next_start`.

**Cost.** None.
