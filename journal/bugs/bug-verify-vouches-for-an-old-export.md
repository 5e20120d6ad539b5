# `verify` said that an old export left out no transfer, when it could not know

Found by an independent tester, as a lead. `join` was not misled.

**How it showed.** An export by the release of c475940 left out a payment, and `verify --json` gave `"leaves_out_transfers": false`.

**Cause.** That program does not write the field, and a missing one was read as false.

**Fix.** It is null for such an export, and the text says that it is not known.

**Cost.** None.

**Test.** The middle of `exported_accounts_verify_against_genesis_and_changed_ones_do_not`.
