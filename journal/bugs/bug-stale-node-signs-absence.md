# A node that was behind called a miscopied payment expired

Found by an outside reviewer. It broke A4.

**How it showed.** A validator was cut off, an account opened and paid, and a client asked about that payment with a wrong expiry. The validator
signed an absence, where it should have said `bad_signature`. With f lying absences beside it, the client would have paid twice.

**Cause.** Bytes whose sender does not exist have no key to be checked against. The node took "not in my state" for "does not exist".

**Fix.** `Lookup::keys_of` takes a fresh state, as a read does, before any node calls an unknown sender's bytes expired, and before a validator signs any absence.
A fresh state has every account that has a certified payment. Otherwise the answer is `not_ready`.

**Cost.** A round trip to a quorum for each absence, and no absence while there is no quorum. A follower alone still says `expired` of senders that it knows.

**Tests.** `a_node_that_is_behind_calls_no_miscopy_of_a_new_accounts_payment_expired` and `only_a_validator_that_a_quorum_shows_to_be_fresh_signs_an_absence`, in simulation.
