# One address with five connections shut the feed and pages of blocks

Found by an independent tester. It broke S1.

**How it showed.** Four connections looked up expired transfers without a pause. A fifth asked for `/v1/activity` 1,500 times, and then for 8 pages of the feed. A reader at another address got no page in 150 s.

**Cause.** Each page held one of the 8 turns for pages while it waited for the cores, behind all that its own client had asked for.

**Fix.** Work that holds a turn waits in any other queue as an address of its own, so for one round of addresses at most.

**Cost.** Pages that are being made count as up to 8 addresses at the cores and the disk, even if one client asked for them all. Not measured.

**Test.** `work_that_holds_a_turn_does_not_wait_behind_its_callers_backlog_in_another_queue`.
