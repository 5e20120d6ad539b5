# Statements and proofs for an auditor

## The problem

The API gave lines by height, with no balances. Proving one took its expiry, which no line shows, two requests and a
hand-written file. On a private network a payee could not prove a credit at all, since only the sender may look it up.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The opening balance | Work back from a proved recent balance. It needs no new state, and works on a follower that has pruned | A balance in each line: blocks are entered out of order, newest gap first. Working forwards from genesis: the first balances are private, and every line would be needed |
| Dates | The client bisects verified headers, in about 30 requests | A query by time, which would be the follower's word |
| Finding by id | One more key for each transfer, in the lines' own tree, so that the same sweep and checks cover it | Scanning the sender's lines, which is unbounded work for one request |
| Who may have a proof | Whoever may read a statement that has a line at that position | Working out the parties from the transfer, which would repeat the rules for lines |
| Years of statements | Listed accounts keep their lines whatever the retention, and older blocks come from shares | Filtering alone: the blocks would still have taken 37 GB an hour |

Working back reads every line since the period began, 1,000 to a request. That is slow for an old period of a very busy
account. What the id's key costs a follower at full load was not measured.
