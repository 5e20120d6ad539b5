# An interrupted `pay` pays again when it is retyped on another machine

This records 0.4.0. Since then [real money needs an order](../orders-for-real-money.md), which ends the bug and replaces the tests below.

It breaks C8 as that is worded, and no program can keep that wording together with C15.

**Why not.** Take two histories. In the first, a run on one machine sends its transfer and is killed just before it prints the outcome. In the second it prints that and exits with 0.
Printing and exiting send nothing, so the ledger and a second machine are the same in both. The command is then typed there. C8 demands that it pays nothing in the first history, and C15 that it pays in the second.

| Option | Verdict |
|---|---|
| Refuse while the ledger has a recent equal payment | It breaks C15 for every rider who pays two fares, and pays twice just beyond its time limit |
| After printing, tell the ledger that the run has finished | It does tell the histories apart, for a second transfer and fee with each payment. An exit code would wait on it, and a payment still in flight is seen by nobody |
| Demand an order or `--save` | It would end the fault and delete the claims, but break every script that follows the manual of 0.3.0 |
| Make up an order, and print it | An unaffordable payment would take ten minutes to refuse, where it takes 15 s |
| **Print the id and the expiry before sending** | Chosen |

**What is done.** The one thing that reaches the second machine is the person who saw the first run. So before it sends, a run prints `--resume CODE`. With that, the same command signs the same id and expiry anywhere,
and the ledger takes at most one of the two. A checksum over the network, the key and the terms keeps a mistyped code from naming a new payment. With `--json` nothing is printed, since a script may read standard error as one object.

**The locks** are as they were. The turn, the claim and the file share one function, `record::lock`. The turn cannot replace the claim's lock, which `resolve` and 0.3.0 take without a turn.

**Test.** `what_a_run_prints_before_it_sends_finishes_its_payment_where_none_of_its_files_are`.
`known_bug_an_interrupted_pay_that_is_retyped_without_its_notes_pays_once` shows what is open.
