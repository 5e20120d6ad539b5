# The load tool's gap was up to 440 ms too long

Found by the independent search for causes, after runs among 100 showed gaps of 935 ms in which no payment had waited so long.

**Cause.** The record kept each block's first certificate. With slices that comes 437 ms before the block's date, so a block without slices seemed to follow a pause.

**Fix.** The record keeps the furthest position that was certified in each millisecond. A gap ends whenever that goes beyond all before it. Counting every certificate would have let a straggler hide a pause.

**Cost.** A `record.json` from an older rig cannot be read. A slice's certificates come over some tens of milliseconds, and a gap may be short by that.

**Test.** `a_gap_runs_from_the_last_slices_certificate_whatever_comes_late_or_to_another_shard`.
