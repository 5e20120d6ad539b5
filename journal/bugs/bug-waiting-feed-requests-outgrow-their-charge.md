# Requests that waited for the feed held far more than they were charged

Found by an independent tester. It broke the bound on clients' memory in `docs/operating.md`, and was caused by the fix for [busy strangers](bug-busy-strangers-slow-others.md).

**How it showed.** 100 connections with 2,000 requests each for the feed grew a node by 3,621 MB. Before that fix it was 1,241 MB.

**Cause.** The large future that makes a page was passed by value through several others, each of which kept room for it.

**Fix.** It is made only once its turn has come.

**Cost.** Two allocations for each page of the feed. The test does not measure the earlier, brief wait for the block's execution, which holds what it did before.

**Test.** `a_request_that_waits_for_a_turn_at_the_feed_is_smaller_than_what_it_is_charged`.
