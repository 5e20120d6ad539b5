# Disks that were slow, but worked, stopped payments

Found by an independent tester, and again by another after the first fix. It broke R2, P6 and R5.
[One backoff](../one-backoff.md) has since replaced the timing of disks that is described here, and closed both cases that were left open.

**How it showed.** With syncs of 220 ms on all four validators, or of 300 ms on one while another was down, nothing committed. Once that was mended, blocks were all empty from about 400 ms,
and nothing committed if every sync suddenly took 500 ms or more. Every status said `voting`.

**Causes.** A view takes 9 to 14 syncs, and four things did not allow for that.

1. The engine's own timeout was fixed at an interval and 1.5 s.
2. The leader's bound timed a sync only after a notarization. If none fitted in the bound, it never learned.
3. A validator knew only of its own disk, so the quick ones evicted every leader for a slow one's votes.
4. A batch is born at the time of the last committed block, and a cut is made before its parent commits. With blocks 4 s apart, every batch had expired by the first cut that could name it.

**Fix.** Each validator times every sync of its vote journal, and gives the median in its answers for the lease. The bound and the engine's timeouts are at least two views on the slowest disk of the quickest quorum,
a figure that liars cannot raise above an honest validator's. Liars can hide a needed disk by withholding their votes, so a slower one is believed by steps once honest leaders have failed too (`core/leaders/credence.rs`).
A leader whose blocks are a batch's lifetime apart lets the parent commit, and gateways write again, before it cuts. For delays of other kinds the engine's timeouts still double while terms end and nothing commits (`patience.rs`).

On real processes, with the default rules:

| Syncs | Blocks apart | `tollway pay` |
|---|---|---|
| 400 ms on all four | 5.7 s | 4 of 4 |
| 500 ms, 1 s and 3 s on one, with another down | 5.4, 9.4 and 27 s | 4 of 4 each, but with 3 s only about 4 of 10 in later runs |
| 600 ms on one, with a liar that casts no votes | 6 s | 5 of 5 |
| 1 s on all four | 13 s | 5 of 5 |
| 2 s on all four | 27 s | 2 of 4. The others expired unpaid |

A transfer has to outlive the wait for the next cut. `pay` signs for 15 s, the clients for 30 s, and genesis allows 60 s by default. Syncs of over 5 s are not allowed for.

**A bug that this fix caused.** A third tester found that with syncs of over 125 ms a leader could censor, or commit empty blocks, for its whole term: the bound was longer than a batch lives, and each
batch that was written again had a new clock. On such disks a lane is now overdue once its owed batches have expired three times in a row under one leader. A lying gateway can use that to have an honest
leader replaced, about every 15 s, and only on such disks. The test is `a_leader_that_censors_is_replaced_though_every_disk_is_slow`. [A leader can still ration a lane](bug-slow-disks-let-a-leader-ration.md).

The same tester found that a leader which died just after a spell of 3 s syncs was waited for for 73 s. A validator's own syncs now add at most 1.5 s to how long a leader may be silent,
and a silent leader's last block is waited for no longer than that: `a_dead_leader_is_soon_evicted_though_the_last_syncs_were_very_slow`.

**A liar that withholds only its votes to finalize** still stopped payments, beside one slow honest disk. Views ran ahead of the slow validator, which has to finalize each in turn, and batches expired meanwhile.
A *less* slow disk was worse: its late finalizations kept coming, each began the count of failed terms afresh, and so it was never believed. Two rules mend that:

- Within its term a leader builds on at most one block that is not finalized (`awaited_view` in `core/proposer.rs`).
- A term has failed unless it had a quick finalization, or lasted 32 views.

| Syncs on one disk | First payment after the fault began, before | Now |
|---|---|---|
| 200, 300 and 400 ms, simulated | None in 150 s | 7 to 18 s |
| 600 ms, simulated | 58 to 178 s | 25 to 27 s |
| 2 s, simulated | 212 s or more | 122 s |
| 600 ms, real processes on crowded cores | 293 s | 98 s |
| The same, with the disk slow before the liar began | None in 415 s | 132 s |

**Left open:** that first pause, in which fares expire. About eight terms fail in the 6 s before the slow disk is first believed, and the engine makes the slow validator sync its way through each.
Believing it after 2 s was tried. In simulation that saved from nothing to two fifths of the pause, and it would let liars on quick disks earn a long bound more easily, so it was not kept. Nor was stretching the slow validator's
own timeouts, which saved nothing. From reading, a liar that leads under the long bound can also run ahead on purpose, by up to 32 blocks, and so bring such a pause back in its turn.
`payments_pause_as_a_liar_that_never_finalizes_first_meets_a_very_slow_disk` showed the first pause.

**Also left open,** and found by an independent tester: a liar that withholds only its votes to *notarize*. Every block then needs the slow disk, but its finalization is quick, which ends the belief in that disk.
So terms fail until it is earned again, block after block. No fix was tried. The time to a notarization cannot simply stand in, since a lying leader controls it.
`payments_go_on_while_a_liar_never_notarizes_and_an_honest_disk_is_very_slow` shows it.

**Cost.** The answer between peers has two more bytes, so all nodes need the new program. Nothing changes while a quorum syncs in under about 20 ms. Beyond that a leader that stalls on purpose keeps its term
for up to 32 syncs. A dead one is passed over as soon as before. If over f whole terms fail for another reason while a liar claims a slow disk, its ally can hold one term up for 8 s, or after more such rounds for up to 160 s.
Terms whose finalizations all took over half a second now count as failed for that. A leader that misses two finalizations in a row now waits for one. What that costs on quick disks was not measured.

**Tests.** In simulation: `payments_go_on_while_every_sync_takes_a_second` (once `known_bug_payments_stop_while_every_sync_takes_a_second`), `payments_go_on_while_every_quorum_has_a_very_slow_disk`,
`payments_go_on_while_a_liar_casts_no_votes_and_an_honest_disk_is_very_slow`, `payments_go_on_while_a_liar_never_finalizes_and_an_honest_disk_is_very_slow` (once `known_bug_payments_stop_while_…`),
`payments_go_on_while_a_liar_never_finalizes_and_an_honest_disk_is_a_little_slow` and `every_gateway_is_served_and_the_leader_stays_while_a_quorum_needs_a_disk_that_takes_seconds`. The simulated disk makes
fewer syncs in a view than a real one. Tables are in `core/leaders` and `core/sync/freshness.rs`.
