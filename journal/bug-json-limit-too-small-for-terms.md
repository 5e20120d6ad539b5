# 8,192 transfers with terms did not fit a JSON request

Found by the independent tests of gateways and of fares. It broke A20.

**How it showed.** 8,192 taps were 4.4 MB, and got 413.

**Cause.** The limit allowed 512 bytes a transfer, as for plain payments.

**Fix.** It is 9 MiB, which holds 8,192 of the longest, with a space after each comma and colon.

**Cost.** None. The bound on all bodies together is unchanged, and one address's half of it holds such a body on the smallest node.

**Tests.** `the_most_transfers_of_the_longest_kind_fit_a_json_request`.
