# `resolve --in-export` called a paid payment unpaid, if its file was damaged

Found by two independent testers. It broke O7, C1 and A4.

**How it showed.** One bit of a saved payment's amount, id, payee or expiry was flipped. The command exited with 3, "it is not in blocks 1 to 90", though the export included the payment. To sign it again paid twice. It did so for 8 files of 8.
Plain `resolve` did the same if the flip made the amount 0, or the payee the sender.

**Cause.** It searched the blocks for the bytes in the file, and never asked whether anyone had signed those. On a running network the validators ask that before they sign an absence.

**Fix.** It says that a transfer is absent or invalid only if its signature holds, by the file's `signer` or else by the sender's key in the export's `accounts.csv`. Otherwise it exits with 4.

**Cost.** A file that an older program saved has no `signer`, so it gets 4 in place of 3 unless `accounts.csv` is beside the proof.

**Tests.** `a_payment_from_an_account_that_does_not_exist_is_proved_unpaid`, and `a_lone_follower_proves_whether_a_payment_is_in_the_blocks_that_were_included` in `crates/cli/tests/operating/last_resort.rs`.
