# Python threads that shared a `ChainSpec` could fail to verify a true proof

Found by an outside reviewer, by reading. It broke C4, and could cost an outcome but never falsify one.

**How it showed.** With 256 finalizations remembered, two threads that verified proofs at once could both try to forget the oldest. One then raised `KeyError` or `RuntimeError`.

**Cause.** Finding the oldest and removing it were separate steps.

**Fix.** They are one, `OrderedDict.popitem`.

**Cost.** None.

**Test.** `test_threads_may_share_a_spec`, in `sdk/python/tests/test_vectors.py`, runs a second verification between every two steps of the first.
