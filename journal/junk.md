# Junk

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

## Block space for free

That still left every copy, and every liar's junk, named in a block and stored by all. Now a valid block
leaves out at most 1,024 more than it orders, and a leader passes over batches that are mostly refused.
Four validators on one busy machine, one run each:

| Attack | Before: blocks, ordered, left out | After |
|---|---|---|
| One liar floods 5,000/s of junk and replays, 250 ms blocks | 37, 2,158, 44,809 | 35, 2,012, 6,205 |
| One leader pads its block, among other lies | 52, 3,456, 39,740 | 72, 4,723, 2,954 |
| A client sends waves of the same 1,000 to every gateway | 9, 12,320, 21,000 | 17, 28,320, 0 |
| A client spends one balance through every gateway, 1,000 at each | 9, 9,320, 27,000 | 17, 23,320, 0 |

The flooding liar still gets most of its lane's 256 a block. The last two runs lasted while a rider paid
eight times through every gateway, from the attacker's own address. So they also show the price: two
blocks for each payment, where it was one.

When nothing is refused, the leader still judges its block once. At 20,000/s with no burn, on the same busy
machine and not a release build, two runs each gave a p99 of 532 and 569 ms before, and 543 and 570 ms after.

Simpler designs that were dropped on paper:

- **Judge all the candidates once, and drop the bad batches.** A liar puts copies of an honest batch in a
  batch of junk. The originals are refused as repeats, both batches are dropped, and nothing is ordered:
  censorship for free. So each batch is judged only against those kept, oldest first.
- **Drop a spoiled batch from the pool at once.** That frees its lane for more, and a liar could have four
  blocks' worth of signatures checked in every block. It now counts for three blocks more.
- **Offer the payable rest again in the ordinary way.** It would be cut with the attacker's next copies,
  for ever. Alone, it more than halves each time.
- **Keep wasteful senders apart.** A fresh account for each block costs less than the attack's own fees.
  Addresses are dearer.
- **Let each lane waste only what it pays for.** The load tool sends its repeats to one node at a time, as
  clients do when they fail over, and that node's other clients would wait a block. Hence the common fund.
- **Judge batches as they arrive.** Every node would judge every transfer a second time when all is well.

## What is not stopped

- Copies and junk are still sent to every node, which checks their signatures. Anyone who has seen a
  transfer can copy it, so its sender cannot be blamed.
- Each funded account gets one burst at each gateway before it is held back.
