# An unreadable vote journal was deleted, where the log said that it was set aside

Found by the independent test of the core. It broke D16.

**Cause.** The runtime cannot rename, so setting aside copied each file and removed the folder. A file that could not be read was skipped.

**Fix.** Such a file is renamed without the runtime.

**Cost.** None.

**Test.** `a_validator_whose_labels_and_journal_cannot_be_read_comes_back_by_itself` counts the files that were set aside.
