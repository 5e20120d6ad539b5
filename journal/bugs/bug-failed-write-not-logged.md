# A node that stopped for a failed write did not always log it as an error

Found by [the check from outside](../../blackbox/README.md). It broke D4, as that check reads it.

**How it showed.** The node exited with 1 and printed its reason as plain text. Its JSON log ended with "stopping", as information, so whoever collects only that log saw a clean stop.

**Cause.** Only a failure of the engine's journal was logged as an error. Which write fails first is a race.

**Fix.** Every failure that stops the node is logged as an error, with its reason. An independent tester found some that the first fix missed: any before the node had started,
and a file of accounts that is cut short under it. A folder in which the runtime could not make its first file also gave the exit code of a panic.

**Cost.** None.

**Tests.** `a_node_that_cannot_write_exits_with_a_failure_and_says_why`, `a_node_that_cannot_start_logs_that_as_an_error` and `a_node_whose_file_of_keys_is_cut_short_stops_and_says_so`, in `crates/cli/tests/operating/node.rs`.
