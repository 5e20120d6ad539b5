# Files that people write, and the rules of a new genesis

## One reader

`genesis`, `join` and `init` each gave the `csv` crate a struct to fill. That ignored an `account` column, so a sheet sorted by name put money under other numbers, and `join` agreed because
it misread the file in the same way. A header in another case, semicolons, a title or a row of empty cells gave "missing field" or "invalid length".

`csv_file.rs` now finds the header in the first 64 KB, by trying four separators until a row names every required column. Nothing else is guessed.

| Question | Chosen | Why not the other |
|---|---|---|
| Unknown columns | Passed over, but `id`, `number` and several spellings of `account` number the accounts. Without those, a column of different whole numbers is refused unless it counts the rows from 0 | Refusing them all would refuse every list with the holders' names. No list of names covers `Konto` or `#`, and going by the numbers unasked would misread a spreadsheet's row index |
| Rows above the header | A title, unless one looks like data | Sorting a sheet can move the header down, and the accounts above it would vanish |
| `1,000`, `5.00`, `1E+11` | Refused, with the line | Amounts are in minor units, so `5.00` may mean 5 or 500, and a spreadsheet's exponent has lost digits |
| More cells than the header has | Refused, unless they are empty and every column is read | `1,000` without quotes would be a balance of 1 |
| `1,000` as the last number that is read, before a column that is not | Refused | A row that leaves out its note has as many cells as the header, and gave a balance of 1 |
| Which digits may be the rest of such a number | Any, with or without spaces around the comma | Three rounds of guessing at how people write money each left a gap: `12, 50`, `12,5000` from a database, `1234,567`. The price is that a column of invoice numbers straight after the amount needs quotes, or another place |
| An export's rows | Numbered, in a last column | A sorted export made a genesis with other numbers in silence. Its proof could catch that only where balances differ |
| A line break in a quoted cell | Allowed, unless a separator follows it | One unclosed quote in a note swallows all later accounts |

The crate's position of a record is one line short after CRLF, and does not count the empty lines before it. So the reader ends rows at the line feed alone, and counts back from the row's end.

`tollway genesis` on 12 million rows (50,000 keys, repeated), in release builds, alternately, with 8 threads on a machine that was busy with other work. Both gave the same network.

| | Processor time of the thread that reads, s | Of all threads, s | Wall time, s | Memory, MB |
|---|---|---|---|---|
| Before | 7.2, 8.6, 7.4 | 69, 72, 66 | 17, 33, 30 | 651 |
| After | 5.9, 6.5, 5.7 | 73, 68, 68 | 27, 31, 24 | 658 |

The wall times are noise. Nine tenths of the work is outside the reading thread, so I left the reader on one.

## `fares.py`

It made `fares.sqlite` wherever it was run, so from another folder it charged every tap again. A default in the network's folder would do the same once to everyone who has an old database.
Requiring `--database` is not enough, since `--database fares.sqlite` has the same fault. So it makes a new database only at a path that does not depend on the current folder.
The words must show that: testing where the path leads let `fares.sqlite` be made once in the network's folder and again in each folder within it.

A row of totals was charged when the sheet had summed the riders' numbers too. It is now known by its label or, in any language, by having the sum of the amounts above it with the sum or count of their riders.
So one with a label in another language still passes for a fare if it sums only one row, only some rows, or a faulty one, and has a number as its rider.
A last line without a line break is still held back, since it may be half written.

## Rules

A genesis made from an export had the default fee of 1, and `join` expected that default, so nobody was told. The other rules were reset in the same way.
`proof.json` now records the rules, and both commands start from them. Each operator has its own export, so the assembler is still not trusted. For an export without rules I considered
a warning, but a fee cannot be changed later, so both fees must be given. The burn is never inherited: it is for benchmarks, and a real network of 0.1.0 most likely has it by accident.
Dropping the burn at first counted as a change of pace, so block sizes that the operators had chosen were reset too. A size now stays if it is not the one that the old pace gives.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The accounts

`accounts.csv` has the header `key,balance`, then a row for each account from 0. Account 0 collects the fees.
`tollway new-key` makes an account's key.

- With a column `account` (or `id`, `number`, `account no` and the like), rows may be in any order, and must number the
  accounts from 0 with no gap.
- Without one, any other column that has a different whole number in each row is refused, unless it counts the rows
  from 0.
- This file and the funding file of `init` are UTF-8, separated by commas, semicolons, tabs or bars. Columns may be in
  any order and case. A title, empty rows and other columns are ignored.
- Numbers are digits alone, in minor units: `1,000`, `5.00` and `1E+11` are refused.
- A row may leave out ignored columns at its end. If that lets it be read in two ways, as `12,5` can under
  `balance,zone`, it is refused. Quotes around the number settle it.
- A file that stops inside a quote or before a row's last column is refused. So is one that ends in an unquoted number
  or id with no line break after it. One that is cut between rows looks whole.
