# One clock for timing, and one for the time of day

**The problem.** Fault runs that set a validator's clock 90 s ahead for a few seconds, and then put
it right, stopped the chain for a minute and a half or more (`tollway-rig faults --seconds 60 --rate
500`, seeds 12 and 23). The corrected nodes still said that they were voting, and acted deaf.

**The cause.** Commonware's Tokio runtime tells the time from the wall clock, and the transport's
rate limits and the engine's deadlines are times on it. A limiter that has seen a time 90 s ahead
lets nothing through until that time comes again. We had thought of skew only as a matter for
handshakes and block times, and had loosened only those.

**The choice.** `reclocked.rs` wraps the runtime so that its clock is the time at start plus a
monotonic count. The engine, the transport and `Host::clock` use that. `Host::now` alone reads the
wall, for block times and expiries. Using the steady clock for those too would be simpler, but a node
started with a wrong clock would then stay wrong until restarted.

With this, both seeds keep every promise and converge.
