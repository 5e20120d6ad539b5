# A validator that first started late was taken for a wiped one, and a launch could stop for good

Found by following up the project's own documents. It broke R3.

**How it showed.** Three of four validators made a block, the fourth started, and one of the three was killed. The chain never went on,
with one fault and no disk lost. Being a second late was enough, so tests that launch a network with liars hung now and then.

**Cause.** An empty vote journal was always taken for a lost one. Shown any certificate, its owner waited for a finalization two views
later, which needed its own vote. The simulation hid this: its faults waited for every validator's first vote.

**Fix.** `init`, and a new key's first `join`, leave a mark in `data/not-voted`, synced with its folders. It names the key and the network, and stands
for a whole journal until the first vote is sent. The fence's rule is unchanged. `keygen` leaves a note that the key is new, which `join` uses up. For
any other key `join` leaves no mark and says so, unless the operator gives `--first-time`.

The first form of the fix kept a list of the networks joined. An independent tester got a double vote out of it in three ways: a restored key beside a new
list, a mark left by another network's `join`, and a backup of the folder as `keygen` left it. So the note now names the key and its own inode and birth
time, and the mark names the network. The same tester found that a key without the list had no way to get a mark.

A second tester did it with a backup made of hard links, so `join` now empties the note before it removes it.

That still left the original folder, once a copy had been joined with `--first-time` and had voted. A plain `join` in it marked the key, which signed twice in one run of three.
No file can know what a copy has done, but the other validators can. So a marked validator now signs a random number, its *debut*, and has q - 1 others store that before it votes. A second folder
signs another number, is shown the first, and loses its mark. That also covers a false `--first-time`, and any copy from before the first start.
A tester got past it by giving the second folder a peer's `data/debuts`, so each file now names the node that keeps it (`a_folder_that_is_given_a_peers_debuts_does_not_pass_for_the_first`).

**Cost.** A first start takes one more round trip, and every validator makes one empty file for each validator, in `data/debuts`. Every start sends each validator the new request `Debut`.
A key that is copied before it joins, or kept for a new genesis, needs `--first-time`. A copy made between the first start and the first vote is [an old disk](bug-old-disk-signs-twice.md). Speed was not measured.

**Tests.** `a_validator_that_first_starts_late_votes_though_the_quorum_needs_it` and `a_copy_of_the_disk_from_before_the_first_start_is_exposed_as_old`
run real processes, as does `join_notes_that_a_key_has_not_voted_only_if_it_is_new_or_the_operator_says_so`. The fence's model has latecomers, and finds an intact validator fenced without the mark. The simulation draws late starts,
has the plans `late-start.ron` and `early-loss.ron`, and no longer spares validators before their first vote.

`the_folder_that_keygen_made_vouches_for_nothing_once_a_copy_has_run` replaces `known_bug_the_folder_that_keygen_made_vouches_for_nothing_once_a_copy_has_joined`, and
`a_key_that_is_marked_as_unused_a_second_time_never_signs_twice` looks for the double vote itself, in the simulation.

Without the simulation's old rule, `power-cut-1426.ron` showed one more fault: a validator started its engine, and voted, while its status still said that it
was behind. It now starts only once the status would say `voting`.

A wait that the rig gives up now prints every node's `activity`, which would have named this at once, and a failed test keeps its logs.
