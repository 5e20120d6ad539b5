# Bugs

One file for each: who found it, how it showed, its cause, the fix, what that cost, and its test.
The earliest bugs share one file, [bugs.md](bugs.md).
A file says what was open when it was written. [The known issues](../../docs/known-issues.md) say what is open now, and the first table follows them.

| Open, in whole or in part | |
|---|---|
| [bug-unheard-quorum-saves-a-censor.md](bug-unheard-quorum-saves-a-censor.md) | A censor keeps its term while a quorum's frames are late |
| [bug-rig-takes-a-validator-for-a-follower.md](bug-rig-takes-a-validator-for-a-follower.md) | The rig takes a validator for a follower after a removal |
| [bug-second-genesis-loses-taps.md](bug-second-genesis-loses-taps.md) | A second new genesis loses the first network's taps |
| [bug-padded-certificates.md](bug-padded-certificates.md) | Padded certificates fill a client's memory (open) |
| [bug-order-is-paid-and-drawn.md](bug-order-is-paid-and-drawn.md) | One order is charged by both `pay` and `draw` |
| [bug-amount-before-words-with-digits.md](bug-amount-before-words-with-digits.md) | `1,500 (2 adults)` paid 1, and a rounded balance entered genesis |
| [bug-roots-can-be-guessed.md](bug-roots-can-be-guessed.md) | A stranger who knows every balance can work out a quiet block's payments from the public root |
| [bug-backlog-after-outage.md](bug-backlog-after-outage.md) | With two liars on full cores, an outage's backlog never cleared |
| [bug-fast-clocks-stop-the-chain.md](bug-fast-clocks-stop-the-chain.md) | A moment of fast clocks stopped the chain for as long as they were fast by |
| [bug-liars-vote-to-a-few.md](bug-liars-vote-to-a-few.md) | Lies against capacity for voters: those that vote to a few keep their lanes, and honest validators lose theirs |
| [bug-several-followers-under-overload.md](bug-several-followers-under-overload.md) | With several followers, overload holds up light clients. Open |
| [bug-copies-cost-turns.md](bug-copies-cost-turns.md) | A client that took late fares to a second gateway lost a quarter of its share |
| [bug-older-fares-wait.md](bug-older-fares-wait.md) | After an outage, older fares waited at one gateway while newer ones passed |
| [bug-shared-connection.md](bug-shared-connection.md) | Behind one proxy, a back end's short expiries starved the tills |
| [bug-tills-behind-a-router-close-one-another.md](bug-tills-behind-a-router-close-one-another.md) | At the bound on connections, tills behind one router closed one another |
| [bug-card-throttles-its-collector.md](bug-card-throttles-its-collector.md) | One tap let a card's holder shut its collector out of every gateway |
| [bug-broken-link-goes-unseen.md](bug-broken-link-goes-unseen.md) | With one link down, a rolling restart or a change stopped the chain |
| [bug-choice-needs-journals.md](bug-choice-needs-journals.md) | A choice never ended after `restore`, or with data from before a handover |
| [bug-fee-on-one-word.md](bug-fee-on-one-word.md) | Clients took the fee from one stale or lying node |
| [bug-first-key-put-back.md](bug-first-key-put-back.md) | An account that got its first key back could not pay with it |
| [bug-follower-queue-stays-shallow.md](bug-follower-queue-stays-shallow.md) | Under overload, a plain client of a follower got half of its share |
| [bug-handover-beside-liars.md](bug-handover-beside-liars.md) | A handover beside liars stops the chain for seconds |
| [bug-joiner-with-a-broken-link.md](bug-joiner-with-a-broken-link.md) | `change` did not see a joiner's broken link or slow clock |
| [bug-late-orders-miss-every-attempt.md](bug-late-orders-miss-every-attempt.md) | Orders that missed their first attempt missed every later one |
| [bug-liar-says-that-it-votes.md](bug-liar-says-that-it-votes.md) | `submit` counts a liar that says that it votes |
| [bug-proofs-need-epochs.md](bug-proofs-need-epochs.md) | After a handover, true proofs were called false with genesis alone |
| [bug-second-chain-after-new-keys.md](bug-second-chain-after-new-keys.md) | A second chain that has replaced most keys does not halt |
| [bug-slow-validator-falls-ever-further-behind.md](bug-slow-validator-falls-ever-further-behind.md) | A validator whose syncs took 400 ms fell ever further behind, and one crash then stopped the chain for minutes |
| [bug-thiefs-holds-outlast-a-new-key.md](bug-thiefs-holds-outlast-a-new-key.md) | A thief's 16 holds kept a card from tapping in for 49 days |
| [bug-late-orders-with-short-blocks.md](bug-late-orders-with-short-blocks.md) | With 50 ms blocks, an order that has missed an attempt waits several times as long |
| [bug-finalization-of-a-lost-block.md](bug-finalization-of-a-lost-block.md) | Nodes stop short of the last block that is left, if one knows of a later block that is lost |

