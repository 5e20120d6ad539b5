# An account that its payee had emptied could not revoke the mandate

Found in the project's own record.

**Cause.** A revocation is a transfer, and its signer pays a fee. A payee whose cap is above the balance can draw the last unit, and then each top-up as soon as it counts.
The payer's own revocation is [judged before the draws of its block](../mandates.md), which helps only one that arrives in time.

**Fix.** From version 7, an account's own revocation may have a fee limit of 0 if it ends a mandate that the base has. It then pays nothing. Each one uses up a grant, which paid a fee, so nobody gets free work.
The command and every order sign that version once the usual one is declined as `insufficient_reserve`. The two share an id and an expiry, so the ledger takes one.

| Option | Verdict |
|---|---|
| A draw must leave one fee | A card with 250 could no longer pay 250, against F15 |
| The payee pays | It can keep itself empty |
| The fee is waived if the balance is too low | Statements and receipts work a fee out from the transfer alone, with no state |
| Every revocation is free | One that ends nothing would have to be refused, so a repeated command would fail |

**Cost.** Anyone may revoke for nothing by signing that form, which F12 does not say. A reader of 0.4.0 counts one fee too many for such a transfer. A program that delivers transfers with no order must set the limit to 0 itself.

**Tests.** `an_account_that_its_payee_has_emptied_revokes_for_nothing_and_only_once`, `an_account_that_its_payee_has_emptied_revokes_with_or_without_an_order`.
