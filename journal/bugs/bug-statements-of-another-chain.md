# A follower that lost its blocks went on serving the statements of the chain that it had been on

Found by an independent tester. It broke A8.

**How it showed.** A follower entered a payment, and lost its newest blocks. The validators went back to old disks and made another branch, which it then followed. The statement still
had the payment, and the balance did not.

**Cause.** The statements recorded which heights they covered, and nothing of whose blocks those were.

**Fix.** They also record the hash of their newest block. None is served until the node has reached that height and compared it. If it differs, they are written afresh.

**Cost.** One more small write for each block. A follower that has lost blocks gives no statement until it has them back, and statements from before this change are written afresh. Not measured.

**Test.** `a_follower_that_lost_its_blocks_keeps_no_statements_of_another_chain`.
