# The dashboard

**Problem.** The page should show hot senders' reserves and the latest blocks, which neither
`/v1/status` nor `/metrics` has. None of it may slow a transfer.

**Finding hot senders.** Counting senders as blocks commit would cost every transfer something,
whether anyone looks or not. Instead `/v1/activity` samples up to 4,096 evenly spaced transfers from
the blocks that the gateway keeps anyway, when asked, at background priority. So a share is an
estimate. The reserve beside it is exact, and comes from the same `Reserve` that admission uses.

**Freshness.** A reserve includes a balance, so the endpoint makes the same check with a quorum as
an account read, and refuses when that fails. The page then takes the balances away rather than
show old ones. Heights come from `/v1/status`, which is never refused, so the page can still say why.

**A wrong figure.** The demonstration's riders first paid their fares the moment that a top-up was
certified. Each had just missed a block, and the page showed a median wait of 450 ms. They now pause
at random.

**Left as it is.** At light load a block is executed before it commits, so the colour for "ordered,
not yet executed" is rarely seen. The wait is read from a histogram whose buckets are 30% apart, and
counts submissions, not transfers.
