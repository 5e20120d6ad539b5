# A liar that read slowly held up to a gigabyte of an honest node's memory

Found by an outside reviewer. It broke S1.

**How it showed.** A liar asked for 1 MB answers within its share, and read its socket just fast enough to stay connected. Its victim grew by 834 MB, and by 3 GB with five liars.

**Cause.** The transport's queue for a peer counts 1,024 messages, and not bytes.

**Fix.** Every message over 4 KiB, broadcasts included, counts against its peer until the transport lets go of it (`node/p2p/unsent.rs`). A peer may hold 800 / n MB, from 16 to 64 MB, and answers half of that.
What does not fit is dropped, and is asked for again.

**Cost.** A long frame is handed to the transport once for each peer, with its bytes shared. Not measured.

**Tests.** `a_liar_that_reads_its_answers_slowly_holds_little_of_its_victims_memory`, on real processes with the lie `leech`, which cost 431 MB without the fix. A unit test in `unsent.rs` covers broadcasts.
