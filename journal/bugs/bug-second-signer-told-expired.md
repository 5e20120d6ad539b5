# The second signer of an id was told to sign again

Found by the independent tests of the clients and of fares. It broke C7, and a fare was paid twice.

**How it showed.** Replica A signed a fare and crashed. Replica B signed the same id to expire 6 s later, and was ordered after A's expiry. A came back, heard
`Expired`, and signed anew as the guide says.

**Cause.** An absence covers the blocks up to the row's expiry. A rival can be ordered for one longest lifetime more.

**Fix.** After f + 1 absences the client asks a second question, for a [vacancy](../../docs/wire.md#vacancies). A node names a rival at once. Otherwise it signs, under
another namespace, once a block is dated past that lifetime. Searching forward without waiting would have passed the reproducer and left the race.

- A search finds the last use of an id. If that is too late for a rival, the node searches again below it.
- Until the vacancy is due, a node looks only at its live ids, and the client asks about ten times.
- Orders, `receipts`, the rig's load and `tollway pay` for an id that it draws itself stop at the absence.

**Cost.** `Expired` comes 60 s later by default. So the default timeout of `deliver` and `resolve`, and of the commands `resolve` and `cancel`, is 120 s.
With fewer than f + 1 validators of 0.3.0 the outcome is `Unknown`. A replaced key can probe ids for two lifetimes, not one. Clients of 0.2.0 keep the bug: they
take a later holder for a lie, so nodes cannot offer them one.

**Tests.** `a_signer_whose_id_is_taken_after_its_expiry_is_never_told_to_sign_again`, `an_absence_cannot_be_passed_on_as_a_vacancy`,
`a_holder_from_after_the_expiry_counts_only_if_it_is_a_rival_and_a_vacancy_was_asked_for`, and in Python `test_an_id_that_is_taken_after_the_expiry_makes_a_duplicate_too`.
