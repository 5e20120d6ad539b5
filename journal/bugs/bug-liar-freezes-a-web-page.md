# One answer froze a web page

**Found by.** The independent test of clients against a lying node.

**How it showed.** Under a signal of 2 s, 0.9 MB from the node kept `tollway/browser` computing for 9 to 12 s.

**Cause.** It verified every signature in the node's list, and only then dropped repeats. It also read a body of any length.

**Fix.** Signers must be ascending and known, as in Rust, and the first false signature ends the check. An answer may have 4 MiB.

**Tests.** `signatures that a liar repeats are refused before any is checked`, and `an endless answer is cut off`.
