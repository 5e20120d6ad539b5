# A manual that people finish

**The problem.** At 0.3.0 the README and `docs/` had 65,000 words. Half of the README was a table of bugs, several to a cell, and none said what to do.
Of 161 promises, 41 rows said Broken, mostly for more than f faults or for older releases. The commands for auditing failed on a real network, and 68 links were dead in a release's archive.

**What was tried before.** Earlier rounds shortened sentences and kept every rule. That made riddles, and the manual grew all the same, from 47,000 words.

**What was chosen.** Pages are grouped by reader, and whole topics went out. That left 35,000 words, counted as `wc -w` counts them.

| Topic | Where it went | Why |
|---|---|---|
| Each threshold and edge rule of the lanes, leaders, recovery, clients and limits | The end of its decision's file here, under "The rules in full at 0.3.0" | Only someone who changes that mechanism needs them. Those copies are not kept up to date |
| The rig's verdicts, flags and files | [`crates/rig/README.md`](../crates/rig/README.md) | A release has no rig |
| Figures of 0.1.0 and 0.2.0 | [runs/figures-of-0.2.0.md](runs/figures-of-0.2.0.md) | They are not of today's product |
| The changelog's list of each fix | Dropped | [bugs/](bugs/README.md) has each one |
| Each promise's source | Dropped | It named sections, and so broke with every move |

So little was deleted: about 30,000 words were copied to those places, some of which the manual still summarizes. The wire specification and the promises' statements were not shortened, and are nearly a third of what is left.

**The verdicts.** With the conditions said once, 37 rows were still broken, because new bugs had been found. Each links to an anchor in its bug's row, so deleting the row fails `scripts/check-docs` until the verdict is corrected.
A promise that the programs contradict on purpose is called overstated, since no row may be reworded.

**Links.** Shipping the source and the journal in the archive would have kept every link, and made the archive a checkout. So shipped pages name source files in backticks, and the script checks that those exist.

**Commands.** Copies of the commands in tests would drift from the pages. So the tests read the pages, and name only the commands that need a value filled in. A command that is added is run with no change to a test.
They pass over those that install, those that need root, `scripts/test` itself, and verifying a proof of misbehaviour, which another test does with a real liar. The rig's commands run at a smaller size.

## The reading before 0.4.0

- **Limits left the known issues.** Seven rows were costs of the design or upgrade steps, such as the size of a snapshot. Each went to the page on its topic, where an operator meets it in time.
- **Ten more bugs got a test that is expected to fail.** Two of them show a cause and not the symptom, which depends on the machine: a large batch that expires, and late orders with short blocks.
  Two rows still have none. A machine that is short of cores was [not reproduced](starved-machines.md), and an idle validator's memory has [no known cause](years.md).
- **A wrong guess.** The first test of a broken link paid at once after the spare validator stopped, and passed. The chain goes on for about 8 s before it stops.
- **What was false.** The wire specification lacked the scope `cards`, the frames' timing was that of whole blocks, and the index of bugs called over thirty open that no test or row still shows.
