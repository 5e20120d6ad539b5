# A validator that missed a handover and the joiners might never dial one another

Found by the second independent test of the core. It broke R2, E5 and P7, and with old disks also R8 and P1.

**How it showed.** One validator of four was down while two others were replaced. The last old one died and the first returned, and no block committed with three of four up. Where a quorum of the old committee went back to old disks,
it certified a second spend beside running joiners that had the whole chain. It depended on the keys: one set in four, or in eight.

**Cause.** Of two validators only one dials, as their keys say. The one that missed the handover took the joiner for a follower, and validators dial no follower. The joiner took it for a validator, and waited for its call.

**Fix.** A validator always dials those that sat in an earlier committee without it. The older one still dials by the keys, since a joiner of 0.2.0 waits for that.

**Cost.** In half of such pairs both dial, and can turn each other away for a few rounds. A joiner that the stale validator does not list under `[[followers]]` needed [another fix](bug-unlisted-joiner-is-turned-away.md).

**Test.** `a_joiner_reaches_a_validator_that_missed_its_handover_whatever_their_keys`.
