# A lying validator wrote the statement, though the reader's follower was listed

**Found by.** The independent test of clients against a lying node.

**How it showed.** `statement`, `report` and `find` printed false lines and exited with 0 in 17 to 19 of 30 tries. Python's `statement` was false in 6 of 20.

**Cause.** Lines have no proofs, and the first node to offer them was believed. No option named the follower.

**Fix.** `--follower` names it, and a library's client can list it alone. Otherwise every listed address is heard out, in `client/src/statements`:

- Each page, sum and receipt must be the same from all that offer the statement. Honest pages end in different places, so the part that they share is returned.
- A follower that is up and behind is waited for. An address that is silent gets a tenth of the timeout, and one that refuses connections gets none.
- If a follower is up and lacks the period, another node's offer is taken only if every validator has answered at some other address. The offer then comes from none of them.

**What was weighed.** These were reasoned, and not built.

| Option | Why not |
|---|---|
| Ask each node whether it is a follower | The liar answers that too |
| Demand f + 1 alike | The manual's set-up has one follower |
| Prove each line | That shows no line that is left out |
| Refuse whenever an address is down | One dead validator would stop every report |

**Still open.** With no follower named, a liar is believed while the reader's follower is down or silent, or when both are behind one balancer.
So is a liar that is a follower, or is listed twice, for a period that the reader's follower lacks. Only a root of each account's lines in the headers would end these.

**Cost.** Every listed node is asked, and every follower sends each page. While a listed node is silent, each account of a command, and each page in a library, waits a tenth of its timeout.
A liar can force a refusal until the follower is named. Followers that keep different periods must be named unless all validators are listed and up.
The independent test of this fix met that among honest followers that keep the same: one refused the reader's credential, or was cut off, and `statement` exited with 5 where 0.4.0 answered.
To pass over such a follower would let the liar write again, so that stays [open](../../docs/known-issues.md#several-followers). Its exit code should be 4.

**Tests.** Those in `operating/forged_statements.rs`, with `known_bug_a_validator_writes_no_statement_while_the_unnamed_follower_is_down`.
