# Checks from outside

The project's own tests passed while 33 of its 51 promises were broken. They shared code with the system, and its authors' idea of what could go wrong.
So someone who had written none of it wrote a client, faults and a checker from the documents alone. They are in [blackbox/](../blackbox/README.md).

Three of their switches are off by default. None has a measured gain or cost.

| Switch | What it gives | Why it is off |
|---|---|---|
| `run.py --rigged` | Honest nodes log their votes, and their clocks can be set | They are then the rig's program, and not the one that operators run |
| `run.py --direct` | No relay between the nodes, so no cores go to it | Links can be neither cut nor slowed |
| `check.py --spoil` | Corrupts the record in one way after another, to show that each verdict can fail | The record is judged again for each |

`suite.py` turns each on for the runs that need it.
