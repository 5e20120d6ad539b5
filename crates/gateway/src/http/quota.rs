//! Limits on all that requests can make the node hold, from their connections to their unsent answers.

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
use tollway_host::turns::Turns;

use super::Api;
use crate::{
    Holder, Rejection,
    limits::{
        BODIES_BYTES_MAX, CLIENT_FILES_PERCENT, CONNECTION_TURNS, CONNECTIONS_MAX, DOWNLOAD_GRACE,
        DOWNLOADS_MAX, LOOKED_UP_TRANSFERS_MAX, MEMORY_FOR_FULL_BOUNDS, MEMORY_FOR_LEAST_BOUNDS,
        NEWCOMERS_ONE_IN, OLD_CONNECTION, OPEN_REQUESTS_BYTES_MAX, PAGES_MAX, READS_MAX,
        UNSENT_BYTES_MAX, WAITING_REQUESTS_MAX, WAITING_TRANSFERS_MAX,
    },
    quota::{Permit, Quota},
};

pub struct Quotas {
    pub connections: Quota,
    /// Connections that came when there was no room, and have not had their first turn.
    pub newcomers: Quota,
    pub open_requests: Quota,
    pub body_bytes: Quota,
    pub waiting_requests: Quota,
    pub submitted_transfers: Quota,
    /// Separate from submissions: look-ups cost their sender nothing, and must not crowd those out.
    pub looked_up_transfers: Quota,
    pub downloads: Quota,
    reads: Quota,
    pub unsent_bytes: Quota,
    pub pages: Turns,
    pub sockets: Turns,
    /// For connections that have paid for time, so that no number of strangers can dilute their turns.
    pub paid_sockets: Turns,
}

impl Quotas {
    pub fn new(resources: Resources) -> Self {
        let scaled = |limit, most| Quota::new(limit, resources.scale(most));
        Self {
            connections: Quota::of_connections(resources.connections(), OLD_CONNECTION),
            newcomers: Quota::new(
                Limit::Connections,
                resources.connections().div_ceil(NEWCOMERS_ONE_IN).max(2),
            ),
            open_requests: scaled(Limit::OpenRequests, OPEN_REQUESTS_BYTES_MAX),
            body_bytes: scaled(Limit::BodyBytes, BODIES_BYTES_MAX),
            waiting_requests: scaled(Limit::WaitingRequests, WAITING_REQUESTS_MAX),
            submitted_transfers: scaled(Limit::SubmittedTransfers, WAITING_TRANSFERS_MAX),
            looked_up_transfers: Quota::new(Limit::LookedUpTransfers, LOOKED_UP_TRANSFERS_MAX),
            downloads: Quota::with_grace(Limit::Downloads, DOWNLOADS_MAX, DOWNLOAD_GRACE),
            reads: Quota::new(Limit::Reads, READS_MAX),
            unsent_bytes: scaled(Limit::UnsentBytes, UNSENT_BYTES_MAX),
            pages: Turns::new(PAGES_MAX),
            sockets: Turns::new(CONNECTION_TURNS),
            paid_sockets: Turns::new(CONNECTION_TURNS),
        }
    }
}

/// What the process may use, from which the bounds on clients follow.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    pub open_files: u64,
    pub memory_bytes: u64,
}

impl Resources {
    pub fn connections(self) -> usize {
        let files = self.open_files.saturating_mul(CLIENT_FILES_PERCENT) / 100;
        files.min(self.scale(CONNECTIONS_MAX) as u64) as usize
    }

    fn scale(self, most: usize) -> usize {
        let memory = self.memory_bytes.clamp(MEMORY_FOR_LEAST_BOUNDS, MEMORY_FOR_FULL_BOUNDS);
        (most as u128 * u128::from(memory) / u128::from(MEMORY_FOR_FULL_BOUNDS)) as usize
    }
}

