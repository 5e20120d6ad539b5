# After a new genesis two holds shared a name

Found by the independent test of suspected bugs. It broke F2 and F26.

**How it showed.** A new hold landed at the position of a carried one with the same payer and payee. Its capture ended the old hold, and a second capture was paid too.

**Cause.** A hold is named by its position, and heights begin again.

**Fix.** From version 7, a block refuses a hold as `control_pending` if its payer has one open for that payee with this block's height. It goes in the next block.

At first the name could be given again once the carried hold had ended. Now the profile keeps it until the chain is past that height.

**Cost.** One block's wait, at most once for each carried hold.

**Test.** `a_hold_that_could_get_the_name_of_a_carried_one_waits_for_the_next_block`, `a_carried_holds_name_is_not_given_again_once_it_is_captured_or_has_run_out`.
