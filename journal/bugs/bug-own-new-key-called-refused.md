# A new key that was in force was reported as refused

Found by the independent test of the clients. It broke C8 and P7.

**How it showed.** An interrupted `replace-key` was typed again while one of its two nodes was down, and then once more. It exited with 3.

**Cause.** Too few answers counted as "may be undone". The claim was dropped, and the change signed anew with a key that could no longer sign.

**Fix.** An account's own change is signed anew only if a node shows it undone. Otherwise the command exits with 4, and keeps its claim.

**Cost.** It stays unfinished until enough of the listed nodes answer.

**Tests.** `an_own_change_stays_unfinished_while_too_few_nodes_show_it`.
