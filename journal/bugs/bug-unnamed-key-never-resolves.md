# On a private network, an unpaid payment with the right key stayed unknown

Found by the independent test of the clients. It broke C3, C8 and C13, and 0.2.0 has it too.

**How it showed.** A `pay` with a replaced key heard no node, and its file could never be resolved, or cancelled by its payee. A `pay` that was typed just before its key was put in exited with 4 each time after.

**Cause.** The bytes named no key, and validators sign no absence for a signature that they find bad.

**Fix.** A provisional payment names its key, which is valid for a first key too. A run that has the key, and is told `bad_signature`, sends the version that names it. That has the same id and expiry, so at most one is paid.

**Cost.** If the epochs at hand are of protocol version 1, a provisional payment still names no key. `pay` then settles it, and `resolve` alone does not.

**Tests.** `a_payment_that_was_saved_during_an_outage_can_be_cancelled_by_its_payee_and_resolved` and `a_payment_that_was_signed_before_its_key_was_put_in_does_not_bar_the_command`.
