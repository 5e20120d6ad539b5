# An empty node never caught up after the validators had moved, or after a choice and a handover

Found by the independent test of changes. It broke R2 and E13.

**How it showed.** All four validators moved in turn. A wiped follower with the latest `epochs.json` dialed the old addresses for good. In another run, a wiped follower with a `choice` and no `epochs.json` waited beside a healthy chain.

**Cause.** A checkpoint with no handover was ignored. And the changes from before a choice were recognized by the chosen block's contents, which peers had pruned.

**Fix.** A node dials the addresses in any checkpoint that goes on from its own changes. It takes only the addresses from one without a handover, so an undone change of fee still cannot get in.
A change from before a choice is recognized by the headers between its block and the chosen one, which no node prunes.

**Cost.** An empty node with a `choice` and no checkpoint fetches those headers before it follows a handover.

**Tests.** `a_wiped_follower_finds_validators_that_have_all_moved_by_its_checkpoint` and `an_empty_node_follows_handovers_before_and_after_a_choice_whose_block_is_pruned`.
