# A rolling restart by the guide shut every lane at once

Found by an independent tester. It broke O5, P6 and R5, on networks with slow blocks.

**How it showed.** With blocks 5 s apart, four validators were restarted in turn within 2 s. For 40 s every node said `voting` and committed empty blocks, and a funded payment expired.
At the default interval the same pause was 4 s.

**Cause.** A lane stays shut for 8 intervals after a start, and the recipe waited only for `voting`. Nothing showed an operator whether a lane was open.

**Fix.** `/v1/status` has `lane_open`, and so has the metric `tollway_gateway_lane_open`. The recipe waits for it.

**Cost.** A rolling restart takes 4 s, or 8 intervals, longer for each validator. A restart of all at once still waits that long, since none knows which batches it signed.

**Test.** `a_restarted_gateway_serves_its_clients_before_its_lane_reopens` demands that the status tells the truth before and after.
