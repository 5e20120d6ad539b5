# An exception from a signal's handler hung other Python calls

Found by an independent test of the clients. It broke C3 and C21.

**How it showed.** Up to 26 of 1,000 calls with a timeout of 1 s never ended.

**Cause.** The session took all events at once, and an exception dropped those that it had not delivered.

**Fix.** Each event is kept until it is delivered, and an interrupted delivery goes on in the next turn of the loop.

**Cost.** None. An exception inside asyncio's own code is beyond the package.

**Tests.** `test_an_exception_at_any_step_of_a_delivery_hangs_no_call`.
