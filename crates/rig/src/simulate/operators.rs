//! The operators of a network that never stops changing.

use std::sync::Arc;

use tollway_protocol::{Amount, ChainSpec, Change, Edit, Epoch, Limits, SignedChange, Version};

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
                0 => self.rotate(),
                2 if self.plan.joiners > 0 => self.rotate(),
                1 => vec![Edit::OpeningFee(Amount(self.roll(0..=opening_fee + rise)))],
                _ => vec![Edit::Fee(Amount(self.roll(0..=fee + rise)))],
            };
            let signed = self.approve(edits, self.roll(1..=notice_max));
            let world = self.clone();
            self.spawn(async move { world.any_machine().offer(&world, signed).await });
        }
    }

    /// During the storm: adds a validator, removes or replaces an honest one, or changes the limits.
    fn rotate(&self) -> Vec<Edit> {
        if self.plan.joiners == 0
            || self.elapsed() + self.interval() * 2 * VALID_INTERVALS > self.plan.storm
        {
            return Vec::new();
        }
        let epoch = self.spec.newest_epoch();
        let honest = self.honest_machines().map(|machine| machine.peer.0);
        let members = Vec::from_iter(honest.filter(|&peer| self.is_validator(peer)));
        let (leaver, joiner) =
            (members[self.roll(0..members.len())], epoch.next_validator_number());
        let has_joiner = usize::from(joiner) < self.plan.nodes();
        match self.roll(0..4) {
            0 if has_joiner => vec![self.seed.joining(&self.spec, joiner, String::new())],
            1 | 2 if has_joiner => self.replacement(leaver),
            _ if epoch.validators().len() > self.plan.validators => vec![self.leaving(leaver)],
            _ => {
                let most = self.plan.rules.lanes_transfers_max;
                let lanes_transfers_max = self.roll(most / 2..=most);
                vec![Edit::Limits(Limits { lanes_transfers_max, ..epoch.rules().into() })]
            }
        }
    }

    /// Machines join in their order, so each has its own number as a validator too.
    pub fn replacement(&self, leaver: u16) -> Vec<Edit> {
        let joiner = self.spec.newest_epoch().next_validator_number();
        vec![self.leaving(leaver), self.seed.joining(&self.spec, joiner, String::new())]
    }

    fn leaving(&self, validator: u16) -> Edit {
        Edit::Leave(
            self.spec.newest_epoch().numbered(validator).expect("it is a validator").identity,
        )
    }

    pub fn is_validator(&self, peer: u16) -> bool {
        self.spec.newest_epoch().numbered(peer).is_some()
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
        self.seed.approve(&self.spec, ended, with_valid_notice(change, ended))
    }

    /// Clients and the checker learn of a change with the first block that has it.
    pub fn learn_epochs(&self, known: &ChainSpec) {
        for boundary in known.boundaries().skip(self.spec.boundaries().count()) {
            self.spec.extend(boundary.clone()).expect("a node's boundaries verify from genesis");
            self.record.lock().history.note_epochs(&self.spec);
        }
    }
}

/// From version 7 no block records a handover with a notice of k blocks or fewer.
pub fn with_valid_notice(mut change: Change, ended: &Epoch) -> Change {
    if change.is_handover() && ended.rules().version >= Version::IN_ORDER {
        change.notice_blocks = change.notice_blocks.max(ended.rules().k as u32 + 1);
    }
    change
}

impl Machine {
    pub async fn offer(&self, world: &World, signed: SignedChange) {
        self.ask(world, world.interval(), |gateway| async move {
            gateway.node.offer_change(signed).await
        })
        .await;
    }
}
