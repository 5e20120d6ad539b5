# Junk at the gateway

## Forgeries

Signatures are checked in batches that span requests, and one forgery fails its batch. A failed
batch is checked again by request, and a failed request one by one. The address that sent the
forgery is then checked apart for 10-20 s, on at most half of the cores, and its queue does not
count against anyone else's room. From then on a forgery costs its place in a batch and one single
check. Honest clients that share its address pay the same for a request that holds one.

Until its signature holds, a transfer takes no id, reserve or share, not even from a later row of
its own request.

## A sender that races many gateways

Each gateway admits what the sender can pay, so n gateways admit n times that. Every validator
carries it all, and the block omits all but one part for no fee.

The first idea was to count each sender's omitted transfers in every committed block, which all
nodes see. It was dropped on paper, because it lets others frame a sender: a lying gateway can put
copies in its own lane, and a lying leader can omit what it likes. So a gateway counts only the
transfers that it verified and offered itself, and only if the block's own reserve would have
refused them. A censored transfer is offered again at once, with no blame.

A sender that wastes more than it gets ordered has its window at that gateway halved, and pauses of
up to 16 blocks if nothing at all was ordered. The window never closes.

Measured on a model with the real ledger: 20 gateways, a sender that takes all that each will admit,
and income for 25 transfers a block. The first block carries 500. Over blocks 31-60:

| Window grows, for each net transfer ordered, by | Carried a block | Ordered a block |
|---|---|---|
| 2 | 79 | 25 |
| 1 (kept) | 61 | 25 |

I expected either to settle near twice what is ordered. Gateways that just won a block overshoot
together in the next, so it is 2.4 to 3.2 times. The sender spends all its income in both.

## What is not stopped

- The same bytes sent to every gateway at once are carried by each, for one fee. Anyone who has
  seen a transfer can do that, so its sender cannot be blamed.
- Each funded account gets one burst at each gateway before it is held back.
