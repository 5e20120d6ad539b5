# Under overload, a plain client of a follower got half of its share

Found by the independent test of the core. It broke P6, and came with [the fix for several followers](bug-several-followers-under-overload.md).

**How it showed.** One back end overloaded four validators. Another sent to a follower over plain HTTP, and waited after each refusal as its hint said. It was owed 40% of the blocks, and got 17 to 25% for its first 10 s.
The Rust client, which refills a queue all the time, got 46%.

**Cause.** While blocks are full, a follower's queue was as deep as what a recent block had ordered for it. A client that refills the queue once a block can have no more ordered than that depth, so the depth never grew.

**Fix.** If the queue both refused transfers and ran empty between two blocks, its depth is twice what left it in that time, up to a validator's as before. A queue that waits for the validators' turns stays one block deep.

| The queue doubles | With four followers, seeds in which a backlog drains out of order | The tester's script, blocks 3 to 22, one run each |
|---|---|---|
| Whenever it ran empty in either of the last two intervals | 6 of 8. It does that as every overload begins | Not run |
| **If it also refused some, in the last interval** | 0 of 12 | 32% |
| If it did both in each of the last two | 0 of 12 | 29% |

**What is left.** The client still starts slowly, for four blocks in the test and about ten on real processes. It then has about 39%, as at 0.2.0. So the tester's script, which asks for 40%, still fails.
A deep queue from the start is what made [a backlog drain out of order](bug-several-followers-under-overload.md).

**Cost.** For a block after that, a follower can hold two blocks of what it is served.

**Tests.** `a_client_that_refills_a_followers_queue_once_a_block_soon_has_its_share`. Of blocks of 400 the client got 26 each without the fix. With it that is 26, 52, 104, 122, and then about 200.
`known_bug_a_client_that_refills_a_followers_queue_once_a_block_has_its_share_from_the_third` shows the slow start.
