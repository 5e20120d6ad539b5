# Repair that does not feed itself

**Problem.** A node asked for a missing batch after 20 ms, and asked one more holder every 20 ms, or twice as many if a cut named it. So the slower it was, the more answers it brought on itself.
Among 100 with 33 lying, the median machine asked 30 times a second. The slowest asked 100 times, and received 28 MB/s where the median one received 19. Among 300 validators on 100 machines it was 470 times a second each, as the network collapsed.

## Most of it was not missing

A batch is born at the last block that its gateway has committed, and another node takes it only once it has committed that block too. Until then it lies among the early batches, and counted as missing.
Each answer brought the same batch, which could not be taken either, so another holder was asked.

The code knew of this, but spared it only while over f lanes waited, since a liar can make a birth up. And it did not spare what a cut named, where it asks most.
A simulated validator that commits 150 ms late asked 18 times for each block, for one lane.

## The rules

| Rule | What a liar can do with it |
|---|---|
| What a cut names is not asked for if it is here, linked to the lane's end, and waits only for a commit | Nothing. The hashes are the cut's, so a holder has the same batches |
| Nothing else is asked for in a lane whose next batch is born of a notarized block | Keep its own lane from being repaired until that block commits, or a cut names it |
| The pause is 20 ms, or the time that a majority of validators have taken to answer in the last 4 s. An open request counts | Raise it to the 18th slowest honest answer among 100 |
| Unless a cut names the batch or this node leads, each request doubles the pause, up to 500 ms | Put a repair off until the cut, if it is asked first often enough. It could before, as 33 pauses of 20 ms outlast a block |

## Measured

Requests in all, in the simulation: 31 validators of which 10 lie, a light load, and two seeds. The simulation has no cost for CPU or bytes, so no wait changed.

| Scene | Before | After |
|---|---|---|
| Three leaders `postpone` | 10,100; 7,937 | 14; 4 |
| `no-votes`, and one voter's syncs take 200 ms | 1,911; 2,005 | 6; 0 |
| `bare-majority,slow-answers,no-votes` | 9,668; 10,254 | 4,328; 4,327 |
| `scatter,slow-answers,stall`, where repair is needed | 4,217; 6,577 | 5,123; 4,862 |

The p99 under `scatter` was 1,210 and 1,110 ms before, and 1,300 and 1,260 after. It is that of the three stalling leaders' gap, which was the same.

The last two rules by themselves, in unit tests among 31: where every answer takes 300 ms, the second cut asks 1 holder and not 30. A lane whose answers are all empty is asked for 6 times in a second, and not 49.

Among 100 with 33 lying, in one run on other machines, the median machine asked 6 times a second and the three slowest 13, where it had been 30 and 56 to 100. With 33 killed, all together asked 12 times a second, and the median one never.

## Not built

| Option | Why not |
|---|---|
| A pause for each lane, which grows when the gateway's own copy turns out to come after all | A liar trains its own lane's pause by sending late, and those lanes are the ones that need repair |
| A budget of wasted requests for the node | Liars use it up in the same way. One that they cannot use up is f requests a period, which is little tighter than what the pause gives |
| The round trip to a quorum that the node already measures | With 33 silent it is the slowest machine's. Five doublings at that pace would cost an honest leader its term. Nor does it see the queue that answers wait in |
| The (f + 1)th slowest answer, and not the majority's | The same: liars that stall and one slow machine would set it |

**What is left.** The pause grows only once a majority has been asked, so the first cut of an overload still asks nearly everyone. Each cut also starts the doubling afresh, which weakens it with slices.
After a gap of 9 s with 33 killed, nearly every node asked 57 times a second for as long as the run lasted. That fits one request each 500 ms to each dead gateway, for a batch that it had claimed and that has since expired. It was not traced.
300 validators were not run again, so it is not known whether they still collapse. Their repairs were perhaps a fifth of all messages, and frames the rest.
