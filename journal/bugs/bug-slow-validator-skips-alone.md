# A slow validator gave itself a long bound, and sat in dead terms

Found by `payments_go_on_while_a_liar_never_finalizes_and_an_honest_disk_is_a_little_slow`, when other changes redrew it.

**How it showed.** With one liar and one disk of 400 ms among four, payments paused three times for over 10 s.

**Cause.** Three quick validators ended terms without the slow one, which saw each end a second or two later. It took that for a slow network, and skipped to a bound of 4 to 7 s while the others had under one.
When the two honest ones next gave a term up, they could not end it until that bound had passed twice.

**Fix.** Once more than f others complain, and a block has committed in this term or the last, a validator's own strikes give it about 2 s at most. What a majority shares still counts in full.

**What failed.** Both of these passed that scene, and failed the one with a disk of 2 s. There nothing commits, and by our reading one validator's long wait is what makes the others skip too.

- [Skipping no steps](../trials/no-skipping-alone.patch) for a term that a majority has counted already.
- The fix without its condition of a recent commit.

**Cost.** One more rule. A lone long bound can still hold up a term in which nothing has committed. Voting to end a term once more than f others have might replace the rule, and was not tried.

**Tests.** That scene, and `a_long_bound_that_no_majority_shares_yields_once_more_than_f_complain_while_blocks_commit`.
