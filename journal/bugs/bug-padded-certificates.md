# Padded certificates fill a client's memory (open)

**Found by.** The independent test of clients against a lying node.

**How it showed.** A liar proved each of 2,000 old payments alone, through a megabyte of true later headers. The client took 600 to 700 MB in place of 42. The outcomes were right.

**Cause.** A proof may have as many descendants as fit a frame, and each certificate keeps its own.

**Not fixed.** These were reasoned, and not built. A low limit would refuse honest proofs, which may have 4,096 descendants. Sharing one proof for each block
still leaves a megabyte for each block. So it needs a budget of bytes for each request as well, after which the other rows go to another node.

**Test.** `known_bug_a_liar_cannot_pad_the_certificates_that_a_caller_keeps`.
