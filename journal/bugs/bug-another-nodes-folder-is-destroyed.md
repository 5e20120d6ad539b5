# One start on another node's data folder destroyed it

Found by an outside tester. It broke R8, D2 and D5.

**How it showed.** Two validators ran for seconds on each other's folders, and got their own back. Each had deleted the other's vote journal,
and the chain never went on. A validator that was started on a follower's folder pruned the only copy of the history. A stray name in
`data/votes` also cost a validator its journal.

**Cause.** A folder named only its network. The fence recognized another validator's journal, and deleted it as damaged.

**Fix.** `data/owner` names the node's key, and is checked before anything is written. In a folder from before that label, another validator's
journal stops the node, and the label is written only after that check (`a_validator_does_not_label_a_folder_that_has_anothers_journal`). A journal that is damaged or old is copied to `data/votes-set-aside-N` before it is removed, all but files whose
header is unreadable. Stray names are passed over.

**Cost.** To restore one follower's backup as another follower, the operator removes `data/owner`. A folder without a label becomes the first
node's that starts on it, so a follower's is safe only once that follower has run with this program. Journals that were set aside stay until the
operator removes them. Speed was not measured.

**Tests.** `a_node_refuses_anothers_folder_before_it_changes_anything`, `stray_names_do_not_cost_a_validator_its_vote_journal`,
`another_validators_journal_stops_the_node_and_stays_as_it_is` and `a_journal_that_this_engine_did_not_write_counts_as_empty`.
