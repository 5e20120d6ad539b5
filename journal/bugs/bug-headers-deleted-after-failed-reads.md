# Three failed reads at a start deleted a sound `data/headers`

Found by the independent test of the core. It broke D17 and P8. Shares are read only against headers, so once every node had lost the file, no sealed payment could be proved.

**Cause.** A failed read of the runtime's header counted as damage, and the cure for damage was to delete the file. The three attempts had no pause between them.

**Fix.** Opening is tried for 5 s. A damaged header is written again, as for blocks. A file that still does not open is renamed into `data/headers-set-aside`, and the node goes on with a new one. It fills that from the old file whenever that reads well, as it does from its log and its peers.

**The same mistake elsewhere.** A failed read deleted block 1's proof and saved proofs of misbehaviour. They stay until there is one to put in their place. A `choice` took an unreadable header for no commit, and is refused until the file can be read.

**Cost.** A start on such a file takes 5 s longer, and the old file takes room until an operator removes it.

**Tests.** `a_node_goes_on_while_its_headers_are_unreadable_and_has_them_again_once_they_are_not`, `damage_to_the_start_of_the_file_of_headers_loses_none` and `no_file_is_lost_whichever_of_a_folders_first_reads_fail`.
