# `join` neither checked nor showed the protocol version

Found by the independent test of the operators' tools. It broke S14 and S7.

**How it showed.** The assembler changed one digit of the name in genesis.json. `join` printed the same for version 2, whose roots can be guessed, as for 3.

**Cause.** It checked only the fees, and the version is not among the rules that it printed.

**Fix.** `join` shows the version, takes every option for rules that `genesis` has, and [checks each rule](../../docs/operate/setup.md#starting-a-real-network). One that is left out
may be in a harmless range, so a ceremony that only chose a block interval works as before. A node that joins later is warned and not refused, since the
network is running by then.

**Cost.** Founders who chose a burn, sizes, an unusual pace or an earlier version must repeat those options to `join`. The error lists them.

**Test.** `a_founder_joins_no_genesis_with_a_harmful_rule_that_it_has_not_given`.
