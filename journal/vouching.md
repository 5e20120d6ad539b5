# Verifying fewer signatures

**Problem.** Every validator verified every signature. Among 100 that took 6.1 µs of the 13 that a transfer costs beside its burn, and among 4 it was 52% of a profile.

## The options

| Way | Validators that verify a transfer, of 100; of 4 | Verdict |
|---|---|---|
| All | 100; 4 | As it was |
| The batch's hash draws a quorum, so every quorum of voters has an honest one that verified | 67; 3 | Sound. It lost the race: [the patch](trials/vouching-drawn-quorum.patch) |
| Some verify and *vouch*, and the rest wait for f + 1 vouches | 38; 2 | **Chosen** |
| A fixed f + 1 verify, and say nothing | 34; 2 | Unsound: f of them lie, and the other is not in the quorum |
| Each verifies a private sample | Any | Unsound: a forgery costs nothing to try again |

## Why no forgery is committed, answered or relied on

Suppose at most f liars. Call a batch *sound* if each of its transfers is signed by its sender.

**Claim: a batch that is `Stage::Checked` at an honest node is sound.** Take the first moment at which that fails. There are three ways into the stage.

1. *The node wrote it* (`Event::Written`). Its mempool verified each transfer, forwarded ones too, against a committed state, and refuses a sender that the state lacks.
2. *The node verified it* (`Checked::verify`), against a committed state that has every sender. It skips only a transfer whose SHA-256, over all its bytes, is that of one that it verified before. A key never changes.
3. *It was vouched for* (`Lanes::accept_vouched`). The batch is opened, so its gateway signed its header, and its bytes have the header's Merkle root. And f validators other than the gateway are in its `vouchers`. One of these f + 1 is honest.
   If that is the gateway, the batch was checked there earlier, by 1. Otherwise that validator sent the hash of a batch in its own checked prefix, over an authenticated link.
   The hash is that of this batch's header, or of a later one in this node's log. Each header has the hash of the one before, so the voucher had this very header in that prefix, or in the committed part before it.
   Either way the batch was checked earlier at an honest node, and so is sound.

A voucher need not have verified the batch itself, so a vouch needs no range: one hash covers the lane. The vouchers are kept in the batch's slot, and not by number in the lane. So they go with the slot when it expires or is replaced.

**What rests on a batch.** `Lanes::named` gives only checked batches, so every block that an honest node derives is sound, even before it is notarized. A notarized block was derived by an honest voter.
Certificates, reads and execution rest on such blocks. A leader cuts, a voter calls owed, and a forwarder counts as carried, only what is checked.
A batch that is only opened is claimed as held, served in repair, written ahead to disk, and used to fill a notarized block that names its digest. None of these says that it is sound.

**Nobody depends on a vouch.** A node that lacks them verifies, so all honest nodes come to the same verdict on a cut, and liars can cost only time.

**The price is paid beyond f liars.** Before, a forgery needed a quorum of liars, though f + 1 could fork the chain. Now f + 1 can commit one. The drawn quorum has the same price. An audit of the ledger still shows it.

**Tested.** The rig's forgers vouch for their own and their allies' batches as soon as they see them, and twice over. Twelve simulated seeds of that, among 4 and 7 validators, committed no forgery.
With the planted bug `gateway-vouches-twice`, the first seed committed one in block 9. The drawn quorum was not run against forgers.

## The race

One program with switches, run alternately on 12 cores with IFMA, with no burn, for 8 to 12 s. Every run was audited. Figures are one validator's µs a transfer. Checking includes what it does as a gateway.

| Network | All | Drawn quorum | Vouches |
|---|---|---|---|
| 10 validators at 50,000/s: checking | 6.7, 6.7, 6.7 | 5.2, 5.2, 5.2 | **3.6, 3.7, 3.6** |
| The whole node | 12.7, 12.8, 12.7 | 11.3, 11.1, 11.5 | **9.8, 10.7, 9.6** |
| p99, ms | 581, 588, 586 | 582, 586, 589 | 579, 584, 579 |
| The same with 3 killed, one run: checking; the node | 7.3; 16.2 | 6.4; 14.4 | **5.6; 13.8** |
| 4 validators at 90,000/s, one run: checking; the node | 6.9; 12.8 | 6.1; 12.5 | **4.6; 10.9** |

A signature took 3.2 to 4.2 µs in a batch of 1,024. So four validators in ten would take about 1.5 µs, and 3.6 is over twice that. The rest is small batches, opening, and the gateway's own judging.
Vouches cost a voter about 1.2 ms for each cut, in verifying the newest batches. It was not run among 100.

**Larger checks.** Verifying fewer made each check smaller. A batch now waits up to 19 ms for others, where it waited 10, and one that is only opened counts for a twelfth.
By itself that took checking among 10 from 4.0 and 4.3 µs to 3.7 and 3.6. Among 4 it showed no gain. All three columns above have it.

**Who is on duty.** A fixed 40% gives too few vouches with a third down, and then everyone verifies everything. So each node counts the vouches of those before it in a ring, and the duty moves within one block.
Liars that vouch for only half of each block can still make everyone verify, as before this change, and 120 to 250 ms later.

**Dropped on paper: one hash for all of a frame's vouches.** It would save 1.3 KB a frame among 100. But a node that lacks one liar's batch could then use none of them.

## Junk

- **A copy costs no second check.** That stops replays, and clients that race one transfer through many gateways. It does not stop a liar, who can sign a new transfer with one hash by reusing a nonce. The rig's floods now do, or they would have become free.
- **Lanes take turns by transfers,** and no longer by batches. Among 100 a liar's batch has 150 transfers and an honest one about 22, so on full cores a third of the lanes got three quarters of the checks.
- **A lane that has held a forgery is verified apart,** so that it does not make honest batches be verified twice.

**That does not cure [the starved fares](bugs/bug-backlog-after-outage.md).** Fares that seed 11019 starved, on quiet cores with IFMA:

| Cores | Before | After |
|---|---|---|
| 8 | 0 | 0 |
| 6 | 21,254 | 898, and 0 in a run that owed half as many |
| 4 | 42,934; 45,791; 79,835 | 41,906; 44,709; 49,404 |

Four cores are too few for this load: with two harmless liars they starved 7,877.

Not built: screening a lane against the reserve before verifying it, and refusing to verify more than a cut could take of a lane whose batches are dated to expire.
