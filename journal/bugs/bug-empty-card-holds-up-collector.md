# One empty card's tap held up its collector's other transfers

Found by the independent tests of fares and of the clients. While a client collected an empty card's tap, its funded taps waited 24 s
or were cancelled. A shop's capture waited behind the payout that it would have funded, until the hold ran out. It broke P6 and A4.

**Cause.** The client's queue took every transfer for a debit of its whole amount from `from`. A tap's amount is the card's, a
capture's is the hold's, and a decline is paid by the payee.

**Fix.** `Transfer::needs` says what each account pays. An unfunded transfer takes a newer one's turn only if it costs no more
of the same accounts, so that the newer could not be paid either.

**Cost.** About 60 bytes more for each transfer in the client's queue.

**Tests.** `an_empty_cards_tap_holds_up_no_other_tap_or_payment_of_its_collector`,
`a_capture_does_not_wait_behind_the_payout_that_it_would_fund` and `a_decline_by_a_payee_with_no_money_holds_up_nothing_that_the_rider_pays`.
