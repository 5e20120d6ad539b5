# An account that its payee has emptied cannot revoke the mandate

**Cause.** A revocation is a transfer, and its signer pays a fee. A payee whose cap is above the balance can draw the last unit, and then each top-up as soon as it counts.

**What was mended.** The payer's own revocation is [judged before the draws of its block](../mandates.md), so one that arrives in time keeps its fee.

**Open** for an account that is already empty. A revocation with no fee would be free work for every validator, and would need a new protocol version.

**Test.** `known_bug_an_account_that_its_payee_has_emptied_can_revoke_the_mandate`.
