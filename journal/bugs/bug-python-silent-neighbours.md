# With f nodes silent side by side, the Python client let a payment expire

Found by an outside reviewer. It broke P6. An independent tester then found that the feed's reader fell ever further behind for the same silence.

**How it showed.** With 7 of 22 paused, a client that began at the first of them got `Expired` after 41 s. A reader of the feed was 42 blocks behind after 80 s.

**Cause.** The list was walked in order, and the wait grew with each silent node. Each read began one node on, and waited an interval at every silent one.

**Fix.** Each client shuffles its list, and the wait grows only once more than f nodes were slow. A read begins at the node whose last read was quickest. (Keeping to the last that answered was tried first, and an independent tester held a reader at a slow node with it.) Seven in a row now cost 10 s.
With 33 of 100 silent, meeting the 22 in a row that would use up a default lifetime has a chance under 1 in 10¹³.

**Cost.** While the chain stands still, f + 1 nodes are tried at the first pace.

**Tests.** `test_silent_nodes_side_by_side_are_passed_in_any_list`, `test_the_wait_for_a_node_grows_only_once_more_than_f_were_slow` and `test_a_series_of_reads_waits_at_a_silent_node_only_once`, in `sdk/python/tests/test_load.py`.
