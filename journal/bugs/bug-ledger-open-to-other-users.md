# Any user of the machine could read a private ledger

It broke S7.

**Cause.** Blocks, shares, statements, exports and the first balances took their modes from the umask.

**Fix.** The node, `export`, `export-state`, `backup` and `restore` add 077 to the umask, which covers the files that libraries make too. `genesis` and `init --private` close the two files of accounts. At each start a private node closes `data`, `shares`, the first balances and what a migration kept. Of a folder that it does not own, or that has the sticky bit, it closes its own entries.

**Not chosen.** One umask for the whole program would also close genesis, cards and changes, which are made to be passed on. `progress` tells nothing of the ledger, and may link to a folder that is shared.

**The keys.** For a while `accounts.keys` was left as it was found, since closing it locks out another user's node that shares the network's folder. But it tells whose each first account is, so a start closes it again.
A node cannot see which other users need the file, so no list of readers could spare them. They get an upgrade step, and an error that repeats it. A node can only warn of a file that another user owns.
See `a_private_node_closes_the_first_accounts_keys_and_another_users_node_is_told_to_copy_them`.

**Cost.** A job of another user's that read these files needs a change.

**Tests.** `no_other_user_can_read_what_is_written_of_a_private_ledger_whatever_the_umask` and `a_private_node_closes_the_folders_that_it_finds_open_and_leaves_a_shared_one_shared`.
