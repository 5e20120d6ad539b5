# The checker judged an admission by the status of a later process

**Found by** CI, once, in `a_validator_given_headers_without_finalizations_fetches_them`: "admitted at block 0, long after f + 1 had block 4".

**How it showed.** That test wipes one validator again and again. In the failed run its log has three wipes in 0.75 s, and each process was current for only about 160 ms.

**Cause.** The node was right. An admission has no height, so the checker takes the node's next status, which is read every 160 ms. It took two statuses to be of one process unless the
heights fell. Here both said 0: one before the node caught up, and one after the next wipe.

**How that was shown.** Twenty wipes, each 40 ms after the node voted, gave the same message six times. In the five that it printed, a kill lay between the admission and that status. In two, a status
that overlapped the admission showed the node at blocks 15 and 50. And a client that submitted without pause through 25 wipes was refused 2,563 times, and the node's status was current after each of its first two admissions.

**Fix.** A run notes each kill in its diary, and a status from after a kill is not held against an admission from before it.

**Cost.** That record passes, with 2,679 of its 2,691 checks of P4. Simulations and `tollway-rig record` note no kills, and are judged as before.

**Test.** `an_admission_is_judged_only_by_a_status_of_the_process_that_made_it`.
