# A file from another network's backup was served as this ledger

Found by an outside reviewer. It broke A7.

**How it showed.** With one such file in `data/blocks`, a follower's feed gave the other network's transfers, and a settled payment was `unknown`.

**Cause.** Only the label named the network. A record's check depended on its file's name alone.

**Fix.** The network's id is mixed into the salt that every record is checked with. A file with no record that passes is left alone, and its blocks are a gap. Files of another
*chain* of the same network pass that check, so a start also compares the hashes wherever two files' blocks meet, and refuses a mixture by name.

An independent tester then copied an earlier chain's backup in below a gap, where no hashes meet, and it was served. So each run of blocks below a gap is now compared with
the [headers that lead down to it](bug-returning-node-joins-another-chain.md) from the newest block, and the node stops if they differ. A follower that lacks those
headers 3 s after its start serves its blocks meanwhile, as one that runs alone has to.

Filling the gap could also join the two chains: headers that ran on below it were skipped as already stored, and never compared. A tester saw that in one run of nine, 50 ms
before the other check stopped the node. They are now compared before any is stored.

**Cost.** The data format is now 4, and a folder of format 3 is refused. A start reads one more record for each file. A follower with a gap serves up to 3 s later. Not measured.

**Tests.** `another_networks_file_is_neither_believed_nor_changed`, `files_of_two_chains_are_refused_and_left_alone` and
`a_follower_refuses_an_earlier_chains_backup_below_a_gap`, with its twin for a fork. Also `another_chains_blocks_below_a_gap_stop_the_node` and `a_gap_is_not_closed_over_another_chains_blocks`.
