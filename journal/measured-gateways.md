# Giving a gateway what it is measured to deliver

**Problem.** With a third lying, [the slowest fares wait in the liars' gateways](oldest-first.md). In a full network the client ignored every gateway's record, sent to all in turn, and excused any that certified a tenth as much as usual.
A liar that never refuses then collects an ever longer queue. And a gate that pays alone waited 1.25 s for a gateway that had dropped its fare, which is too long once blocks have slices.

## In a full network

The client keeps one measure for each gateway, in `submitter/pace.rs`: the rows that it has certified in about the last two blocks, beside the rows that it holds.

1. **How much it gets.** Its share of the rows under way is at most 1.5 times its share of the certificates. One that has never been behind is spared, or an unused gateway could never start.
   One with a worse record than most, and no pace, gets the newest rows, which can afford to lose time. A late fare goes to a gateway that has a usual record and is not behind.
2. **How long it may keep them.** A gateway is *slow* if it delivers under half of the median, and would take twice as long as usual over what it holds. After three blocks of that it loses every request that has been overtaken, and after one if it would take ten times as long.
   Any other keeps a request until most gateways hold nothing as old, and then for the usual patience, or for twice that while it is certifying that request or an older one.

So a liar must either carry half a lane of honest fares, which shortens the backlog, or hold little.
The unbounded excuses of draining and of an older backlog are gone, and so are the tenth of a pace and the rule that any certificate brings a gateway back. **The aim was one rule and less code, and that was missed:** the submitter grew by about 200 lines.

**In the simulation,** with [the earlier plans](oldest-first.md#method), over all of the bulk client's fares. Each cell has a run for each seed, in seconds.

| | 10: p99 | 10: worst | 31: p99 | 31: worst | 31: mean |
|---|---|---|---|---|---|
| First in, first out | | 2.7; 2.9 | | 3.2; 2.7 | |
| Before | 5.6; 7.7 | 7.3; 10.4 | 11.2 | 14.6 | 2.0 |
| The earlier trial, by a sample | 5.3; 5.4 | 6.2; 5.8 | 5.9; 5.5 | 6.8; 7.8 | 2.0; 1.7 |
| A first version, which took honest followers' shares | 3.6; 3.5 | 4.4; 4.0 | 4.2; 4.2 | 6.0; 5.7 | 2.0; 1.8 |
| **Now** | | | **5.1; 5.1** | **7.1; 7.5** | 1.9; 1.7 |

Other changes came between these rows, and first in, first out is now 2.6 s. So the last row is little better than the trial's, but for its mean. In the test's shorter plan among 10, the worst wait went from 8.8 s to 5.5, and from 6.3 to 5.9
where the liars also accept everything and drop it. **No real network has been run with this client under lies.**

**Liars adapted to it,** in `tests/scripted/backlog.rs`. Five of 16 lie, and the chain stops for 2 s. In order, the worst wait would be 2.7 to 3 s. The model's gateways serve a fare even if another has ordered it, so it overstates the copies.

| The liars | Before: p99; worst | Now | Ordered twice, in 1,000: before; now |
|---|---|---|---|
| Accept all, serve nothing | 4.6; 6.2 | 3.5; 4.5 | 0; 0 |
| Accept all, serve a tenth | 11.9; 15.9 | 3.7; 4.9 | 30; 40 |
| Accept all, serve four tenths | 15.8; 17.5 | 4.6; 5.3 | 98; 45 |
| Accept all, serve six tenths, just inside the rule | 14.8; 16.8 | 5.3; 6.7 | 119; 4 |
| Keep the pace with the newest, and leave the oldest | 8.2; 14.4 | 7.6; 8.9 | 32; 38 |
| Serve and drop by turns of 3 s | 5.9; 8.0 | 4.5; 5.4 | 7; 1 |
| Keep the pace, and drop one fare in seven | 6.6; 7.3 | 6.1; 6.8 | 4; 4 |

The tests' bounds were set for the first version, and three were eased after they had failed. That was [not accepted](changed-tests.md), so the first bounds stay an open issue. Two of them are tests of known bugs. The third, of the simulated backlog, has no such test. [All three hold again now](lanes-under-lies.md#the-client).

### Each part, and what else was tried

These are of the first version.

| Change | Result |
|---|---|
| Without the rule for slow gateways | Among 10: p99 5.1; 5.2 and worst 6.1; 6.0, against 3.4; 3.5 and 4.4; 4.2 in that build. It is most of the gain there |
| Limit only gateways that have been late | Liars at six tenths: worst 8.1 s and 128 in 1,000 twice, against 5.7 and 20. The queue builds before anything is late |
| Keep the penalties in a full network, with no limit by pace | As good among 10, and simpler. Not chosen: one stumble would cost an honest lane for minutes, and under lies the honest lanes have no room to spare |
| Give the oldest rows to a doubted gateway | Liars that serve and drop by turns: worst 6.1 s against 4.6. Otherwise alike |
| Set a late gateway's pace to zero | Two to four times the copies beside most liars that keep the pace. Left out |
| Half the patience | 0.7 s less beside liars at six tenths, but with no liar 5 in 1,000 were copied and the worst wait grew by 0.8 s |
| A memory of one block; a limit of 1.2 or 2 times the share | Within a few tenths, but that 2 triples the copies beside slow liars. With one block, a gateway whose certificates come a little late looks slow after every block |

**Honest gateways that are slow.** A first version judged by pace alone. In `overload-among-changes` with three joiners, validators with deep queues become followers every few blocks, and their queues were copied.
A copy of a queue that is moving races with it, so both take places. Blocks were 95 to 97% full, against 98 to 99 before, in 12 seeds each.

| With that plan, 4 seeds each | Blocks full, % | Least share | 10 with liars: worst, s |
|---|---|---|---|
| Slow at twice the usual wait, and no more time for a moving queue | 96 to 98 | 0.93 | 4.4 |
| The same, with twice the time for a moving queue | 97 to 98 | 0.96 | 4.4 |
| Slow at three times, and twice the time | 97 to 99 | 0.97 | 4.9 |
| Slow at five times, and no limit for a moving queue | 96 to 99 | 0.90 | 7.5 |

The last row, and the last column, are from before the scout's fix below. With the second row, `no_light_client_loses_a_block_as_a_flood_begins_with_k_0` failed: one client got 0.74 of its share, and blocks were 89% full against 93.
Slow at five times still failed. Ten times passed, and so did three blocks in place of one, so the rule has both. That cost about a second of the worst wait among 31.

**An old bug,** found by tracing a client whose share had fallen to 0.79. An idle client has no ticks, so its last scout stayed, with its old time. After a pause of 1.25 s the next payment was copied at once, and its gateway was blamed.
If that copy began a burst, its certificate made the whole burst late, which the excuse of an older backlog had probably hidden. `a_payment_after_a_pause_goes_to_one_node` is the test.

**Wrong guesses.** That share was first put down to the limit, then to the rule for slow gateways, and then to where late fares go. Switching each off changed nothing, and the trace showed the cause at once.
A gateway's place was first the last request that it had certified, which is often a new fare's. Then it was the oldest that it held, copies included, and each wave of copies held up the next. A late request's certificates first counted for nothing, and any penalty put a gateway under the limit. Under lasting overload every honest gateway is late now and then, as fares near their expiry, and the client got 78% of its share.
Now a row counts if nobody else was sent it, and only a record worse than the median's is held against a gateway. The limit's floor was first two blocks, which is less than an honest queue and lane hold.

## With slices

A client that has seen a slice's certificate keeps the mean and deviation of its waits, as TCP does of round trips. The first copy of a lone payment leaves after the mean, four deviations and one slice.
Later copies keep their old spacing. If they were quick too, a stall of a second would multiply the load of lone payers many times. Even so, such a stall now about doubles it.

Gateways were compared by the height of their certificates, so with slices every later slice of a block looked like a delay. They are now compared slice by slice, and the slack is one slice in place of 100 ms.

In the model of 100 gateways in five sites, `tests/scripted/sites.rs`, in ms. The three changes were not measured apart, and no real network that slices has run with them.

| | Before | Now |
|---|---|---|
| A busy client's p99, in calm | 184 | 165 |
| The same, where the nearest third hold requests and certificates for 40 ms each | 229 | 185 |
| Its fares over 500 ms as that third begin to drop | 398 | 52 |
| A lone payment that one gateway drops | 1,375 to 1,444 | 385 to 503 |
| One that two drop | About 2,000 | About 1,100 |

## What stands in the way

- **The backlog itself.** Among 100 under lies, first in, first out would have given 9 to 14 s. No choice of gateway adds capacity.
- **A liar can take a fare once,** which costs two blocks and a second pass through a lane. So the worst wait is that of first in, first out and 2 to 5 s more.
- **Copies race with a slow gateway,** since both go oldest first. Copying only what it will not reach in three blocks should waste nothing, and would allow the first version's speed. That needs lateness by row, and not by request. It is the next step.
- A liar that is given little also holds little, and so is not slow. Judging a gateway with a bad record by its pace alone was not tried.
- A liar that carries a real share can hold chosen fares for the whole patience, which is two to four times the median queue.
