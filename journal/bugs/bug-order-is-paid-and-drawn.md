# One order is charged by both `pay` and `draw`

**Found by** the independent tests of public use and of the dashboard. **It is open.**

**How it showed.** A rider paid an invoice, and the operator drew it with the same id and time. Both exited with 0. The operator's draw from a second rider, with that id, was a conflict.
The manual, the help and the dashboard said that an order is named by its payer, so the dashboard also denied a draw that was looked up under its payer.

**Cause.** An order's transfer has the id `H(signer, time, name)`, and the ledger excludes only transfers with one sender and id. The payee signs a draw. So the two differ in both the sender and the id.

**Why no fix keeps the ids.** These were worked through, and none was built.

| Option | Why it fails |
|---|---|
| Hash the payer into a draw's id | The senders still differ, so both are ordered. And an order that was drawn before the upgrade is drawn again after it, under the new id |
| Each client looks for the other's transfer first | Both can look, find nothing, and send. An absence is final only after the expiry, ten minutes later. On a private network neither may look up the other's transfers |
| The payee first cancels the payer's order | A payee's cancel quotes the payer's signed bytes, which it does not have |
| The ledger derives the payer's id from the draw | It sees only a hash, and not the name |
| A new kind of draw carries the payer's id too, and takes both | Draws by 0.4.0 carry none, so replicas of two versions would not be safe. Every attempt would need both senders' absences, and a payer's old client would have to accept another sender's transfer as its holder. A payee could also use up the ids of a payer's orders to others |

The last could work as a new kind of order, with new ids, in a later protocol version. It cannot mend orders that are in use.

**What was done.** The manual, the help, the conflict's message, the libraries and the dashboard now name an order by its signer. The page on mandates says to cancel a payment in doubt before drawing it, which `--cancel` now allows.
That is no fix: the two are still both charged.

**Test.** `known_bug_an_order_that_is_paid_and_also_drawn_is_charged_once`.
