//! One transfer without an outcome, and what the nodes' answers about it add up to.

use std::{mem::discriminant, time::Duration};

use rand::{Rng, RngExt};
use tollway_protocol::{Code, Epoch, Question, SignedTransfer, Timestamp};

use super::{
    Action, Connection, Kind, Now, Order, RequestId, Ticket,
    gateways::Turn,
    queue::Senders,
    request::{Purpose, Request},
};
use crate::{
    Outcome,
    declines::DECLINING_NODES,
    limits::{REVISIT_ONE_IN, VACANCY_PAUSE_PARTS},
};

slotmap::new_key_type! { pub(super) struct Key; }

pub(super) struct Pending<T> {
    pub ticket: T,
    /// In a box, or a growing backlog would be copied whole each time that it doubled.
    pub signed: Box<SignedTransfer>,
    pub senders: Senders,
    pub order: Order,
    /// What its look-ups ask now. A vacancy is asked for only once its absence is certain.
    pub question: Question,
    /// How many were handed over before it.
    pub serial: u64,
    /// The request whose failure causes a retry. Earlier ones can still bring a proof.
    pub request: Option<RequestId>,
    /// The last node said that it has an answer to look up.
    pub is_referred: bool,
    /// A node has refused it or called it absent, and none has called it pending since.
    pub is_turned_away: bool,
    pub failures: u8,
    /// The last gateway that failed it without being late, and that request. The gateway is to blame
    /// if the transfer is then certified, unless the whole network was full or down.
    pub suspect: Option<(usize, RequestId)>,
    /// The newer transfer in whose turn it was last sent.
    pub sent_for: Option<Key>,
    pub submissions: u32,
    /// Whether it has been sent to more gateways to find out if its request is late.
    pub has_scouted: bool,
    /// The look-ups and retries that have followed a failure.
    retries: u32,
    last_node: Option<usize>,
    /// Submissions that may have reached a node which has not refused them.
    pub copies: u32,
    /// A node kept it queued through a whole wait, and may still have it, whatever it says of a repeat.
    was_kept: bool,
    last_refusal: Option<Code>,
    /// The addresses whose opinions it has had or asked for, once for each time.
    consulted: Vec<u16>,
    /// So many nodes have said so that it is the reason to give, whatever the others say.
    agreed_refusal: Option<Code>,
    /// With the node that gave each.
    denials: Vec<(usize, Denial)>,
    /// The nodes' turns that it has had since a node last gave its first denial.
    fruitless: usize,
}

/// One node's word that these bytes are in no block and never will be.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Denial {
    /// They are not the sender's on this network, or it has no such sender. Nobody signs this, and it
    /// says nothing of the payment that the bytes were meant to make.
    Foreign(Code),
    /// Counted by who signed it, since a node can pass on another's. A follower signs nothing, so
    /// its word only shows that others must be asked.
    Absent { validator: Option<u16> },
}

impl Denial {
    fn is_signed(self) -> bool {
        matches!(self, Self::Absent { validator: Some(_) })
    }
}

impl<T: Ticket> Pending<T> {
    pub fn new(
        ticket: T,
        signed: SignedTransfer,
        senders: Senders,
        order: Order,
        serial: u64,
    ) -> Self {
        Self {
            ticket,
            signed: Box::new(signed),
            senders,
            order,
            question: Question::Absence,
            serial,
            request: None,
            is_referred: false,
            is_turned_away: false,
            failures: 0,
            suspect: None,
            sent_for: None,
            submissions: 0,
            has_scouted: false,
            retries: 0,
            last_node: None,
            copies: 0,
            was_kept: false,
            last_refusal: None,
            consulted: Vec::new(),
            agreed_refusal: None,
            denials: Vec::new(),
            fruitless: 0,
        }
    }

    /// For one that this network's rules refuse. It may be a payment that a network with other rules
    /// has made, so only validators' absences can say that it is unpaid.
    pub fn await_absence(&mut self, code: Code) {
        (self.order.kind, self.last_refusal) = (Kind::LookUp, Some(code));
    }

    /// Its absence is certain. Whatever its earlier requests still say of that does not count for a vacancy.
    pub fn await_vacancy(&mut self) {
        (self.question, self.request, self.is_referred) = (Question::Vacancy, None, false);
        (self.failures, self.fruitless) = (0, 0);
        self.denials.clear();
    }

    /// When its question can first be answered with a no.
    pub fn answer_due_at(&self, longest_lifetime: Duration) -> Timestamp {
        let expiry = self.signed.transfer.expires_at;
        match self.question {
            Question::Absence => expiry,
            Question::Vacancy => expiry.plus(longest_lifetime),
        }
    }

    /// How long to wait after a node has found its id free so far. After an outage very many may await
    /// their vacancies, so each asks less and less often, until one is due.
    pub fn pause_for_vacancy(&self, clock: Timestamp, longest_lifetime: Duration) -> Duration {
        match self.question {
            Question::Absence => Duration::ZERO,
            Question::Vacancy => {
                let pause = longest_lifetime / VACANCY_PAUSE_PARTS * u32::from(self.failures);
                pause.min(self.answer_due_at(longest_lifetime).since(clock))
            }
        }
    }

