# A validator that missed a handover turned away a joiner that it did not list

Found by reading, with [the fix of who dials](bug-nobody-dials-the-joiner.md), and then shown on real processes. It broke R2, E5, R8 and R9.

**How it showed.** One validator of four was down while two others were replaced, and its node.toml did not list the joiners. The last old one died and the first returned. Nothing committed with three of four up.
Three validators on disks from before a handover made a second chain, and never met the joiner that had the first.

**Cause.** The transport takes calls only from keys in node.toml or in a known epoch. The node could learn the epoch only from a peer, and all that it knew were gone.

**Fix.** A node that turns a key away says which epoch it has, and the caller sends the later boundaries on that connection (`process/introductions.rs`). They carry the operators' approvals, so the node verifies them on a copy of its spec,
and lets the validators of the latest one call as followers do. It then learns the changes in the usual way, tied to its own chain. Letting any key in would have given strangers the ledger.

**Cost.** A stranger at the peer port gets five bytes, and can have one signature checked at a time, at low priority. A joiner of 0.2.0 sends nothing. A starting validator waits only for peers that it knows,
so a quorum on old disks may commit in the moment before a joiner connects. It halts then.

**Tests.** `a_validator_that_missed_the_handovers_lets_in_joiners_that_it_does_not_list` and `old_disks_halt_beside_a_joiner_that_they_do_not_list`. For the bound, `only_a_joiner_that_the_operators_approved_is_let_in_by_showing_changes`.
