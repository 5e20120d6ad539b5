# Who dials, and how a dead connection is noticed

**The problem.** Commonware's two presets do not fit. `recommended` refuses private addresses and
waits a minute between dials. `local` dials one peer every 500 ms, which is 50 s for 99 peers.

**What the source showed.** Dialing a peer reserves it, and a reserved peer's own call is turned
away until a cooldown has passed. If both sides dial after a restart, each can shut the other out,
and a shorter cooldown only makes the rounds quicker. This was read, not measured.

**The choice.** Of each pair of validators only one dials, picked by their keys so that each dials
about half. A follower dials everyone, so validators need no address for it and it can be behind a
NAT. One dial goes out every 10 ms, and a peer is tried again after 250 to 500 ms.

- The transport has no keep-alive of its own beyond pings, and its only timeout covers a whole read.
  So pings go every second and a read gets 4 s. The price is that one message has to cross in 4 s.
- A connect gets 1 s, since the kernel's own retries back off and a fresh dial does not.
- Handshake timestamps are as good as ignored. The third message of the handshake already defeats a
  replay, and a node with a wrong clock is more use connected.
- Source addresses are not checked. With host names they cannot be known in advance. This leaves
  handshakes open to anyone, so the guide asks for a firewall on the peer port.
- A peer that the engine blocks is kept out for 5 s rather than hours. An honest node with a damaged
  disk can earn a block, and the quorum may need it next.

The timeout and the open handshakes were [changed later](assumptions.md#the-transports-sockets).

**Measured** once, with 100 validators and 12 million accounts on one 32-core machine, idle, in a
dev build. The machine was shared and badly overloaded (load average 100 to 270), so the times are
ceilings. All 4,950 connections were up by the first sample after the last node had started, 32 s
from launch. The first block came at 40 s. A killed node had its 99 connections back within 3.5 s of
starting. Private memory settled at about 310 MB a node, after a peak of 396 MB while starting.
