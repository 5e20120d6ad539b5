# A slow validator gives itself a long bound, and sits in dead terms

Found by `payments_go_on_while_a_liar_never_finalizes_and_an_honest_disk_is_a_little_slow`, when other changes redrew it. It is still open, and shows only in some draws.

**How it showed.** With one liar and one disk of 400 ms among four, payments paused three times for over 10 s.

**Cause.** Three quick validators ended terms without the slow one, which saw each end a second or two later. It took that for a slow network, and skipped to a bound of 4 to 7 s while the others had under one.
When the two honest ones next gave a term up, they could not end it until that bound had passed twice.

**Tried.** With [a patch](../trials/no-skipping-alone.patch), a validator skips no steps for a term that a majority has counted already. That scene then passed, but the one with a disk of 2 s failed, so it was not kept.

**Left to try.** A validator could vote to end a term once more than f others have. One of those is honest, and the liars could stop every commit in that term anyway.
