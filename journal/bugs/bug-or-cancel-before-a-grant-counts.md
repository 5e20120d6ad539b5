# `or_cancel` cancelled an order whose grant was certified and did not count yet

Found by the independent test of the clients. A fare just after an unfreeze, a freeze by a new controller and a payment to a new account all ended as `Cancelled`. It broke F12.

**Cause.** A grant counts k blocks later. The client cancelled at the first refusal, which came in between.

**Fix.** For the five refusals that such a grant can lift, the client first reads the account as of the latest block (`order/grants.rs`). If the reason
stands there, it cancels at once. Otherwise, or if it may not read, it waits until that block is settled, sends the payment again, and cancels only if that is declined.

A lack of funds was still cancelled at once, even just after a top-up, until [that was mended too](bug-ended-hold-never-declines.md).

**Cost.** Two or three reads before such a cancel. k more blocks for `wrong_key`, and where a private network hides the account.

**Test.** `test_or_cancel_waits_out_a_certified_grant_and_cancels_without_one`.
