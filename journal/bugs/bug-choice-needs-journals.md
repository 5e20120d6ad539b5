# A choice never ended after `restore`, or with data from before a handover

Found by the independent tests of history and of changes of validators. It broke O6, O14 and R8.

**How it showed.** Two of four validators were restored from backups, or three got a `data/` from before the last handover. The operators chose the last block. One more block committed, and no other.

**Cause.** Neither has a journal of the sitting committee's votes. The fence could not rule out lost votes *after* the choice, so it waited for a finalization that needed those validators.

**Fix, in part.** A validator that starts with the chosen block as its last, and with no journal, notes that it has not voted after the choice, provided that `progress/` names a last vote from before the choice, and that its disk had the chosen block. Any peer's evidence of a later vote overrules that.

The independent test of the core then found that a vote in an earlier committee did not count, so a validator that had been down over a handover kept the choice from ending. It now counts, since views rise from one committee to the next (`a_validator_that_last_voted_before_a_handover_and_has_no_journal_goes_on_after_a_choice`). Its second case showed that the note was made only on signing, so a validator that a quorum had passed by never made it (`a_validator_without_a_journal_goes_on_though_a_choice_was_passed_without_it`).

The independent test of the operator's tools found two faults in the recipe, which is now rewritten. It had operators wait for followers, which learn of no block while no validator votes. And an `epochs.json` with a handover that no restored node reaches keeps the validators from copying one another's blocks, so it has to go first.

**Still open.** Validators that have also lost `progress/` wait, and over f of them need a new genesis. The first fix let them go on, and [that was undone](bug-empty-disks-sign-an-old-choice.md): nothing tells them from validators that went on from the choice and then lost their disks.

**Cost.** If a quorum goes back to the chosen block again, with `data/` or a backup of that very block and the `progress/` of that time, and out of reach of every node that knows more, it goes on from there, as on any old disks.

**Tests.** `validators_without_journals_go_on_after_a_choice_and_wait_again_after_another_loss`, `validators_on_disks_from_before_a_handover_go_on_after_a_choice`, and for the open part `known_bug_validators_with_neither_journals_nor_notes_go_on_after_a_choice`.
