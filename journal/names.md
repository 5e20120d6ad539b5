# Looking up names

**The problem.** Every dial looked its name up on the runtime's 64 threads for the disk, and within the dial's timeout. A look-up cannot be cancelled, so each retry of a hung one took another thread, until
the node could not write. One that took 5 s, as it does while the first name server is down, always ended after its dial, so a restarted validator never got back.
Both clients had the same two faults within their 3 s to connect, and a program waited for its hung look-ups before it could end.

| Option | Why not |
|---|---|
| Longer timeouts | They slow the noticing of a dead host, and hung look-ups still pile up |
| A pool of its own | Hung names would starve the sound ones |
| An asynchronous resolver, such as hickory | It does not go through the system's name service switch, so it can disagree with every other program on the machine |
| Looking up once, at the start | A name's address can change |

**The choice** is `crates/names`, and `connections.py` for Python. A name's callers share one look-up, on a thread that nothing waits for. Its answer is kept for the next caller.

- A caller with known addresses waits 250 ms for fresh ones, and then uses the old. Using the old at once was simpler, but would cost a failed connection at every change, even with a healthy resolver.
- At first a name had only one look-up under way, so one that hung for good was the name's last. Now another starts after 15 s, up to four at once.
- Old addresses never expire. Peers are known by their keys and answers by their proofs, so a wrong address costs only a dial.
- Of several addresses, a node dials one at random each time. The clients try them in turn within one connection.
- `join` and `init` made a node with a name listen on IPv4 only, so a name with only an IPv6 address could not be reached. They now write `[::]`, which is bound for both kinds, or for IPv4 where there is no IPv6.
- `pay` gave its search for a reason 2 s, which is just how long the client waits for a look-up. So it named a hung one only some of the time, as its new test showed. It now gives 4 s.

**Result,** under a stand-in for `getaddrinfo`. With 24 names that each took 20 s to fail, a follower was never a block behind. A validator whose look-ups took 5 s voted again after a restart, and `pay`, `balance` and `export` worked.

**Left.** Addresses are not kept across a restart, and only one of two validators dials. With every look-up failing, one restarted validator of four stayed out and logged why, and two stopped the chain until names worked again.
Names with an underscore or a final dot are refused as peers' addresses, with the reason, since the transport's type cannot hold them. Python's `Unknown` carries no reason, so a name that fails is only logged.
