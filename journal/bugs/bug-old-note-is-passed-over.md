# An order paid again what an old release had left

**Found by** the independent test of [orders for real money](../orders-for-real-money.md), before any release had it.

**How it showed.** 0.4.0 paid a fare and was killed before it printed. After the upgrade, the same terms with an order were paid beside its note.
With `--save`, and the file moved, the command printed flags and named nothing. Either way the payee got 500 for 250.

**Cause.** Only a payment with no order looked for notes, and nothing read the marks that 0.4.0 left for a `--save` name.

**Fix.** Every run that could make something new looks for both first, exits with 4 and names the file. It writes no notes or marks, and takes no old transfer for its own.
A freeze or a revocation is exempt, since it must not wait and a repeat costs only a fee. A batch does not look, and it never did.

**Cost.** A few folders are listed for each command. An order with a note's terms waits until that note is resolved.

**Tests.** `an_old_note_is_named_wherever_it_is_and_whatever_key_is_given`, `a_file_that_0_4_0_saved_is_named_after_it_has_been_moved`, `an_old_note_stops_a_new_key_and_does_not_hold_up_a_freeze`.
