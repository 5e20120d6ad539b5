# A choice just before a handover never ended

Found by the independent test of changes and disasters. It broke O6 and O29.

**How it showed.** Most validators had an old `data/` that ended one block before a committee's last. After the choice two blocks committed, and all waited for validators that remember their votes.
Apart from that, a choice that named an older block's slice waited for good, and said nothing of the slice.

**Cause.** The block that the choice makes ends the committee before any validator's fence has decided. `mark_key` then marked no key as unused in the next committee, so every new journal counted as lost.

**Fix.** A validator that has signed the choice in this run marks its key, on the evidence that already marks an empty journal at a choice: its disk had the chosen block, and `progress/` notes no vote since.
One that went on from the choice and was put back has noted a later vote, and writes no mark. A node refuses a `choice` whose slice it knows not to follow the chosen block.

**Cost.** None.

**Tests.** `a_choice_of_the_block_before_a_committees_last_lets_the_chain_go_on`, and the end of `a_payment_in_an_open_block_outlasts_a_restore_is_exported_and_is_proved_to_be`.
