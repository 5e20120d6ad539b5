# Under lasting overload the Python client fell to a third of its share

**Closed.** Python now uses [the Rust client](../one-engine.md), where the tests of what is called open below pass. The rest of this page is about the client that it replaced.

Found by an independent tester. It broke P6.

**How it showed.** A Python and a Rust back end overloaded a network for 90 s. Once the head of its backlog neared its expiry, the Python client got 27 to 35% of an equal share.

**Cause.** A transfer went last only once it had expired. So the one request that a full node gets at each opening was filled with rows that it refused as `expiry_too_near`, and they came back to the head.

**First fix.** A transfer with under four block intervals to live goes last too, as in the Rust client. The same run then gave 76%, measured once.

**The rest of the cause.** A trace on real nodes, and then a model of full gateways in virtual time, showed three more.

- A client's share of a gateway's queue lasts two intervals. Its next request waited for the last one's verdict and then for a pause, so over a long round trip, or on a busy machine, the share ran dry: 48 to 60% at a round trip of 1.1 s.
- Each such request had 1,024 rows, of which the node refused most. They took the client's time, and its link: 25% at 1 Mbit/s.
- A full node that was late once was passed over for 10 s.

**Fix.** A node that has room for part of a request stays open. It gets a request every three quarters of an interval, answered or not, with twice the rows that it last took. Only one that refuses a whole request is left alone for its hint.
While most nodes are full or late, a certificate ends a node's avoidance. A transfer's time on its way to a node counts in whether it is about to expire. With over 12 nodes more than 64 requests may be under way, five for each.

Short requests no longer offer every transfer to a gateway, whose own turns kept a hot sender and riders apart. So the backlog now does that itself, as the Rust client's does.

On real nodes the first run, with fares that live 10 s, then gave 97% once, and 75% on a machine that stalled the client for seconds. In the model every case without liars on a slow link now gets over 80%, and nearly all over 90%. The lowest are 81% with 31 nodes, and 82% at a round trip of 1.1 s with fares that live 10 s.

**Cost.** While others wait, a transfer loses the last moments in which a node might have taken it. Under overload a client holds more connections: about five to each node. Hot senders and riders are each served oldest first, but not the two together.

**Open.** With one lying gateway and an uplink of 3 Mbit/s, a tester measured 58 to 74% on real nodes. By reading, a liar that never says `overloaded` gets whole requests at any rate, and takes the link.
Giving every node portions while most are full was not tried. It is `test_known_bug_under_lasting_overload_a_liar_does_not_take_a_slow_link`.

**Tests.** In `sdk/python/tests/test_links.py`, in virtual time: `test_under_lasting_overload_the_client_gets_a_fair_share`, `test_a_bad_node_does_not_cost_the_client_its_share_at_the_others` and `test_a_flood_from_a_hot_sender_or_from_riders_leaves_the_others_their_half`.
The first replaces `test_known_bug_under_lasting_overload_the_client_gets_a_fair_share`, which ran real nodes, and could not tell the client's fault from a lack of CPU.
Also `test_what_is_about_to_expire_waits_for_what_a_node_would_accept`, in `test_load.py`.
