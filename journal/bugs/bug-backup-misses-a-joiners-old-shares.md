# `backup` exited with 0 for a joiner that had lost its oldest shares

Found by the independent test of the operator's tools. It broke D30.

**How it showed.** Five validators became four, and later five. The joiner lost its shares of the first blocks, and a first backup said nothing.

**Cause.** The backup required only the newest unbroken stretch of heights for which the node has a seat. This joiner has none between the two changes.

**Fix.** It requires every run of heights in which the node has a seat. It costs nothing.

**Test.** `a_joiner_must_have_the_shares_of_every_run_in_which_it_has_a_seat`.
