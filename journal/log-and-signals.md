# A log that nobody reads, SIGHUP, and renewed certificates

**The problem.** Lines were written by the thread that logged them. With standard error on a full pipe, the next eviction stopped the chain, and SIGTERM no longer ended the node.
SIGHUP killed a node with no message, and a renewed TLS certificate was not used until a restart.

**The log.** Lines go through a queue of 4,096 to a thread of their own. The rest are dropped and counted, and the log gets the count once it has caught up.

- Making standard error non-blocking was rejected. The flag is shared with whoever else holds the pipe, and does nothing for a file on a disk that hangs.
- The queue alone was not enough. Three ways out still wrote directly, or needed the last lines written: a panic, the handler of SIGBUS, and the program's own `error:` line. Each now waits 2 s at most,
  since a node that neither runs nor exits is never restarted.
- A fourth was missed at first: the rig's log of votes exited by itself on a full disk, and lost its last line. An existing test caught it.
- The price is that SIGKILL can lose the last lines, and that a line can appear just after the metric that it explains.

**Reloading.** The certificate's files are looked at every 2 s, and read on any change or on SIGHUP. The signal alone would leave a node to fail on the day of expiry wherever nobody had set up a hook.
Looking at them is simpler than inotify, and follows the moved links of certbot and Kubernetes.

- Files that fail are tried again at each look, and logged once. So a key that is written after its certificate, or a certificate that is not valid yet, mends itself.
- An expired certificate is refused as a renewal, but only warned of at the start. A validator should not stay down for its API's certificate.
