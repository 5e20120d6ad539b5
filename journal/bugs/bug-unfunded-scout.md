# Two riders without funds let one bad gateway expire a whole batch

Found by an independent tester. It broke P6, and the guide's advice that a life of 3 s leaves time for a second node.

**How it showed.** A batch of 20 went to a gateway that drops everything. Its first and last riders had no funds, and the other 18 expired there. With a paused gateway and a life of 3 s, only one of a batch was paid.

**Cause.** The Rust client hedged a request only once it was overtaken, and a lone batch only by its scout. That was always the same row, and honest nodes refused it.

**Fix.** Rows take turns as the scout. And a request is late, whatever the evidence, at half of its life or with four intervals left, though never within 2.5 intervals of leaving.

**Cost.** A stall of over half a lifetime sends every waiting transfer to a second gateway.

**Tests.** `riders_without_funds_do_not_keep_the_rest_of_their_batch_at_a_node_that_drops_it` and `a_batch_that_lives_three_seconds…`, in `crates/client/tests/scripted/hedging.rs`.
