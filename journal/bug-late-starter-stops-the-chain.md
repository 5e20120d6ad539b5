# A validator that first started late was taken for a wiped one, and a launch could stop for good

Found by following up the project's own documents. It broke R3.

**How it showed.** Three of four validators made a block, the fourth started, and one of the three was killed. The chain never went on,
with one fault and no disk lost. Being a second late was enough, so tests that launch a network with liars hung now and then.

**Cause.** An empty vote journal was always taken for a lost one. Shown any certificate, its owner waited for a finalization two views
later, which needed its own vote. The simulation hid this: its faults waited for every validator's first vote.

**Fix.** `init`, and a key's first `join` of a network, leave a mark in `data/not-voted`, synced with its folders. It names the key, and stands
for a whole journal until the first vote is sent. `keygen` starts a list of the networks that the key has joined, so a `join` after a lost
disk leaves no mark, and one of a new genesis does. The fence's rule is unchanged.

**Cost.** A copy of `data` from before the first start used to be an empty disk, and is now an old one: any later signature that a peer
shows exposes it. A key that was made by an older program, or restored without its list, gets no mark. Speed was not measured.

**Tests.** `a_validator_that_first_starts_late_votes_though_the_quorum_needs_it` and `a_copy_of_the_disk_from_before_the_first_start_is_exposed_as_old`
run real processes. The fence's model has latecomers, and finds an intact validator fenced without the mark. The simulation draws late starts,
has the plans `late-start.ron` and `early-loss.ron`, and no longer spares validators before their first vote.

Without that rule, `power-cut-1426.ron` showed one more fault: a validator started its engine, and voted, while its status still said that it
was behind. It now starts only once the status would say `voting`.

A wait that the rig gives up now prints every node's `activity`, which would have named this at once, and a failed test keeps its logs.
