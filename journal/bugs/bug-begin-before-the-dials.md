# Among 300 validators, `begin` was taken before a refusing peer had been dialed

It broke R14.

**Cause.** A validator gave its peers 3 s to fail four handshakes. The transport makes one dial each 10 ms, so among 300 the fourth came after 4.6 to 9.1 s. Even among four, a peer that should call and does not is first dialed after 5 s, and a follower never was.

**Fix.** The node counts each peer's dials, and waits until each has connected, refused four times, or had four dials of which the last was no refusal. Meanwhile it dials the followers too. A handshake that times out is a dial, so a liar can only delay it. `begin` waits for as long as the node shows that it is dialing.
A follower with no address cannot be dialed, and gets the time for five of its own passes over the peers.

The window for dialing back had the same fault, and now stays open until the peer has had a dial. No test covers that alone.

**Not chosen.** A wait that grows with the number of peers is still a guess on a busy machine. Handshakes outside the transport would be turned away while it dials the same peer.

**Cost.** While a peer is down, `begin` takes about 7 s from the node's start among four, and 30 s among 300.

**Tests.** `operating/beginning.rs`, and the table in `crates/daemon/src/dials.rs`.
