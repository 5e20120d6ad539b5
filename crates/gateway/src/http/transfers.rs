//! Submitting transfers and asking after them, in JSON or in the binary form.

use std::{pin::pin, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::{FromRequestParts, Request, State},
    http::{HeaderMap, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use tollway_protocol::{
    Code, Question, SignedTransfer,
    access::Scope,
    api::{Answer, LookUpQuery, Submission, WAIT_DEFAULT_MS, WAIT_MAX_MS, Wait},
    limits::{SUBMISSION_TRANSFERS_MAX, TRANSFER_BYTES_MAX, TRANSFER_WEIGHT_MAX},
    stream,
};

use super::{
    Api, Parameters,
    access::Reader,
    allowance::Allowance,
    answer,
    problem::{Problems, malformed},
    requests::Carrier,
    socket::Throttle,
};
use crate::{
    Asker, Events, Gateway, Holder, Privacy, Rejection,
    limits::{
        JSON_BYTES_MAX, JSON_ROW_BYTES, JSON_STRING_BYTES_MAX, PAYER_FAVOUR, RECEIVE_TIMEOUT,
    },
    quota::{Permit, Quota},
    rejection::check_length,
};

const BINARY_BYTES_MAX: usize =
    64 + SUBMISSION_TRANSFERS_MAX * TRANSFER_WEIGHT_MAX * TRANSFER_BYTES_MAX;

/// Submit transfers and wait for their certificates
///
/// Each transfer gets a result of its own. One that is accepted is ordered or expires, whether or
/// not the request waits for that. Sending the same bytes again, to any node, is always safe.
#[utoipa::path(
    post, path = "/v1/transfers", params(Wait), request_body = Submission,
    responses(
        (status = 200, description = "A result for each transfer", body = Answer, headers(
            ("tollway-queue-ms" = u64, description = "How long this connection's transfers are expected to wait in the node's queue"),
        )),
        Problems,
    ),
)]
pub(super) async fn submit(
    State(api): State<Api>,
    request: Request,
) -> Result<Response, Rejection> {
    let count = |rejection: &Rejection, rows| {
        if rejection.code == Code::Overloaded {
            api.gateway.intake.count_overloaded(rows);
        }
    };
    let rows = announced_rows(&request);
    let Carrier(connection) = request.extensions().get().cloned().unwrap_or_default();
    let allowance: Allowance = request.extensions().get().cloned().unwrap_or_default();
    let nonce = request.headers().get(stream::NONCE_HEADER);
    let nonce = nonce.and_then(|value| value.to_str().ok()?.parse().ok());
    let posted = Posted::read::<Wait>(request, &api).await.inspect_err(|it| count(it, rows))?;
    let reply = posted.reply(&api, &api.quotas.submitted_transfers);
    let reply = reply.inspect_err(|it| count(it, posted.transfers.len()))?;
    let events =
        api.gateway.submit_with(nonce, posted.holder, posted.transfers, posted.wait).await?;
    // A stranger can open connections for nothing, as fast as they are closed. This one pays a fee.
    if events.new_transfers > 0 {
        allowance.pay(events.new_transfers);
        api.quotas.connections.favour(&connection, PAYER_FAVOUR);
    }
    Ok(reply.send(&api.gateway, events))
}

/// Find out what became of transfers
///
/// Submits nothing. A transfer is `pending` here if it is neither ordered nor expired. A node that
/// cannot be sure of that, to within k blocks, says `not_ready`.
#[utoipa::path(
    post, path = "/v1/certificates", params(LookUpQuery), request_body = Submission,
    responses((status = 200, description = "A result for each transfer", body = Answer), Problems),
)]
pub(super) async fn certificates(
    State(api): State<Api>,
    reader: Result<Reader, Rejection>,
    request: Request,
) -> Result<Response, Rejection> {
    let posted = Posted::read::<LookUpQuery>(request, &api).await?;
    let reply = posted.reply(&api, &api.quotas.looked_up_transfers)?;
    let asker = match reader {
        Ok(Reader::Bearer(bearer, _)) if !bearer.has_scope(Scope::Ledger) => {
            Asker { privacy: Privacy::Private, bearer: Some(bearer) }
        }
        Ok(_) => Privacy::Public.into(),
        Err(_) => Privacy::Private.into(),
    };
    let events = api.gateway.ask(posted.question, asker, posted.transfers, posted.wait).await?;
    Ok(reply.send(&api.gateway, events))
}

pub(super) struct Posted {
    holder: Holder,
    transfers: Vec<SignedTransfer>,
    wait: Duration,
    question: Question,
    is_binary: bool,
}

struct Reply {
    /// The transfers again, if the answer is to be JSON, whose certificates repeat them.
    json: Option<Vec<SignedTransfer>>,
    permits: [Permit; 2],
}

impl Posted {
    fn reply(&self, api: &Api, transfers: &Quota) -> Result<Reply, Rejection> {
        let permits = [
            api.take(&api.quotas.waiting_requests, &self.holder, 1)?,
            api.take(transfers, &self.holder, self.transfers.len())?,
        ];
        Ok(Reply { json: (!self.is_binary).then(|| self.transfers.clone()), permits })
    }

