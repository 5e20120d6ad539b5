# A replaced key learns that an id is taken, and gets no certificate of it

Found by reading, with the design of [what a replaced key may read](../../docs/use/access.md#replaced-keys). It breaks S7, C3 and C7. No fix keeps all three. This is how 0.3.0 answered. [The leak has since been ended](../replaced-keys.md), at the cost of the second option below.

**How it shows.** On a private network, a key is replaced and its successor pays.

| The old key shows a transfer that | It hears | That breaks |
|---|---|---|
| Could have been ordered, with a free id or the successor's | An absence, or `duplicate` | S7: it tells the two apart |
| Has the successor's id | `duplicate`, with no certificate | C7 |
| Expires over a lifetime after the change | `wrong_key`, and no absence | C3 |

**Cause.** A thief with the old key, and an honest replica that still has it, send the same bytes. A thief can date them as it likes. So a node must give both one answer.

**What was weighed.**

- An absence whatever became of the id hides everything, and has the replica sign again a fare that the successor paid.
- No outcome whatever became of the id hides everything too. Every transfer that was in flight at a change then stays in doubt for good.
- A certificate, or a true absence at any later date, lets a thief read or follow the successor's payments for ever.

The present answers pay nothing twice, and end the leak two lifetimes after the change. The present key, or a credential, gets the certificate and the outcome.
