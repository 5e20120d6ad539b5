# A replaced key was shown its successor's payment

Found by the independent test of the rules for money. It broke S7 and S15.

**How it showed.** A private follower executed k blocks behind. The old key signed a transfer with an id that it foresaw, and was shown the new key's payment as that id's holder.

**Cause.** Keys were judged by a state k blocks below the last whole block. Look-ups also search the open block, which is one higher.

**Fix.** `tips::caught_up_with_itself` counts from the open block. Refusals of submissions are reviewed by that state too.

**Cost.** Such a node waits for its execution, or says `not_ready`.

**Test.** `a_replaced_key_is_not_shown_what_the_next_pays_in_an_open_block`.
