# Bulk calls, and a quick no

A declined fare took 31 s to report, one unfunded rider held up its whole call, and receipts and balances cost a request and a proof each.

| Need | Chosen | Passed over |
|---|---|---|
| A quick no | The first refusal that is about the payment is reported at once, as provisional, and the retries go on | Ending the call there, which one liar could do to any payment |
| Many receipts | A look-up in bulk, and then one proof for each block, since what settles one transfer settles its block. Nodes needed no change | A new request |
| Many balances | `GET /v1/accounts`, asked for one account in each leaf of 16 | One proof of many leaves. It would be about a third of the size, but is a new format for every verifier |
| Signing late | Each opening is an order. One that waits too long goes on to its next attempt | Dating each transfer as it leaves, which cannot be repeated safely after a crash |
| A feed of many blocks | One finality whose descendants are the page's other headers, so a page costs one pairing | A finality for each block |
| One account's feed | For the scope `ledger` only | For owners too. Any rider could then make a validator scan its history, and owners have statements |
| A certificate of one fare | Cut by the client, from the hashes that the shared proof already shows | Asking a node for each |
| A batch that is partly unpaid | Exit code 7 | 3, which says that nothing changed, and invites placing the whole file anew |
