# `doctor` gave the wrong cure for several faults

Found by breaking a real network of four in about 45 ways, and reading each report.

| Fault | It said | Now |
|---|---|---|
| The key is missing or empty | Any operator has a copy of the network's folder | Put back the key's backup, or replace the validator |
| The key, `node.toml` or the TLS key is closed to the node's user | The same, or to join again, or to get a current certificate | Mend its owner or mode |
| Another node's key | Give each node its own folder, or remove `data/owner` | First, put back this node's own key |
| A wrong `--dir` | Join again | First, check `--dir` |
| A port below 1024, or another machine's address | Stop the program that has the port | Each has its own cure |
| A full disk | Also to look at the folder's owner | Only that it is full |
| A full volume of shares, by reading | Lower `retention`, which frees no share | Grow it |
| A peer's address leads to another node or to an API | Compare the network and the release | First, check the addresses |
| Run by a user who cannot open `data/` | The node is not running | It may be running. In JSON, `running` is null |
| Two of four are down | No cure, and `status` said that three more were needed | Start them, and wipe nothing. `status` says that it sees no quorum |

**Cause.** One piece of advice followed every error of a step, whatever the error was.

**What it still misses.** If root owns the whole folder, root is taken for the node's user.
A firewall that drops packets was not tried, only ports that refuse.

**Tests.** Rows of `each_cause_is_named_on_a_real_network_that_the_manual_set_up` and `root_is_told_what_the_nodes_own_user_cannot_use`, for the first three. The rest were read from the reports.
