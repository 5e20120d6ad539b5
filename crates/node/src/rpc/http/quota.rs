//! Limits on all that requests can make the node hold, from their bodies to their unsent answers.

use std::convert::Infallible;

use axum::{
    body::{Body, Bytes, HttpBody, to_bytes},
    extract::{FromRequestParts, Request, State},
    http::request::Parts,
    middleware::Next,
    response::Response,
};
use futures::StreamExt;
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
/// reads could fill the memory.
pub async fn limit_unsent(
    State(api): State<Api>,
    source: Source,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let (head, body) = next.run(request).await.into_parts();
    let Some(size) = body.size_hint().exact() else {
        let body = charge_each_piece(body, api.quotas.unsent_bytes.clone(), source);
        return Ok(Response::from_parts(head, body));
    };
    let _permit = api.take(&api.quotas.unsent_bytes, source, size as usize)?;
    let bytes = to_bytes(body, usize::MAX).await.expect("an answer of known size is in memory");
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Charged { bytes, _permit }))))
}

/// A streamed answer is made only as fast as it is read, but each of many can hold one long piece.
/// Its status has been sent by then, so it is broken off. That tells its client nothing, whereas a
/// clean end would say that the other rows are pending.
fn charge_each_piece(body: Body, quota: Quota, source: Source) -> Body {
    let charge = move |piece: Result<Bytes, axum::Error>| {
        let bytes = piece?;
        let _permit = quota.take(source, bytes.len()).map_err(axum::Error::new)?;
        Ok::<_, axum::Error>(Bytes::from_owner(Charged { bytes, _permit }))
    };
    Body::from_stream(body.into_data_stream().map(charge))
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

#[cfg(test)]
mod tests {
    use futures::{executor::block_on_stream, stream::repeat};

    use super::*;

    #[test]
    fn a_stream_is_broken_off_once_its_source_holds_too_many_unsent_bytes() {
        let quota = Quota::new(Limit::UnsentBytes, 600);
        let pieces = |source| {
            let endless = Body::from_stream(repeat(Ok::<_, Infallible>(vec![0; 100])));
            let body = charge_each_piece(endless, quota.clone(), Source(source));
            block_on_stream(body.into_data_stream()).take(10)
        };
        assert!(pieces(1).all(|piece| piece.is_ok()), "a piece that was sent is not held");
        let unsent: Vec<_> = pieces(1).map_while(Result::ok).collect();
        assert_eq!(unsent.len(), 3);
        assert!(pieces(1).next().unwrap().is_err());
        assert!(pieces(2).all(|piece| piece.is_ok()));
    }
}
