# Behind a balancer, `report`, `statement` and `find` gave up at the first validator

**Found by.** The independent test of two business days.

**How it showed.** With four validators and a follower behind the shipped HAProxy file, 15 of 15 commands said "ask a follower".

**Cause.** A read ended once every listed address had denied it. One address had five nodes.

**Fix.** Answers to reads carry a number that differs between nodes. An address that may be a balancer is asked again until every node behind it has very likely denied: 8 times for one node, and 24 more for each other.
A liar's numbers can only prolong that. The shipped file also passes a validator's 404 for a statement on to the next node, which saves the client those round trips.

**Cost.** Through three addresses or fewer, a true denial, such as of an unknown account, takes those requests.

**Test.** `the_day_is_closed_through_a_balancer_with_one_follower_among_its_validators`.
