# A transfer's bytes in memory

**Problem.** A `SignedTransfer` takes 320 bytes for 113 on the wire, since it has room for any terms. Copying was 5.8% of a validator's CPU among 4, and a gateway copied each transfer at least seven times. Live ids took 44 bytes each.

## Terms stay inline

| Option | |
|---|---|
| Terms behind an `Arc`, so 152 bytes | A trial gained 1 to 3%, and 30 to 75 MB. But `Payee`, `Transfer` and `SignedTransfer` would no longer be `Copy`, which breaks Rust programs written for 0.3.0. Each transfer with terms would cost an allocation too |
| A compact form inside `Batch` | Some forty callers borrow its transfers |
| **The same type, copied less** | Chosen |

A plain payment is decoded straight into its list, and its room for terms is never touched. That goes for batches and for binary submissions. The mempool judges rows by reference, sorts references, and encodes a batch from where its transfers lie.

Decoding and copying in the checking threads went from 2.8% of the node to 2.6%, of a total that fell by a tenth. Most of the copying there is inside the library that verifies.

| A lone validator at 240,000/s with no burn, µs a transfer, one run each, not audited | Clients' threads | The mempool's task, and sockets | Batching and following | Execution, as a control |
|---|---|---|---|---|
| Before | 1.03 | 2.14 | 1.02 | 1.13 |
| Batches decoded in place, and signatures gathered | 0.98 | 2.08 | 0.91 | 1.11 |
| Submissions too, and the mempool by reference | 0.94 | 2.09 | 0.88 | 1.20 |

So a gateway saves about 0.3 µs of 4.2, which is near the noise, and no more than the trial with an `Arc` did. **The mempool's one task still caps a gateway:** offered 300,000/s it committed 258,000.
That task takes about 2.9 µs a transfer, with following a block. Half is the mempool's tables and the fair queue, which is walked from its root several times for each row. Judging a run of rows of one flow at once is the next step.

## Live ids

An entry had the sender, the id and the expiry, in 28 bytes. It now has a 64-bit SipHash of the first two under a secret key, and the same [checked expiry](bugs/bug-damaged-live-id.md), in 16. The index beside it is unchanged, at 16.
For the 8.3 million ids of the peak that is 100 MB less, by count.

A print matches if it differs in at most one bit, so a flipped bit still frees no id. A new id is mistaken for a live one once in 3 × 10¹⁹ look-ups, and then on one node alone, since each has its own key.
Allowing two bits would make that 32 times as often. The old entry survived any damage within one field, and this one survives one bit.

Twelve bytes would do, with the expiry as an offset from its block's last: a factor of 4,109 leaves 20 bits, and still corrects one flip. That saves 33 MB more, and was not built.

## Huge pages on a small node gained nothing

A node of two threads turns them off, to save 40 to 70 MB. [A trial](trials/huge-pages-when-busy.patch) turns them on again at the first block of 16,384, if `X_HUGE` is set. Page faults fell to a seventh in two runs of three.
But 4 such validators at 90,000/s took 10.0, 9.7 and 9.8 µs a transfer with it, and 10.2, 9.6 and 8.5 without. It was not kept. The state that is loaded at the start stays in small pages, which may be why.
