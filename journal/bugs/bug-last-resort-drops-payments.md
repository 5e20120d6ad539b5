# The last resort left certified payments out of the new balances

Found by an outside tester. It broke O7.

**How it showed.** On a running chain, as in an upgrade, the guide had operators pick the highest node and only then stop them all. With stops 2 s apart the new
balances lacked 4 of 5 certified payments, and every operator got the same root.

**Cause.** The guide's order, and nothing that enforced the result: an operator whose node held later blocks saw only a line of text.

**Fix.** The guide stops every node first. `export-state` records in `proof.json` whether it left out a transfer, or a committed block that it could not read.
`join` refuses such an export unless `--leave-out-above` names its height. If the operator exports everything instead, the short genesis has other balances, and is refused for that.
Empty blocks may be left out, since the genesis is the same with them.

An independent tester got past the check by copying the list away from its proof, so an export's header now says that it is one.

**Cost.** `proof.json` has a new field, and an export's second column is named `exported_balance`. An export by an older program lacks it, so its height has to be named.
An operator who uses another's export, against the guide, is not protected.

**Test.** `a_genesis_that_leaves_out_a_certified_transfer_is_joined_only_if_that_is_asked_for`, in `crates/cli/tests/operating/last_resort.rs`.
