# One lying leader took a validator to 8 GB

Found by the independent test of lying validators. It broke S1, and R1 once the kernel would have ended the process.

**How it showed.** The leader showed one validator each proposal without its cut, and answered its request with a cut of 4 MB (`tollway-rig node --heavy-answers N`). The victim grew by 270 MB in each view, while blocks committed.

**Cause.** An answer that was longer than its request allowed was charged, and then delivered. Nothing bounded a change's edits as they were decoded, and one of 3 bytes takes about 200 in memory. The cuts of 128 views are kept.

**Fix.** Such an answer is dropped undecoded. Each list that grows as it is decoded has a count that is checked first. See [the table of messages](../peer-messages.md).

**Cost.** The limit on each answer is now part of the protocol between nodes, and may only rise.

**Tests.** `a_leader_that_is_asked_for_its_cut_cannot_have_megabytes_kept`, `long_answers_to_routine_questions_are_charged_and_countless_parts_are_not_decoded`, and `fuzz/tests/decoders/long_lists.rs`.
