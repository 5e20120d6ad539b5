//! One transfer in the courier's care, and what the nodes' answers about it add up to.

use std::{
    mem::discriminant,
    sync::Arc,
    time::{Duration, Instant},
};

use tollway_protocol::{Code, SignedTransfer, Timestamp};

use super::{Customer, Errand, Timing, flight::FlightKey, roster::NodeNumber};
use crate::{Outcome, Tag};

slotmap::new_key_type! { pub(super) struct ParcelKey; }

pub(super) struct Parcel {
    pub tag: Tag,
    pub signed: SignedTransfer,
    pub customer: Arc<Customer>,
    pub deadline: Instant,
    /// The flight whose failure sends it on. Earlier ones can still bring a proof.
    pub carrier: Option<FlightKey>,
    pub last_node: Option<NodeNumber>,
    /// The node that the first flight should not go to.
    pub avoided: Option<NodeNumber>,
    /// The last node said that it has an answer to look up.
    is_referred: bool,
    /// Submissions that may have reached a node which has not disowned them.
    copies_at_large: u32,
    setbacks: u8,
    last_refusal: Option<Code>,
    testimony: Vec<Testimony>,
}

/// One node's word that the transfer is in no block and never will be.
struct Testimony {
    node: NodeNumber,
    claim: Claim,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    Forged,
    /// Counted by who signed it, since a node can pass on another's.
    Absent {
        validator: u16,
    },
}

/// What the courier does next with a parcel.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    SendNow,
    /// It goes after the least pause only if it is among the oldest when a block makes room.
    SendAfter {
        least: Duration,
        most: Duration,
    },
}

impl Parcel {
    pub fn new(
        tag: Tag,
        signed: SignedTransfer,
        customer: Arc<Customer>,
        deadline: Instant,
        avoided: Option<NodeNumber>,
    ) -> Self {
        Self {
            tag,
            signed,
            customer,
            deadline,
            carrier: None,
            last_node: None,
            avoided,
            is_referred: false,
            copies_at_large: 0,
            setbacks: 0,
            last_refusal: None,
            testimony: Vec::new(),
        }
    }

    /// The node that the parcel must go back to, for a look-up.
    pub fn referrer(&self) -> Option<NodeNumber> {
        self.last_node.filter(|_| self.is_referred)
    }

    pub fn errand(&self, clock: Timestamp) -> Errand {
        // The first try does not trust our own clock to say that it is too late.
        let is_late = self.last_node.is_some() && clock > self.signed.transfer.expires_at;
        if is_late || self.is_referred { Errand::LookUp } else { self.customer.errand }
    }

    pub fn has_testimony_of(&self, node: NodeNumber) -> bool {
        self.testimony.iter().any(|testimony| testimony.node == node)
    }

    pub fn board(&mut self, flight: FlightKey, node: NodeNumber, errand: Errand) {
        (self.carrier, self.last_node, self.is_referred) = (Some(flight), Some(node), false);
        self.copies_at_large += u32::from(errand == Errand::Submit);
    }

    pub fn has_one_copy(&self) -> bool {
        self.copies_at_large == 1
    }

    /// A submission never arrived, or its node says that it will not pass it on.
    pub fn disown_copy(&mut self) {
        self.copies_at_large = self.copies_at_large.saturating_sub(1);
    }

    /// Takes a node's word, and concludes once more than `faults` agree.
    pub fn testify(&mut self, node: NodeNumber, claim: Claim, faults: usize) -> Option<Outcome> {
        let is_same_kind = |known: &&Testimony| discriminant(&known.claim) == discriminant(&claim);
        if self.testimony.iter().filter(is_same_kind).any(|known| known.node == node) {
            return None;
        }
        self.testimony.push(Testimony { node, claim });
        let mut agreeing: Vec<Claim> =
            self.testimony.iter().filter(is_same_kind).map(|known| known.claim).collect();
        if claim == Claim::Forged {
            return (agreeing.len() > faults).then_some(Outcome::Refused(Code::BadSignature));
        }
        agreeing.sort_unstable();
        agreeing.dedup();
        (agreeing.len() > faults).then_some(Outcome::Expired { last_refusal: self.last_refusal })
    }

    /// What to do after the carrier's node refuses it for any reason but its signature.
    pub fn refused(&mut self, errand: Errand, code: Code, hint: Duration, timing: &Timing) -> Step {
        if errand == Errand::Submit && matches!(code, Code::Duplicate | Code::Expired) {
            self.is_referred = true;
            return Step::SendNow;
        }
        let is_crowded_out =
            errand == Errand::Submit && matches!(code, Code::Overloaded | Code::NotReady);
        let least = timing.follow(hint);
        let most = self.back_off(timing).max(least);
        Step::SendAfter { least: if is_crowded_out { least } else { most }, most }
    }

    /// What to do after an errand came to nothing, with no word of why.
    pub fn thwarted(&mut self, errand: Errand, timing: &Timing) -> Step {
        self.refused(errand, Code::NotReady, Duration::ZERO, timing)
    }

    /// A node refused a submission of it.
    pub fn note_refusal(&mut self, code: Code) {
        if code.rules_out_this_copy() {
            self.disown_copy();
        }
        self.last_refusal = match code {
            Code::Expired => self.last_refusal,
            // Every retried transfer ends so. An earlier refusal says why it was not taken.
            Code::ExpiryTooNear => self.last_refusal.or(Some(code)),
            _ => Some(code),
        };
    }

    fn back_off(&mut self, timing: &Timing) -> Duration {
        let pause = timing.backoff(self.setbacks);
        self.setbacks = self.setbacks.saturating_add(1);
        pause
    }

    /// The outcome if the courier gives up now.
    pub fn unknown(&self) -> Outcome {
        let always_refused = self.customer.errand == Errand::Submit
            && self.copies_at_large == 0
            && self.last_refusal.is_some();
        Outcome::Unknown { last_refusal: self.last_refusal, always_refused }
    }
}
