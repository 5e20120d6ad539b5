# A node that returned from a pause gave a replaced key the fresh account

Found by the independent tests of the HTTP API and of clients' records. It broke S7 and P7.

**How it showed.** A follower was paused while a card's key was replaced. As it caught up, it gave the old key the new balance, key and controller.

**Cause.** The node's stale state admitted the reader. The handler then waited for a fresh state, and answered from that.

**Fix.** Every read of an account goes through `Reader::read_accounts`, which judges the key before the answer and again after it. It judges by a state that has executed all but the last k of the blocks that the node holds.
A new key can sign only k blocks after the change, so that state knows of every change behind anything that a later key did.

Judging only by a fresh state was not chosen, since a node that is cut off must still give an owner the certificates that it has (A19). Such a node still answers a replaced key about the time before the cut.

**Cost.** A second look-up of the key. While a node replays its own blocks, it tells an account's key `not_ready`.

**Test.** `a_node_that_returns_from_a_pause_tells_a_replaced_key_nothing_of_what_followed`. It fails on 0.2.0's program.
