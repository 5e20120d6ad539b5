# One client for Rust, Python and TypeScript

The Python client was a second implementation: 3,500 lines of scheduling, connections, encoding and proofs. Five of the known issues were its own. Tried as a back end would, 100,000 openings in one
call all expired, and 1,000 receipts took 21 s where Rust took 1.4 s. Every new kind of transfer or proof had to be written twice, and TypeScript would have made that three times.

## The shape of the bindings

| Option | Verdict |
|---|---|
| A class in PyO3 and another in napi for every type | Not built. Each new field is written twice again, and Python's values would stop being dataclasses, which `match`, `replace` and pickling rely on |
| WebAssembly for JavaScript | Not built. It would need a second transport, and the toolchain that the project pins was not at hand for that target |
| **JSON messages over one shared crate** | Chosen. Each native module is under 100 lines and passes only strings. Values have the HTTP API's shapes, so a new kind of transfer needs no Rust |

The aim was half of Rust's speed in bulk, and [Python misses it](runs/figures-of-0.2.0.md#the-interfaces-compared): 100,000 orders take 2.5 to 3.2 s where Rust takes 0.9 to 1.0. TypeScript meets it for paying and
opening, and is near it for reads. Profiled alone, turning 100,000 outcomes into dataclasses took 1.3 s, and 0.67 s with the garbage collector off. Parsing the feed's JSON took 0.38 s, about as long as Rust's
whole read, so no tuning in Python reaches the aim. Native classes with lazy fields might, and were not tried.

## No consensus engine

A client built the engine, with its storage, networking and runtime, only to check one kind of signature. The protocol now checks a finalization from its documented bytes, on nodes too, and the engine's types are
behind a feature. The client's dependencies fell from 301 crates to 213.

## Threads, forks and exits

- Each event loop gets one thread with a Tokio runtime of its own. A global runtime would be dead in a forked process.
- That thread never enters Python. It wakes the loop through a socket, so an interpreter that is exiting cannot hang or crash on it, and Ctrl-C is just a cancelled call.
- Tokio's idle threads wait in parking_lot's global table, by pointers into their own stacks, and glibc reuses those stacks after a fork. So no thread idles there: the runtime waits in epoll, and a
  thread for blocking work ends with its work. That comes from reading, and the crash was never provoked.
- A forked process rebuilds its `ChainSpec` from genesis, since a thread of the parent may have held its lock.

## Python's tests found the Rust client worse on slow links

I expected the five known issues to vanish with the scheduler. Ported to the Rust submitter, 10 of the 14 groups of Python's link tests failed.

Part of that was the model. Python had a connection for each request, and Rust has one for each node, with compressed headers. So the model now shares the link among nodes, sends a node's requests in
order, and charges 100 bytes a request and not 300. Its cases and bounds are unchanged. That mended one group and most of two others. The rest were real:

| Fault | Fix | Without this fix alone |
|---|---|---|
| The oldest fares left with just enough life, and lost it on the link | The time to cross counts in what is about to expire | Not tried. Added first, it took a share of an overloaded network from 35% to 78% |
| A steady flow passed the windows in requests of 256, too many for one connection's part of the link | 16 on a full link | 43 expire beside false refusals |
| The last 255 of a backlog passed for a steady flow | A line is steady only if it has been short since it was empty | Up to 88 of 2,750 expire at 0.1 Mbit/s |
| On a link that had just turned slow, every request was too long for the node's 10 s | A burst begins with requests of 256 rows, and doubles | 2,704 of 6,084 expire |
| Requests were copied while they were still crossing | On a full link they get twice the usual time | 162 of 2,750 expire |
| Or just as they had arrived | The node's time starts then | 454 of 6,084 expire |

A link is *full* if, at most gateways, an acknowledgement has lately taken a block interval longer than the quickest. The usual time was first the last round trip of any request. Scouts of one row made that
milliseconds, and two older tests failed. It is now the last round trip of a request that queued.

I also held look-ups to an eighth of a full link, as I took them for the reason that a long `resolve` let new fares expire. With the other fixes in, no test needed that, and it was taken out.

Idle connections are now pinged as well. Without that, once a router had forgotten them, a fare would have waited 10 s at each.

## Reads

The Rust reader had Python's two faults too, by its arithmetic: each answer that had begun made it wait four times longer, so five trickling liars in a row took 30 s.

| Option | Verdict |
|---|---|
| Stream a page, and switch nodes in the middle | Not built. What a node has put in its socket crosses the link anyway |
| **Size pages to take one block interval, and go on from the cursor** | Built. A page is the most that is fetched twice |
| **Keep only the leading answer beside the newest** | Built. One more node is asked each interval until f are slow, so 33 trickling liars cost 17 s, and a page that needs 12 s of the link comes within 24 s |

The price is more requests for one slow read: f + 2 and not 3, though no more are open at once.
