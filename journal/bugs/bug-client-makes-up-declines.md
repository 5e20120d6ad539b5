# The client made up declines, and cancelled funded orders

Found by the independent test of the clients. Riders with an unfunded fare open topped up, and paid a second fare with `or_cancel`
through the same client. 19 or 20 of 20 ended as `Cancelled`, though no node had seen them. It broke A4 and C18.

**Cause.** A newer transfer gives its turn to its sender's older one that lacks funds. The client also handed it the older one's
last refusal, up to 2 s stale, and reported that as its decline.

**Fix.** Only a node's refusal of the transfer itself is a decline. If the older one is declined again, the newer follows it to the
same node at once, and gets its own answer. If the older one is paid, the newer goes next. Another node would not do: it does not know
what the sender has pending at the first, and would give the newer one the money that the older waits for.

A pipeline reports no declines, and keeps strict order. A transfer of it that is never sent gives, as the reason beside its outcome,
the refusal that the older one met in its turn.

**Cost.** One more submission for each transfer that waits behind an unfunded one. Money that arrives between the two can go to the newer.

**Tests.** `a_rider_who_has_topped_up_is_not_declined_for_an_older_fares_refusal`.
`a_fare_behind_an_unfunded_one_is_declined_at_once_and_the_older_is_paid_first` guards the quick no.
