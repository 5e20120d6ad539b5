# While nothing could commit, blocks and open files piled up without bound

Found by an outside reviewer. It broke P1, D1 and R2.

**How it showed.** A liar voted to notarize and never to finalize, while one validator was down. Recovery then took minutes, a low limit on open files ended
nodes at every start, and after 4,096 blocks the certified ones at the bottom could never be proved again. Long terms changed nothing: in simulation 1,049 blocks piled up in 200 s.

**Cause.** Nothing bounded the run of uncommitted blocks, and the engine keeps a file open for each view since the last finalization.

**Fix.** No block gets a vote if 32 of its ancestors are uncommitted. That alone would halt the chain, since it takes a later view to commit them. So each new leader then proposes the last
block again, and a finalization of that repeat commits the run (`core/voter/repeat.rs`). Clients verify it as they do any other. Only 64 files of the journal stay open, and any other
is opened for each use (`node/few_files.rs`). On real processes, after 15 minutes without a commit and with a limit of 400 open files, all four restarted and went on in 4 s.

**Cost.** The rules of voting changed, so all validators need the new program. A finalization's view can be later than its block's. A chain whose commits trail by 32 blocks now waits for them.

**Open.** The engine forgets a view only at a finalization, and it would be unsafe to drop its votes sooner. So while terms end and nothing commits, it keeps one more small file and its memory about every 2 s
(112 in 200 s, in simulation), and a restart reads them all. Resting between terms was considered. A short rest only divides that rate, and a long one delays recovery by as much.
`known_bug_the_engine_keeps_every_view_for_as_long_as_nothing_commits` shows it.

**Tests.** `a_long_failure_to_commit_piles_up_neither_blocks_nor_open_files` and `validators_that_restart_just_as_a_repeated_block_commits_go_on`, in simulation with the lie `no-finalize`.
