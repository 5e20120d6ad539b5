# While a node started, one peer could fill its memory

Found by the independent test of the peer protocol. It broke S1.

**How it showed.** A follower sent messages of 4 MiB to a validator that was starting on a slow disk. Its memory rose by a gigabyte in under 10 s. A running node also took any amount on the twenty spare channels.

**Cause.** Lengths and rates were checked as a channel was read. The transport starts before the store opens, and its queues count messages of any length. A committee's channels also have no reader during a handover.

**Fix.** Every channel is emptied from the first byte into a queue where each peer has room for 1,024 messages and 16 MiB. A message that is too long disconnects its sender at once. The spare channels and that of versions have a rate limit.

**Cost.** Each message passes through one more task and queue. A peer can still hold its room on each channel until that has a reader, and is not held to a rate meanwhile.

**Tests.** The three in `crates/node/src/p2p/unread.rs` test the new queue, so they cannot run on the old code. On real processes the finder's script now gets 4 MiB in before it is disconnected, and 20 MiB on the spare channels.
