# In a full network, one certificate a block let a liar keep a client's other transfers

Found in the project's own documents, as a cost of [an earlier fix](bug-client-avoids-an-honest-gateway.md). It put P6 at risk.

**How it showed.** In simulated time, a gateway that certified one transfer of a request in each block was left with the rest, though the others certified hundreds. Only half of their life would have ended that.

**Cause.** In a full network the Rust client does not copy a request while its gateway is draining it or an older one, and any certificate counted as draining.

**Fix.** The gateway must also have lately certified a tenth as much for this client as the median gateway has.

**Cost.** An honest gateway that falls that far behind has its queue copied. A liar that keeps the pace can still hold chosen transfers for half of their life, as can one that hides behind older
transfers in the client's backlog: nothing tells those from an honest queue. They then go to another node. That is a delay and breaks no promise: P6 forbids that they expire, and sets no shorter time.

**Tests.** `in_a_full_network_a_node_that_only_drips_certificates_does_not_keep_a_request`, in `crates/client/tests/scripted/hedging.rs`. Beside it,
`in_a_full_network_a_liar_that_keeps_the_pace_holds_chosen_fares_for_at_most_half_their_life` checks the bound on that delay.
