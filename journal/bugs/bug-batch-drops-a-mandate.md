# `pay --batch` ignored columns that name a mandate

Found by an independent test. A column such as `mandate_payee` or `daily_cap` was taken for a note, and the account was opened with no mandate.

**Cause.** Only `mandate_to` and `cap` were among the headings that name a term.

**Fix.** So is any heading with `mandate` or `resets_at` in it, and `per`, `daily_cap` and `lifetime`. `period` may well be a note, and means nothing without one of the others.

**Test.** `a_mandate_in_a_column_is_not_dropped_in_silence`.
