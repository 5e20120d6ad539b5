# A second chain that has replaced most keys does not halt

Found by the independent test of the fixes for second chains and changes. It breaks R9, and has no fix.

**How it shows.** Three of four validators go back to old disks with their notes, certify a second spend, and each change their key. The fourth returns with the first chain, and halts. The second chain logs its proof, and goes on.

**Cause.** A proof halts a node only if over f of its signers still sit (`core/sync/conflict.rs`).

**Why there is no fix.** Take a sound network whose three validators changed their keys, and whose fourth lies and has found the old keys. It can sign a chain of its own and send the others exactly what the honest fourth sends above.
No node can tell the two cases apart, so a rule that halts in one halts in both. One liar with retired keys could then halt the network, against R17 and E6. Waiting for f + 1 validators to vouch for the first chain adds nothing, since those have halted and the second chain has then lost its quorum.

**What changed.** The log called the first chain abandoned, and the manual then said to move its last copy aside. The node now logs an error that names both explanations, and the manual says to wipe nothing.

**Test.** `known_bug_a_second_chain_that_has_replaced_most_keys_halts`. `a_chain_that_retired_keys_have_signed_with_f_liars_halts_no_sitting_validator` is the other case.
