# One fair queue, and a paced lane

**Problem.** After a burst at 1.6 times what the network can order, the worst wait was twice what first in, first out would
give, and a light client waited with everyone else. The backlog sat in the lanes, which know nothing of clients, and a full
gateway gave a free place to whoever came next ([starved-cores.md](starved-cores.md#why-p6-breaks)). Seven mechanisms each
guarded one side of this, and a transfer could come back from the lane in three ways.

## What was chosen

- **The backlog waits at the gateway,** in a deficit round robin by address, connection, and riders or hot sender. A second
  queue of the same type schedules signature checks.
- **The lane is paced.** At a part e of the interval it may hold (e + 1/4) of its share of a block.
- **A flow is served, and admits, by earliest expiry.** Transfers that expire later than a newcomer count for a quarter against it.
- **Nothing accepted is evicted.** Evicting the newest would be simpler, but "accepted" would no longer mean "ordered or expired".
  The price is that a new transfer which got in can wait there for the whole backlog.
- **A sender is hot by what it offers,** refused or not. By what it has queued, a service that started during a flood of riders
  would never get its first transfers in. This was reasoned, and not run.
- **Waste is a debt of the address.** Each own batch remembers who brought each transfer, so a copy is always blamed. Before, that
  needed its original to be in the very last block.

## Measured

One box, a tenth of the scale: blocks of at most 8,500 and no burn, 9,000/s for 2 s and then 27,000/s for 12 s, beside a second
client at 200/s from the same address. 16 validators of one thread, one run a row. Other work shared the 32 cores, so the load average
is given. Above 100 it decides the light client's wait, and those rows rank nothing.

| | Certified a second | Worst wait, s | In order, s | Light p99, s | Load |
|---|---|---|---|---|---|
| Old gateway and old client | 16,108 | 13.3 | 9.8 | 4.75 | 100 |
| Old gateway, new client | 16,531 | 10.1 | 8.4 | 3.36 | 114 |
| **As chosen** | 16,725; 16,722 | 7.9; 7.9 | 7.8; 7.8 | 0.71; 0.72 | 15; 67 |
| Served by expiry, but a free place goes to the next comer | 16,730; 16,724 | 10.0; 9.8 | 8.1; 7.8 | 0.71; 0.71 | 10; 38 |
| A plain window of 1.25 blocks, not paced | 16,438 | 9.4 | 9.0 | 1.71 | 129 |
| A head start of 0.1 | 14,651 | 11.2 | 10.3 | 2.55 | 132 |
| A head start of 0.5 | 15,071 | 9.9 | 9.3 | 3.35 | 147 |
| A queue of one block | 15,234 | 9.3 | 9.2 | 2.25 | 144 |
| A queue of four blocks | 16,749 | 8.3 | 7.8 | 0.76 | 103 |

With four validators and a burn of 100 µs in place of the cap, it gave 18,126 a second, 6.5 s against 6.3 s, and 0.70 s. The old
gateway gave 12,781, 16.7 s against 16.4 s, and 4.3 s, at a load of 38 against 28. These rows were run before the steps described below.

So admitting by expiry is worth a quarter of the worst wait, and a deeper queue gains nothing. The head start was not settled by these runs.

On 16 machines of 8 cores, at full scale, the worst wait was 1.07 or 1.08 times first in, first out in all four runs, and the light client's p99 was 941 to 997 ms
([performance.md](runs/figures-up-to-0.1.0.md#overload)). That is far above the 0.71 s here. The cores there are full: a block took a mean of 158 to 172 ms from its time to its commit, and
the budget that one node reported was 115,000 where blocks held about 93,000. We did not find out how much each of those costs.

## What failed

- **Sending a batch only once.** The old gateway sent a transfer again three blocks after it seemed to have left the lane. We dropped that as a second way back, and waited until every
  pool had dropped the batch, after 18 blocks. But nodes that were down or cut off never get a batch, and a client's retry only finds it pending. Three seeds in 5,000 broke P6, and
  on separate machines a transfer was ordered 9.3 s after its partition had healed. Now the same batch goes once more after three blocks, which costs no room in the lane.
- **Taking whatever the other lanes leave at this moment.** Their batches are large and in transit, so just after a block every gateway
  saw free room and took it. With four validators the light client's p99 was 1.14 s, in spikes of 1.5 s. With the last block counted too it was 0.70 s
  twice, though on a quieter machine.
- **Dropping the old gateway's steps.** A flood that reached four idle gateways at once put four blocks in the lanes, and on a very busy machine 31 of the
  fairness test's 40 fares expired. Repeated on two cores, the budget then fell from 978 to about 200 and 15 expired. With steps none did. The step was then a quarter
  of a budget, or an equal part, in a quarter of an interval, until attack 4 below.
- **Letting a late block make room for two.** With steps, 2 of 40 fares still expired in one run on a machine with several times more work than cores. On two
  cores the lanes had gone from 730 to 1,800 during one late block, mostly other gateways' and just as the budget fell. Room now stops growing at 1.5 blocks.
- **Not counting batches over three blocks old.** It was meant for batches that too few nodes got, but in that run it let a slow lane grow from 570
  to 1,113. Now the lane must have stood still.
- **Waste charged only to a flow's turn.** Dropped on paper: a round robin serves a lone debtor at once, and copies do their harm in calm. Hence a debt
  that outlives the turn. Half of the window for all debtors went with it, until attack 2 below.
- **No pauses for a sender that races twenty gateways.** With a window alone the lanes carried 3.2 times what was ordered, and with pauses 2.1. Connections
  and addresses are free to such a sender, so its throttle stays a mechanism of its own.

## Attacks

Someone who had not written the mempool beat it in nine ways. All but 7 and 9 are in `crates/core/src/mempool/tests/attacks.rs`.

| | Attack | What closed it |
|---|---|---|
| 1 | A lying gateway submits a fare everywhere first, in a flow that it keeps full of earlier expiries. The owner's submission was only a repeat, and the fare waited 98 blocks | A repeater is remembered. After each block the transfer goes in its flow too, once for each retry |
| 2 | Copies from one address fill half of the window, and one forgery makes the till's address a debtor, which then gets none of it | Debt no longer closes the lane. An address holds no more of the window than it leaves free, plus what the last block named of it |
| 3 | Each fresh address halves the window for 16 blocks: eight left 4 of 1,024 | The same |
| 4 | A burst at 16 gateways at once goes straight to the lanes | A gateway sends its equal part in a quarter of an interval, or its part of the last block, or three times what the others have seen |
| 5 | What a block has made unpayable is still spread from the queue: 2,000 of 2,000 | A transfer that has waited through a block is judged as it leaves the queue |
| 6 | Forgeries on 600 connections fill the check queue to eight times its depth, and a till at that address is refused | A request must fit its share whole, and a new flow starts by owing for its first item |
| 7 | 60,000 one-row requests from one address delay another's, in the channel to the mempool's task | An address may have 2,048 there. The check queue also ignores expiries, which nobody has validated yet |
| 8 | Rows that a pending transfer rules out have their signatures checked, again and again | They are refused first |
| 9 | Each waiting request holds about 14 KB | Its two channels allocate nothing in advance, and 7 bounds their number |

Four validators, or eight for the burst, in test builds on 16 shared cores, at load averages of 12 to 27. The till pays ten times a second.

| Attack | Before: the till's p50 and p99, ms | After |
|---|---|---|
| 6 | 10,871 and 25,647, and 28 of 60 never | 1,111 and 1,568, and all 60 |
| 7 and 9 | 1,222 and 2,004; the gateway peaked at 1,045 MB | 572 and 1,270; 305 MB |
| 4, p99 of three runs | 849, 823, 834 | 1,985 (during a build), 701, 618 |
| 1, from an address in debt | 260 and 507 | 247 and 516 |

The last row did not reproduce the attack, which had given a p99 of 27 s on a far busier machine. The test in `crates/rig/tests/load/fairness.rs`
does: it failed three times of three before. Two pairs of runs at 90,000/s were swamped by other work (p99 842 and 4,419 ms before, 1,321 and 3,811 after), and show nothing.

These were dropped on paper:

- **Giving a transfer to its last repeater, or pushing it in that flow only once.** The attacker repeats too, or has it in a doomed batch when the owner asks.
- **The window's rule without the last block.** One honest address would get 60,000 of a lane among four validators, and 400,000/s needs more.
- **Charging the address for 8.** An honest sender at the end of its reserve would put its address in debt.
- **Judging at the queue's exit in place of the sender's throttle.** A race through many gateways happens within one block, which no judgement can see.

The price of 4: late in an interval, a burst at one gateway of 16 gets a sixteenth of the next block, where it got a quarter. That gateway sees exactly what it would see in the attack.

### A second round

Another attacker beat those defences in four ways, of which 13 is still open. The tests are in `attacks.rs`, and for 12 in `crates/node/tests/api/connections.rs`.

| | Attack | What closed it |
|---|---|---|
| 10 | Attack 6 again. The nth connection gets 1/n of the depth and the earlier ones keep theirs, so 2,000 queued 262,151 forgeries. That is all that an address may have, and its till was refused | An address that holds x times the depth gets shares of 1/x the size. Other addresses keep theirs |
| 11 | One parked transfer, repeated from four addresses: 342,436 repeats were visited after every block, for 160 ms in a test build | Each fair queue has its own capacity. For repeats it is twice the depth, where it was 32 times |
| 12 | One address took every permit to watch a transfer, and all look-ups and repeats were refused. On real nodes none of 30 fares, submitted first by the attacker, got a certificate | Watched repeats have a quota by address. Look-ups already had one, and no longer share a bound with them |

12 was the worst, and the old gateway had it too. With the quota all 30 fares were certified, at a p99 of 457 ms. The other two harmed no till on real nodes: 10 did not
reach the refusal there, and 11 cost 0.17 cores against 0.03. Their fixes were run only against the tests.

Two were dropped on paper. For 10, taking the excess off the depth leaves shares of one transfer. For 11, remembering a caller once for each transfer
bounds nothing, since connections and parked transfers are both free.

## Room that one sender takes from the others

**Problem.** With `simulate --overload --seeds 7500050`, a client with 40 senders had a worst wait of 21.1 blocks, where oldest first would have given 16.7. The verdict allows 4 more.

A trace of every request showed that the 13 longest waits were all of one sender, at one gateway. The client had happened to send much of that sender's backlog there. A flow could take
whatever room the others left, so that sender's flow grew to 29 transfers. But it got only an equal part of the turns, a few transfers a block, so they waited 10 blocks in a
queue that is meant to be two deep. Room that others leave says nothing of the turns that they leave: a flow that is refilled as it is served holds little, and uses every turn.

The lane's pacing had no part in it. With all of a connection's hot senders in one flow, and the same lane, the wait was 17.3.

| Who is admitted | Blocks beyond oldest first, in that seed | In 96 seeds of its plan: mean; worst |
|---|---|---|
| Anyone below the depth. Then an equal part, or what the others leave | 4.4 | 2.2; just over 4 |
| The same, with turns of one transfer | 3.5 | |
| Anyone below the depth. Then an equal part | 1.4 | 2.0; 3.7 |
| Always an equal part | 0.7 | 1.4; 2.8 |
| **Anyone below half the depth. Then an equal part** | 1.1 | 1.4; 2.2 |

One flow for all hot senders would let one of them starve another. With always an equal part, many light clients would get a bulk client refused by a queue that is almost empty.
Half the depth is what the next block takes, whoever brought it. Blocks stayed as full: 97% or more in that plan. With one bulk client beside 60 light payments a block, the least of 16 seeds
was 97% before and after, and with one hot sender 91% and 92%. It has not been measured on separate machines.

Our first guess was the client, whose backlog keeps hot senders and riders apart. The trace showed that it had resent those transfers in their turn.

## Still open

- Room in a flow is counted by walking up to 470 steps of expiry, for each row that comes to a full queue.
- Attack 13: an address is charged for the transfers that it holds in the lane, but the window is charged at least 236 for a batch among four validators. So 36 copies a block,
  sent one at a time, left 52,032 of 120,000 free in a table test. Charging a refused batch's whole cost to its addresses has not been tried.
- The price of 11: an attacker needs only 16,384 repeats to have its own address refused more, and about 15 addresses to have everyone refused.
- Attack 8 remains at one fee for a request, and a till at an attacker's address waits for up to one round of its requests: see [threats.md](../docs/design/threats.md).


The fairness test fails on a starved machine. At a load average of 280, four runs at once lost 37 to 40 of their 40 fares, and in one the bulk
clients got only 38 ordered in 10 s. Those runs had no control. At about 150, side by side on two cores each, this gateway lost none and held at most
1.5 budgets in the lanes, while the old one lost 3 and held 3.7. What is in a lane when the budget collapses still drains first.

Pinned to four cores it passed five times of five, with a smallest share of 0.85 to 0.99 against the 0.8 that it demands. On 16 cores with twice the burn, and
so a steady budget of 465, that was 0.87 and 0.92. Below four the cause is the first budget, which supposes that each validator has its cores to itself:

- **On one core** it is 978 where 100 would be right. The first full blocks took 10 s to execute, and only three more were committed meanwhile. No queue can get a fare through that.
- **On two** it falls from 978 to 215, and every fare is served. But the queue has taken 3,000, and since nothing is evicted it is still draining after 30 s. Five of six runs had unequal shares in that time.
  The guess that clients avoid nodes which look slow is not the whole cause: with that turned off, one run of two still failed.
