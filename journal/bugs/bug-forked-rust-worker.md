# A Rust worker that was forked while its parent verified never got an outcome

Found by the independent test of the clients. Up to a tenth of such workers said `Unknown` of orders that were paid. It broke C21.

**Cause.** One permit lets a client check one finalization at a time. A child that was forked during a check inherited it taken, without the thread that would free it.

**Fix.** `PerProcess` gives a forked process a new value in place of the inherited one. It holds that permit, and the client's other locks, permits and caches.

**Cost.** A `getpid` for each use, and a child starts with empty caches.

**Test.** `a_worker_that_is_forked_during_its_parents_check_can_check_too`.
