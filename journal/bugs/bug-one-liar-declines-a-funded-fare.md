# One liar had funded fares declined and cancelled

**Found by.** The independent tests of the clients, of two business days, and of suspects from reading.

**How it showed.** One node's `unknown_hold` ended 16 to 18 of 60 sound captures. Behind HAProxy, one liar ended 7 to 14 of 160 fares. With `or_cancel` away from a gate, it had 12 to 16 of 180 funded orders cancelled.

**Cause.** Only some codes got a second opinion, a lone address got none, and away from a gate one node was believed.

**Fix.** [One tally](../counting-refusals.md) counts validators by their signatures: two for a decline, and f + 1 or a proved balance for a cancel. The design lists the costs.

**Tests.** `crates/client/tests/scripted/refusals.rs` has every code, from one liar and from all nodes, through each call. `sdk/python/tests/test_refusals.py` and `sdk/typescript/test/refusals.test.ts`
repeat that in their languages. `a_gate_behind_the_deployed_balancer_declines_empty_cards_and_none_on_a_liars_word` uses real nodes.
