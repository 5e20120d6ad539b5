# One tap let a card's holder shut its collector out of every gateway

Found by the independent tests of fares and of the gateway. A card's holder moved its money away and back in each block, while one of its taps was being
collected. The rich collector's payments, and its freeze of that card, then expired as `sender_throttled`. An overdrawn card did some of that by accident. It broke F3 and P6.

**Cause.** A gateway counted pending transfers only against their signer, so all taps that fitted a card alone were spread. It charged each that a block
refused to the signer, as if nobody else could make a transfer fail. A payee's decline was charged to the payer in the same way.

**Fix.** A card's pending taps and its own pending transfers count against its next tap (`mempool/takings.rs`). Waste of a tap or a decline
throttles only what those two accounts sign together. Throttling the card alone would let one collector hold up its taps for all others. A signer that has spent the fees
elsewhere is still throttled as a whole, or it could overspend with a new card each time. A declined payment throttles nobody.

The address or credential that brought such a transfer owes one ordered transfer for it, where other waste costs sixteen, and each block forgives at least one. So one failed
tap in each block leaves no debt. It owes all sixteen if its signer has spent the fee.

**Cost.** Three table entries for each pending tap. An address whose failed taps outnumber its ordered transfers still goes into debt, whoever made them
fail, since a gateway cannot tell a collector's own cards from others'. That halves its turns in a full queue, and refuses nothing. A collector with cards
of its own can waste up to half of its share without debt.

**Tests.** In `mempool/tests/fares.rs`, above all `a_cards_holder_who_spends_ahead_of_a_tap_throttles_only_that_cards_taps_at_that_collector`,
`neither_a_cards_holder_nor_a_payee_puts_anothers_address_in_debt`, `a_cards_taps_count_against_each_other_and_after_its_own_payments` and `a_payee_that_declines_a_payment_does_not_throttle_its_sender`.
`known_bug_a_collector_keeps_its_turns_though_a_cards_holder_makes_all_its_taps_fail` shows the halved turns.
