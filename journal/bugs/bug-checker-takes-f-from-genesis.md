# The checker of votes blamed an honest validator, and could miss a guilty one

**Found by** seed 702954 with `--handovers`, in [the last check of 0.4.0](../runs/last-check.md), and by an independent reading of the checker.

**How it showed.** Two of seven validators nullified a view, five finalized it, and all went on. The checker called the next vote a conflict. No node was at fault.

**Causes.** `check_terms` takes a view for unfinalized once more than f have nullified it, and had the f of genesis, which was 1 where that committee's was 2. After a committee shrinks the same mistake was too lenient.
It also lifted the bar whenever at most f had nullified, so one validator that broke the rule alone was never caught. And it saw only plain votes, though from 33 validators on a vote to finalize travels sealed.

**Fix.** Each view has its own committee's f. Before each vote to finalize, the log notes the highest finalization that the validator has, and the checker holds the vote against that.
In simulation, `seals.rs` opens sealed votes as a validator would that got each at once, and they are judged as plain ones are.

A first idea was to note each sealed vote as it leaves. That would blame the innocent: a validator that has lost its disk may nullify a view whose sealed vote can no longer open.

**Left.** Runs of real processes still record only plain votes. They have at most 31 validators, which send both.

**Cost.** None in the product. The simulation opens each vote once more.

**Tests.** `one_validator_that_finalizes_after_its_nullify_needs_a_finalization_of_its_own_between`, `a_sealed_vote_conflicts_as_a_plain_one_does`, `the_f_of_a_view_is_that_of_its_committee` and
`a_large_committee_sends_plain_votes_only_while_sealed_ones_do_not_open`. Seed 702954 passes at protocol version 6.
