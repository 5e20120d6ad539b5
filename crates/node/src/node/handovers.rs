//! Takes a running node from one committee to the next.

use std::future::pending;

use futures::future::join3;
use tollway_core::sync::Join;
use tollway_host::{
    Runtime,
    disk::{DiskError, stop},
};
use tollway_p2p::Directory;
use tollway_protocol::{Finality, Validator};

use super::{Node, Seat, seat::Seats};
use crate::{
    UnusedKey,
    epochs::handover::choice_after,
    sync::{BlockSource, Journal},
};

pub(super) struct Handovers {
    pub node: Node,
    pub seats: Seats,
    pub source: BlockSource,
}

impl Handovers {
    /// `journal` is that of the node's present seat.
    pub async fn run(self, context: impl Runtime, mut journal: Journal) {
        let Self { node, seats, source } = &self;
        loop {
            let seat = node.seat();
            let context =
                context.child("seat").with_attribute("committee", seat.epoch().committee());
            let until_over = async {
                let last = node.epochs.next_handover(source, &seats.setup.epochs.label.ahead).await;
                if node.is_halted() {
                    return pending().await;
                }
                seat.is_over.set(true);
                last
            };
            let taking_part = seats.take_part(context.child("join"), node, journal);
            let ((), (), last) =
                join3(taking_part, node.mark_followers_key(&context, &seat), until_over).await;
            node.join.set(Join::Asking);
            seat.host.end().await;
            journal = self.hand_over(context, &seat, last).await;
        }
    }

    async fn hand_over(&self, context: impl Runtime, earlier: &Seat, last: Finality) -> Journal {
        let Self { node, seats, source } = self;
        let Node { host, spec, .. } = node;
        let (epoch, choice) =
            (spec.epoch_at(last.header.height.next()), choice_after(spec, &last.header));
        if let Err(error) = self.mark_key(&context, earlier, choice.view()).await {
            stop(host, "save a handover", error).await
        }
        node.epochs.save_handover(last.clone()).await;
        let list =
            |Validator { identity, .. }: &Validator| node.peers.directory().add(identity).is_some();
        if !epoch.validators().iter().all(list) {
            host.fail(Directory::FULL);
            return pending().await;
        }
        source.conflicts.handover.set(Some(choice));
        let opened = seats.open(context.child("inspect"), epoch).await;
        source.fetcher.hand_over(&opened.lanes);
        node.finalized.lanes.set(opened.lanes.clone());
        node.epochs.hand_over(opened.deriver.clone());
        let (seat, journal) = seats.finish(opened, source, &node.finalized, Some(earlier)).await;
        let (validators, validator) = (epoch.validators().len(), seat.validator);
        node.handed_over_at.set(Some(host.clock()));
        node.seat.set(seat);
        // Only now are the new committee's finalizations acted on.
        spec.seat(epoch);
        last.decode_finalization(spec).iter().for_each(|it| node.finalized.learn(it));
        seats.metrics.event("handed_over");
        tracing::info!(first_height = %epoch.first_height(), validators, validator, "a new committee has taken over");
        journal
    }

    /// Without a mark the new committee's empty journal counts as lost, and the quorum may need this vote.
    /// A node that may have been wiped writes none, since it may have voted in that committee before.
    async fn mark_key(
        &self,
        storage: &impl Runtime,
        earlier: &Seat,
        view: u64,
    ) -> Result<(), DiskError> {
        let (Node { host, spec, identity, .. }, setup) = (&self.node, &self.seats.setup);
        let mark = UnusedKey::above(view, spec, identity.public());
        // The block that passes the operators' choice can end the committee before any fence has decided.
        let has_just_chosen = async || {
            let signed = setup.choice.filter(|_| earlier.resumer.vote.read(Option::is_some));
            let Some(choice) = signed else { return false };
            Journal::predates(choice.view(), setup.last_vote.get(), storage, host).await
        };
        if earlier.precedes_handover() || earlier.has_journal() || has_just_chosen().await {
            mark.write(storage).await?;
        }
        Ok(())
    }
}
