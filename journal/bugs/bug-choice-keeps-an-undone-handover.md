# After a choice that undid a handover, every node later exited

Found by the independent test of the operators' tools. It broke O6 and R1.

**How it showed.** All disks went back to before a handover whose `epochs.json` lay beside genesis. The operators started the nodes, chose the last block and removed that file. The chain went on, and all nodes exited at the height of the undone change.

**Cause.** The first start copied the checkpoint into `data/epochs`, and nothing compared those files with the choice.

**Fix.** A checkpoint's changes are saved only as the node's chain reaches them. A change that an abandoned block above the chosen one recorded is left out, wherever it is found. Its file moves to `data/epochs-set-aside`, but only once the
choice has been accepted, so that too low a choice removes nothing. An abandoned block no longer shows that the committee has retired.

**Cost.** An `epochs.json` with a change that the other chain recorded below the chosen height still has to be removed. The node says so as it starts.

**Tests.** `a_choice_undoes_a_handover_whatever_has_become_of_its_checkpoint` and `a_block_in_the_notice_of_a_handover_can_be_chosen_beside_a_later_checkpoint`.
