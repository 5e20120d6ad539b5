# After a choice of one chain, a liar could frame honest gateways for a fork

Found by an outside reviewer, by reading. It broke R4.

**How it would show.** A liar that leads just after the choice dates its block at the birth of the abandoned chain's first batches. Gateways then sign a
second batch 1 within a lifetime of the first. The pair closes their lanes for up to an hour, and `tollway verify` convicts them.

**Cause.** The choice's block put every lane back to the empty tip, after which gateways had already written.

**Fix.** That block gives every lane a tip whose hash comes from the choice's number and block. No earlier batch follows it.

**Cost.** The block after a choice has another hash than older programs give it, so all validators need the same program to pass a choice.

**Test.** `no_batch_after_a_choice_forks_a_lane_with_one_of_the_abandoned_chain`. The attack itself was not run with a lying leader.
