# A saved opening with one flipped bit named another owner's account

Found by an independent tester, who was attacking the fix for [damaged payments](bug-damaged-payment-called-absent-from-an-export.md). It broke C1.

**How it showed.** `"opened": 50` became 51. `resolve` and `open --save` then printed "the new account 51" and "verified against genesis", and exited with 0. Money sent there would have gone to somebody else.

**Cause.** The number is saved because nodes may prune its receipt. It is the one field of the file that no signature or certificate covers, and it was believed.

**Fix.** It is saved with a checksum. If that is wrong or missing, the number is not shown, and the receipt is asked for again. A second tester found that the file then kept the wrong number, so a wrong one is now mended. A right one is left alone: a third found that rewriting it failed in a folder that is read-only.

**Cost.** The file has one more field. An opening that was saved without it needs a node that still has the receipt, at each run.

**Test.** `a_damaged_opening_does_not_name_another_owners_account`, in `crates/cli/tests/operating/payments.rs`.
