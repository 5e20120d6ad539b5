# `12,50` opened an account with 12, and the controller 50

It broke O12.

**How it showed.** A row with a comma in its amount left out its empty `controller`, and so had as many cells as the header. Under `amount,note,controller`, `1,500,` paid 1 with the note 500.
Without any controller, `1,234,567.89,7` under `amount,to,note,zone` paid 1 to account 234.

**Cause.** The reader looked for a shift only in a column after the last that it reads, and only by one cell. The batch had a second check of its own, for thousands just before the controller.

**Fix.** One rule in the reader, for batches, taps, accounts and funding. If the amount and the next cell look like one number, and each later column could hold the cell that a shift would give it, the row is refused.
The batch's own check is gone. Quotes now always settle the doubt: they did not where the same digits stood elsewhere in the row.

| Option | Verdict |
|---|---|
| Take the row if the controller is the payer | It spares the commonest file, but `12,50` from account 50 is still misread |
| Take it if another row has all its cells | A person who adds a row to a saved sheet breaks that |
| Refuse any digits before and after a comma | `amount,invoice` could never be read |
| Suspect commas in accounts' numbers too | `2,250` under `to,amount` is in most sound files |

**Cost.** The sound row `500,1` under `amount,controller` is refused, as 0.3.0 refused it. The message gives the cures: quotes, or `amount` last.

**Its limits.** A number here has one or two decimals or groups of three, and may end in any words or signs. At first that had to be a sign or three capitals, so `12,50 kr` paid 12. Then it had to be one word, which missed `12,50 Swedish kronor`. So `25,100 Main Street` now needs quotes around its amount. `12,5000` in a row that also leaves out a cell shows only in `--total`.

**Test.** `an_amount_with_a_comma_is_refused_in_every_order_of_columns_however_the_row_is_cut`.
