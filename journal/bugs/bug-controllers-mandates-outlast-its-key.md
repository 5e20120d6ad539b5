# Mandates that a thief gave with a controller's key outlasted that key

Found in the project's own record.

**Cause.** A card's profile said whether the card's own key gave a mandate. It did not say which of a controller's keys gave the others, and replacing the controller's key touches no card.

**Fix.** From version 7 a profile counts its account's keys, and a controller's mandate keeps the controller and that count. It has ended wherever the two differ, which is seen when the card's mandates are read.
So a new key costs one write, however many cards there are. A mandate that came with an opening stays, since a thief can open only new accounts.

- **A count, and not a time or a height,** since heights begin again with a new genesis and its clock may be behind the old one's.
- **A draw must also wait if the window has both a grant and the controller's new key.** The base may show only the card's own older mandate. Execution ends the newer one at once, so a draw by the base alone would have stopped the chain.

**Cost.** A routine change of a controller's key ends those mandates too, and each must be given again. That is why [the first design](../mandates.md) left them. Such a mandate takes one to six bytes more, and a draw by it reads one more profile.
Mandates from before version 7 do not say who gave them, and stay.

**Tests.** `a_controllers_new_key_ends_the_mandates_that_its_old_one_gave_and_no_others`, `no_draw_follows_a_controllers_new_key_while_the_base_lacks_the_old_keys_grant`,
`a_controllers_mandates_are_carried_only_if_its_present_key_gave_them`.
