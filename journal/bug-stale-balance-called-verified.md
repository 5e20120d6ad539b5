# One liar could pass off an old balance, or a false receipt, as verified

Found by an outside reviewer, and in the project's own documents. It broke P4 and C2.

**How it showed.** `tollway balance` gave a balance that was 100 blocks old in 11 of 48 calls, and both clients' `balance` could do the same. `tollway transfer` named the wrong new account in 10 of 48.

**Cause.** The first good proof was taken, whatever its age. A receipt needs no proof while its transfer is only `executed`, and was shown all the same.

**Fix.** Before a balance, both clients ask every listed node for a proof of its settled height, and demand the highest. An honest node's is within k blocks. They wait for all but f
nodes, so that more names do not help a liar, and after ten intervals for f + 1. `latest_block` does the same. `Client::transfer` gives a receipt only with its proof.

**Cost.** One more round trip, and one small read at every node, which concurrent calls share. With more than f of the listed nodes down a balance takes 5 s, and with f or fewer up there is none.
`tollway transfer` shows a receipt k blocks later. A liar with f + 1 entries in the list still wins if the honest nodes are silent for those 5 s. Closing that would need signed heights.

**Tests.** `a_liar_cannot_pass_off_an_old_balance_under_any_number_of_names` and `a_receipt_without_its_proof_is_not_shown`, in `crates/client/tests/scripted/reads.rs`, and in Python
`test_a_liar_under_many_names_cannot_pass_off_an_old_balance`.
