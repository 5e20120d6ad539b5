# Nodes saved the other chain's handover, and their own chain could not be chosen

Found by an independent test of changes of validators. It broke O6, R17 and R18.

**How it showed.** The first chain had changed its limits, and the second had not. After they met, the second chain's nodes refused a `choice` of their own last block, or exited.

**Cause.** A node took a peer's changes and handover on their signatures alone, and wrote them to `data/epochs`. The same keys sign both chains.

**Fix.** Each such proof is first tied by hashes to the node's own blocks, as a snapshot's is. If it conflicts, the node halts and saves nothing.

**Cost.** A node that is behind fetches the headers up to a handover before it takes that. It needed them to catch up in any case. A handover that an earlier release has saved stays, until `data/epochs` is moved aside.

**Test.** `no_node_saves_the_handover_of_another_chain`.
