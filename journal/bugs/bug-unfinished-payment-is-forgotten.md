# An interrupted `pay` paid twice if the home folder could not be written

Found by the second independent test of the clients. It broke C8 and C15.

**How it showed.** `pay --genesis` was killed after it had paid, while the user's home was not mounted. It paid again once that was back, or from another folder.

**Cause.** The claim fell back to the current folder, and the next run looked only in the first folder that it could use.

**Fix.** A claim is saved both in the user's folder and beside genesis, and every run looks in both. If it can write in neither, it pays nothing and asks for `--save`.

**Cost.** A second small file is synced. If genesis is in a read-only folder and the home folder goes away, the command refuses until that is back.

**Tests.** `an_unfinished_payment_is_found_though_the_home_folder_comes_and_goes`.

**The first form** had two equal copies. The independent test of the fixes to the commands found that a run from another home folder, or with another copy of genesis, removed only one. The next equal payment then exited with 0 and paid nothing. The second form made one copy a spare, which [paid twice from an empty home](bug-empty-home-pays-twice.md). Marks now void a copy that is left over.
