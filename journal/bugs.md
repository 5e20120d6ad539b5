# Bugs

What went wrong, and what found it.

- **A restarted node took its own last finalization for the top of the chain**, and reported itself
  caught up and voting until it overheard a later one. The fence collected its peers' tips and passed
  none on. Found by reading the start-up path.
- **A full disk ended a validator with a panic** whenever the first write to fail was the engine's vote
  journal. It now stops with the same message and exit code as for any other write. Found by the recovery
  test that limits the size of a running node's files.
- **Downloading a block could break the client's whole HTTP/2 connection.** Each entry went out as one
  frame, and an entry with every transfer left out as an empty one. After an outage, when clients had
  retried through several nodes, blocks had enough of those for the client's flood guard to trip. Found
  by the audit at the end of the recovery tests that stall the chain.
- **Under a heavy burn the chain ran into its hard bound on lag**, with gaps of 2 s between commits and
  every sender refused alike. A node supposed eight cores whatever it had, learned only from blocks of 512
  transfers or more, and never let a budget fall below 1,024. All three now follow from its threads and
  the burn, and batches are cut small enough to fill a small block. Found by the overload tests.
- **A clock that was set back left its node deaf** while it went on saying that it was voting. Two
  such nodes of four, one after the other, stopped the chain for 90 s. Found by `tollway-rig faults`,
  seeds 12 and 23, as starved senders and a network that did not converge.
