# After its clock stepped back, a node said that it heard a dead peer

**Found by** the independent check of clients' records, 3 times of 3.

**How it showed.** A clock that was an hour fast was corrected after a validator had died. 21 s later `silent_ms` for it was 0. By reading, fetches would also have asked it first for that hour.

**Cause.** `crates/p2p` noted when it last heard a peer, and when one stalled or missed a request, by the time of day.

**Fix.** All three use the clock that never jumps. Other crates get only the length of a silence, so none can compare it with the wrong clock. It costs nothing.

**Test.** `a_dead_validator_is_called_silent_after_the_clock_was_set_back`.
