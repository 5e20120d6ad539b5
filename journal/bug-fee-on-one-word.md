# Clients took the fee from one stale or lying node

**Found by.** The independent tests of changes and of the clients.

**How it showed.** Funded payments expired as `fee_raised` long after a rise.

**Cause.** `learn_epochs` took the first answer, however old, and the commands dropped its failure.

**Fix.** It first gets a fresh block. One with no mark proves that nothing has changed. Otherwise it hears f + 1 nodes
that prove that height. `tollway change` uses the same function. Python's `async with` calls it too.

**Test.** `all_works_beside_a_lying_node`, `all_works_beside_a_stale_node`, and
`test_a_new_client_signs_its_own_transfer_for_the_fee_in_force` in Python.

**Cost and limits.** One proof of freshness for each command. It settles for fewer than f + 1 if the others fail, or are
5 s late. `new_transfer` does no I/O, so Rust and TypeScript programs, and Python without `async with`, must still call
`learn_epochs`. The browser entry follows no change.
