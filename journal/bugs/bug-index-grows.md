# The index of blocks grew in memory by 46 MB a day

Found by the project's own documents. It broke S1.

**How it showed.** By reading, and in the guide's sizing table: each block kept took about 270 bytes of memory, even an empty one. Once every node kept every block by default, a
validator would have needed 17 GB more each year.

**Cause.** The whole index was in memory.

**Fix.** Heights are divided into pages of 1,024. An old page whose blocks are all there is closed, and only its files and its last time are remembered. A read opens it again from
those files' catalogues, so the format did not change. The newest 4,096 blocks and the 16 pages read last stay open. A request for an old block now carries its height, since
a hash alone no longer finds it, and a peer that has a page opened is charged 2 MiB.

A table of short hashes in memory would have left the requests alone, but it would still have grown with every block.

**Cost.** The first read of an old page reads up to a few megabytes. Old blocks are pruned a page at a time. Two requests between nodes changed. None of it was measured.

What still grows, by computation: about 100 bytes for each file of 32 MiB and for each page, which is 1 MB for each 300 GB of disk. While a gap is being filled its headers are in
memory, at about 130 bytes a block, until their blocks have come.

**Tests.** `the_index_does_not_grow_with_the_history_and_every_block_is_still_found`, and the others in `store/tests/pages.rs`.
