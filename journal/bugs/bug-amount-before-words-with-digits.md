# `1,500 (2 adults)` paid 1, and a rounded balance entered genesis

**Found by** the independent tests of suspected bugs and of files, on 0.4.0.

**How it showed.** Under `amount,note`, in a row with no note, `1,500 (2 adults)` paid 1 and `12,50 EUR/24h` paid 12. `genesis` took both too, and took 999999998765432000 where
LibreOffice Calc had rounded 999999998765432109. A batch that was cut between rows, or whose format had dropped digits, was paid with exit code 0.

**Causes.**

- `could_follow_comma` listed what the rest of an amount looks like, and took all else for a note. [Each earlier fix](bug-amount-runs-into-a-later-column.md) had made that list longer.
- The check for rounding was a method that each caller had to choose, and `genesis` chose another.
- Nothing in a file shows a lost row. `--total` did, and was optional.

**Fix.**

- The list is turned round. Whatever begins with a digit may be the rest of an amount, unless it is a date, a time of day, a UUID or a key. A form that nobody thought of is now refused, where it was paid.
- A cell knows that its column holds money, so `number` checks it. Two callers opt out by name: an export's balances, which a proof checks, and a test network's funding.
  A round sum was at first taken as meant. The independent test of this fix then had Calc save 10¹⁸ − 350 as 10¹⁸, so from 16 digits on it too needs brackets.
- With `--key` or `--sign-with`, a batch needs `--total`. The refusal does not print the file's sum, since copying that would check nothing.

**Cost.** A sound file with an id such as `2027-0001` just after an unquoted amount is refused, with the two ways to mend it. Scripts that pay batches with a real key must add `--total`.

**Left open.** An id whose case someone has changed is another order, and is paid again within the order's ten minutes. Three ways were weighed, and none ends it:

| Way | Why not |
|---|---|
| Hash ids in one case | It renames every order in flight, and makes two base-62 ids one |
| Look up other spellings before paying | Release 0.3.0 did, and [there was no last spelling](../ids-in-files.md). It also needs the right to read |
| Take only lower case outside brackets | `INV-1` would be refused, and `[INV-1]` can still be changed to `[inv-1]` |

No other way can both end it and keep paying what is paid today. `fare-1` and `Fare-1` are each a valid order, as two base-62 ids are. A run that reads the second sees the same file and the same ledger whether it is an edit or another order.
So it can only refuse, and without the first spelling it must refuse by form: all spellings but one of every id. Files with `INV-1`, or else those with `inv-1`, would stop, and mixed case would have no form at all.

**Tests.** `whatever_follows_the_comma_of_an_amount_is_not_taken_for_a_note`, `a_balance_that_a_spreadsheet_may_have_rounded_is_refused_unless_a_proof_checks_it`,
`a_real_key_pays_a_file_only_if_it_adds_up_to_the_total_at_its_source`, and `known_bug_a_batch_whose_ids_have_changed_case_is_not_paid_again`.
