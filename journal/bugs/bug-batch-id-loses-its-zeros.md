# An order was paid again once its id had lost its zeros

Found by an independent test of the commands. It broke C9, C10 and O12.

**How it showed.** A batch paid `000123`. Saved by a spreadsheet and run again, it paid `123`.

**Cause.** Both are sound ids, and a batch saved nothing by which to connect them.

**Fix.** Before it pays, a batch notes what a spreadsheet would make of each id that reads as a number. A later batch with that spelling, time and terms is refused. No id is hashed differently. Refusing all ids with leading zeros would have made their users rename orders, and looking up every spelling would take some 15 look-ups for each numbered order.

Notes stay on one machine, and `pay --order` and 0.2.0 write none. So a batch also reads the feed of its orders' time, keeps the payments that have a row's terms, and hashes for those rows the ids that they may have had.

A later test of the clients paid `123` first and `000123` second, in a batch and in `fares.py`, and `="000123"` before `000123`. It also found that `fares.py` knew no decimals, signs or rounding. Both programs now look in both directions, with the same spellings, and refuse such a formula. That refuses a later batch of consecutive ids of over 15 digits, if time and terms are the same (`known_bug_long_ids_that_follow_one_another…`). Taking the last zeros of an id for its own, where a neighbour had kept its digits, cured that. The independent test of that change then paid an order twice, so it was undone (`a_whole_long_id_does_not_excuse_a_cut_one_beside_it`).

**Cost.** Such a batch needs a folder that it can write, and its note stays until it is removed. A batch whose ids are numbers reads the ledger before it pays, for up to 15 s on a busy chain. Where it cannot finish, as on a private network without the scope `ledger`, it warns and has only its notes: to refuse would bar every numbered batch there. The feed is one node's word.

**Tests.** `a_batch_is_refused_once_a_spreadsheet_has_changed_an_id_that_it_paid` and `a_batch_is_refused_though_the_unchanged_id_was_paid_elsewhere`, and `test_a_tap_that_a_sheet_changed_is_not_another`. `known_bug_a_batch_that_may_not_read_the_ledger_knows_an_id_that_was_paid_elsewhere` shows what remains.
