# A `restore` of no files into a sound joiner could stop the chain

Found by the independent test of the operator's tools. It broke E5 and R2.

**How it showed.** A joiner was stopped during its notice, restored from its own backup, and started after the handover. It waited out views in which it had never voted, and the quorum needed it.

**Cause.** `restore` removed `data/not-voted` for any backup of the node's own. That is meant for a folder that was made afresh for a used key.

**Fix.** It removes the mark only from a folder that has no blocks.

**Cost.** A fresh folder with a false mark keeps it if the node has run there before the restore. That node has acted on the mark by then.

**Test.** `a_restore_into_a_sound_joiner_does_not_keep_it_from_completing_a_quorum`.
