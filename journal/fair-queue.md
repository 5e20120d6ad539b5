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

## What failed

- **Taking whatever the other lanes leave at this moment.** Their batches are large and in transit, so just after a block every gateway
  saw free room and took it. With four validators the light client's p99 was 1.14 s, in spikes of 1.5 s. With the last block counted too it was 0.70 s
  twice, though on a quieter machine.
- **Dropping the old gateway's steps.** A flood that reached four idle gateways at once put four blocks in the lanes, and on a very busy machine 31 of the
  fairness test's 40 fares expired. Repeated on two cores, the budget then fell from 978 to about 200 and 15 expired. With steps none did. A gateway now sends at most a quarter
  of a budget, or its equal part, in a quarter of an interval. So only a burst of that size is sure of the very next block.
- **Letting a late block make room for two.** With steps, 2 of 40 fares still expired in one run on a machine with several times more work than cores. On two
  cores the lanes had gone from 730 to 1,800 during one late block, mostly other gateways' and just as the budget fell. Room now stops growing at 1.5 blocks.
- **Not counting batches over three blocks old.** It was meant for batches that too few nodes got, but in that run it let a slow lane grow from 570
  to 1,113. Now the lane must have stood still.
- **Waste charged only to a flow's turn.** Dropped on paper: a round robin serves a lone debtor at once, and copies do their harm in calm. Hence a debt
  that outlives the turn, and half of the window for all debtors.
- **No pauses for a sender that races twenty gateways.** With a window alone the lanes carried 3.2 times what was ordered, and with pauses 2.1. Connections
  and addresses are free to such a sender, so its throttle stays a mechanism of its own.

## Still open

The fairness test fails on a starved machine. At a load average of 280, four runs at once lost 37 to 40 of their 40 fares, and in one the bulk
clients got only 38 ordered in 10 s. Those runs had no control. At about 150, side by side on two cores each, this gateway lost none and held at most
1.5 budgets in the lanes, while the old one lost 3 and held 3.7. What is in a lane when the budget collapses still drains first.
