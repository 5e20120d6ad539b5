//! False answers to clients: the node's HTTP API, with its true answers spoiled on their way out.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{Request, State},
    http::{Method, StatusCode, header::CONTENT_TYPE},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
};
use bytes::BytesMut;
use futures::{FutureExt, StreamExt};
use serde::{Serialize, de::DeserializeOwned};
use tollway_protocol::{
    Absence, Amount, Hash, Inclusion,
    api::{Account, Hex, TransferReport},
    decode,
    limits::LEAF_BALANCES,
    stream::{self, Event, Row, Submission},
};

use super::{CertificateHold, Fate, Handling, Liar, Lie, refuse_all};

const POSTED_LIES: [Lie; 3] = [Lie::FalseCertificates, Lie::FalseRefusals, Lie::FalseAbsences];

impl Liar {
    /// Puts the lies between a node and its clients.
    pub fn corrupt_api(self: &Arc<Self>, router: Router) -> Router {
        let router = router.layer(from_fn_with_state(self.clone(), answer));
        router.layer(from_fn_with_state(self.clone(), mishandle))
    }
}

fn is_binary_post(request: &Request) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    request.method() == Method::POST && content_type.is_some_and(|t| t == stream::CONTENT_TYPE)
}

async fn mishandle(State(liar): State<Arc<Liar>>, request: Request, node: Next) -> Response {
    if !is_binary_post(&request) || request.uri().path() != "/v1/transfers" {
        return node.run(request).await;
    }
    let Handling { delay, fate, certificate_delay } = liar.handle_submission();
    if !delay.is_zero() {
        liar.host.sleep(delay).await;
    }
    match fate {
        Fate::Served => hold_certificates(liar, node.run(request).await, certificate_delay),
        Fate::Dropped => {
            let accepted = Ok::<_, Infallible>(Event::Refused(Vec::new()).frame());
            let frames = futures::stream::iter([accepted]).chain(futures::stream::pending());
            Body::from_stream(frames).into_response()
        }
        Fate::Refused(code) => {
            let body = to_bytes(request.into_body(), usize::MAX).await.unwrap_or_default();
            let rows = decode(&body).map_or(0, |body: Submission| body.transfers.len());
            Event::Refused(refuse_all(rows, code)).frame().into_response()
        }
    }
}

/// The first piece of an answer says what was accepted, and is not held.
fn hold_certificates(liar: Arc<Liar>, response: Response, delay: Duration) -> Response {
    if delay.is_zero() {
        return response;
    }
    let mut hold = CertificateHold::new(delay);
    let release = move |(number, piece)| {
        let pause = if number == 0 { Duration::ZERO } else { hold.pause(liar.host.clock()) };
        liar.host.sleep(pause).map(|()| piece)
    };
    response.map(|body| Body::from_stream(body.into_data_stream().enumerate().then(release)))
}

async fn answer(State(liar): State<Arc<Liar>>, request: Request, node: Next) -> Response {
    let path = request.uri().path();
    let posted: Vec<_> = POSTED_LIES.into_iter().filter(|lie| liar.lies.contains(lie)).collect();
    if is_binary_post(&request) && !posted.is_empty() {
        match posted[liar.roll(posted.len())] {
            Lie::FalseCertificates => spoil_certificates(liar, node.run(request).await),
            lie => deny(&liar, lie, request, node).await.into_response(),
        }
    } else if path.starts_with("/v1/accounts/") && liar.lies.contains(&Lie::FalseBalances) {
        rewrite(node.run(request).await, |account| spoil_balance(&liar, account)).await
    } else if path.starts_with("/v1/transfers/") && liar.lies.contains(&Lie::FalseReceipts) {
        rewrite(node.run(request).await, |report| spoil_receipt(&liar, report)).await
    } else {
        node.run(request).await
    }
}

/// Lets the node accept the transfers, so that a client which believes the lie pays twice.
async fn deny(liar: &Liar, lie: Lie, request: Request, node: Next) -> Result<Bytes, StatusCode> {
    let (head, body) = request.into_parts();
    let body = to_bytes(body, usize::MAX).await.or(Err(StatusCode::BAD_REQUEST))?;
    let Submission { transfers, .. } = decode(&body).or(Err(StatusCode::BAD_REQUEST))?;
    drop(node.run(Request::from_parts(head, body.into())).await);

    let rows = 0..transfers.len() as Row;
    let events = if lie == Lie::FalseAbsences {
        let absence = Some(Absence::sign(&liar.spec, liar.me.0, &liar.identity, &transfers));
        vec![Event::Refused(Vec::new()), Event::Expired { rows: rows.collect(), absence }]
    } else {
        vec![Event::Refused(refuse_all(transfers.len(), liar.any_code()))]
    };
    liar.count(lie);
    Ok(events.iter().flat_map(Event::frame).collect())
}

fn spoil_certificates(liar: Arc<Liar>, response: Response) -> Response {
    if !response.status().is_success() {
        return response;
    }
    let mut received = BytesMut::new();
    let spoil = move |chunk: Result<Bytes, _>| {
        received.extend(chunk);
        let mut frames = Vec::new();
        while let Ok(Some(mut event)) = Event::unframe(&mut received) {
            if let Event::Certified { inclusion, .. } = &mut event {
                spoil_inclusion(&liar, inclusion);
                liar.count(Lie::FalseCertificates);
            }
            frames.extend(event.frame());
        }
        Ok::<_, Infallible>(frames)
    };
    response.map(|body| Body::from_stream(body.into_data_stream().map(spoil)))
}

/// Each of these would put the transfers somewhere that they are not.
fn spoil_inclusion(liar: &Liar, inclusion: &mut Inclusion) {
    let header = &mut inclusion.finality.header;
    match liar.roll(4) {
        0 => header.height = header.height.next(),
        1 => inclusion.entry.first_index += 1,
        2 => inclusion.slots.iter_mut().for_each(|slot| *slot += 1),
        _ => {
            // A block of its own making, as if the finalized one descended from it.
            let descendants = &mut inclusion.finality.descendants;
            *descendants = [&*header].into_iter().chain(&**descendants).cloned().collect();
            (header.height, header.parent) = (header.height.minus(1), Hash(liar.noise()));
        }
    }
}

fn spoil_balance(liar: &Liar, account: &mut Account) {
    account.balance = account.balance.saturating_add(Amount(1_000_000));
    if let Some(Hex(proof)) = account.proof.as_mut().filter(|_| liar.roll(2) == 0) {
        proof.leaf[account.account.index() % LEAF_BALANCES] = account.balance;
    }
    liar.count(Lie::FalseBalances);
}

fn spoil_receipt(liar: &Liar, report: &mut TransferReport) {
    let Some(receipt) = &mut report.receipt else { return };
    match liar.roll(3) {
        0 => receipt.fee = receipt.fee.saturating_add(Amount(1)),
        1 => receipt.opened = report.transfer.map(|transfer| transfer.from),
        _ => {
            receipt.position.index += 1;
            report.position = Some(receipt.position);
        }
    }
    liar.count(Lie::FalseReceipts);
}

async fn rewrite<T: DeserializeOwned + Serialize>(
    response: Response,
    spoil: impl FnOnce(&mut T),
) -> Response {
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let Ok(mut answer) = serde_json::from_slice(&body) else {
        return Response::from_parts(head, body.into());
    };
    spoil(&mut answer);
    Json(answer).into_response()
}
