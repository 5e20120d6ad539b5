# A follower pruned the blocks that `restore` had just given back

Suspected by the independent test of the operator's tools, from the code, and then reproduced. It broke P8, D2 and D7.

**How it showed.** A follower with a `retention` had pruned sealed blocks. The validator then lost every disk, and the follower's backup had the only copy. After `restore`, on a volume with 10 MB left, the follower deleted them again as it started. With room to spare it kept them.

**Cause.** A start on a nearly full disk goes by the notes in `data/held-by-validators`, which were older than the loss.

**Fix.** The notes are removed before restored blocks are put in place. Such a start then asks the validators.

**Cost.** After a restore, a follower on a full disk prunes nothing until a quorum answers, and waits up to 8 s for that.

**Test.** `restored_blocks_end_the_notes_by_which_a_follower_would_prune_them_unasked`. The whole case needs a small mounted volume, and was run by hand.
