# One unreadable file in `data/votes`, or an unreadable `data/owner`, stops the node at every start

Found by an independent tester. It broke R1 and R2. No data is lost, and no answer is wrong.

**How it shows.** Reads of one file fail with an I/O error, as on a bad sector. The node exits with 1 at each start and says why, though it comes back by itself when the same file has wrong bytes.
Its operator has to move `data/votes` or `data/owner` aside. A validator without its journal counts among the f. Another tester found the same of the block log's label, `data/blocks/6c6162656c`, which is written again once it is moved aside.

**Cause.** Only wrong bytes count as damage. A read that fails says nothing of the bytes.

**Tried, and undone.** A file that gave an I/O error three times in 4 s counted as damaged: the label was written again, and the journal's folder was renamed. That brought the node back, with no risk of a double vote.
But a node cannot tell a bad sector from a disk that is late. A second tester made reads fail for 4 s as two of four validators started. Both gave up sound journals, and the chain stood still until those were renamed
back by hand. A node started on another's folder could also take it for its own. That is worse than an exit, after which the next start succeeds. A fix would have to take the journal back once it reads well, if the
validator has not voted since.

**Fix.** Each label has a second copy, the name of an empty file, which says whose folder it is when the label cannot. The log's had one already, but only for wrong bytes. A folder of the first release gets `data/owner-copy` at its first start.

A second copy of the journal would double the writes before each vote, so it has none. An unreadable journal counts as lost for the fence, but stays in place, and is read again every second.
It is set aside only once the others have finalized a view above all that it can hold. So two late disks lose nothing, since the chain does not pass them. After that the fence runs again, which costs about three more blocks and keeps the usual path the only way to the engine.

**Tests.** `operating/bad_sectors.rs`, `a_journal_that_cannot_be_read_counts_as_empty`, `a_label_that_cannot_be_read_is_written_again` and `a_logs_label_that_cannot_be_read_is_written_again_from_its_copy`.