    pub fn last_refusal(&self) -> Option<Code> {
        self.last_refusal
    }

    /// A node has just refused the older transfer that went in its turn, for want of room or funds
    /// that this one needs too. That is no decline: it only explains an outcome with no other reason.
    pub fn note_held_back(&mut self, code: Code) {
        self.last_refusal.get_or_insert(code);
    }

    /// The node that it tried last may be the only one with room, so it passes over that no longer.
    pub fn accept_last_node(&mut self) {
        if !self.is_referred {
            (self.last_node, self.order.avoided) = (None, None);
        }
    }

    /// The first of `nodes` that may have something new to say.
    pub fn next_node(&self, nodes: &[usize]) -> usize {
        let unheard = || nodes.iter().copied().filter(|&node| !self.is_denied_by(node));
        let another =
            || unheard().find(|&node| Some(node) != self.last_node.or(self.order.avoided));
        let referrer = self.last_node.filter(|_| self.is_referred);
        referrer.or_else(another).or_else(|| unheard().next()).unwrap_or(nodes[0])
    }

    /// Behind one address there may be many validators. So once the unheard have all had a turn in
    /// vain, some requests go to a node that has given an absence. They are drawn at random: a
    /// fixed stride could fall on every turn that [`Self::detour`] leaves to the healthy nodes.
    pub fn revisit(&self, nodes: &[usize], rng: &mut impl Rng) -> Option<usize> {
        if self.denials.is_empty() || self.is_referred {
            return None;
        }
        let unheard = nodes.iter().filter(|&&node| !self.is_denied_by(node)).count();
        let node = nodes.iter().copied().find(|&node| self.is_absent_at(node))?;
        (self.fruitless >= unheard && rng.random_ratio(1, REVISIT_ONE_IN)).then_some(node)
    }

    /// Once requests have failed, some go to the next of the `avoided` nodes: every second look-up, and one
    /// submission after each round of the others, if none of them delivers. An avoided node may be the only one
    /// that keeps the block or takes the transfer, and no other request may come to try it again.
    pub fn detour(&mut self, (kind, purpose): (Kind, Purpose), turn: &Turn) -> Option<usize> {
        let stride = match (kind, purpose) {
            (Kind::LookUp, _) => 2,
            (Kind::Submit, Purpose::Retry) if !turn.is_any_delivering => {
                turn.order.len() - turn.avoided.len() + 1
            }
            (Kind::Submit, _) => return None,
        };
        if self.failures == 0 || self.is_referred {
            return None;
        }
        self.retries += 1;
        let retries = self.retries as usize;
        if !retries.is_multiple_of(stride) {
            return None;
        }
        let unheard = turn.avoided.iter().copied().filter(|&node| !self.is_denied_by(node));
        let place = (retries / stride).checked_rem(unheard.clone().count())?;
        unheard.clone().nth(place)
    }

    pub fn next_kind(&self, clock: Timestamp) -> Kind {
        // Our own clock may be fast, so it is not enough to stop offering a transfer.
        let is_late = self.is_turned_away && clock > self.signed.transfer.expires_at;
        let is_absent = self.question == Question::Vacancy;
        if is_late || is_absent || self.is_referred { Kind::LookUp } else { self.order.kind }
    }

    /// Makes a request its own.
    pub fn enter(&mut self, id: RequestId, node: usize) {
        assert_eq!(self.request.replace(id), None, "a transfer was ready while in a request");
        if !self.is_referred {
            self.fruitless += 1;
        }
        (self.last_node, self.is_referred) = (Some(node), false);
    }

    /// `request` has refused it, denied it or ended without it.
    pub fn note_failure(&mut self, id: RequestId, request: &Request) {
        // An honest gateway may well refuse a second copy.
        if request.kind == Kind::Submit && (request.purpose == Purpose::First || self.copies == 0) {
            self.suspect = Some((request.node, id));
        }
    }

    /// Whether it is too late to submit it.
    pub fn is_over(&self, now: Now) -> bool {
        now.clock > self.signed.transfer.expires_at || self.is_given_up(now)
    }

    /// Whether its call has ended, by its deadline or by being cancelled.
    pub fn is_given_up(&self, now: Now) -> bool {
        now.elapsed >= self.order.deadline || self.ticket.is_cancelled()
    }

    pub fn note_submission(&mut self) {
        self.submissions = self.submissions.saturating_add(1);
        self.copies += 1;
    }

    /// Whether this was its current request. If so, the caller must give it another place.
    pub fn leave(&mut self, id: RequestId) -> bool {
        self.request.take_if(|request| *request == id).is_some()
    }

    /// A submission never arrived, or its node says that it will not pass it on.
    pub fn forget_copy(&mut self) {
        self.copies = self.copies.saturating_sub(1);
    }

    /// It is submitted again to the node that has it queued, which makes no further copy.
    pub fn note_repeat(&mut self) {
        self.was_kept = true;
        self.forget_copy();
    }

