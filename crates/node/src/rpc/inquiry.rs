//! What became of transfers that this gateway is not carrying, going by the committed blocks.

use std::collections::BTreeMap;

use tollway_ledger::State;
use tollway_protocol::{
    Absence, Code, Height, Position, SignedTransfer,
    stream::{Event, Refusal, Row},
};

use super::{Gateway, signatures::check_each};
use crate::store::Search;

type Asked = (Row, SignedTransfer);

/// A row whose sender and id are at a known position, perhaps with other terms.
struct Lead {
    index: u32,
    asked: Asked,
    /// Whether the transfer is certain to be nowhere else.
    is_last_hope: bool,
}

#[derive(Default)]
struct Findings {
    leads: BTreeMap<Height, Vec<Lead>>,
    refused: Vec<Refusal>,
    certified: Vec<Event>,
    absent: Vec<Asked>,
    undecided: Undecided,
}

#[derive(Default)]
pub(super) struct Undecided {
    /// In no committed block that this node knows of.
    pub unordered: Vec<Asked>,
    /// A committed block that this node cannot read yet holds them, or may.
    pub unreadable: Vec<Asked>,
}

impl Gateway {
    /// The events for the rows that are decided, any refusals first, and the rows that are not.
    pub(super) async fn inquire(&self, rows: &[Asked]) -> (Vec<Event>, Undecided) {
        let Some(tip) = self.node.tip.get() else {
            return (Vec::new(), Undecided { unordered: Vec::new(), unreadable: rows.to_vec() });
        };
        let mut findings = Findings::default();
        let mut expired = Vec::new();
        for &asked @ (_, SignedTransfer { transfer, .. }) in rows {
            let ordered = self.node.live_ids.find(transfer.from, transfer.id);
            if transfer.expires_at < tip.ordered.time {
                expired.push(asked);
            } else if let Some(ordered) = ordered.filter(|o| o.expires_at == transfer.expires_at) {
                findings.lead(ordered.position, asked, false);
            } else {
                findings.undecided.unordered.push(asked);
            }
        }
        if !expired.is_empty() {
            self.search(expired, &mut findings).await;
        }
        for (height, leads) in std::mem::take(&mut findings.leads) {
            self.follow_leads(height, leads, &mut findings).await;
        }

        if !findings.absent.is_empty() {
            self.refuse_unsigned(tip.executed.clone(), &mut findings).await;
        }
        if self.node.is_halted() {
            // They may be on the other chain, and that may be the one that is kept.
            findings.undecided.unordered.append(&mut findings.absent);
        }
        let Findings { refused, certified, absent, undecided, .. } = findings;
        let refused = (!refused.is_empty()).then_some(Event::Refused(refused));
        let expired = (!absent.is_empty()).then(|| self.declare_absent(absent));
        (refused.into_iter().chain(certified).chain(expired).collect(), undecided)
    }

    /// Live ids forget what has expired, so only the store can say that a transfer is in no block.
    async fn search(&self, expired: Vec<Asked>, findings: &mut Findings) {
        let transfers: Vec<_> = expired.iter().map(|(_, signed)| signed.transfer).collect();
        for (asked, found) in expired.into_iter().zip(self.history.search(&transfers).await) {
            match found {
                Some(Search::Found(position)) => findings.lead(position, asked, true),
                Some(Search::Absent) => findings.absent.push(asked),
                Some(Search::Pruned) => findings.refuse(asked, Code::Pruned),
                None => findings.undecided.unreadable.push(asked),
            }
        }
    }

    async fn follow_leads(&self, height: Height, mut leads: Vec<Lead>, findings: &mut Findings) {
        leads.sort_by_key(|lead| lead.index);
        let indexes: Vec<u32> = leads.iter().map(|lead| lead.index).collect();
        let excerpts = match self.history.excerpts(height, &indexes).await {
            Ok(excerpts) => excerpts,
            Err(Code::Pruned) => {
                return leads.iter().for_each(|lead| findings.refuse(lead.asked, Code::Pruned));
            }
            Err(_) => Vec::new(),
        };
        let mut leads = leads.into_iter().peekable();
        for excerpt in excerpts {
            let (mut rows, mut places) = (Vec::new(), Vec::new());
            while let Some((place, found)) = leads.peek().and_then(|lead| excerpt.at(lead.index)) {
                let Lead { asked: asked @ (row, signed), is_last_hope, .. } =
                    leads.next().expect("just seen");
                if *found == signed && places.last() == Some(&place) {
                    // A proof names a place once, and the request has these bytes twice.
                    let inclusion = Box::new(excerpt.prove(vec![place]));
                    findings.certified.push(Event::Certified { rows: vec![row], inclusion });
                } else if *found == signed {
                    rows.push(row);
                    places.push(place);
                } else if found.transfer == signed.transfer || found.signature == signed.signature {
                    // The payment was made, and this is a wrong copy of it or another signature
                    // of its terms. Calling it absent would invite a second payment.
                    findings.refuse(asked, Code::Duplicate);
                } else if is_last_hope {
                    findings.absent.push(asked);
                } else {
                    findings.undecided.unordered.push(asked);
                }
            }
            if !rows.is_empty() {
                let inclusion = Box::new(excerpt.prove(places));
                findings.certified.push(Event::Certified { rows, inclusion });
            }
        }
        findings.undecided.unreadable.extend(leads.map(|lead| lead.asked));
    }

    /// Bytes that their sender never signed may be a miscopy of a payment that was made. They are
    /// in no block, but saying so would invite another payment.
    async fn refuse_unsigned(&self, keys: State, findings: &mut Findings) {
        let absent = std::mem::take(&mut findings.absent);
        let transfers: Vec<_> = absent.iter().map(|&(_, signed)| signed).collect();
        let network = self.node.network.clone();
        let check = move || check_each(&network, &keys, &transfers);
        match self.favours.compute(check).await {
            Ok(verdicts) => {
                for (asked, is_signed) in absent.into_iter().zip(verdicts) {
                    match is_signed {
                        true => findings.absent.push(asked),
                        false => findings.refuse(asked, Code::BadSignature),
                    }
                }
            }
            Err(damage) => {
                self.node.report_damaged_key(damage);
                findings.undecided.unreadable.extend(absent);
            }
        }
    }

    fn declare_absent(&self, mut absent: Vec<Asked>) -> Event {
        absent.sort_by_key(|&(row, _)| row);
        self.metrics.expired.inc_by(absent.len() as u64);
        let (rows, transfers): (Vec<_>, Vec<_>) = absent.into_iter().unzip();
        let node = &self.node;
        let sign = |validator| Absence::sign(&node.network, validator, &node.identity, &transfers);
        Event::Expired { rows, absence: node.validator.map(sign) }
    }
}

impl Findings {
    fn lead(&mut self, Position { height, index }: Position, asked: Asked, is_last_hope: bool) {
        self.leads.entry(height).or_default().push(Lead { index, asked, is_last_hope });
    }

    fn refuse(&mut self, (row, _): Asked, code: Code) {
        self.refused.push(Refusal { row, code, retry_after_ms: 0 });
    }
}
