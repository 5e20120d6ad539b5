# A choice never ended after `restore`, or with data from before a handover

Found by the independent tests of history and of changes of validators. It broke O6, O14 and R8.

**How it showed.** Two of four validators were restored from backups, or three got a `data/` from before the last handover. The operators chose the last block. One more block committed, and no other.

**Cause.** Neither has a journal of the sitting committee's votes. The fence could not rule out lost votes *after* the choice, so it waited for a finalization that needed those validators.

**Fix.** A validator signs a choice only while the chosen block is its last. If it has no journal then, it first notes that it has not voted after the choice. `progress/` or any peer's evidence of a later vote overrules that.

**Cost.** Such a validator is now like one on an old disk. If a quorum goes back to the chosen block again, without `progress/` and out of reach of every node that knows more, it goes on from there.

**Tests.** `validators_without_journals_go_on_after_a_choice_and_wait_again_after_another_loss` and `validators_on_disks_from_before_a_handover_go_on_after_a_choice`.
