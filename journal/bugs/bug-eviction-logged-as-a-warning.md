# The test of a healthy node's log failed on a busy machine

Found by the project's own tests.

**How it showed.** `a_healthy_node_logs_little_and_no_secret_and_stops_cleanly_on_sigterm` failed once, on a warning that a leader's term had ended early.

**Cause.** A moment without a core is enough to evict a leader, which is routine and costs under a second. It was logged as a warning all the same.

**Fix.** It is logged as information. `EvictionsContinue` is the alert for when they go on. The test failed again when its machine was frozen for a minute, on the number of lines. So a complaint, which has its own metric and may come to nothing, is now logged only for debugging. The test is unchanged.

**Cost.** None.

**Test.** `an_eviction_is_logged_as_routine`, in `crates/cli/tests/operating/leaders.rs`.
