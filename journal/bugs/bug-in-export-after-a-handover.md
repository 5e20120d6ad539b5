# After a handover, `--in-export` settled no payment

Found by the independent tests of changes and of the operator's tools. It broke C24 and O7.

**How it showed.** With the old genesis and `proof.json`, `resolve` and `pay --order` exited with 5 for paid and unpaid alike.

**Cause.** Only `verify` added the file's epochs before it checked the file's blocks.

**Fix.** `Proof::included` adds them, and every reader of those blocks goes through it.

**Cost.** None.

**Tests.** `an_export_settles_payments_after_a_handover`.
