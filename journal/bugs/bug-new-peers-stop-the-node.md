# Every node exited at its 129th new peer

Found by the independent tests of libraries and of suspected bugs. It broke R1 and O18.

**How it showed.** Followers were replaced in the running validators' node.toml, 50 at a time. At the third list all four exited.

**Cause.** A peer that was dropped kept its place in the directory, which has a fixed size.

**Fix.** Once every place has been used, a new peer takes the one that has been vacant for longest.

**Cost.** The new peer inherits that place's rate limits, which recover in seconds. A node still stops if it has 128 more peers at once than at its start, which takes over 64 new validators beside 64 new followers.

**Test.** `a_validator_serves_a_new_follower_after_hundreds_have_come_and_gone`.
