# After `migrate` from format 1, `join` accepted no list of accounts

Found by the independent test of suspected losses. It broke O3.

**How it showed.** No follower could be added to a network that had made a payment before it was migrated.

**Cause.** `join` checks genesis against a list of its accounts, and `migrate` wrote none.

**Fix.** It writes `format-1/accounts.csv`. Run again, it adds the file to a network that an earlier release migrated.

**Cost.** None.

**Tests.** `migrating_format_1_writes_the_list_of_the_new_genesiss_accounts`.
