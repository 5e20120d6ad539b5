# A validator that was long away could not return to a chain that waited at a handover

Found by the independent test of changes. It broke R2 and E5.

**How it showed.** One validator was away for longer than the `retention`. Another was replaced, and the joiner died. The first came back, and nothing committed with three of four up.

**Cause.** It needed a snapshot, and took none from before the handover, since retired keys could have signed that. No later one could exist without its vote. A `choice` had the same fault.

**Fix.** Such a snapshot is taken if the hashes lead down to it from the committee's last block, or from the chosen one (`conflict/past.rs`). The walk remembers where each fetch ended, so it is made once.

**Cost.** A snapshot of an abandoned chain that is below the chosen block is now fetched before it is refused, as those above it always were.

**Tests.** `a_validator_whose_next_blocks_are_pruned_returns_to_a_chain_that_waits_at_a_handover`, and `…_at_a_choice`.
