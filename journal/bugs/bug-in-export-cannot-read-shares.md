# After an export from shares, no payment in doubt can be settled

Found by the independent test of changes and disasters. It breaks O7 and C24. **It is open.**

**How it shows.** `data/` is old or empty, and the export takes its last blocks from shares. `--in-export` at that node exits with 4, since the node lacks those blocks. No answer is wrong.

**Cause.** `export-state` decodes shares above the log. A running node serves no block above its own log.

**What would mend it.** A command that commits what the shares prove to the log, or `--in-export` on a stopped node's folder. Neither has been tried.

**Test.** `known_bug_a_payment_in_an_export_from_shares_is_found_at_the_node_that_made_it`.
