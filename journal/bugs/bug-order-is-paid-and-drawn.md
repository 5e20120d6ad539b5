# One order is charged by both `pay` and `draw`

**Found by** the independent tests of public use and of the dashboard. **It is open.**

**How it showed.** A rider paid an invoice, and the operator drew it with the same id and time. Both exited with 0. The operator's draw from a second rider, with that id, was a conflict.
The manual, the help and the dashboard said that an order is named by its payer, so the dashboard also denied a draw that was looked up under its payer.

**Cause.** An order's transfer has the id `H(signer, time, name)`, and the ledger excludes only transfers with one sender and id. The payee signs a draw. So the two differ in both the sender and the id.

**Why no fix keeps the ids.** These were worked through, and the second was built.

| Option | Why it fails |
|---|---|
| Hash the payer into a draw's id | The senders still differ, so both are ordered. And an order that was drawn before the upgrade is drawn again after it, under the new id |
| Each client looks for the other's transfer first | Both can look, find nothing, and send. An absence is final only after the expiry, ten minutes later. On a private network neither may look up the other's transfers |
| The payee first cancels the payer's order | A payee's cancel quotes the payer's signed bytes, which it does not have |
| The ledger derives the payer's id from the draw | It sees only a hash, and not the name |
| A new kind of draw carries the payer's id too, and takes both | Draws by 0.4.0 carry none, so replicas of two versions would not be safe. Every attempt would need both senders' absences, and a payer's old client would have to accept another sender's transfer as its holder. A payee could also use up the ids of a payer's orders to others |

The last could work as a new kind of order, with new ids, in a later protocol version. It cannot mend orders that are in use.

**The attempt.** [A patch](../trials/look-before-paying.patch) has `pay` and `draw` each ask every node for the other's attempts first, and wait for one that is pending. It ran on four validators, with 20 orders in each cell.

| Charged twice | One after the other | 50 ms apart | At once |
|---|--:|--:|--:|
| Without it | 20 | 20 | 20 |
| With it | 0 | 0 | 19 |

So it ends the case that was found, and not the bug. It was not kept. Each order would wait for a read at every node, a dead one too, where a gate has 300 ms. The libraries and batches would need a read for each fare.
And on a private network it needs a credential that a rider does not have.

**What cannot be done.**

- *By clients alone, in good time.* Each side needs to know that the other's attempt will never be ordered. For signed bytes only a cancel or the expiry shows that. Neither side can cancel what it has not seen, and a live pay order
  has an attempt that may yet be ordered for all of its ten minutes. So one of the two must wait that long, or both may go ahead.
- *By the ledger, for the bytes that released clients sign.* Take a payment, and two draws with its time and terms, of which one has its name. The draws differ only in a hash of a name that no node is shown. A rule that refuses the first
  therefore refuses the second, which is another fare and must be paid.
- *With one id for each transfer.* Sharing an id is transitive. A payment must share one with the same order's payment to another payee, for C9's conflict. If each also shared one with its payee's draw, two unrelated payees
  that chose one name and time would block each other.

That leaves the last row of the first table, a second id in a new kind of draw. It is not ruled out, and was not built. Live ids, the log's tables, the sealed index, absences and every client's check of a holder all count on one id for each transfer.

**What was done.** The manual, the help, the conflict's message, the libraries and the dashboard now name an order by its signer. The page on mandates says to cancel a payment in doubt before drawing it, which `--cancel` now allows.
That is no fix: the two are still both charged.

**Test.** `known_bug_an_order_that_is_paid_and_also_drawn_is_charged_once`.
