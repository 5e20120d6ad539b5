# One client's funded openings stopped the chain

**Found by** the independent test of floods, on 0.4.0.

**How it showed.** Among four validators of one thread and no burn, 300,000 openings stopped all commits for 4 to 9 s, and evicted a dozen leaders. Replacements of keys did so for 2.7 s.

**Cause.** The admission rule refuses a key that is no point, or has small order. That check takes as long as a signature, and ran inside `derive`, on the leader and on every voter while the view's deadline ran.
No budget counted it. Each evicted leader's successor did it all again.

**Fix.** A batch keeps the list of its weak keys. A node fills that in as it opens the batch, before it claims to hold it, and a gateway knows it of its own batches. `derive` only looks keys up.
So a cut names only what a quorum has checked, and the time counts in the speed of checks, which bounds the budget.

| Other ways | Why not |
|---|---|
| Give an opening more weight | It changes which batches are valid, so networks below version 7 would keep the bug |
| Take a weak key for a forgery, and share the work by vouching | The vouch of a node of 0.4.0 does not cover keys, so this needs the kept list too |

**Measured,** one run each on four crowded cores, with the longest time without a block and the leaders evicted. The fixed program was a test build, and the other a release.

| 300,000 of | Before | After |
|---|---|---|
| Openings | 4.8 s, 9 | 0.7 s, 2 |
| Openings, just after a plain load | 4.1 s, 9 | 0.7 s, 1 |
| Replacements of keys | 1.8 s, 7 | 0.5 s, 0 |

The finder's control, with plain payments, had 0.7 s and 2 evictions. Those are [a bug of their own](../../docs/known-issues.md#honest-leaders).

The independent test of this fix saw no eviction under floods of openings, key changes, splits, holds or taps. Floods of mandates still evicted 4 to 7 leaders in 5 runs of 8, with gaps of up to 1.6 s, where plain payments evicted some in 2 of 12.
That was on crowded cores, and is not traced. No budget counts the time of `derive` itself.

**Cost.** A node now checks the keys of openings that a block goes on to refuse, which it used to skip. So a liar's unfunded openings cost each node about a signature each, within the bounds on a lane's junk.
The first version checked a copy's key again, though its signature is remembered. `batches_that_are_never_named_cost_their_victim_little` then failed, with 1.4 cores where 1 is allowed. Sound keys are now remembered as signatures are.
A liar that signs new openings for every batch, or repeats weak keys, still costs a check for each.
A plain transfer costs one more look at its payee.

**Tests.** `new_keys_are_checked_before_a_batch_is_claimed_and_so_before_any_view_needs_them` and `a_new_key_is_judged_by_what_its_batch_knows_and_is_not_checked_again`.
