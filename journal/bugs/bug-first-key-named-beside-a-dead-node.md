# With a gateway down, a plain payment was exported as one with terms

Found by the independent test of the clients. It came with [learning a key's form](bug-replaced-key-not-named.md).

**How it showed.** With one of two listed nodes down, `pay --key` named a first key. The payment was then in `actions.csv`, and not in `transfers.csv`.

**Cause.** The key was named unless f + 1 nodes, or all that were listed, said that it was the first.

**Fix.** Nodes that cannot be reached are not counted.

**What remains.** A node that hangs still counts. It cannot be told from an honest one that is slower than a liar, and on the liar's word a replaced key would go unnamed and
its payment be lost. A named key always pays. With 2f + 1 nodes listed, f that hang make no difference.

**Tests.** `a_first_key_is_not_named_because_a_listed_node_is_down`. Expected to fail: `known_bug_a_first_key_is_not_named_because_a_listed_node_hangs`.
