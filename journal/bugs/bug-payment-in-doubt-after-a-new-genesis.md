# After a new genesis, nobody could show that a payment was unpaid, or check the export

Found by an outside reviewer. It broke O7.

**How it showed.** The guide sent a client in doubt to an old follower, which said `Unknown` of every unpaid transfer. `tollway verify` said of a true `proof.json`,
and of a file that did not exist, that the proof does not hold.

**Cause.** Only validators sign absences, and only after an expiry that an ended chain never reaches. `verify` took every file that was not an accusation for a payment.

**Fix.** `resolve --in-export proof.json` follows parent hashes down from the export's last block, reads each block whose time could hold the transfer, and has every position in it proved by a certificate.
So one old node is enough, and it need not be trusted. `verify` checks `proof.json`, and the keys and balances beside it. A file that cannot be read is exit code 1.

The first fix named the last block by its height. An independent tester showed that after a fork it then gave both wrong answers, and that the guide kept a follower which might lack the last blocks.
Hence the hash, and a guide that keeps a node which has that block.

**Cost.** One request for each block since the payment. That search looks up as many transfers as one longest lifetime holds: up to 1.8 million at 30,000 a second, for each payment. It was not timed at that size.
`verify` cannot confirm a state that is not settled, and exits with 4.

**Tests.** `a_lone_follower_proves_whether_a_payment_is_in_the_blocks_that_were_included` and `exported_accounts_verify_against_genesis_and_changed_ones_do_not`, in
`crates/cli/tests/operating/last_resort.rs`, and `a_file_that_is_not_there_is_not_called_a_false_proof`.
