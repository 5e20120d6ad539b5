# With a heavy burn and full blocks, a validator that was stopped for 20 s needs minutes to vote again

Found by an independent tester. It breaks R2 by the outside check's limit of 75 s. The node does come back, and no answer is wrong, but it counts among the f meanwhile.

**Fixed** by [fresh states](../fresh-states.md). The rest of this page is of the code before it.

**How it shows.** Four validators on a core each, with 1.5 million accounts and every block full. One that was down for about 20 s voted again after 74 s with a burn of 100 us, and after 208 s with 400 us.
At half of capacity, with 400 us, it took 32 s. The default burn was not measured. It catches up soon after the load falls.

**Cause,** from reading. Blocks fill 98% of the time for execution, and a recovering node does not report a budget, so it gains very little on each. And snapshots are saved and fetched by their size against
the blocks', never by the time to execute those (`core/sync/catch_up.rs`). A fix has to change both when they are fetched and when all nodes save them.

**Test.** `a_node_that_is_200_full_blocks_of_a_heavy_burn_behind_looks_for_a_snapshot` shows the decision to replay. It does not show the time.
