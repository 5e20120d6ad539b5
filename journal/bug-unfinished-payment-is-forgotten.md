# An interrupted `pay` paid twice if the home folder could not be written

Found by the second independent test of the clients. It broke C8 and C15.

**How it showed.** `pay --genesis` was killed after it had paid, while the user's home was not mounted. It paid again once that was back, or from another folder.

**Cause.** The claim fell back to the current folder, and the next run looked only in the first folder that it could use.

**Fix.** A claim is saved in the user's folder, with a spare beside genesis. A run that cannot write the user's folder takes up the spare, and keeps its claim beside genesis, where every run looks. If it can write in neither, it pays nothing and asks for `--save`.

**Cost.** A second small file is synced. A claim that was out of reach when its payment was finished stays, so one later run shows that payment again, says so, and makes no other. If genesis is in a read-only folder and the home folder goes away, the command refuses until that is back.

**Tests.** `an_unfinished_payment_is_found_though_the_home_folder_comes_and_goes`.

**The first form** had two equal copies. The independent test of the fixes to the commands found that a run from another home folder, or with another copy of genesis, removed only one. The next equal payment then exited with 0 and paid nothing. The test now ends with two users.
