# The Rust client never looked a transfer up again at a node that had failed once

Found by an independent tester. It broke C3.

**How it showed.** Only a follower kept the block, and it was down for the first 3 s. `resolve` ended as unknown in 9 of 10 runs.

**Cause.** Retries circled among the nodes in good standing. A node came back only by a trial, and only new transfers carry those.

**Fix.** Once a transfer has had a failure, every second look-up goes to the next of the avoided nodes.

**Cost.** Each such look-up at a silent node takes 2.5 intervals.

**Test.** `a_look_up_comes_back_to_a_node_that_failed_if_no_other_keeps_the_block`, in `crates/client/tests/scripted/hedging.rs`.
