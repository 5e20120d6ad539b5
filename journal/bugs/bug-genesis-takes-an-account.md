# Whoever assembled a genesis could take any account

Found by an outside reviewer. It broke O7, and the first ceremony had the same gap.

**How it showed.** In the last resort, the assembler changed one key in `accounts.csv`. All four operators joined, their ids agreed, the balances' root was that of
`proof.json`, and the assembler spent account 1.

**Cause.** `join` checked the network's folder only against itself. Nothing tied its keys to a list that the operator had any reason to trust.

**Fix.** `join` reads the operator's own list, `--accounts`, and refuses a genesis whose keys or balances differ. There is no way to join without one.
`verify` also checks an export's keys against the old chain: see [payments in doubt](bug-payment-in-doubt-after-a-new-genesis.md).

An independent tester then took the money another way, with a fee of 999,000, and added nine validators. So `join` also compares the fees, and the validators with the operator's cards, and prints every rule.
At first the cards could be left out, with a warning, and their addresses were not compared, so the assembler could still add validators, or point every node at machines of its own.
Now `join` does not run without the cards, and refuses an `addresses.json` that differs from them.

**Cost.** `join` needs the list, `accounts.csv` in the working folder by default, and the cards, so the backup includes them. A script that joins without cards exits with 2. It takes as long as `genesis` does to read and hash it.

**Tests.** `a_genesis_with_other_accounts_than_the_operator_agreed_to_is_not_joined`, `a_genesis_with_other_fees_or_validators…` and `no_genesis_is_joined_without_the_cards_or_with_other_addresses_than_theirs`, in `crates/cli/tests/operating/ceremony.rs`.
