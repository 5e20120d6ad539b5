# `TOLLWAY_GENESIS` silently replaced the network of `--dir`

Found by an independent tester, as a lead.

**How it showed.** With that variable set, `pay --dir devnet` signed for the variable's network. With the variables for the nodes and the key set too, a trial would have paid real money.

**Cause.** The variable stands for `--genesis`, which wins over the folder.

**Fix.** Unless the folder has the genesis of the variable's network, the command refuses. At first it passed over a folder that had none, and a second tester paid with a mistyped one. `--genesis` on the command line still wins.

**Cost.** None.

**Test.** `a_genesis_in_the_environment_does_not_silently_replace_a_folders`.
