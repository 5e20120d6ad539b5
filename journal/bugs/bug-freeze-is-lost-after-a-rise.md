# A freeze during an outage was lost after a rise in the fee

**Found by** the independent test of [orders for real money](../orders-for-real-money.md), before any release had it.

**How it showed.** A till that knew only genesis typed `freeze` while the nodes were paused for 8 s. It exited with 3 (`fee_raised`), where 0.4.0 froze the account.
And `freeze --key --save FILE`, typed again after an outage, sent nothing.

**Cause.** The run waited a tenth of its timeout for the fees, signed at the old one, and never signed again. A file that existed was only looked up if a key was given, though a freeze moves no money.

**Fix.** A run with no order goes on learning the fees while it sends. If its transfer proves outdated, it signs the same id and expiry again, so the ledger takes at most one version. Only a file that may hold real money is merely looked up.
Waiting for the fees before sending was rejected: a node that has the certificate need not have a fresh block.

**Cost.** One more read for each such run. An outage that outlasts the transfer's 15 s still ends it unmade, as in 0.4.0, and the command says so.

**Tests.** `what_was_signed_with_no_order_during_an_outage_is_made_once_at_the_risen_fee`, `a_freeze_that_was_saved_during_an_outage_is_sent_when_it_is_typed_again`.
