# From a gateway to the cut

**Problem.** A transfer took 34 to 45 ms from its gateway to where a leader could cut it, and one hop takes 10. It waited for a frame, crossed to the validators, was checked, waited for their frames, and their claims crossed to the leader.
All of that adds to the p99, since the transfer that just misses a cut waits for the next.

## The options

| Way | Gain | What liars get |
|---|---|---|
| Send claims to the leader as soon as a batch is opened | About 4 ms, by estimate | Nothing, but the leader reads 100,000 frames a second among 100 |
| Cut whatever the leader holds | 15 ms in a trial | They show a window of each of f lanes to the leader alone. Voters ask it for one lane at a time, which takes f round trips, so they can evict every honest leader |
| The same, for lanes with a good record | The same | A new leader cannot know what the last one was shown, so they do it once to each |
| **Cut a little ahead, supply it in one answer, and stop if that is dear** | Below | A tick of repair and a round trip |

## Why liars gain little

- **The size is bounded.** All lanes together go at most one answer past what is ready: 71 transfers each among 100, where an honest lane has about 25.
- **Supplying takes one round.** A voter asks the leader for all lanes at once. That is outside its share of repair. The first version charged the share, and a test showed that the answer then did not fit.
- **Forks are settled in that round too.** The first version only appended the answer. Liars could then have shown the voters another version, whose rival only the leader could prove, one lane at a time.
  Now the answer's headers choose the version, and what lies before them is sought from the f + 1 honest validators that hold it.
- **No voter waits to execute.** A liar could have used a sender that only the leader had executed the opening of. Only senders in the block's base are cut ahead.
- **It cannot be kept up.** Among 100, 33 lanes supplied to 66 voters are 17 MB, or 140 ms of the leader's link. After 0.8 MB for one cut, a leader cuts only what is ready for 128 intervals.

Below that threshold liars can add 20 ms and a round trip to every block, even while they vote. They could already add more by scattering batches and withholding their votes. They can also turn the gain off, by asking.

## Measured

One program with a switch, on 12 cores with IFMA and no burn. Every run was audited.

| Network | Only what is ready: p50; p99, ms | Ahead |
|---|---|---|
| 7 validators, 20 ms apart, 10,000/s | 378, 378, 375; 623, 622, 619 | **362, 366, 362; 607, 613, 603** |
| 4 validators, 50 ms blocks, 30,000/s | 53, 52, 51; 87, 78, 78 | 71, 48, 49; 154, 81, 76 |

The run with 154 ms was not explained. The disk was shared with builds. Voters spend about 1 ms more on a cut, verifying batches whose vouches have not come. It was not run among 100.

**A fault found in review.** What a leader supplied was at first kept as an early batch if it did not follow. Nothing checks those until their turn. So one lying leader could fill that room in every lane with
unsigned batches, numbered and dated far ahead, and each true early batch then needed repair until a restart. What does not follow is now dropped.

## A trial: cutting what a majority holds

With 33 of 100 killed, a transfer had to reach its gateway 85 ms before the cut, against 22 in calm, since readiness waited for the slowest holder. In [this patch](trials/majority-trial.patch) the leader goes ahead from what a majority holds.
Among ten with three killed and one slow, at 90,000/s, that time fell from 52 and 63 ms to 26 and 12. The p99 was 809 and 816 ms, and then 876 and 723. The second build also had other changes, and the sharing below.
It was not kept: f liars and 18 honest holders make a majority, and the other 49 would then have to fetch and verify the batch after the cut.

**Sharing the 7,168 transfers among only the busy lanes** was dropped too. Liars could then show the leader three times as much that nobody else has.
