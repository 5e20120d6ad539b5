# A file from another network's backup was served as this ledger

Found by an outside reviewer. It broke A7.

**How it showed.** With one such file in `data/blocks`, a follower's feed gave the other network's transfers, and a settled payment was `unknown`.

**Cause.** Only the label named the network. A record's check depended on its file's name alone.

**Fix.** The network's id is mixed into the salt that every record is checked with. A file with no record that passes is left alone, and its blocks are a gap. Files of another
*chain* of the same network pass that check, so a start also compares the hashes wherever two files' blocks meet, and refuses a mixture by name. A run of blocks with a gap on
both sides cannot be compared until a peer fills one.

**Cost.** The data format is now 4, and a folder of format 3 is refused. A start reads one more record for each file. Not measured.

**Tests.** `another_networks_file_is_neither_believed_nor_changed` and `files_of_two_chains_are_refused_and_left_alone`.
