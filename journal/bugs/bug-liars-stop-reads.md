# Two liars of seven stopped every read and payment

Found by the independent test of lying validators. It broke S1 and P6.

**How it showed.** Each liar left a cut of 92 kB for its own next term with every validator, and asked for it 1,500 times a second (`tollway-rig node --cut-requests 1500`). In 30 s, 0 of 120 reads were answered and 0 of 25 payments were made. Nobody was disconnected.

**Cause.** The cut's change had 30,000 edits, which decode to 6 MB. The loop that answers all peers copied and encoded it for each request, for a charge of 4 KiB, and took requests in their order of arrival. The questions that reads rest on waited behind them.

**Fix.** A node serves only its own cuts, and charges a long answer to its asker. A change of over 128 edits does not decode. Every channel is read in turns among the peers. [The table of messages](../peer-messages.md) looks for the same mistake elsewhere.

**Cost.** Messages of different peers are no longer read in their order of arrival, which nothing relied on.

**Tests.** `a_liar_cannot_have_its_own_cut_sent_back_to_it`, `another_leaders_cut_is_not_served_and_one_with_too_many_edits_is_not_kept` and `peers_are_read_in_turns_each_in_its_own_order_and_get_their_room_back`.
