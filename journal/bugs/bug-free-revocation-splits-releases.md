# With a fee of 0, two releases disagreed on a block at version 6

Found by the independent test of version 7's rules, before any release had it. It broke A4, P6 and R11.

**How it showed.** A network of version 6 had cut its fee to 0, and ran two validators of 0.4.0 beside two newer ones. One revocation with a fee limit of 0 stopped all blocks for its whole life, 40 s.
With three newer ones it was ordered, and the node of 0.4.0 refused the paid bytes as certain.

**Cause.** No limit may be below the fee of genesis, even after a cut. [The free revocation](bug-emptied-account-cannot-revoke.md) is excused from that check at every version. Admission asked for version 7 only if the limit was below the present fee.

**Fix.** A limit below either fee is a waiver, which needs version 7 and a mandate to end. So below 7 the same transfers are admitted as by 0.4.0, with the same debits.

The code of the refusal still differs there: it is `fee_raised`, and 0.4.0 says `fee_limit_too_low`. That one is certain, and would turn false if the version were raised within the transfer's life. No block depends on the code.

The other rules of version 7 were read for the same mistake, and each asks for the version or for data that only it writes. A genesis that is given an earlier version carries such data from an export of version 7, so that network is not for nodes of 0.4.0.

**Cost.** None.

**Test.** `only_version_7_admits_a_limit_below_the_fee_or_the_first_fee_and_only_to_end_a_mandate`.
