# Changes after 0.2.0 that failed the tests

A set of changes on top of ef43ed04 mixed speed work, features and fixes, and failed two tests. It was not merged. Each part was read again, to take its fixes.

| Part | Outcome |
|---|---|
| Older keys in the state, against a false `unknown_account` | Not taken. It changes the root with no new version, so a network where a key was replaced three times would halt |
| The leaders' bound after slow links | [Done again](bugs/bug-long-bound-after-slow-links.md), with the same seed as its test. Its grace for backed blocks broke one test when on, and another when off |
| Room in lanes, and followers' turns | Not taken. With them a hot sender lost 1,029 to 15,967 fares on full cores, against 0 to 133 |
| A reserve of connections for routers | Not taken. Its test was less strict than the one that it replaced |
| `export-state` refusing to drop holds without a flag | Not taken. It carries no hold over, and breaks the documented recipe |
| Looking ahead, proofs of fees, references in batches, faster bindings, a shorter manual | No fixes |

## Why `batches_that_are_never_named_cost_their_victim_little` failed

The test gives one validator full windows of batches that no block ever names, and allows that to cost it one core. With those changes one run measured 1.42.

The likely cause is their looking ahead. After every notarized block, a node looked up a budget's worth of every lane's opened batches in a new reserve, ready or not. So the victim worked through the hoard again for each block, and its peers did not.
This is from reading, and those changes were not built again. Nothing of the looking ahead was taken. At ef43ed04 the test passed 64 runs of 64.
