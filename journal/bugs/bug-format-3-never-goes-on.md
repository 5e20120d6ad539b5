# A short chain of format 3 made no block after `migrate`

Found by the independent test of the operators' tools. It broke D11, O10, R2 and R12.

**How it showed.** Every validator said `voting`, and the chain stayed in term 1.

**Cause.** In format 3 a nullification led to the next view, and today it leads to the next term. From one in the old journal, the witness took the validator to have entered term 2. The engine ignores all below its finalization and stayed in term 1, where the vote guard then allowed no vote.

**Fix.** A certificate below the highest finalization enters no view.

**Cost.** None. By reading, a journal of format 3 that has votes after a nullification above its last finalization counts as damaged. That case was not tried.

**Tests.** `a_chain_of_format_3_that_has_just_skipped_a_view_goes_on`.
