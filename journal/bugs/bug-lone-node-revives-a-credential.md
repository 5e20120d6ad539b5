# A node that started alone with a slow clock served an expired credential

Found in the project's own record, and shown by the independent test of suspected bugs. It broke S12, S20 and R6.

**Cause.** A stored block was taken for proof of the time. It shows only that its own date has come.

**Fix.** A private node asks a quorum how far the chain has got, and takes no token until it has a later block. It then counts on from that block's date by the clock that never jumps, so an outage shuts nobody out of a node that keeps running.
[The last resort](../last-resort.md) needs a node that starts alone. Its operator names the holders that it serves in `access.outage_holders`.

**Not chosen.** A quorum's answer alone: after a restart of all, their last block is old too. Excusing a test network's own credential: a slow clock would revive its tokens by default.

**Cost.** After a start, a token waits for the next block. A node that starts in an outage answers `not_ready`, also for its metrics on the API. The operator's own listener needs no token.

**Test.** `a_node_that_starts_alone_serves_only_the_credentials_that_are_allowed_for_outages`.
