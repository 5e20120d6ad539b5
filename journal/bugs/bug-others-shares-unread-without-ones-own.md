# A validator with f + 1 other seats' shares read nothing without its own

Found by the independent test of history. It broke D19: alone, with three of four seats' shares on its disk, it said `not_ready`.

**Cause.** It took pieces from the copies, but the manifest and the finalizations only from its own file or from peers.

**Fix.** A manifest that the files of f + 1 seats have is trusted, as one is that f + 1 peers give. Finalizations in any file on the disk are used once they verify.

**Cost.** None.

**Test.** `a_validator_without_its_own_share_reads_those_of_f_plus_one_other_seats`.
