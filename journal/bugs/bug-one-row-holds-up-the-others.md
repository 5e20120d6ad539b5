# One row with an unknown signer made the other rows `not_ready`

**Found by** the independent tests of fares, and of records under faults.

**How it showed.** Beside the tap of a card that does not exist, no cancelled row of a look-up got its holder. Beside a transfer by a new key, a private node that was cut off refused the certificates that it had.

**Cause.** Both checks of keys passed or failed for the request as a whole.

**Fix.** Each row has its own verdict, and only a refusal or an absence needs a fresh state.

**Test.** `a_row_with_an_unknown_key_keeps_no_other_row_from_its_answer`.

**Cost.** None.
