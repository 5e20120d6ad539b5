# Following, among 100

**The question.** A rough trial of following ran among 100, and cut a commit with a third lying from about 900 ms to 250. What was built is stricter:
a validator follows only with the carried state, its first vote is still synced, and its second vote waits until a majority have said that they have the
block on disk. That word is one more message from everyone to everyone in each view. Does the gain survive, and does a calm network pay for it?

One machine cannot answer that. It holds about ten validators at the peak's load, where a majority spares one slow machine and not sixteen, and its
stalls are made up. So the smallest network that answers it is the full one, with 0.3.0 on the same machines.
