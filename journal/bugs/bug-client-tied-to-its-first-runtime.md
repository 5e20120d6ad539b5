# The Rust client worked only in its first runtime

Found by an outside tester. It broke C3.

**How it showed.** Once that runtime was dropped, `deliver` gave `Unknown` at once. While it was idle, `deliver` hung past its timeout.

**Cause.** The submitter's task and the connections were started once, in whichever runtime came first.

**Fix.** Each runtime has its own, and those of a dropped runtime are forgotten. A thread of the client's own was rejected: a fork would lose it, and verifying would be held to that thread.

**Cost.** A new runtime makes new connections, and does not know which gateways were bad. A pipeline still lives in the runtime that opened it.

**Test.** `a_client_works_in_any_runtime_whether_its_earlier_ones_are_dropped_or_idle`, in `crates/client/tests/scripted/process.rs`.
