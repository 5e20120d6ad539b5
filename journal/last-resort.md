# The last resort

**Problem.** With more than f disks gone, the guide said to make a new genesis from the balances. Nobody had tried it. `tollway export`
asks for fresh balances, which take a quorum, so it waited 30 s and wrote nothing. And it writes no keys, which `genesis` needs.

**From the disk, not through the API.** A route that gives stale balances would be an exception to "fresh or refused" on the very nodes
that must not be believed, and would let anyone ask for every key. It would also need the node to run. `tollway export-state` opens a
stopped node's folder with the node's own store and snapshots, and so works on a backup too. The old network has to be stopped anyway.

**Settled by default, later blocks by height.** Only a settled state has a root that a quorum signed. But the k blocks after it hold
certified payments, so the command lists them and prints the option that includes them. That option is a height and not a switch,
because nodes stop at different heights, and operators need one command that gives them all the same root.

**Replay.** A transfer's signature covers the network's id, which covers the name. So an old transfer is a forgery on the new network,
whether or not it was included, and the test submits one that has not expired. The live ids therefore need not be carried over. The
danger is the opposite one: a client signs a payment in doubt again, and pays twice. Only a look-up on an old node prevents that, and the
guide says so. The name matters if no balance ever changed: with the old name and validators, the id would be the old one.

**Dropped.** Including blocks that were notarized and not seen finalized. One may have been certified by a node that is lost, but it may as
well have been skipped, and its senders told that their transfers had expired.

**Not done.** No command checks `proof.json`. Operators who have the blocks export for themselves and compare roots, and the rest need a
program that reads the wire format. The new genesis does not name the old network.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The last resort: a new genesis

This starts another network, with the old one's accounts under the same numbers and their latest keys. A frozen account
gets its controller's key. **Holds, controllers and uncollected taps do not carry over,** and held money stays with its payer.

1. Stop every node of the old network, followers included, for good. If it ran again, the same money would be on two
   networks.
2. Only then, each operator exports from each of its nodes. This needs no quorum, checks all that it reads, and changes
   nothing in `data/`.

   ```console
   $ tollway export-state --dir node --out settled
   Wrote 52 accounts to settled, as they were after block 1231.
   Their root, 5c1e…, is committed.
   Left out: blocks 1232 to 1234, with 7 certified transfers. To include them, add --through 1234.
   This node knows of no block above 1234. Another may.
   ```

3. Tell one another the number in that last line, and take the highest. If there were two chains, count only the nodes
   of the one that you keep. If a node says that it saw a later block finalized, and no node has that block, its
   payments are lost.
4. Each operator exports through that block: `tollway export-state --dir node --out last --through 1234`. That adds the
   last k blocks, which are certified though no block carries their roots. If your node lacks them, run it on a copy of
   another's `data/`, beside your own `node.toml`. The copy is checked against the old genesis. If the blocks are left only
   in shares, first copy the files of f other validators' `shares/` into yours, and put the newest `epochs.json` beside genesis.
   Keep a `choice` line that the chain went on from: only it tells the chosen chain's shares from the other's. Remove one that
   the validators refused. The export refuses to pass over later shares that it cannot link to the line.
5. Start a real network with **a `--name` that was never used.** Each operator gives `join`
   **its own** export, `--accounts last/accounts.csv`, with `proof.json` beside it. To keep a key, copy `node.key` and
   `card.json` to a new folder, and join with `--first-time`.
6. Give clients the new `genesis.json`, and `last/proof.json`.

`genesis` takes the old rules from `proof.json`, except the burn and those that you change. Block sizes that the old
network was given stay too, unless the interval changes or the burn grows. An export by 0.1.0 has no rules: give
`genesis` and `join` both `--fee` and `--opening-fee`, and the rest are the defaults.

Both refuse an export whose number of accounts or whose balances are not those of its `proof.json`.
`join` refuses an export that leaves out a transfer which the node held as committed, or that is too old to say. To go
on all the same, each operator gives `--leave-out-above HEIGHT`.

`proof.json` has the old network's id, its `rules` and a summary of the `state`. It also has finality proofs
of the last `block` included and, if the state is settled, of the `carrier` of its root.
`tollway verify --genesis OLD/genesis.json settled/proof.json` checks them, and the `accounts.csv` beside it. It exits
with 4 for a state that is not settled, which only executing the last blocks can confirm. The state proves the fees,
given the last block's `openings`. An export of 0.2.0 lacks those, so it also gives 4 if that block opened accounts after a change.

#### Payments in doubt

No old transfer or certificate is valid on the new network, which therefore cannot tell that a payment signed again was
made already. So keep one old node running, alone, that has the last included block (for some upgrades, a
follower). Give it other ports if it needs them. A client with a payment in doubt asks it:

```sh
tollway resolve --genesis OLD/genesis.json --node URL --credential books.json --in-export last/proof.json fare.json
```

That exits with 0 if the payment is in an included block, and with 3 if it is not and may be signed again, or with 6 if
another payment has its id. It does not trust the node: it reads and verifies every block that could hold the payment. Ask about a certified payment too, if
blocks were left out or there were two chains.

An order in doubt has no file. Do not pay it on the new network, which would pay it
again or call it expired. First run its `tollway pay` command against the old node, adding `--in-export last/proof.json`.
That pays nothing and needs no key. It exits as `resolve` does, or with 6 if the order was paid on other terms.

For a payment older than its `retention`, a validator that runs alone needs the shares of f others, and gives 4 without
them. Restore their backups into it, or copy in the files of their `shares/`, and restart it. Do not
run f + 1 validators instead: with f liars they are a quorum, and could restart the old chain.

A damaged file never gets 3. One from an older program, which names no `signer`, needs the export's `accounts.csv`
beside `proof.json` to show that it is whole.
