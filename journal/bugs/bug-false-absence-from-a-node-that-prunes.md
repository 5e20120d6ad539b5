# A node with a retention called a paid id expired

**Found by** the independent tests of records under faults, and of changes of validators.

**How it showed.** Two signers used one id, and the first was paid over a lifetime before the second's expiry. A follower with a `retention`
said `expired` of the second. For 2 s after a handover, or after a start on an empty `data/`, a joiner signed that. Two joiners were f + 1, and fares were paid twice.

**Cause.** The search for an earlier holder was skipped on a node that deletes by age, since such a node "signs no absence". That role came from the
shares' seat, which follows a handover at the next poll. Signing follows it at once.

**Fix.** Every node searches both lifetimes. A search ends as a `Finding`: found, absent, not yet or gone. Only a search of every block gives absent.

**Tests.** `a_follower_that_prunes_names_a_holder_from_before_the_transfers_own_blocks` and `a_joiner_that_prunes_tells_the_truth_from_its_handover_on_and_after_a_wipe`.

**Cost.** Such a follower makes two searches for an absence. Among blocks that are not sealed yet, it says `pruned` one lifetime sooner.
