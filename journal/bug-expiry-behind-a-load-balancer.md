# Behind a load balancer the Rust client never learned of an expiry

Found by an independent tester. It broke C3.

**How it showed.** Through one address, which dealt requests over four validators, an unfunded `pay` and every later `resolve` exited with 4. So the payment could never be signed again.

**Cause.** Only the first absence from each address was kept, whoever had signed the others. And an address that had given one was not asked again while another was silent.

**Fix.** An absence counts if its validator is new. Once the addresses that have not been heard have each had a turn in vain, every second request goes to one that has.

**Cost.** Where some listed nodes stay silent, they are asked half as often. A balancer that deals whole connections still shows the client one validator at a time.

**Test.** `the_absences_of_several_validators_count_though_they_come_through_one_address`, in `crates/client/tests/scripted/expiry.rs`.
