# At the bound on connections, tills behind one router closed one another

Found by an independent tester. It broke P6 and C6.

**How it showed.** At a node with room for 819 connections, 830 idle ones each had an address of its own. Of 400 new tills at one address, 3 and 8 got a certificate.

**Cause.** Only an address that held twice as much gave way. So the router's second connection closed its first, however new, and every idle one stayed.

**Fix.** While no address has more than a few connections, which is a sixteenth of the bound and at most 64, the connection that has been idle for longest gives way, whoever has it. It must have had no open request for 2 s, and those that have paid still go last.

**Cost.** A stranger with enough addresses to fill the bound at a few each, which is 256 on a large node and 16 on a small one, can have any connection closed that has been idle for 2 s and has not paid. That took thousands before.
At first a connection was dated from its start, [which ended requests in progress](bug-few-addresses-end-slow-requests.md).
Beyond its few, an address's connections still close one another at a full node.

**Test.** `tills_behind_one_router_displace_a_few_old_connections_and_not_one_another`, in `crates/node/src/rpc/quota/tests.rs`.

**Open,** if no connection of the full node has been idle for 2 s. Closing busy ones [let twenty addresses end every slow request](bug-few-addresses-end-slow-requests.md), which was worse.
`known_bug_tills_behind_one_router_get_in_though_no_connection_has_been_idle_for_long` shows it.

Three more rules were weighed, and none was built. Until its tills have sent a payment, a router looks just like a stranger who opens connections, so whatever one gains the other does.

| Rule | Why not |
|---|---|
| The oldest idle connection gives way, however young | Sixteen addresses could then close every connection that is still in its handshake: after 160 ms, at 5,000 connections a second and room for 819 |
| A newcomer is refused while its address's connection is under 2 s old | A router would get one till through in 2 s. Tills that send at once did far better without that: 333 of 400, at 20 a second |
| A connection that has been answered gives way at once between requests | It does nothing where the others are busy or new, and lets a stranger end connections that are in use |

An operator can raise the bound by allowing the node more open files, or list a proxy that names its clients.
