# A lying validator wrote the statement, though the reader's follower was listed

**Found by.** The independent test of clients against a lying node.

**How it showed.** `statement`, `report` and `find` printed false lines and exited with 0 in 17 to 19 of 30 tries. Python's `statement` was false in 6 of 20.

**Cause.** Lines have no proofs, and the first node to offer them was believed. No option named the follower.

**Fix.** [A statement is the word of the reader's own follower](../whose-statement.md). A first fix guessed at each address's role and gave silent ones a tenth of the timeout.
It still believed a liar while the follower was down. The independent test of that fix also met exit code 5 among honest followers, a `report` that waited 6 s for each account beside a silent node, and a failure with an empty `TOLLWAY_FOLLOWER`.

**Still open.** [A liar that shares the follower's address](../../docs/known-issues.md#forged-statement), or has f + 1 of the listed ones.

**Tests.** Those in `operating/forged_statements.rs`.
