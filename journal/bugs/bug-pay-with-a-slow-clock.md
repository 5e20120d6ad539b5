# With a slow clock `pay` never paid, and did not say why

Found by an independent tester. The exit code was true, and nothing was paid.

**How it showed.** With a clock 16 to 25 s slow, every `pay` ended with "it expired unpaid". The guide allows the client libraries 30 s, and gave no figure for the command.

**Cause.** `pay` signs for 15 s by its own clock, so that a payment without funds has its outcome soon.

**Fix.** The message names the clock, and the guide gives the command's own bound. Such a clock still pays nothing. To date transfers by the chain would cost each payment a proved read before it can be saved, and was not tried.

**Cost.** None.

**Test.** `the_clock_is_blamed_only_if_it_is_well_short_of_an_expiry_that_has_passed`.
