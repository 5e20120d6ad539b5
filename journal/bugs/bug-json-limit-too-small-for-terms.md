# 8,192 transfers with terms did not fit a JSON request

Found by the independent tests of gateways and of fares. It broke A20.

**How it showed.** 8,192 taps were 4.4 MB, and got 413.

**Cause.** The limit allowed 512 bytes a transfer, as for plain payments.

**Fix.** It is 9 MiB, which holds 8,192 of the longest, with a space after each comma and colon.

**Cost.** A body with one long string takes 25 times its size, which is a known issue. The larger limit doubles that, to about 220 MB.

**Tests.** `the_most_transfers_of_the_longest_kind_fit_a_json_request`.
