# Nodes took a handover with a notice of one block

Found in the project's own record, and shown by the independent test of suspected bugs with the command of 0.3.0. It broke E15.

**Cause.** Only the command kept the notice at k + 1 blocks, which [a gateway that is cut off needs](bug-promises-across-a-handover.md).

**Fix.** `POST /v1/changes` refuses a shorter one, in a dry run too. From version 7 it is a rule of blocks, so voters refuse one as well.

**Its limit.** Below version 7, voters still admit one that a node of an earlier release has taken. It needs the approval of n − f operators, so no liar can make one.

**Cost.** None.

**Test.** `no_node_takes_a_handover_with_a_notice_of_k_blocks`, `from_version_7_no_block_records_a_handover_with_a_notice_of_k_blocks`.
