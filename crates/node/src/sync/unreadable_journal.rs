//! What a validator does while a file of its vote journal cannot be read.
//!
//! It cannot tell a bad sector from a disk that is late. Giving the journal up at once would stop the chain if
//! over f disks were late together. So it is given up only when the others have gone beyond all that it can hold.

use commonware_macros::select;
use tollway_host::Runtime;

use super::{Joiner, Journal, fence};
use crate::limits;

impl Joiner {
    /// Returns the journal once it reads well, or an empty one once it is not needed.
    pub(super) async fn read_or_give_up(&self, context: &impl Runtime, unread: Journal) -> Journal {
        let Self { source, witness, finalized, may_begin, .. } = self;
        let (host, peers, noted_vote) = (&source.host, &source.peers, unread.lost_vote());
        tracing::warn!(
            "the vote journal cannot be read: trying again, or waiting to do without it"
        );
        let read_again = async {
            loop {
                host.sleep(limits::BACKFILL_PAUSE).await;
                let journal = Journal::inspect(
                    context.child("inspect"),
                    host,
                    &source.spec,
                    peers.own_index(),
                )
                .await;
                if !journal.is_unreadable() {
                    return journal;
                }
            }
        };
        let passed = async {
            let cleared =
                fence::clear(context.child("fence"), &unread, witness, host, peers, may_begin)
                    .await;
            let mut view = finalized.view();
            while !cleared.floor.allows(view) {
                finalized.changed(view).await;
                view = finalized.view();
            }
        };
        let read = select! {
            journal = read_again => Some(journal),
            () = passed => None,
        };
        let mut journal = match read {
            Some(journal) => {
                tracing::info!("the vote journal can be read again");
                witness.recall(&journal);
                journal
            }
            None => {
                tracing::warn!(
                    "the others have gone on: setting the unreadable vote journal aside"
                );
                Journal::set_aside(context, host, &source.spec, None).await;
                Journal::default()
            }
        };
        journal.compare_with(noted_vote);
        journal
    }
}
