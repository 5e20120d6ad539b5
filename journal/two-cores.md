# A machine with two cores left

**Problem.** Among 100 with 33 killed, [one run](runs/where-the-time-goes.md#at-the-end-of-these-changes) had a p99 of 7.5 s, and six live leaders lost their terms. One machine had lost 5.8 of its 8 cores to other tenants, and every quorum needed it.

## What happened, from the logs

| Second | Seen | Cause |
|---|---|---|
| 0 to 10 | That machine committed 1 to 2 s late, and the quorum did without it | Its loop below |
| 3.0 and 3.8 | Two leaders were evicted for a lane each, with all 100 up | Each had left out a batch that was owed 80 to 100 ms before its cut. The second had cut 250 ms before its block's date. The logs do not say why the batches were left out |
| 11.3 to 12.2 | The new leader's first block was notarized after 207 ms, and finalized after 1,341 | The slow machine had cast no second vote for several blocks. So its answers about freshness were old, and it sat out their [promise](lease.md) for 750 ms |
| 12 to 46 | Its first vote came 200 to 1,600 ms after a majority's | It lacked the state after block n − 3 |
| 16.2, 18.7, 37.6, 43.4 | Four leaders were evicted while their blocks were backed | The chain waited for that vote. The machine itself lacked the block, so by the rules it had no patience, and one complaint ends everyone's. Complaints were not logged, so that is read from the code |
| After each eviction | The next commit took 0.6 to 2 s | A term's first block is finalized unsaved only on a committed parent |

**Its loop.** A batch is born at its gateway's last commit, and no node took it before its own. So the machine opened and verified a block's batches (120 ms), derived it (170), and saved and committed it (375), one after another.
That is 665 ms for a block of 500, with cores idle in between. And it went on doing work that others had done:

- It verified 20,000 signatures a second, on 0.3 to 1.4 of its 1.6 cores. Whatever a cut named was verified at once. The slowest machines of the two earlier runs spent 0.4 to 0.6 cores so, and with slices it is every signature.
- It tried executing again at seconds 25 and 35, and the chain stood for 1.2 and 2.0 s. One small block that was quickly executed had also ended its rest.
- It put each write set off until it had committed the next block, which it did a second late.

## The changes

| Change | Why it is safe |
|---|---|
| Batches that are born of a **final** block are taken before this node commits it | A cut's validity is judged as before |
| A slow node waits for vouches even for what a cut names, until they are overdue | Nothing counts as checked without them |
| A small block does not end a rest, and a rest grows with the square of the slowness | If nobody outruns it, it executes after a second at most |
| A write set is applied at once | The wait spared a slow node's deriving, which its vote no longer needs |
| A validator's answer about freshness rises with each finalization that it hears of | An answer is an upper bound, and a quorum has voted that high |
| A node that lags is patient without the block | It lags only if the view is already final, or its parent is an earlier leader's. Each commit still uses a third of the bound, so no batch is hidden for long |
| Peers that have been quiet for 330 ms are asked last | For 3 s after a failure a third of all fetches went to the dead |

## The 4,000 repairs a second

A gateway's own claim was enough to ask for a batch, and a dead gateway's last claim stood for ever. Once its batch had expired, each of 67 nodes asked each of 33 dead gateways twice a second, which makes 4,400.
It took a gap of a batch's lifetime to begin, and it did not feed itself. A claim now counts only while its gateway is heard.

## Among 100 again

One run with 33 killed, on other machines, with every change above and no control. So it shows that the rules act, and not what each gains. These machines had no IFMA, 3 million accounts and 72,000 transfers a second, and the worst had lost only 1.5 cores until second 40.

| | |
|---|---|
| The gap at the onset, with three dead leaders | **666 ms,** where it had been 1,050 to 1,350 with four. The second and third terms took 64 and 109 ms |
| Live leaders evicted | None |
| p99 with whole blocks; with slices; while the 33 returned | 738; **529;** 783 ms |
| A machine that then lost 4.5 cores | Commits took up to 400 ms for five seconds, and the chain did not stop |
| Signatures that three slow machines verified in 20 s of a calm run | None, where the median one verified 1.8 million |
| The 33 voted again after | 6.0 to 8.1 s, and two after 9.4 and 11.2 |

## On worse machines, it is not mended

The next run had 90,000 transfers a second, 12 million accounts, and 18 machines that lost 2.7 to 4.7 cores. It is one run, and 0.3.0 on the same machines had a p99 of 6.5 s and a gap of 4.2.

| | 33 killed | 33 lying |
|---|---|---|
| p99 | 5.2 s | 16 s |
| The gap in the median validator's commits, with four faulty leaders in a row | **2.7 s** | **3.6 s** |
| Honest leaders whose terms ended early | **Three** | **Four** |
| The 33 voted again after | 7.7 to 19.2 s, nine of them over 10 | |

| Seen, with 33 killed | Cause |
|---|---|
| A majority voted after 40 to 100 ms, and the last after up to 1,300 | Mostly one machine, which had lost 3.5 cores. Its async threads queued 3 s a second |
| That machine went on executing, for up to 1.9 s a block, and verified half of all signatures | Not traced. A node is spared only after two slow executions in a row, and one quick one resets the count |
| Two of the evictions, at seconds 20.5 and 32.4 | **That machine complained first, and alone,** and the others' patience ended while they waited for its vote. It had read no frame of the leader or of three successors for 0.7 to 1.1 s, and took them all for silent. The shorter heartbeat may have made that likelier |
| The onset | 66 voted to evict the dead leader after 0.46 s. But one machine had been 2 s behind, and notarized the last view late. The term ended after 1.25 s, three more took 0.65, and the first commit 0.9 |

With liars, most voted to evict the first leader after 0.5 s, and the term ended only when the last slow machine did, 0.85 s later.

**Next.** A node that hears from under f + 1 peers should not call anyone silent. And a node should judge its slowness by the time that its async threads wait for a core, which needs no trial execution. [Both were then built,](starved-machines.md) the second with another signal.

## What stands in the way

**A commit's hops.** These are means in ms over 50 blocks, from two earlier runs with 33 killed, whose slowest machines had lost 3.7 and 5.0 cores:

| Until | | |
|---|---|---|
| A majority has voted | 50 | 48 |
| The last voter has heard that | 57 | 61 |
| It has synced its first vote | 27 | 39 |
| The others have the notarization | 31 | 25 |
| The last voter has it | 19 | 19 |
| It has synced its second vote | 27 | 32 |
| The others have the finalization | 45 | 42 |
| They have committed | 10 | 12 |

A separate process on those machines took 28 ms longer than its least over a round trip of one packet. So most of each hop is the host's delay in waking a core, and no hop was removed.

| Not built | Why |
|---|---|
| [No sync before the first vote](following.md#the-first-votes-sync) | It would gain those 27 to 39 ms, an eighth of a commit. But promise D3 says that votes are synced first |
| Sync the first vote while it waits for a majority | The journal would then hold a vote for a block that nobody has judged, which a restart could send |
| Sync on the engine's own thread | It would save two wake-ups of about four. The library's files can be written only from its own threads, and one machine cannot show the gain |
| A slow node derives nothing, and fetches every block's outline | If over 16 of the 67 did so, no majority would vote |
| A slow node serves less to those that return | Slow machines sent 60 MB/s then, as the others did. It is the next thing to try for the p99 of those five seconds |

**The last to return.** The one that took 22 s had a snapshot after 7, and then needed 15 to fetch and commit the blocks whose ids it must know, while the chain ordered up to 195,000 a second. It was a slow machine too: it had lost 4.4 cores in another run.
The others took 4.2 to 7.3 s for those 300 MB, where their links need 2.4. Only a validator that follows before it has the ids could be much quicker.

**A slow machine's own clients** waited for its commits, and it still got two thirds of the median gateway's transfers. Three such machines of 67 are more than 1% of the traffic.
