# One tally judges a transfer's refusals

**The problem.** Seven places in the client decided what a refusal meant, each with its own list of codes. The second opinion was sought before
it was known whether the refusal was a decline, so `unknown_hold` never got one. And nodes were told apart by their place in the list of addresses.
Independent tests had one liar end 16 to 18 of 60 sound captures, and 7 to 14 of 160 fares behind HAProxy.

**The design.**

- `Code::ground` is one `match` with no wildcard. A new code does not compile until it says what it is about.
- `declines::Tally` counts, for each code, the distinct nodes that give it. Two make a decline, and f + 1 a cancel away from a gate.
  Nodes must agree on the code, or a liar's `tap_used` beside an honest `insufficient_reserve` would skip the wait for a top-up.
- A validator signs what it declines, with the request's nonce and the transfers' bytes. That is one signature for a request, and none if all is accepted or
  refused for load. Only calls that report declines send a nonce, so `Client::pipeline` is unchanged.
- A gate's answer is the highest that it has heard: unknown, declined, final.

**What was weighed, and not built.** These were judged by reasoning, and not measured.

| Option | Why not |
|---|---|
| Ask a lone address again on a new connection, and count two | The new connection can reach the same liar |
| Prove the node once for each connection | A balancer of requests changes nodes within one, and a liar can relay the proof from an honest node |
| Sign only second opinions | The first refusal would not count, so a decline would need three nodes' answers |
| Cancel on the word of all listed addresses | A lone balancer is all of them. A client that lists few nodes cancels on a proved balance instead |
| Count unsigned refusals unless a node accepts in time | A near liar outruns a far honest node |
| Let followers sign | Anyone can make a key, so one liar would be any number of followers |
| At a gate, try the key unnamed first | A blocked card would take three round trips, and not two |

**Followers and nodes of 0.4.0** sign nothing. Their addresses count as nodes once a refusal is unopposed. Every listed address has then given the same code or is down,
no node has accepted, and ten refusals have come, on several connections. A slow or full node is not down. Two earlier rules failed:

- Up to protocol version 6 an address counted as a node, and from 7 only signatures did. A gate that listed only followers then opened for every blocked card.
  And a till with only a genesis of version 6 went by the old rule for good.
- One refusal from each listed address is too few. With two balancers before the same nodes, one liar gives both for one fare in 16. That was reasoned, and the test has the case.

A liar that signs nothing still counts twice if every listed address that is up leads only to it. Two followers look the same.

**What it costs.**

- A gate that lists one address, and finds one node there in ten requests, takes that node's word. It first got `Unknown`, and opened for 30 of 30 blocked cards.
- A decline with no signatures takes eleven requests or more, in three rounds at a gate. One listed address that is silent, or accepts, prevents it.
- Every decline takes a second request. One that no second node confirms takes nine more, and is then passed on as provisional away from a gate.
- A gate's payment always names its key, so it has terms: it is 30 to 40 bytes longer, and a statement shows it as `pay`.

**The wait for a top-up** was also cut short on one node's account. That now takes f + 1 listed addresses, so through one address a cancel always waits its k blocks.
