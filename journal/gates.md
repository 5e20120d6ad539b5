# Clients at a gate's speed

**Problem.** With slices a certificate takes about 50 ms among four validators, and the clients were timed for whole blocks. A new client stayed with a silent gateway for 1.25 s. A final no took a whole block.
No call ended at a deadline: a retry that had just left could outlast `timeout` by over a second, and `pay` never returned a decline.

## The gate's call

`pay_within` is the ordinary order with three differences.

| Question | Chosen | Why not the other |
|---|---|---|
| Whose word is a decline | Two nodes' | On one node's word a liar turns riders away for ever, since only another node's certificate exposes it. The word of f + 1 is 34 requests among 100 |
| Who is asked second | Two other nodes, at once | The first version used the next retry. That waited for a tick (a median of 14 ms, now 5), and with one node of four paused it took 1.5 s for one new client in eight. It could also count one node twice |
| Asking two from the start | No | It would halve a decline's wait, and put every funded fare in two lanes |
| The cancel | At once | `or_cancel` in `pay` first looks for a top-up that does not count yet. That needs the open block closed and executed: 439 ms against 77. A gate cannot wait k blocks for the top-up anyway |
| After the deadline | The retries go on for 2.5 intervals, and no cancel begins | If they ended, a slow gateway would never be seen to be slow. A late cancel could undo the fare of a rider who was let through |

The example's fallback is the same payment. I first thought of an order signed by the card, with an offline tap beside it. Then `Unknown` charges twice. So the gate collects the tap by order, and the tap's counter pays once under any number of orders.
Its first version let the timer take a tap in flight for a refused one, and refund it. An outside check found that.

## A first payment

- A client that has seen no slice expects a certificate within three, if the rules have slices and it has at most 16 transfers. A large first load takes longer, and an early scout would make all of it late.
- The scout's second round goes as soon as its first. Among 100 with a third silent, a ninth of the payments need it.
- A command's order no longer reads the account before it is sent. That spared a replaced key one refusal, and cost every other key a round.
- A read of the latest slice asks another node after two slices, where it waited an interval.
- **The node's survey waited for a silent validator** until the block at its bound had closed, in case that bound was a liar's. It no longer does. I first took this for the client's slowness, and the shorter patience alone changed nothing: a command's transfer took 442 ms where it had taken 449.

## Figures

`sdk/python/bench/singles.py`, with four validators and the client on two cores of a busy machine, in debug builds. Medians and, in brackets, the worst of 16 to 20 payments, in ms.
The first version had the call and the early scout, and none of the later changes. The last two columns were taken at low priority beside other tests, where a plain order's median varied from 54 to 92. The changes were not timed apart.

| | First version, calm | First version, one paused | Now, calm | Now, one paused |
|---|---|---|---|---|
| Python: a new client's first order, with `async with` | 60 (99) | 432 (734) | 67 (95) | 214 (369) |
| Python: transfer | 56 (84) | 41 (253) | 54 (89) | 60 (356) |
| Python: order | 47 (89) | 45 (304) | 63 (103) | 75 (97) |
| Python: hold | 51 (92) | 50 (77) | 68 (110) | 58 (95) |
| Python: tap | 49 (87) | 52 (74) | 90 (140) | 71 (90) |
| Python: draw | 54 (95) | 56 (87) | 92 (118) | 74 (91) |
| Python: decline | 14 (32) | 14 (26) | 5 (26) | 4 (14) |
| Python: final no at a gate | 77 (106) | 59 (97) | 103 (113) | 71 (99) |
| Python: final no by `pay` | 439 (501) | 451 (496) | 436 (500) | 445 (659) |
| TypeScript: first | 53 (92) | 61 (334) | 105 (127) | 76 (347) |
| TypeScript: later | 39 (65) | 56 (285) | 83 (112) | 62 (360) |
| Command: transfer | 91 (151) | 449 (879) | 106 (146) | 121 (470) |
| Command: order | 91 (137) | 451 (693) | 105 (121) | 82 (337) |
| Command: decline | 39 (64) | 38 (1,534) | 19 (26) | 14 (285) |
| Command: final no | 102 (142) | 298 (1,595) | 105 (191) | 90 (354) |

## What stands in the way

**Among 100 validators the first version's decline took 165 ms at the median and 669 at the p99,** at 55,000 a second on machines without IFMA, by `tollway-rig load --singly`. The aim is 200.
Rows that were sent singly had a p99 of 425 ms there, beside the riders' 361. A node refuses only after a round to a quorum, so that a stale one never tells a rich sender that it cannot pay. That round could wait 100 ms for its turn, and a decline needs two in a row.
With both shortened, a decline took 128 and 376 ms at 90,000 a second, on other machines with IFMA.
Since then the second opinion is the quicker of two, and a rare round starts at once. The next steps are to refuse on the quorum's promises alone, which rests on the node's clock, or to believe one gateway that has a clean record.

A new client still gives a silent gateway four slices, and not one or two, since it cannot tell that from a far one.

`pay` with `or_cancel` still takes a block. To be quick and still protect a top-up, a node would have to say whether the open block's slices credit the account.
