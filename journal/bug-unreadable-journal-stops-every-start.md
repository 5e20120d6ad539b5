# One unreadable file in `data/votes`, or an unreadable `data/owner`, stopped the node at every start

Found by an independent tester. It broke R1 and R2.

**How it showed.** Reads of one file failed with an I/O error, as on a bad sector. The node exited with 1 at each start, though it came back by itself when the same file had wrong bytes.

**Cause.** Only wrong bytes counted as damage. A journal is also set aside by copying it, which an unreadable file does not allow.

**Fix.** Before anything else opens them, the process reads the label and each file of the journal. One that gives an I/O error three times, 2 s apart, counts as damaged. The label is then written again. For the journal,
`data/not-voted` is removed for good, and then the folder is renamed to `data/votes-set-aside-N`. The validator is then exactly one that lost its journal, so [the fence](vote-fence.md) keeps it from voting twice. Other errors still stop
the node: a lack of permission, a folder that cannot be listed, and a file that fails only after this check has read it.

**Cost.** The journal is read once more at each start. Not measured. If reads fail for over 4 s on more than f validators as they start, while renaming works, the network waits until operators put those journals back.
Before, each node would have exited, and tried again at its next start.

**Tests.** `a_journal_that_cannot_be_read_is_kept_aside_whole_and_no_mark_vouches_for_the_next` and `a_label_that_cannot_be_read_is_written_again`.
