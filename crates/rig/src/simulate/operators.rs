//! The operators of a network that never stops changing.

use std::sync::Arc;

use tollway_protocol::{Amount, ChainSpec, Change, Edit, SignedChange};

use super::{machine::Machine, world::World};

const VALID_INTERVALS: u32 = 8;

impl World {
    /// In each interval, offers some machine a new change. So rivals for one epoch are often about.
    pub async fn keep_changing(self: Arc<Self>, notice_max: u32) {
        loop {
            self.sleep(self.interval()).await;
            // A rise with so short a notice refuses payments, so none is left over for the calm.
            let rise =
                u64::from(self.elapsed() + self.interval() * VALID_INTERVALS < self.plan.storm);
            let (fee, opening_fee) = (self.plan.rules.fee.0, self.plan.rules.opening_fee.0);
            let edits = match self.roll(0..4) {
                0 => Vec::new(),
                1 => vec![Edit::OpeningFee(Amount(self.roll(0..=opening_fee + rise)))],
                _ => vec![Edit::Fee(Amount(self.roll(0..=fee + rise)))],
            };
            let signed = self.approve(edits, self.roll(1..=notice_max));
            let world = self.clone();
            self.spawn(async move { world.any_machine().offer(&world, signed).await });
        }
    }

    /// A change with these edits, or else the appointments that have to come first.
    pub fn approve(&self, edits: Vec<Edit>, notice_blocks: u32) -> SignedChange {
        let ended = self.spec.newest_epoch();
        let appointments = self.seed.appointments(&self.spec, ended);
        let edits = if appointments.is_empty() { edits } else { appointments };
        let change = Change::ending(
            ended,
            notice_blocks,
            self.now().plus(self.interval() * VALID_INTERVALS),
            edits,
        );
        self.seed.approve(&self.spec, ended, change)
    }

    /// Clients and the checker learn of a change with the first block that has it.
    pub fn learn_epochs(&self, known: &ChainSpec) {
        for boundary in known.boundaries().skip(self.spec.boundaries().count()) {
            self.spec.extend(boundary.clone()).expect("a node's boundaries verify from genesis");
            self.record.lock().history.note_epochs(&self.spec);
        }
    }
}

impl Machine {
    pub async fn offer(&self, world: &World, signed: SignedChange) {
        self.ask(world, world.interval(), |gateway| async move {
            gateway.node.offer_change(signed).await
        })
        .await;
    }
}
