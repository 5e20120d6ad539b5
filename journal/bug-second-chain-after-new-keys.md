# A second chain that has replaced most keys does not halt

Found by the independent test of the fixes for second chains and changes. It breaks R9, and is open.

**How it shows.** Three of four validators go back to old disks with their notes, certify a second spend, and each change their key. The fourth returns with the first chain. The second chain logs its proof, and goes on.

**Cause.** A proof halts a node only if over f of its signers still sit (`core/sync/conflict.rs`).

**Fix.** None is known. Stolen retired keys could sign the same proof, and those must not halt a network (E6).

**Test.** `known-bugs/second_chain_after_new_keys.py`.
