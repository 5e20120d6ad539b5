# Behind a load balancer the Rust client never learned of an expiry

Found by an independent tester. It broke C3.

**How it showed.** Through one address, which dealt requests over four validators, an unfunded `pay` and every later `resolve` exited with 4. So the payment could never be signed again.

**Cause.** Only the first absence from each address was kept, whoever had signed the others. And an address that had given one was not asked again while another was silent.

**Fix.** An absence counts if its validator is new. Once the addresses that have not been heard have each had a turn in vain, one request in three, at random, goes to one that has.
At first it was every second. A tester showed that those and the look-ups for avoided nodes could then take every turn, so that with one liar and one node down the healthy validators were never asked again.

**Cost.** Where some listed nodes stay silent, they are asked a third less often. A balancer that deals whole connections needed [another fix](bug-expiry-behind-a-tcp-balancer.md).

**Tests.** `the_absences_of_several_validators_count_though_they_come_through_one_address` and `healthy_validators_are_asked_again_though_one_node_has_denied_and_another_is_down`, in `crates/client/tests/scripted/expiry.rs`.
