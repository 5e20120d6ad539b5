# `pay` said "failed" of a payment that it made

Found by an outside reviewer. It broke C1 and O1.

**How it showed.** `pay` exited with 1 when its output could not be written, and in 6 of 10 races of two runs for one `--save` file. A finished `open --save`, run again once nodes had pruned, exited with 4.

**Cause.** A failed print was an ordinary error. The loser of the race gave up, though the winner was paying. The new account's number was never saved.

**Fix.** A payment that is made exits with 0, and warns if it cannot be printed. The loser reads the winner's file and finishes that payment. The file keeps `opened`.

**Cost.** An opening's file has one more field.

**Tests.** `a_payment_that_is_made_never_ends_as_failed` and `a_finished_opening_gives_its_account_again_with_no_network`, in `crates/cli/tests/operating/payments.rs`.
