# Empty disks signed an old choice, and certified a second spend

Found by the independent test of the fixes for second chains and changes. It broke R8 and P1, and was in no release.

**How it showed.** After a choice, validators 0 to 2 went on while 3 stayed down. Then 0 and 1 lost their disks, and 2 was down. They fetched the chosen block from 3, signed the standing `choice` again, and went on from it.

**Cause.** [The fix for a choice after `restore`](bug-choice-needs-journals.md) took every signer without a journal for one that had not voted since the choice.

**Fix.** That now takes evidence: `progress/` names a last vote from before the choice, and the disk had the chosen block. A node that starts without the block notes so in `data/behind-choice` before it fetches anything, so a restart changes nothing.

**Cost.** A choice no longer helps over f validators that have lost both their journals and `progress/`.

**Test.** `validators_that_went_on_from_a_choice_and_lost_their_disks_do_not_go_on_from_it_again`.
