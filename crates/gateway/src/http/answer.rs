//! The answer to a `POST`, in either form. Each piece is made only when the client has room for it.

use std::{convert::Infallible, sync::Arc};

use axum::{
    body::{Body, Bytes},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream::unfold};
use serde::Serialize;
use tollway_ledger::Ordered;
use tollway_node::Node;
use tollway_protocol::{
    Certificate, Code, Position, SignedTransfer, Transfer,
    api::{Absence, Hex, Outcome, Problem},
    stream::{self, Event, Refusal},
};

use crate::{Events, Gateway, Privacy, mempool::MempoolHandle, quota::Permit, signers::sender_of};

/// `permits` are held until the last piece has been made.
pub fn binary(events: Events, permits: [Permit; 2]) -> Response {
    let frames = unfold((events, permits), async |(mut events, permits)| {
        Some((events.next().await?.frame(), (events, permits)))
    });
    let body = Body::from_stream(frames.map(Ok::<_, Infallible>));
    ([(CONTENT_TYPE, stream::CONTENT_TYPE)], body).into_response()
}

/// An [`Answer`](tollway_protocol::api::Answer). Its certificates are its first field, so that each
/// can be sent as it is made. Together they can be thousands of times the size of the request.
pub fn json(
    gateway: &Gateway,
    transfers: Vec<SignedTransfer>,
    events: Events,
    permits: [Permit; 2],
) -> Response {
    let results = vec![Outcome::Pending; transfers.len()];
    let answer = JsonAnswer {
        node: gateway.node.clone(),
        mempool: gateway.mempool.clone(),
        privacy: events.asker.privacy,
        transfers,
        results,
        absences: Vec::new(),
        certificates: 0,
    };
    let pieces = unfold(Some((answer, events, permits)), async |unfinished| {
        let (mut answer, mut events, permits) = unfinished?;
        while let Some(event) = events.next().await {
            if let Some(piece) = answer.record(event) {
                return Some((piece, Some((answer, events, permits))));
            }
        }
        answer.add_what_is_left().await;
        Some((answer.finish(), None))
    });
    let pieces = futures::stream::iter([r#"{"certificates":["#.to_owned()]).chain(pieces);
    let body = Body::from_stream(pieces.map(Bytes::from).map(Ok::<_, Infallible>));
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

struct JsonAnswer {
    node: Arc<Node>,
    mempool: MempoolHandle,
    privacy: Privacy,
    /// The request's, which the certificates repeat.
    transfers: Vec<SignedTransfer>,
    results: Vec<Outcome>,
    absences: Vec<Absence>,
    /// How many have been sent.
    certificates: usize,
}

impl JsonAnswer {
    /// Returns the next piece of the answer, if the event is a certificate.
    fn record(&mut self, event: Event) -> Option<String> {
        match event {
            Event::Refused(refusals) => {
                for Refusal { row, code, retry_after_ms } in refusals {
                    let transfer = &self.transfers[row as usize].transfer;
                    let holder = || self.position_of_holder(transfer);
                    let position = (code == Code::Duplicate).then(holder).flatten();
                    let problem = Problem::new(code, retry_after_ms);
                    self.results[row as usize] =
                        Outcome::Refused { problem, position, certificate: None };
                }
                None
            }
            Event::Certified { rows, inclusion } => {
                let (height, certificate) = (inclusion.finality.header.height, self.certificates);
                for (&row, &slot) in rows.iter().zip(&inclusion.slots) {
                    let index =
                        inclusion.entry.index_of(slot).expect("only what is ordered is proved");
                    let position = Position { height, index };
                    self.results[row as usize] = Outcome::Ordered { position, certificate };
                }
                let transfers = rows.iter().map(|&row| self.transfers[row as usize]).collect();
                Some(self.list(Certificate { transfers, inclusion: *inclusion }))
            }
            Event::Duplicate { row, holder, inclusion } => {
                let height = inclusion.finality.header.height;
                let index = inclusion.entry.index_of(inclusion.slots[0]);
                self.results[row as usize] = Outcome::Refused {
                    problem: Problem::new(Code::Duplicate, 0),
                    position: index.map(|index| Position { height, index }),
                    certificate: Some(self.certificates),
                };
                Some(self.list(Certificate { transfers: vec![*holder], inclusion: *inclusion }))
            }
            Event::Expired { rows, absence } => {
                let number = absence.is_some().then_some(self.absences.len());
                for &row in &rows {
                    self.results[row as usize] = Outcome::Expired { absence: number };
                }
                self.absences.extend(absence.map(|absence| Absence {
                    rows,
                    validator: absence.validator,
                    signature: absence.signature,
                }));
                None
            }
        }
    }

    /// To each draw that was refused for its cap.
    async fn add_what_is_left(&mut self) {
        let (mut problems, mut pairs) = (Vec::new(), Vec::new());
        for (result, SignedTransfer { transfer, .. }) in
            self.results.iter_mut().zip(&self.transfers)
        {
            if let Outcome::Refused {
                problem: problem @ Problem { code: Code::OverCap, .. }, ..
            } = result
            {
                problems.push(problem);
                pairs.push([transfer.payer(), transfer.from]);
            }
        }
        if !pairs.is_empty() {
            let amounts = self.mempool.left_to_draw(pairs).await.unwrap_or_default();
            problems.into_iter().zip(amounts).for_each(|(problem, left)| problem.left = Some(left));
        }
    }

    /// Where the transfer, or else the holder of its id, is. A replaced key is not told that of a later key's.
    fn position_of_holder(&self, transfer: &Transfer) -> Option<Position> {
        let Node { live_ids, tip, spec, .. } = &*self.node;
        let Transfer { from, id, expires_at, .. } = *transfer;
        let is_near =
            |latest: &Ordered| transfer.rivals(latest.expires_at, spec.longest_lifetime());
        let exact = live_ids.find_expiring(from, id, expires_at);
        let holder = exact.or_else(|| live_ids.find(from, id).filter(is_near))?;
        let may_know = self.privacy == Privacy::Public
            || tip.get()?.executed.is_present_key(sender_of(transfer));
        may_know.then_some(holder.position)
    }

    /// The next item of the answer's list of certificates.
    fn list(&mut self, certificate: Certificate) -> String {
        let text = to_json(&Hex(certificate));
        self.certificates += 1;
        if self.certificates == 1 { text } else { format!(",{text}") }
    }

    fn finish(self) -> String {
        let (results, absences) = (to_json(&self.results), to_json(&self.absences));
        format!(r#"],"results":{results},"absences":{absences}}}"#)
    }
}

fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every part of an answer is valid JSON")
}
