# A thief's 16 holds kept a card from tapping in for 49 days

Found by the independent test of suspected bugs. It broke F3.

**How it showed.** After `freeze` and `replace-key`, the new key's hold got `too_many_holds`.

**Cause.** The limit counted the old key's holds, which only their payees can end.

**Fix.** From protocol version 4, the controller's `replace_key` marks the open holds as inherited, and those do not count. They can still be captured, since
an honest gate's may be among them. An account's own replacement marks none, or a thief could use up the room for them.

**What remains.** An account can inherit 224 holds, so a fifteenth such theft within 49 days blocks it again. Money that a thief puts on hold stays there, as it could have been stolen outright.
While holds are kept in the profile, one of three things must give: its bound, a payee's right to capture (F8), or the room for new holds. With no bound, an account and its own controller could make every admission of it slow.
Ending the oldest holds would let them void an honest gate's. A tree of holds apart from the profile would end it, and was not tried.

**Cost.** Public test networks began at version 2, and now begin at 4. So their roots are salted, clients of 0.1.0 verify no balance there, and nodes of 0.2.0 cannot run
them. `init --protocol-version 2` makes the old kind. The largest profile grows from 510 to 6,335 bytes.

**Tests.** `from_version_4_a_key_that_the_controller_sets_has_holds_of_its_own`, and the two in `operating/versions.rs`.
What remains shows in
`known_bug_below_version_4_a_card_taps_in_with_a_new_key_after_a_theft` and `known_bug_a_card_taps_in_with_a_new_key_after_a_fifteenth_theft`.
