# Tests of 31 validators ran three at a time, and beside simulations that took every core

Found by a failing test. It broke no promise.

**How it showed.** `transfers_forwarded_to_liars_are_taken_back_and_ordered` failed once on a machine that took half as long again as usual over
the simulations. It ran for 54 s, where it takes 33, beside two more networks of 31. Its message was not kept. On cores that are shared with builds
it fails in the same way: the gateway's payments are ordered at 700 to 1,000 a second of the 1,500 offered, and wait over the 5 s allowed.

**Cause.** Each such test reserved 10 cores, and each simulation 16 while it ran a thread on every core.

**Fix.** In `.config/nextest.toml`, simulations and models start before any network of real processes, and the largest networks run last, one at a time.
No limit, load or check changed.
