# A quiet network's payments can be guessed from its roots

**Fixed in protocol version 3.** A review of the private network found it.

## How it shows

With no token, and with the network's folder, a short script recovered the payer, payee, amount and time of 3 payments
of 3, in 1 to 3 s each.

## The cause

Every header carries `balances_root`, a hash of the balances with no salt. Headers must be public, since every certificate
holds one. Whoever knows all balances after one block can apply each likely payment and compare roots. The search grows with the
power of the number of transfers, so it ends at the first busy block, for good. It cannot begin if one balance is beyond guessing.

The ceremony also told operators to publish the folder with the opening balances. It now says to keep it among them.

## What would fix it

| Option | |
|---|---|
| Hide `state_root` in `/v1/blocks` | No use: the header has the root k blocks later |
| `tollway genesis` adds accounts with random balances | It changes the supply and the accounts' numbers, which each operator checks against its own list. It does nothing for a running network |
| Nodes make random payments by themselves | They have no accounts |
| Hash the root with a secret that only nodes and the scope `ledger` have | Somebody must hand it out, to joiners too, and one leak is for ever |
| Put a salt in the tree's unused slots | Old proofs would hold, but a full tree has no slot. One more level is unsafe, since a leaf and a branch have the same length |
| **Hash the root with a salt made from all signatures so far** | Chosen. Nodes have them anyway, and each block that a stranger does not wholly know renews the salt. Ids would not do, since an order's can be guessed |

A client of 0.1.0 cannot check such a proof. It cannot read a private network anyway, so public test networks stay at version 2.

## Its test

`a_stranger_who_knows_the_opening_balances_finds_no_payment_from_the_root`, in `crates/node/tests/api/privacy.rs`. One simulated seed in five is salted.
