# At a limit on threads, owners got each other's account numbers

Found by the independent test of the public interfaces. In a process that could start no thread, `open_accounts` gave two results for four
owners, those of the last two, and `pay_each` ended without some outcomes. It broke C17 and C10.

**Cause.** Tokio's `spawn_blocking` panics if it has no thread and can start none. That ended the call's task, and `Updates` took the
closed channel for the call's end, and left out the missing outcomes.

**Fix.** `Updates` gives `Unknown` for each row that its task left without an outcome. Signing, deriving keys and checking finalizations go
through `off_thread`, which does the work in place if no thread starts. So at the limit a call is slower, and still succeeds.

**Cost.** One new thread for each batch of signatures, and for each block that is verified.

**Tests.** `a_call_whose_runtime_is_dropped_still_gives_one_outcome_for_each_row` and `test_each_owner_gets_its_own_account_at_a_limit_on_threads`.
