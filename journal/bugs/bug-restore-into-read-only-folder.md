# `restore` failed for a node whose folder is read-only

Found by the independent test of the operator's tools. Such a node keeps its shares in `data/`. Once that was lost, `restore` said "Permission denied".

**Cause.** It chose `data/shares` only if that was there already.

**Fix.** It also does when the node's folder cannot be written, as the node does.

**Test.** `a_node_whose_folder_is_read_only_gets_its_shares_back_in_data`.

**Cost.** None.
