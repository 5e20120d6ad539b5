# Draining the backlog after an outage

**Problem.** After a 23 s outage at 90,000/s, 16 validators that could execute 190,000/s drained their backlog
at about 135,000/s. We blamed the storm of retries. That was wrong: a refusal costs almost nothing.

**How we knew.** A long run on one box was overloaded by accident, and stayed so. A quarter to a half of a
validator's CPU was on the threads for sockets and disks, it had 190 of those, and its memory had doubled. They were
searching the block log. A transfer that waits out its life is safe to sign again only once f + 1 validators say that it is
in no block, and each such request read the tables of a whole minute of blocks, about 29 MB, whether it asked
after fifty transfers or a thousand. Four ran at once. So expiries took the cores, and that made more expiries.

To repeat it: four validators of three cores, 35,000/s for 70 s, all killed from second 10 to second 32.

| One run each | Drained, a second | Last transfer certified | p99 |
|---|---|---|---|
| As it was | about 28,000, less than arrives | second 130 | 103 s |
| One task searches for whoever is waiting, then rests as long again | about 62,000 | second 70 | 49 s |

Timed alternately on a machine that ran nothing else, with four cores each, 45 s of load and 25 s down:

| | `85bc444` | `c398894` |
|---|---|---|
| Drained a second, in seconds 38 to 49 | 41,122; 42,922; 47,700 | 64,815; 56,398; 60,622 |
| Last transfer certified, second | 70, 66, 60 | 55, 57, 55 |

The later commit has other changes too. All eight audits were clean. Searches were later made cheaper, and the rest longer
([starved-cores.md](starved-cores.md)).

**Not built.** The live ids could answer without the disk for a few seconds after an expiry. But after a restart
they do not know what they have missed, and a wrong "absent" makes someone pay twice. It would also have left the
search free to anyone who asks about an older expiry.

**The threads.** Every request also read one header from disk, on a thread of its own, and a node short of cores
starts new threads faster than old ones report idle. Each kept some megabytes. The header's time now comes from
the index, and there are at most 64 such threads.

**Left.** The p99 is still nearly twice the outage. What was sent first has expired by the end of it, and comes
back as new, at the back of the line.
