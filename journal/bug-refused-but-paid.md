# The clients called a paid transfer `Refused`

Found by an outside reviewer, and in the project's own documents. It broke C2, C5 and O7.

**How it showed.** A liar that was listed under two names ordered a transfer and said `bad_signature` under both, and the client gave `Refused`. After a new genesis, bytes that the old
network had paid got the same outcome from honest nodes. `Refused` means that signing again is safe, so both paid twice.

**Cause.** The clients counted unsigned refusals by URL, and Python did so for six codes. And a true `bad_signature` says nothing of the payment that the bytes were meant to make.
Nor does `fee_limit_too_low`, if a new genesis has raised the fee.

**Fix.** `Refused` now rests only on fields that no network accepts. Python finds weak keys itself. A bad signature ends as `Unknown` with that reason, at once if every listed node gives it.
A fee limit that is too low waits for f + 1 absences, which validators sign only for bytes that were signed for their network. Having validators sign `bad_signature` was rejected:
it would be as true of another network's bytes.

**Cost.** A forgery has no certain outcome. It goes to every node, not f + 1, and takes the whole timeout if one is down. `pay` with the wrong key exits with 4, not 3.
A low fee limit is known only after the expiry. A network that does not have the sender's account checks no signature, and still calls such bytes expired. One that was founded on an export has every account that could pay.

**Tests.** In `crates/client/tests/scripted/delivery.rs`: `a_liar_under_many_names_cannot_have_a_paid_transfer_called_unpaid`, `bytes_of_another_network_end_in_doubt_with_the_reason` and
`a_fee_limit_that_is_too_low_here…`. In Python: `test_no_number_of_unsigned_refusals_makes_it_safe_to_sign_again` and `test_bytes_of_another_network_are_never_called_unpaid`.
