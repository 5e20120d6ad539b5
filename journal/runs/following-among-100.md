# Following, among 100

**The question.** A rough trial of following ran among 100, and cut a commit with a third lying from about 900 ms to 250. What was built is stricter:
a validator follows only with the carried state, its first vote is still synced, and its second vote waits until a majority have said that they have the
block on disk. That word is one more message from everyone to everyone in each view. Does the gain survive, and does a calm network pay for it?

One machine cannot answer that. It holds about ten validators at the peak's load, where a majority spares one slow machine and not sixteen, and its
stalls are made up. So the smallest network that answers it is the full one, with 0.3.0 on the same machines.

**The answer.** It helps with a third down, and does not help with a third lying. One run each, so read differences of a tenth as noise.

100 validators of 8 cores in five sites, 90,000/s, 12 million accounts, and a burn of 12,350 rounds, about the median of what the machines calibrated. The new code is f20baff1.
The pairs ran in turn on the same machines, with the same seed, the new code first. All 30 audits were clean, and nothing expired. Times are in ms.
[The reports](following-among-100.txt) have each five seconds and each step of a commit.

| Run | Code | p50 of riders | p99 | From second 13 | A commit, by five seconds | Longest gap | Worst wait; first in, first out |
|---|---|---|---|---|---|---|---|
| Calm, 30 s | 0.3.0 | 421 | 800 | 651 | 128 to 135, then 77 to 90 under another leader | 551 | 1,192; 1,026 |
| | Following | 392 | 659 | 642 | 103 to 123 | 523 | 1,302; 680 |
| 33 killed from second 10 to 40, of 60 | 0.3.0 | 663 | 2,255 | 1,187 | 320 to 421 | 2,558 | 3,545; 2,677 |
| | Following | 560 | 1,655 | 957 | 253 to 283 | 1,779 | 3,037; 1,902 |
| 33 flood and withhold from second 5, of 40 | 0.3.0 | 3,629 | 14,559 | 15,055 | 620 to 867 | 3,084 | 24,575; 8,837 |
| | Following | 4,033 | 14,991 | 15,567 | 452 to 768 | 2,385 | 23,295; 9,149 |

The commits of the faulty runs are those from second 15 to 40. The killed voted again in 7.5 to 16.0 s, against 7.9 to 16.9.
On two other sets of machines, 0.3.0 had given about 610 and 756 in calm, 1,764 and 3,173 with 33 killed, and 16,671 under these lies.

- **With 33 killed a commit is a third shorter,** as in the trial. The wait from a vote to its notarization fell from 111 to 78 on average.
- **Under lies the trial's gain did not survive.** Its commits took 235 to 390, on other machines and with its rules for judging leaders, which are not merged.
  Here deriving fell from 80 to 31 and the notarization from 248 to 143, but the guard's round still took 102, the finalization 98 and the cut 71.
- **The p99 of the step from a notarization to the second vote rose from 124 to 1,310 under lies.** The likely cause is a validator that may not follow, since it lacks the carried state or is over four blocks
  behind, and so waits for its own disk. That was not traced, and is the first thing to trace.
- **The riders' p99 under lies was worse, 12.7 s against 7.7.** The chain ordered 135,000 to 150,000 a second with either code, and the liars paid for their part of it. That leaves the honest
  about what they offer, so the backlog of the onset stayed until the load ended. Even first in, first out would have given 9 s. The backlog's order alone cannot reach 1 s: that needs a shorter onset and more capacity too.
- **In calm the cost is not settled.** A validator's CPU was 47.3 µs a transfer against 47.1. The commit seems to depend more on the leader than on the code. The lower p99 is not a gain: 0.3.0 began under a slow leader.
- The wrong guess was that the slowest voter's work is most of a commit under lies. On these machines, sparing it saved about a quarter.

**Among four, on one box,** where nobody follows: `tollway-rig bench --rate 90000 --seconds 20`, three times in turn on a quiet machine. The p99 was 558, 555 and 555, against 564, 555 and 556.
A transfer took 48.0, 47.6 and 47.4 µs of CPU, against 50.2, 47.1 and 46.8. All audits were clean.