    /// Where to ask for `count` more opinions, now that `refuser` has given one. The addresses of `nodes` that have
    /// not been asked come first. The rest go where the last came from, since that may be a balancer.
    pub fn consult(
        &mut self,
        (refuser, count): (usize, usize),
        nodes: &[usize],
    ) -> Vec<(usize, Connection)> {
        if !self.consulted.contains(&(refuser as u16)) {
            self.consulted.push(refuser as u16);
        }
        let unasked =
            nodes.iter().copied().filter(|&node| !self.consulted.contains(&(node as u16)));
        let chosen = Vec::from_iter(unasked.chain(std::iter::repeat(refuser)).take(count));
        let with_connection = |node: usize| {
            // A balancer of requests needs no new connection, which takes several round trips.
            let times = self.consulted.iter().filter(|&&asked| asked == node as u16).count();
            self.consulted.push(node as u16);
            (node, if times < 2 { Connection::Shared } else { Connection::New })
        };
        chosen.into_iter().map(with_connection).collect()
    }

    /// A node refused a submission of it.
    pub fn note_refusal(&mut self, code: Code) {
        self.is_turned_away = true;
        if code.rules_out_this_copy() {
            self.forget_copy();
        }
        self.last_refusal = match code {
            Code::Expired => self.last_refusal,
            // Every retried transfer ends so. An earlier refusal says why it was not taken.
            Code::ExpiryTooNear => self.last_refusal.or(Some(code)),
            // This node has not judged the transfer, so it does not outdate one that has.
            Code::NotReady => {
                self.last_refusal.filter(|&last| last != Code::ExpiryTooNear).or(Some(code))
            }
            _ => Some(code),
        };
    }

    /// Whether the denial is the node's first, or is signed by a validator that had not been heard.
    pub fn is_news(&self, node: usize, denial: Denial) -> bool {
        let is_new = || self.denials.iter().all(|&(_, known)| known != denial);
        !self.is_denied_by(node) || (denial.is_signed() && is_new())
    }

    pub fn is_absent_at(&self, node: usize) -> bool {
        self.denials
            .iter()
            .any(|&(by, denial)| by == node && matches!(denial, Denial::Absent { .. }))
    }

    fn is_denied_by(&self, node: usize) -> bool {
        self.denials.iter().any(|&(by, _)| by == node)
    }

    /// Takes the word of one of so many `nodes`. It has expired once more than f of the epoch's validators have
    /// signed so. Once every node has called it foreign, there is nothing more to learn.
    pub fn note_denial(
        &mut self,
        (node, nodes): (usize, usize),
        denial: Denial,
        epoch: &Epoch,
    ) -> Option<Outcome> {
        let faults = epoch.faults();
        self.is_turned_away = true;
        let is_alike = |(_, known): &&(usize, Denial)| discriminant(known) == discriminant(&denial);
        let is_repeat = self.denials.iter().filter(is_alike).any(|&(by, _)| by == node);
        if !is_repeat || self.is_news(node, denial) {
            self.denials.push((node, denial));
        } else if !matches!(denial, Denial::Foreign(_)) {
            return None;
        }
        if !is_repeat {
            self.fruitless = 0;
        }
        let mut agreeing =
            Vec::from_iter(self.denials.iter().filter(is_alike).map(|known| known.1));
        if let Denial::Foreign(code) = denial {
            let alike = agreeing.iter().filter(|&&known| known == denial).count();
            if alike > faults || alike == nodes {
                self.agreed_refusal = Some(code);
            }
            return (agreeing.len() == nodes && !self.is_doubted(nodes)).then(|| self.unknown());
        }
        agreeing.retain(|known| matches!(known, Denial::Absent { validator: Some(number) } if epoch.numbered(*number).is_some()));
        agreeing.sort_unstable();
        agreeing.dedup();
        (agreeing.len() > faults).then_some(Outcome::Expired { last_refusal: self.last_refusal })
    }

    /// An address may be a balancer, whose liar must not end a payment by calling it foreign.
    fn is_doubted(&self, nodes: usize) -> bool {
        // The caller counts the nodes that refuse a submission. Nobody signs the answer to a look-up.
        let is_counted = self.last_refusal == Some(Code::BadSignature);
        let is_first_word = nodes == 1 && self.fruitless < DECLINING_NODES;
        self.order.kind == Kind::Submit
            && self.ticket.awaits_decline()
            && (is_counted || is_first_word)
    }

    /// The outcome if the submitter gives up now.
    pub fn unknown(&self) -> Outcome {
        let always_refused = self.order.kind == Kind::Submit
            && self.copies == 0
            && !self.was_kept
            && self.last_refusal.is_some();
        Outcome::Unknown { last_refusal: self.agreed_refusal.or(self.last_refusal), always_refused }
    }

    pub fn done(self, outcome: Outcome) -> Action<T> {
        Action::Done { ticket: self.ticket, transfer: self.signed.transfer, outcome }
    }
}
