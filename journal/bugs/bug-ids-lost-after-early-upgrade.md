# A follower that had tried 0.2.0 and gone back never found the payments in between

Found by the independent test of the operators' tools. It broke A15 and O10.

**How it showed.** `prove --id` exited with 4 for a line that the statement had.

**Cause.** One key in the index stood for every block having its ids. Release 0.1.0 then added blocks without any.

**Fix.** One resumable pass over the lines writes the missing ids. Writing the index afresh would be simpler. But it would lose the lines whose blocks are gone, and leave every upgraded follower without statements meanwhile.

**Cost.** Each follower reads its lines once. Until that ends, an id that it does not find gets `not_ready`.

**Tests.** `a_payment_that_0_1_0_entered_in_a_later_releases_statements_is_found_by_its_id` and `lines_that_were_entered_without_ids_get_them_though_the_pass_is_interrupted`.
