# Honest leaders were evicted for what they did not control

Found by the independent runs among 100, and by CI on crowded cores. It is fixed but for the last case below.

**How it showed.** A kill of 33 stopped payments for 3 s, and the live successor went because it "did not commit lane 72's batches in time". A handover with 31 down stopped them for over a second, and the new committee's first leader was evicted.
`a_healthy_node_logs_little…` failed three times, since each eviction is a line.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| A batch was timed until it was backed, so whatever delayed the next cut was the leader's fault | It has a deadline only once a block of a later date has left it out | `a_batch_has_a_deadline_of_its_own_only_once…` |
| The clock ran once f + 1 were heard, and a validator said that it voted before it had a journal | It runs only while a quorum of voters is heard, and a validator is one once its journal is made | `with_f_down_a_new_committees_first_live_leader_keeps_its_term…` |
| A new committee's leader proposed to validators that had no seat yet. They missed its vote, which is never sent again | It waits until it has heard a quorum | The same |
| The bound learned of stalls and slow disks only by evictions | It allows for the validator's own | `a_leader_keeps_its_term_where_every_validator_stalls_now_and_then`, `a_dead_leaders_successor_keeps_its_term_where_every_disk_is_slow` |

The kill among 100 was not traced, so the first cause is its likely one and no more. [The design and its cost](../blaming-leaders.md#judging-by-dates) are in the journal.

**Still open.** Liars that complain and withhold their votes, beside one validator that stalls. Nobody else has stalled, and a leader that leaves a validator out looks the same:
`known_bug_liars_that_complain_beside_a_voter_that_stalls_cost_the_leader_nothing`.
