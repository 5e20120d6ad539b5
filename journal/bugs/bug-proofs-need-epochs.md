# After a handover, true proofs were called false with genesis alone

**Found by.** The independent test of suspected faults, for misbehaviour, and the check of the promises, for payments.

**How it showed.** `verify` exited with 5 for a saved payment, and for a proof against an added validator.

**Cause.** Neither file held the changes that lead from genesis to its signers.

**Fix.** Both now hold the boundaries up to the last handover. In a proof of misbehaviour they are a line of their own,
which 0.2.0 passes over. A file that has none exits with 4 if its votes name a later committee than any known, or if its forked lane is truly signed by an unknown key.
The first rule went by the header's count of lanes. It still gave 5 after one validator had left, and beside an `epochs.json` that was out of date.

**Test.** `a_true_payment_without_its_epochs_is_never_called_false`, `all_works_after_a_handover`, `a_certificate_of_later_validators_is_called_false_only_if_it_is` and
`a_proof_against_an_added_validator_needs_only_genesis`.

**Cost and limits.** Each saved payment grows with every change up to the last handover. A forger can get 4 in place of 5 from `verify`, and never 0.

Files of 0.2.0 still need `epochs.json`, and no fix is possible offline: neither the file nor genesis holds the keys that signed, or the operators' approval of them
(`known_bug_a_payment_that_0_2_0_saved_after_a_handover_verifies_with_genesis_alone`).
