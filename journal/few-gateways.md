# A gate keeps to a few gateways

**Problem.** [Among 100](runs/slices-among-100.md), transfers that were sent singly had a p99 of 565 ms where riders had 261. And each run began with a p99 of 700 to 1,000.
A tenth of those machines had lost half of their cores, and often committed 100 to 400 ms late.

## The causes

They were found by reading, and reproduced in the model of five sites, `crates/client/tests/scripted/sites.rs`. **No real network of 100 was traced.**
The model gained ten starved gateways, commits as uneven as at the peak, and lanes that miss one cut in seven.

- **A gate never compared its gateways.** A lag is measured against another certificate of the same slice, and a gate is alone in its slices. So every gateway seemed perfect, and it went round all 100. It learned of a slow one only by a slow payment, and there were ten to find.
- **A payment could inherit an earlier one's wait.** The scout kept the time of a request that had long had its certificate. So 7% of a gate's payments were copied in calm, and their gateways were penalized for nothing.
- **A gateway that had yet to answer ranked first.** Its delay was zero, and the quick ones soon had a few ms. So from a client's first certificates until the slow ones were late, those were half of the gateways in use.
- **The bad start is one second long, and not five.** The report's rows give the worst second of five. In the older runs whose seconds were kept, seconds 0, 1 and 2 had 947, 632, 632; 881, 621, 616; and 867, 674, 670.

## The rules

1. A gateway that has not been measured counts as 25 ms slow. So it replaces only one that is clearly slow, and otherwise is tried after about 4,000 requests.
2. While its first certificate is awaited it ranks last.
3. A client with under 16 transfers a block uses four gateways, and not a fifth of them.
4. For such a client, what a wait has beyond the mean and one deviation counts as that gateway's lag.
5. For such a client too, a certificate ends the scout that was timed from its request.

All hold only once the client has seen a slice, and the first four only among 20 gateways or more. The figures below are from before those limits, which the model's networks meet.
Without them two simulated tests failed, at k = 0 and among ten. Other seeds showed no change: blocks were 90 to 94% full with either client in 24, and one of 12 had a last p99 of 2.5 blocks or more with either. **So those two tests fail for some seeds whatever the client.**

## Each one's gain

40 new gates that pay 150 times, 180 ms apart on average, and 40 that pay 60 times, a second apart. Each cell has the p99 in ms, and the percentage over 380 ms. With no slow gateway the p99 is about 320.

| | Starved; 180 ms | Starved; 1 s | Always 150 ms late; 180 ms | The same; 1 s | Copies in the first |
|---|---|---|---|---|---|
| Before | 500; 2.2 | 525; 2.7 | 413; 2.8 | 417; 3.7 | 456 |
| **All five** | **325; 0.5** | **350; 0.9** | **332; 0.3** | **359; 0.5** | **27** |
| Without 1 | 512; 2.2 | 535; 2.4 | 410; 2.3 | 414; 3.5 | 123 |
| Without 3, and with the first form of 4 | 383; 1.0 | 510; 2.0 | | | 58 |
| Without 4 | 323; 0.5 | 347; 0.8 | 338; 0.3 | 403; 1.8 | 25 |
| Without 5 | 382; 1.0 | 350; 0.9 | 350; 0.5 | 359; 0.6 | 413 |

Rule 2 is for a busy client. Where ten gateways are 400 ms late, they get 11 to 13 of its first 500 requests, and got 47 in the one seed that was run before.
Beside starved ones at 18,000 a second, 1.0 to 1.3% of the first second's fares wait over 380 ms, against 1.8 to 1.9. **That second's p99 is still 380 to 470,** against 480 to 490. Until the first certificates come, nothing tells the slow ones apart.

Later a busy client has 0.3 to 0.4% over 380 ms, before and after, while half of the starved machines change every 5 s. That holds with a third dead too. So nothing was changed for it.

## Wrong guesses

- **Rule 4 first counted the whole excess at once,** as a missed cut does. Missed cuts then drove gates from sound gateways to untried ones, and 0.6% were slow where 0.4% were without it. Averaged as a lag, it costs nothing there.
- **Measuring a late certificate against the next slice that another gateway served** gained nothing, and was left out.
- **Rule 2 first held until a certificate came,** and so for ever at a gateway that refuses. On a slow link beside false refusals, fares then expired in 10 seeds of 20. It now ends with the request. They expire in 3 seeds of 140, as they did before. That older weakness was not traced.
- **Cold windows.** A steady flow passes them. A caller that stalls for 30 ms in its first second loses nothing more. One that stalls for 100 ms at its very start adds 70 to that second's p90.

**Cost.** A client of middling rate may keep to gateways that are up to 25 ms slower than the best for its first 4,000 requests. A gate's four may all be liars, who can then add what they could before.

**On real nodes** it ran once, among 20 on six crowded cores with two slow, at 600 a second. The audit was clean. Its 69 single payments had a p50 of 374 ms and a worst of 764, and riders 369 and 637. That is too few to show a gain, and it had no control.

## What was left alone

- **Readiness.** [Four times the room, with a leader that checks at once](slices-speed.md#each-changes-own-gain-among-100), gained 9 ms of the p99, where a row is good to 20. It would also give liars more to make a leader supply.
- **The leader's prompt checks** have never been measured alone, and only the full network could do that.
- **The nodes' own first second among 100.** Among four on one box it is like any other. The model has no cold machines, so they may be the rest of that second's wait.
- **A client that knows five gateways** uses all of them at the peak, so none of these rules helps it.
