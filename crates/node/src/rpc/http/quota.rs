//! Limits on all that requests can make the node hold, from their bodies to their unsent answers.

use std::convert::Infallible;

use axum::{
    body::{Body, Bytes, HttpBody, to_bytes},
    extract::{FromRequestParts, Request, State},
    http::request::Parts,
    middleware::Next,
    response::Response,
};
use tollway_core::Limit;

use super::Api;
use crate::{
    limits::{
        BODIES_BYTES_MAX, DOWNLOADS_MAX, LOOKED_UP_TRANSFERS_MAX, READS_MAX, UNSENT_BYTES_MAX,
        WAITING_REQUESTS_MAX, WAITING_TRANSFERS_MAX,
    },
    rpc::{
        Caller, Rejection, Source,
        quota::{Permit, Quota},
    },
};

pub struct Quotas {
    pub body_bytes: Quota,
    pub waiting_requests: Quota,
    pub submitted_transfers: Quota,
    /// Separate from submissions: look-ups cost their sender nothing, and must not crowd those out.
    pub looked_up_transfers: Quota,
    pub downloads: Quota,
    reads: Quota,
    unsent_bytes: Quota,
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            body_bytes: Quota::new(Limit::BodyBytes, BODIES_BYTES_MAX),
            waiting_requests: Quota::new(Limit::WaitingRequests, WAITING_REQUESTS_MAX),
            submitted_transfers: Quota::new(Limit::SubmittedTransfers, WAITING_TRANSFERS_MAX),
            looked_up_transfers: Quota::new(Limit::LookedUpTransfers, LOOKED_UP_TRANSFERS_MAX),
            downloads: Quota::new(Limit::Downloads, DOWNLOADS_MAX),
            reads: Quota::new(Limit::Reads, READS_MAX),
            unsent_bytes: Quota::new(Limit::UnsentBytes, UNSENT_BYTES_MAX),
        }
    }
}

impl Api {
    pub fn take(&self, from: &Quota, source: Source, size: usize) -> Result<Permit, Rejection> {
        from.take(source, size).map_err(|limit| self.gateway.rejections.overloaded(limit))
    }
}

pub fn caller_of(request: &Parts) -> Caller {
    request.extensions.get().copied().unwrap_or_default()
}

impl FromRequestParts<Api> for Source {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self, Infallible> {
        Ok(caller_of(parts).source)
    }
}

pub async fn limit_reads(
    State(api): State<Api>,
    source: Source,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let _permit = api.take(&api.quotas.reads, source, 1)?;
    Ok(next.run(request).await)
}

/// Charges an answer to its source until the last byte has left, or a client that asks and never
/// reads could fill the memory. A streamed answer is made only as fast as it is read.
pub async fn limit_unsent(
    State(api): State<Api>,
    source: Source,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let (head, body) = next.run(request).await.into_parts();
    let Some(size) = body.size_hint().exact() else {
        return Ok(Response::from_parts(head, body));
    };
    let _permit = api.take(&api.quotas.unsent_bytes, source, size as usize)?;
    let bytes = to_bytes(body, usize::MAX).await.expect("an answer of known size is in memory");
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Charged { bytes, _permit }))))
}

struct Charged {
    bytes: Bytes,
    _permit: Permit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
