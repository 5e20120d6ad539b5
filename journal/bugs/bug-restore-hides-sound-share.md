# `restore` hid a sound share

Found by the independent test of suspected bugs. A lone validator proved a payment before `restore`, and said `not_ready` after it.

**Cause.** The backup's second share had a later generation than the node's first, and a node reads one generation.

**Fix.** A restored share joins the generation that the node reads. If that is damaged, the sound shares begin the next.

**Test.** `a_restored_share_joins_the_generation_that_the_node_reads_and_replaces_no_file`.

**Cost.** `restore` reads the node's shares, where it used to list them.
