# A follower on a full disk went by an old note, and never started

Found by the independent test of [followers' pruning](bug-follower-prunes-the-only-copy.md), which had caused it. It broke R2 and O9.

**How it showed.** A follower noted that the validators lacked its blocks while one rebuilt its shares. Its disk filled. Lowering `retention` then pruned nothing, though all validators were whole again.

**Cause.** A start on a full disk asked the validators only if there was no note.

**Fix.** If the note is what stops its pruning, and it still lacks room, it asks them, for up to 8 s. A first fix asked only if the note let it prune no block. But a note that ends inside the first file lets blocks go at every start, and frees nothing. Writing the test showed that, and so did the independent test of the operator's tools.

**Test.** `a_follower_on_a_full_disk_asks_the_validators_if_its_note_is_out_of_date`.
