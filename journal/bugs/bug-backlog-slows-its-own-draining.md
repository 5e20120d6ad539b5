# On full cores a backlog slowed its own draining, and fares expired

Found by an independent tester. It broke P6.

**How it showed.** In the outside check's `starved`, five nodes share one core and are all killed twice. It kept P6 at c475940, and with the fixes since, half of the fares expired in one run.
Under a steady overload that core ordered 2,860 a second, where c475940 ordered 3,400 to 3,800 in three runs. The machine was crowded, and its cores far slower than those on which the check's rate of 6,500 was chosen.

**Cause.** There were two.

- [Clients got threads of their own](bug-requests-delay-votes.md), with more priority than execution. A backlog keeps them busy with requests, most of which are refused. Execution got a tenth of the core and took all of each interval,
  so the budget fell to its least, and blocks stayed too small to clear the backlog.
- A forwarder took back whatever missed a block. On full cores most batches do, in every lane, so it sent copies that every node checked and no block paid for. Just after an outage they were up to half of a cut.

**Fix.** The clients' threads have the priority of execution. And while blocks are behind most lanes, a forwarder takes back only what those lanes have left behind.

Dev builds, 4,500 offered a second, about 20 s each, with the threads' priority changed under the running nodes:

| Clients' threads | Ordered a second |
|---|---|
| Ahead of execution | 2,292; 2,198 |
| Level with it | 3,345; 3,841 |
| Ahead, and execution at the ordinary priority too | 3,332, with commits taking 0.9 s where they took 0.45 |

Release builds with both fixes then ordered 4,606 and 3,957, beside c475940 at 4,029 and the code without them at 2,928, two at a time on neighbouring cores.
The second fix did not show in the rate. Its test counts 119 copies of 120 without it, and none with it.

**Not yet confirmed.** On that machine `starved` itself still starved 41% of the riders' fares, since its rate is half as much again as the core carried. That is so at c475940 too, and it [needs a run on a faster core](../runs/runs-up-to-0.1.0.md#a-failure-that-is-still-open).

**Cost.** On full cores requests get a smaller part of them, also against other programs on the machine. While every lane is slow, a validator that drops or buries a forwarded transfer holds it up
for as long as those lanes are behind, and half an interval more. Neither was measured.

**Tests.** `serving_clients_goes_no_further_ahead_on_the_cores_than_execution_does` pins the priority, since a test may assert no speed. `while_every_lane_is_slow_a_forwarder_sends_no_copies_and_still_takes_back_what_was_dropped`.
