# Validators that waited for `begin` never noticed a follower that was started later

Found by an independent tester. It broke O6.

**How it showed.** Every validator lost its data, and waited for `tollway begin`. The guide says to start a follower then. They stayed at block 0, and
their status still said that no node knew the chain, so an operator could have begun a second one.

**Cause.** A validator asked nobody while it waited, and a follower sends no finalization unasked.

**Fix.** It asks every node for a report each second while it waits.

**Cost.** Those requests, until the first block. Not measured.

**Test.** `a_validator_that_waits_to_begin_hears_of_a_block_from_a_follower_that_starts_later`.
