# A flipped bit in a live id made a paid transfer `pending`

Found by the independent test of the core. It broke A5 and R7.

**How it showed.** One bit of a paid transfer's id changed in a validator's memory. That node called the transfer `pending`, and accepted it again. The other validators
would not order it.

**Cause.** The index pointed at the entry, the ids differed, and that was taken for a collision of tags.

**Fix.** In a collision the entry still has its slot's tag. One that has lost it, and differs only in its id or only in its sender, is taken for the id that was sought.

**Cost.** One more hash for a collision of tags within one sender's ids.

**The expiry.** A flipped bit there hid a paid transfer too. A time needs 48 of its 64 bits, so the entry keeps it multiplied by the prime 65,497, which is an AN code.
One flipped bit is corrected and two are noticed, and the id then counts as taken until its block's last expiry. The entry stays at 28 bytes, and costs one multiplication
when it is made and one division by a constant when it is committed. The same code fits a shorter expiry: a factor of 67 corrects one bit of 32.

| Also weighed | Why not |
|---|---|
| A parity bit | It cannot say what the expiry was, so every hit on the entry needs a read of its block |
| A Hamming code | Seven population counts for each id, where this takes one multiplication |
| A second copy | 8 more bytes in the largest table of a node |

**What remains.** Nothing checks the index that points at the entries, or the summaries of the last k blocks. A node with such damage counts among the f.

The entry has since become [a print of the id](../smaller-transfers.md#live-ids), which tolerates one flipped bit.

**Tests.** `an_id_stays_taken_though_a_bit_of_its_print_flips`, `an_id_stays_taken_though_a_bit_of_its_expiry_flips` and `one_flipped_bit_is_corrected_and_two_are_noticed`.
