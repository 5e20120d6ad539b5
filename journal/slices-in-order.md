# What a slice has certified holds, and counts at once

## The order of two slices

Execution sorts one account's changes in a block: draws, its own mandates, its other changes, and everyone else's. With slices a change can be certified after one that is executed after it.
A test runs every pair of 25 changes in two slices, from three starting states, and compares that block with two blocks. The only pairs that differ are a controller's mandate before the account's own for that payee, and a controller's unfreeze before the account's own freeze.

| Option | Why, or why not |
|---|---|
| Execute by position | It changes state roots, so it does nothing for version 6. Within one slice a thief's change would beat the controller's by its lane |
| **The later change waits for the next block** | Execution stays as it is. What slices admit is still admitted as one block, so an auditor needs no boundaries. One function serves every version |

| Who | At version 6 | From version 7 |
|---|---|---|
| A gateway | Refuses it as `control_pending` | The same |
| A leader | Ends that lane's cut before its batch, since a gateway may not have seen the slice yet | Nothing |
| A voter | Admits it, as 0.4.0 does | Leaves it out, and its gateway sends it again |
| `Client::deliver` | Waits up to four intervals for a proof that the open block has closed | Nothing |

Holding a batch back at first got honest leaders replaced, twice in 19 races on an idle network, for cutting no slice. So a leader that holds one back cuts empty slices, which voters of 0.4.0 admit too.

At version 6, two cooperating accounts can so hold one lane back until the close, for two fees. A lying leader beside a lying or lagging gateway can still undo a change that is sent by order, by a pipeline or by another program. Raising the version ends both.

## The tip's reserve

The tip had only whole blocks. The mempool kept its own copy of the slice, kept ordered transfers pending until the close, and asked the slice in three places. Each refusal that came before those was a bug.

Asking the slice once, before any refusal leaves the mempool, would have mended paid bytes but not an emptied card or `spendable`. Instead the tip's reserve counts the slice, and a slice ends its transfers as a block does. The mempool's own slice, its second pass at the close, and the stand-in submitter are gone.

**Cost,** not measured. A look-up in the reserve reads up to seven more summaries. A check that a slice overtakes is looked up again on the mempool's thread, as one that a block overtook was. Bytes that are sent again in an open block get `duplicate` and need a look-up, as after the close.

The disk's `OpenSlice` stays for look-ups, since a node with no tip must serve its certificates too.
