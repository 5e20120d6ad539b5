# A flipped bit in a live id made a paid transfer `pending`

Found by the independent test of the core. It broke A5 and R7.

**How it showed.** One bit of a paid transfer's id changed in a validator's memory. That node called the transfer `pending`, and accepted it again. The other validators
would not order it.

**Cause.** The index pointed at the entry, the ids differed, and that was taken for a collision of tags.

**Fix.** In a collision the entry still has its slot's tag. One that has lost it, and differs only in its id or only in its sender, is taken for the id that was sought.

**Cost.** One more hash for a collision of tags within one sender's ids.

**What remains.** Nothing checks an entry's expiry, or the index itself. A second copy or a checksum would grow the largest table in a node, and add to every admission. That was not tried. After the expiry, the node searches its blocks instead.

**Tests.** `an_id_stays_taken_though_a_bit_of_it_or_of_its_sender_flips`. Expected to fail: `known_bug_an_id_stays_taken_though_a_bit_of_its_expiry_flips`.
