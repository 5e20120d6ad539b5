# `status` showed a change that was in force as coming

**Found by.** The independent test of the operator's tools, by reading.

**Cause.** A node counts the blocks until a change from its own last one, which is far back while it replays.

**Fix.** `status` counts from the height that f + 1 validators give, if that is higher. A node that is behind or hears too few says which block its answer is from. The metrics still count from the node's own block.

**Test.** `a_change_that_is_in_force_is_not_coming_for_a_node_that_replays`, in which a stand-in gives the replaying node's answers.
