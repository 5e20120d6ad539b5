# Disks that were slow, but worked, stopped the chain

Found by an independent tester. It broke R2.

**How it showed.** With syncs of 220 ms on all four validators, or of 300 ms on one while another was down, nothing committed for as long as the disks were slow.

**Cause.** A view takes about nine syncs. The leader's bound grew to allow for that, but the engine's own timeout was fixed at an interval and 1.5 s, and ended every term first.

**Fix.** Once three terms have ended and 6 s have passed without a commit, a validator doubles the engine's timeouts, up to four times their length (`core/leaders/patience.rs`).
They halve after 16 quick commits. The engine cannot be told so, and its voter is given a slower clock instead. They do not follow the bound, since a fast validator does not know of another's slow
disk, and liars can raise the bound.

**Cost.** After such a spell the backstop, and the repeating of a lost vote to end a term, are up to four times slower for some seconds.

**Open** for disks that are slower still. On real processes, payments went on with syncs of 220 ms on all four, and of 300 ms on one that was needed. An independent tester then found two limits. `known_bug_payments_stop_while_every_sync_takes_a_second` shows the harm:

- From about 400 ms, blocks are 4 s apart, so every batch expires before a cut can name it. Blocks commit, all empty, and payments expire.
- If every sync suddenly takes 500 ms or more, every leader is evicted before any vote's sync is timed, so the bound never grows enough, and nothing commits.

The simulated disk makes fewer syncs in a view, so its test passes at 600 ms.

**Tests.** `payments_go_on_while_every_quorum_has_a_very_slow_disk`, in simulation, and a table in `patience.rs`.
