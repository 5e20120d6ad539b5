# After a cut in fees, `balance` overstated what could be spent

Found by a model that used the system as a fare operator would.

**How it showed.** With the fee cut to 0, `balance` said "can spend 250", and paying 250 expired unpaid.

**Cause.** A transfer reserves its fee limit, which must still reach the fee in genesis. The node's `spendable` is the reserve, and the command printed it as it was.

**Fix.** The command leaves out what the fee limit exceeds the fee by, and says so. An amount and its fee then fit its figure, as they do before any change. The same goes for the notice of a rise.
The API's `spendable` is still the reserve (A6). Lowering the least fee limit would change which blocks are valid, and make a node's `certain` refusal of a low limit false.

**Test.** `after_a_cut_in_fees_all_that_balance_calls_spendable_can_be_paid`.
