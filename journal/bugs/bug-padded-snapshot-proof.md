# A liar could pad the proof of a snapshot

Found by reading, in the independent test of lying validators. It threatened S1, and was shown only in a unit test.

**Cause.** A node kept the first true proof that it was offered for a snapshot. A liar could lengthen one with true descendants to 4 MB. The node saved that and offered it on, in an answer that could be too long to send.

**Fix.** The shortest proof that is offered is taken. One with more descendants than the block log would ever give is refused.

**Cost.** A pairing for each offer that is shorter than those before it.

**Test.** `a_proof_that_a_liar_has_padded_gives_way_to_a_short_one_and_is_refused_if_it_fits_no_message`.
