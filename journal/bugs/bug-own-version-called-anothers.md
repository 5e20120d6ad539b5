# A payment was called another's once it had a second version

Found by the independent test of the clients. It broke C8, C13 and C17, and was in no release.

**How it showed.** `resolve` beside a waiting `pay --save` exited with 6, after a rise in fees. So did an interrupted `open` in another folder, which never showed the account's number.

**Cause.** A provisional payment is signed again with its fee limit and its key, and any holder of its id with other bytes counted as another payment.

**Fix.** A holder that differs only in those two is the payment, and the file takes that version with its certificate.

**Cost.** None.

**Tests.** `another_version_of_a_saved_payment_is_that_payment`.
