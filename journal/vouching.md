# Verifying fewer signatures

**Problem.** Every validator verified every signature. Among 100 that took 6.1 µs of the 13 that a transfer costs beside its burn, and among 4 it was 52% of a profile.

## The options

| Way | Validators that verify a transfer, of 100; of 4 | Verdict |
|---|---|---|
| All | 100; 4 | As it was |
| The batch's hash draws a quorum, so every quorum of voters has an honest one that verified | 67; 3 | Sound. It lost the race: [the patch](vouching-drawn-quorum.patch) |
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

