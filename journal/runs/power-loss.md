# Real power loss at the peak

## The question

Does every certified payment outlive a real loss of power, of more than f machines or of all, in the middle of a block at 90,000 transfers a second? And does `export-state` then have it?

One machine cannot say. A killed process keeps the kernel's cache. `blackbox/power.py` undoes only the writes that it saw, at a few hundred transfers a second, and no change of a file's length or name.
The smallest answer takes five machines of 8 cores: four validators, which each need their cores at the peak, and one for the load, which keeps its power and so its certificates.
