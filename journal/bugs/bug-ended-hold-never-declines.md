# Capturing an ended hold never declined, and `or_cancel` cancelled a rider who had just been topped up

Found by a trial of the clients as a fare operator would use them.

**The hold.** A node says `unknown_hold` of a hold that is captured or over, but also in the k blocks before it counts. So that was no decline, and the
call ended as `Unknown` after 60 s. Now the client reads a fresh block after that refusal (`declines.rs`). It is a decline if the hold's block is 2k blocks old, so that
it counts even at a node that is k behind, or does not exist yet. That needs no right to read. The commands now tell a terminal of any decline at once.

`tap_too_early` was never a decline either. It is one now if it lasts 2k blocks, by when the card's earlier taps would count.

Not chosen: declining every `unknown_hold` shows a red light for a short journey. A new code cannot be read by clients of 0.3.0. Leaving out the hint to retry breaks promise A20.

**The top-up.** A lack of funds was [cancelled at once](bug-or-cancel-before-a-grant-counts.md), though money that is paid in, or freed by a capture, counts k blocks later.
It is now examined like the other grants: the order is cancelled at once only if the balance after the latest block, less its holds, is too small.
On a private network the client reads that with the payer's key, or a till with no credential would wait k blocks for every empty card.

**Cost.** A fresh block and a read before such a cancel. A collector that may not read a card waits k blocks to cancel its tap.

**Tests.** `operating/declines.rs`, `test_or_cancel_waits_for_a_top_up…`, and "a rider who has just been topped up is not cancelled".
