# A `pay` that waited for its gateway and an equal one both paid

Found by the independent test of the clients. It broke C15, and 0.2.0 has it too.

**How it showed.** `pay` hung at a paused gateway. Typed again with another `--node`, it paid, and then the first run paid too.

**Cause.** A run asked for the fees, for up to a tenth of its timeout, before it left any trace.

**Fix.** Without `--save` it locks an empty file for as long as it lives, so an equal run exits with 4. With `--save` it begins its draft first, which the run that finishes the file removes. The transfer is still dated after the wait, so that costs it no lifetime.

**The first form** held a claim on a transfer that was never sent. The independent test of that fix paid that transfer as well with `--save`, paid twice in the gap between the two claims, and found that a run killed during the wait left a payment to be settled.

**Cost.** A run that is killed leaves an empty file, until the next equal one.

**Tests.** `a_run_that_waits_for_its_gateway_and_an_equal_one_make_one_payment`.
