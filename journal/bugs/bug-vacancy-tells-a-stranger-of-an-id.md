# A private node told a stranger whether a guessed id was paid

Found by reading, and shown by the simulation of two private ledgers. It broke S7.

**How it showed.** The payer had replaced its key twice, and the node's index of keys was not full. A stranger signed with a key of its own, and asked for a
vacancy. It heard `pending` if the id was free, and a refusal if it was taken.

**Cause.** A key that could not be judged yet was let into the search, and judged again only if that found something.

**Fix.** Such a row is compared only with its own bytes in the ledger. Anything else gets one refusal, whatever holds the id. The index also goes on entering new
blocks while it cannot read old ones, which had left most keys unjudged.

**Cost.** Such a look-up waits up to a second for the index, and then hears `not_ready` where it heard `pending`. It still takes one read of a block longer if the id is used.

**Test.** `a_stranger_gets_the_same_answers_from_two_ledgers_that_differ_in_a_third_partys_payments`.
