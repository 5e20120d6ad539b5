# A second new genesis loses the first network's taps

Found by the independent test of version 7's rules. It is open.

**How it showed.** A tap of one network was paid on the next, and got a certain `bad_signature` on a third that was founded within the tap's 7 days.

**Cause.** Genesis [names one predecessor](bug-new-genesis-loses-uncollected-taps.md).

**Fix.** Not tried. Genesis could name the predecessor's own predecessors too, since their counters are carried along.

**Test.** None.
