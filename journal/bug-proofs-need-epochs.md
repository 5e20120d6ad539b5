# After a handover, true proofs were called false with genesis alone

**Found by.** The independent test of suspected faults, for misbehaviour, and the check of the promises, for payments.

**How it showed.** `verify` exited with 5 for a saved payment, and for a proof against an added validator.

**Cause.** Neither file held the changes that lead from genesis to its signers.

**Fix.** Both now hold the boundaries up to the last handover. In a proof of misbehaviour they are a line of their own,
which 0.2.0 passes over. A payment that has none, and whose block shows a change, exits with 4.

**Test.** `all_works_after_a_handover`, `a_certificate_of_later_validators_is_called_false_only_if_it_is` and
`a_proof_against_an_added_validator_needs_only_genesis`.

**Cost and limits.** Each saved payment grows with every change up to the last handover. Files of 0.2.0 still need
`epochs.json`. Without it a proof of misbehaviour exits with 5, and so does a payment where exactly one validator fewer
sits than at genesis.
