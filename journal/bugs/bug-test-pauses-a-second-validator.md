# A test paused an honest validator while a liar's term still needed its vote

Found by a failing test. It broke no promise: the test had made two faults among four validators.

**How it showed.** Now and then `a_leader_that_stalls_censors_or_equivocates_starves_no_one` gave up waiting until a paused leader was replaced.
The liar was in term 10, two honest validators were in term 9, which was the liar's, and the third was paused.

**Cause.** A test gives a liar the lead by pausing each honest leader, and asked only the liar who that was. A liar keeps its vote to end its own
term to itself, so that ending it takes all three honest votes. Its own node counts that vote, though, and enters the next term after hearing two. If the
test asked in that moment, it paused the next leader, whose vote could be the third.

**Fix.** `LocalNetwork::depose_unless` pauses a leader only once a quorum says that it leads. Every test of a lying leader uses it.

**Cost.** None to the system.
