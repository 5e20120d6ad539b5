# A transfer's bytes in memory

**Problem.** A `SignedTransfer` takes 320 bytes for 113 on the wire, since it has room for any terms. Copying was 5.8% of a validator's CPU among 4, and a gateway copied each transfer at least seven times. Live ids took 44 bytes each.

## Terms stay inline

| Option | |
|---|---|
| Terms behind an `Arc`, so 152 bytes | A trial gained 1 to 3%, and 30 to 75 MB. But `Payee`, `Transfer` and `SignedTransfer` would no longer be `Copy`, which breaks Rust programs written for 0.3.0. Each transfer with terms would cost an allocation too |
| A compact form inside `Batch` | Some forty callers borrow its transfers |
| **The same type, copied less** | Chosen |

A plain payment is decoded straight into its list, and its room for terms is never touched. That goes for batches and for binary submissions. The mempool judges rows by reference, sorts references, and encodes a batch from where its transfers lie.

COPIES

## Live ids

An entry had the sender, the id and the expiry, in 28 bytes. It now has a 64-bit SipHash of the first two under a secret key, and the same [checked expiry](bugs/bug-damaged-live-id.md), in 16. The index beside it is unchanged, at 16.
For the 8.3 million ids of the peak that is 100 MB less, by count.

A print matches if it differs in at most one bit, so a flipped bit still frees no id. A new id is mistaken for a live one once in 3 × 10¹⁹ look-ups, and then on one node alone, since each has its own key.
Allowing two bits would make that 32 times as often. The old entry survived any damage within one field, and this one survives one bit.

Twelve bytes would do, with the expiry as an offset from its block's last: a factor of 4,109 leaves 20 bits, and still corrects one flip. That saves 33 MB more, and was not built.
