# `export-state` wrote to the folder that it read, and could end early in silence

Found by an independent tester, from reading. It broke the guide's word that an export leaves `data/` alone, and O7.

**How it showed.** A file with a damaged header, or an empty one, was given a new header in place, in what may be the last copy of a chain. On a read-only disk the command panicked. And if a file of old blocks became unreadable
during the export, the command wrote an older state and exited with 0. It did name the blocks that it left out, and `join` would have refused that export.

**Cause.** The export opened files through the runtime, which locks its folder with a file and writes a header that it does not find, and through the node's mending. Its check for lost blocks knew only of those in open pages of the index.

**Fix.** The export opens the files itself, for reading only, and skips their headers, which say nothing of the contents. It fails where it cannot go on while any file is unreadable.

**Cost.** It needs a temporary folder, for the runtime's lock. The length of the runtime's header, which that promises to keep, is now named in `process/data_files.rs`. Speed was not measured.

**Tests.** `damaged_headers_and_an_empty_file_neither_stop_an_export_nor_are_changed_by_it` in `crates/cli/tests/operating/data_folder.rs`, and
`a_block_in_a_closed_page_that_cannot_be_read…` in `crates/node/src/store/tests/pages.rs`.
