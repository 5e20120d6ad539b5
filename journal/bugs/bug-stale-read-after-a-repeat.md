# After a handover, old validators proved a spent balance fresh

Found by the independent test of lying validators. It broke E6 and P4. It takes a liar and a partition.

**How it showed.** The liar had the committee's last block notarized in view v, and a rival slice in w, and kept both to itself. The last block was then finalized as a repeat in x. Two validators that were cut off from the new committee voted for that, and were then shown the rival's notarization (`tollway-rig node --rival shown`). They went on serving old balances, with proofs of freshness.

**Cause.** A validator stops giving its height once its latest vote to finalize is for the last block. It took "latest" from the view in the block's header. A repeat keeps v there, so the rival of w counted as later than the vote in x.

**Fix.** It goes by the view of the vote, both as it runs and when it reads its journal. The last block has no children, so after its finalization in x only its repeats can be notarized. No order of views can therefore clear the mark at a validator that voted in x.

Keeping the mark until some finalization shows that the last block has lost would be as safe. It needs to know of each finalization whether its block is a last one, which a validator that was outrun cannot tell.

**Cost.** None.

**Tests.** `validators_that_finalized_a_repeat_of_their_last_block_prove_nothing_fresh_whatever_they_see_later`, with and without a restart. The lies `repeat-parent` and `late-notarization` run beside drawn faults and handovers in `every_promise_is_kept_through_handovers_beside_repeats_and_late_notarizations`.
