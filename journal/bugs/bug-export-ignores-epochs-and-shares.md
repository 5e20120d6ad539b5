# `export-state` denied blocks that the node's own folders proved

Found by the independent tests of suspected losses and of the last resort. It broke P8, D21, O7 and O16.

**How it showed.** The export "knew of no block above" its log's last, and `join` accepted it without a certified payment. Later blocks were proved by a handover in `data/epochs`, by shares beside a `data/` that was put back, or by restored files that waited for a start.

**Cause.** It read only the log, the snapshots, the vote journal and the length of `data/headers`.

**Fix.** It counts the proofs in `data/epochs`, the files of headers that were set aside, and the finalizations in shares (`history/offline.rs`). With f + 1 shares of a segment, its own or copied in, it decodes those blocks and includes them. A segment that contradicts the log is of another chain, and so are those that follow it. The export is refused while restored files wait.

**Cost.** A damaged share above the last known block has to be moved aside. If `data/` is from before a fork, nothing shows whose the shares are, and they count. Blocks in shares are included only up to the first change that `data/epochs` lacks.

**Tests.** Those in `crates/cli/tests/operating/last_blocks.rs`.
