# With a gateway down, a plain payment was exported as one with terms

Found by the independent test of the clients. It came with [learning a key's form](bug-replaced-key-not-named.md).

**How it showed.** With one of two listed nodes down, `pay --key` named a first key. The payment was then in `actions.csv`, and not in `transfers.csv`.

**Cause.** The key was named unless f + 1 nodes, or all that were listed, said that it was the first.

**Fix.** Nodes that cannot be reached are not counted.

**A node that hangs** still counts. It cannot be told from an honest one that is slower than a liar, and on the liar's word a replaced key would go unnamed and
its payment be lost. So the export now goes by what a transfer does: a payment or opening that is plain but for its key is in `transfers.csv`, also after a change of key.
That file's columns are fixed, and an audit needs the key, so `named-keys.csv` has the key and the signed bytes of each such row.

**Tests.** `a_first_key_is_not_named_because_a_listed_node_is_down` and `a_plain_payment_is_exported_as_one_whether_or_not_it_names_its_key`.
