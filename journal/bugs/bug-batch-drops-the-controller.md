# A batch dropped its `controller` column, so the issuer could not block those cards

Found by a trial of a fare scheme.

**Cause.** A batch ignored every column that it did not read, and `open_accounts` had no controller.

**Fix.** Both take a controller. A batch refuses a value under the name of any other term, or under any other name with "control" in it.

A last column that may be empty is a new way to misread a file. `1,020` in `amount` would be 1 with the controller 20, and a file that is cut after the last comma would drop the controller.
So every row must be just as long as the header, a controller has no leading zero, and a payment that opens nothing has none. An opening with two faults, a comma in its amount and its last column left out,
has the very bytes of a sound row. `1,500` is refused all the same, unless 500 is the payer. `12,50` is taken, since to refuse it would refuse most sound rows with a controller under 100. A `reference` is still refused, since `12,50` would be 12 with the reference 50.

The first fix still let a row end in a spare comma, as files without that column may. An independent test then opened a card with 1 and the controller 500 from `1,500,`.

**Tests.** `an_issuer_can_block_the_cards_that_it_opens_in_bulk`, `a_controller_that_may_be_cut_or_shifted_is_refused`, `a_column_that_names_a_term_is_never_ignored` and
`test_accounts_are_opened_with_their_controller`.
