# Data from before 0.1.0

Formats 3 (c475940) and 1 (4b02750) did not open. The archives in `crates/cli/tests/released` were written by those two commits.

**Format 3** differs only in the names of the log's files, whose salt is now mixed with the network's id. Mixing twice undoes it, so a rerun after a crash would
have lost every file that the first run had renamed. A file is therefore renamed only if a record passes its check under the bare name. Meanwhile the label has version 0, which no program opens.
Both old programs wrote `retention = "12m"`, which today's refuses, so that is rewritten too.

**Format 1** has other headers, so its chain cannot go on. The hard part is that all operators must stop at the same block, and that none may stop below a certified one.

| Option | Verdict |
|---|---|
| Each node takes its last settled state | It loses the last k blocks, which were certified |
| Each takes its last committed block | A quorum that is one block behind could begin without it |
| Refuse while a stored block is not committed | It says nothing at a node that was down |
| **Read every folder that is at hand. Unless that is all of them, the operators name the height** | Chosen |

The old program's `export` needs a running quorum, so `migrate` writes the same three files itself. Serving old blocks through today's API would have meant a second header type in every reader.
