# A client slept through the moment of its vacancy

**Found by** the simulation, in seed 216 of `no_second_signer_is_told_that_a_paid_id_expired_under_faults_and_lies`, once other changes had redrawn it. 0.4.0 fails the same plan in 2 seeds of 60.

**How it showed.** A transfer had no outcome 10 s after its vacancy could be proved, though the chain was well for the last 8.

**Cause.** A client's pauses double with each fruitless request, up to four intervals, which were 8 s in that plan. A vacancy takes two questions in a row, and each could meet such a pause after an outage.
The pauses began anew at a transfer's expiry, when its absence can first be had, but not when its vacancy can.

**Fix.** They begin anew whenever the answer to the present question falls due. That passed seed 216, but the plan still failed in 3 seeds of 60, as before.
So once a transfer that needs a vacancy has expired, its backoff is also at most 2 s or one interval. None of the 60 then failed. With blocks of 500 ms that bound changes nothing.

**Test.** That seed, which fails without the fix.
