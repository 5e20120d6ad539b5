# What each message from a peer can cost

**Problem.** Two liars of seven [stopped every read](bugs/bug-liars-stop-reads.md), and one leader
[took a validator to 8 GB](bugs/bug-leader-fills-memory.md). Every message was well formed and within the rate limits. Those
limits count bytes on the wire, and nothing tied a message's memory or work to its bytes. The rig had about a hundred lies
and the fuzzer a target for each message, but random damage never makes a long list that decodes.

## The rules

1. **A message decodes to at most 6 times its length, plus 48 KiB.** A list whose items take more memory or work than bytes
   has a count that `at_most` checks first. `fuzz/tests/decoders/long_lists.rs` finds the lists by trial and fills them, so a
   new list in a sampled message is covered without anyone naming it. Every fuzz target that decodes exactly asserts the same bound.
2. **An answer that is longer than its request allows is charged, and dropped undecoded.**
3. **Every channel's reader takes the peers in turns,** and does work in proportion to the bytes that are charged.
4. **What is kept for other views is bounded by a count of views and the length of a message.**

## The table

It was made by reading the code. Only the bound on decoding is measured. n is the number of validators. "Same" means
that the items take about as much memory as bytes, so the message's length bounds the list.

A peer is charged each message's length, and at least 4 KiB, against 100 MB/s ÷ n with a burst of 16 MiB. The lanes' three
channels have a rate of their own. On each channel a peer can have 1,024 messages or 16 MiB unread.

| Channel | Longest | Decoded | Work, and its task | Kept |
|---|---|---|---|---|
| Votes | 4 KiB | Fixed | A point is decompressed, in the engine's reader. A sender's pairings run on `check_votes` once it has sent a bad vote | One of each kind for each validator and view, within 4 steps ahead and 8 views behind. The engine has its own window |
| Certificates, Repairs | 4 KiB | n bits | A pairing, in the engine or in `overhear`. A false one disconnects or mutes its sender | Only true ones |
| Entered | 8 B | Fixed | Fixed, on `hear_entered` | One number for each validator |
| SealedVotes | 4 KiB | Same | 2n hashes, on `open_votes` | The latest of each validator |
| Cuts: `Saved` | 278 B | Fixed | A hash, on `cuts` | One header for each validator and view, within 4 steps |
| Cuts: `Cut` | 99 KiB | 1,024 reaches, 128 edits (25 kB), 1,024 approvals | A hash of its change, on `cuts`. One cut at a time is derived, on `derive` | The first from each view's leader, for 128 views behind and 16 steps ahead. That is under 300 cuts and 40 MB, for all peers together |
| Frames | 150 KiB | 1,024 claims and vouches. The batch and the endorsements: same | A pass over the lanes, and 64 endorsements, on `lane_frames`. Signatures are checked on other threads, lanes taking turns | Three windows of its lane, or four while catching up. 64 endorsements |
| Gaps: `Request` | 43 B | Fixed | Copies of batches, within the asker's share of the link, on `lane_gaps` | Nothing |
| Gaps: `Lacking` | 4 MiB | 1,024 lanes | One answer for each peer and cut | Nothing |
| Gaps: `Batches`, `Ahead` | 4 MiB | 3,584 batches | A hash for each, only if it was asked for | Within the lane's windows. `Ahead`: one answer, until the next cut |
| Gaps: `Headers` | 4 MiB | 16,384 headers | The same, and three signatures | Their hashes, until the next cut |
| Gaps: `Fork` | 4 MiB | Fixed | Two signatures, if it would close a lane. A false one disconnects | One time for each lane |
| Forwards | 150 KiB | Within rule 1 | As a client's transfers, in the sender's share of the mempool | As a client's |
| Requests | 108 KiB | 512 numbers of batches. A change as above. A proof: same | See below | 64 for each peer, until their askers give up |
| Responses | By request | See below | Its asker's, once for each request | By its asker, once it is checked |

The loop that reads requests answers these itself. An answer of over 4 KiB is charged to the asker too.

| Request | Work | Longest answer |
|---|---|---|
| `Progress`, `EnteredView`, `Links` | Fixed, or n flags | 16 KiB, with 1,024 flags |
| `SignedHeight` | One signature | 16 KiB |
| `VoteReport` | A few certificates are encoded, once in 50 ms | 16 KiB, in 512 parts |
| `Cut` | A copy of this node's own cut | 106 KiB |

The rest go to the asker's own task, which runs one at a time within 200 MB/s ÷ n. Each is charged its answer's length or
the figure here, and at least 16 KiB. Opening a page of the block log adds 2 MiB, and opening a share what that reads.

| Request | Charged | Longest answer |
|---|---|---|
| `CompactBlock`, `Snapshot::Chunk`, `Manifest`, `Pieces` | | 4 MiB, same |
| `Stripe` | Also paced for all peers together, who take turns | 4 MiB, same |
| `Batches` | The block's table of contents | 4 MiB, in 512 parts |
| `Headers`, `Ancestors` | 8 KiB for each header, up to 128 | 4 MiB, same. 16 KiB for one of `Headers` |
| `Finalizations` | The same | 4 MiB, in 512 parts |
| `Snapshot::Offers` | | 4 MiB, in 5 proofs |
| `WriteSet` | | What was asked for, and 16 KiB |
| `Compare` | 512 KiB, for a pairing | 1.25 MiB |
| `Record` | 4 KiB for each approval, and 8 for each edit | 16 KiB |
| `Change` | | 106 KiB |
| `Boundary` | | 1.34 MiB |
| `FirstBlock`, `Holdings`, `ManifestHash`, `Choice`, `Handover`, `OneChain` | | 16 KiB |

## What the table showed, besides the two bugs

- `Change` hashed the change of every kept cut, for a charge of 16 KiB. The hash is now kept with the cut.
- After a handover, a false proof in `Compare` cannot be told from an honest node's on a second chain, so its sender stays
  connected. Each cost a pairing on the threads that check batches, for 16 KiB.
- A frame's claims decoded to 8 bytes for each byte.
- The limit on an answer had only decided who pays, so it did not have to be exact. Those of `Boundary` and `Compare` were too
  low for an honest proof with the most descendants. I first believed a comment that any proof fits a client's frame, and it does not.

## Options

| Option | Why not |
|---|---|
| Send `Cut` through the asker's queue | A voter that is also downloading would wait behind its own requests, and miss the view |
| Keep a cut only if its form is valid | Voters refuse an invalid cut at once. Without it they would wait for the leader's deadline |
| A count for every list | Stored blocks and proofs use the same decoders, and a count adds nothing where the length bounds the list |
| Disconnect whoever sends a long answer | A later release may have longer ones. The charge disconnects a flood |

**Cost.** The main path gains one comparison for each list in a frame or cut. A message's queue takes a lock where it took a
semaphore. Neither was timed. No format changed, and no count is below what release 0.4.0 sends.

## Still open

- A node that starts on a nearly full disk reads a header for a peer in its one loop, until it has made room.
- Junk in a lane pays no fee, and account 0 pays its fees to itself.
- Once failed views have wasted 250,000 transfers of early saves, a validator saves nothing early until it restarts.
