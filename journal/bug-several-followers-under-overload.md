# With several followers, overload holds up light clients

**Open.** It breaks P6 and C6. Every fare is still certified.

**How it showed.** Two overloaded seeds failed once the simulation had handovers, so overload was taken out of those seeds, and the handovers were blamed.

**It is the followers.** Seeds 219 and 299 fail with three joiners, although no validator ever changes in them. A joiner is a follower until it joins, and no other seed has more than one follower.
With no change of any kind:

| Validators, followers | Verdict | In blocks | Seeds that fail |
|---|---|---|---|
| 7, 1 | A light client waits at most 3 blocks | 2.0 and 2.2 | 0 of 2 |
| 7, 4 | The same | 3.7 to 5.7 | 10 of 10 |
| 4, 4 | A bulk client's worst wait is at most 4 blocks over that of first in, first out | 3.9 to 7.5 | 7 of 8 |

Where the transfers wait has not been traced.

**A wrong guess.** A plan with handovers all through the overload made light clients wait 11 blocks. But its operators also raise fees at short notice, and with those changes alone the wait was 7 blocks.
So what a handover itself costs under overload is not known.

**Tests.** `known_bug_light_clients_are_served_promptly_under_overload_with_four_followers` and `known_bug_a_backlog_drains_oldest_first_with_four_followers`.