impl Api {
    pub fn take(&self, from: &Quota, holder: &Holder, size: usize) -> Result<Permit, Rejection> {
        from.take(holder, size).map_err(|limit| self.gateway.rejections.overloaded(limit))
    }
}

impl FromRequestParts<Api> for Holder {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self, Infallible> {
        Ok(parts.extensions.get().cloned().unwrap_or_default())
    }
}

pub async fn limit_reads(
    State(api): State<Api>,
    holder: Holder,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let _permit = api.take(&api.quotas.reads, &holder, 1)?;
    Ok(next.run(request).await)
}

/// Charges an answer to its source until the last byte has left, or a client that asks and never
/// reads could fill the memory.
pub async fn limit_unsent(
    State(api): State<Api>,
    holder: Holder,
    request: Request,
    next: Next,
) -> Result<Response, Rejection> {
    let (head, body) = next.run(request).await.into_parts();
    let Some(size) = body.size_hint().exact() else {
        let body = charge_each_piece(body, api.quotas.unsent_bytes.clone(), holder);
        return Ok(Response::from_parts(head, body));
    };
    let permit = api.take(&api.quotas.unsent_bytes, &holder, size as usize)?;
    let bytes = to_bytes(body, usize::MAX).await.expect("an answer of known size is in memory");
    Ok(Response::from_parts(head, Body::from(charged(bytes, permit))))
}

/// A streamed answer is made only as fast as it is read, but each of many can hold one long piece.
/// Its status has been sent by then, so it is broken off. That tells its client nothing, whereas a
/// clean end would say that the other rows are pending.
fn charge_each_piece(body: Body, quota: Quota, holder: Holder) -> Body {
    let charge = move |piece: Result<Bytes, axum::Error>| {
        let bytes = piece?;
        let permit = quota.take(&holder, bytes.len()).map_err(axum::Error::new)?;
        Ok::<_, axum::Error>(charged(bytes, permit))
    };
    Body::from_stream(body.into_data_stream().map(charge))
}

/// The same bytes, which keep `permit` until the last of them is dropped.
pub fn charged(bytes: Bytes, permit: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Charged { bytes, _permit: permit })
}

struct Charged<P> {
    bytes: Bytes,
    _permit: P,
}

impl<P> AsRef<[u8]> for Charged<P> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use futures::{executor::block_on_stream, stream::repeat};
    use tollway_core::{Caller, Source};

    use super::*;

    /// Each download of the balances keeps a state, which is over 100 MB with 12 million accounts.
    #[test]
    #[should_panic(expected = "as many downloads")]
    fn known_bug_a_machine_with_little_memory_allows_fewer_downloads() {
        let allowed = |memory_bytes| {
            let quotas = Quotas::new(Resources { open_files: 1 << 20, memory_bytes });
            let holder = |address| Holder::from(Caller::new(Source::from_key(address), 1));
            let permits = (0..1000).map_while(|it| quotas.downloads.take(&holder(it), 1).ok());
            Vec::from_iter(permits).len()
        };
        assert!(allowed(2 << 30) < allowed(64 << 30), "2 GB allow as many downloads as 64");
    }

    #[test]
    fn a_stream_is_broken_off_once_its_source_holds_too_many_unsent_bytes() {
        let quota = Quota::new(Limit::UnsentBytes, 600);
        let pieces = |source| {
            let endless = Body::from_stream(repeat(Ok::<_, Infallible>(vec![0; 100])));
            let body = charge_each_piece(
                endless,
                quota.clone(),
                Caller::new(Source::from_key(source), 0).into(),
            );
            block_on_stream(body.into_data_stream()).take(10)
        };
        assert!(pieces(1).all(|piece| piece.is_ok()), "a piece that was sent is not held");
        let unsent: Vec<_> = pieces(1).map_while(Result::ok).collect();
        assert_eq!(unsent.len(), 3);
        assert!(pieces(1).next().unwrap().is_err());
        assert!(pieces(2).all(|piece| piece.is_ok()));
    }
}
