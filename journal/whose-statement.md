# Whose word is a statement

**The problem.** A statement has no proof that no line is left out, and the chain does not know who is a follower. A client lists many addresses, of which f may lie.
With one address down and another offering a statement, two cases look the same: a dead validator beside the reader's follower, and a dead follower beside a liar.
0.4.0 believed the first offer. The next design guessed, by each node's stated role and a period of grace. It was wrong in the second case, and slow or failing in the first.

**The rule.** Only the reader can say which node is its own, so nothing is guessed. `client/src/statements/hearing.rs` takes a statement in three cases:

| The reader | It takes |
|---|---|
| Names its follower, by `--follower`, by a test network's folder, or by listing no other | That node's word. No other is asked for a line |
| Names none, and f + 1 addresses offer it | What they agree on |
| Names none, and fewer offer it | What they agree on, once every other address has shown that it is not the reader's follower |

An address shows that by saying that it keeps no statements or is a validator, or by a false answer. A liar gains nothing by any of those.
Otherwise the read fails as `Unconfirmed`, with exit code 4. Exit code 5 is only for two statements that differ.

**What was weighed.** These were reasoned, and not built.

| Option | Why not |
|---|---|
| Pass over an address that is down | That is the forgery |
| Followers sign, and f + 1 validators vouch for their keys | A lying validator's operator may run a follower too. It also needs a new route, and does nothing beside nodes of 0.4.0 |
| Take a dead address for a validator if the committee has its host | A follower may share that host |
| Remember which addresses were validators | It needs another file, and the first read in an outage still fails |
| Always demand a name | It breaks every program that lists several nodes, even with no fault |
| Prove each line, or a root of each account's lines in the headers | The first shows no line that is left out. The second costs every block a tree, and a protocol version |

**What it costs.** A reader with one unnamed follower gets no statement while any listed address is down. It waits out its timeout, and is told to name the follower.
0.4.0 answered then, mostly rightly. In a library, the way to name one is a client that lists only it.
