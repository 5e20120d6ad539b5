# An interrupted `pay` paid twice if the home folder could not be written

Found by the second independent test of the clients. It broke C8 and C15.

**How it showed.** `pay --genesis` was killed after it had paid, while the user's home was not mounted. It paid again once that was back, or from another folder.

**Cause.** The claim fell back to the current folder, and the next run looked only in the first folder that it could use.

**Fix.** A claim is saved both in the user's folder and beside genesis, which every run of that command can reach. A run looks in all the places. If it can write in neither, it pays nothing and asks for `--save`.

**Cost.** A second small file is synced. A copy that was out of reach when its payment was finished stays, so one later run shows that payment again, says so, and makes no other. If genesis is in a read-only folder and the home folder goes away, the command refuses until that is back.

**Tests.** `an_unfinished_payment_is_found_though_the_home_folder_comes_and_goes`.
