# A second chain that had had a handover never halted

Found by an independent test of changes of validators. It broke R9 and R17, and so P1.

**How it showed.** Three of four validators went back to old disks, certified a second spend, and changed the limits. When the fourth returned with the first chain, they logged its proof as abandoned and went on.

**Cause.** Any proof of a height before the last handover counted as the work of retired keys, though a change of limits retires nobody. A proof of a later height was checked against the committee that *this* chain had
there, failed, and got its honest sender disconnected.

**Fix.** A proof is checked against the committee that it names. It halts the node if over f of its signers still sit, by the larger f of the two committees. Retired keys and f liars cannot make that.

The first version passed the script, and failed when each chain had its own handover to other validators. Both call theirs committee 1, so they disconnected one another for frames and finalizations before any comparison.
After a handover those two are now dropped in silence. A node that cannot check a conflicting proof asks for the peer's first unknown change, which a committee of both chains has recorded.

**Cost.** After a handover, a liar is not disconnected for a false proof of a conflict, which costs a pairing each, within its rate of requests. A first chain of whose signers at most f sit on the second still halts only its own nodes. It cannot be told from stolen keys.

**Tests.** `a_second_chain_that_has_had_a_handover_halts_and_can_be_chosen`, `two_chains_halt_though_each_has_had_its_own_handover`, and for the bound, `a_chain_that_retired_keys_have_signed_with_f_liars_halts_no_sitting_validator`.
