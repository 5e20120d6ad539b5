# `load` called three ordered fares `refused:not_ready`

Found by the outside check's `false-blocks`, with seed 7, as a break of C2. The fares were sent as a partition of 10 s began, and `load` gave up before it ended.

**Causes.** The record does not show which of two it was, so both are mended.

- When a node's wait ended with a fare still queued, the client submitted it there again and forgot the first copy. If the repeat was refused, the client said `always_refused`, though the node still had the fare.
- `load` took `always_refused` for "not in the ledger", which a liar can make false. That matters most for `not_ready`, which is what a stalled network says, so those rows are now `unknown`.
  Doing the same for `overloaded` was tried and undone: `refused:overloaded` is a documented outcome, and `a_row_whose_repeat_got_no_answer_is_not_called_refused` failed.

**Any other reason can be a lie too.** So a node's word now counts only for rows that no block can hold: forged, invalid, or beyond all that the trace pays their sender. For the rest `load` waits until they expire and asks for proof,
which adds up to 25 s to a run that ends with such rows. `a_row_that_a_liar_refuses_and_has_ordered_is_not_called_refused` tests it.

**Tests.** `a_fare_that_a_node_still_has_queued_is_not_said_to_be_always_refused` failed before the fix. `a_row_is_not_called_refused_because_the_nodes_were_not_ready` covers the second.

## The wait then starved fares

In the outside check's `handover`, the chain stood still for 14 s as a trace ended. `load` gave up after 10 s, and stayed another 15 for proof about 26 rows. The network was back for 12 of those,
but `load` only looked the 26 up, and sent none of the other 1,948 again. So 1,392 funded fares expired in a running client, which the check counts against P6.

Now all rows that a block could hold go back into their pipelines for that wait, with the same bytes. The 26 had been held behind an older debit that was told `unconfirmed`, which now counts as `not_ready` does.
`a_row_is_paid_if_the_network_recovers_while_its_refusal_awaits_proof` tests it.
