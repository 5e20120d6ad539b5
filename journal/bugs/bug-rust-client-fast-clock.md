# With a fast clock, the Rust client stopped offering a live transfer

Found by an outside tester. It broke P6.

**How it showed.** With one validator down, 4 and 5 of 24 saved payments expired.

**Cause.** After its first request, a transfer that had expired by the client's clock was only looked up.

**Fix.** It is looked up only if a node has also refused it or called it absent, and is offered again whenever a look-up finds it still undecided. So a liar's refusal costs one look-up.

**Cost.** One more request for a transfer that expired at a silent gateway. A client whose clock is past a transfer's expiry still resends it with its own backoff, and not oldest first.

**Test.** `a_client_whose_clock_is_fast_goes_on_offering_a_transfer_past_a_bad_node`, in `crates/client/tests/scripted/pacing.rs`.
