# A new genesis lost every tap that was not collected

Found in the project's own record.

**Cause.** A card signs its tap for one network, and the new one has another id.

**Fix.** A genesis of version 7 that carries an export's profiles names that network at the end of its name, and a tap's signature may be for either. The carried counters keep a tap from being paid twice.
`join` refuses a genesis that names any other network than its own export's, since that one's counters would be missing. A field would have changed the hash of every genesis.

The old id stays good with no end, because a signature's verdict must not depend on the time. Cards that have not yet heard of the new network need that too.

**Cost.** A batch with a tap of the old network has its taps' signatures checked one by one. After two new networks within a week, the first one's taps are [still lost](bug-second-genesis-loses-taps.md).

S5, that nothing signed for one network is valid on another, is now [overstated](bug-tap-is-valid-on-two-networks.md). A card cannot sign again for a fare that it has already ridden, so either its signature counts on the new network or the payee loses the money.

**Test.** `a_tap_that_was_not_collected_outlasts_a_new_genesis_and_none_is_paid_twice`.
