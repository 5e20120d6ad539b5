# A verdict on waiting

**Problem.** `scatter` halted the chain and `bury` held every payment for 7 s, and every test passed. The simulation had at most 10
validators and no bound on time but a minute to recover, and its liars gave themselves away.

**Choice.** A second kind of plan: no faults, 31 validators, f liars, 20 ms round trips, and a bound of 5 s on every commit gap and every
rider's wait. [docs/testing.md](../crates/rig/README.md#the-verdict-on-waiting) has the definition and the figures. A bound under the usual faults
would have needed an allowance for each fault.

## The order of leaders

No bound can hold for every order, since a liar can use 1.46 s of its turn to order nothing.

| Option | Why not, or why |
|---|---|
| Random places, and a flat 5 s | 16% of seeds have a row of four, and fail for a known reason that would hide the others |
| A bound that grows with the row | It would pass 5 s without saying so |
| Rows of at most three | `slow-quorum` alone gives 4.6 s, and 5.1 s with other lies |
| **Rows of at most two, and always one such** | `slow-quorum` gives 3.1 s. The assumption is stated, and `--liars-in-a-row` measures the rest |

Most real orders have a longer row, so this is a test of everything but the row. Only removing leaders can close the gap.

## Wrong guesses

- That hurried views cap a row at about 1 s a liar. Only a view that follows a *skip* is hurried. `slow-quorum` has its block notarized at the
  last moment and never finalized, so each liar costs the full time.
- That transfers reported as never certified were lost. They were in the ledger: the simulated client was refused as a `duplicate` and did
  not look them up. It now does.
- That `bury` would work here as on real nodes. Its burst must queue while the victim checks something long, and a simulated check takes 1 ms
  whatever its size. So it runs with 49 validators, whose liars nearly fill a report without the burst.

## What it found

`slow-quorum,slow-answers,bare-quorum` gave one node gaps of 5.1 and 5.6 s, in 17 runs. That node had not yet fetched a notarized block when its child was
finalized. It then fetches the block as history, giving each peer 0.8 s, and each liar that it asks says "nothing" just inside that.
Giving each peer 80 ms while the node is current brought the worst gap of 17 runs down to 3.7 s. But a current node can be many large
blocks behind, after a pause, and would ask several peers for each. So that patience is used only while it lacks four blocks or fewer.

## Still open

The same lies gave waits of 4.7 and 4.8 s. By reading, validators that must fetch a liar's block enter the next view late and miss its leader's
100 ms for reports, so an honest leader between two rows of liars orders little.
