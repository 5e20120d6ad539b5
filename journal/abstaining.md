# Abstaining ends the term

**Problem.** The voter abstained by giving no answer, and the documents treated that as milder than calling a cut invalid. The engine treats the two alike: it votes to nullify at once, and
that bars the validator from finalizing until the others do so without it. With f others withholding those votes, the term is dead.

**How it was confirmed.** In the simulation, among four with one that never finalizes, a validator voted to end an honest leader's term when its cut was 520 ms late, and when it was not current as
a proposal came. Both tests use k = 0, where the bound is an interval longer. With the default bound of about 240 ms, a commit that needs so late a validator has its leader evicted anyway.

| Option | Outcome |
|---|---|
| Leave the request pending, and do nothing more | The validator can still certify and finalize, but cannot notarize if the quorum needs it to |
| Wait for the cut, or to be current, for as long as the view lasts | **Chosen.** The 500 ms limit and its doubt are gone. A leader that withholds its cut misses its deadline as before. A ballot that goes stale midway is left pending |
| The same for every doubt | Not built. A wrong digest, a differing root, an overfull block and a far date would come up again in each view of the term, so waiting gains nothing |

**Two smaller things** came from the same reading of the engine.

- It repeats a *nullify* by its slowed clock: twice in 8 s once timeouts had been stretched, where the limit says every second. [The vote guard](vote-guard.md) relies on that repeat, which carries the
  certificate for the view. So the alarm now rings it by the real clock.
- It honours a declined proposal only for n terms after the last finalization. That keeps terms from racing by in an outage, so the document was changed and not the code.
