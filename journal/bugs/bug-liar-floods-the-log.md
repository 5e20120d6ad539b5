# One liar could write 28 GB a day to every node's log

Found by an outside reviewer. It broke S1.

**How it showed.** A thousand batches of one forgery each were checked together after every block, and each was a line of the log.

**Cause.** Nothing bounded a statement that a peer can make run. False chunks, refused proposals and failed connections were logged in the same way.

**Fix.** A check warns once for each lane. And every statement, at the level `info` or above, writes one line a second at most after a burst of 200 (`node/process/logs.rs`).

**Cost.** During a flood, other lines of the same statement are lost with it. `tollway_events_total` is not rationed.

**Test.** `a_statement_that_runs_without_end_writes_little_and_silences_no_other`, on the subscribers that a node installs, in both formats. It fails if the bound is taken out.
