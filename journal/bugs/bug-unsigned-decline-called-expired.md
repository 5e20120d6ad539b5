# A validator signed the absence of a decline that nobody had signed

Found by the independent test of the core. It broke A4, though the id was truly free.

**How it showed.** A decline that quoted a true fare, with a false signature of an account that does not exist, was called expired.

**Cause.** The signature of an unknown account is not checked, and look-ups asked only whether `from` exists.

**Fix.** They ask it of the decline's signer too, and say `unknown_account`.

**Test.** `a_decline_by_an_account_that_does_not_exist_is_never_called_expired`.
