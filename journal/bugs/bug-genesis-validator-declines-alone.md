# The only validator of genesis declined fares alone, after the committee had grown

**Found by.** The independent test of gates.

**How it showed.** A network grew from one validator to four. Tills with only genesis listed all four, and one liar had 23 to 30 of 120 funded fares declined.

**Cause.** The tally fixed its thresholds at the first refusal, by the committee that the client knew. A liar that answers first tells of no change.

**Fix.** A lone validator's word decides only once every other listed address has given the same reason or is down. The f + 1 for a cancel follow the committee as it is learned.

**Cost.** On a network of one validator, a decline waits for the listed followers.

**Still open.** A liar that is all that a gate can reach looks like two followers, or like a network of one. To refuse their word [opened gates for blocked cards](../counting-refusals.md).

**Tests.** `the_only_validator_of_genesis_decides_nothing_while_another_address_could_contradict_it` and `a_cancel_takes_the_word_of_a_committee_that_is_learned_after_the_first_refusal`.
