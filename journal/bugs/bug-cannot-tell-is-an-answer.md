# Nodes and commands answered what they could not know

**Found by** the independent tests of changes, of storage and of clients' records. Each repeated at least twice.

| It said | Cause | Now | Test |
|---|---|---|---|
| A raise of the version is safe, though a follower lacked it and then exited | Followers that had not heard from that one outvoted the validators | A follower may name a risk in a raise, and otherwise cannot tell. It need not even list the other followers | `a_follower_never_calls_a_raise_of_the_version_safe` |
| A follower that hears nobody is 0 behind | It fell back on its own height | Null, unless it hears f + 1 validators | `the_status_of_a_follower_that_hears_nobody_does_not_say_how_far_behind_it_is` |
| A validator that was wiped after a handover is a follower, and attestations are `not_found` | It has no seat while it replays an ended committee's blocks | It gives its number in the checkpoint's committee, and `not_ready` | `a_validator_that_is_wiped_after_a_handover_does_not_call_itself_a_follower` |
| `status` of one private node describes another | Without the node's note it guessed the usual port | A guessed answer must have this folder's network and validator's number | `the_status_of_a_node_that_has_not_noted_its_address_is_never_another_nodes` |

**Cost.** A raise needs f + 1 validators among the listed nodes, and followers of 0.4.0 still call it safe. `blocks_behind` may be null. `status` refuses a private follower of 0.3.0 that has no `metrics` setting.

**Still open.** While a wiped validator replays, `status` shows a change that is in force as coming, as it is for that node's own chain.
