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
- **The node's survey waited for a silent validator** until the block at its bound had closed, in case that bound was a liar's. A final slice now shows that it is not. I first took this for the client's slowness, and shortened the read's patience for nothing.

## Figures

`sdk/python/bench/singles.py`, with four validators and the client on two cores of a busy machine, in unoptimized builds. Medians and, in brackets, the worst of 16 to 20 payments, in ms. The changes were not timed apart, except where a row names one.


## What stands in the way


`pay` with `or_cancel` still takes a block. To be quick and still protect a top-up, a node would have to say whether the open block's slices credit the account.
