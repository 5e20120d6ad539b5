# What a new genesis keeps

**The problem.** A genesis had only keys and balances. So the last resort dropped every controller, freeze, hold and mandate, and gave a frozen account its controller's key.
Reading the admission rule showed one more loss that no document named. A card may tap at most 128 counters ahead of the ledger's, so a card that had tapped more often could not tap on the new network.

| Option | Why not, or why |
|---|---|
| Replay the profiles as transfers after genesis | It needs each owner's key, and a thief's frozen card could spend first |
| New fields in `genesis.json` | They change the hash of every genesis, or need a second encoding in four clients. With 200 million cards the file would be gigabytes |
| New columns in `accounts.csv` | Holds and mandates are lists. An older program would skip the column, and unfreeze a stolen card |
| **The profiles' trees in `accounts.profiles`, and their hash in the first state's `burn`** | Chosen. Every later state has that layout already, and clients treat the field as opaque. A genesis with no profiles has zeros there as before, so every id stays |

An export's `proof.json` has had the profiles since version 2, to prove the keys. So `export-state` did not change, and an export by 0.3.0 carries over too.
Its list still gives a frozen account the controller's key, which is safe for a reader that knows nothing of freezes. `genesis` puts the account's own key back beside the freeze.

## The hard cases

- **A hold is named by its position on the old chain.** Renumbering would break the name that its payee has stored, and on a private network the payee cannot read the new one. So the name stays, and a new hold of the same payer may come to have it too.
  A capture now looks for the position *and* its own payee, and takes the older of two. No chain that exists has two such holds, so no old block changes its meaning.
- **Time.** Holds and periods are brought to the old state's time, and go on by the clock. The outage counts against them. Stopping their clock would keep money from riders for longer than they agreed to.
- **The assembler is not trusted.** `join` builds the profiles from its own export and compares. A genesis below version 5 is compared with the list alone, since 0.3.0 made such ones and their nodes must be able to join again. A founder accepts that version only by naming it.
- **Uncollected taps** are signed for the old network's id. So from version 7 [genesis names that network](bugs/bug-new-genesis-loses-uncollected-taps.md).
