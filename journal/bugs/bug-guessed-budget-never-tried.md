# Among many slow validators, one gateway could never use the room that the others left

Found by a reviewer, from reading. It broke P6 for a client that knows one gateway.

**How it showed.** In the mempool's tests, among 64 validators, such a client filled a thirty-second of the budget. It was not run on real processes.

**Cause.** Until a large block has been executed the budget is a guess, and a gateway queues only two equal parts of it. On slow machines *large* is about a twentieth of the guess. So among more than
about 45 validators, one gateway could never fill such a block, and the guess never ended.

**Fix.** While the budget is a guess, a gateway counts on a thirty-second of it, if the others leave that, and so queues a sixteenth.

**Cost.** Nothing changes for up to 32 validators. Among 100, whoever comes first to a new network can queue three times as much. That was not measured.

**Test.** `one_gateway_of_many_can_fill_a_block_that_puts_a_guessed_budget_to_the_test`.
