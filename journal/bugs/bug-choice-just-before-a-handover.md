# A choice just before a handover never ends

Found by the independent test of changes and disasters. It breaks O6 and O29. **It is open.**

**How it shows.** Most validators have an old `data/` that ends one block before a committee's last. After the choice two blocks commit, and all wait for validators that remember their votes. A second choice, with a higher `number` and the new height, gets the chain going.

**Cause.** The block that the choice makes ends the committee before any validator's fence has decided. `mark_key` then marks no key as unused in the next committee, so every new journal counts as lost.

**What would mend it.** Writing the mark once a node has passed a choice above its last noted vote. That touches the safety of votes, and has not been tried.

**Test.** `known_bug_a_choice_of_the_block_before_a_committees_last_lets_the_chain_go_on`.
