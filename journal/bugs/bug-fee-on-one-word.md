# Clients took the fee from one stale or lying node

**Found by.** The independent tests of changes and of the clients.

**How it showed.** Funded payments expired as `fee_raised` long after a rise.

**Cause.** `learn_epochs` took the first answer, however old, and the commands dropped its failure.

**Fix.** It first gets a fresh block. One with no mark proves that nothing has changed. Otherwise a node must prove the mark of a block that is
at least as high, by `mark_path`. A mark commits to every change before it, so one answer is enough and none can mislead. `tollway change` uses the
same function. Python's `async with` calls it too.

The first fix counted f + 1 answers, and settled for fewer if the rest were late, so that a client with few gateways could pay. A liar beside a paused
node then set the fee. Counting stayed for a while below protocol version 4, for nodes of 0.2.0, and liars could pose as those. It went with
the other code for old programs, so every answer now needs the proof.

The browser entry took its one node's list as it came. Its `learnEpochs` now checks the same two proofs ("a node that hides a rise in fees gives no fee").

**Tests.** `a_client_that_hears_only_a_liar_learns_no_fee_and_one_honest_node_is_enough`, `all_works_beside_a_lying_node`, `all_works_beside_a_stale_node`, and
`test_a_new_client_signs_its_own_transfer_for_the_fee_in_force` in Python.

**Cost.** One proof of freshness for each command.

**What remains.** A Rust or TypeScript program that calls `new_transfer` before any request signs for the fee of genesis
(`known_bug_a_new_client_that_has_asked_nothing_signs_for_the_fee_in_force`). It is refused as `fee_raised`, and the next transfer is right. That call is synchronous, and
in TypeScript it has no node to ask. Blocking in it would stall the caller's runtime and break offline signing. A limit with room for a rise would hold back
money that the sender may need, and still be a guess. So such a program must call `learn_epochs` first.

If it does not, `deliver_each` now declines the transfer at once, where it used to be silent for 90 s. The same id and expiry can then be signed with the new fee limit, and
the ledger takes only one of the two (`a_transfer_that_missed_a_rise_is_declined_at_once…`).
