# What `restore` had fetched kept a node on a full disk from starting

Suspected by the independent test of the operator's tools, from the code, and then reproduced. It broke R2, O9 and O14.

**How it showed.** In two ways, on a volume of 200 MB. A `restore` filled the disk and failed, and the next start ended with "No space left". Or a `restore` succeeded beside a running node, the disk then filled, and the start failed even with a lower `retention`.

**Cause.** `data/restoring` was left for the next `restore` to go on with, and nothing else removed it. A start also put finished files in place before it pruned, and gave up if that needed room.

**Fix.** A start on a nearly full volume removes `restoring` there, unless a `restore` or `backup` is running. One that has no room to put files in place warns, goes on to prune, and leaves them to the next start.

**Cost.** On a nearly full disk, an interrupted `restore` fetches everything again if the node has started in between.

**Tests.** `a_start_removes_what_an_unfinished_restore_left_only_from_a_full_disk` and `a_start_that_has_no_room_for_restored_files_leaves_them_to_the_next`. Both cases were also run by hand on a full volume.
