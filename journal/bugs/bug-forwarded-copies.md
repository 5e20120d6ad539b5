# One liar's forwarded copies starved a busy gateway's fares

Found by an outside reviewer. It broke P6.

**How it showed.** A liar forwarded the same paid transfers to every honest lane. A quarter of one gateway's fares expired, while blocks were 55% full.

**Cause.** One fee bought a place in every lane. The copies took all the spare room, so none was ever offered to the gateway, which was left with its own equal part.

**Fix.** A validator of whose forwarded transfers a block refuses over a third is a copier for 16 blocks. Copiers together hold only as much of a lane's spare room as they leave free, plus what was last ordered for them,
and what they have queued no longer counts against the offer. A harder limit would be a weapon, since a lying lane can make copies of an honest forwarder's transfers.

A client that sends copies to every gateway is not treated so, for that reason. It has one address's share at each, and an honest client that uses several gateways has as much.

**Cost.** An honest validator whose transfers a liar copies gets about half of the other lanes' spare room, where it had all. Not measured.

**Test.** `copies_that_a_validator_forwards_to_every_lane_leave_room_for_a_busy_gateway`. Without the fix, 131 of 160 fares a block are ordered.
