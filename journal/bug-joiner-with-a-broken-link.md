# `change` does not see a joiner's broken link

Found by the independent test of the fixes for second chains and changes. It breaks E9, and is open.

**How it shows.** One of four validators is down, and a joiner cannot reach another. `change --add-node` exits with 0 unforced, and the chain stops at the handover.

**Cause.** Nodes report their links to sitting validators only (`node/links.rs`), and a joiner counts as up once f + 1 nodes reach it.

**Fix.** None has been tried. The check needs the links among the next committee.

**Test.** `known-bugs/joiner_with_a_broken_link.py`.
