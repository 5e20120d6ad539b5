# A flipped bit in a profile made a gateway call an account frozen

Found by the independent test of the core. It broke A4 and R7.

**How it showed.** One bit changed in a validator's memory. It refused that account's payments as `frozen`, and went on voting and answering.

**Cause.** Admission reads the state unchecked. Before refusing, a gateway confirmed only a balance, and only for `insufficient_reserve`.

**Fix.** It confirms the balance and the profile behind every kind of refusal that rests on them. On damage it says `not_ready`, and rebuilds its state.

**Cost and limits.** Up to 8 accounts are proved for each part of a request that has such refusals, where one was. They were the first 8, so a client that sent the same rows again hid a damaged account
behind them for good. They are now drawn at random for each request. Until the draw meets the damage, the node counts among the f, and R7 says so. Proving every account would make junk dear to refuse.

**Tests.** `a_validator_does_not_refuse_a_transfer_for_a_corrupted_profile` and `a_corrupted_balance_is_noticed_behind_many_senders_that_are_rightly_refused`.
