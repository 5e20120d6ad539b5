# A joiner that was down at its handover counted as wiped

Found by the independent test of changes. It broke R2, R3 and E5.

**How it showed.** A joiner was stopped across its handover, and another validator died. The joiner then waited out views in which it had never voted, and the chain stood still with three of four up.

**Cause.** Only `join` marked a follower's key as unused. `init` did not, `restore` removed the mark, and an emptied `data/` lost it.

**Fix.** `init` marks every node's key. A follower with no mark writes one once a quorum shows that a committee without it still sits, which is the evidence that a running joiner goes by at its handover. Nothing is inferred from an empty folder.

**Cost.** One empty file. A follower that was wiped, and has not been in touch with a quorum between that and its handover, still counts as wiped.

**Test.** `a_joiner_that_is_down_at_its_handover_completes_a_bare_quorum`.
