# One liar could pass off an old balance, or a false receipt, as verified

Found by an outside reviewer, and in the project's own documents. It broke P4 and C2.

**How it showed.** `tollway balance` gave a balance that was 100 blocks old in 11 of 48 calls, and both clients' `balance` could do the same. `tollway transfer` named the wrong new account in 10 of 48.
A first fix took the highest proof of all but f of the listed nodes, and after 5 s of f + 1. A liar still won if it had f + 1 entries and the others were silent, or if it was the only node listed.

**Cause.** An old proof is as good as a new one, and a client cannot tell how many nodes its URLs are. A receipt needs no proof while its transfer is only `executed`, and was shown all the same.

**Fix.** The client draws a nonce. Any one node has a quorum of validators sign, with that nonce, how far each has voted, and answers with those signatures and a committed block that is no lower
([the format](../../docs/wire.md#freshness)). A balance must be no older than that block's carried state. No count of URLs is left: the other reads that end on nodes' word, `pruned` and a missing statement, take every listed node, and
claim nothing about the ledger. `Client::transfer` gives a receipt only with its proof.

An independent tester broke this for Python, whose library refuses some signatures that nodes accept. One validator that signed so spoiled every honest node's proof, and the client had no balance.
It now checks by the same rules as the nodes. `signatures` in the vectors tests that.

Asking f + 1 validators directly was rejected, since a client that lists only followers, or one node, could then read no balance. Going by a block's time was rejected, since it would trust the client's clock.

**Cost.** A new request, `GET /v1/freshness`, and a new question between peers. `Client::latest_block` gives a header. A balance takes two requests to one node, where it took one to every node, and it no longer waits for those that are down.
A node gathers nonces for a millisecond for each validator before it asks. So, however many clients read, it checks at most 1,000 signatures a second for them, and a validator makes about as many. The client checks a quorum's.
None of this was timed. `tollway transfer` shows a receipt k blocks later.

**Tests.** In `crates/client/tests/scripted/reads.rs`: `an_old_balance_is_no_answer_even_if_only_the_liar_answers`, which Python has too, `a_liar_cannot_pass_off_an_old_balance_under_any_number_of_names` and
`a_receipt_without_its_proof_is_not_shown`. `freshness` in the vectors has the false proofs, and `crates/node/src/sync/surveys.rs` the lying validators.
