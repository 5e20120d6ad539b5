# A clock that was set back revived expired credentials

It broke R6 and S12.

**Cause.** Expiry went by the node's clock alone.

**Fix.** It goes by the latest of the clock, the tip's time and the last block in the log, which covers a restart. A read of accounts judges it again afterwards, since the node may have caught up meanwhile. No test covers that second look.

**Cost.** While the chain is ahead of a client's clock by more than its token lasts, that token is refused. A node that is cut off and has a slow clock knows no better than its last block. For a wiped one, see [the later fix](bug-wiped-node-revives-a-credential.md).

**Test.** `a_clock_that_is_set_back_revives_no_credential_and_no_token_even_after_a_restart`.
