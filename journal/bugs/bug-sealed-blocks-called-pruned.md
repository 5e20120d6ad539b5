# A follower called sealed blocks pruned

**Found by** the independent test of records under faults.

**How it showed.** For 2 s after a restart, and throughout a cut, a follower with a `retention` answered 410 `pruned` for blocks that it served before and after.
Readers of the feed and `tollway prove` gave up.

**Cause.** A poll that nobody had answered was taken for proof that no shares exist. A search of shares that failed was called `pruned` too, even on a validator
if it had a `first_height`.

**Fix.** `History::gone` alone says what is `pruned`: heights below `first_height`, and expired ones of which too few validators have shares even if all
the silent ones do. A validator is known by its seat in consensus, and has only the first kind. All else is `not_ready`.

**Test.** `sealed_history_is_not_called_pruned_after_a_restart_or_a_wipe_or_in_a_cut`.

**Cost.** A node that is cut off says `not_ready` of blocks that really are gone, unless they are below its `first_height`.
