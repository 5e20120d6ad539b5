# A handover beside liars stops the chain for seconds

Found by [a run that replaced all of 16 validators](../handovers.md#what-remains), five of which lied. E5 was weakened for it. It is still open.

**How it shows.** That run had gaps of 2.7 and 3.6 s, on crowded cores. In simulation the same lie adds nothing to a handover: among 7 validators, the longest gap is 0.53 to 1.27 s with handovers and 0.52 to 1.24 s without.
It takes a slow validator too. If a liar casts no votes, every block needs the slowest honest validator. With syncs of 150 ms there, blocks keep their interval of 500 ms, but a handover leaves a gap of 2.1 s. With 400 ms it is 6 s.

**Causes.**

1. A liar can sign the new committee's empty block at once, and then fall silent. The others so begin without the slow validator, which has yet to save the handover, mark its key and make a new journal. With syncs of 400 ms
   its engine started 1.2 to 1.6 s after theirs.
2. It drops the votes for the first proposal that come meanwhile, and the engine sends no vote to notarize twice. So the first term fails, however long its deadline.
3. The new committee's watchdogs begin with no strikes. They lose a row of terms to learn the bound again.

**Tried, and not kept.** Each row adds to the one before. The figures are the terms that failed, and the time that the first seven blocks took, which is 3 s in a healthy network. One seed each, among 4 validators:

| Syncs | 100 ms | 150 ms | 250 ms | 400 ms | 600 ms |
|---|---|---|---|---|---|
| As it is | 2; 3.8 s | 6; 5.4 s | 6; 7.8 s | 8; 14.2 s | 4; 17.5 s |
| The strikes are carried over | 1; 3.8 s | 1; 4.6 s | 1; 7.6 s | 2; 17.3 s | 4; 29.6 s |
| Votes for the first proposal are repeated every 200 ms | 1; 3.8 s | 1; 4.6 s | 1; 6.7 s | 1; 10.6 s | 2; 26.6 s |
| The first deadline is later, by twice what strikes add to the bound | 1; 3.8 s | 1; 4.8 s | 0; 5.6 s | 2; 19.9 s | 2; 27.9 s |

Fewer terms fail, but each then costs a long bound, and no form brought the longest gap under a second. On the slowest disk all were worse. Most of the gap is the slow validator's own syncs, each of which guards
against signing twice or going back to a retired committee. Making fewer of them is the way that is left.

**Test.** `known_bug_a_handover_beside_a_liar_stops_the_chain_for_under_a_second`.
