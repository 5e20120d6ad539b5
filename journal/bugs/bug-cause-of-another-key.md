# An order was given another key's failure as its cause

**Found by.** The independent test of gates.

**How it showed.** In one `pay_each`, a key that raised "PIN locked" was said to have timed out, beside a key that hung.

**Cause.** The bindings gave every unknown order the failure of the call's first failed key.

**Fix.** An order's cause is the failure of its own key, or of the payee's key that cancels it.

**Left as it is.** A plain Python function that never returns still holds up its key's later calls, which end as `Unknown` and say why. A thread cannot be stopped,
and a second call beside it would break the rule of one call at a time, on which an HSM's session relies.

**Test.** `test_each_order_has_its_own_keys_failure_as_its_cause`.
