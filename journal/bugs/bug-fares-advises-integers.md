# `fares.py` advised an option that it does not take

**Cause.** The shared reader offered `--ids integers` for a bare number. The example has no such option, since a row of sums has an integer for its id.

**Fix.** The reader offers only brackets, which every caller takes. `pay --batch` adds the other advice itself.

**Tests.** `any_other_is_refused_with_its_cause_and_is_taken_in_the_form_that_the_refusal_gives`, and `mistakes_are_named` for a batch.
