# A zeroed page of `accounts.keys` let anyone sign for its accounts

Found by an outside tester. It broke R7.

**How it showed.** With 4 KiB zeroed under a running validator, it accepted a signature of 64 zero bytes and went on voting. Where the validators shared the file, a theft was certified.

**Cause.** A key was confirmed only when a signature failed. A key of zeros has small order, so a signature by it succeeds.

**Fix.** `State::are_signed` confirms every key before it is used, so the node stops, or rebuilds its state if the account was opened later.

**Cost.** For each signature, a checksum of 512 bytes, or one Merkle path for an account that was opened after genesis. Not measured apart from the other fixes.

**Test.** `a_zeroed_key_does_not_let_a_stranger_sign`, in `crates/ledger/src/state/keys.rs`.
