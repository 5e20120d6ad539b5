# `status` and `spare` allowed a wipe that stopped the chain

**Found by** the independent test of the operator's tools, 3 times of 3 in each of two ways.

**How it showed.** While a removal from four to three was pending, `status` allowed a stop and a wipe, and `spare` was 1. Among two or three validators `spare` was 1 or 2.
A wiped validator votes again only after a quorum has gone on without it. There was no such quorum, so nothing was paid again.

**Cause.** `spare` counted holders of history and no votes. The count of voters knew only the sitting committee.

**Fix.** One function, `spare_voters`, gives voters less quorum in the tightest of the sitting and the recorded committees. A joiner counts if it answered the last poll.
`tollway_validators_voting`, and so `status` and `QuorumAtRisk`, lead the quorum by that number. `spare` in the status is at most 0 unless it is 1 or more.

`spare` is not capped by the number itself: among five or six that would hide how well the history is held, and wipes go one at a time. `tollway_history_spare` still counts history alone, since `HistoryAtRisk` compares it with the disks that may be lost.

**Cost.** During the notice of a change that leaves less to spare, the metric is below the number that vote. `spare` falls to 0 while too few vote, even if all answer.

**Tests.** `no_stop_or_wipe_is_allowed_that_the_next_committee_or_one_of_three_could_not_spare`, `the_committee_that_can_spare_fewest_decides`.
