# `doctor` passed emptied folders, and blamed a right clock

**Found by** the independent tests of the operator's tools and of storage, 2 times of 2 each.

**How it showed.** "ok folders" for an empty `shares` or `progress`, and for a follower's empty `data`, as a mount point is without its volume. And after one run with a clock that was a day fast, a fault: "24 hours behind the last block".

**Cause.** It knew nothing of the node's chain. Only a noted vote showed a lost `data`, and the dates of files stood for the last block's time.

**Fix.** It reads the last header. A node that sits at that height should have a note, and one that has sat for a segment should have shares. The clock is compared with that header's time.
Nothing shows whether a follower has run, so its empty `data` always gets a warning, also before its first start.

**Test.** `each_folder_that_looks_like_a_bare_mount_point_is_named_and_a_files_date_is_no_blocks`.

**Still open.** While the node is stopped, a peer passes if anything listens at its address: `known_bug_doctor_tells_a_validator_from_another_program_at_its_address`.
