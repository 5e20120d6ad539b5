# While nothing could commit, blocks and open files piled up without bound

Found by an outside reviewer. It broke P1, D1 and R2.

**How it showed.** A liar voted to notarize and never to finalize, while one validator was down. Recovery then took minutes, a low limit on open files ended
nodes at every start, and after 4,096 blocks the certified ones at the bottom could never be proved again. Long terms changed nothing: in simulation 1,049 blocks piled up in 200 s.

**Cause.** Nothing bounded the run of uncommitted blocks, and the engine keeps a file open for each view since the last finalization.

**Fix.** No block gets a vote if 32 of its ancestors are uncommitted. That alone would halt the chain, since it takes a later view to commit them. So each new leader then proposes the last
block again, and a finalization of that repeat commits the run (`core/voter/repeat.rs`). Clients verify it as they do any other. Only 64 files of the journal stay open, and any other
is opened for each use (`node/few_files.rs`). On real processes, after 15 minutes without a commit and with a limit of 400 open files, all four restarted and went on in 4 s.

**Cost.** The rules of voting changed, so all validators need the new program. A finalization's view can be later than its block's. A chain whose commits trail by 32 blocks now waits for them.

**The journal itself** still grew by a file, and its memory, every 2 s: 43,000 in a day, each to be read at a restart and removed afterwards. The engine forgets a view only at a finalization. Nor can terms just stop: to two honest validators,
a liar that never finalizes beside a crashed one looks the same as an honest one that needs a new term beside a silent liar. So after 64 terms without a finalization, terms double in length with every 16 more (`core/leaders/rest.rs`).
By that rule a day leaves about 230 terms of two files each, and a century under 1,000. When a validator begins to vote again, a round of terms has the usual length.

An independent tester broke the return. A restarted validator used up its round of short terms while it ran through the old ones, so three honest voters waited 130 s after an outage of 45 minutes.
Now only a term in which it spent some time counts (`the_terms_that_a_restarted_validator_runs_through_do_not_use_up_its_round`).

That costs availability in one case. If such an outage ends with no validator coming back, say because a liar relents, each term that is still needed takes about a twentieth of the outage. Restarting any validator ends that wait.

**Tests.** `a_long_failure_to_commit_piles_up_neither_blocks_nor_open_files` and `validators_that_restart_just_as_a_repeated_block_commits_go_on`, in simulation with the lie `no-finalize`.
So is `the_vote_journal_levels_off_while_nothing_commits_and_a_return_ends_the_wait_at_once`, which replaces `known_bug_the_engine_keeps_every_view_for_as_long_as_nothing_commits`. `rest.rs` has the century.
