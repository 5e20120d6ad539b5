# A `pay` that waited for its gateway and an equal one both paid

Found by the independent test of the clients. It broke C15, and 0.2.0 has it too.

**How it showed.** `pay` hung at a paused gateway. Typed again with another `--node`, it paid, and then the first run paid too.

**Cause.** A run asked for the fees, for up to a tenth of its timeout, before it left any trace.

**Fix.** Without `--save` it holds a claim during that wait, so an equal run exits with 4. With `--save` it begins its draft first, which the run that finishes the file removes. The transfer is still dated after the wait, so that costs it no lifetime.

**Cost.** The claim is written twice.

**Tests.** `a_run_that_waits_for_its_gateway_and_an_equal_one_make_one_payment`.
