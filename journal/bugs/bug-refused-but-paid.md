# The clients called a paid transfer `Refused`

Found by an outside reviewer, and in the project's own documents. It broke C2, C5 and O7.

**How it showed.** A liar that was listed under two names ordered a transfer and said `bad_signature` under both, and the client gave `Refused`. After a new genesis, bytes that the old
network had paid got the same outcome from honest nodes. `Refused` means that signing again is safe, so both paid twice. After the first fix, a network that lacked the sender's account still called such bytes `Expired`, which means the same.

**Cause.** The clients counted unsigned refusals by URL, and Python did so for six codes. And a true `bad_signature` says nothing of the payment that the bytes were meant to make.
Nor does `fee_limit_too_low`, if a new genesis has raised the fee. And a validator checked the signature of bytes that it called absent only if it had a key for their sender.

**Fix.** `Refused` now rests only on fields that no network accepts. Python finds weak keys itself. A bad signature ends as `Unknown` with that reason, at once if every listed node gives it.
A fee limit that is too low waits for f + 1 absences, which validators sign only for bytes that were signed for their network. Having validators sign `bad_signature` was rejected:
it would be as true of another network's bytes. No node calls bytes expired whose signature it cannot check: it refuses them as `unknown_account`, and the clients end as `Unknown` with that reason.
`tollway pay` and `fares.py` know which network they signed for, so they prove from a fresh block that the transfer expired before its sender existed.
An independent tester then had a paid record called unpaid by damaging its sender. So a record now has its `signer`, and that verdict needs the signature to hold.

**Cost.** A forgery has no certain outcome. It goes to every node, not f + 1, and takes the whole timeout if one is down. `pay` with the wrong key exits with 4, not 3.
A low fee limit is known only after the expiry. The libraries have no certain outcome for a sender that does not exist, and take the whole timeout over it if a node is down.

**Tests.** In `crates/client/tests/scripted/delivery.rs`: `a_liar_under_many_names_cannot_have_a_paid_transfer_called_unpaid`, `bytes_of_another_network_end_in_doubt_with_the_reason` and
`a_fee_limit_that_is_too_low_here…`. In Python: `test_no_number_of_unsigned_refusals_makes_it_safe_to_sign_again` and `test_bytes_of_another_network_are_never_called_unpaid`.
For an unknown sender: `bytes_of_an_unknown_sender_are_never_declared_absent` in `crates/node/tests/api/payments.rs`, `a_payment_from_an_account_that_does_not_exist_is_proved_unpaid`, and in Python
`test_nor_are_they_by_a_network_that_lacks_their_sender` and `test_an_unknown_rider_is_declined_unless…`.