| Fixed, or gone with the design that had them | |
|---|---|
| [bug-tap-is-valid-on-two-networks.md](bug-tap-is-valid-on-two-networks.md) | S5 was called kept, though a tap is valid on the next network |
| [bug-free-revocation-is-called-declined.md](bug-free-revocation-is-called-declined.md) | With `--deadline`, an emptied account's revocation was called declined |
| [bug-statements-wiped-at-every-sweep.md](bug-statements-wiped-at-every-sweep.md) | A follower with little free disk wiped its statements at every sweep |
| [bug-free-revocation-splits-releases.md](bug-free-revocation-splits-releases.md) | With a fee of 0, two releases disagreed on a block at version 6 |
| [bug-slow-validator-skips-alone.md](bug-slow-validator-skips-alone.md) | A slow validator gave itself a long bound, and sat in dead terms |
| [bug-choice-just-before-a-handover.md](bug-choice-just-before-a-handover.md) | A choice just before a handover never ends |
| [bug-in-export-cannot-read-shares.md](bug-in-export-cannot-read-shares.md) | After an export from shares, no payment in doubt can be settled |
| [bug-follower-with-statements-stays-full.md](bug-follower-with-statements-stays-full.md) | A follower with statements did not recover from a full disk |
| [bug-lost-blocks-stop-all-pruning.md](bug-lost-blocks-stop-all-pruning.md) | Blocks that are gone for good stop all pruning |
| [bug-restore-without-an-index-drops-long-files.md](bug-restore-without-an-index-drops-long-files.md) | With its index lost, `restore` drops the end of a long file |
| [bug-new-genesis-loses-uncollected-taps.md](bug-new-genesis-loses-uncollected-taps.md) | A new genesis loses every tap that was not collected |
| [bug-controllers-mandates-outlast-its-key.md](bug-controllers-mandates-outlast-its-key.md) | Mandates that a thief gives with a controller's key outlast that key |
| [bug-emptied-account-cannot-revoke.md](bug-emptied-account-cannot-revoke.md) | An account that its payee has emptied cannot revoke the mandate |
| [bug-later-taps-strand-an-earlier-one.md](bug-later-taps-strand-an-earlier-one.md) | A card's later taps strand an earlier one |
| [bug-honest-leaders-evicted.md](bug-honest-leaders-evicted.md) | Honest leaders were evicted for a slow quorum, a common stall, or a committee that was still starting |
| [bug-gap-counts-first-certificates.md](bug-gap-counts-first-certificates.md) | The load tool's gap was up to 440 ms too long |
| [bug-complaint-just-after-deafness.md](bug-complaint-just-after-deafness.md) | A validator that had just begun to hear again called the leader silent |
| [bug-old-statement-ends.md](bug-old-statement-ends.md) | A statement that ended was over 30 s old |
| [bug-dashboard-misleads.md](bug-dashboard-misleads.md) | The dashboard denied payments, and showed holds as paid and revoked mandates as in force |
| [bug-typescript-rounds-a-period.md](bug-typescript-rounds-a-period.md) | TypeScript rounded a mandate's period |
| [bug-cause-of-another-key.md](bug-cause-of-another-key.md) | An order was given another key's failure as its cause |
| [bug-genesis-validator-declines-alone.md](bug-genesis-validator-declines-alone.md) | The only validator of genesis declined fares alone, after the committee had grown |
| [bug-doctor-passes-a-wrong-peer.md](bug-doctor-passes-a-wrong-peer.md) | A stopped node's `doctor` passed whatever listened at a peer's address |
| [bug-past-change-is-coming.md](bug-past-change-is-coming.md) | `status` showed a change that was in force as coming |
| [bug-core-dumps-and-rebinding.md](bug-core-dumps-and-rebinding.md) | A core dump could hold a key, and a web page could read the operator's listener |
| [bug-validator-writes-the-statement.md](bug-validator-writes-the-statement.md) | A lying validator wrote the statement, though the reader's follower was listed |
| [bug-retyped-new-key-is-called-refused.md](bug-retyped-new-key-is-called-refused.md) | A retyped `replace-key` that had worked exited with 3 |
| [bug-old-note-is-passed-over.md](bug-old-note-is-passed-over.md) | An order paid again what an old release had left |
| [bug-liar-freezes-a-web-page.md](bug-liar-freezes-a-web-page.md) | One answer froze a web page |
| [bug-gate-of-followers-opens.md](bug-gate-of-followers-opens.md) | A gate that listed only followers, or one node, opened for blocked cards |
| [bug-freeze-is-lost-after-a-rise.md](bug-freeze-is-lost-after-a-rise.md) | A freeze during an outage was lost after a rise in the fee |
| [bug-endless-linger-panics.md](bug-endless-linger-panics.md) | `linger: Duration::MAX` ended a pipeline with no outcomes |
| [bug-two-holds-share-a-name.md](bug-two-holds-share-a-name.md) | After a new genesis two holds shared a name |
| [bug-stale-read-after-a-repeat.md](bug-stale-read-after-a-repeat.md) | After a handover, old validators proved a spent balance fresh |
| [bug-spreadsheet-rounds-references.md](bug-spreadsheet-rounds-references.md) | A spreadsheet turned different references into one number |
| [bug-spare-allows-a-fatal-wipe.md](bug-spare-allows-a-fatal-wipe.md) | `status` and `spare` allowed a wipe that stopped the chain |
| [bug-slow-signer-pays-no-row.md](bug-slow-signer-pays-no-row.md) | A slow outside signer paid no row, and a hung one stopped other payers |
| [bug-slice-count-and-hidden-headers.md](bug-slice-count-and-hidden-headers.md) | The libraries miscounted a slice, and pages could not read the epoch's headers |
| [bug-root-restores-to-a-new-volume.md](bug-root-restores-to-a-new-volume.md) | Root's `restore` to a new volume left a node that could not start |
| [bug-retyped-pay-on-another-machine.md](bug-retyped-pay-on-another-machine.md) | An interrupted `pay` pays again when it is retyped on another machine |
| [bug-restore-unmarks-a-joiner.md](bug-restore-unmarks-a-joiner.md) | A `restore` of no files into a sound joiner could stop the chain |
| [bug-replaced-key-reads-a-slice.md](bug-replaced-key-reads-a-slice.md) | A replaced key was shown its successor's payment |
| [bug-python-signer-and-the-exit.md](bug-python-signer-and-the-exit.md) | Python's `OutsideKey` failed after the main thread, and held up the exit |
| [bug-proof-for-clients-shows-every-rider.md](bug-proof-for-clients-shows-every-rider.md) | The last resort gave every client every rider's holds and spending |
| [bug-paid-order-called-refused.md](bug-paid-order-called-refused.md) | A paid order was called `Refused` |
| [bug-padded-snapshot-proof.md](bug-padded-snapshot-proof.md) | A liar could pad the proof of a snapshot |
| [bug-own-name-is-refused.md](bug-own-name-is-refused.md) | A moved or joined private node refused tokens for its own address |
| [bug-openings-stop-the-chain.md](bug-openings-stop-the-chain.md) | One client's funded openings stopped the chain |
| [bug-open-block-answers-differ.md](bug-open-block-answers-differ.md) | While a block was open, a node answered as if its slices did not exist |
| [bug-one-liar-declines-a-funded-fare.md](bug-one-liar-declines-a-funded-fare.md) | One liar had funded fares declined and cancelled |
| [bug-node-writes-on-the-terminal.md](bug-node-writes-on-the-terminal.md) | A lying node could write on the user's terminal |
| [bug-no-report-behind-a-balancer.md](bug-no-report-behind-a-balancer.md) | Behind a balancer, `report`, `statement` and `find` gave up at the first validator |
| [bug-monthly-cap-is-not-monthly.md](bug-monthly-cap-is-not-monthly.md) | A monthly cap was drawn twice in a month |
| [bug-lone-node-revives-a-credential.md](bug-lone-node-revives-a-credential.md) | A node that started alone with a slow clock served an expired credential |
| [bug-liars-stop-reads.md](bug-liars-stop-reads.md) | Two liars of seven stopped every read and payment |
| [bug-leader-fills-memory.md](bug-leader-fills-memory.md) | One lying leader took a validator to 8 GB |
| [bug-later-change-undone-by-an-earlier-slice.md](bug-later-change-undone-by-an-earlier-slice.md) | A certified revocation was undone by a controller's earlier change |
| [bug-joiner-cannot-write-its-shares.md](bug-joiner-cannot-write-its-shares.md) | A joiner that could not write its shares was let in, and exited |
| [bug-handover-with-a-short-notice.md](bug-handover-with-a-short-notice.md) | Nodes took a handover with a notice of one block |
| [bug-gate-opens-for-a-replaced-key.md](bug-gate-opens-for-a-replaced-key.md) | A gate opened for cards whose key had been replaced |
| [bug-fast-clock-ends-a-tap.md](bug-fast-clock-ends-a-tap.md) | A fast clock called a live tap expired, and a live hold unknown |
| [bug-export-hides-the-open-block.md](bug-export-hides-the-open-block.md) | One lost file made `export-state` drop certified payments in silence |
| [bug-doctor-passes-emptied-folders.md](bug-doctor-passes-emptied-folders.md) | `doctor` passed emptied folders, and blamed a right clock |
| [bug-default-acl-opens-the-ledger.md](bug-default-acl-opens-the-ledger.md) | A default ACL opened the ledger to other users |
| [bug-deadline-misses-a-new-fee.md](bug-deadline-misses-a-new-fee.md) | After a rise in fees, a till with only genesis paid nothing by its deadline |
| [bug-dead-peer-is-heard.md](bug-dead-peer-is-heard.md) | After its clock stepped back, a node said that it heard a dead peer |
| [bug-cuts-for-skipped-views.md](bug-cuts-for-skipped-views.md) | A leader that had lost its term could still have blocks derived |
| [bug-command-without-an-order-pays-twice.md](bug-command-without-an-order-pays-twice.md) | A command with no order paid twice, and a retyped `draw --for` held nothing |
| [bug-checker-takes-f-from-genesis.md](bug-checker-takes-f-from-genesis.md) | The checker of votes blamed an honest validator, and could miss a guilty one |
| [bug-cannot-tell-is-an-answer.md](bug-cannot-tell-is-an-answer.md) | Nodes and commands answered what they could not know |
| [bug-bad-time-at-a-handover.md](bug-bad-time-at-a-handover.md) | A moment of bad time at a handover stopped the chain for an hour |
| [bug-backup-that-cannot-be-restored.md](bug-backup-that-cannot-be-restored.md) | `backup` exited with 0 for what could not be restored |
| [bug-backup-misses-a-joiners-old-shares.md](bug-backup-misses-a-joiners-old-shares.md) | `backup` exited with 0 for a joiner that had lost its oldest shares |
| [bug-backup-finds-damage-that-nothing-mends.md](bug-backup-finds-damage-that-nothing-mends.md) | Damage that only `backup` read was never mended, and raised no alert |
| [bug-backup-drops-the-open-block.md](bug-backup-drops-the-open-block.md) | `backup` deleted a saved slice, and passed an open block that was damaged |
| [bug-stalled-pay-after-a-moved-folder.md](bug-stalled-pay-after-a-moved-folder.md) | A stalled `pay --save` paid again after another user's run, or a move of the whole folder |
| [bug-amount-runs-into-a-later-column.md](bug-amount-runs-into-a-later-column.md) | `12,50` opened an account with 12, and the controller 50 |
| [bug-balance-after-a-cut-in-fees.md](bug-balance-after-a-cut-in-fees.md) | After a cut in fees, `balance` overstated what could be spent |
| [bug-dashboard-misses-references.md](bug-dashboard-misses-references.md) | The dashboard said "That is all" of references that exist |
| [bug-fares-advises-integers.md](bug-fares-advises-integers.md) | `fares.py` advised an option that it does not take |
| [bug-hot-sender-starved-under-overload.md](bug-hot-sender-starved-under-overload.md) | In a long overload a hot sender's fares expired while it had less than its half |
| [bug-large-blocks-never-cross-a-thin-link.md](bug-large-blocks-never-cross-a-thin-link.md) | A node on a thin link cannot fetch a few large blocks, and fills its link trying |
| [bug-light-clients-wait-after-an-outage.md](bug-light-clients-wait-after-an-outage.md) | While an outage's backlog drains, a light client can wait just over three blocks |
| [bug-light-clients-wait-with-k-0.md](bug-light-clients-wait-with-k-0.md) | With k = 0, under overload, light clients could wait four blocks where three are allowed |
| [bug-orders-start-over.md](bug-orders-start-over.md) | Calls with a short timeout never reach an old order's outcome |
| [bug-page-over-a-slow-downlink.md](bug-page-over-a-slow-downlink.md) | Over a slow link neither client ever got a large page |
| [bug-partly-slow-syncs-stop-the-chain.md](bug-partly-slow-syncs-stop-the-chain.md) | Disks that were slow only at making files stopped the chain |
| [bug-python-share-under-overload.md](bug-python-share-under-overload.md) | Under lasting overload the Python client fell to a third of its share |
| [bug-python-slow-uplink.md](bug-python-slow-uplink.md) | On a slow uplink, the Python client's backlog collapsed |
| [bug-python-unfunded-take-the-link.md](bug-python-unfunded-take-the-link.md) | In the Python client, fares that could not be paid took a slow link from those that could |
| [bug-rust-client-among-mostly-silent-nodes.md](bug-rust-client-among-mostly-silent-nodes.md) | A Rust client that knows few nodes, most of them silent, lets fares expire on an idle network |
| [bug-rust-client-slow-uplink.md](bug-rust-client-slow-uplink.md) | On a slow uplink the Rust client's backlog expired |
| [bug-rust-unfunded-take-the-link.md](bug-rust-unfunded-take-the-link.md) | In the Rust client, fares that cannot be paid take a slow link from those that can |
| [bug-silent-nodes-shut-the-window.md](bug-silent-nodes-shut-the-window.md) | After an outage, nodes that stay silent can hold up the Rust client's backlog for 10 s |
| [bug-slow-disks-let-a-leader-ration.md](bug-slow-disks-let-a-leader-ration.md) | On slow disks a lying leader can ration every lane, and keep its term |
| [bug-slow-disks-outlast-every-view.md](bug-slow-disks-outlast-every-view.md) | Disks that were slow, but worked, stopped payments |
| [bug-slow-return-under-full-blocks.md](bug-slow-return-under-full-blocks.md) | With a heavy burn and full blocks, a validator that was stopped for 20 s needs minutes to vote again |
| [bug-trickling-liars-time-out-reads.md](bug-trickling-liars-time-out-reads.md) | Liars that trickle timed out the Python client's reads |
| [bug-unreadable-journal-stops-every-start.md](bug-unreadable-journal-stops-every-start.md) | One unreadable file in `data/votes`, or an unreadable `data/owner`, stops the node at every start |
| [bug-very-far-or-thinly-linked-node-stays-behind.md](bug-very-far-or-thinly-linked-node-stays-behind.md) | A node that is very far away, or on a thin link, may stay behind for as long as the load lasts |
| [bug-wiped-node-revives-a-credential.md](bug-wiped-node-revives-a-credential.md) | A wiped node with a slow clock served an expired credential |
| [bug-wipes-lose-blocks-with-unequal-retentions.md](bug-wipes-lose-blocks-with-unequal-retentions.md) | With unequal retentions, wiping validators one by one lost blocks that no follower held |
| [bug-batch-respells-an-id.md](bug-batch-respells-an-id.md) | An order was paid twice under two spellings of its id |
| [bug-csv-is-misread.md](bug-csv-is-misread.md) | `pay --batch` and `genesis` misread files, and exited with 0 |
| [bug-fares-charges-a-subtotal.md](bug-fares-charges-a-subtotal.md) | `fares.py` charged a subtotal as a fare |
| [bug-liar-submits-refused-change.md](bug-liar-submits-refused-change.md) | One liar could submit a change that `submit` had refused |
| [bug-nested-json-takes-gigabytes.md](bug-nested-json-takes-gigabytes.md) | One JSON body of 4 MiB took 450 MB |
| [bug-nobody-dials-the-joiner.md](bug-nobody-dials-the-joiner.md) | A validator that missed a handover and the joiners might never dial one another |
| [bug-stray-404-erases-backup.md](bug-stray-404-erases-backup.md) | One stray 404, or one late write, erased a backup |
| [bug-unfinished-payment-is-forgotten.md](bug-unfinished-payment-is-forgotten.md) | An interrupted `pay` paid twice if the home folder could not be written |
| [bug-unforced-change-stops-the-chain.md](bug-unforced-change-stops-the-chain.md) | An unforced move or removal stopped the chain |
| [bug-test-reads-a-balance-too-early.md](bug-test-reads-a-balance-too-early.md) | A test reads a balance before its last payment, and fails now and then |
| [bug-ended-hold-never-declines.md](bug-ended-hold-never-declines.md) | Capturing an ended hold never declined, and `or_cancel` cancelled a rider who had just been topped up |
| [bug-attempts-wait-for-a-vacancy.md](bug-attempts-wait-for-a-vacancy.md) | An order that was signed outside the client was never paid once it missed an attempt |
| [bug-account-unknown-on-a-liars-word.md](bug-account-unknown-on-a-liars-word.md) | One liar could have an account that exists called unknown |
| [bug-admitted-while-behind.md](bug-admitted-while-behind.md) | Within its lease, a node admitted transfers while it was more than k blocks behind |
| [bug-another-nodes-folder-is-destroyed.md](bug-another-nodes-folder-is-destroyed.md) | One start on another node's data folder destroyed it |
| [bug-backlog-slows-its-own-draining.md](bug-backlog-slows-its-own-draining.md) | On full cores a backlog slowed its own draining, and fares expired |
| [bug-backup-drops-a-second-share.md](bug-backup-drops-a-second-share.md) | `backup` dropped a second share that the node had lost |
| [bug-backup-drops-the-only-copy.md](bug-backup-drops-the-only-copy.md) | `backup` dropped a follower's only copy of old blocks |
| [bug-backup-drops-unexpired-blocks.md](bug-backup-drops-unexpired-blocks.md) | After a lost `data/`, `backup` deleted unexpired blocks |
| [bug-backup-gives-up.md](bug-backup-gives-up.md) | `backup` failed against a server that worked |
| [bug-backup-ignored.md](bug-backup-ignored.md) | A backup that was copied into a used data folder was partly ignored, and kept blocks were called pruned |
| [bug-backup-index-without-checksum.md](bug-backup-index-without-checksum.md) | A flipped bit in a backup's index went unnoticed |
| [bug-backup-mixes-chains.md](bug-backup-mixes-chains.md) | A backup or a restore mixed two chains |
| [bug-backup-passes-missing-files.md](bug-backup-passes-missing-files.md) | `backup` exited with 0 though the node had lost whole files |
| [bug-backup-passes-rot.md](bug-backup-passes-rot.md) | `backup` exited with 0 for a backup that did not restore |
| [bug-backup-stays-on-the-machine.md](bug-backup-stays-on-the-machine.md) | `backup s3:/BUCKET` wrote a local folder |
| [bug-backup-takes-damage.md](bug-backup-takes-damage.md) | `backup` copied damage, and never mended its own |
| [bug-bad-sector-in-a-small-file.md](bug-bad-sector-in-a-small-file.md) | One bad sector in the proof of the first block, or in the copy of the last vote, stopped every start |
| [bug-bad-sector-in-headers-stops-restore.md](bug-bad-sector-in-headers-stops-restore.md) | One bad sector among the headers stopped `backup` and `restore` |
| [bug-bad-sector-in-the-statements.md](bug-bad-sector-in-the-statements.md) | One bad sector left a follower without statements for good |
| [bug-bad-sector-keeps-a-file-out-of-a-backup.md](bug-bad-sector-keeps-a-file-out-of-a-backup.md) | One bad sector kept a whole file out of a backup |
| [bug-banned-for-fetching-long-transfers.md](bug-banned-for-fetching-long-transfers.md) | A node that missed a large block of long transfers was banned for fetching it |
| [bug-batch-cut-in-its-last-amount.md](bug-batch-cut-in-its-last-amount.md) | A batch that was cut paid 25 for 25000 |
| [bug-batch-drops-the-controller.md](bug-batch-drops-the-controller.md) | A batch dropped its `controller` column |
| [bug-batch-guesses-at-ids.md](bug-batch-guesses-at-ids.md) | A batch paid a rewritten id again, and `fares.py` charged a rider's subtotal |
| [bug-batch-id-loses-its-zeros.md](bug-batch-id-loses-its-zeros.md) | An order was paid again once its id had lost its zeros |
| [bug-batch-with-many-payers.md](bug-batch-with-many-payers.md) | `pay --batch --key` hung on 200,000 payers |
| [bug-begin-before-the-dials.md](bug-begin-before-the-dials.md) | Among 300 validators, `begin` was taken before a refusing peer had been dialed |
| [bug-blocks-under-an-interval-apart.md](bug-blocks-under-an-interval-apart.md) | A term's first block could be less than an interval after its parent |
| [bug-browser-follows-no-change.md](bug-browser-follows-no-change.md) | The browser entry followed no change of fees or validators |
| [bug-busy-strangers-slow-others.md](bug-busy-strangers-slow-others.md) | Busy strangers slowed a back end, and the feed |
| [bug-cancelled-call-sent-again.md](bug-cancelled-call-sent-again.md) | A cancelled call was sent to another gateway, and paid |
| [bug-cancelled-pay-is-signed-anew.md](bug-cancelled-pay-is-signed-anew.md) | A cancelled `pay`, typed again, made a new payment |
| [bug-cancelled-reads.md](bug-cancelled-reads.md) | A cancelled read gave back its permit, and went on |
| [bug-certificate-before-its-proof-is-durable.md](bug-certificate-before-its-proof-is-durable.md) | A certificate could leave a node before its proof was on any disk |
| [bug-choice-drops-shared-history.md](bug-choice-drops-shared-history.md) | Choosing one of two chains took the history from before the fork off the network |
| [bug-choice-keeps-an-undone-handover.md](bug-choice-keeps-an-undone-handover.md) | After a choice that undid a handover, every node later exited |
| [bug-choice-undoes-sealed-blocks.md](bug-choice-undoes-sealed-blocks.md) | A choice undid certified blocks that the shares still had |
| [bug-client-avoids-an-honest-gateway.md](bug-client-avoids-an-honest-gateway.md) | Under overload the Rust client avoided an honest gateway, and lost part of its share |
| [bug-client-makes-up-declines.md](bug-client-makes-up-declines.md) | The client made up declines, and cancelled funded orders |
| [bug-client-reorders-taps.md](bug-client-reorders-taps.md) | The client reordered one card's taps until some could never be collected |
| [bug-client-tied-to-its-first-runtime.md](bug-client-tied-to-its-first-runtime.md) | The Rust client worked only in its first runtime |
| [bug-clock-revives-a-credential.md](bug-clock-revives-a-credential.md) | A clock that was set back revived expired credentials |
| [bug-commands-give-up-on-not-ready.md](bug-commands-give-up-on-not-ready.md) | Commands gave up on a node that was not ready yet |
| [bug-copied-shares-delete-a-sound-one.md](bug-copied-shares-delete-a-sound-one.md) | Copying shares in, or mounting them late, deleted a sound share |
| [bug-cut-node-behind-a-tcp-balancer.md](bug-cut-node-behind-a-tcp-balancer.md) | Behind a TCP balancer, a client kept to a validator that was cut off |
| [bug-damaged-backup-replaces-sound-blocks.md](bug-damaged-backup-replaces-sound-blocks.md) | Restoring a backup with one flipped bit replaced the follower's sound copy |
| [bug-damaged-first-balances-stop-every-start.md](bug-damaged-first-balances-stop-every-start.md) | One flipped bit in `accounts.balances` stopped every start |
| [bug-damaged-intermediate-is-served.md](bug-damaged-intermediate-is-served.md) | A TLS chain with a damaged intermediate replaced the good one |
| [bug-damaged-live-id.md](bug-damaged-live-id.md) | A flipped bit in a live id made a paid transfer `pending` |
| [bug-damaged-opening-names-another-account.md](bug-damaged-opening-names-another-account.md) | A saved opening with one flipped bit named another owner's account |
| [bug-damaged-payment-called-absent-from-an-export.md](bug-damaged-payment-called-absent-from-an-export.md) | `resolve --in-export` called a paid payment unpaid, if its file was damaged |
| [bug-damaged-profile-refuses.md](bug-damaged-profile-refuses.md) | A flipped bit in a profile made a gateway call an account frozen |
| [bug-damaged-transfer-in-memory.md](bug-damaged-transfer-in-memory.md) | A repaired node served a transfer that was damaged in memory |
| [bug-decimal-comma-in-a-batch.md](bug-decimal-comma-in-a-batch.md) | `12,5` was paid as 12 |
| [bug-devnet-misleads.md](bug-devnet-misleads.md) | `devnet` said that it was running when it was not, and `pay` hid why no node answered |
| [bug-devnet-waits-for-a-leaver.md](bug-devnet-waits-for-a-leaver.md) | `devnet` waited for a validator that had left |
| [bug-dripping-gateway.md](bug-dripping-gateway.md) | In a full network, one certificate a block let a liar keep a client's other transfers |
| [bug-edited-address-refuses-tokens.md](bug-edited-address-refuses-tokens.md) | Editing `api.tls` or `api.listen` made a running node refuse every token |
| [bug-emptied-folder-goes-unnoticed.md](bug-emptied-folder-goes-unnoticed.md) | A validator whose `data/` was emptied went on certifying |
| [bug-empty-card-holds-up-collector.md](bug-empty-card-holds-up-collector.md) | One empty card's tap held up its collector's other transfers |
| [bug-empty-disks-sign-an-old-choice.md](bug-empty-disks-sign-an-old-choice.md) | Empty disks signed an old choice, and certified a second spend |
| [bug-empty-home-pays-twice.md](bug-empty-home-pays-twice.md) | An interrupted `pay` paid twice from a new, empty home folder |
| [bug-empty-node-after-moves-or-a-choice.md](bug-empty-node-after-moves-or-a-choice.md) | An empty node never caught up after the validators had moved, or after a choice and a handover |
| [bug-epochs-of-another-network-replaced.md](bug-epochs-of-another-network-replaced.md) | `balance` overwrote another network's `epochs.json` |
| [bug-eviction-logged-as-a-warning.md](bug-eviction-logged-as-a-warning.md) | The test of a healthy node's log failed on a busy machine |
| [bug-expiry-behind-a-load-balancer.md](bug-expiry-behind-a-load-balancer.md) | Behind a load balancer the Rust client never learned of an expiry |
| [bug-expiry-behind-a-tcp-balancer.md](bug-expiry-behind-a-tcp-balancer.md) | Through a balancer of TCP connections, neither client learned of an expiry |
| [bug-export-gives-up-at-a-rate-limit.md](bug-export-gives-up-at-a-rate-limit.md) | `export` gave up at a proxy's 429 |
| [bug-export-hides-a-damaged-last-block.md](bug-export-hides-a-damaged-last-block.md) | `export-state` left out a damaged last block, and said that there was none |
| [bug-export-ignores-epochs-and-shares.md](bug-export-ignores-epochs-and-shares.md) | `export-state` denied blocks that the node's own folders proved |
| [bug-export-ignores-epochs-json.md](bug-export-ignores-epochs-json.md) | `export-state` stopped at a change that `epochs.json` proved |
| [bug-export-ignores-the-vote-journal.md](bug-export-ignores-the-vote-journal.md) | The last resort dropped a certified block that the same folder held and proved |
| [bug-export-misses-the-last-block.md](bug-export-misses-the-last-block.md) | After a power cut, the last resort dropped the last certified block |
| [bug-export-names-a-block-nobody-has.md](bug-export-names-a-block-nobody-has.md) | After a power cut, `export-state` named a block that no node could export |
| [bug-export-replaces-an-archive.md](bug-export-replaces-an-archive.md) | `export` replaced an earlier archive, and commands did not sync what they wrote |
| [bug-export-state-writes-to-its-source.md](bug-export-state-writes-to-its-source.md) | `export-state` wrote to the folder that it read, and could end early in silence |
| [bug-export-takes-abandoned-shares.md](bug-export-takes-abandoned-shares.md) | `export-state` could export an abandoned chain from shares |
| [bug-export-with-a-false-fee.md](bug-export-with-a-false-fee.md) | `verify` accepted an export with a false fee |
| [bug-export-without-its-last-rows.md](bug-export-without-its-last-rows.md) | `genesis` and `join` accepted an export that had lost rows |
| [bug-failed-node-never-asked-again.md](bug-failed-node-never-asked-again.md) | The Rust client never looked a transfer up again at a node that had failed once |
| [bug-failed-read-deletes.md](bug-failed-read-deletes.md) | One failed read was taken for damage, and the only copy was deleted |
| [bug-failed-write-not-logged.md](bug-failed-write-not-logged.md) | A node that stopped for a failed write did not always log it as an error |
| [bug-false-absence-from-a-node-that-prunes.md](bug-false-absence-from-a-node-that-prunes.md) | A node with a retention called a paid id expired |
| [bug-far-node-never-returns.md](bug-far-node-never-returns.md) | A node with round trips of 300 ms never became current after a plain restart |
| [bug-fares-charges-a-quoted-line.md](bug-fares-charges-a-quoted-line.md) | `fares.py` charged a line that was part of a quoted field |
| [bug-fares-charges-more-totals.md](bug-fares-charges-more-totals.md) | `fares.py` charged the subtotal of one fare, and a total after a faulty row |
| [bug-fares-example-believes-a-liar.md](bug-fares-example-believes-a-liar.md) | `fares.py` declined funded riders on one node's word, and could hang for good |
| [bug-fares-example-closes-a-damaged-fare.md](bug-fares-example-closes-a-damaged-fare.md) | `fares.py` closed a paid fare as refused, if its saved bytes were damaged |
| [bug-fares-example-keeps-faulty-rows.md](bug-fares-example-keeps-faulty-rows.md) | `fares.py` kept a faulty row for good |
| [bug-fares-example-reads-a-torn-line.md](bug-fares-example-reads-a-torn-line.md) | `fares.py` charged a tap twice if its file was being appended to |
| [bug-few-addresses-end-slow-requests.md](bug-few-addresses-end-slow-requests.md) | Twenty addresses ended every request that took over 2 s |
| [bug-first-key-named-beside-a-dead-node.md](bug-first-key-named-beside-a-dead-node.md) | With a gateway down, a plain payment was exported as one with terms |
| [bug-first-vote-while-not-voting.md](bug-first-vote-while-not-voting.md) | A validator that was paused as it joined cast its first vote while it said that it was not voting |
| [bug-five-connections-shut-the-feed.md](bug-five-connections-shut-the-feed.md) | One address with five connections shut the feed and pages of blocks |
| [bug-follower-prunes-the-only-copy.md](bug-follower-prunes-the-only-copy.md) | A follower with a `retention` deleted the only copy of old blocks |
| [bug-foreign-handover-is-saved.md](bug-foreign-handover-is-saved.md) | Nodes saved the other chain's handover, and their own chain could not be chosen |
| [bug-foreign-segment.md](bug-foreign-segment.md) | A file from another network's backup was served as this ledger |
| [bug-forger-reads-a-balance-near-first-height.md](bug-forger-reads-a-balance-near-first-height.md) | Near `history.first_height`, unsigned bytes gave a stranger any balance |
| [bug-forgery-after-a-rise-in-fees.md](bug-forgery-after-a-rise-in-fees.md) | After a rise in fees, unsigned bytes told who had paid an order |
| [bug-forgotten-keys.md](bug-forgotten-keys.md) | After three changes of key, a transfer's fate could not be learnt |
| [bug-fork-of-a-non-member-ends-every-node.md](bug-fork-of-a-non-member-ends-every-node.md) | One message from a removed validator ended every node |
| [bug-forked-python-worker-hangs.md](bug-forked-python-worker-hangs.md) | After a change of the network, a forked Python worker could hang |
| [bug-forked-rust-worker.md](bug-forked-rust-worker.md) | A Rust worker that was forked while its parent verified never got an outcome |
| [bug-forked-workers-draw-the-same-ids.md](bug-forked-workers-draw-the-same-ids.md) | Workers that were forked from one Rust client drew the same ids |
| [bug-format-3-never-goes-on.md](bug-format-3-never-goes-on.md) | A short chain of format 3 made no block after `migrate` |
| [bug-forwarded-copies.md](bug-forwarded-copies.md) | One liar's forwarded copies starved a busy gateway's fares |
| [bug-forwarded-split-inside-quotes.md](bug-forwarded-split-inside-quotes.md) | A client chose its address through `Host` |
| [bug-forwarder-ignores-offers.md](bug-forwarder-ignores-offers.md) | One forwarder that ignored its offers starved every client of a follower |
| [bug-forwarder-leaks-in-outage.md](bug-forwarder-leaks-in-outage.md) | A gateway that forwarded leaked memory while the chain stood still |
| [bug-full-disk.md](bug-full-disk.md) | The runbook could not free a full disk, a stray name stopped every start, and a failed removal was ignored |
| [bug-gateways-framed-after-a-choice.md](bug-gateways-framed-after-a-choice.md) | After a choice of one chain, a liar could frame honest gateways for a fork |
| [bug-genesis-takes-an-account.md](bug-genesis-takes-an-account.md) | Whoever assembled a genesis could take any account |
| [bug-grown-disk-not-noticed.md](bug-grown-disk-not-noticed.md) | A validator that waited on a full disk did not notice that the disk was grown |
| [bug-guessed-budget-never-tried.md](bug-guessed-budget-never-tried.md) | Among many slow validators, one gateway could never use the room that the others left |
| [bug-half-finished-eviction.md](bug-half-finished-eviction.md) | An eviction that half of the validators had voted for stalled the chain for 4 s |
| [bug-halted-node-with-the-other-checkpoint.md](bug-halted-node-with-the-other-checkpoint.md) | A halted node with the other chain's checkpoint served no block |
| [bug-header-repairs-crawl.md](bug-header-repairs-crawl.md) | Damaged headers were repaired at one a second, and a failed comparison of chains began again |
| [bug-headers-deleted-after-failed-reads.md](bug-headers-deleted-after-failed-reads.md) | Three failed reads at a start deleted a sound `data/headers` |
| [bug-history-pruned-by-default.md](bug-history-pruned-by-default.md) | By default, every block was gone after 12 minutes |
| [bug-honest-http2-clients-meet-the-bounds.md](bug-honest-http2-clients-meet-the-bounds.md) | Two of the bounds on connections caught honest HTTP/2 clients |
| [bug-hung-disk-says-voting.md](bug-hung-disk-says-voting.md) | A validator whose disk hung said `voting`, if the quorum needed it |
| [bug-id-paid-twice-above-first-height.md](bug-id-paid-twice-above-first-height.md) | One id was paid twice just above `history.first_height` |
| [bug-idle-connections-use-up-files.md](bug-idle-connections-use-up-files.md) | Idle connections ended a node that could open few files |
| [bug-idle-payers-shut-out-newcomers.md](bug-idle-payers-shut-out-newcomers.md) | Idle tills that had paid shut a gateway to every new till |
| [bug-ids-lost-after-early-upgrade.md](bug-ids-lost-after-early-upgrade.md) | A follower that had tried 0.2.0 and gone back never found the payments in between |
| [bug-in-export-after-a-handover.md](bug-in-export-after-a-handover.md) | After a handover, `--in-export` settled no payment |
| [bug-in-export-misses-the-holder.md](bug-in-export-misses-the-holder.md) | `resolve --in-export` told a second signer that its id was unpaid |
| [bug-index-grows.md](bug-index-grows.md) | The index of blocks grew in memory by 46 MB a day |
| [bug-index-has-no-copy.md](bug-index-has-no-copy.md) | One flipped bit in a backup's index could cost all of it |
| [bug-invented-names-take-an-address-share.md](bug-invented-names-take-an-address-share.md) | One connection invented 65,536 clients, and held up the tills at its address |
| [bug-join-hides-the-version.md](bug-join-hides-the-version.md) | `join` neither checked nor showed the protocol version |
| [bug-join-needs-the-card.md](bug-join-needs-the-card.md) | `join` again needed a file that the backup omits |
| [bug-journals-lost-as-chains-meet.md](bug-journals-lost-as-chains-meet.md) | Validators that started as two chains met lost their sound journals, and a choice then stopped the chain |
| [bug-json-limit-too-small-for-terms.md](bug-json-limit-too-small-for-terms.md) | 8,192 transfers with terms did not fit a JSON request |
| [bug-keys-root-names-new-accounts.md](bug-keys-root-names-new-accounts.md) | Public headers confirmed which known key each new account has |
| [bug-killed-follower-has-no-statements.md](bug-killed-follower-has-no-statements.md) | A follower that was killed as it made its index never served a statement again |
| [bug-large-networks-share-the-cores.md](bug-large-networks-share-the-cores.md) | Tests of 31 validators ran three at a time, and beside simulations that took every core |
| [bug-last-resort-drops-payments.md](bug-last-resort-drops-payments.md) | The last resort left certified payments out of the new balances |
| [bug-late-follower-is-not-heard.md](bug-late-follower-is-not-heard.md) | Validators that waited for `begin` never noticed a follower that was started later |
| [bug-late-joiner-counts-as-wiped.md](bug-late-joiner-counts-as-wiped.md) | A joiner that was down at its handover counted as wiped |
| [bug-late-starter-stops-the-chain.md](bug-late-starter-stops-the-chain.md) | A validator that first started late was taken for a wiped one, and a launch could stop for good |
| [bug-late-write-empties-backup.md](bug-late-write-empties-backup.md) | On a server that ignores conditions, a late write emptied a backup |
| [bug-later-use-of-an-id-as-holder.md](bug-later-use-of-an-id-as-holder.md) | A liar could call a paid transfer a duplicate of a later one |
| [bug-latest-expiries-paid.md](bug-latest-expiries-paid.md) | A sender that was left short had its latest expiries paid |
| [bug-ledger-open-to-other-users.md](bug-ledger-open-to-other-users.md) | Any user of the machine could read a private ledger |
| [bug-liar-delays-proofs-of-freshness.md](bug-liar-delays-proofs-of-freshness.md) | A liar that signed the next height delayed every proof of freshness by a block |
| [bug-liar-floods-the-log.md](bug-liar-floods-the-log.md) | One liar could write 28 GB a day to every node's log |
| [bug-liar-holds-the-feed.md](bug-liar-holds-the-feed.md) | A gateway that gave short pages kept a reader of the feed |
| [bug-liar-sets-the-bound.md](bug-liar-sets-the-bound.md) | A liar could set the leaders' bound, by leaving a slow validator behind |
| [bug-light-client-waits-under-overload.md](bug-light-client-waits-under-overload.md) | Under overload, a light client now and then waited over its three blocks |
| [bug-live-backup-cuts-a-file.md](bug-live-backup-cuts-a-file.md) | A snapshot of a running follower, copied into `data/`, cut the newest file of blocks short |
| [bug-live-transfer-called-unknown-account.md](bug-live-transfer-called-unknown-account.md) | A private node said `unknown_account` of a live transfer that was then paid |
| [bug-load-calls-an-ordered-row-refused.md](bug-load-calls-an-ordered-row-refused.md) | `load` called three ordered fares `refused:not_ready` |
| [bug-lone-validator-dates-ahead.md](bug-lone-validator-dates-ahead.md) | A network of one validator committed blocks that were dated ahead of its clock |
| [bug-lone-validator.md](bug-lone-validator.md) | A validator that was started alone served no block, and export-state left files that the node could not open |
| [bug-long-bound-after-slow-disks.md](bug-long-bound-after-slow-disks.md) | After a spell of slow disks, a term that failed could hold the chain for minutes |
| [bug-long-bound-after-slow-links.md](bug-long-bound-after-slow-links.md) | The leaders' bound reached 19 minutes after a spell of slow links |
| [bug-long-string-takes-memory.md](bug-long-string-takes-memory.md) | One long string in JSON took 25 times its size |
| [bug-look-ups-after-key-changes.md](bug-look-ups-after-key-changes.md) | Private look-ups of transfers that name a key |
| [bug-low-choice-with-unreadable-blocks.md](bug-low-choice-with-unreadable-blocks.md) | Validators signed too low a `choice` while their newest blocks could not be read |
| [bug-lower-retention-does-not-cure-a-full-disk.md](bug-lower-retention-does-not-cure-a-full-disk.md) | Lowering `retention` did not revive a validator on a full disk |
| [bug-lured-into-a-slow-snapshot.md](bug-lured-into-a-slow-snapshot.md) | One liar could stop the chain for minutes, by luring a validator into a slow snapshot |
| [bug-migrate-drops-the-last-block.md](bug-migrate-drops-the-last-block.md) | `migrate` from format 1 dropped the last certified block |
| [bug-never-in-time-to-vote.md](bug-never-in-time-to-vote.md) | With blocks of 50 ms and a liar, one validator may vote for no block, and says `voting` |
| [bug-new-peers-stop-the-node.md](bug-new-peers-stop-the-node.md) | Every node exited at its 129th new peer |
| [bug-no-alert-for-inodes-or-certificates.md](bug-no-alert-for-inodes-or-certificates.md) | Nothing warned of a certificate's expiry or of the last inodes |
| [bug-no-alert-for-shares.md](bug-no-alert-for-shares.md) | `DiskFilling` ignored the volume of `shares/` |
| [bug-no-join-after-format-1.md](bug-no-join-after-format-1.md) | After `migrate` from format 1, `join` accepted no list of accounts |
| [bug-no-return-at-a-handover.md](bug-no-return-at-a-handover.md) | A validator that was long away could not return to a chain that waited at a handover |
| [bug-not-ready-hides-the-refusal.md](bug-not-ready-hides-the-refusal.md) | `not_ready` hid why a transfer was refused |
| [bug-old-disk-signs-twice.md](bug-old-disk-signs-twice.md) | A validator on an old disk can sign twice if nobody that reports has its later votes |
| [bug-old-program-deletes-votes.md](bug-old-program-deletes-votes.md) | One start of 0.1.0 on an upgraded folder deleted its votes |
| [bug-one-batch-is-overfull.md](bug-one-batch-is-overfull.md) | One liar's legal batch made every honest block overfull, and stopped the chain |
| [bug-one-gateway-starves-on-an-idle-network.md](bug-one-gateway-starves-on-an-idle-network.md) | On an idle network, half of a backlog that was sent through one gateway expired |
| [bug-one-key-in-several-rows.md](bug-one-key-in-several-rows.md) | `open_accounts` called three rows with one key paid, and opened one account |
| [bug-one-part-blocks-restore.md](bug-one-part-blocks-restore.md) | One unreadable part kept `restore` from giving back any file |
| [bug-one-row-holds-up-the-others.md](bug-one-row-holds-up-the-others.md) | One row with an unknown signer made the other rows `not_ready` |
| [bug-one-row-withholds-numbers.md](bug-one-row-withholds-numbers.md) | One unaffordable row kept `open_accounts` from giving any number |
| [bug-one-tap-spread-many-times.md](bug-one-tap-spread-many-times.md) | A gateway accepted 8,000 presentations of one tap |
| [bug-open-order-hides-paid-ones.md](bug-open-order-hides-paid-ones.md) | One open order made a batch's paid orders `unknown` |
| [bug-open-requests-fill-memory.md](bug-open-requests-fill-memory.md) | One anonymous connection made a node hold gigabytes |
| [bug-opening-drops-its-controller.md](bug-opening-drops-its-controller.md) | An opening that was written with `new` lost its controller and reference |
| [bug-or-cancel-before-a-grant-counts.md](bug-or-cancel-before-a-grant-counts.md) | `or_cancel` cancelled an order whose grant was certified and did not count yet |
| [bug-other-chains-follower-releases-blocks.md](bug-other-chains-follower-releases-blocks.md) | A follower that returned on the other chain made validators prune their only copies |
| [bug-others-shares-unread-without-ones-own.md](bug-others-shares-unread-without-ones-own.md) | A validator with f + 1 other seats' shares read nothing without its own |
| [bug-outage-prunes-history.md](bug-outage-prunes-history.md) | After an outage longer than the retention, all earlier blocks were pruned at once |
| [bug-outcomes-shift-at-thread-limit.md](bug-outcomes-shift-at-thread-limit.md) | At a limit on threads, owners got each other's account numbers |
| [bug-overloaded-alert.md](bug-overloaded-alert.md) | The `Overloaded` alert missed the HTTP server's refusals |
| [bug-overwritten-block-log.md](bug-overwritten-block-log.md) | A node whose block log was all overwritten stopped at every start |
| [bug-own-new-key-called-refused.md](bug-own-new-key-called-refused.md) | A new key that was in force was reported as refused |
| [bug-own-version-called-anothers.md](bug-own-version-called-anothers.md) | A payment was called another's once it had a second version |
| [bug-paid-bytes-called-too-near.md](bug-paid-bytes-called-too-near.md) | A private gateway called paid bytes `expiry_too_near` |
| [bug-paid-bytes-called-wrong-key.md](bug-paid-bytes-called-wrong-key.md) | Paid bytes were refused as `wrong_key` after two more changes of key |
| [bug-paused-node-behind-a-balancer.md](bug-paused-node-behind-a-balancer.md) | Behind an HTTP balancer, one paused validator stopped a client for 30 s |
| [bug-paused-pay-overwrites.md](bug-paused-pay-overwrites.md) | A paused `pay` overwrote a later payment under the same name |
| [bug-pay-exit-codes.md](bug-pay-exit-codes.md) | `pay` said "failed" of a payment that it made |
| [bug-pay-killed-after-its-result.md](bug-pay-killed-after-its-result.md) | A `pay` that was killed as it ended paid again when it was retyped |
| [bug-pay-on-slow-blocks.md](bug-pay-on-slow-blocks.md) | `pay` could not pay where blocks were over 5 s apart |
| [bug-pay-with-a-slow-clock.md](bug-pay-with-a-slow-clock.md) | With a slow clock `pay` never paid, and did not say why |
| [bug-payment-in-doubt-after-a-new-genesis.md](bug-payment-in-doubt-after-a-new-genesis.md) | After a new genesis, nobody could show that a payment was unpaid, or check the export |
| [bug-pipeline-gives-up-unsent.md](bug-pipeline-gives-up-unsent.md) | A long flow in one `Intake::send` was given up unsent, after one timeout |
| [bug-plain-http-by-default.md](bug-plain-http-by-default.md) | The recipe for a real network served plain HTTP on every interface |
| [bug-progress-is-read-only.md](bug-progress-is-read-only.md) | Under the systemd unit, a validator ran without its note of the last vote |
| [bug-proxy-not-favoured.md](bug-proxy-not-favoured.md) | A listed proxy's HTTP/2 connection was closed for strangers, though its clients paid |
| [bug-pruned-during-a-repair.md](bug-pruned-during-a-repair.md) | A node that prunes nothing said `pruned` of transfers in a block that it was repairing |
| [bug-python-backlog-out-of-order.md](bug-python-backlog-out-of-order.md) | The Python client's backlog did not drain oldest first |
| [bug-python-cookies-and-redirections.md](bug-python-cookies-and-redirections.md) | One liar made the Python client raise or fail, with a redirection or cookies |
| [bug-python-deliver-never-looks-up.md](bug-python-deliver-never-looks-up.md) | In an outage, Python's `deliver` said `Unknown` of a paid transfer |
| [bug-python-resolve-shuts-out-new-fares.md](bug-python-resolve-shuts-out-new-fares.md) | In the Python client, a long `resolve` shut out new fares |
| [bug-python-silent-neighbours.md](bug-python-silent-neighbours.md) | With f nodes silent side by side, the Python client let a payment expire |
| [bug-python-sixty-four-calls.md](bug-python-sixty-four-calls.md) | 64 riders without funds stopped a Python client |
| [bug-python-sockets-and-read-copies.md](bug-python-sockets-and-read-copies.md) | The Python client leaked sockets, and copied a slow read until none finished |
| [bug-python-threads-share-a-spec.md](bug-python-threads-share-a-spec.md) | Python threads that shared a `ChainSpec` could fail to verify a true proof |
| [bug-read-at-a-limit-on-threads.md](bug-read-at-a-limit-on-threads.md) | At a limit on threads, one read of the feed ended a validator |
| [bug-reader-accepts-unpayable-tap.md](bug-reader-accepts-unpayable-tap.md) | A reader accepted a tap that could never be paid |
| [bug-ready-passes-any-options.md](bug-ready-passes-any-options.md) | HAProxy's default check of `/v1/ready` always passed |
| [bug-refused-but-paid.md](bug-refused-but-paid.md) | The clients called a paid transfer `Refused` |
| [bug-refused-transfers-counted-twice.md](bug-refused-transfers-counted-twice.md) | Refused transfers were counted again after a failed view |
| [bug-repeats-used-up.md](bug-repeats-used-up.md) | Twenty addresses used up a gateway's repeats, and held a fare back |
| [bug-replaced-key-at-a-returning-node.md](bug-replaced-key-at-a-returning-node.md) | A node that returned from a pause gave a replaced key the fresh account |
| [bug-replaced-key-hears-too-much-or-too-little.md](bug-replaced-key-hears-too-much-or-too-little.md) | A replaced key learns that an id is taken, and gets no certificate of it |
| [bug-replaced-key-not-named.md](bug-replaced-key-not-named.md) | Clients did not name a replaced key |
| [bug-replaced-key-reads-later-payments.md](bug-replaced-key-reads-later-payments.md) | A replaced key read the new key's payments, and counted its taps |
| [bug-requests-delay-votes.md](bug-requests-delay-votes.md) | Three megabytes of anonymous requests stopped the chain |
| [bug-rerun-calls-a-paid-fare-failed.md](bug-rerun-calls-a-paid-fare-failed.md) | A rerun of `pay` said "failed" of a payment that had been made |
| [bug-restart-forgets-damage.md](bug-restart-forgets-damage.md) | A restart forgot known damage, so a repair seemed to succeed and repaired nothing |
| [bug-restart-while-names-fail.md](bug-restart-while-names-fail.md) | Validators that restarted while their name look-ups failed stopped the chain |
| [bug-restore-believes-a-rotten-name.md](bug-restore-believes-a-rotten-name.md) | `restore` exited with 0 without a file whose name had rotted |
| [bug-restore-drops-newer-blocks.md](bug-restore-drops-newer-blocks.md) | One bad sector made `restore` take away a file's newer blocks |
| [bug-restore-drops-the-catalogue.md](bug-restore-drops-the-catalogue.md) | `restore` lost a block as it mended another |
| [bug-restore-hides-sound-share.md](bug-restore-hides-sound-share.md) | `restore` hid a sound share |
| [bug-restore-ignores-the-choice.md](bug-restore-ignores-the-choice.md) | `restore` gave a node the blocks that its `choice` gives up |
| [bug-restore-into-read-only-folder.md](bug-restore-into-read-only-folder.md) | `restore` failed for a node whose folder is read-only |
| [bug-restore-keeps-a-disk-full.md](bug-restore-keeps-a-disk-full.md) | What `restore` had fetched kept a node on a full disk from starting |
| [bug-restore-mends-nothing.md](bug-restore-mends-nothing.md) | The recipe for a live backup mended no damaged file |
| [bug-restore-mends-one-epoch.md](bug-restore-mends-one-epoch.md) | `restore` mended only the first of several damaged epochs |
| [bug-restore-parts-two-shares.md](bug-restore-parts-two-shares.md) | `restore` parted a validator's two shares |
| [bug-restore-skips-headers.md](bug-restore-skips-headers.md) | `restore` gave no headers to a node that had started |
| [bug-restored-blocks-are-pruned-by-an-old-note.md](bug-restored-blocks-are-pruned-by-an-old-note.md) | A follower pruned the blocks that `restore` had just given back |
| [bug-restored-damage-hides-sound-blocks.md](bug-restored-damage-hides-sound-blocks.md) | A damaged file from a backup hid the node's sound blocks |
| [bug-returning-node-joins-another-chain.md](bug-returning-node-joins-another-chain.md) | A node that returned after its heights were pruned joined another chain, and served both as one ledger |
| [bug-retyped-pay-beside-resolve.md](bug-retyped-pay-beside-resolve.md) | A `pay` that was typed again paid twice beside `resolve` |
| [bug-reused-id-unknown.md](bug-reused-id-unknown.md) | A settled transfer was briefly unknown while its id was used again |
| [bug-revocation-is-not-taken.md](bug-revocation-is-not-taken.md) | A revoked credential went on reading |
| [bug-rolling-restart-shuts-every-lane.md](bug-rolling-restart-shuts-every-lane.md) | A rolling restart by the guide shut every lane at once |
| [bug-rolling-wipe.md](bug-rolling-wipe.md) | Wiping validators one at a time lost certified transfers on every node |
| [bug-root-breaks-the-nodes-folder.md](bug-root-breaks-the-nodes-folder.md) | `credential revoke` as root revoked nothing, and broke the next start |
| [bug-rust-client-copies-slow-reads.md](bug-rust-client-copies-slow-reads.md) | The Rust client copied a slow read until none finished |
| [bug-rust-client-fast-clock.md](bug-rust-client-fast-clock.md) | With a fast clock, the Rust client stopped offering a live transfer |
| [bug-rust-client-jams-after-an-outage.md](bug-rust-client-jams-after-an-outage.md) | After an outage of more than a fare's life, the Rust client jams its own slow link |
| [bug-rust-client-silent-neighbours.md](bug-rust-client-silent-neighbours.md) | With f nodes silent side by side, `tollway pay` let payments expire |
| [bug-saved-certificate-called-false.md](bug-saved-certificate-called-false.md) | After a handover, a true saved certificate was called false |
| [bug-sealed-blocks-called-pruned.md](bug-sealed-blocks-called-pruned.md) | A follower called sealed blocks pruned |
| [bug-search-queue.md](bug-search-queue.md) | One address kept everyone from resolving an expired transfer |
| [bug-second-chain-across-a-handover.md](bug-second-chain-across-a-handover.md) | A second chain that had had a handover never halted |
| [bug-second-signer-told-expired.md](bug-second-signer-told-expired.md) | The second signer of an id was told to sign again |
| [bug-share-damaged-for-good-by-one-failed-read.md](bug-share-damaged-for-good-by-one-failed-read.md) | One failed read marked a sound share damaged for good |
| [bug-shared-python-client.md](bug-shared-python-client.md) | One task that left a shared Python client failed another's payment |
| [bug-short-signature-shifts-rows.md](bug-short-signature-shifts-rows.md) | In Python, one signature of the wrong length gave other transfers false outcomes |
| [bug-signal-hangs-python-calls.md](bug-signal-hangs-python-calls.md) | An exception from a signal's handler hung other Python calls |
| [bug-silent-backlog.md](bug-silent-backlog.md) | The Rust client fell silent with a full backlog |
| [bug-silent-connections.md](bug-silent-connections.md) | A stranger's silent connections shut every gateway |
| [bug-slow-leaders-starve-fares.md](bug-slow-leaders-starve-fares.md) | Slow leaders starved fares while blocks were half full |
| [bug-slow-or-overlapping-backups.md](bug-slow-or-overlapping-backups.md) | A slow `backup`, or two at once, left a useless one |
| [bug-slow-peers-hold-up-a-refill.md](bug-slow-peers-hold-up-a-refill.md) | A peer that was down, or a liar that was just in time, held up a wiped validator |
| [bug-slow-readers-hold-memory.md](bug-slow-readers-hold-memory.md) | A liar that read slowly held up to a gigabyte of an honest node's memory |
| [bug-slow-validator-says-voting.md](bug-slow-validator-says-voting.md) | A validator with a slow disk fell ever further behind, and said that it was voting |
| [bug-small-blocks-leave-lanes-out.md](bug-small-blocks-leave-lanes-out.md) | With very small blocks a lane was left out of 76 in a row |
| [bug-snapshot-never-tried-again.md](bug-snapshot-never-tried-again.md) | A snapshot whose read failed at the start was never tried again |
| [bug-snapshot-of-another-chain.md](bug-snapshot-of-another-chain.md) | A saved snapshot was never compared with the chain |
| [bug-snapshots-wait-for-a-follower.md](bug-snapshots-wait-for-a-follower.md) | While a follower was down, validators skipped most snapshots, and so pruned little |
| [bug-spare-counts-what-is-gone-or-leaving.md](bug-spare-counts-what-is-gone-or-leaving.md) | `spare` counted shares that were gone, and validators that were leaving |
| [bug-stale-balance-called-verified.md](bug-stale-balance-called-verified.md) | One liar could pass off an old balance, or a false receipt, as verified |
| [bug-stale-checkpoint-hides-addresses.md](bug-stale-checkpoint-hides-addresses.md) | A stale checkpoint's addresses hid those in node.toml |
| [bug-stale-node-signs-absence.md](bug-stale-node-signs-absence.md) | A node that was behind called a miscopied payment expired |
| [bug-stale-note-keeps-a-disk-full.md](bug-stale-note-keeps-a-disk-full.md) | A follower on a full disk went by an old note, and never started |
| [bug-stalled-confirm-overwrites.md](bug-stalled-confirm-overwrites.md) | A stalled run put an expired payment over the next one |
| [bug-stalled-pay-outlives-a-refusal.md](bug-stalled-pay-outlives-a-refusal.md) | `pay` said "nothing changed" while a stalled run could still pay |
| [bug-stalled-pay-pays-twice.md](bug-stalled-pay-pays-twice.md) | A `pay` that stalled while saving its new file paid a second time |
| [bug-start-discards-restore.md](bug-start-discards-restore.md) | A node that started as `restore` ended deleted the restored blocks |
| [bug-statement-claims-blocks-past-its-end.md](bug-statement-claims-blocks-past-its-end.md) | A statement with `until_height` claimed blocks whose lines it left out |
| [bug-statement-dated-outside-the-chain.md](bug-statement-dated-outside-the-chain.md) | `statement` dated balances at times of which the chain knows nothing |
| [bug-statement-flipped-bit.md](bug-statement-flipped-bit.md) | One flipped bit made a follower give a short statement as complete, or crash at every start |
| [bug-statement-from-another-network.md](bug-statement-from-another-network.md) | A statement took its lines from a follower of another network |
| [bug-statement-line-loses-its-key.md](bug-statement-line-loses-its-key.md) | A flipped bit in a line's key dropped that line from a statement |
| [bug-statement-pages-claim-missing-lines.md](bug-statement-pages-claim-missing-lines.md) | A statement's pages claimed blocks whose lines no page had |
| [bug-statement-skips-lines.md](bug-statement-skips-lines.md) | A statement skipped lines between two honest followers |
| [bug-statements-of-another-chain.md](bug-statements-of-another-chain.md) | A follower that lost its blocks went on serving the statements of the chain that it had been on |
| [bug-statements-unbounded.md](bug-statements-unbounded.md) | A follower's retention did not bound its statements |
| [bug-submit-advises-force.md](bug-submit-advises-force.md) | `submit` advised `--force` where there was no risk |
| [bug-suspended-follower-ends-a-statement.md](bug-suspended-follower-ends-a-statement.md) | A follower that woke from a suspension ended a stale statement |
| [bug-test-expects-a-key-to-be-used.md](bug-test-expects-a-key-to-be-used.md) | A test expected a validator to check a signature that it need not |
| [bug-test-pauses-a-second-validator.md](bug-test-pauses-a-second-validator.md) | A test paused an honest validator while a liar's term still needed its vote |
| [bug-tls-key-in-log.md](bug-tls-key-in-log.md) | A TLS key that had lost its line breaks was written to the log |
| [bug-top-ups-trust-one-node.md](bug-top-ups-trust-one-node.md) | One liar could stop the top-up example, or make it fail |
| [bug-truncated-keys-kill-silently.md](bug-truncated-keys-kill-silently.md) | A `cp` over `accounts.keys` killed the node with no message |
| [bug-uncommitted-blocks-pile-up.md](bug-uncommitted-blocks-pile-up.md) | While nothing could commit, blocks and open files piled up without bound |
| [bug-undecodable-fare-stops-all.md](bug-undecodable-fare-stops-all.md) | One saved fare that did not decode stopped `fares.py` for good |
| [bug-unfinished-freeze-swallows-the-next.md](bug-unfinished-freeze-swallows-the-next.md) | `freeze` exited with 0 and froze nothing |
| [bug-unfinished-hold-swallows-the-next.md](bug-unfinished-hold-swallows-the-next.md) | `hold` exited with 0 and held nothing |
| [bug-unfunded-scout.md](bug-unfunded-scout.md) | Two riders without funds let one bad gateway expire a whole batch |
| [bug-unknown-while-statements-fill.md](bug-unknown-while-statements-fill.md) | A follower called a payment unknown while its statements filled |
| [bug-unlisted-joiner-is-turned-away.md](bug-unlisted-joiner-is-turned-away.md) | A validator that missed a handover turned away a joiner that it did not list |
| [bug-unlisted-page-submits.md](bug-unlisted-page-submits.md) | A page of an unlisted origin could submit transfers |
| [bug-unnamed-key-never-resolves.md](bug-unnamed-key-never-resolves.md) | On a private network, an unpaid payment with the right key stayed unknown |
| [bug-unread-channels-fill-memory.md](bug-unread-channels-fill-memory.md) | While a node started, one peer could fill its memory |
| [bug-unreadable-journal-deleted.md](bug-unreadable-journal-deleted.md) | An unreadable vote journal was deleted, where the log said that it was set aside |
| [bug-unreadable-label-without-a-copy.md](bug-unreadable-label-without-a-copy.md) | An unreadable label with no copy stopped every start |
| [bug-unsigned-decline-called-expired.md](bug-unsigned-decline-called-expired.md) | A validator signed the absence of a decline that nobody had signed |
| [bug-upgrade-leaves-payments-in-doubt.md](bug-upgrade-leaves-payments-in-doubt.md) | After an upgrade, the old validator that the guide said to keep could resolve no payment |
| [bug-vacancy-tells-a-stranger-of-an-id.md](bug-vacancy-tells-a-stranger-of-an-id.md) | A private node told a stranger whether a guessed id was paid |
| [bug-validators-differ-in-first-height.md](bug-validators-differ-in-first-height.md) | Validators that differed in `history.first_height` could not agree |
| [bug-variable-overrides-the-folder.md](bug-variable-overrides-the-folder.md) | `TOLLWAY_GENESIS` silently replaced the network of `--dir` |
| [bug-verify-passes-a-forged-payment.md](bug-verify-passes-a-forged-payment.md) | `tollway verify` exited with 0 for a forged payment that had another proof attached |
| [bug-verify-vouches-for-an-old-export.md](bug-verify-vouches-for-an-old-export.md) | `verify` said that an old export left out no transfer, when it could not know |
| [bug-votes-unnoted-during-slow-syncs.md](bug-votes-unnoted-during-slow-syncs.md) | With slow syncs, no vote was noted in `progress/` |
| [bug-waiting-feed-requests-outgrow-their-charge.md](bug-waiting-feed-requests-outgrow-their-charge.md) | Requests that waited for the feed held far more than they were charged |
| [bug-waiting-pay-has-no-claim.md](bug-waiting-pay-has-no-claim.md) | A `pay` that waited for its gateway and an equal one both paid |
| [bug-wiped-validators-go-on-from-a-handover.md](bug-wiped-validators-go-on-from-a-handover.md) |  |
| [bug-witness-exits-before-the-halt.md](bug-witness-exits-before-the-halt.md) | The first chain's node exited, and the second chain never halted |
| [bug-wrong-key-in-doubt-for-good.md](bug-wrong-key-in-doubt-for-good.md) | A payment that was signed with the wrong key stayed in doubt for good |
| [bug-zeroed-key-signs-anything.md](bug-zeroed-key-signs-anything.md) | A zeroed page of `accounts.keys` let anyone sign for its accounts |
| [bug-deleted-on-a-note.md](bug-deleted-on-a-note.md) | A backup, a follower and a validator deleted blocks on a height or an old note |
| [bug-restore-drops-a-damaged-share.md](bug-restore-drops-a-damaged-share.md) | `restore` left out the sound rows of a damaged second share |
| [bug-backups-on-other-servers.md](bug-backups-on-other-servers.md) | Backups failed on several kinds of S3 server, or went to the wrong one |
| [bug-old-index-restores-nothing.md](bug-old-index-restores-nothing.md) | One flipped bit in an index without a copy could cost the whole backup |
| [bug-backup-misses-lost-newest-blocks.md](bug-backup-misses-lost-newest-blocks.md) | `backup` could exit with 0 for a node that had lost its newest blocks |
| [bug-voting-before-its-journal.md](bug-voting-before-its-journal.md) | A wiped validator said `voting` before its new journal was on disk |
| [bug-progress-names-no-disk.md](bug-progress-names-no-disk.md) | A node that could not note its vote did not name the disk |
| [bug-lone-validator-lacks-old-blocks.md](bug-lone-validator-lacks-old-blocks.md) | A validator that ran alone could not settle a payment older than its retention |
| [bug-late-vote-on-slow-disks.md](bug-late-vote-on-slow-disks.md) | On slow disks a vote leaves long after the status has stopped saying `voting` |
| [bug-voting-without-the-open-blocks-base.md](bug-voting-without-the-open-blocks-base.md) | A validator said `voting` without the state that the open block needs |
| [bug-promises-across-a-handover.md](bug-promises-across-a-handover.md) | A gateway that was cut off at a handover passed transfers on while k + 1 blocks behind |
| [bug-signers-marks-confirm-a-guess.md](bug-signers-marks-confirm-a-guess.md) | With `--sign-with`, the mark of a used name confirmed a guess at the terms |
| [bug-batch-drops-a-mandate.md](bug-batch-drops-a-mandate.md) | `pay --batch` ignored columns that name a mandate |
| [bug-doctor-gives-wrong-cures.md](bug-doctor-gives-wrong-cures.md) | `doctor` gave the wrong cure for several faults |
| [bug-checker-joins-two-lives.md](bug-checker-joins-two-lives.md) | The checker judged an admission by the status of a later process |
| [bug-lone-follower-runs-out-of-time.md](bug-lone-follower-runs-out-of-time.md) | The black box's `lone-follower` ran out of time, and left outcomes unknown |
| [bug-vacancy-asked-late.md](bug-vacancy-asked-late.md) | A client slept through the moment of its vacancy |
