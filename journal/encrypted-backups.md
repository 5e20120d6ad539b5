# Encrypting backups

**The problem.** A backup in a bucket was the whole private ledger, in the clear.

| Option | Why not, or why |
|---|---|
| The server's own encryption | It does not hide the ledger from the provider, or from whoever has the bucket's keys. It still works beside this |
| `age`, to a public key | Each run reads its parts back and merges old files with new, so the machine needs the secret anyway. As far as its documents say, its headers vary in length, and `--no-read-back` finds a part that is cut short by its listed length. Not tried |
| XChaCha20-Poly1305 from RustCrypto | Written first, since the lock file has it. But it is not built for this platform, and would have added five crates |
| **ChaCha20-Poly1305 from AWS-LC, with one secret** | Chosen. The program links that library already. Each part has a key derived from the secret and its hash, so random nonces of 12 bytes are enough. A part grows by exactly 56 bytes |

**The index stays in the clear, and parts keep the hashes of their contents as names.** Conditional writes, the numbered copies and the [salvage of a damaged index](backups.md) then work unchanged.
That shows the files' names, sizes and heights, and so how busy the network was. Someone who could guess a whole part could confirm the guess. Parts with transfers hold signatures, which nobody can guess.

**A forgotten or wrong key must not look like damage.** A run mends damaged parts from the node, so it would have sent the ledger again in the clear, or mixed two keys.
The index names the key's id, and has format 3, which 0.3.0 refuses. If the index is lost, the four shortest parts are asked. A backup cannot change its key: start a new place.

**Its cost.** For 450 MB of random bytes to a folder, in a debug build on a busy machine, three runs each way in turn: a first backup took 2.2 to 2.5 s of CPU in the clear, and 2.5 to 2.9 s with a key.
A second run, which reads it all back, took 2.7 to 3.0 s, and 3.0 to 3.9 s. The times on the clock were 4 to 13 s either way, and show only the machine's load.