    async fn read<Query>(request: Request, api: &Api) -> Result<Self, Rejection>
    where
        Query: DeserializeOwned + Into<LookUpQuery> + Send,
    {
        let (mut head, body) = request.into_parts();
        let query: LookUpQuery =
            Parameters::<Query>::from_request_parts(&mut head, api).await?.0.into();
        let Ok(holder) = Holder::from_request_parts(&mut head, api).await;
        let is_binary = is_binary(&head.headers);

        let limit = if is_binary { BINARY_BYTES_MAX } else { JSON_BYTES_MAX };
        let throttle = head.extensions.remove().unwrap_or_default();
        let bytes = in_time(receive(api, &holder, body, limit), throttle).await??;
        let stream::Submission { network, transfers } = parse(&bytes, is_binary)?;
        let ours = api.gateway.node.spec.id();
        if network != ours {
            return Err(Rejection::because(Code::WrongNetwork, format!("this network is {ours}")));
        }
        check_length(&transfers)?;
        let wait = Duration::from_millis(query.wait_ms.unwrap_or(WAIT_DEFAULT_MS).min(WAIT_MAX_MS));
        Ok(Self { holder, transfers, wait, question: query.question(), is_binary })
    }
}

fn is_binary(headers: &HeaderMap) -> bool {
    let content_type = headers.get(CONTENT_TYPE).map(|value| value.as_bytes());
    content_type.is_some_and(|it| it.starts_with(stream::CONTENT_TYPE.as_bytes()))
}

/// About how many transfers a body holds, for when it is refused unread.
fn announced_rows(request: &Request) -> usize {
    let row_bytes = if is_binary(request.headers()) { TRANSFER_BYTES_MAX } else { JSON_ROW_BYTES };
    (request.body().size_hint().lower() as usize / row_bytes).clamp(1, SUBMISSION_TRANSFERS_MAX)
}

/// A client is not blamed for time in which the node may not have been reading.
pub(super) async fn in_time<T>(
    receiving: impl Future<Output = T>,
    throttle: Throttle,
) -> Result<T, Rejection> {
    let mut receiving = pin!(receiving);
    loop {
        match timeout(RECEIVE_TIMEOUT, &mut receiving).await {
            Ok(received) => return Ok(received),
            Err(_) if throttle.has_applied_within(RECEIVE_TIMEOUT) => {}
            Err(_) => return Err(malformed("the body came too slowly")),
        }
    }
}

/// Memory is charged as bytes arrive, so that announcing a large body reserves nothing.
pub(super) async fn receive(
    api: &Api,
    holder: &Holder,
    body: Body,
    limit: usize,
) -> Result<Vec<u8>, Rejection> {
    let oversized = || Rejection::because(Code::Oversized, format!("the limit is {limit} bytes"));
    if body.size_hint().lower() > limit as u64 {
        return Err(oversized());
    }
    let (mut bytes, mut permit) = (Vec::new(), api.quotas.body_bytes.nothing(holder));
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await.transpose().map_err(malformed)? {
        if bytes.len() + chunk.len() > limit {
            return Err(oversized());
        }
        permit.grow(chunk.len()).map_err(|limit| api.gateway.rejections.overloaded(limit))?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

fn parse(bytes: &[u8], is_binary: bool) -> Result<stream::Submission, Rejection> {
    if is_binary {
        return stream::Submission::decode(bytes).map_err(malformed);
    }
    check_strings(bytes)?;
    let Submission { network, transfers } = serde_json::from_slice(bytes).map_err(malformed)?;
    Ok(stream::Submission { network, transfers: transfers.into_iter().map(Into::into).collect() })
}

/// The parser's errors quote a misplaced string whole and escaped, which takes 25 times its size.
fn check_strings(json: &[u8]) -> Result<(), Rejection> {
    let (mut bytes, mut opened_at) = (json.iter().enumerate(), None);
    while let Some((index, byte)) = bytes.next() {
        match (byte, opened_at) {
            (b'"', None) => opened_at = Some(index),
            (b'"', Some(_)) => opened_at = None,
            (_, Some(start)) if index - start > JSON_STRING_BYTES_MAX => {
                return Err(malformed(format!(
                    "the string at byte {start} is longer than {JSON_STRING_BYTES_MAX} bytes"
                )));
            }
            (b'\\', _) => _ = bytes.next(),
            _ => {}
        }
    }
    Ok(())
}

impl Reply {
    fn send(self, gateway: &Gateway, events: Events) -> Response {
        let queue = events.queue_wait.map(|wait| [(stream::QUEUE_HEADER, wait.as_millis() as u64)]);
        let refused_by =
            events.refused_by.as_ref().map(|by| [(stream::REFUSED_BY_HEADER, by.to_header())]);
        let answer = match self.json {
            Some(transfers) => answer::json(gateway, transfers, events, self.permits),
            None => answer::binary(events, self.permits),
        };
        (queue, refused_by, answer).into_response()
    }
}
