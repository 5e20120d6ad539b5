# A moved or joined private node refused tokens for its own address

**Found by** the independent test of the operator's tools, 3 times of 3, by following the manual.

**How it showed.** With no `access.origins`, a node that listened on every interface gave 401 at the address that it had moved to or joined with. It still accepted tokens for the one that it had left.

**Cause.** It looked for its host only in `node.toml`. No change alters that file, and `join` did not list a follower in its own.

**Fix.** The hosts are those of `node.toml` and of the card with which it joined, until a recorded move replaces them. The policy is made again at each new epoch. `join` lists a follower in its own file, where a second copy of that entry does no harm.

**Cost.** If clients still dial a moved node under its old name, that must be in `access.origins`. A follower that joined earlier needs its own entry, or that setting.

**Tests.** `a_private_node_accepts_tokens_for_the_host_that_it_moved_to_or_joined_with`, `a_private_follower_accepts_tokens_for_the_host_on_its_card`.
